"""The last saved step and a bounded audit log, written in one durable transaction.

Each model array has its own key, so that a step rewrites only the arrays that it changed. Most
steps append their records to the step log, the weights as the small updates that define them. The
log takes precedence over LMDB. The records move to LMDB when it is full, and at the first save of a
process or after a failure.
"""

import secrets
import shutil
import time
from collections.abc import Iterable, Sequence
from contextlib import AbstractContextManager, closing, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import chain
from pathlib import Path
from typing import TypeVar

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
from splitcast.schema.array_updates import find_update, get_checksum, replay_update
from splitcast.storage.common.checksums import add_checksum, verify_checksum
from splitcast.storage.common.deltas import MIN_PATCHED_SIZE, decode_patch, encode_patch
from splitcast.storage.common.environment import DATA_FILE, Environment
from splitcast.storage.common.legacy_deltas import DeltaDecoder
from splitcast.storage.common.step_log import (
    BASE_SIZE,
    FORMAT_VERSION,
    MAX_ENTRY_COUNT,
    LogEntry,
    StepLog,
)

# Format 1 has no steps without an update, 2 has no replay origins, and 3 has an unused field.
CHECKPOINT_FORMAT_VERSION = 5
AUDIT_RECORD_LIMIT = 3600
MAP_SIZE = 4 << 30
MIN_LOG_CAPACITY = 4 << 20  # bytes; the log of a larger model may reach twice its size
STATE_KEY = b"state"
AUDIT_PREFIX = b"audit:"
ARRAY_PREFIX = b"model:"
BASE_KEY = b"base"  # a random id of the LMDB commit
READINGS_KEY = b"readings"
PATCHED_DTYPE = "<i8"  # of the pool ledger, whose changes insert a few entries

Record = TypeVar("Record")
_encode_record = msgspec.msgpack.Encoder().encode


class ReadingsMark(msgspec.Struct, frozen=True):
    """What the reading store held. If it holds less at a start, it was lost or is an old copy."""

    version: int = 0
    restore_time: float = 0.0  # when a restore last replaced the checkpoints and kept the readings
    missing_version: int = 0  # that a restore did not reach; other writes cannot supply it


