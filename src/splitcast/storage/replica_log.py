"""A replica's durable log. One LMDB database holds records that are told apart by key prefix:

a           how far the site's other stores have applied the log
e INDEX     an entry, without its step
h           the format version, the vote, the log's base and the seal
p DIGEST    one part of a checkpoint, shared by the steps in which it is the same
s INDEX     an entry's step, with the digests of its parts
"""

from itertools import chain
from pathlib import Path
from typing import NamedTuple, TypeVar

import lmdb
import xxhash
from msgspec import Struct, msgpack
from msgspec.structs import replace

from splitcast.errors import CorruptStoreError, StorageError
from splitcast.region.files import replace_file
from splitcast.region.replica_settings import LOG_DIRECTORY
from splitcast.replication.log import Base, Log, VoteRecord, Write
from splitcast.replication.messages import Entry, Standing, Step
from splitcast.storage.checksums import add_checksum, verify_checksum
from splitcast.storage.environment import Environment

FORMAT_VERSION = 1
SEAL_FILE = "seal"
MAP_SIZE = 4 << 30
APPLIED_KEY, ENTRY_PREFIX, HEADER_KEY, PART_PREFIX, STEP_PREFIX = b"a", b"e", b"h", b"p", b"s"

Record = TypeVar("Record")


class SharedFile(Struct, frozen=True, array_like=True):
    version: int = 0  # the index of the entry that wrote it
    content: bytes = b""


class AppliedState(Struct, frozen=True):
    index: int = 0
    files: dict[str, SharedFile] = {}
    # What the other stores held. If one holds less at a start, it was lost or is an old copy.
    readings_version: int = 0
    step: int = 0


class _Header(Struct, frozen=True):
    format_version: int = FORMAT_VERSION
    vote: VoteRecord = VoteRecord()
    base: Base = Base()
    seal: int = 0


class _Contents(NamedTuple):
    header: _Header | None
    indexes: range  # of the entries
    steps: dict[int, tuple[bytes, ...]]  # the digests of each step's parts


