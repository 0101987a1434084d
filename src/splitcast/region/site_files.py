"""Changes of a small file in a site directory, which a command and the API may both make."""

import fcntl
from collections.abc import Callable
from pathlib import Path

from splitcast.errors import StorageError
from splitcast.region.files import PRIVATE_MODE, replace_file
from splitcast.region.site_configuration import IDENTITY_FILE


def update_site_file(directory: Path, name: str, transform: Callable[[bytes], bytes]) -> None:
    """Durably replace the file's content, b"" if it is absent, by the result of transform."""
    path = directory / name
    try:
        # The running site holds the lock on the directory, and the file itself is replaced.
        with open(directory / IDENTITY_FILE, "rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            replace_file(path, transform(path.read_bytes() if path.exists() else b""), PRIVATE_MODE)
    except OSError as error:
        raise StorageError(f"cannot write {path}: {error.strerror}") from error
