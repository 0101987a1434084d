"""The child processes that copy a reading store, of which only the differing records are sent.

The receiver has a partial copy, and lists the digests of its key ranges. The sender answers with
the records of each range that differs, from one transaction and without a copy on its disk. So a
transfer that was interrupted, or has become too old, continues from any sender.

Each process talks to its server through one socket, in messages that are preceded by their length.
"""

import socket
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from io import BufferedIOBase
from itertools import chain, takewhile
from pathlib import Path

import lmdb
import xxhash
from msgspec import Struct, msgpack

from splitcast.errors import CorruptStoreError, StorageError
from splitcast.storage.common.checksums import CHECKSUM_SIZE, verify_checksum
from splitcast.storage.common.environment import Environment, has_store
from splitcast.storage.readings.store import compute_map_size

LENGTH_SIZE = 4
MAX_RANGE_BYTES, MAX_RANGE_KEY_COUNT = 1 << 18, 64
MAX_PATCH_BYTES = 1 << 20
MAX_COMMIT_BYTES, MAX_COMMIT_DELAY_S = 16 << 20, 2.0  # what an interruption may lose
KEEPALIVE_PERIOD_S = 1.0
CORRUPTION_STATUS = 3  # the exit status of a sender whose store is corrupt

Record = tuple[bytes, memoryview]


class KeyRange(Struct, frozen=True, array_like=True):
    """It ends at the start of the next one."""

    start: bytes
    digest: int


class Patch(Struct, frozen=True, array_like=True):
    """All records with start <= key < end. The default has an empty range, and is a keepalive."""

    start: bytes = b""
    end: bytes | None = b""  # None is unbounded
    records: list[tuple[bytes, bytes]] = []
    is_last: bool = False


def list_ranges(transaction: lmdb.Transaction) -> list[KeyRange]:
    ranges, start, records, byte_count = [], b"", list[Record](), 0
    for key, value in _read_records(transaction, b"", None):
        if len(records) >= MAX_RANGE_KEY_COUNT or byte_count >= MAX_RANGE_BYTES:
            ranges.append(KeyRange(start, _compute_digest(records)))
            start, records, byte_count = key, [], 0
        records.append((key, value))
        byte_count += len(value)
    return [*ranges, KeyRange(start, _compute_digest(records))]


def build_patches(transaction: lmdb.Transaction, ranges: list[KeyRange]) -> Iterator[Patch]:
    """Yield what makes a store with `ranges` equal to that of `transaction`."""
    keepalive_time = 0.0
    for key_range, end in zip(ranges, [*(each.start for each in ranges[1:]), None], strict=True):
        if time.monotonic() >= keepalive_time:
            yield Patch()
            keepalive_time = time.monotonic() + KEEPALIVE_PERIOD_S
        start = key_range.start
        is_empty = key_range.digest == _compute_digest(()) and end is None  # saves a whole scan
        if (
            not is_empty
            and _compute_digest(_read_records(transaction, start, end)) == key_range.digest
        ):
            continue
        records, byte_count = list[tuple[bytes, bytes]](), 0
        for key, value in _read_records(transaction, start, end):
            if byte_count >= MAX_PATCH_BYTES:
                yield Patch(start, key, records)
                start, records, byte_count = key, [], 0
            records.append((key, bytes(value)))
            byte_count += len(key) + len(value)
        yield Patch(start, end, records)
    yield Patch(is_last=True)


def apply_patches(environment: Environment, patches: Iterator[Patch]) -> bool:
    """Return whether the last patch was among `patches`. Corrupt records are omitted."""
    for first in patches:
        deadline, byte_count = time.monotonic() + MAX_COMMIT_DELAY_S, 0
        with environment.begin_write() as transaction:
            for patch in chain([first], patches):
                for key in [key for key, _ in _read_records(transaction, patch.start, patch.end)]:
                    transaction.delete(key)
                for key, value in patch.records:
                    with suppress(CorruptStoreError):
                        transaction.put(key, _verify_value(value, environment.directory))
                    byte_count += len(value)
                if patch.is_last:
                    return True
                if byte_count >= MAX_COMMIT_BYTES or time.monotonic() >= deadline:
                    break
    return False


def send_records(stream: BufferedIOBase, directory: Path) -> None:
    """The first message shows that the transaction has begun."""
    ranges = msgpack.decode(next(_read_messages(stream)), type=list[KeyRange])
    with (
        closing(_open_environment(directory)) as environment,
        environment.begin_read(buffers=True) as transaction,
    ):
        for patch in build_patches(transaction, ranges):
            for _, value in patch.records:
                _verify_value(value, directory)
            _write_message(stream, patch)


def receive_records(
    stream: BufferedIOBase, directory: Path, seed_directory: Path | None = None
) -> None:
    """The copy in `directory` first gets the intact records of `seed_directory`."""
    with closing(_open_environment(directory)) as environment:
        if seed_directory and has_store(seed_directory):
            with suppress(CorruptStoreError), closing(_open_environment(seed_directory)) as seed:
                seed.verify_structure()
                with seed.begin_read(buffers=True) as transaction:
                    empty = KeyRange(b"", _compute_digest(()))
                    apply_patches(environment, build_patches(transaction, [empty]))
        with environment.begin_read(buffers=True) as transaction:
            ranges = list_ranges(transaction)
        _write_message(stream, ranges)
        patches = (msgpack.decode(data, type=Patch) for data in _read_messages(stream))
        if not apply_patches(environment, patches):
            raise StorageError("the transfer has ended before its last record")


def _open_environment(directory: Path) -> Environment:
    return Environment(directory, compute_map_size(directory))


def _read_records(
    transaction: lmdb.Transaction, start: bytes, end: bytes | None
) -> Iterator[Record]:
    cursor = transaction.cursor()
    items = cursor.iternext() if cursor.set_range(start) else ()
    records = ((bytes(key), memoryview(value)) for key, value in items)
    return takewhile(lambda record: end is None or record[0] < end, records)


def _compute_digest(records: Iterable[Record]) -> int:
    """Each value begins with its checksum, so only that is read."""
    digest = xxhash.xxh3_64()
    for key, value in records:
        digest.update(msgpack.encode((key, value[:CHECKSUM_SIZE])))
    return digest.intdigest()


def _verify_value(value: bytes, directory: Path) -> bytes:
    if value:  # some keys need none
        verify_checksum(value, directory)
    return value


def _read_messages(stream: BufferedIOBase) -> Iterator[bytes]:
    while len(prefix := stream.read(LENGTH_SIZE)) == LENGTH_SIZE:
        if len(data := stream.read(size := int.from_bytes(prefix))) < size:
            return
        yield data


def _write_message(stream: BufferedIOBase, message: object) -> None:
    data = msgpack.encode(message)
    stream.write(len(data).to_bytes(LENGTH_SIZE) + data)
    stream.flush()


def _run_process(role: str, descriptor: str, error_descriptor: str, *paths: str) -> int:
    """Return the exit status. The cause of a failure goes to `error_descriptor`."""
    stream = socket.socket(fileno=int(descriptor)).makefile("rwb")
    try:
        if role == "send":
            send_records(stream, Path(paths[0]))
        else:
            receive_records(stream, *map(Path, paths))
    except (StorageError, OSError, StopIteration) as error:
        with open(int(error_descriptor), "w") as file:
            file.write(str(error))
        return CORRUPTION_STATUS if isinstance(error, CorruptStoreError) else 1
    return 0


if __name__ == "__main__":
    sys.exit(_run_process(*sys.argv[1:]))
