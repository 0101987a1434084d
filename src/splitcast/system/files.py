"""Atomic file replacement and typed TOML files."""

import fcntl
import os
import stat
import tempfile
import threading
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


class _HeldLocks(threading.local):
    """The locks of `lock_file` that this thread holds, by the real path of their file."""

    def __init__(self) -> None:
        self.stacks: dict[str, ExitStack] = {}


_held_locks = _HeldLocks()


def replace_file(
    path: Path, content: bytes | Iterable[bytes], mode: int = PUBLIC_MODE, keeps_link: bool = False
) -> None:
    """Durably replace `path`: after a power loss it has either its old or its new content.

    With `keeps_link`, the target of a symbolic link is replaced, and keeps its owner and mode.
    """
    owner = path.parent.stat().st_uid, -1
    if keeps_link and _is_trusted_link(path):
        status = (path := path.resolve()).stat()
        owner, mode = (status.st_uid, status.st_gid), stat.S_IMODE(status.st_mode)
    descriptor, temporary_name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            file.writelines([content] if isinstance(content, bytes) else content)
            file.flush()
            os.fchmod(descriptor, mode)
            if os.geteuid() == 0:  # under sudo, the site's user must still be able to read it
                os.fchown(descriptor, *owner)
            os.fsync(descriptor)
        rename_file(Path(temporary_name), path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)


def rename_file(source: Path, path: Path) -> None:
    """Durably replace `path` by `source`. This thread's lock on `path` extends to the new file."""
    if _held_locks.stacks and (stack := _held_locks.stacks.get(os.path.realpath(path))):
        fcntl.flock(stack.enter_context(source.open("rb")), fcntl.LOCK_EX)
    os.replace(source, path)
    sync_directory(path.parent)


def _is_trusted_link(path: Path) -> bool:
    """Under sudo, another user's link must not redirect a write to a file of a third user."""
    if not (path.is_symlink() and path.is_file()):
        return False
    return path.lstat().st_uid in (0, os.geteuid(), path.stat().st_uid)


@contextmanager
def lock_file(path: Path, timeout_s: float | None = None) -> Iterator[None]:
    """Wait for an exclusive lock, which stays in effect if its holder replaces the file."""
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
                _held_locks.stacks[real_path := os.path.realpath(path)] = stack
                stack.callback(_held_locks.stacks.pop, real_path)
                yield
                return


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def parse_toml(content: bytes, name: str) -> dict[str, object]:
    try:
        # rtoml is 7 times faster than tomllib, but keeps CRLF in strings such as certificates.
        document = rtoml.loads(decode_text(content, name).replace("\r\n", "\n"))
    except rtoml.TomlParsingError as error:
        raise InputError(f"{name}: {error}") from error
    # rtoml's datetimes have a tzinfo that cannot be pickled, so they are converted from text.
    return dict(msgspec.to_builtins(document))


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
        document = parse_toml(path.read_bytes(), str(path))
        if document.get("format_version", 1) not in range(1, format_version + 1):
            raise InputError(
                f"{path} has format_version {document['format_version']}; "
                f"this version of splitcast reads up to format_version {format_version}"
            )
        document = {key: value for key, value in document.items() if key not in obsolete_keys}
        return msgspec.convert(defaults | document, document_type)
    except OSError as error:
        raise InputError(f"cannot read {path}: {error.strerror}") from error
    except msgspec.MsgspecError as error:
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
