"""The checksummed records of a replica's log store, as one reader sees them, and their changes."""

from pathlib import Path
from typing import TypeVar

import lmdb
from msgspec import msgpack

from splitcast.errors import CorruptStoreError
from splitcast.storage.common.checksums import add_checksum, verify_checksum

Record = TypeVar("Record")


def encode_key(prefix: bytes, number: int) -> bytes:
    return prefix + number.to_bytes(8, "big")


class RecordChanges(dict[bytes, bytes]):
    """The new value of each changed key. That of a deleted one is empty."""

    def put_record(self, key: bytes, record: object) -> None:
        self[key] = add_checksum(msgpack.encode(record))

    def delete_record(self, key: bytes) -> None:
        self[key] = b""


class LogRecords:
    def __init__(
        self, transaction: lmdb.Transaction, logged_changes: RecordChanges, directory: Path
    ) -> None:
        """`logged_changes` take precedence over the content of `transaction`."""
        self.transaction, self.logged_changes = transaction, logged_changes
        self._directory = directory

    def read_record(self, key: bytes, record_type: type[Record]) -> Record | None:
        changes = self.logged_changes
        value = (changes[key] or None) if key in changes else self.transaction.get(key)
        if value is None:
            return None
        return msgpack.decode(verify_checksum(value, self._directory), type=record_type)

    def read_required(self, key: bytes, record_type: type[Record]) -> Record:
        if (record := self.read_record(key, record_type)) is None:
            raise self.build_error(key)
        return record

    def list_keys(self, prefix: bytes) -> list[bytes]:
        cursor, changes = self.transaction.cursor(), self.logged_changes
        keys = {key for key in changes if key.startswith(prefix)}
        is_found = cursor.set_range(prefix)
        while is_found and (key := bytes(cursor.key())).startswith(prefix):
            keys.add(key)
            is_found = cursor.next()
        return sorted(key for key in keys if changes.get(key) != b"")

    def list_numbers(self, prefix: bytes) -> list[int]:
        return [int.from_bytes(key[len(prefix) :]) for key in self.list_keys(prefix)]

    def build_error(self, key: bytes) -> CorruptStoreError:
        return CorruptStoreError(f"store {self._directory} is corrupt at the record {key!r}")
