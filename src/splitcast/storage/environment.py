"""LMDB environments with durable commits, checksummed values and operator-facing errors.

journal/lmdb-review.md lists the LMDB behavior behind each precaution.
"""

import errno
import os
import tempfile
import threading
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

import lmdb
import xxhash

from splitcast.errors import CorruptStoreError, StorageError, StoreRemovedError
from splitcast.region.files import sync_directory

DATA_FILE = "data.mdb"
LOCK_FILE = "lock.mdb"
LOCK_FILE_SIZE = 16384  # at least what LMDB needs for its default number of readers
CHECKSUM_SIZE = 8
CORRUPTION_ERRORS = (
    lmdb.CorruptedError,
    lmdb.InvalidError,
    lmdb.PageNotFoundError,
    lmdb.VersionMismatchError,
)


class Environment:
    """Opens or creates the store in `directory`. Thread-safe; each process may open it once.

    `map_size` reserves address space, not disk space. All processes pass the same size, so none
    has to follow a map that another one has grown.

    py-lmdb starts a read-only transaction by writing to the mapped lock file with the GIL held, so
    a stalled disk stops every thread. With `exclusive_reads`, reads use write transactions, which
    release the GIL but wait for other writers.
    """

    def __init__(self, directory: Path, map_size: int, exclusive_reads: bool = False) -> None:
        self._directory = directory
        self._data_path = directory / DATA_FILE
        self._map_size = map_size
        self._exclusive_reads = exclusive_reads
        # Two locks, so that a commit on a stalled disk does not block readers.
        self._read_lock = threading.Lock()
        self._write_lock = threading.Lock()
        self._needs_reopen = False
        with _translate_errors(directory):
            self._handle = _open_handle(directory, map_size)
            self._data_stat = self._data_path.stat()

    def begin_read(self) -> AbstractContextManager[lmdb.Transaction]:
        return self.begin_write() if self._exclusive_reads else self._begin_snapshot()

    @contextmanager
    def _begin_snapshot(self) -> Iterator[lmdb.Transaction]:
        with (
            self._read_lock,
            _translate_errors(self._directory),
            self._get_handle().begin() as transaction,
        ):
            yield transaction

    @contextmanager
    def begin_write(self) -> Iterator[lmdb.Transaction]:
        """The transaction is durable once the block has ended without an exception."""
        with self._write_lock, _translate_errors(self._directory):
            with self._read_lock:
                handle = self._get_handle()
            handle.reader_check()  # the snapshot of a killed reader would prevent page reuse
            try:
                with handle.begin(write=True) as transaction:
                    yield transaction
            except lmdb.Error:
                self._close_if_unusable()
                raise
            self._check_data_path()

    def unmap_pages(self) -> None:
        """Replace the memory map, so that pages read once do not stay in the resident set.

        Does nothing while another thread writes.
        """
        if self._write_lock.acquire(blocking=False):
            try:
                with self._read_lock, _translate_errors(self._directory):
                    self._get_handle().set_mapsize(self._map_size)
            finally:
                self._write_lock.release()

    def copy_snapshot(self, destination: Path) -> None:
        """Copy one consistent snapshot into a new directory, without blocking writers."""
        with self._read_lock, _translate_errors(self._directory):
            destination.mkdir(mode=0o700, parents=True)
            # lmdb.Environment.copy writes with O_DIRECT, which holds the snapshot for seconds.
            with (destination / DATA_FILE).open("xb") as file:
                self._get_handle().copyfd(file.fileno(), compact=True)

    def close(self) -> None:
        with self._write_lock, self._read_lock:
            self._needs_reopen = False
            self._handle.close()

    def _get_handle(self) -> lmdb.Environment:
        """The caller holds the read lock."""
        if self._needs_reopen:
            self._handle = _open_handle(self._directory, self._map_size)
            self._needs_reopen = False
        return self._handle

    def _check_data_path(self) -> None:
        """A commit to an unlinked file succeeds, and is lost when the process ends."""
        with suppress(FileNotFoundError):
            if os.path.samestat(self._data_path.stat(), self._data_stat):
                return
        raise StoreRemovedError(
            f"store {self._directory} was deleted or replaced while in use; restart the site"
        )

    def _close_if_unusable(self) -> None:
        """After a failed write of a meta page, LMDB refuses all transactions on that handle."""
        with self._read_lock:
            try:
                self._handle.begin().abort()
            except lmdb.PanicError:
                self._handle.close()
                self._needs_reopen = True


