"""Changes of the files in a site directory, which commands and the API make concurrently."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from splitcast.errors import InputError, ReplicaUnavailableError, StorageError
from splitcast.region.documents import get_document_directory, has_document_cache
from splitcast.region.files import PRIVATE_MODE, lock_file, replace_file
from splitcast.region.site_configuration import IDENTITY_FILE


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


def transform_file(directory: Path, name: str, transform: Callable[[bytes], bytes]) -> None:
    """Durably replace the file's content, b"" if it is absent, by the result of `transform`."""
    if has_document_cache(directory):
        raise ReplicaUnavailableError("the site is getting its first replica; repeat the change")
    path = directory / name
    try:
        replace_file(path, transform(path.read_bytes() if path.exists() else b""), PRIVATE_MODE)
    except OSError as error:
        raise StorageError(f"cannot write {path}: {error.strerror}") from error
