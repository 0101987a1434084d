"""state/history/: the screened readings of each block, which the worker maps into its memory.

The files are derived from the reading store, so no save is atomic. Each use verifies their
checksums, and a block whose files are missing, torn or of other code is built again.

    NAME.data   the large arrays, each in an extent of whole pages
    NAME.index  the pickle of everything else, and the position and checksum of each extent

The mapping is private, so a new reading writes nothing to disk until the next save. A save writes
only the changed pages of each ring, and the other arrays that the file does not have yet. It never
overwrites a page that the saved readings still map.

A mapped page changes with the file, so a small site uses a verified copy of the file instead.
"""

import fcntl
import io
import mmap
import os
import pickle
import shutil
from collections import defaultdict
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import xxhash
from msgspec import DecodeError, Struct, msgpack
from numpy.typing import NDArray

from splitcast.history.history import History
from splitcast.history.ring import Ring
from splitcast.history.screened_readings import ScreenedReadings
from splitcast.release import (
    PACKAGE_DIRECTORY,
    changed_paths,
    list_package_files,
    read_package_file,
)
from splitcast.schema.time_grid import TimeGrid
from splitcast.storage.common.checksums import CHECKSUM_SIZE, add_checksum, compute_checksum
from splitcast.storage.readings.records import ChunkDigests
from splitcast.system.files import PRIVATE_MODE, sync_directory

HISTORY_DIRECTORY = "history"
PAGE_SIZE = 4096  # also the size from which an array gets an extent
COMPARED_SIZE = 1024 * PAGE_SIZE
VERIFIED_SIZE = 500 * PAGE_SIZE  # under 2 MiB, so that its buffer is reused without page faults
# Linux caches a write as one folio, all of which a later write makes dirty.
MAX_WRITE_SIZE = 16 * PAGE_SIZE
MIN_CONCURRENT_SIZE = 1 << 20  # a smaller array is hashed in less time than regaining the GIL takes
MIN_FREE_BYTES = 256 << 20  # beside the file, since the stores need the space more
KEY_SIZE = 16
_PICKLED_NAMES = {"dtype", "ndarray", "scalar", "_reconstruct", "_frombuffer"}

_Bytes = NDArray[np.uint8]


class _Extent(NamedTuple):
    offset: int
    size: int
    digest: bytes


class BlockScope(Struct):
    detector_ids: tuple[str, ...]
    aliases: dict[str, str]


class _Index(BlockScope):
    chunk_digests: ChunkDigests  # the block has all readings of the chunks with these digests
    content: bytes
    ring_extents: list[_Extent]
    other_extents: list[_Extent]
    free_extents: list[_Extent]


class VerifiedFile(NamedTuple):
    key: bytes
    file: io.FileIO
    content: _Index


