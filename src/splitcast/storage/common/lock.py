"""Exclusive ownership of a site directory, and of the files of a store."""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from splitcast.errors import StorageError, StoreRemovedError

POLL_PERIOD_S = 0.02


def is_site_running(directory: Path) -> bool:
    try:
        with lock_site_directory(directory):
            return False
    except StorageError:
        return True


@contextmanager
def lock_site_directory(directory: Path, timeout_s: float = 0.0) -> Iterator[int]:
    """Hold an advisory lock until every process that has the yielded descriptor closes it."""
    deadline = time.monotonic() + timeout_s
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        while True:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() >= deadline:
                    message = f"site directory {directory} is locked by a running site"
                    raise StorageError(message) from None
                time.sleep(POLL_PERIOD_S)
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def lock_store(directory: Path, operation: int = fcntl.LOCK_SH) -> Iterator[None]:
    """Shared while a process opens the files or commits, and exclusive while one replaces them."""
    try:
        descriptor = os.open(directory, os.O_RDONLY)
    except FileNotFoundError:
        raise StoreRemovedError(directory) from None
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)
