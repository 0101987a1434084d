"""The steps since a store's last LMDB commit, saved with one flush instead of two.

Each entry holds the records that its step changed, and starts at a new page, so a torn write leaves
the earlier ones. The entries follow one LMDB commit, their base. A marker tells a damaged entry
from a torn one. See journal/step-log.md.
"""

import os
import struct
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec import Struct, msgpack

from splitcast.compiler.working_set import prefetch_section
from splitcast.errors import CorruptStoreError, StorageError, StoreRemovedError
from splitcast.storage.common.checksums import compute_checksum
from splitcast.storage.common.commit_marker import CommitMarker
from splitcast.storage.common.legacy_deltas import Delta
from splitcast.system.files import PRIVATE_MODE, replace_file

LOG_FILE = "steps.log"
LOG_MARKER_FILE = "steps.marker"
FORMAT_VERSION = 3
PAGE_SIZE = 4096
# The file grows by this much at once, and never shrinks. A write that does not extend it needs no
# commit of the file system's journal, which costs a second flush.
GROWTH_SIZE = 256 << 10
MAX_ENTRY_COUNT = 3600
VERSION_1_OFFSETS = (0, 256 << 10)  # of two slots, each with all records since the base
BASE_SIZE = 7
HEADER = struct.Struct("<8sI")  # the checksum and size of the entry
READ_ATTEMPT_COUNT = 3  # another process may be appending an entry


class LogEntry(Struct, array_like=True):
    format_version: int
    base: bytes  # the random id of the LMDB commit
    number: int  # 1 for the first step after the base
    records: dict[bytes, bytes]  # as LMDB would store them
    # Further records, each as its difference from the previous value:
    legacy_deltas: dict[bytes, Delta] = {}  # only in format 2
    updates: dict[bytes, bytes] = {}  # for `replay_update`
    patches: dict[bytes, bytes] = {}  # for `decode_patch`


class StepLog:
    """The file with the steps that were saved since the last LMDB commit of the store beside it.

    One thread of one process may write, while any may read.
    """

    def __init__(self, directory: Path) -> None:
        self.path = directory / LOG_FILE
        self._name = os.fsencode(self.path)
        self._marker = CommitMarker(directory, LOG_MARKER_FILE)
        self._file: tuple[int, os.stat_result] | None = None
        self._end = 0  # of the newest entry
        self._file_size = 0

    def append_entries(self, entries: Sequence[LogEntry], capacity: int) -> bool:
        """Return True once `entries` are durable, after one flush.

        Return False if the file is unavailable or would exceed `capacity` bytes. Also return False
        for entries that would take a large part of it, since the next commit writes them again.
        """
        data, offset = bytearray(), self._end if entries[0].number > 1 else 0
        for entry in entries:
            payload = _ENCODER.encode(entry)
            data += HEADER.pack(compute_checksum(payload), len(payload))
            data += payload
            data += bytes(-len(data) % PAGE_SIZE)  # a partial page would have to be read first
        self._end = offset + len(data)
        if self._end > capacity or len(data) > capacity // 8 or not self._open_file():
            return False
        self._write_pages(data, offset)
        self._marker.write_id(_get_marker_id(entries[-1].base) + entries[-1].number)
        return True

    def _open_file(self) -> bool:
        if self._file is None:
            with suppress(OSError):
                if not self.path.exists():
                    replace_file(self.path, b"", PRIVATE_MODE)
                descriptor = os.open(self.path, os.O_WRONLY | os.O_DSYNC)
                self._file = descriptor, os.fstat(descriptor)
                self._file_size = self._file[1].st_size
                _drop_cached_pages(descriptor)
        return self._file is not None

    def _write_pages(self, data: bytearray, offset: int) -> None:
        assert self._file
        descriptor, file_stat = self._file
        size = len(data)
        if is_growing := offset + size > self._file_size:
            data += bytes(-(offset + size) % GROWTH_SIZE)
        try:
            # A nearly full disk may have room for the entries alone.
            if (written_size := os.pwrite(descriptor, data, offset)) < size:
                raise OSError("the write is incomplete")
            prefetch_section("send")
            if is_growing:
                self._file_size = offset + written_size
                _drop_cached_pages(descriptor)
            is_linked = os.path.samestat(os.stat(self._name), file_stat)
        except FileNotFoundError:
            is_linked = False
        except OSError as error:
            raise StorageError(f"store {self.path.parent} failed: {error}") from error
        if not is_linked:
            raise StoreRemovedError(self.path.parent)

    def read_entries(self, base: bytes) -> list[LogEntry]:
        """Return the entries that follow `base`, oldest first."""
        for _ in range(READ_ATTEMPT_COUNT):
            confirmed_number = self._marker.read_id() - _get_marker_id(base)
            entries = self._scan_file(base)
            number = entries[-1].number if entries else 0
            if not number < confirmed_number <= MAX_ENTRY_COUNT:  # or it is another base's marker
                return entries
        raise CorruptStoreError(
            f"store {self.path.parent} is corrupt: {LOG_FILE} has {number} of {confirmed_number} "
            f"confirmed steps (to accept the loss, delete {self._marker.path})"
        )

    def close(self) -> None:
        self._marker.close()
        if self._file:
            os.close(self._file[0])
            self._file = None

    def _scan_file(self, base: bytes) -> list[LogEntry]:
        try:
            with self.path.open("rb") as file:
                content = memoryview(file.read())
                _drop_cached_pages(file.fileno())
        except FileNotFoundError:
            return []
        except OSError as error:
            raise StorageError(f"store {self.path.parent} failed: {error}") from error
        slots = [self._decode_entry(content[offset:])[0] for offset in VERSION_1_OFFSETS]
        if entries := [x for x in slots if x and (x.format_version, x.base) == (1, base)]:
            return sorted(entries, key=lambda entry: entry.number)
        while True:
            entry, size = self._decode_entry(content)
            if entry is None or (entry.base, entry.number) != (base, len(entries) + 1):
                return entries
            entries.append(entry)
            content = content[size + -size % PAGE_SIZE :]

    def _decode_entry(self, content: memoryview) -> tuple[LogEntry | None, int]:
        """Return the entry at the start of `content`, if it is whole, and its size."""
        if len(content) < HEADER.size:
            return None, 0
        checksum, size = HEADER.unpack_from(content)
        payload = content[HEADER.size :][:size]
        if compute_checksum(payload) != checksum:
            return None, 0
        entry = _DECODER.decode(payload)
        if entry.format_version > FORMAT_VERSION:
            raise StorageError(
                f"{self.path} has format version {entry.format_version}, expected {FORMAT_VERSION}"
            )
        return entry, HEADER.size + size


def _get_marker_id(base: bytes) -> int:
    """The marker holds the sum of this and the number of the newest confirmed entry."""
    return int.from_bytes(base, "little") << 8


def _drop_cached_pages(descriptor: int) -> None:
    """Linux may cache a large write or read as one large page, all of which each write dirties."""
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


_ENCODER, _DECODER = msgpack.Encoder(), msgpack.Decoder(LogEntry)
