"""The worker's jobs on a replica's stores. Each can be repeated after a failure.

A step is durable in the log, so the checkpoint store takes only the newest one at each flush.
"""

import logging
import shutil
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from itertools import chain
from pathlib import Path

from msgspec import Struct, msgpack

from splitcast.engine.checkpoint import AuditRecord, PendingStep, SavedState
from splitcast.errors import CorruptStoreError, StorageError, StoreRemovedError
from splitcast.replica.commands import (
    COMMAND_DECODER,
    Barrier,
    ChangeReadings,
    RecordAudit,
    RecordLoss,
    decode_checkpoint,
)
from splitcast.replica.documents import write_files
from splitcast.replication.applier import (
    ApplyEntries,
    InstallSnapshot,
    JobResult,
    PreserveState,
    StoreJob,
)
from splitcast.replication.log import StoreMark
from splitcast.replication.messages import Entry, Step
from splitcast.settings.site_configuration import STATE_DIRECTORY, read_settings
from splitcast.storage.common.checksums import add_checksum, verify_checksum
from splitcast.storage.common.environment import DATA_FILE
from splitcast.storage.readings.loss_report import REPORT_FILES
from splitcast.storage.readings.migration import needs_earlier_release
from splitcast.storage.readings.operations import decode_operation
from splitcast.storage.readings.posts import count_shared_posts
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import AUDIT_RECORD_LIMIT, CheckpointStore
from splitcast.system.files import PRIVATE_MODE, replace_file, sync_directory
from splitcast.worker.screening_file import SCREENING_FILE

TRANSFER_DIRECTORY = "transfers"
PRESERVED_DIRECTORY = "diverged"
HEADER_FILE = "header"
READINGS_FILE = f"readings/{DATA_FILE}"
STATE_FILES = (SCREENING_FILE, *REPORT_FILES)  # what a replica cannot derive from the stores
STORE_ERRORS = (StorageError, StoreRemovedError, OSError, MemoryError)  # of one replica alone

logger = logging.getLogger(__name__)


class _SnapshotHeader(Struct, frozen=True):
    """All of a snapshot but the reading store, which may have applied later entries too."""

    mark: StoreMark
    saved_state: SavedState
    audit_records: list[AuditRecord]
    files: dict[str, bytes]  # those of STATE_FILES that exist


