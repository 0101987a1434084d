"""The last saved step and a bounded audit log, written in one durable transaction (P1)."""

from pathlib import Path
from typing import TypeVar

import msgspec

from splitcast.engine.checkpoint import AuditRecord, PendingStep, Provenance, SavedState
from splitcast.errors import CorruptStoreError, StorageError
from splitcast.storage.environment import Environment, add_checksum, verify_checksum

CHECKPOINT_FORMAT_VERSION = 1
AUDIT_RECORD_LIMIT = 3600
MAP_SIZE = 1 << 30
STATE_KEY = b"state"
AUDIT_PREFIX = b"audit:"

Record = TypeVar("Record")


class CheckpointStore:
    def __init__(self, state_directory: Path) -> None:
        self.directory = state_directory / "checkpoints"
        self.environment = Environment(self.directory, MAP_SIZE)

    def load(self) -> SavedState:
        with self.environment.begin_read() as transaction:
            value = transaction.get(STATE_KEY)
            if value is not None:
                return self._decode_value(value, SavedState)
            if transaction.id() > 0:
                raise CorruptStoreError(f"store {self.directory} is corrupt: no saved state")
        return SavedState(Provenance.LOST)

    def save(self, pending: PendingStep) -> None:
        update_count = pending.checkpoint.update_count
        state = _encode_value(SavedState(Provenance.SAVED, pending.checkpoint))
        with self.environment.begin_write() as transaction:
            transaction.put(STATE_KEY, state)
            transaction.put(_get_audit_key(update_count), _encode_value(pending.audit_record))
            if update_count > AUDIT_RECORD_LIMIT:
                transaction.delete(_get_audit_key(update_count - AUDIT_RECORD_LIMIT))

    def set_provenance(self, provenance: Provenance) -> None:
        state = _encode_value(SavedState(provenance, self.load().checkpoint))
        with self.environment.begin_write() as transaction:
            transaction.put(STATE_KEY, state)

    def mark_restored(self) -> None:
        self.set_provenance(Provenance.RESTORED)

    def read_audit_records(self) -> list[AuditRecord]:
        """Return the records of the last AUDIT_RECORD_LIMIT saved steps, oldest first."""
        with self.environment.begin_read() as transaction:
            values = [value for key, value in transaction.cursor() if key != STATE_KEY]
        return [self._decode_value(value, AuditRecord) for value in values]

    def close(self) -> None:
        self.environment.close()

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


def _encode_value(record: msgspec.Struct) -> bytes:
    return add_checksum(bytes([CHECKPOINT_FORMAT_VERSION]) + msgspec.msgpack.encode(record))


def _get_audit_key(update_count: int) -> bytes:
    return AUDIT_PREFIX + update_count.to_bytes(8, "big")
