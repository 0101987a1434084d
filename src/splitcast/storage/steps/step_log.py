"""The steps since the checkpoint store's last LMDB commit, saved with one flush instead of two.

Each entry holds the records that its step changed, and starts at a new page, so a torn write leaves
the earlier ones. The entries follow one LMDB commit, their base. A marker tells a damaged entry
from a torn one. See journal/step-log.md.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path

from msgspec import Struct, msgpack

from splitcast.errors import CorruptStoreError, StorageError, StoreRemovedError
from splitcast.storage.common.checksums import compute_checksum
from splitcast.storage.common.commit_marker import CommitMarker
from splitcast.storage.common.deltas import Delta
from splitcast.system.files import PRIVATE_MODE, replace_file

LOG_FILE = "steps.log"
LOG_MARKER_FILE = "steps.marker"
FORMAT_VERSION = 2
LOG_SIZE = 4 << 20  # the file grows to it once; an overwrite spares the file system a commit
PAGE_SIZE = 4096
MAX_ENTRY_COUNT = 255
VERSION_1_OFFSETS = (0, 256 << 10)  # of two slots, each with all records since the base
BASE_SIZE = 7  # with an entry's number, it fits the marker
HEADER = struct.Struct("<8sI")  # the checksum and size of the entry
READ_ATTEMPT_COUNT = 3  # another process may be appending an entry


class LogEntry(Struct, array_like=True):
    format_version: int
    base: bytes  # the random id of the LMDB commit
    number: int  # 1 for the first step after the base
    records: dict[bytes, bytes]  # as LMDB would store them
    deltas: dict[bytes, Delta] = {}  # of further records, from their previous values


class StepLog:
    """The file with the steps that were saved since the checkpoint store's last LMDB commit.

    One thread of one process may write, while any may read.
    """

    def __init__(self, directory: Path) -> None:
        self.path = directory / LOG_FILE
        self._name = os.fsencode(self.path)
        self._marker = CommitMarker(directory, LOG_MARKER_FILE)
        self._file: tuple[int, os.stat_result] | None = None
        self._buffer = bytearray()
        self._end = 0  # of the newest entry

    def append_entry(self, entry: LogEntry) -> bool:
        """Return True once `entry` is durable, or False if it does not fit or there is no file."""
        buffer, offset = self._buffer, self._end if entry.number > 1 else 0
        _ENCODER.encode_into(entry, buffer, HEADER.size)
        checksum = compute_checksum(memoryview(buffer)[HEADER.size :])
        HEADER.pack_into(buffer, 0, checksum, len(buffer) - HEADER.size)
        buffer += bytes(-len(buffer) % PAGE_SIZE)  # a partial page would have to be read first
        self._end = offset + len(buffer)
        if self._end > LOG_SIZE or entry.number > MAX_ENTRY_COUNT or not self._open_file():
            return False
        self._write_buffer(offset)
        self._marker.write_id(_get_marker_prefix(entry.base) << 8 | entry.number)
        return True

    def _open_file(self) -> bool:
        if self._file is None:
            with suppress(OSError):
                if not self.path.exists():
                    replace_file(self.path, b"", PRIVATE_MODE)
                descriptor = os.open(self.path, os.O_WRONLY | os.O_DSYNC)
                self._file = descriptor, os.fstat(descriptor)
                # The file may be cached as one large page, all of which each write would dirty.
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        return self._file is not None

    def _write_buffer(self, offset: int) -> None:
        assert self._file
        (descriptor, file_stat), buffer = self._file, self._buffer
        try:
            if os.pwrite(descriptor, buffer, offset) < len(buffer):
                raise OSError("the write is incomplete")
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
            prefix, confirmed_number = divmod(self._marker.read_id(), 1 << 8)
            entries = self._scan_file(base)
            number = entries[-1].number if entries else 0
            if prefix != _get_marker_prefix(base) or number >= confirmed_number:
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
            content = memoryview(self.path.read_bytes())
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
        entry = msgpack.decode(payload, type=LogEntry)
        if entry.format_version > FORMAT_VERSION:
            raise StorageError(
                f"{self.path} has format version {entry.format_version}, expected {FORMAT_VERSION}"
            )
        return entry, HEADER.size + size


def _get_marker_prefix(base: bytes) -> int:
    return int.from_bytes(base, "little")


_ENCODER = msgpack.Encoder()
