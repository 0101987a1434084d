"""The files of the running release, which stay the same when another release is installed over it.

After `pin_release`, this process, its forks and the interpreters that `spawn_module` starts import
splitcast's modules, and read its data files, from a copy in memory.
journal/bugs/bug-nw10-worker-of-another-release.md has the cost.
"""

import marshal
import mmap
import os
import runpy
import signal
import sys
import zlib
from collections.abc import Iterable, Sequence
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import spec_from_file_location
from pathlib import Path
from types import ModuleType

PACKAGE_DIRECTORY = Path(__file__).parent

# The compressed content, and the `mtime` and `size` by which cached bytecode is validated.
_PinnedFile = tuple[bytes, dict[str, float]]

# Loads this module from the copy on standard input, before anything is imported from the package.
_BOOTSTRAP = """
import marshal, sys, types, zlib
path, files = marshal.load(sys.stdin.buffer)
release = sys.modules["splitcast.release"] = types.ModuleType("splitcast.release")
release.__file__ = path
exec(compile(zlib.decompress(files[path][0]), path, "exec"), vars(release))
release.run_pinned_module(files, sys.argv.pop(1))
"""

_pinned_files: dict[str, _PinnedFile] = {}  # by absolute path
# Those that changed between the package's import and `pin_release`. An imported module may then
# differ from its copy.
changed_paths: list[Path] = []


def pin_release() -> None:
    from splitcast import IMPORT_TIME_NS  # `_BOOTSTRAP` runs this module before the package

    if _pinned_files:
        return
    for path in list_package_files(PACKAGE_DIRECTORY):
        level = 0 if path.suffix == ".npz" else 1  # weights hardly compress
        stats = {"mtime": (status := path.stat()).st_mtime, "size": status.st_size}
        _pinned_files[str(path)] = zlib.compress(path.read_bytes(), level), stats
        if path.stat().st_ctime_ns >= IMPORT_TIME_NS:
            changed_paths.append(path)
    sys.meta_path.insert(0, _PinnedFinder())


def spawn_module(
    name: str, arguments: Iterable[str], blocked_signals: Iterable[signal.Signals]
) -> int:
    """Like `python -m name` with the pinned release. Return the pid of the new process."""
    from splitcast.system.memory_file import create_memory_file
    from splitcast.system.spawn import spawn_program

    content = marshal.dumps((__file__, _pinned_files))
    descriptor = create_memory_file("splitcast-release", len(content))
    try:
        with mmap.mmap(descriptor, 0) as memory:
            memory.write(content)
        command = [sys.executable, "-P", "-c", _BOOTSTRAP, name, *arguments]
        return spawn_program(command, descriptor, blocked_signals)
    finally:
        os.close(descriptor)


def run_pinned_module(files: dict[str, _PinnedFile], name: str) -> None:
    """The entry point of an interpreter that `spawn_module` has started."""
    os.ftruncate(0, 0)  # frees the copy on standard input
    _pinned_files.update(files)
    sys.meta_path.insert(0, _PinnedFinder())
    runpy.run_module(name, run_name="__main__")


def list_package_files(directory: Path) -> list[Path]:
    if _pinned_files:
        paths = [Path(name) for name in _pinned_files if name.startswith(f"{directory}/")]
    else:
        paths = list(filter(Path.is_file, directory.rglob("*")))
    return [path for path in paths if path.suffix != ".pyc"]


def read_package_file(path: Path) -> bytes:
    pinned = _pinned_files.get(str(path))
    return zlib.decompress(pinned[0]) if pinned else path.read_bytes()


class _PinnedLoader(SourceFileLoader):
    """Uses the bytecode on disk only while it is that of the pinned source, and writes none."""

    def get_data(self, path: str) -> bytes:
        return read_package_file(Path(path))

    def path_stats(self, path: str) -> dict[str, float]:
        return _pinned_files[path][1]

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
