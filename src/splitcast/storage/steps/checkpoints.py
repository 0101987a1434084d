"""The last saved step and a bounded audit log, written in one durable transaction.

Each model array has its own key, so that a step rewrites only the arrays that it changed. Most
steps append their records to the step log, large arrays as deltas. The log takes precedence over
LMDB. The records move to LMDB when it is full, and at the first save of a process or after a
failure.
"""

import secrets
import shutil
import time
from collections.abc import Iterable
from contextlib import closing, suppress
from itertools import chain
from pathlib import Path
from typing import NamedTuple, TypeVar

import lmdb
import msgspec
from msgspec.structs import replace

from splitcast.engine.checkpoint import (
    AuditRecord,
    PackedArray,
    PendingStep,
    Provenance,
    SavedState,
)
from splitcast.errors import CorruptStoreError, StorageError
from splitcast.storage.common.checksums import add_checksum, compute_checksum, verify_checksum
from splitcast.storage.common.deltas import DeltaCoder, has_delta
from splitcast.storage.common.environment import DATA_FILE, Environment
from splitcast.storage.steps.step_log import (
    BASE_SIZE,
    FORMAT_VERSION,
    MAX_ENTRY_COUNT,
    LogEntry,
    StepLog,
)

# Format 1 has no steps without an update, 2 has no replay origins, and 3 has an unused field.
CHECKPOINT_FORMAT_VERSION = 4
AUDIT_RECORD_LIMIT = 3600
MAP_SIZE = 1 << 30
STATE_KEY = b"state"
AUDIT_PREFIX = b"audit:"
ARRAY_PREFIX = b"model:"
BASE_KEY = b"base"  # a random id of the LMDB commit
READINGS_KEY = b"readings"

Record = TypeVar("Record")


class ReadingsMark(msgspec.Struct, frozen=True):
    """What the reading store held. If it holds less at a start, it was lost or is an old copy."""

    version: int = 0
    restore_time: float = 0.0  # when a restore last replaced the checkpoints and kept the readings
    missing_version: int = 0  # that a restore did not reach; other writes cannot supply it


class _Saved(NamedTuple):
    arrays: dict[str, PackedArray]
    checksums: dict[str, PackedArray]  # each array with its checksum in place of its data
    base: bytes
    number: int  # of steps in the log
    logged_records: dict[bytes, bytes]
    coders: dict[bytes, DeltaCoder]  # of the arrays that the log has deltas of


