"""The archive's SQLite database, `state/archive/archive.sqlite`.

Commits are atomic but not synced: a power loss can drop the newest ones and never damages the rest.
Readers never block the writer. journal/forecast-archive.md compares this with the alternatives.
"""

import errno
import logging
import mmap
import os
import sqlite3
import threading
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from time import monotonic, sleep
from typing import Any, Generic, NamedTuple, TypeVar

from msgspec import msgpack

from splitcast.archive.records import ComparisonRecord, ForecastRecord, RecordLayout
from splitcast.errors import CorruptStoreError, StorageError
from splitcast.schema.quantities import UNITS, UNSPECIFIED_UNIT
from splitcast.storage.common.checksums import CHECKSUM_SIZE, add_checksum, verify_checksum
from splitcast.storage.common.lock_file import create_mapped_file

FORMAT_VERSION = 6  # it has no checksum, so any two versions must differ in 3 bits: the next is 24
READABLE_VERSIONS = 1, FORMAT_VERSION  # 1 has no compressed values
ARCHIVE_DIRECTORY = "archive"
DATABASE_FILE = "archive.sqlite"
MAX_TIME = 2**62
MIN_FREE_BYTES = 1 << 20
# A scan pauses, since it would retake the GIL before a waiting request has woken up.
SCAN_SLICE_S, SCAN_PAUSE_S = 500e-6, 50e-6
CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)

Record = TypeVar("Record")

logger = logging.getLogger(__name__)
_index_creation_lock = threading.Lock()  # closing a file ends the locks that SQLite holds on it


class RecordTable(NamedTuple, Generic[Record]):
    """Rows of a time in Unix seconds, a layout and a checksummed record."""

    name: str
    decoder: "msgpack.Decoder[Record]"


FORECASTS = RecordTable("forecasts", msgpack.Decoder(ForecastRecord))  # every origin
RECENT_COMPARISONS = RecordTable("recent_comparisons", msgpack.Decoder(ComparisonRecord))
# One origin per bin.
SAMPLED_COMPARISONS = RecordTable("sampled_comparisons", msgpack.Decoder(ComparisonRecord))
HOURLY_TOTALS = RecordTable("hourly_totals", msgpack.Decoder(bytes))  # see scoring.py

TABLES: tuple[RecordTable[Any], ...] = (
    FORECASTS,
    RECENT_COMPARISONS,
    SAMPLED_COMPARISONS,
    HOURLY_TOTALS,
)

_CREATE_LAYOUTS = "CREATE TABLE IF NOT EXISTS layouts (id INTEGER PRIMARY KEY, record BLOB UNIQUE)"
_CREATE_TABLE = (
    "CREATE TABLE IF NOT EXISTS {} (time INTEGER PRIMARY KEY, layout_id INTEGER, record BLOB);"
)
_SCHEMA = f"""
    PRAGMA auto_vacuum = FULL;
    PRAGMA journal_mode = WAL;
    BEGIN;
    {_CREATE_LAYOUTS};
    {"".join(_CREATE_TABLE.format(table.name) for table in TABLES)}
    PRAGMA user_version = {FORMAT_VERSION};
    COMMIT;
"""
_SETTINGS = """
    PRAGMA synchronous = NORMAL;
    PRAGMA cache_size = -256;
    PRAGMA wal_autocheckpoint = 256;
    PRAGMA journal_size_limit = 2000000;
"""


