"""LMDB environments with durable commits, integrity checks and operator-facing errors.

journal/lmdb-review.md and journal/store-integrity.md list the LMDB behavior behind each precaution.
"""

import ctypes
import errno
import fcntl
import os
import shutil
import tempfile
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import TypeVar

import lmdb

from splitcast.errors import CorruptStoreError, InputError, StorageError, StoreRemovedError
from splitcast.storage.common.commit_marker import MARKER_FILE, CommitMarker
from splitcast.storage.common.lock import lock_store
from splitcast.storage.common.lock_file import (
    LOCK_FILE,
    LOCK_FILE_SIZE,
    create_mapped_file,
    remove_unsafe_lock_file,
)
from splitcast.storage.common.page_cache import (
    evict_offsets,
    find_large_value,
    list_rewritten_offsets,
    prefetch_offsets,
)
from splitcast.storage.common.structure import StructureError, read_meta_page, verify_pages
from splitcast.system.files import sync_directory

DATA_FILE = "data.mdb"
OPEN_VALUE_LIMIT = 1350  # the chunks of 30 days of 1-minute readings
SPACE_PROBE_SIZE = 4 << 20  # a write can be cut short while a few blocks are still free
SPACE_ERROR_CODES = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
FALLOC_FL_KEEP_SIZE = 1
CORRUPTION_ERRORS = (
    lmdb.CorruptedError,
    lmdb.InvalidError,
    lmdb.PageNotFoundError,
    lmdb.VersionMismatchError,
)

LogContent = TypeVar("LogContent")


