"""Exclusive ownership of a site directory."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from splitcast.errors import StorageError


def is_site_running(directory: Path) -> bool:
    try:
        with lock_site_directory(directory):
            return False
    except StorageError:
        return True


@contextmanager
def lock_site_directory(directory: Path) -> Iterator[None]:
    """Hold an advisory lock that the kernel releases when the process ends."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise StorageError(f"site directory {directory} is locked by a running site") from None
        yield
    finally:
        os.close(descriptor)
