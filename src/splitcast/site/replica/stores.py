"""Applies a replica's log to the site's stores. Only the storage thread calls the methods.

Each can be repeated after a failure. A step is durable in the log, so the checkpoint store takes
only the newest one at each flush.
"""

import logging
import shutil
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from splitcast.engine.checkpoint import AuditRecord, PendingStep, SavedState
from splitcast.replication.log import Base, Log, VoteRecord, Write
from splitcast.replication.messages import Entry, Step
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


class ReplicaStores:
    def __init__(
        self,
        state_directory: Path,
        log_store: ReplicaLogStore,
        checkpoints: CheckpointStore,
        readings: ReadingStore,
    ) -> None:
        self.checkpoints = checkpoints
        self.readings = readings
        self.transfer_directory = state_directory / TRANSFER_DIRECTORY
        self._log_store = log_store
        self._audit_records: dict[int, AuditRecord] = {}  # by index; not flushed yet
        self._unflushed_step: tuple[int, Step] | None = None
        self.applied = AppliedState()

    def load_log(self) -> Log:
        shutil.rmtree(self.transfer_directory, ignore_errors=True)
        log, self.applied = self._log_store.load_log()
        checkpoint = self.checkpoints.load().checkpoint
        if (
            self.readings.get_version() < self.applied.readings_version
            or (checkpoint.step if checkpoint else 0) < self.applied.step
        ):
            logger.warning("a store is older than the log, so this replica starts as an empty one")
            self._log_store.reset_log(VoteRecord(log.vote.epoch), Base(), AppliedState())
            log, self.applied = self._log_store.load_log()
        return log

    def write_log(self, write: Write) -> None:
        if not isinstance(write.snapshot, Snapshot):
            self._log_store.write_log(write)
            return
        # After a crash in between, the stores are ahead of the log, which is harmless.
        header, readings_path = write.snapshot
        if readings_path.exists():
            self.readings.install_snapshot(readings_path)
        if (checkpoint := header.saved_state.checkpoint) and header.audit_records:
            *earlier_records, record = header.audit_records
            self.checkpoints.save(PendingStep(checkpoint, record), earlier_records)
        self.checkpoints.set_provenance(header.saved_state.provenance)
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
                case ChangeReadings(command_id, data) if index > self.readings.get_applied_index():
                    result = self.readings.apply_operation(decode_operation(data), index)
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
        applied = replace(self.applied, readings_version=self.readings.get_version())
        if self._unflushed_step:
            step_index, step = self._unflushed_step
            indexes = [index for index in self._audit_records if index <= step_index]
            *earlier_records, record = (self._audit_records[index] for index in indexes)
            pending = PendingStep(decode_checkpoint(step), record)
            self.checkpoints.save(pending, earlier_records[-AUDIT_RECORD_LIMIT:])
            applied = replace(applied, step=step.number)
            for index in indexes:
                del self._audit_records[index]
        self.applied, self._unflushed_step = applied, None
        self._log_store.write_applied_state(applied)
        self._log_store.unmap_pages()
        return applied

    def build_snapshot_header(self) -> SnapshotHeader:
        """The caller fills in the base."""
        applied, checkpoints = self.flush_state(), self.checkpoints
        return SnapshotHeader(Base(), applied, checkpoints.load(), checkpoints.read_audit_records())