class Environment:
    """Opens or creates the store in `directory`. Thread-safe; each process may open it once.

    `map_size` reserves address space, not disk space. All processes pass the same size, so none
    has to follow a map that another one has grown.

    py-lmdb starts a read-only transaction by writing to the mapped lock file with the GIL held, so
    a stalled disk stops every thread. With `exclusive_reads`, reads use write transactions, which
    release the GIL but wait for other writers.

    With `allows_read_only`, a store on a read-only file system opens too, without its lock file.
    """

    def __init__(
        self,
        directory: Path,
        map_size: int,
        exclusive_reads: bool = False,
        syncs_marker: bool = False,
        allows_read_only: bool = False,
    ) -> None:
        self.directory = directory
        self._data_path = directory / DATA_FILE
        self._data_name = os.fsencode(self._data_path)  # cheaper than a Path in each commit
        self._map_size = map_size
        self._exclusive_reads = exclusive_reads
        self._syncs_marker = syncs_marker
        # Two locks, so that a commit on a stalled disk does not block readers. They are reentrant,
        # because a KeyboardInterrupt can leave one held by the thread that then calls `close`.
        self._read_lock = threading.RLock()
        self._write_lock = threading.RLock()
        self._copy_lock = threading.RLock()  # keeps the map and the handle during a long read
        self._needs_reopen = False
        self._reserved_end = 0  # of the disk space that this process has allocated to the file
        self._is_read_only = allows_read_only and _is_on_read_only_mount(self._data_path)
        self._marker = CommitMarker(directory)
        with _translate_errors(directory):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            remove_unsafe_lock_file(directory)
            with lock_store(directory):
                confirmed_id = self._marker.read_id()
                if not self._data_path.exists():
                    self._check_commit_id(0, confirmed_id)
                self._handle = _open_handle(directory, map_size, self._is_read_only)
                self._data_stat = self._data_path.stat()
        try:
            self.verify_structure(OPEN_VALUE_LIMIT)
        except (StorageError, StoreRemovedError):
            self.close()
            raise

    def verify_structure(self, value_limit: int | None = None) -> None:
        """Check LMDB's own pages, and that no confirmed commit is missing."""
        # The snapshot keeps writers from reusing the pages of its own and all later commits.
        with self._hold_handle() as handle, handle.begin(), self._data_path.open("rb") as file:
            confirmed_id = self._marker.read_id()
            self.check_data_path()
            meta = read_meta_page(file.fileno(), self._map_size)
            self._check_commit_id(int(meta["commit_id"]), confirmed_id)
            verify_pages(file.fileno(), meta, value_limit)

    def get_commit_id(self) -> int:
        """Return the id of the newest commit of any process. It may not be durable yet."""
        with self._read_lock, _translate_errors(self.directory):
            self.check_data_path()
            return self._get_handle().info()["last_txnid"]

    def count_used_bytes(self) -> int:
        """Return the size of the pages with records. The file also has free pages."""
        with self._read_lock, _translate_errors(self.directory):
            stat = self._get_handle().stat()
        return stat["psize"] * (stat["branch_pages"] + stat["leaf_pages"] + stat["overflow_pages"])

    def reserve_pages(self, byte_count: int) -> bool:
        """Allocate disk space for `byte_count` after the last page. Return False if there is none.

        The file's size stays. A file system that cannot preallocate counts as having the space.
        """
        with self._read_lock, _translate_errors(self.directory):
            handle = self._get_handle()
            end = (handle.info()["last_pgno"] + 1) * handle.stat()["psize"]
            if end + byte_count <= self._reserved_end:
                return True
            byte_count += byte_count // 8  # so that few commits need this call
            with self._data_path.open("r+b", 0) as file:
                arguments = (
                    file.fileno(),
                    FALLOC_FL_KEEP_SIZE,
                    *map(ctypes.c_int64, (end, byte_count)),
                )
                if (
                    ctypes.CDLL(None, use_errno=True).fallocate(*arguments)
                    and ctypes.get_errno() in SPACE_ERROR_CODES
                ):
                    return False
            self._reserved_end = end + byte_count
        return True

    def count_available_bytes(self) -> int:
        """Return the free space of the file system."""
        with _translate_errors(self.directory):
            return shutil.disk_usage(self.directory).free

    def count_free_bytes(self) -> int:
        """Return the size of the file's pages without records."""
        return self._data_path.stat().st_size - self.count_used_bytes()

    def begin_read(self, buffers: bool = False) -> AbstractContextManager[lmdb.Transaction]:
        """With `buffers`, values are views of the map, which nothing may use after the block."""
        return (self._begin_exclusive if self._exclusive_reads else self._begin_snapshot)(buffers)

    @contextmanager
    def begin_read_with_log(
        self, read_log: Callable[[lmdb.Transaction], LogContent]
    ) -> Iterator[tuple[lmdb.Transaction, LogContent]]:
        """Yield a snapshot and the result of `read_log`, which reads the step log that follows it.

        After a newer commit, the writer overwrites that log. Both are then read again.
        """
        while True:
            with self._begin_snapshot() as transaction:
                try:
                    content = read_log(transaction)
                except CorruptStoreError:
                    if self._is_newest_snapshot(transaction):
                        raise
                    continue
                if self._is_newest_snapshot(transaction):
                    yield transaction, content
                    return

    def get_snapshot_id(self, transaction: lmdb.Transaction) -> int:
        """Return the id of the commit that a transaction from `begin_read` sees."""
        return transaction.id() - self._exclusive_reads

    @contextmanager
    def begin_write(self) -> Iterator[lmdb.Transaction]:
        """The transaction is durable once the block has ended without an exception."""
        with self._lock_handle() as handle, lock_store(self.directory):
            handle.reader_check()  # the snapshot of a killed reader would prevent page reuse
            with handle.begin(write=True) as transaction:
                yield transaction
            self.check_data_path()
            with handle.begin(write=True) as transaction:  # no process is committing meanwhile
                self._marker.write_id(transaction.id() - 1)
            if self._syncs_marker:
                self._marker.sync_file()

    def find_values(self, keys: Iterable[bytes]) -> list[range]:
        """Return the file offsets of those committed values of `keys` that are large."""
        with self._data_path.open("rb", 0) as file:
            return [
                x for key in keys if (x := find_large_value(file.fileno(), self._map_size, key))
            ]

    def prefetch_value(self, key: bytes) -> None:
        with suppress(OSError), self._data_path.open("rb", 0) as file:
            prefetch_offsets(file.fileno(), find_large_value(file.fileno(), self._map_size, key))

    def evict_values(self, values: list[range]) -> None:
        """Drop a result of `find_values` from the page cache, once a commit has replaced it."""
        self.unmap_pages()
        with suppress(OSError), self._data_path.open("rb", 0) as file:
            for offsets in values:
                evict_offsets(file.fileno(), offsets)

    def evict_rewritten_pages(self) -> None:
        """Call it before many small commits. An import or a copy has cached large folios."""
        with suppress(OSError), self._data_path.open("rb", 0) as file:
            self.evict_values(list_rewritten_offsets(file.fileno(), self._map_size))

    def unmap_pages(self) -> None:
        """Replace the memory map, so that pages read once do not stay in the resident set.

        Does nothing while another thread writes or copies.
        """
        with ExitStack() as stack:
            for lock in (self._copy_lock, self._write_lock):
                if not lock.acquire(blocking=False):
                    return
                stack.callback(lock.release)
            with self._read_lock, _translate_errors(self.directory):
                self._get_handle().set_mapsize(self._map_size)

    def copy_snapshot(self, destination: Path) -> None:
        """Copy one consistent snapshot into a new directory, without blocking writers."""
        self.verify_structure()
        with self._hold_handle() as handle:
            destination.mkdir(mode=0o700, parents=True)
            # lmdb.Environment.copy writes with O_DIRECT, which holds the snapshot for seconds.
            with (destination / DATA_FILE).open("xb") as file:
                handle.copyfd(file.fileno(), compact=True)

    def sync_data(self) -> None:
        """Make a store durable whose file is a `copy_snapshot`."""
        with self._lock_handle() as handle:
            handle.sync(force=True)

    def replace_data(self, data_path: Path) -> None:
        """Atomically replace the content by a durable `copy_snapshot` file, which is moved."""
        with self._copy_lock, self._write_lock, self._read_lock, _translate_errors(self.directory):
            self._handle.close()
            self._marker.close()
            self._needs_reopen, self._reserved_end = True, 0
            with lock_store(self.directory, fcntl.LOCK_EX):
                try:
                    replace_data_file(self.directory, data_path)
                finally:
                    self._data_stat = self._data_path.stat()

    def close(self) -> None:
        with self._copy_lock, self._write_lock, self._read_lock:
            self._needs_reopen = False
            self._handle.close()
            self._marker.close()

    @contextmanager
    def _begin_snapshot(self, buffers: bool = False) -> Iterator[lmdb.Transaction]:
        with (
            self._read_lock,
            _translate_errors(self.directory),
            self._detect_commits() if self._is_read_only else nullcontext(),
            self._get_handle().begin(buffers=buffers) as transaction,  # type: ignore[call-overload]
        ):
            yield transaction

    def _is_newest_snapshot(self, transaction: lmdb.Transaction) -> bool:
        """`get_commit_id` also counts an unfinished commit, which no snapshot can see yet."""
        with self._begin_snapshot() as newest:
            return newest.id() == transaction.id()

    @contextmanager
    def _hold_handle(self) -> Iterator[lmdb.Environment]:
        """For a read of the whole store, which must delay no other thread's transaction."""
        with self._copy_lock, _translate_errors(self.directory):
            with self._read_lock:
                handle = self._get_handle()
            with self._detect_commits() if self._is_read_only else nullcontext():
                yield handle

    @contextmanager
    def _detect_commits(self) -> Iterator[None]:
        """A writer on another mount may reuse the pages of a reader that has no lock file."""
        commit_id = self.get_commit_id()
        try:
            yield
        finally:
            if self.get_commit_id() != commit_id:
                raise StorageError(
                    f"store {self.directory} was written while it was read through a read-only "
                    "mount; repeat the command, or use the site's own mount"
                )

    @contextmanager
    def _begin_exclusive(self, buffers: bool) -> Iterator[lmdb.Transaction]:
        with (
            self._lock_handle() as handle,
            handle.begin(write=True, buffers=buffers) as transaction,  # type: ignore[call-overload]
        ):
            yield transaction

    @contextmanager
    def _lock_handle(self) -> Iterator[lmdb.Environment]:
        with self._write_lock, _translate_errors(self.directory):
            with self._read_lock:
                handle = self._get_handle()
            try:
                yield handle
            except lmdb.Error as error:
                self._close_if_unusable()
                if os.strerror(errno.EIO) in str(error):
                    self._check_free_space()
                raise

    def _check_free_space(self) -> None:
        """Raise the cause of a short write, which LMDB reports as EIO."""
        try:
            with tempfile.TemporaryFile(dir=self.directory) as file:
                os.posix_fallocate(file.fileno(), self._data_path.stat().st_size, SPACE_PROBE_SIZE)
        except OSError as error:
            if error.errno in SPACE_ERROR_CODES:
                raise

    def _check_commit_id(self, commit_id: int, confirmed_id: int) -> None:
        if commit_id < confirmed_id:
            raise StructureError(
                f"has {commit_id} of {confirmed_id} confirmed commits "
                f"(to accept the loss, delete {self._marker.path})"
            )

    def _get_handle(self) -> lmdb.Environment:
        """The caller holds the read lock."""
        if self._needs_reopen:
            self._handle = _open_handle(self.directory, self._map_size, self._is_read_only)
            self._needs_reopen = False
        return self._handle

    def check_data_path(self) -> None:
        """A commit to an unlinked file succeeds, and is lost when the process ends."""
        with suppress(FileNotFoundError):
            if os.path.samestat(os.stat(self._data_name), self._data_stat):
                return
        raise StoreRemovedError(self.directory)

    def _close_if_unusable(self) -> None:
        """After a failed write of a meta page, LMDB refuses all transactions on that handle."""
        with self._read_lock:
            try:
                self._handle.begin().abort()
            except lmdb.PanicError:
                self._handle.close()
                self._needs_reopen = True