class CheckpointStore:
    """Saves and loads a site's last step and its audit records.

    Up to `max_logged_steps` steps go to the step log before they are moved to LMDB.
    """

    def __init__(
        self,
        state_directory: Path,
        max_logged_steps: int = MAX_ENTRY_COUNT,
        allows_read_only: bool = False,
    ) -> None:
        self.directory = state_directory / "checkpoints"
        self.environment = Environment(self.directory, MAP_SIZE, allows_read_only=allows_read_only)
        self.readings_mark: ReadingsMark | None = None  # the next commit saves it
        self._log = StepLog(self.directory)
        self._max_logged_steps = max_logged_steps
        self._saved: _Saved | None = None  # None unless this object's last commit succeeded
        self._commit_clock: tuple[float, float | None] = 0.0, None  # total, start of the current

    def load(self) -> SavedState:
        with self.environment.begin_read() as transaction:
            logged = self._read_log(transaction, with_arrays=True)
            if (value := logged.get(STATE_KEY) or transaction.get(STATE_KEY)) is None:
                if transaction.id() > 0:
                    raise CorruptStoreError(f"store {self.directory} is corrupt: no saved state")
                return SavedState(Provenance.LOST)
            state = self._decode_value(value, SavedState)
            if state.checkpoint is None:
                return state
            arrays = {}
            for name, array in state.checkpoint.model_state.items():
                key = ARRAY_PREFIX + name.encode()
                data = logged[key] if key in logged else transaction.get(key) or b""
                verify_checksum(array.data + data, self.directory)
                arrays[name] = replace(array, data=data)
        return replace(state, checkpoint=replace(state.checkpoint, model_state=arrays))

    def load_provenance(self) -> Provenance:
        """Unlike `load`, this decodes no weights."""
        with self.environment.begin_read() as transaction:
            value = self._read_log(transaction).get(STATE_KEY) or transaction.get(STATE_KEY)
        return self._decode_value(value, SavedState).provenance if value else Provenance.LOST

    def load_readings_mark(self) -> ReadingsMark:
        with self.environment.begin_read() as transaction:
            value = self._read_log(transaction).get(READINGS_KEY) or transaction.get(READINGS_KEY)
        return self._decode_value(value, ReadingsMark) if value else ReadingsMark()

    def save(self, pending: PendingStep, earlier_audit_records: Iterable[AuditRecord] = ()) -> None:
        audit_records = (*earlier_audit_records, pending.audit_record)
        self._commit_state(SavedState(Provenance.SAVED, pending.checkpoint), audit_records)

    def add_audit_records(self, records: Iterable[AuditRecord]) -> None:
        """For steps that a replica's log has saved, and whose checkpoints are outdated."""
        self._commit_state(self.load(), records)

    def replace_content(
        self, state: SavedState, records: list[AuditRecord], scratch_directory: Path
    ) -> None:
        """It reads nothing of the present content, which may be corrupt."""
        with closing(CheckpointStore(scratch_directory)) as store:
            store._commit_state(state, records)
        self._saved = None
        self.environment.replace_data(store.directory / DATA_FILE)
        self.environment.get_commit_id()  # creates the lock file, which a full disk would prevent

    def get_commit_time_s(self) -> float:
        """Return the wall time spent in commits, the running one included. Thread-safe."""
        total_s, start = self._commit_clock
        return total_s if start is None else total_s + time.monotonic() - start

    def set_provenance(self, provenance: Provenance) -> None:
        state = self.load()
        if (checkpoint := state.checkpoint) and state.provenance is Provenance.RESTORED:
            # It may lack a replay region's newest reading.
            checkpoint = replace(checkpoint, has_uncounted_removal=True)
        self._commit_state(SavedState(provenance, checkpoint), ())

    def mark_restored(self) -> None:
        self.set_provenance(Provenance.RESTORED)

    def read_audit_records(self) -> list[AuditRecord]:
        """Return the records of the last AUDIT_RECORD_LIMIT saved steps, oldest first."""
        with self.environment.begin_read() as transaction:
            records = chain(transaction.cursor(), self._read_log(transaction).items())
            values = {
                bytes(key): value for key, value in records if bytes(key).startswith(AUDIT_PREFIX)
            }
        keys = sorted(values)[-AUDIT_RECORD_LIMIT:]
        return [self._decode_value(values[key], AuditRecord) for key in keys]

    def copy_snapshot(self, state_directory: Path) -> None:
        """Write a consistent copy that needs no step log, without blocking a running site."""
        self.load()  # reports a damaged log
        self.environment.copy_snapshot(state_directory / self.directory.name)
        with closing(CheckpointStore(state_directory)) as copy:
            with suppress(FileNotFoundError):
                shutil.copy(self._log.path, copy._log.path)  # ignored if its base is newer
            if (state := copy.load()).checkpoint:
                copy._commit_state(state, ())

    def verify_content(self) -> int:
        """Check every page and record. Return the saved step."""
        self.environment.verify_structure()
        self.read_audit_records()
        checkpoint = self.load().checkpoint
        return checkpoint.step if checkpoint else 0

    def close(self) -> None:
        self._log.close()
        self.environment.close()

    def _commit_state(self, state: SavedState, audit_records: Iterable[AuditRecord]) -> None:
        # A failed commit may or may not have been stored, so the next one writes every array.
        saved, self._saved = self._saved, None
        records: dict[bytes, bytes] = {}
        logged, coders = (saved.logged_records, saved.coders) if saved else ({}, {})
        arrays = state.checkpoint.model_state if state.checkpoint else {}
        checksums, deltas = {}, {}
        for name, array in arrays.items():
            previous, key = saved.arrays.get(name) if saved else None, ARRAY_PREFIX + name.encode()
            if saved and array == previous:
                checksums[name] = saved.checksums[name]
                continue
            checksums[name] = replace(array, data=compute_checksum(array.data))
            if previous and has_delta(previous.data, array.data):
                coder = coders[key] = coders.get(key) or DeltaCoder(previous.data)
                logged[key], deltas[key] = array.data, coder.encode_delta(array.data)
            else:
                records[key] = array.data
                coders.pop(key, None)
        if state.checkpoint:
            state = replace(state, checkpoint=replace(state.checkpoint, model_state=checksums))
        records[STATE_KEY] = _encode_value(state)
        for record in audit_records:
            records[_get_audit_key(record.update_count + record.shed_count)] = _encode_value(record)
        if mark := self.readings_mark:
            records[READINGS_KEY] = _encode_value(mark)

        self._commit_clock = self._commit_clock[0], time.monotonic()
        try:
            logged |= records
            base, number = (saved.base, saved.number + 1) if saved else (b"", 0)
            entry = LogEntry(FORMAT_VERSION, base, number, records, deltas)
            if 0 < number <= self._max_logged_steps and self._log.append_entry(entry):
                self.environment.check_data_path()
            else:
                base, number = self._write_database(logged, saved is None), 0
                logged, coders = {}, {}
        finally:
            self._commit_clock = self.get_commit_time_s(), None
        self._saved = _Saved(arrays, checksums, base, number, logged, coders)

    def _write_database(self, records: dict[bytes, bytes], is_log_unknown: bool) -> bytes:
        """Return the new base, which no entry of the log has."""
        base = secrets.token_bytes(BASE_SIZE)
        with self.environment.begin_write() as transaction:
            # If `is_log_unknown`, `records` has every array, so no logged delta is needed.
            logged = self._read_log(transaction) if is_log_unknown else {}
            for key, value in (logged | records | {BASE_KEY: add_checksum(base)}).items():
                transaction.put(key, value)
            if audit_keys := [key for key in records if key.startswith(AUDIT_PREFIX)]:
                _delete_old_audit_records(transaction, int.from_bytes(max(audit_keys)[-8:], "big"))
        return base

    def _read_log(
        self, transaction: lmdb.Transaction, with_arrays: bool = False
    ) -> dict[bytes, bytes]:
        """Return the newest value of each logged key. An array is right only `with_arrays`."""
        if (value := transaction.get(BASE_KEY)) is None:
            return {}
        records: dict[bytes, bytes] = {}
        coders: dict[bytes, DeltaCoder] = {}
        for entry in self._log.read_entries(bytes(verify_checksum(value, self.directory))):
            records |= entry.records
            coders = {key: coder for key, coder in coders.items() if key not in entry.records}
            for key, delta in entry.deltas.items() if with_arrays else ():
                previous = records.get(key) or bytes(transaction.get(key) or b"")
                if len(previous) != 4 * len(delta[0]):
                    raise CorruptStoreError(f"store {self.directory} is corrupt: size of {key!r}")
                coder = coders[key] = coders.get(key) or DeltaCoder(previous)
                records[key] = coder.decode_delta(delta)
        return records

    def _decode_value(self, value: bytes | memoryview, record_type: type[Record]) -> Record:
        payload = verify_checksum(value, self.directory)
        if not 1 <= payload[0] <= CHECKPOINT_FORMAT_VERSION:
            raise StorageError(
                f"store {self.directory} has format version {payload[0]}, "
                f"expected {CHECKPOINT_FORMAT_VERSION}"
            )
        return msgspec.msgpack.decode(payload[1:], type=record_type)


def initialize_checkpoints(state_directory: Path) -> None:
    """Mark a site that has no saved state as new, so that it may start without a neighbor."""
    store = CheckpointStore(state_directory)
    try:
        if store.load().provenance is Provenance.LOST:
            store.set_provenance(Provenance.NEW)
    finally:
        store.close()


def _delete_old_audit_records(transaction: lmdb.Transaction, step_count: int) -> None:
    last_key = _get_audit_key(max(step_count - AUDIT_RECORD_LIMIT, 0))
    cursor = transaction.cursor()
    while cursor.set_range(AUDIT_PREFIX) and bytes(cursor.key()) <= last_key:
        cursor.delete()


def _encode_value(record: msgspec.Struct) -> bytes:
    return add_checksum(bytes([CHECKPOINT_FORMAT_VERSION]) + msgspec.msgpack.encode(record))


def _get_audit_key(step_count: int) -> bytes:
    """`step_count` counts the saved steps, with or without an update."""
    return AUDIT_PREFIX + step_count.to_bytes(8, "big")
