"""The last saved step and a bounded audit log, written in one durable transaction (P1).

Each model array has its own key, so that a step rewrites only the arrays that it changed.
"""

import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import lmdb
import msgspec
from msgspec.structs import replace

from splitcast.engine.checkpoint import (
    AuditRecord,
    Checkpoint,
    PackedArray,
    PendingStep,
    Provenance,
    SavedState,
)
from splitcast.errors import CorruptStoreError, StorageError
from splitcast.storage.checksums import add_checksum, compute_checksum, verify_checksum
from splitcast.storage.environment import Environment

CHECKPOINT_FORMAT_VERSION = 1
AUDIT_RECORD_LIMIT = 3600
AUDIT_DELETION_BATCH_SIZE = 64  # deleting a record in every step would rewrite more pages
MAP_SIZE = 1 << 30
STATE_KEY = b"state"
AUDIT_PREFIX = b"audit:"
ARRAY_PREFIX = b"model:"
READINGS_KEY = b"readings"

Record = TypeVar("Record")


class ReadingsMark(msgspec.Struct, frozen=True):
    """What the reading store held. If it holds less at a start, it was lost or is an old copy."""

    version: int = 0
    restore_time: float = 0.0  # when a restore last replaced the checkpoints and kept the readings


class CheckpointStore:
    def __init__(self, state_directory: Path) -> None:
        self.directory = state_directory / "checkpoints"
        self.environment = Environment(self.directory, MAP_SIZE)
        self._saved_arrays: dict[str, PackedArray] = {}
        self._commit_clock: tuple[float, float | None] = 0.0, None  # total, start of the current
        self.readings_mark: ReadingsMark | None = None  # the next commit saves it
        self._saved_readings_mark: ReadingsMark | None = None

    def load(self) -> SavedState:
        with self.environment.begin_read() as transaction:
            value = transaction.get(STATE_KEY)
            if value is not None:
                return self._read_arrays(transaction, self._decode_value(value, SavedState))
            if transaction.id() > 0:
                raise CorruptStoreError(f"store {self.directory} is corrupt: no saved state")
        return SavedState(Provenance.LOST)

    def load_readings_mark(self) -> ReadingsMark:
        with self.environment.begin_read() as transaction:
            value = transaction.get(READINGS_KEY)
        return self._decode_value(value, ReadingsMark) if value else ReadingsMark()

    def save(self, pending: PendingStep, earlier_audit_records: Iterable[AuditRecord] = ()) -> None:
        arrays = pending.checkpoint.model_state
        # A failed commit may or may not have been stored, so the next one writes every array.
        saved_arrays, self._saved_arrays = self._saved_arrays, {}
        with self._begin_commit() as transaction:
            transaction.put(STATE_KEY, _encode_state(Provenance.SAVED, pending.checkpoint))
            for name, array in arrays.items():
                if array != saved_arrays.get(name):
                    transaction.put(ARRAY_PREFIX + name.encode(), array.data)
            for record in (*earlier_audit_records, pending.audit_record):
                _append_audit_record(transaction, record)
        self._saved_arrays = arrays

    def get_commit_time_s(self) -> float:
        """Return the wall time spent in commits, the running one included. Thread-safe."""
        total_s, start = self._commit_clock
        return total_s if start is None else total_s + time.monotonic() - start

    def set_provenance(self, provenance: Provenance) -> None:
        state = _encode_state(provenance, self.load().checkpoint)
        with self._begin_commit() as transaction:
            transaction.put(STATE_KEY, state)

    def mark_restored(self) -> None:
        self.set_provenance(Provenance.RESTORED)

    def read_audit_records(self) -> list[AuditRecord]:
        """Return the records of the last AUDIT_RECORD_LIMIT saved steps, oldest first."""
        with self.environment.begin_read() as transaction:
            values = [
                value for key, value in transaction.cursor() if bytes(key).startswith(AUDIT_PREFIX)
            ]
        return [self._decode_value(value, AuditRecord) for value in values[-AUDIT_RECORD_LIMIT:]]

    def verify_content(self) -> int:
        """Check every page and record. Return the saved step."""
        self.environment.verify_structure()
        self.read_audit_records()
        checkpoint = self.load().checkpoint
        return checkpoint.step if checkpoint else 0

    def close(self) -> None:
        self.environment.close()

    @contextmanager
    def _begin_commit(self) -> Iterator[lmdb.Transaction]:
        mark = self.readings_mark
        self._commit_clock = self._commit_clock[0], time.monotonic()
        try:
            with self.environment.begin_write() as transaction:
                yield transaction
                if mark and mark != self._saved_readings_mark:
                    transaction.put(READINGS_KEY, _encode_value(mark))
            self._saved_readings_mark = mark
        finally:
            self._commit_clock = self.get_commit_time_s(), None

    def _read_arrays(self, transaction: lmdb.Transaction, state: SavedState) -> SavedState:
        if state.checkpoint is None:
            return state
        arrays = {}
        for name, array in state.checkpoint.model_state.items():
            data = transaction.get(ARRAY_PREFIX + name.encode()) or b""
            verify_checksum(array.data + data, self.directory)
            arrays[name] = replace(array, data=data)
        return replace(state, checkpoint=replace(state.checkpoint, model_state=arrays))

    def _decode_value(self, value: bytes | memoryview, record_type: type[Record]) -> Record:
        payload = verify_checksum(value, self.directory)
        if payload[0] != CHECKPOINT_FORMAT_VERSION:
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


def _append_audit_record(transaction: lmdb.Transaction, record: AuditRecord) -> None:
    update_count = record.update_count
    transaction.put(_get_audit_key(update_count), _encode_value(record))
    if update_count > AUDIT_RECORD_LIMIT and update_count % AUDIT_DELETION_BATCH_SIZE == 0:
        last_key = _get_audit_key(update_count - AUDIT_RECORD_LIMIT)
        cursor = transaction.cursor()
        while cursor.set_range(AUDIT_PREFIX) and bytes(cursor.key()) <= last_key:
            cursor.delete()


def _encode_state(provenance: Provenance, checkpoint: Checkpoint | None) -> bytes:
    """Encode the state with each array's checksum in place of its data."""
    if checkpoint:
        checksums = {
            name: replace(array, data=compute_checksum(array.data))
            for name, array in checkpoint.model_state.items()
        }
        checkpoint = replace(checkpoint, model_state=checksums)
    return _encode_value(SavedState(provenance, checkpoint))


def _encode_value(record: msgspec.Struct) -> bytes:
    return add_checksum(bytes([CHECKPOINT_FORMAT_VERSION]) + msgspec.msgpack.encode(record))


def _get_audit_key(update_count: int) -> bytes:
    return AUDIT_PREFIX + update_count.to_bytes(8, "big")