class HistoryFile:
    """Saves and maps the readings of one block. Only one thread at a time may use it."""

    def __init__(
        self,
        state_directory: Path,
        block: History,
        is_read_only: bool = False,
        code_digest: bytes | None = None,
        is_copied: bool = False,
    ) -> None:
        """With `is_read_only`, saving and deleting do nothing.

        `code_digest` is the worker's `compute_code_digest`, if this process is a child of it. With
        `is_copied`, the readings use a copy of the file in memory instead of a mapping.
        """
        self.is_copied = is_copied
        self._is_read_only, self._code_digest = is_read_only, code_digest
        scope = block.parameters, block.detector_ids, block.aliases
        name = xxhash.xxh3_128_hexdigest(msgpack.encode(scope))
        self._scope = block.detector_ids, block.aliases
        self._data_path = state_directory / HISTORY_DIRECTORY / f"{name}.data"
        self._partial_path = self._data_path.with_suffix(".partial")
        self.index_path = self._data_path.with_suffix(".index")
        self._mapped: tuple[io.FileIO, _Index] | None = None
        self._replaced_stamp: tuple[int, int] | None = None
        self._verified_mtime_ns: int | None = None

    def verify_files(self, block: History, buffer: memoryview | None = None) -> VerifiedFile | None:
        """Return None unless they are valid for `block`.

        It hardly needs the GIL, and less often with a large `buffer` for its reads.
        """
        self._mapped = None
        try:
            content, key = memoryview(self.index_path.read_bytes()), self._compute_key(block)
            if compute_checksum(payload := content[CHECKSUM_SIZE:]) != content[:CHECKSUM_SIZE]:
                return None
            if payload[: len(key)] != key:
                return None
            index = msgpack.decode(payload[len(key) :], type=_Index)
            file = _open_locked(self._data_path, os.O_RDWR)
            is_valid = _verify_extents(file, [*index.ring_extents, *index.other_extents], buffer)
        except OSError:
            return None
        return VerifiedFile(key, file, index) if is_valid else None

    def load_readings(
        self, block: History, verified: VerifiedFile | None = None
    ) -> ChunkDigests | None:
        """Give the saved readings to the unused `block`. Return None if there are no valid ones.

        `verified` is an unused result of `verify_files`, which is otherwise called.
        """
        verified = verified or self.verify_files(block)
        if verified is None or verified.key != self._compute_key(block):
            return None
        _, file, index = verified
        try:
            readings = _map_readings(file, index, block.grid, self.is_copied)
        except OSError:
            return None
        block.exchange_readings(lambda _: readings)
        self._mapped, self._verified_mtime_ns = (file, index), _read_mtime_ns(file)
        return index.chunk_digests

    @property
    def is_mapped(self) -> bool:
        return self._mapped is not None and not self.is_copied

    def is_modified(self) -> bool:
        """Return whether another process has written to the file since its last verification."""
        return bool(self._mapped and _read_mtime_ns(self._mapped[0]) != self._verified_mtime_ns)

    def is_mapping_intact(self) -> bool:
        """Call it before a save or a copy, either of which would give damage a new checksum."""
        if (mapped := self._mapped) is None:
            return True
        file, index = mapped
        self._verified_mtime_ns = _read_mtime_ns(file)
        is_intact = _verify_extents(file, [*index.ring_extents, *index.other_extents])
        if self.is_copied and not is_intact:
            self._mapped = None  # so the next save writes a new file
        return is_intact or self.is_copied

    def save_readings(self, block: History, chunk_digests: ChunkDigests) -> None:
        """Write the readings of `block`, and replace them by a mapping of the file."""

        def exchange(readings: ScreenedReadings) -> ScreenedReadings:
            if block.needs_reload:  # the readings are not those of its key
                return readings
            file, index = self._write_files(self._compute_key(block), readings, chunk_digests)
            self._mapped, self._verified_mtime_ns = (file, index), _read_mtime_ns(file)
            return _map_readings(file, index, block.grid, self.is_copied)

        if self._is_read_only:
            return
        try:
            block.exchange_readings(exchange)
        except OSError:
            self.delete_files()
            raise

    def sync_files(self) -> None:
        """Make the last save outlast a power loss. It takes no lock of the block."""
        with suppress(OSError):
            for path in (self._data_path, self.index_path, *self.index_path.parents[:2]):
                sync_directory(path)  # it syncs a regular file too

    def expect_replacement(self) -> None:
        """Call it before a new build. The files stay until then, for a restart."""
        self._mapped, self._replaced_stamp = None, self._read_index_stamp()

    def is_replaced(self) -> bool:
        """Return whether another index has appeared since `expect_replacement`."""
        return self._read_index_stamp() not in (None, self._replaced_stamp)

    def _read_index_stamp(self) -> tuple[int, int] | None:
        try:
            status = self.index_path.stat()
        except OSError:
            return None
        return status.st_ino, status.st_mtime_ns

    def delete_files(self) -> None:
        """Existing mappings stay valid."""
        self._mapped = None
        paths = self.index_path, self._data_path, self._partial_path
        for path in () if self._is_read_only else paths:
            with suppress(OSError):
                path.unlink()

    def _compute_key(self, block: History) -> bytes:
        """Return a digest of all that the saved readings depend on, apart from what they record."""
        scope = block.parameters, block.detector_ids, block.aliases, sorted(block.exclusions)
        code_digest = self._code_digest or compute_code_digest()
        return xxhash.xxh3_128_digest(msgpack.encode([code_digest, scope]))

    def _write_files(
        self, key: bytes, readings: ScreenedReadings, chunk_digests: ChunkDigests
    ) -> tuple[io.FileIO, _Index]:
        pickler = _Pickler(stream := io.BytesIO())
        pickler.dump(readings)
        file, previous = self._open_for_update(pickler.rings) or self._create_file(pickler.rings)
        ring_extents, end = [], 0
        for array in pickler.rings:
            if previous:
                _write_changed_pages(file, array, end)
            else:
                _write_array(file, array, end)
            ring_extents.append(_Extent(end, len(array), _compute_digest(array)))
            end += _round_to_pages(len(array))
        extents, free_extents = _write_other_arrays(file, pickler.others, previous, end)
        fcntl.flock(file, fcntl.LOCK_SH)
        content = stream.getvalue()
        index = _Index(*self._scope, chunk_digests, content, ring_extents, extents, free_extents)
        with _open_locked(
            path := self.index_path.with_suffix(".new"), os.O_RDWR | os.O_CREAT
        ) as new:
            new.truncate(0)
            _write_array(new, np.frombuffer(add_checksum(key + msgpack.encode(index)), "u1"), 0)
        if previous is None:
            self._partial_path.replace(self._data_path)
        path.replace(self.index_path)
        return file, index

    def _open_for_update(self, rings: list[_Bytes]) -> tuple[io.FileIO, _Index] | None:
        """Return the mapped file if it has the same rings, and nobody else maps it."""
        if self._mapped and [x.size for x in self._mapped[1].ring_extents] == [*map(len, rings)]:
            with suppress(OSError):
                if os.path.samestat(os.fstat(self._mapped[0].fileno()), self._data_path.stat()):
                    fcntl.flock(self._mapped[0], fcntl.LOCK_EX | fcntl.LOCK_NB)
                    return self._mapped
        return None

    def _create_file(self, rings: list[_Bytes]) -> tuple[io.FileIO, None]:
        """The previous files stay valid while it is written."""
        self._mapped = None
        self._data_path.parent.mkdir(mode=0o700, exist_ok=True)
        self._partial_path.unlink(missing_ok=True)
        required = 2 * sum(map(len, rings)) + MIN_FREE_BYTES
        if shutil.disk_usage(self._data_path.parent).free < required:
            raise OSError(f"{self._data_path.parent} has under {required >> 20} MiB of free space")
        file = _open_locked(self._partial_path, os.O_RDWR | os.O_CREAT | os.O_EXCL)
        file.truncate(PAGE_SIZE)  # a small block has no extent, and mmap rejects an empty file
        return file, None