class StoreAccess:
    """Applies committed entries to the worker's stores, and owns the step that awaits a flush."""

    def __init__(
        self,
        checkpoints: CheckpointStore,
        readings: ReadingStore,
        on_changed: Callable[[], object] = lambda: None,
        on_replaced: Callable[[], object] = lambda: None,
        skips_earlier_operations: bool = False,
    ) -> None:
        self._skips_earlier_operations = skips_earlier_operations
        self._checkpoints = checkpoints
        self._readings = readings
        self._state_directory = checkpoints.directory.parent
        self._on_changed = on_changed
        self._on_replaced = on_replaced
        self._lock = threading.Lock()
        self._applied_index = 0
        self._audit_records: dict[int, list[AuditRecord]] = {}  # by index; not flushed yet
        self._unflushed_step: Step | None = None
        checkpoint = checkpoints.load().checkpoint
        self._saved_step = checkpoint.step if checkpoint else 0

    def build_mark(self) -> StoreMark:
        """Return what the stores have. The mark's index is 0 until a job has run."""
        version, legacy_index = self._readings.get_version(), self._readings.get_legacy_index()
        skipped_index = self._readings.get_skipped_index()
        return StoreMark(
            self._applied_index, version, self._saved_step, legacy_index, skipped_index
        )

    def run_job(self, job: StoreJob) -> JobResult:
        with self._lock:
            match job:
                case ApplyEntries(first_index, entries, is_flushed):
                    results = self._apply_entries(first_index, entries)
                    is_flushed |= self._readings.get_skipped_index() >= first_index
                    return JobResult(results, self._flush_step() if is_flushed else None)
                case PreserveState():
                    self._preserve_state(job)
                    return JobResult()
                case InstallSnapshot(name):
                    directory = self._state_directory / TRANSFER_DIRECTORY / name
                    try:
                        return JobResult(mark=self._install_snapshot(directory))
                    finally:
                        shutil.rmtree(directory, ignore_errors=True)

    def verify_stores(self) -> None:
        self._checkpoints.verify_content()
        self._readings.verify_content()

    def build_snapshot_header(self, applied_index: int) -> tuple[int, bytes]:
        """Return a snapshot's index in the log, and the content of its HEADER_FILE."""
        checkpoints = self._checkpoints
        with self._lock:
            self._applied_index = max(self._applied_index, applied_index)
            mark = self._flush_step()
            header = _SnapshotHeader(mark, checkpoints.load(), checkpoints.read_audit_records(), {})
        for file_name in STATE_FILES:
            with suppress(FileNotFoundError):
                header.files[file_name] = (self._state_directory / file_name).read_bytes()
        return mark.index, add_checksum(msgpack.encode(header))

    def _apply_entries(self, first_index: int, entries: list[Entry]) -> dict[str, bytes]:
        """Return the first result of each command id."""
        commands = [COMMAND_DECODER.decode(x.command) if x.command else None for x in entries]
        results = self._apply_posts(first_index, commands)
        for index, (entry, command) in enumerate(zip(entries, commands, strict=True), first_index):
            match command:
                case RecordAudit(record, earlier_records):
                    self._audit_records[index] = [*earlier_records, record]
                    self._unflushed_step = entry.step or self._unflushed_step
                case ChangeReadings(command_id, data) if index > self._readings.get_applied_index():
                    result = _apply_operation(
                        self._readings, data, index, self._skips_earlier_operations
                    )
                    results.setdefault(command_id, result)
                    self._on_changed()
                case RecordLoss(command_id, content):
                    self._write_state_file(command.file_name, content)
                    results[command_id] = b""
                case Barrier(command_id):
                    results[command_id] = b""
        self._applied_index = first_index + len(entries) - 1
        return results

    def _apply_posts(self, first_index: int, commands: Sequence[object]) -> dict[str, bytes]:
        """Apply the changes among `commands` in one transaction, if they are posts that fit."""
        changes = {
            x: y for x, y in enumerate(commands, first_index) if isinstance(y, ChangeReadings)
        }
        if len(changes) < 2 or min(changes) <= self._readings.get_applied_index():
            return {}
        try:
            operations = [decode_operation(change.operation) for change in changes.values()]
            if count_shared_posts(operations, self._readings.chunk_span_s) < len(operations):
                return {}
            results = self._readings.apply_operations(operations, max(changes))
        except STORE_ERRORS:
            raise
        except Exception:  # `_apply_operation` finds the one that has caused it
            return {}
        self._on_changed()
        pairs = list(zip(changes.values(), results, strict=True))
        return {change.command_id: msgpack.encode(result) for change, result in reversed(pairs)}

    def _flush_step(self) -> StoreMark:
        """The last entries may have lost their steps to a later one, which is not applied yet."""
        records = list(chain.from_iterable(self._audit_records.values()))[-AUDIT_RECORD_LIMIT:]
        if step := self._unflushed_step:
            pending = PendingStep(decode_checkpoint(step), records[-1])
            self._checkpoints.save([pending], records[:-1])
            self._saved_step = step.number
        elif records:
            self._checkpoints.add_audit_records(records)
        self._audit_records, self._unflushed_step = {}, None
        return self.build_mark()

    def _preserve_state(self, job: PreserveState) -> None:
        """Write a directory that `site export` can read. A corrupt store is left out."""
        name, settings = str(time.time_ns()), read_settings(self._state_directory.parent)
        directory = self._state_directory / TRANSFER_DIRECTORY / name
        state_directory = directory / STATE_DIRECTORY
        try:
            with suppress(CorruptStoreError):
                self._readings.environment.copy_snapshot((state_directory / READINGS_FILE).parent)
            with closing(ReadingStore(state_directory, self._readings.interval_s)) as copy:
                for index, entry in enumerate(job.entries, job.first_index):
                    command = COMMAND_DECODER.decode(entry.command) if entry.command else None
                    if isinstance(command, ChangeReadings) and index > copy.get_applied_index():
                        with suppress(CorruptStoreError):
                            _apply_operation(copy, command.operation, index, skips_earlier=True)
                copy.environment.sync_data()
            write_files(directory, job.values, settings)
            for path in directory.iterdir():
                sync_directory(path)  # it syncs a regular file too
            parent = self._state_directory / PRESERVED_DIRECTORY
            parent.mkdir(mode=0o700, exist_ok=True)
            directory.rename(parent / name)
            for path in (parent / name, parent, self._state_directory):
                sync_directory(path)
        finally:
            shutil.rmtree(directory, ignore_errors=True)
        logger.error("this replica's log has diverged", extra={"path": str(parent / name)})

    def _install_snapshot(self, directory: Path) -> StoreMark:
        content = verify_checksum((directory / HEADER_FILE).read_bytes(), directory)
        header = msgpack.decode(content, type=_SnapshotHeader)
        self._verify_readings(directory)
        self._readings.install_snapshot(directory / READINGS_FILE)
        self._checkpoints.replace_content(header.saved_state, header.audit_records, directory)
        self._saved_step = header.mark.step
        for file_name in STATE_FILES:
            self._write_state_file(file_name, header.files.get(file_name, b""))
        self._applied_index, self._audit_records, self._unflushed_step = header.mark.index, {}, None
        self._on_replaced()
        logger.info("snapshot installed", extra={"index": header.mark.index})
        return header.mark

    def _write_state_file(self, name: str, content: bytes) -> None:
        if content:
            replace_file(self._state_directory / name, content, PRIVATE_MODE)
        else:
            (self._state_directory / name).unlink(missing_ok=True)

    def _verify_readings(self, directory: Path) -> None:
        with closing(ReadingStore(directory, self._readings.interval_s)) as copy:
            copy.verify_content()


def _apply_operation(readings: ReadingStore, data: bytes, index: int, skips_earlier: bool) -> bytes:
    """A failure that the disk has not caused is the result, since it may occur on every replica.

    If another replica applies the entry, the `Applier` replaces these stores by a snapshot.
    """
    try:
        if needs_earlier_release(data):
            if skips_earlier:
                return b""
            raise StorageError(
                f"log entry {index} is an undo, redo or restore that only an earlier release can "
                "apply; start all replicas, so that this one gets the stores of a voter that has "
                "applied it. If this error persists, run `site doctor` on each, and stop all. Run "
                "`replica recover --yes --accept-loss` on one without this error, or else on the "
                "one that names the highest log entry, since any other omits confirmed commands. "
                "Then repeat the interrupted command, if there was one"
            )
        return msgpack.encode(readings.apply_operation(decode_operation(data), index))
    except STORE_ERRORS:
        raise
    except Exception as error:
        logger.exception("a change of the readings failed")
        if readings.get_applied_index() < index:
            readings.skip_operation(index)
        return msgpack.encode(f"the change failed at this replica: {error!r:.300}")
