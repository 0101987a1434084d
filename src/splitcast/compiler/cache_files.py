"""Files in the user's cache. They decide what a process executes, so no site's directory has them.

A file is a checksum and its content. The checksum covers a key, which names all that the content
depends on.
"""

import os
from io import FileIO
from pathlib import Path

import xxhash

CHECKSUM_SIZE = 16


def get_cache_directory() -> Path:
    root = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    if not os.path.isabs(root):
        raise FileNotFoundError("the user has no home directory")
    return Path(root, "splitcast")


def open_cache_file(name: str) -> FileIO:
    """Raise OSError unless only this user can have written the file."""
    (directory := get_cache_directory()).mkdir(0o700, parents=True, exist_ok=True)
    descriptor = os.open(directory / name, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    status = os.fstat(descriptor)
    if status.st_uid != os.geteuid() or status.st_mode & 0o022 or status.st_nlink != 1:
        os.close(descriptor)
        raise PermissionError(f"another user can write {name}")
    return FileIO(descriptor, "r+")


def read_content(file: FileIO, key: bytes) -> bytes:
    """Return no bytes if the file is incomplete, damaged or that of another key."""
    data = os.pread(file.fileno(), os.fstat(file.fileno()).st_size, 0)
    checksum, content = data[:CHECKSUM_SIZE], data[CHECKSUM_SIZE:]
    return content if checksum == xxhash.xxh3_128_digest(key + content) else b""


def write_content(file: FileIO, key: bytes, content: bytes) -> None:
    file.truncate(os.pwrite(file.fileno(), xxhash.xxh3_128_digest(key + content) + content, 0))