def read_other_scopes(state_directory: Path, known: list[HistoryFile]) -> list[BlockScope]:
    """Return the detectors of each saved block but `known`. Nothing is verified yet."""
    scopes, known_paths = [], {file.index_path for file in known}
    with suppress(OSError):
        for path in sorted({*(state_directory / HISTORY_DIRECTORY).glob("*.index")} - known_paths):
            with suppress(OSError, DecodeError, UnicodeError):
                content = memoryview(path.read_bytes())[CHECKSUM_SIZE + KEY_SIZE :]
                scopes.append(msgpack.decode(content, type=BlockScope))
    return scopes


def delete_other_files(state_directory: Path, kept: list[HistoryFile]) -> None:
    """Delete the files of all blocks but `kept`, such as those of a former partition."""
    names = {file.index_path.stem for file in kept}
    with suppress(OSError):
        for path in (state_directory / HISTORY_DIRECTORY).iterdir():
            if path.stem not in names:
                path.unlink()


class _Pickler(pickle.Pickler):
    """Collects the large arrays instead of writing them."""

    def __init__(self, stream: io.BytesIO) -> None:
        super().__init__(stream, pickle.HIGHEST_PROTOCOL)
        self.rings: list[_Bytes] = []
        self.others: list[_Bytes] = []
        self._ring_array_ids: set[int] = set()
        self._references: dict[int, tuple[object, object]] = {}  # by id, with the array

    def persistent_id(self, item: Any) -> object:
        if isinstance(item, TimeGrid):
            return ()
        if isinstance(item, Ring):
            self._ring_array_ids.update(map(id, vars(item).values()))
        if not isinstance(item, np.ndarray) or item.nbytes < PAGE_SIZE:
            return None
        if id(item) not in self._references:
            arrays = self.rings if id(item) in self._ring_array_ids else self.others
            reference = arrays is self.rings, len(arrays), item.dtype.str, item.shape
            self._references[id(item)] = reference, item
            arrays.append(item.ravel().view(np.uint8))
        return self._references[id(item)][0]


