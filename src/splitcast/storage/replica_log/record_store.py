"""The records of a replica's log on disk: an LMDB database, and a step log of later changes.

A write appends its changes to the step log, with one page and one flush for a typical step. They
move to LMDB when that log is full, and at the first write of a process or after a failure.
"""

import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import lmdb

from splitcast.storage.common.checksums import add_checksum, verify_checksum
from splitcast.storage.common.environment import DATA_FILE, Environment
from splitcast.storage.common.step_log import BASE_SIZE, FORMAT_VERSION, LogEntry, StepLog
from splitcast.storage.common.structure import read_meta_page, verify_cached_pages
from splitcast.storage.replica_log.log_records import LogRecords, RecordChanges

MAP_SIZE = 4 << 30
LOG_CAPACITY = 4 << 20  # bytes
LOG_BASE_KEY = b"l"  # a random id of the LMDB commit, which the step log's entries repeat


class RecordStore:
    """One thread of one process may write, while any may read."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._environment = Environment(directory, MAP_SIZE)
        self._log = StepLog(directory)
        self._base, self._entry_count = b"", 0
        self._logged_changes = RecordChanges()  # which LMDB lacks

    @contextmanager
    def begin_read(self) -> Iterator[LogRecords]:
        with self._environment.begin_read_with_log(self._open_records) as (_, records):
            yield records

    @contextmanager
    def begin_recovery(self) -> Iterator[LogRecords]:
        """Read what is stored. It must precede the first commit, and follow a failed one."""
        with self._begin_write() as transaction:
            records = self._open_records(transaction)
            self._base, self._logged_changes = b"", records.logged_changes
            yield records

    def commit_changes(self, changes: RecordChanges) -> None:
        """Make all of `changes` durable, or none."""
        self._logged_changes.update(changes)
        self._entry_count += 1
        entry = LogEntry(FORMAT_VERSION, self._base, self._entry_count, changes)
        if self._base and self._log.append_entries([entry], LOG_CAPACITY):
            self._environment.check_data_path()
        else:
            self._write_database()

    def close(self) -> None:
        self._log.close()
        self._environment.close()

    def _write_database(self) -> None:
        base = secrets.token_bytes(BASE_SIZE)
        with self._begin_write() as transaction:
            for key, value in sorted(self._logged_changes.items()):
                if value:
                    transaction.put(key, value)
                else:
                    transaction.delete(key)
            transaction.put(LOG_BASE_KEY, add_checksum(base))
        self._base, self._entry_count, self._logged_changes = base, 0, RecordChanges()
        self._environment.unmap_pages()

    @contextmanager
    def _begin_write(self) -> Iterator[lmdb.Transaction]:
        """LMDB would end the process at a page that has been damaged since the last write."""
        with self._environment.begin_write() as transaction:
            self._environment.check_data_path()
            with (self._directory / DATA_FILE).open("rb") as file:
                verify_cached_pages(file.fileno(), read_meta_page(file.fileno(), MAP_SIZE))
            yield transaction

    def _open_records(self, transaction: lmdb.Transaction) -> LogRecords:
        changes = RecordChanges()
        if value := transaction.get(LOG_BASE_KEY):
            for entry in self._log.read_entries(bytes(verify_checksum(value, self._directory))):
                changes.update(entry.records)
        return LogRecords(transaction, changes, self._directory)