class ReplicaLogStore:
    def __init__(self, state_directory: Path) -> None:
        self._directory = state_directory / LOG_DIRECTORY
        self._environment = Environment(self._directory, MAP_SIZE)
        self._contents: _Contents | None = None
        # No copy of a file has the original's change time, so a restored directory breaks the seal.
        seal_path = self._directory / SEAL_FILE
        if not seal_path.exists():
            replace_file(seal_path, b"")
        self._seal = seal_path.stat().st_ctime_ns

    def load_log(self) -> tuple[Log, AppliedState]:
        with self._environment.begin_read() as transaction:
            stored_header, indexes, _ = self._read_contents(transaction)
            header = stored_header or _Header()
            applied = self._read_record(transaction, APPLIED_KEY, AppliedState) or AppliedState()
            entries = [self._read_entry(transaction, index) for index in indexes]
        vote = header.vote
        if header.seal != self._seal:
            vote = replace(vote, standing=min(vote.standing, Standing.SUSPECT))
        return Log(vote, header.base, entries, applied.index), applied

    def reset_log(self, vote: VoteRecord, base: Base, applied: AppliedState) -> None:
        self.write_log(Write(None, vote, base, base.index + 1, [], 0), applied)

    def write_log(self, write: Write, applied: AppliedState | None = None) -> None:
        """Each LMDB call hands the GIL to the serving thread and back, so this makes few."""
        header = _Header(FORMAT_VERSION, write.vote, write.base, self._seal)
        indexes = range(write.base.index + 1, write.first_index + len(write.entries))
        kept_indexes = range(max(indexes.start, write.step_index), write.first_index)
        contents, self._contents = self._contents, None  # unknown after a failed commit
        with self._environment.begin_write() as transaction:
            contents = contents or self._read_contents(transaction)
            steps = {index: each for index, each in contents.steps.items() if index in kept_indexes}
            stored_parts = set(chain(*contents.steps.values()))
            if header != contents.header:
                _put_record(transaction, HEADER_KEY, header)
            if applied:
                _put_record(transaction, APPLIED_KEY, applied)
            start, stop = contents.indexes.start, contents.indexes.stop
            dropped = range(start, min(stop, indexes.start)), range(max(start, indexes.stop), stop)
            for index in chain(*dropped):
                transaction.delete(_get_key(ENTRY_PREFIX, index))
            for index in contents.steps.keys() - steps.keys():
                transaction.delete(_get_key(STEP_PREFIX, index))
            for index, entry in enumerate(write.entries, write.first_index):
                _put_record(transaction, _get_key(ENTRY_PREFIX, index), replace(entry, step=None))
                if entry.step:
                    steps[index] = _put_step(transaction, index, entry.step, stored_parts)
            for digest in stored_parts.difference(*steps.values()):
                transaction.delete(PART_PREFIX + digest)
        self._contents = _Contents(header, indexes, steps)

    def write_applied_state(self, applied: AppliedState) -> None:
        with self._environment.begin_write() as transaction:
            _put_record(transaction, APPLIED_KEY, applied)

    def unmap_pages(self) -> None:
        self._environment.unmap_pages()

    def close(self) -> None:
        self._environment.close()

    def _read_record(
        self, transaction: lmdb.Transaction, key: bytes, record_type: type[Record]
    ) -> Record | None:
        if (value := transaction.get(key)) is None:
            return None
        return msgpack.decode(verify_checksum(value, self._directory), type=record_type)

    def _read_entry(self, transaction: lmdb.Transaction, index: int) -> Entry:
        entry = self._read_record(transaction, _get_key(ENTRY_PREFIX, index), Entry)
        step = self._read_record(transaction, _get_key(STEP_PREFIX, index), Step)
        digests = step.checkpoint if step else ()
        parts = tuple(bytes(transaction.get(PART_PREFIX + digest) or b"") for digest in digests)
        if entry is None or tuple(map(xxhash.xxh3_128_digest, parts)) != digests:
            raise CorruptStoreError(f"store {self._directory} is corrupt at entry {index}")
        return replace(entry, step=replace(step, checkpoint=parts)) if step else entry

    def _read_contents(self, transaction: lmdb.Transaction) -> _Contents:
        header = self._read_record(transaction, HEADER_KEY, _Header)
        if header and header.format_version != FORMAT_VERSION:
            raise StorageError(
                f"store {self._directory} has format version {header.format_version}, "
                f"expected {FORMAT_VERSION}"
            )
        first_index = header.base.index + 1 if header else 1
        indexes = range(first_index, first_index + len(_list_keys(transaction, ENTRY_PREFIX)))
        steps = {
            int.from_bytes(key[1:]): step.checkpoint
            for key in _list_keys(transaction, STEP_PREFIX)
            if (step := self._read_record(transaction, key, Step))
        }
        return _Contents(header, indexes, steps)


def _get_key(prefix: bytes, index: int) -> bytes:
    return prefix + index.to_bytes(8, "big")


def _put_record(transaction: lmdb.Transaction, key: bytes, record: Struct) -> None:
    transaction.put(key, add_checksum(msgpack.encode(record)))


def _put_step(
    transaction: lmdb.Transaction, index: int, step: Step, stored_parts: set[bytes]
) -> tuple[bytes, ...]:
    """Return the digests of the step's parts, and add them to `stored_parts`."""
    digests = tuple(map(xxhash.xxh3_128_digest, step.checkpoint))
    for digest, part in zip(digests, step.checkpoint, strict=True):
        if digest not in stored_parts:
            transaction.put(PART_PREFIX + digest, part)
            stored_parts.add(digest)
    _put_record(transaction, _get_key(STEP_PREFIX, index), replace(step, checkpoint=digests))
    return digests


def _list_keys(transaction: lmdb.Transaction, prefix: bytes) -> list[bytes]:
    cursor, keys = transaction.cursor(), []
    is_found = cursor.set_range(prefix)
    while is_found and (key := bytes(cursor.key())).startswith(prefix):
        keys.append(key)
        is_found = cursor.next()
    return keys