class _Unpickler(pickle.Unpickler):
    """Creates only arrays and the history's own objects."""

    def __init__(self, index: _Index, memory: mmap.mmap, grid: TimeGrid) -> None:
        super().__init__(io.BytesIO(index.content))
        self._index, self._memory, self._grid = index, memory, grid
        self._arrays: dict[object, NDArray[Any]] = {}

    def find_class(self, module: str, name: str) -> Any:
        is_own = module.startswith("splitcast.history.") and name.lstrip("_")[0].isupper()
        if "." in name or not (is_own or (module.startswith("numpy") and name in _PICKLED_NAMES)):
            raise pickle.UnpicklingError(f"a history file may not contain {module}.{name}")
        return super().find_class(module, name)

    def persistent_load(self, reference: Any) -> object:
        if not reference:
            return self._grid
        if reference not in self._arrays:
            is_ring, position, dtype, shape = reference
            extent = (self._index.ring_extents if is_ring else self._index.other_extents)[position]
            self._arrays[reference] = np.ndarray(shape, dtype, self._memory, extent.offset)
        return self._arrays[reference]


def _map_readings(
    file: io.FileIO, index: _Index, grid: TimeGrid, is_copied: bool
) -> ScreenedReadings:
    if is_copied:
        memory = _copy_extents(file, [*index.ring_extents, *index.other_extents])
    else:
        memory = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
    readings: ScreenedReadings = _Unpickler(index, memory, grid).load()
    index.content = b""
    return readings


def _copy_extents(file: io.FileIO, extents: list[_Extent]) -> mmap.mmap:
    """Return anonymous memory that has each of `extents` at its offset. The rest takes no pages."""
    end = max((item.offset + item.size for item in extents), default=PAGE_SIZE)
    memory = mmap.mmap(-1, end, mmap.MAP_PRIVATE)
    for offset, size, expected in {*extents}:
        os.preadv(file.fileno(), [part := memoryview(memory)[offset : offset + size]], offset)
        if _compute_digest(part) != expected:
            raise OSError(f"the history file is damaged at offset {offset}")
    return memory


def _read_mtime_ns(file: io.FileIO) -> int | None:
    with suppress(OSError):
        return os.fstat(file.fileno()).st_mtime_ns
    return None


def _verify_extents(
    file: io.FileIO, extents: list[_Extent], own_buffer: memoryview | None = None
) -> bool:
    """It uses no mapping, in which an unreadable page would end the process with SIGBUS.

    Small extents share a read, since each release of the GIL costs a wait for it.
    """
    buffer = own_buffer or np.empty(VERIFIED_SIZE, np.uint8).data
    buffered = range(0)  # its offsets in the file

    def read_piece(start: int, stop: int) -> memoryview:
        nonlocal buffered
        if not buffered.start <= start <= stop <= buffered.stop:
            buffered = range(start, start + os.preadv(file.fileno(), [buffer], start))
        return buffer[start - buffered.start : min(stop, buffered.stop) - buffered.start]

    try:
        for start, size, expected in sorted({*extents}):
            if size <= len(buffer):
                actual = _compute_digest(read_piece(start, start + size))
            else:
                digest = xxhash.xxh3_128()
                for offset in range(start, start + size, len(buffer)):
                    digest.update(read_piece(offset, min(offset + len(buffer), start + size)))
                actual = digest.digest()
            if actual != expected:
                return False
        return os.fstat(file.fileno()).st_size > 0  # mmap rejects an empty file
    except OSError:
        return False


