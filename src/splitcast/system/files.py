"""Atomic file replacement and typed TOML files."""

import fcntl
import os
import tempfile
import time
from collections.abc import Container, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TypeVar

import msgspec
import rtoml

from splitcast.errors import InputError, LockTimeoutError, StorageError

PUBLIC_MODE = 0o644
LOCK_POLL_PERIOD_S = 0.01
PRIVATE_MODE = 0o600

Document = TypeVar("Document")


def replace_file(path: Path, content: bytes | Iterable[bytes], mode: int = PUBLIC_MODE) -> None:
    """Durably replace `path`: after a power loss it has either its old or its new content."""
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            file.writelines([content] if isinstance(content, bytes) else content)
            file.flush()
            os.fchmod(descriptor, mode)
            if os.geteuid() == 0:  # under sudo, the site's user must still be able to read it
                os.fchown(descriptor, path.parent.stat().st_uid, -1)
            os.fsync(descriptor)
        os.replace(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    sync_directory(path.parent)


@contextmanager
def lock_file(path: Path, timeout_s: float | None = None) -> Iterator[None]:
    """Wait for an exclusive lock. Replacing the file ends the exclusion."""
    deadline = time.monotonic() + (timeout_s or 0)
    while True:
        with ExitStack() as stack:
            try:
                lock = stack.enter_context(path.open("rb"))
                fcntl.flock(lock, fcntl.LOCK_EX | (0 if timeout_s is None else fcntl.LOCK_NB))
                is_current = os.path.samestat(os.fstat(lock.fileno()), path.stat())
            except BlockingIOError:
                if time.monotonic() >= deadline:
                    message = f"a running or suspended command holds the lock on {path.name}"
                    raise LockTimeoutError(message) from None
                time.sleep(LOCK_POLL_PERIOD_S)
                continue
            except OSError as error:
                error_type = InputError if isinstance(error, FileNotFoundError) else StorageError
                raise error_type(f"cannot read {path}: {error.strerror}") from error
            if is_current:
                yield
                return


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def read_toml(
    path: Path,
    document_type: type[Document],
    format_version: int,
    obsolete_keys: Container[str] = (),
    /,
    **defaults: object,
) -> Document:
    """Read any format up to `format_version`, since each has only added keys or values."""
    try:
        # rtoml is 7 times faster than tomllib, but keeps CRLF in strings such as certificates.
        document = rtoml.loads(decode_text(path.read_bytes(), str(path)).replace("\r\n", "\n"))
        if document.get("format_version", 1) not in range(1, format_version + 1):
            raise InputError(
                f"{path} has format_version {document['format_version']}; "
                f"this version of splitcast reads up to format_version {format_version}"
            )
        document = {key: value for key, value in document.items() if key not in obsolete_keys}
        # rtoml's datetimes have a tzinfo that cannot be pickled, so they are converted from text.
        return msgspec.convert(defaults | msgspec.to_builtins(document), document_type)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except (rtoml.TomlParsingError, msgspec.MsgspecError) as error:
        raise InputError(f"{path}: {error}") from error


def write_toml(path: Path, document: msgspec.Struct, mode: int = PUBLIC_MODE) -> None:
    replace_file(path, msgspec.toml.encode(document), mode)


def decode_text(content: bytes, source: str) -> str:
    try:
        return content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise InputError(
            f"{source} is not UTF-8 (invalid byte at offset {error.start}); save it as UTF-8"
        ) from error