def verify_structure(directory: Path) -> None:
    """Check every page of a store that nothing is writing to, without mapping it."""
    from lmdb import verify  # a running site rarely needs it

    try:
        problems = verify.verify(str(directory))  # type: ignore[no-untyped-call]
    except verify.VerifyError as error:
        problems = [str(error)]
    if problems:
        raise CorruptStoreError(f"store {directory} is corrupt: {problems[0]}")


def compute_checksum(payload: bytes) -> bytes:
    return xxhash.xxh3_64_digest(payload)


def add_checksum(payload: bytes) -> bytes:
    return compute_checksum(payload) + payload


def verify_checksum(value: bytes | memoryview, directory: Path) -> bytes:
    payload = bytes(value[CHECKSUM_SIZE:])
    if compute_checksum(payload) != value[:CHECKSUM_SIZE]:
        raise CorruptStoreError(f"store {directory} is corrupt: checksum mismatch")
    return payload


@contextmanager
def _translate_errors(directory: Path) -> Iterator[None]:
    try:
        yield
    except CORRUPTION_ERRORS as error:
        raise CorruptStoreError(f"store {directory} is corrupt: {error}") from error
    except (lmdb.Error, OSError) as error:
        raise StorageError(f"store {directory} failed: {error}") from error


def _open_handle(directory: Path, map_size: int) -> lmdb.Environment:
    data_path = directory / DATA_FILE
    if not (data_path.exists() and (directory / LOCK_FILE).exists()):
        _create_missing_files(directory)
    if not data_path.stat().st_size:  # LMDB would silently start an empty store in it
        raise CorruptStoreError(f"store {directory} is corrupt: {DATA_FILE} is empty")
    handle = lmdb.open(str(directory), map_size=map_size, mode=0o600, readahead=False)
    try:
        if (handle.info()["last_pgno"] + 1) * handle.stat()["psize"] > data_path.stat().st_size:
            _verify_short_file(handle, directory)
    except BaseException:
        handle.close()
        raise
    return handle


def _verify_short_file(handle: lmdb.Environment, directory: Path) -> None:
    """Check that the pages beyond the end of the file are free: reading one raises SIGBUS."""
    with handle.begin(write=True):  # excludes other writers
        verify_structure(directory)
    # That checks only the first page of a large value. A compacting copy passes its other pages
    # to write(), which fails with EFAULT instead of a signal.
    with tempfile.TemporaryFile() as file:
        try:
            handle.copyfd(file.fileno(), compact=True)
        except lmdb.Error as error:
            if os.strerror(errno.EFAULT) not in str(error):
                raise
            message = f"store {directory} is corrupt: {DATA_FILE} is truncated"
            raise CorruptStoreError(message) from error


def _create_missing_files(directory: Path) -> None:
    """Create the files atomically and durably; LMDB syncs neither a new file nor its directory."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory) as temporary_name:
        with lmdb.open(temporary_name, mode=0o600, lock=False) as handle:
            handle.sync(force=True)
        # LMDB's own lock file is sparse, so writing to its map raises SIGBUS on a full disk.
        Path(temporary_name, LOCK_FILE).touch(mode=0o600)
        Path(temporary_name, LOCK_FILE).write_bytes(bytes(LOCK_FILE_SIZE))
        for name in (LOCK_FILE, DATA_FILE):
            with suppress(FileExistsError):
                os.link(Path(temporary_name, name), directory / name)
    for path in (directory, directory.parent, directory.parent.parent):
        sync_directory(path)
