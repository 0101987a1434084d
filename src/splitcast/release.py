"""The files of the running release, which stay the same when another release is installed over it.

After `pin_release`, this process and its forks import splitcast's modules, and read its data files,
from a copy in memory. journal/bugs/bug-nw10-worker-of-another-release.md has the cost.
"""

import sys
import zlib
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import spec_from_file_location
from pathlib import Path
from types import ModuleType
from typing import NamedTuple

PACKAGE_DIRECTORY = Path(__file__).parent


class _PinnedFile(NamedTuple):
    compressed: bytes
    stats: dict[str, float]  # by which the import system validates cached bytecode


_pinned_files: dict[str, _PinnedFile] = {}  # by absolute path
_read_paths: set[str] = set()


def pin_release() -> None:
    """Copy the package's files, except those that it has imported or read already."""
    if _pinned_files:
        return
    loaded_paths = _read_paths | {getattr(item, "__file__", None) for item in sys.modules.values()}
    for path in list_package_files(PACKAGE_DIRECTORY):
        if str(path) not in loaded_paths:
            level = 0 if path.suffix == ".npz" else 1  # weights hardly compress
            stats = {"mtime": (status := path.stat()).st_mtime, "size": status.st_size}
            _pinned_files[str(path)] = _PinnedFile(zlib.compress(path.read_bytes(), level), stats)
    sys.meta_path.insert(0, _PinnedFinder())


def list_package_files(directory: Path) -> list[Path]:
    paths = (
        map(Path, _pinned_files) if _pinned_files else filter(Path.is_file, directory.rglob("*"))
    )
    return [path for path in paths if directory in path.parents and path.suffix != ".pyc"]


def read_package_file(path: Path) -> bytes:
    """The caller must cache the result, since a file that was read before is not pinned."""
    _read_paths.add(str(path))
    pinned = _pinned_files.get(str(path))
    return zlib.decompress(pinned.compressed) if pinned else path.read_bytes()


class _PinnedLoader(SourceFileLoader):
    """Uses the bytecode on disk only while it is that of the pinned source, and writes none."""

    def get_data(self, path: str) -> bytes:
        return read_package_file(Path(path))

    def path_stats(self, path: str) -> dict[str, float]:
        return _pinned_files[path].stats

    def set_data(self, path: str, data: object, *, _mode: int = 0o666) -> None:
        pass


class _PinnedFinder:
    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        stem = PACKAGE_DIRECTORY.parent.joinpath(*name.split("."))
        for location in (f"{stem}/__init__.py", f"{stem}.py"):
            if location in _pinned_files:
                return spec_from_file_location(name, location, loader=_PinnedLoader(name, location))
        return None
