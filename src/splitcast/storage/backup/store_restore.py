"""Restores a site's reading store, whether it is intact, absent or corrupt.

The store is changed by operations, or replaced by one rename. So an interrupted restore can be
repeated, and a concurrent command either keeps its writes or fails.
"""

import fcntl
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from functools import cache, partial
from pathlib import Path

from splitcast.errors import CorruptStoreError
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.storage.backup.restoration import DESCRIPTION_PREFIX, ChunkComparison, Restoration
from splitcast.storage.backup.salvage import LossError, Losses, salvage_store
from splitcast.storage.common.environment import DATA_FILE, has_store, replace_data_file
from splitcast.storage.common.lock import lock_store
from splitcast.storage.readings.aliases import find_restored_aliases
from splitcast.storage.readings.changes import OperationWriter
from splitcast.storage.readings.chunks import EMPTY_BLOCK
from splitcast.storage.readings.loss_report import REPORT_FILES, Loss, read_loss, save_loss
from splitcast.storage.readings.operations import (
    ImportReadings,
    Operation,
    OperationResult,
    StoreReadings,
)
from splitcast.storage.readings.store import ReadingStore
from splitcast.system.files import sync_directory

SCREENING_NAME = "screening.msgpack"

DifferenceHandler = Callable[[Iterator[ChunkComparison], RegionParameters], None]


@dataclass
class ReadingsResult:
    filled: OperationResult = field(default_factory=OperationResult)
    is_copy: bool = False  # the store was absent or empty, and is now a copy of the backup's
    corruption: str | None = None  # why the store is replaced
    losses: Losses | None = None
    source_version: int = 0  # the higher of the versions of the store and the backup
    backup_version: int = 0
    version: int = 0  # of the restored store


