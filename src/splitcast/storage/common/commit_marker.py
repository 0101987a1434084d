"""A file beside the data file with the id of a commit that is known to be durable.

LMDB treats a damaged or lost meta page like an interrupted commit, and opens the previous one. The
marker tells the two apart. It is written after the commit, so it is never ahead of the data file.
Unless it is synced, it may be old, torn or absent after a power loss.
"""

import hashlib
import os
import struct
from contextlib import suppress
from pathlib import Path

from splitcast.errors import CorruptStoreError
from splitcast.settings.site_configuration import IDENTITY_FILE, NEXT_IDENTITY_FILE
from splitcast.storage.common.checksums import add_checksum, verify_checksum
from splitcast.system.memory_file import SHARED_MEMORY_DIRECTORY

WITNESS_DIRECTORY = SHARED_MEMORY_DIRECTORY

MARKER_FILE = "commit.mdb"
FORMAT_VERSION = 1
LAYOUT = struct.Struct("<BQ")  # format version, commit id


class CommitMarker:
    def __init__(self, directory: Path, name: str = MARKER_FILE) -> None:
        self.path = directory / name
        self.write_error: OSError | None = None  # of the last failed write
        self._descriptor: int | None = None

    def read_id(self) -> int:
        """Return 0 without a valid marker."""
        with suppress(FileNotFoundError, CorruptStoreError):
            payload = verify_checksum(self.path.read_bytes(), self.path.parent)
            if payload[0] == FORMAT_VERSION:
                return int(LAYOUT.unpack(payload)[1])
        return 0

    def write_id(self, commit_id: int) -> None:
        try:
            if self._descriptor is None:
                self._descriptor = os.open(self.path, os.O_WRONLY | os.O_CREAT, 0o644)
            os.pwrite(self._descriptor, add_checksum(LAYOUT.pack(FORMAT_VERSION, commit_id)), 0)
        except OSError as error:  # the commit has succeeded, and an old marker is still true
            self.write_error = error

    def sync_file(self) -> None:
        if self._descriptor is not None:
            with suppress(OSError):
                os.fdatasync(self._descriptor)

    def close(self) -> None:
        if self._descriptor is not None:
            os.close(self._descriptor)
            self._descriptor = None


class VersionMarker:
    """The reading store's newest confirmed version, kept outside state/ to reveal a rollback.

    The file in marker/ outlasts a reboot. A copy in the machine's memory outlasts a rollback of the
    whole site directory. marker/ is a directory because a write to its parent wakes the server.
    """

    def __init__(self, site_directory: Path) -> None:
        self._file = CommitMarker(site_directory / "marker", "readings.mdb")
        self.path = self._file.path
        self.markers = [self._file]
        with suppress(OSError):
            copy = CommitMarker(
                WITNESS_DIRECTORY, _compute_copy_name(site_directory, IDENTITY_FILE)
            )
            if not os.path.lexists(copy.path) or copy.path.lstat().st_uid == os.geteuid():
                self.markers.append(copy)

    def read_id(self) -> int:
        version = 0
        for marker in self.markers:
            with suppress(OSError):  # the site reports a marker that it cannot write
                version = max(version, marker.read_id())
        return version

    def has_memory_copy(self) -> bool:
        return any(item.path.exists() and item.path.stat().st_size for item in self.markers[1:])

    def write_id(self, version: int) -> None:
        for marker in self.markers:
            marker.write_id(version)

    def update_existing_files(self, version: int) -> None:
        """For a command. Only the site creates the files, so that it can always write them."""
        for marker in self.markers:
            if os.path.exists(marker.path):
                marker.write_id(version)

    def get_write_error(self) -> OSError | None:
        return self._file.write_error

    def close(self) -> None:
        for marker in self.markers:
            marker.close()


def open_version_marker(site_directory: Path) -> VersionMarker:
    return VersionMarker(site_directory)


def link_memory_copy(site_directory: Path) -> None:
    """Give the marker's copy the name for the next key too, so that a rollback still finds it."""
    with suppress(OSError):  # there is no copy, or it has that name already
        source, destination = (
            WITNESS_DIRECTORY / _compute_copy_name(site_directory, key_file)
            for key_file in (IDENTITY_FILE, NEXT_IDENTITY_FILE)
        )
        os.link(source, destination, follow_symlinks=False)


def _compute_copy_name(site_directory: Path, key_file: str) -> str:
    """The key tells this site from an earlier one at the same path."""
    identity = os.fsencode(site_directory.resolve()) + (site_directory / key_file).read_bytes()
    return f"splitcast-{os.geteuid()}-{hashlib.sha256(identity).hexdigest()[:32]}.version"
