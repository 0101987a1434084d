"""The checksummed records of a replica's log store, as one transaction sees them."""

from pathlib import Path
from typing import TypeVar

import lmdb
from msgspec import msgpack

from splitcast.errors import CorruptStoreError
from splitcast.storage.common.checksums import add_checksum, verify_checksum

Record = TypeVar("Record")


def encode_key(prefix: bytes, number: int) -> bytes:
    return prefix + number.to_bytes(8, "big")


class LogRecords:
    def __init__(self, transaction: lmdb.Transaction, directory: Path) -> None:
        self.transaction = transaction
        self._directory = directory

    def read_record(self, key: bytes, record_type: type[Record]) -> Record | None:
        if (value := self.transaction.get(key)) is None:
            return None
        return msgpack.decode(verify_checksum(value, self._directory), type=record_type)

    def read_required(self, key: bytes, record_type: type[Record]) -> Record:
        if (record := self.read_record(key, record_type)) is None:
            raise self.build_error(key)
        return record

    def put_record(self, key: bytes, record: object) -> None:
        self.transaction.put(key, add_checksum(msgpack.encode(record)))

    def delete_record(self, key: bytes) -> None:
        self.transaction.delete(key)

    def list_keys(self, prefix: bytes) -> list[bytes]:
        cursor, keys = self.transaction.cursor(), []
        is_found = cursor.set_range(prefix)
        while is_found and (key := bytes(cursor.key())).startswith(prefix):
            keys.append(key)
            is_found = cursor.next()
        return keys

    def list_numbers(self, prefix: bytes) -> list[int]:
        return [int.from_bytes(key[len(prefix) :]) for key in self.list_keys(prefix)]

    def build_error(self, key: bytes) -> CorruptStoreError:
        return CorruptStoreError(f"store {self._directory} is corrupt at the record {key!r}")