class StoreRestore:
    """Restores the site's intact, absent or corrupt reading store from `backup`, or previews that.

    Copies of the store are made in `temporary_directory`, or else in TMPDIR.
    `handle_differences` gets the chunks in which the resulting store differs from the backup.
    """

    def __init__(
        self,
        configuration: SiteConfiguration,
        backup: ReadingStore,
        backup_path: Path,
        handle_differences: DifferenceHandler,
        temporary_directory: Path | None = None,
    ) -> None:
        self._configuration, self._backup, self._backup_path = configuration, backup, backup_path
        self._handle_differences = handle_differences
        self._temporary_directory = temporary_directory
        self._directory = configuration.state_directory / "readings"

    def restore_open_store(
        self, store: ReadingStore, writer: OperationWriter | None, losses: Losses | None = None
    ) -> ReadingsResult:
        """Fill the gaps of `store` through `writer`. Without one, only count them."""
        configuration, result = self._configuration, ReadingsResult()
        result.source_version = store.get_version()
        aliases = find_restored_aliases(configuration, _read_compared_layers(store, self._backup))
        expiry_end = store.compute_expiry_end(configuration.settings.retention_days)
        restoration = Restoration(store, self._backup, aliases, expiry_end)
        result.filled = restoration.fill_gaps(
            writer or partial(_preview_import, store),
            DESCRIPTION_PREFIX + self._backup_path.name,
            losses.outdated_spans if losses else (),
            b"" if losses else self._read_screening(store),
        )
        comparisons = restoration.compare_chunks(includes_gaps=writer is not None)
        self._handle_differences(comparisons, configuration.manifest.parameters)
        return result

    def add_loss_reports(
        self, writer: OperationWriter, save_report: Callable[[str, Loss], None]
    ) -> OperationWriter:
        """Return `writer`, which first passes the backup's reports on if it gets any reading.

        A store that has all of the backup's readings has its reports too, or has dismissed them.
        """
        copy_once = cache(partial(self._copy_loss_reports, save_report))

        def write_operation(operation: Operation) -> OperationResult:
            if isinstance(operation, ImportReadings):
                copy_once()
            return writer(operation)

        return write_operation

    def preview_store(self) -> ReadingsResult:
        if not has_store(self._directory):
            return ReadingsResult(is_copy=True)
        if corruption := self._find_corruption():
            with self._create_store() as copy:
                result = self._fill_salvaged_store(copy, self._salvage_store(copy))
            result.corruption = corruption
            return result
        with closing(self._open_store()) as store:
            return (
                ReadingsResult(is_copy=True)
                if _is_empty(store)
                else self.restore_open_store(store, None)
            )

    def restore_store(
        self,
        accept_loss: bool,
        create_archive: Callable[[], Path],
        report_losses: Callable[[Losses], None],
    ) -> ReadingsResult:
        """`create_archive` returns the directory in which a corrupt store is kept."""
        if not has_store(self._directory):
            self._copy_loss_reports(self._save_report)
        if not has_store(self._directory) and self._link_backup():
            result = ReadingsResult(is_copy=True)
        elif corruption := self._find_corruption():
            with lock_store(self._directory, fcntl.LOCK_EX), self._create_store() as copy:
                losses = self._salvage_store(copy)
                if losses.needs_consent and not accept_loss:
                    raise LossError(losses)
                result = self._fill_salvaged_store(copy, losses)
                report_losses(losses)
                if result.is_copy:
                    self._copy_loss_reports(self._save_report)
                self._archive_store(create_archive() / self._directory.name)
                self._replace_store(self._backup if result.is_copy else copy)
            result.corruption, result.source_version = corruption, losses.version
        else:
            with closing(self._open_store()) as store:
                with lock_store(self._directory, fcntl.LOCK_EX):
                    if is_empty := _is_empty(store):
                        self._copy_loss_reports(self._save_report)
                        self._replace_store(self._backup)
                result = ReadingsResult(is_copy=True)
                if not is_empty:
                    writer = self.add_loss_reports(store.apply_operation, self._save_report)
                    result = self.restore_open_store(store, writer)
        with closing(self._open_store()) as store:
            # An empty post writes the commit marker, which a replaced store lacks.
            store.apply_operation(StoreReadings(time=time.time(), block=EMPTY_BLOCK))
            result.version = store.get_version()
        result.backup_version = self._backup.get_version()
        result.source_version = max(result.source_version, result.backup_version)
        return result

    def _copy_loss_reports(self, save_report: Callable[[str, Loss], None]) -> None:
        for name in REPORT_FILES:
            if loss := read_loss(self._backup.environment.directory.with_name(name)):
                save_report(name, loss)

    def _save_report(self, name: str, loss: Loss) -> None:
        self._directory.parent.mkdir(mode=0o700, exist_ok=True)
        save_loss(self._directory.with_name(name), loss)

    def _salvage_store(self, target: ReadingStore) -> Losses:
        aliases = self._configuration.detector_aliases
        return salvage_store(self._directory, target, self._backup, aliases)

    def _fill_salvaged_store(self, store: ReadingStore, losses: Losses) -> ReadingsResult:
        result = ReadingsResult(is_copy=True)
        if not _is_empty(store):
            result = self.restore_open_store(store, store.apply_operation, losses)
        result.losses = losses
        return result

    def _read_screening(self, store: ReadingStore) -> bytes:
        """Return the backup's screening snapshot, if its readings reach into the site's window."""
        path = self._backup.environment.directory.with_name(SCREENING_NAME)
        own, saved = (
            each.get_latest_timestamp(int(time.time())) or 0 for each in (store, self._backup)
        )
        window_s = self._configuration.manifest.parameters.history_days * 86_400
        return path.read_bytes() if own - saved < window_s and path.exists() else b""

    def _find_corruption(self) -> str | None:
        """Any other failure says nothing about the content, and so ends the restore."""
        try:
            with closing(self._open_store()) as store:
                store.verify_content()
        except CorruptStoreError as error:
            return str(error)
        return None

    def _link_backup(self) -> bool:
        """Return False if another process has created the store first."""
        for path in (self._directory.parent, self._directory):
            path.mkdir(mode=0o700, exist_ok=True)
        with self._copy_data(self._backup) as data_path, suppress(FileExistsError):
            os.link(data_path, self._directory / DATA_FILE)
            sync_directory(self._directory)
            return True
        return False

    def _archive_store(self, archive_directory: Path) -> None:
        archive_directory.mkdir(mode=0o700)
        for path in self._directory.glob("*.mdb"):
            sync_directory(Path(shutil.copy(path, archive_directory)))  # it syncs a file too
        for path in (archive_directory, *archive_directory.parents[:2]):
            sync_directory(path)

    def _replace_store(self, source: ReadingStore) -> None:
        with self._copy_data(source) as data_path:
            replace_data_file(self._directory, data_path)

    @contextmanager
    def _copy_data(self, source: ReadingStore) -> Iterator[Path]:
        """Yield a durable copy on the store's own volume."""
        with tempfile.TemporaryDirectory(prefix=".restore-", dir=self._directory) as name:
            source.environment.copy_snapshot(directory := Path(name, "copy"))
            sync_directory(directory / DATA_FILE)
            (directory / DATA_FILE).chmod(0o600)
            yield directory / DATA_FILE

    @contextmanager
    def _create_store(self) -> Iterator[ReadingStore]:
        with (
            tempfile.TemporaryDirectory(prefix="splitcast-", dir=self._temporary_directory) as name,
            closing(ReadingStore(Path(name), self._backup.interval_s)) as store,
        ):
            yield store

    def _open_store(self) -> ReadingStore:
        return ReadingStore(self._directory.parent, self._backup.interval_s)


def _read_compared_layers(store: ReadingStore, backup: ReadingStore) -> Iterator[ReadingBlock]:
    """Yield the layers that a restore compares: those of both stores in the chunks of `backup`."""
    with backup.open_records() as records:
        indexes = records.list_chunk_indexes()
    for index in indexes:
        for source in (store, backup):
            with source.open_records() as records:
                layers = records.read_layers(index, records.read_chunk(index))
            yield from (layer.content.get_block() for layer in layers)


def _preview_import(store: ReadingStore, operation: Operation) -> OperationResult:
    is_import = isinstance(operation, ImportReadings)
    return store.preview_operation(operation) if is_import else OperationResult()


def _is_empty(store: ReadingStore) -> bool:
    """Return whether `store` has no parts, and has never had a reading."""
    with store.open_records() as records:
        return not (records.metadata.version or records.list_chunk_indexes())
