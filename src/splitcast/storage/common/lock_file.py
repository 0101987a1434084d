"""LMDB's lock file. Each transaction writes to its map, which raises SIGBUS if that needs space.

So the file has no holes, and on btrfs it is exempt from copy-on-write.
"""

import fcntl
import os
import struct
import tempfile
from contextlib import suppress
from pathlib import Path

from splitcast.storage.common.lock import lock_store

LOCK_FILE = "lock.mdb"
LOCK_FILE_SIZE = 16384  # at least what LMDB needs for its default number of readers
FS_IOC_GETFLAGS, FS_IOC_SETFLAGS, FS_NOCOW_FL = 0x80086601, 0x40086602, 0x800000
_FLAGS = struct.Struct("i")


def create_mapped_file(path: Path, size: int = 0) -> None:
    """Raises FileExistsError if `path` exists."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        with suppress(OSError):  # only btrfs has the flag
            _disable_copy_on_write(file.fileno())
        file.write(bytes(size))


def remove_unsafe_lock_file(directory: Path) -> None:
    """Remove this user's lock file if it lacks the flag, which only an empty file can get.

    Does nothing while another process opens or uses the store.
    """
    with suppress(OSError):
        with tempfile.TemporaryFile(dir=directory) as probe:
            _disable_copy_on_write(probe.fileno())
        with (
            lock_store(directory, fcntl.LOCK_EX | fcntl.LOCK_NB),
            (directory / LOCK_FILE).open("r+b") as file,
        ):
            is_own = os.fstat(file.fileno()).st_uid == os.geteuid()
            if is_own and not _read_flags(file.fileno()) & FS_NOCOW_FL:
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)  # each user shares this byte
                (directory / LOCK_FILE).unlink()


def _disable_copy_on_write(descriptor: int) -> None:
    fcntl.ioctl(descriptor, FS_IOC_SETFLAGS, _FLAGS.pack(_read_flags(descriptor) | FS_NOCOW_FL))
    if not _read_flags(descriptor) & FS_NOCOW_FL:
        raise OSError("the file system ignores FS_NOCOW_FL")


def _read_flags(descriptor: int) -> int:
    return int(_FLAGS.unpack(fcntl.ioctl(descriptor, FS_IOC_GETFLAGS, bytes(_FLAGS.size)))[0])
