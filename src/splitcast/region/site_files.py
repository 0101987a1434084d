"""Changes of the files in a site directory, which commands and the API make concurrently."""

import fcntl
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from splitcast.errors import InputError, StorageError
from splitcast.region.files import PRIVATE_MODE, replace_file
from splitcast.region.site_configuration import IDENTITY_FILE


@contextmanager
def lock_site_files(directory: Path) -> Iterator[None]:
    """Lock the key's file, since a running site holds the lock on the directory itself."""
    path = directory / IDENTITY_FILE
    while True:
        try:
            lock = path.open("rb")
        except OSError as error:
            raise InputError(f"cannot read {path}: {error.strerror}") from error
        with lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if os.path.samestat(os.fstat(lock.fileno()), path.stat()):  # unless it was rotated
                yield
                return


def transform_file(directory: Path, name: str, transform: Callable[[bytes], bytes]) -> None:
    """Durably replace the file's content, b"" if it is absent, by the result of `transform`."""
    path = directory / name
    try:
        replace_file(path, transform(path.read_bytes() if path.exists() else b""), PRIVATE_MODE)
    except OSError as error:
        raise StorageError(f"cannot write {path}: {error.strerror}") from error