def _write_other_arrays(
    file: io.FileIO, arrays: list[_Bytes], previous: _Index | None, end: int
) -> tuple[list[_Extent], list[_Extent]]:
    """Return the extent of each array, and the free extents. `end` is that of the rings.

    Equal arrays share an extent, which is safe because screening changes only its rings in place.
    """
    used, free = (previous.other_extents, previous.free_extents) if previous else ([], [])
    end = max([end, *(item.offset + _round_to_pages(item.size) for item in (*used, *free))])
    by_digest = {item.digest: item for item in used}
    free_by_size = defaultdict(list)
    for item in free:
        free_by_size[item.size].append(item)
    extents = []
    for array in arrays:
        if (digest := _compute_digest(array)) not in by_digest:
            if free_by_size[len(array)]:
                offset = free_by_size[len(array)].pop().offset
            else:
                offset, end = end, end + _round_to_pages(len(array))
            _write_array(file, array, offset)
            by_digest[digest] = _Extent(offset, len(array), digest)
        extents.append(by_digest[digest])
    still_free = [item for items in free_by_size.values() for item in items]
    return extents, [*still_free, *{*used}.difference(extents)]


def _write_changed_pages(file: io.FileIO, array: _Bytes, offset: int) -> None:
    whole_size = len(array) // PAGE_SIZE * PAGE_SIZE
    is_changed = np.ones(whole_size // PAGE_SIZE + 1, np.bool_)  # with the partial last page
    with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as memory:
        for start in range(0, whole_size, COMPARED_SIZE):
            new = array[start : min(start + COMPARED_SIZE, whole_size)].view(np.uint64)
            differences = new != np.frombuffer(memory, np.uint64, len(new), offset + start)
            pages = differences.reshape(-1, PAGE_SIZE // 8).any(axis=1)
            is_changed[start // PAGE_SIZE :][: len(pages)] = pages
    bounds = PAGE_SIZE * np.flatnonzero(np.diff(is_changed, prepend=False, append=False))
    for start, stop in bounds.reshape(-1, 2).tolist():
        _write_array(file, array[start:stop], offset + start)


def _write_array(file: io.FileIO, array: _Bytes, offset: int) -> None:
    while len(array):
        count = os.pwrite(file.fileno(), array[:MAX_WRITE_SIZE].data, offset)
        array, offset = array[count:], offset + count


def _open_locked(path: Path, flags: int) -> io.FileIO:
    """The shared lock lasts as long as any mapping of the file, and forbids updates by others."""
    file = _File(os.open(path, flags, PRIVATE_MODE), "r+")
    fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    return file


class _File(io.FileIO):
    """Closes its descriptor with its last reference, like a mapping, and without a warning."""

    def __del__(self) -> None:
        self.close()


def _compute_digest(data: _Bytes | memoryview) -> bytes:
    if len(data) < MIN_CONCURRENT_SIZE:
        return xxhash.xxh3_128_digest(memoryview(data))  # type: ignore[arg-type]
    digest = xxhash.xxh3_128()
    digest.update(memoryview(data))  # type: ignore[arg-type]  # which releases the GIL
    return digest.digest()


def _round_to_pages(size: int) -> int:
    return -(-size // PAGE_SIZE) * PAGE_SIZE


@cache
def compute_code_digest() -> bytes:
    """Return a digest of the code that screens and saves readings, or a random one if unknown."""
    packages = (PACKAGE_DIRECTORY / name for name in ("compiler", "history", "schema"))
    paths = [path for package in packages for path in sorted(list_package_files(package))]
    paths.append(Path(__file__))
    if not {*paths}.isdisjoint(changed_paths):  # the imported code may differ from those files
        return os.urandom(16)
    digest = xxhash.xxh3_128(np.__version__.encode())
    for path in paths:
        digest.update(read_package_file(path))
    return digest.digest()