def has_store(directory: Path) -> bool:
    """A marker without a data file is a corrupt store."""
    return any((directory / name).exists() for name in (DATA_FILE, MARKER_FILE))


def require_stores(state_directory: Path) -> None:
    """A command would take the stores that it creates for the site's, and a mount hides them."""
    if not any(has_store(state_directory / name) for name in ("checkpoints", "readings")):
        raise InputError(
            f"{state_directory} has no stores; is its disk mounted? If it has replaced an earlier "
            "state/, copy that one's content into it. If they are lost, run `splitcast site "
            "restore` without --readings-only, or start the site first"
        )


def replace_data_file(directory: Path, data_path: Path) -> None:
    """The caller holds the exclusive lock, since a lock file must never serve two data files.

    Another process keeps the old files, and learns of it from `check_data_path`.
    """
    for name in (MARKER_FILE, LOCK_FILE):
        (directory / name).unlink(missing_ok=True)
    sync_directory(directory)
    data_path.chmod(0o600)
    data_path.replace(directory / DATA_FILE)
    sync_directory(directory)


@contextmanager
def _translate_errors(directory: Path) -> Iterator[None]:
    try:
        yield
    except StructureError as error:
        raise CorruptStoreError(f"store {directory} is corrupt: {DATA_FILE} {error}") from error
    except CORRUPTION_ERRORS as error:
        raise CorruptStoreError(f"store {directory} is corrupt: {error}") from error
    except (lmdb.Error, OSError) as error:
        raise StorageError(f"store {directory} failed: {error}") from error


