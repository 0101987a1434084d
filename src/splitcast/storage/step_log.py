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
from splitcast.region.files import PRIVATE_MODE, replace_file
from splitcast.storage.checksums import compute_checksum
from splitcast.storage.commit_marker import CommitMarker

LOG_FILE = "steps.log"
LOG_MARKER_FILE = "steps.marker"
FORMAT_VERSION = 2
LOG_SIZE = 2 << 20
PAGE_SIZE = 4096
MAX_ENTRY_COUNT = 255
VERSION_1_OFFSETS = (0, 256 << 10)  # of two slots, each with all records since the base
BASE_SIZE = 7  # with an entry's number, it fits the marker
MAX_RECORD_OVERHEAD = 32  # bytes; the header and the other fields count as one more record
HEADER = struct.Struct("<8sI")  # the checksum and size of the entry
READ_ATTEMPT_COUNT = 3  # another process may be appending an entry


class LogEntry(Struct, array_like=True):
    format_version: int
    base: bytes  # the random id of the LMDB commit
    number: int  # 1 for the first step after the base
    records: dict[bytes, bytes]  # as LMDB would store them


class StepLog:
    """One thread of one process may write, while any may read."""

    def __init__(self, directory: Path) -> None:
        self.path = directory / LOG_FILE
        self._name = os.fsencode(self.path)
        self._marker = CommitMarker(directory, LOG_MARKER_FILE)
        self._file: tuple[int, os.stat_result] | None = None
        self._buffer = bytearray()
        self._end = 0  # of the newest entry

    def can_write(self, number: int, records: dict[bytes, bytes]) -> bool:
        """Return whether entry `number` fits, and the file exists or could be created."""
        size = sum(map(len, records)) + sum(map(len, records.values()))
        if self._get_offset(number) + size + MAX_RECORD_OVERHEAD * (len(records) + 1) > LOG_SIZE:
            return False
        if self._file is None:
            with suppress(OSError):
                if not self.path.exists() or self.path.stat().st_size != LOG_SIZE:
                    # Allocated and written blocks spare each flush a commit of the file system.
                    replace_file(self.path, bytes(LOG_SIZE), PRIVATE_MODE)
                descriptor = os.open(self.path, os.O_WRONLY | os.O_DSYNC)
                self._file = descriptor, os.fstat(descriptor)
                # The file may be cached as one large page, all of which each write would dirty.
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        return self._file is not None

    def write_entry(self, base: bytes, number: int, records: dict[bytes, bytes]) -> None:
        """Return once the entry is durable."""
        assert self._file
        (descriptor, file_stat), buffer = self._file, self._buffer
        _ENCODER.encode_into(LogEntry(FORMAT_VERSION, base, number, records), buffer, HEADER.size)
        checksum = compute_checksum(memoryview(buffer)[HEADER.size :])
        HEADER.pack_into(buffer, 0, checksum, len(buffer) - HEADER.size)
        buffer += bytes(-len(buffer) % PAGE_SIZE)  # a partial page would have to be read first
        offset = self._get_offset(number)
        self._end = offset + len(buffer)
        assert self._end <= LOG_SIZE and number <= MAX_ENTRY_COUNT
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
        self._marker.write_id(_get_marker_prefix(base) << 8 | number)

    def read_records(self, base: bytes) -> dict[bytes, bytes]:
        """Return the newest records that follow `base`."""
        for _ in range(READ_ATTEMPT_COUNT):
            prefix, confirmed_number = divmod(self._marker.read_id(), 1 << 8)
            entries = self._read_entries(base)
            number = entries[-1].number if entries else 0
            if prefix != _get_marker_prefix(base) or number >= confirmed_number:
                return {key: value for entry in entries for key, value in entry.records.items()}
        raise CorruptStoreError(
            f"store {self.path.parent} is corrupt: {LOG_FILE} has {number} of {confirmed_number} "
            f"confirmed steps (to accept the loss, delete {self._marker.path})"
        )

    def close(self) -> None:
        self._marker.close()
        if self._file:
            os.close(self._file[0])
            self._file = None

    def _get_offset(self, number: int) -> int:
        return self._end if number > 1 else 0

    def _read_entries(self, base: bytes) -> list[LogEntry]:
        try:
            content = memoryview(self.path.read_bytes())
        except FileNotFoundError:
            return []
        except OSError as error:
            raise StorageError(f"store {self.path.parent} failed: {error}") from error
        slots = [self._decode_entry(content[offset:])[0] for offset in VERSION_1_OFFSETS]
        entries = [item for item in slots if item and item.format_version == 1]
        if entries:
            return sorted((x for x in entries if x.base == base), key=lambda item: item.number)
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
