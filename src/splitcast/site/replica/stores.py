"""Applies a replica's log to the site's stores. The worker owns those, and runs `StoreAccess`.

Each method can be repeated after a failure. A step is durable in the log, so the checkpoint store
takes only the newest one at each flush.
"""

import logging
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from splitcast.engine.checkpoint import AuditRecord, PendingStep, SavedState
from splitcast.replication.log import Base, Log, VoteRecord, Write
from splitcast.replication.messages import Entry, Step
from splitcast.site.channel import CallMethod
from splitcast.site.replica.commands import (
    COMMAND_DECODER,
    ChangeFile,
    ChangeReadings,
    RecordAudit,
    decode_checkpoint,
)
from splitcast.storage.checkpoints import AUDIT_RECORD_LIMIT, CheckpointStore
from splitcast.storage.operations import OperationResult, decode_operation
from splitcast.storage.readings import ReadingStore
from splitcast.storage.replica_log import AppliedState, ReplicaLogStore, SharedFile

TRANSFER_DIRECTORY = "transfers"

CommandResult = OperationResult | bool

logger = logging.getLogger(__name__)


class SnapshotHeader(Struct, frozen=True):
    """All of a snapshot but the reading store, which may have applied later entries too."""

    base: Base
    applied: AppliedState
    saved_state: SavedState
    audit_records: list[AuditRecord]


class Snapshot(NamedTuple):
    header: SnapshotHeader
    readings_path: Path


class StoreAccess:
    """Has no state of its own, so that a new worker continues where its predecessor stopped."""

    def __init__(
        self, checkpoints: CheckpointStore, readings: ReadingStore, on_changed: Callable[[], object]
    ) -> None:
        self.checkpoints = checkpoints
        self.readings = readings
        self._on_changed = on_changed

    def get_store_versions(self) -> tuple[int, int]:
        """Return the version of the reading store, and the last saved step."""
        checkpoint = self.checkpoints.load().checkpoint
        return self.readings.get_version(), checkpoint.step if checkpoint else 0

    def get_readings_version(self) -> int:
        return self.readings.get_version()

    def apply_operation(self, data: bytes, index: int) -> OperationResult | None:
        """Return None if the entry `index` was applied before."""
        if index <= self.readings.get_applied_index():
            return None
        result = self.readings.apply_operation(decode_operation(data), index)
        self._on_changed()
        return result

    def save_step(self, pending: PendingStep, earlier_records: list[AuditRecord]) -> None:
        self.checkpoints.save(pending, earlier_records)

    def build_snapshot_header(self, applied: AppliedState) -> SnapshotHeader:
        checkpoints = self.checkpoints
        return SnapshotHeader(Base(), applied, checkpoints.load(), checkpoints.read_audit_records())

    def copy_readings(self, directory: Path) -> None:
        self.readings.environment.copy_snapshot(directory)

    def install_snapshot(self, snapshot: Snapshot) -> None:
        header, readings_path = snapshot
        if readings_path.exists():
            self.readings.install_snapshot(readings_path)
        if (checkpoint := header.saved_state.checkpoint) and header.audit_records:
            *earlier_records, record = header.audit_records
            self.checkpoints.save(PendingStep(checkpoint, record), earlier_records)
        self.checkpoints.set_provenance(header.saved_state.provenance)
        self._on_changed()


class ReplicaStores:
    """The server's. Only its storage threads call the methods."""

    def __init__(
        self,
        state_directory: Path,
        log_store: ReplicaLogStore,
        call_worker: CallMethod,
    ) -> None:
        self.call_worker = call_worker
        self.transfer_directory = state_directory / TRANSFER_DIRECTORY
        self._log_store = log_store
        self._audit_records: dict[int, AuditRecord] = {}  # by index; not flushed yet
        self._unflushed_step: tuple[int, Step] | None = None
        self.applied = AppliedState()

    def load_log(self, readings_version: int, saved_step: int) -> Log:
        shutil.rmtree(self.transfer_directory, ignore_errors=True)
        log, self.applied = self._log_store.load_log()
        if readings_version < self.applied.readings_version or saved_step < self.applied.step:
            logger.warning("a store is older than the log, so this replica starts as an empty one")
            self._log_store.reset_log(VoteRecord(log.vote.epoch), Base(), AppliedState())
            log, self.applied = self._log_store.load_log()
        return log

    def write_log(self, write: Write) -> None:
        if not isinstance(write.snapshot, Snapshot):
            self._log_store.write_log(write)
            return
        # After a crash in between, the stores are ahead of the log, which is harmless.
        header = write.snapshot.header
        self.call_worker(StoreAccess.install_snapshot, write.snapshot)
        self._log_store.write_log(write, header.applied)
        self.applied, self._audit_records, self._unflushed_step = header.applied, {}, None

    def apply_entries(self, first_index: int, entries: list[Entry]) -> dict[str, CommandResult]:
        """Return the first result of each command id."""
        results: dict[str, CommandResult] = {}
        for index, entry in enumerate(entries, first_index):
            if index <= self.applied.index:
                continue
            files = self.applied.files
            match COMMAND_DECODER.decode(entry.command) if entry.command else None:
                case RecordAudit(record):
                    self._audit_records[index] = record
                    if entry.step:
                        self._unflushed_step = index, entry.step
                case ChangeReadings(command_id, data):
                    if result := self.call_worker(StoreAccess.apply_operation, data, index):
                        results.setdefault(command_id, result)
                case ChangeFile(command_id, name, expected_version, content):
                    is_current = files.get(name, SharedFile()).version == expected_version
                    if is_current:
                        files = files | {name: SharedFile(index, content)}
                    results.setdefault(command_id, is_current)
            self.applied = replace(self.applied, index=index, files=files)
        return results

    def flush_state(self) -> AppliedState:
        """Make the applied entries durable outside the log."""
        readings_version = self.call_worker(StoreAccess.get_readings_version)
        applied = replace(self.applied, readings_version=readings_version)
        if self._unflushed_step:
            step_index, step = self._unflushed_step
            indexes = [index for index in self._audit_records if index <= step_index]
            *earlier_records, record = (self._audit_records[index] for index in indexes)
            pending = PendingStep(decode_checkpoint(step), record)
            self.call_worker(StoreAccess.save_step, pending, earlier_records[-AUDIT_RECORD_LIMIT:])
            applied = replace(applied, step=step.number)
            for index in indexes:
                del self._audit_records[index]
        self.applied, self._unflushed_step = applied, None
        self._log_store.write_applied_state(applied)
        self._log_store.unmap_pages()
        return applied

    def build_snapshot_header(self) -> SnapshotHeader:
        """The caller fills in the base."""
        return self.call_worker(StoreAccess.build_snapshot_header, self.flush_state())
