"""Changes of the files in a site directory, which commands and the API make concurrently."""

from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path

from splitcast.errors import StorageError
from splitcast.region.files import PRIVATE_MODE, lock_file, replace_file
from splitcast.region.site_configuration import IDENTITY_FILE


def lock_site_files(
    directory: Path, timeout_s: float | None = None
) -> AbstractContextManager[None]:
    """Lock the key's file, since a running site holds the lock on the directory itself."""
    return lock_file(directory / IDENTITY_FILE, timeout_s)


def transform_file(directory: Path, name: str, transform: Callable[[bytes], bytes]) -> None:
    """Durably replace the file's content, b"" if it is absent, by the result of `transform`."""
    path = directory / name
    try:
        replace_file(path, transform(path.read_bytes() if path.exists() else b""), PRIVATE_MODE)
    except OSError as error:
        raise StorageError(f"cannot write {path}: {error.strerror}") from error
