"""The number of a replica's last durable log write, kept in memory, outside its disk.

The witness outlives the process but not the machine. It is updated after each write and before that
write is acknowledged, so a log that matches it has not been rolled back. Without one, as after a
reboot, nothing tells the log from an older image of it.

The number is followed by the voters' admissions, which the log lacks if its disk has failed.
"""

import hashlib
import logging
import os
import threading
from contextlib import suppress

from msgspec import json

from splitcast.replication.configuration import Position
from splitcast.storage.common.commit_marker import WITNESS_DIRECTORY

NUMBER_SIZE = 8

logger = logging.getLogger(__name__)


class Witness:
    def __init__(self, replica_identity: bytes) -> None:
        """All disks that a replica has ever had must share its `replica_identity`."""
        digest = hashlib.sha256(replica_identity).hexdigest()[:32]
        self.path = WITNESS_DIRECTORY / f"splitcast-{os.geteuid()}-{digest}"
        self._descriptor: int | None = None
        self._lock = threading.Lock()
        try:
            self._descriptor = os.open(self.path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
            if os.fstat(self._descriptor).st_uid != os.geteuid():
                raise PermissionError(f"{self.path} belongs to another user")
        except OSError as error:
            self._delete_file(error)

    def confirms_write(self, write_number: int) -> bool:
        """Return whether a log whose last write is `write_number` has every acknowledged one."""
        data = b"" if self._descriptor is None else os.pread(self._descriptor, NUMBER_SIZE, 0)
        return len(data) == NUMBER_SIZE and write_number - int.from_bytes(data) in (0, 1)

    def record_write(self, write_number: int) -> None:
        self._write_bytes(write_number.to_bytes(NUMBER_SIZE), 0)

    def read_admissions(self) -> dict[str, Position]:
        line = self.path.read_bytes()[NUMBER_SIZE:].partition(b"\n")[0]
        return json.decode(line or b"{}", type=dict[str, Position])

    def record_admissions(self, admissions: dict[str, Position]) -> None:
        self._write_bytes(json.encode(admissions) + b"\n", NUMBER_SIZE)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None

    def _write_bytes(self, data: bytes, offset: int) -> None:
        with self._lock:
            try:
                if self._descriptor is not None:
                    os.pwrite(self._descriptor, data, offset)
            except OSError as error:
                self._delete_file(error)

    def _delete_file(self, error: OSError) -> None:
        """An outdated witness would confirm an outdated log."""
        logger.warning("a restart will count as a reboot", extra={"cause": str(error)})
        self.close()
        with suppress(OSError):
            self.path.unlink()