def _is_on_read_only_mount(data_path: Path) -> bool:
    """After an error, a file system may refuse writes without showing that in its mount flags."""
    try:
        data_path.open("r+b").close()
    except OSError as error:
        return error.errno == errno.EROFS
    return False


def _open_handle(directory: Path, map_size: int, is_read_only: bool) -> lmdb.Environment:
    data_path = directory / DATA_FILE
    if not (is_read_only or (data_path.exists() and (directory / LOCK_FILE).exists())):
        _create_missing_files(directory)
    with data_path.open("rb") as file:
        read_meta_page(file.fileno(), map_size)  # LMDB would start a new store in an empty file
    return lmdb.open(
        str(directory),
        map_size=map_size,
        mode=0o600,
        readahead=False,
        readonly=is_read_only,
        lock=not is_read_only,
    )


def _create_missing_files(directory: Path) -> None:
    """Create the files atomically and durably; LMDB syncs neither a new file nor its directory."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=directory) as temporary_name:
        with lmdb.open(temporary_name, mode=0o600, lock=False, lib_version=0) as handle:
            handle.sync(force=True)
        create_mapped_file(Path(temporary_name, LOCK_FILE), LOCK_FILE_SIZE)
        for name in (LOCK_FILE, DATA_FILE):
            with suppress(FileExistsError):
                os.link(Path(temporary_name, name), directory / name)
    for path in (directory, directory.parent, directory.parent.parent):
        sync_directory(path)