class ArchiveStore:
    """Owns one SQLite connection, for one thread. Only the recorder passes `is_writer`."""

    def __init__(
        self,
        state_directory: Path,
        unit: str,
        is_writer: bool = False,
        aliases: dict[str, str] | None = None,
    ) -> None:
        self.aliases = aliases or {}
        self._directory = state_directory / ARCHIVE_DIRECTORY
        self.unit = unit
        self._layouts: dict[int, RecordLayout | None] = {}
        self._layout_ids: dict[RecordLayout, int] = {}
        self._skipped_count = 0  # of corrupt records
        self._path = path = self._directory / DATABASE_FILE
        with self._translate_errors():
            if is_writer:
                self._directory.mkdir(mode=0o700, exist_ok=True)
            if is_writer or path.exists():
                self._check_free_space()
                with _index_creation_lock, suppress(FileExistsError):
                    create_mapped_file(path.with_name(f"{DATABASE_FILE}-shm"))
            self._connection = sqlite3.connect(path if is_writer or path.exists() else ":memory:")
            self._inode = path.stat().st_ino if is_writer else 0
        try:
            self._prepare_database(is_writer)
        except StorageError:
            self.close()
            raise

    def close(self) -> None:
        self._connection.close()

    def is_removed(self) -> bool:
        """Return whether the writer's file was deleted or replaced, so that no reader sees it."""
        try:
            return self._path.stat().st_ino != self._inode
        except FileNotFoundError:
            return True

    @contextmanager
    def begin_write(self) -> Iterator[None]:
        try:
            with self._translate_errors(), self._connection:
                self._check_free_space()
                yield
        except StorageError:
            self._layout_ids.clear()  # the rollback may have removed a layout
            raise

    def put_record(
        self, table: RecordTable[Record], time: int, layout: RecordLayout, record: Record
    ) -> None:
        if layout not in self._layout_ids:
            self._layout_ids[layout] = self._store_layout(add_checksum(msgpack.encode(layout)))
        row = time, self._layout_ids[layout], add_checksum(msgpack.encode(record))
        self._connection.execute(f"REPLACE INTO {table.name} VALUES (?, ?, ?)", row)

    def read_records(
        self, table: RecordTable[Record], start: int = 0, end: int = MAX_TIME
    ) -> Iterator[tuple[int, RecordLayout, Record]]:
        """Yield the intact rows with start <= time < end, in time order."""
        query = f"SELECT * FROM {table.name} WHERE time >= ? AND time < ? ORDER BY time"
        pause_time = monotonic() + SCAN_SLICE_S
        with self._translate_errors():
            for time, layout_id, blob in self._connection.execute(query, (start, end)):
                if monotonic() >= pause_time:
                    sleep(SCAN_PAUSE_S)
                    pause_time = monotonic() + SCAN_SLICE_S
                try:
                    layout = self._read_layout(layout_id)
                    record = table.decoder.decode(verify_checksum(blob, self._directory))
                except CorruptStoreError:
                    if not self._skipped_count:
                        logger.warning("skipping corrupt archive records", extra={"origin": time})
                    self._skipped_count += 1
                    continue
                if layout:
                    yield time, layout, record

    def read_detector_ids(self) -> set[str]:
        """Return the id of every detector that the archive has ever held."""
        detector_ids: set[str] = set()
        with self._translate_errors():
            for (layout_id,) in self._connection.execute("SELECT id FROM layouts").fetchall():
                with suppress(CorruptStoreError):
                    if layout := self._read_layout(layout_id):
                        detector_ids.update(layout.detector_ids)
        return detector_ids

    def set_aliases(self, aliases: dict[str, str]) -> None:
        self.aliases = aliases
        self._layouts.clear()

    def count_corrupt_records(self) -> int:
        """Read every record. Raises CorruptStoreError if the database itself is corrupt."""
        self._skipped_count = 0
        for table in TABLES:
            deque(self.read_records(table), maxlen=0)
        return self._skipped_count

    def find_time(self, table: RecordTable[Record], end: int, offset: int = 0) -> int | None:
        """Return the time of the newest row before `end`, or of the `offset`-th row before that."""
        query = f"SELECT time FROM {table.name} WHERE time < ? ORDER BY time DESC LIMIT 1 OFFSET ?"
        return self._read_integer(query, end, offset)

    def find_oldest_time(self, table: RecordTable[Record], start: int = 0) -> int | None:
        return self._read_integer(f"SELECT min(time) FROM {table.name} WHERE time >= ?", start)

    def delete_records(self, table: RecordTable[Record], end: int) -> None:
        self._connection.execute(f"DELETE FROM {table.name} WHERE time < ?", (end,))

    def get_byte_count(self) -> int:
        query = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
        return self._read_integer(query) or 0

    def _check_free_space(self) -> None:
        """SQLite allocates one block for each page of its mapped index. A hole raises SIGBUS."""
        volume = os.statvfs(self._directory)
        if volume.f_frsize < mmap.PAGESIZE and volume.f_bavail * volume.f_frsize < MIN_FREE_BYTES:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def _prepare_database(self, is_writer: bool) -> None:
        """A version with one flipped bit is accepted, and the writer repairs it."""
        is_empty = not self._read_integer("SELECT count(*) FROM sqlite_master")
        version = FORMAT_VERSION if is_empty else self._read_integer("PRAGMA user_version") or 0
        if all(((version ^ known) & 0xFFFFFFFF).bit_count() > 1 for known in READABLE_VERSIONS):
            raise StorageError(
                f"store {self._directory} has format_version {version}; expected {FORMAT_VERSION}"
            )
        with self._translate_errors():
            if is_empty and not is_writer:
                self._connection.close()
                self._connection = sqlite3.connect(":memory:")
            if is_empty or (is_writer and version != FORMAT_VERSION):
                self._connection.executescript(_SCHEMA)
            self._connection.executescript(_SETTINGS)

    def _store_layout(self, blob: bytes) -> int:
        """Return the id of a layout. If a row has only its checksum or its content, repair it."""
        execute = self._connection.execute
        rows = dict(execute("SELECT id, CAST(record AS BLOB) FROM layouts NOT INDEXED"))
        for layout_id, stored in rows.items():
            if stored == blob:
                return int(layout_id)
        for layout_id, stored in rows.items():
            if stored.startswith(blob[:CHECKSUM_SIZE]) or stored.endswith(blob[CHECKSUM_SIZE:]):
                logger.warning("repaired a corrupt archive layout")
                # An update would fail if the index has an intact copy of the row.
                execute("SAVEPOINT repair")  # sqlite3 begins no transaction before DROP
                execute("DROP TABLE layouts")
                execute(_CREATE_LAYOUTS)
                rows[layout_id] = blob
                self._connection.executemany("INSERT INTO layouts VALUES (?, ?)", rows.items())
                self._layouts.clear()
                return int(layout_id)
        return execute("INSERT INTO layouts (record) VALUES (?)", [blob]).lastrowid or 0

    def _read_integer(self, query: str, *parameters: int) -> int | None:
        with self._translate_errors():
            rows = self._connection.execute(query, parameters).fetchall()
        return rows[0][0] if rows else None

    def _read_layout(self, layout_id: int) -> RecordLayout | None:
        if layout_id not in self._layouts:
            query = "SELECT record FROM layouts WHERE id = ?"
            (blob,) = self._connection.execute(query, (layout_id,)).fetchone() or [b""]
            layout = msgpack.decode(verify_checksum(blob, self._directory), type=RecordLayout)
            layout = RecordLayout(
                layout.unit, tuple(self.aliases.get(x, x) for x in layout.detector_ids)
            )
            self._layouts[layout_id] = layout if _is_same_scale(layout.unit, self.unit) else None
        return self._layouts[layout_id]

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.Error, OSError) as error:
            if getattr(error, "sqlite_errorcode", 0) & 0xFF in CORRUPTION_CODES:
                raise CorruptStoreError(f"store {self._directory} is corrupt: {error}") from error
            raise StorageError(f"store {self._directory} failed: {error}") from error


def _is_same_scale(first_unit: str, second_unit: str) -> bool:
    units = {first_unit, second_unit}
    return len(units - {UNSPECIFIED_UNIT}) <= 1 and any(map(units.issubset, UNITS.values()))
