"""The steps since the checkpoint store's last LMDB commit, saved with one flush instead of two.

The file has two slots of fixed size, which are overwritten in turn, so a torn write leaves the
previous one. Each slot holds everything that differs from one LMDB commit, its base. A marker tells
a damaged slot from a torn one. See journal/step-log.md.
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
FORMAT_VERSION = 1
SLOT_SIZE = 256 << 10
SLOT_COUNT = 2
BASE_SIZE = 7  # with an entry's number, it fits the marker
MAX_RECORD_OVERHEAD = 32  # bytes; the header and the other fields count as one more record
HEADER = struct.Struct("<8sI")  # the checksum and size of the entry
READ_ATTEMPT_COUNT = 3  # another process may be overwriting a slot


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

    def can_write(self, records: dict[bytes, bytes]) -> bool:
        """Return whether `records` fit a slot, and the file exists or could be created."""
        size = sum(map(len, records)) + sum(map(len, records.values()))
        if size + MAX_RECORD_OVERHEAD * (len(records) + 1) > SLOT_SIZE:
            return False
        if self._file is None:
            with suppress(OSError):
                if not self.path.exists() or self.path.stat().st_size != SLOT_COUNT * SLOT_SIZE:
                    # Allocated and written blocks spare each flush a commit of the file system.
                    replace_file(self.path, bytes(SLOT_COUNT * SLOT_SIZE), PRIVATE_MODE)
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
        assert len(buffer) <= SLOT_SIZE
        checksum = compute_checksum(memoryview(buffer)[HEADER.size :])
        HEADER.pack_into(buffer, 0, checksum, len(buffer) - HEADER.size)
        try:
            if os.pwrite(descriptor, buffer, number % SLOT_COUNT * SLOT_SIZE) < len(buffer):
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
            entries = [entry for entry in self._read_entries() if entry.base == base]
            newest = max(entries, key=lambda entry: entry.number, default=None)
            number = newest.number if newest else 0
            if prefix != _get_marker_prefix(base) or number >= confirmed_number:
                return newest.records if newest else {}
        raise CorruptStoreError(
            f"store {self.path.parent} is corrupt: {LOG_FILE} has {number} of {confirmed_number} "
            f"confirmed steps (to accept the loss, delete {self._marker.path})"
        )

    def close(self) -> None:
        self._marker.close()
        if self._file:
            os.close(self._file[0])
            self._file = None

    def _read_entries(self) -> list[LogEntry]:
        try:
            content = memoryview(self.path.read_bytes())
        except FileNotFoundError:
            return []
        except OSError as error:
            raise StorageError(f"store {self.path.parent} failed: {error}") from error
        entries = []
        for offset in range(0, len(content) - HEADER.size, SLOT_SIZE):
            checksum, size = HEADER.unpack_from(content, offset)
            payload = content[offset + HEADER.size :][:size]
            if compute_checksum(payload) == checksum:
                entries.append(msgpack.decode(payload, type=LogEntry))
        if any(entry.format_version != FORMAT_VERSION for entry in entries):
            raise StorageError(f"{self.path} does not have format version {FORMAT_VERSION}")
        return entries


def _get_marker_prefix(base: bytes) -> int:
    return int.from_bytes(base, "little")


_ENCODER = msgpack.Encoder()
