"""A file beside the data file with the id of a commit that is known to be durable.

LMDB treats a damaged or lost meta page like an interrupted commit, and opens the previous one. The
marker tells the two apart. It is written after the commit, so it is never ahead of the data file.
Unless it is synced, it may be old, torn or absent after a power loss.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path

from splitcast.errors import CorruptStoreError
from splitcast.storage.checksums import add_checksum, verify_checksum

MARKER_FILE = "commit.mdb"
FORMAT_VERSION = 1
LAYOUT = struct.Struct("<BQ")  # format version, commit id


class CommitMarker:
    def __init__(self, directory: Path, name: str = MARKER_FILE) -> None:
        self.path = directory / name
        self._descriptor: int | None = None

    def read_id(self) -> int:
        """Return 0 without a valid marker."""
        with suppress(FileNotFoundError, CorruptStoreError):
            payload = verify_checksum(self.path.read_bytes(), self.path.parent)
            if payload[0] == FORMAT_VERSION:
                return int(LAYOUT.unpack(payload)[1])
        return 0

    def write_id(self, commit_id: int) -> None:
        with suppress(OSError):  # the commit has succeeded, and an old marker is still true
            if self._descriptor is None:
                self._descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o644)
            os.pwrite(self._descriptor, add_checksum(LAYOUT.pack(FORMAT_VERSION, commit_id)), 0)

    def sync_file(self) -> None:
        if self._descriptor is not None:
            with suppress(OSError):
                os.fdatasync(self._descriptor)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None


def open_command_marker(site_directory: Path) -> CommitMarker:
    """Like `open_version_marker`, for the last version that a command or a backfill wrote."""
    return CommitMarker(site_directory / "marker", "commands.mdb")


def open_version_marker(site_directory: Path) -> CommitMarker:
    """Return the marker of the reading store's version, which survives a rollback of state/.

    It has its own directory, because each write to the site directory wakes the server.
    """
    return CommitMarker(site_directory / "marker", "readings.mdb")
