"""Changes of the files in a site directory, which commands and the API make concurrently."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from splitcast.errors import InputError, ReplicaUnavailableError, StorageError
from splitcast.region.documents import (
    DOCUMENT_NAMES,
    PUBLIC_NAMES,
    get_document_directory,
    has_document_cache,
)
from splitcast.settings.site_configuration import IDENTITY_FILE, read_settings, write_settings
from splitcast.system.files import PRIVATE_MODE, PUBLIC_MODE, lock_file, replace_file


@contextmanager
def lock_site_files(directory: Path, timeout_s: float | None = None) -> Iterator[None]:
    """Lock the key's file, since a running site holds the lock on the directory itself."""
    with ExitStack() as stack:
        try:
            path = get_document_directory(directory) / IDENTITY_FILE
            stack.enter_context(lock_file(path, timeout_s))
        except InputError:  # the lock's holder may have added the first replica, which moves it
            path = get_document_directory(directory) / IDENTITY_FILE
            stack.enter_context(lock_file(path, timeout_s))
        yield


def copy_cached_documents(directory: Path, destination: Path) -> None:
    """Write the documents of the replica in `directory` as a site without replicas has them."""
    for name in DOCUMENT_NAMES:
        if (path := get_document_directory(directory) / name).exists():
            mode = PUBLIC_MODE if name in PUBLIC_NAMES else PRIVATE_MODE
            replace_file(destination / name, path.read_bytes(), mode)
        else:
            (destination / name).unlink(missing_ok=True)
    write_settings(destination, read_settings(directory))  # with this replica's addresses


def transform_file(directory: Path, name: str, transform: Callable[[bytes], bytes]) -> None:
    """Durably replace the file's content, b"" if it is absent, by the result of `transform`."""
    if has_document_cache(directory):
        raise ReplicaUnavailableError("the site is getting its first replica; repeat the change")
    path = directory / name
    try:
        replace_file(path, transform(path.read_bytes() if path.exists() else b""), PRIVATE_MODE)
    except OSError as error:
        raise StorageError(f"cannot write {path}: {error.strerror}") from error
