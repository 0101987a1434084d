"""LMDB environments with durable commits, checksummed values and operator-facing errors."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import lmdb
import xxhash

from splitcast.errors import CorruptStoreError, StorageError

CHECKSUM_SIZE = 8
CORRUPTION_ERRORS = (
    lmdb.CorruptedError,
    lmdb.InvalidError,
    lmdb.PageNotFoundError,
    lmdb.VersionMismatchError,
)


@contextmanager
def translate_errors(directory: Path) -> Iterator[None]:
    try:
        yield
    except CORRUPTION_ERRORS as error:
        raise CorruptStoreError(f"store {directory} is corrupt: {error}") from error
    except (lmdb.Error, OSError) as error:
        raise StorageError(f"store {directory} failed: {error}") from error


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def open_environment(directory: Path, map_size: int) -> lmdb.Environment:
    """Open or create the environment in `directory`. Every commit is synchronous."""
    with translate_errors(directory):
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        environment = lmdb.open(str(directory), map_size=map_size, mode=0o600, readahead=False)
        environment.reader_check()
        # LMDB does not sync the directory entries of the files that it creates.
        for path in (directory, directory.parent, directory.parent.parent):
            sync_directory(path)
        return environment


def add_checksum(payload: bytes) -> bytes:
    return xxhash.xxh3_64_digest(payload) + payload


def verify_checksum(value: bytes | memoryview, directory: Path) -> bytes:
    payload = bytes(value[CHECKSUM_SIZE:])
    if xxhash.xxh3_64_digest(payload) != value[:CHECKSUM_SIZE]:
        raise CorruptStoreError(f"store {directory} is corrupt: checksum mismatch")
    return payload
