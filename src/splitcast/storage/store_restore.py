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
from functools import partial
from pathlib import Path

from splitcast.errors import CorruptStoreError, InputError
from splitcast.region.files import sync_directory
from splitcast.region.site_configuration import SiteConfiguration
from splitcast.storage.aliases import find_stored_aliases, read_merged_layers
from splitcast.storage.changes import ChangePlanner, OperationWriter, add_aliases
from splitcast.storage.environment import DATA_FILE, has_store, replace_data_file
from splitcast.storage.lock import lock_store
from splitcast.storage.operations import MergeRecords, OperationResult
from splitcast.storage.readings import ReadingStore
from splitcast.storage.restoration import Restoration, RestoredReadings
from splitcast.storage.salvage import LossError, Losses, salvage_store

SCREENING_NAME = "screening.msgpack"
MAX_SHARED_SCREENING_BYTES = 15 << 20  # fits into one command of the replicas' log


@dataclass
class ReadingsResult:
    merged: OperationResult = field(default_factory=OperationResult)
    reverted: RestoredReadings | None = None  # what `overwrite` does or would do after the merge
    corruption: str | None = None  # why the store is replaced
    losses: Losses | None = None
    source_version: int = 0  # the higher of the versions of the store and the backup
    backup_version: int = 0
    version: int = 0  # of the restored store

    @property
    def replaced_count(self) -> int:
        """The stored readings that the backup has corrected or deleted."""
        return self.merged.overwritten + self.merged.deleted


class StoreRestore:
    """Copies of the store are made in `temporary_directory`, or else in TMPDIR."""

    def __init__(
        self,
        configuration: SiteConfiguration,
        backup: ReadingStore,
        backup_path: Path,
        backup_time: float,
        temporary_directory: Path | None = None,
    ) -> None:
        self._configuration, self._backup, self._backup_path = configuration, backup, backup_path
        self._backup_time, self._temporary_directory = backup_time, temporary_directory
        self._directory = configuration.state_directory / "readings"

    def restore_open_store(
        self,
        store: ReadingStore,
        writer: OperationWriter,
        overwrite: bool = True,
        losses: Losses | None = None,
    ) -> ReadingsResult:
        configuration, result = self._configuration, ReadingsResult()
        result.source_version = store.get_version()
        aliases = find_stored_aliases(configuration, read_merged_layers(store, self._backup))
        restoration = Restoration(
            ChangePlanner(
                store, len(configuration.manifest.sites[configuration.site_id].detectors)
            ),
            add_aliases(writer, aliases),
            self._backup,
            self._backup_time,
            store.compute_expiry_end(configuration.settings.retention_days),
        )
        was_interrupted = restoration.is_unfinished()
        result.merged = restoration.merge_backup(losses.reading_spans if losses else ())
        result.reverted = restoration.revert_to_backup(self._backup_path) if overwrite else None
        if restoration.is_unfinished():
            lacked_readings = (was_interrupted or result.merged.added) and not losses
            content = self._read_screening(store) if lacked_readings else b""
            size = MAX_SHARED_SCREENING_BYTES
            *parts, last = [content[x : x + size] for x in range(0, len(content) or 1, size)]
            create_operation = partial(MergeRecords, time=time.time(), stamp=0)
            for index, part in enumerate(parts):
                writer(create_operation(screening_part=part, screening_index=index))
            writer(create_operation(screening=last, screening_index=len(parts)))
        return result

    def _read_screening(self, store: ReadingStore) -> bytes:
        """Return the backup's screening snapshot, if its readings reach into the site's window."""
        path = self._backup.environment.directory.with_name(SCREENING_NAME)
        own, saved = (
            each.get_latest_timestamp(int(time.time())) or 0 for each in (store, self._backup)
        )
        window_s = self._configuration.manifest.parameters.history_days * 86_400
        return path.read_bytes() if own - saved < window_s and path.exists() else b""

    def preview_open_store(
        self, store: ReadingStore, losses: Losses | None = None
    ) -> ReadingsResult:
        with self._create_store(store) as copy:
            return self.restore_open_store(copy, copy.apply_operation, losses=losses)

    def preview_store(self) -> ReadingsResult:
        if not has_store(self._directory):
            return ReadingsResult()
        if corruption := self._find_corruption():
            with self._create_store() as copy:
                losses = salvage_store(
                    self._directory, copy, self._backup, self._configuration.detector_aliases
                )
                result = self.restore_open_store(copy, copy.apply_operation, losses=losses)
            return ReadingsResult(result.merged, result.reverted, corruption, losses)
        with closing(self._open_store()) as store:
            return self.preview_open_store(store)

    def restore_store(
        self,
        overwrite: bool,
        accept_loss: bool,
        create_archive: Callable[[], Path],
        report_losses: Callable[[Losses], None],
    ) -> ReadingsResult:
        """`create_archive` returns the directory for a store that is corrupt or loses values."""
        if not has_store(self._directory) and self._link_backup():
            result = ReadingsResult()
        elif corruption := self._find_corruption():
            with lock_store(self._directory, fcntl.LOCK_EX), self._create_store() as copy:
                losses = salvage_store(
                    self._directory, copy, self._backup, self._configuration.detector_aliases
                )
                if losses.needs_consent and not accept_loss:
                    raise LossError(losses)
                result = self._restore_with_consent(copy, overwrite, losses=losses)
                report_losses(losses)
                self._replace_store(copy, create_archive() / self._directory.name)
            result.corruption, result.losses = corruption, losses
            result.source_version = losses.version
        else:
            with closing(self._open_store()) as store:
                result = self._restore_with_consent(store, overwrite, create_archive)
        with closing(self._open_store()) as store:
            store.apply_operation(MergeRecords(time=time.time(), stamp=0))  # writes the marker
            result.version = store.get_version()
        result.backup_version = self._backup.get_version()
        result.source_version = max(result.source_version, result.backup_version)
        return result

    def _restore_with_consent(
        self,
        store: ReadingStore,
        overwrite: bool,
        create_archive: Callable[[], Path] | None = None,
        losses: Losses | None = None,
    ) -> ReadingsResult:
        preview = self.preview_open_store(store, losses)
        if preview.replaced_count and not overwrite:
            raise InputError(
                f"nothing was changed, because the backup would replace {preview.replaced_count:,} "
                "stored readings that it has corrected or deleted; pass --overwrite to agree"
            )
        if preview.replaced_count and create_archive:
            store.environment.copy_snapshot(create_archive() / self._directory.name)
        result = self.restore_open_store(store, store.apply_operation, overwrite, losses)
        result.reverted = result.reverted or preview.reverted
        return result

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

    def _replace_store(self, source: ReadingStore, archive_directory: Path) -> None:
        archive_directory.mkdir(mode=0o700)
        for path in self._directory.glob("*.mdb"):
            sync_directory(Path(shutil.copy(path, archive_directory)))  # it syncs a file too
        for path in (archive_directory, *archive_directory.parents[:2]):
            sync_directory(path)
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
    def _create_store(self, source: ReadingStore | None = None) -> Iterator[ReadingStore]:
        with tempfile.TemporaryDirectory(
            prefix="splitcast-", dir=self._temporary_directory
        ) as name:
            if source:
                source.environment.copy_snapshot(Path(name, self._directory.name))
            with closing(ReadingStore(Path(name), self._backup.interval_s)) as store:
                yield store

    def _open_store(self) -> ReadingStore:
        return ReadingStore(self._directory.parent, self._backup.interval_s)