@dataclass(slots=True)
class _Content:
    """What the store holds, from which the next step's changes follow."""

    base: bytes = b""
    number: int = 0  # of steps in the log
    arrays: dict[str, PackedArray] = field(default_factory=dict)
    # Each array with its checksum in place of its data
    checksums: dict[str, PackedArray] = field(default_factory=dict)
    logged_records: dict[bytes, bytes] = field(default_factory=dict)  # which LMDB lacks
    log_capacity: int = MIN_LOG_CAPACITY
    readings_mark: ReadingsMark | None = None

    def add_step(self, state: SavedState, records: dict[bytes, bytes]) -> LogEntry:
        """Advance to `state`. Return the entry that holds its changes and `records`."""
        logged, updates, patches = self.logged_records, {}, {}
        arrays = state.checkpoint.model_state if state.checkpoint else {}
        if arrays.keys() != self.arrays.keys():
            self.checksums = {name: self.checksums.get(name, x) for name, x in arrays.items()}
            model_size = sum(len(array.data) for array in arrays.values())
            self.log_capacity = max(MIN_LOG_CAPACITY, 2 * model_size)
        for name, array in arrays.items():
            if (previous := self.arrays.get(name)) is array or previous == array:
                continue
            key, data = ARRAY_PREFIX + name.encode(), array.data
            self.checksums[name] = PackedArray(array.dtype, array.shape, get_checksum(data))
            if previous and (update := find_update(previous.data, data)):
                logged[key], updates[key] = data, update
            elif previous and previous.dtype == PATCHED_DTYPE and key in logged:
                patches[key], logged[key] = encode_patch(logged[key], data), data
            else:
                records[key] = bytes(data)
        if state.checkpoint:
            checkpoint = replace(state.checkpoint, model_state=self.checksums)
            state = SavedState(state.provenance, checkpoint)
        value = _encode_value(state)
        if len(value) >= MIN_PATCHED_SIZE and STATE_KEY in logged:
            patches[STATE_KEY], logged[STATE_KEY] = encode_patch(logged[STATE_KEY], value), value
        else:
            records[STATE_KEY] = value
        logged |= records
        self.arrays, self.number = arrays, self.number + 1
        return LogEntry(FORMAT_VERSION, self.base, self.number, records, {}, updates, patches)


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
        self._saved: _Content | None = None  # None unless this object's last commit succeeded
        self._commit_clock: tuple[float, float | None] = 0.0, None  # total, start of the current

    def load(self) -> SavedState:
        with self._begin_read(STATE_KEY, ARRAY_PREFIX) as (transaction, logged):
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
                data = logged[key] if key in logged else bytes(transaction.get(key) or b"")
                if get_checksum(data) != array.data:
                    raise CorruptStoreError(f"store {self.directory} is corrupt: checksum mismatch")
                arrays[name] = replace(array, data=data)
        return replace(state, checkpoint=replace(state.checkpoint, model_state=arrays))

    def load_provenance(self) -> Provenance:
        """Unlike `load`, this decodes no weights."""
        with self._begin_read(STATE_KEY) as (transaction, logged):
            value = logged.get(STATE_KEY) or transaction.get(STATE_KEY)
        return self._decode_value(value, SavedState).provenance if value else Provenance.LOST

    def load_readings_mark(self) -> ReadingsMark:
        with self._begin_read() as (transaction, logged):
            value = logged.get(READINGS_KEY) or transaction.get(READINGS_KEY)
        return self._decode_value(value, ReadingsMark) if value else ReadingsMark()

    def save(
        self, steps: Sequence[PendingStep], earlier_audit_records: Iterable[AuditRecord] = ()
    ) -> None:
        """Make consecutive `steps` durable with one flush. A crash may keep only the first ones."""
        states = []
        for step in steps:
            state = SavedState(Provenance.SAVED, step.checkpoint)
            states.append((state, [*earlier_audit_records, step.audit_record]))
            earlier_audit_records = ()
        self._commit_states(states)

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
        with self._begin_read() as (transaction, logged):
            records = chain(transaction.cursor(), logged.items())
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
        self._commit_states([(state, audit_records)])

    def _commit_states(self, states: Iterable[tuple[SavedState, Iterable[AuditRecord]]]) -> None:
        # A failed commit may or may not have been stored, so the next one writes every array.
        content, self._saved = self._saved or _Content(), None
        entries = []
        for state, audit_records in states:
            records = {}
            for record in audit_records:
                key = _get_audit_key(record.update_count + record.shed_count)
                records[key] = _encode_value(record)
            if (mark := self.readings_mark) and mark != content.readings_mark:
                records[READINGS_KEY], content.readings_mark = _encode_value(mark), mark
            entries.append(content.add_step(state, records))

        self._commit_clock = self._commit_clock[0], time.monotonic()
        try:
            has_room = content.base and content.number <= self._max_logged_steps
            if has_room and self._log.append_entries(entries, content.log_capacity):
                self.environment.check_data_path()
            else:
                self._write_database(content)
        finally:
            self._commit_clock = self.get_commit_time_s(), None
        self._saved = content

    def _write_database(self, content: _Content) -> None:
        """Move `content` to a new base, which no entry of the log has."""
        base = secrets.token_bytes(BASE_SIZE)
        array_keys = {ARRAY_PREFIX + name.encode() for name in content.arrays}
        with self.environment.begin_write() as transaction:
            # Without a base, `content` has every array and the state, so none is replayed.
            records = {} if content.base else self._read_log(transaction)
            records |= content.logged_records | {BASE_KEY: add_checksum(base)}
            for key in sorted(records):
                transaction.put(key, records[key])
            _delete_other_arrays(transaction, array_keys)
            if audit_keys := [key for key in records if key.startswith(AUDIT_PREFIX)]:
                _delete_old_audit_records(transaction, int.from_bytes(max(audit_keys)[-8:], "big"))
        content.base, content.number, content.logged_records = base, 0, {}

    def _begin_read(
        self, *replayed_prefixes: bytes
    ) -> AbstractContextManager[tuple[lmdb.Transaction, dict[bytes, bytes]]]:
        read_log = partial(self._read_log, replayed_prefixes=replayed_prefixes)
        return self.environment.begin_read_with_log(read_log)

    def _read_log(
        self, transaction: lmdb.Transaction, replayed_prefixes: tuple[bytes, ...] = ()
    ) -> dict[bytes, bytes]:
        """Return the newest logged values. The state and arrays need their `replayed_prefixes`."""
        if (value := transaction.get(BASE_KEY)) is None:
            return {}
        records: dict[bytes, bytes] = {}
        buffers: dict[bytes, bytearray] = {}  # of the arrays that have updates
        decoders: dict[bytes, DeltaDecoder] = {}
        with_arrays = ARRAY_PREFIX in replayed_prefixes

        def get_value(key: bytes) -> bytes:
            return records.get(key) or bytes(transaction.get(key) or b"")

        for entry in self._log.read_entries(bytes(verify_checksum(value, self.directory))):
            records |= entry.records
            for key in entry.records:
                buffers.pop(key, None)
                decoders.pop(key, None)
            for key, patch in entry.patches.items():
                if key.startswith(replayed_prefixes):
                    records[key] = decode_patch(records[key], patch)
            try:
                for key, update in entry.updates.items() if with_arrays else ():
                    buffers[key] = buffers.get(key) or bytearray(get_value(key))
                    replay_update(buffers[key], update)
                for key, delta in entry.legacy_deltas.items() if with_arrays else ():
                    decoders[key] = decoders.get(key) or DeltaDecoder(get_value(key))
                    records[key] = decoders[key].decode_delta(delta)
            except ValueError as error:
                raise CorruptStoreError(
                    f"store {self.directory} is corrupt: size of {key!r}"
                ) from error
        return records | {key: bytes(buffer) for key, buffer in buffers.items()}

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


def _delete_other_arrays(transaction: lmdb.Transaction, kept_keys: set[bytes]) -> None:
    cursor = transaction.cursor()
    keys = cursor.iternext(values=False) if cursor.set_range(ARRAY_PREFIX) else ()
    for key in {bytes(key) for key in keys} - kept_keys:
        if key.startswith(ARRAY_PREFIX):
            transaction.delete(key)


def _delete_old_audit_records(transaction: lmdb.Transaction, step_count: int) -> None:
    last_key = _get_audit_key(max(step_count - AUDIT_RECORD_LIMIT, 0))
    cursor = transaction.cursor()
    while cursor.set_range(AUDIT_PREFIX) and bytes(cursor.key()) <= last_key:
        cursor.delete()


def _encode_value(record: msgspec.Struct) -> bytes:
    return add_checksum(CHECKPOINT_FORMAT_VERSION.to_bytes() + _encode_record(record))


def _get_audit_key(step_count: int) -> bytes:
    """`step_count` counts the saved steps, with or without an update."""
    return AUDIT_PREFIX + step_count.to_bytes(8, "big")
