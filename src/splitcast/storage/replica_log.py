"""A replica's durable log. One LMDB database holds records that are told apart by key prefix:

b           the log's base, without its configuration
c           the base's configuration
e INDEX     an entry, without its step
h           the format version, the vote, the commit index, the stores' mark and the seal
o           the configurations of discarded logs, until they are merged
p DIGEST    one part of a checkpoint, shared by the steps in which it is the same
s INDEX     an entry's step, with the digests of its parts

Version 1 had the base in `h`, the mark and whole shared files in a record `a`, and the change time
of the seal's file as the seal. The first write migrates it.
"""

from itertools import chain
from pathlib import Path
from typing import NamedTuple, TypeVar, cast

import lmdb
import xxhash
from msgspec import Struct, msgpack
from msgspec.structs import replace

from splitcast.errors import CorruptStoreError, StorageError
from splitcast.region.files import replace_file
from splitcast.region.replica_settings import LOG_DIRECTORY
from splitcast.replication.configuration import Configuration
from splitcast.replication.log import Base, Log, StoreMark, VoteRecord, Write
from splitcast.replication.messages import Entry, Standing, Step
from splitcast.storage.checksums import add_checksum, verify_checksum
from splitcast.storage.environment import Environment
from splitcast.storage.seal import read_seal

FORMAT_VERSION = 2
SEAL_FILE = "seal"
MAP_SIZE = 4 << 30
APPLIED_KEY, BASE_KEY, CONFIGURATION_KEY, HEADER_KEY, ORPHANS_KEY = b"a", b"b", b"c", b"h", b"o"
ENTRY_PREFIX, PART_PREFIX, STEP_PREFIX = b"e", b"p", b"s"

Record = TypeVar("Record")


class _Version1Files(Struct, frozen=True):
    files: dict[str, tuple[int, bytes]] = {}  # each one's version and content


class _Header(Struct, frozen=True, omit_defaults=True):
    format_version: int
    vote: VoteRecord = VoteRecord()
    seal: int = 0
    commit_index: int = 0
    mark: StoreMark | None = StoreMark()
    base: Base | None = None  # only in version 1


class _Contents(NamedTuple):
    records: dict[bytes, object]  # those without a prefix, as this object has last written them
    indexes: range  # of the entries
    steps: dict[int, tuple[bytes, ...]]  # the digests of each step's parts


class ReplicaLogStore:
    def __init__(self, state_directory: Path) -> None:
        self._directory = state_directory / LOG_DIRECTORY
        self._environment = Environment(self._directory, MAP_SIZE)
        self._contents: _Contents | None = None
        self._seal_path = self._directory / SEAL_FILE
        if not self._seal_path.exists():
            replace_file(self._seal_path, b"")
        self._seal = read_seal(self._seal_path)

    def load_log(self) -> Log:
        """A copy of the directory breaks the seal, and its replica's standing is then SUSPECT."""
        with self._environment.begin_read() as transaction:
            header, base = self._read_header(transaction)
            indexes = self._read_contents(transaction).indexes
            entries = [self._read_entry(transaction, index) for index in indexes]
            orphans = self._read_record(transaction, ORPHANS_KEY, tuple[Configuration, ...]) or ()
        vote = header.vote
        seal = self._seal_path.stat().st_ctime_ns if header.format_version == 1 else self._seal
        if header.seal != seal:
            vote = replace(vote, standing=min(vote.standing, Standing.SUSPECT))
        return Log(vote, base, entries, header.commit_index, header.mark, orphans)

    def read_version_1_files(self) -> dict[str, tuple[int, bytes]]:
        with self._environment.begin_read() as transaction:
            return (
                self._read_record(transaction, APPLIED_KEY, _Version1Files) or _Version1Files()
            ).files

    def reset_log(self, vote: VoteRecord, base: Base, mark: StoreMark) -> None:
        self.write_log(Write(vote, base, base.index + 1, [], 0, base.index, mark, ()))

    def write_log(self, write: Write) -> None:
        """Each LMDB call hands the GIL to the serving thread and back, so this makes few."""
        records: dict[bytes, object] = {
            HEADER_KEY: _Header(
                FORMAT_VERSION, write.vote, self._seal, write.commit_index, write.mark
            ),
            BASE_KEY: replace(write.base, configuration=Configuration()),
            CONFIGURATION_KEY: write.base.configuration,
            ORPHANS_KEY: write.orphans,
        }
        indexes = range(write.base.index + 1, write.first_index + len(write.entries))
        kept_indexes = range(max(indexes.start, write.step_index), write.first_index)
        contents, self._contents = self._contents, None  # unknown after a failed commit
        with self._environment.begin_write() as transaction:
            if contents is None:
                contents = self._read_contents(transaction)
                transaction.delete(APPLIED_KEY)
            steps = {index: each for index, each in contents.steps.items() if index in kept_indexes}
            stored_parts = set(chain(*contents.steps.values()))
            for key, record in records.items():
                if record != contents.records.get(key):
                    _put_record(transaction, key, record)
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
        self._contents = _Contents(records, indexes, steps)
        if contents.records and write.mark != cast(_Header, contents.records[HEADER_KEY]).mark:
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

    def _read_header(self, transaction: lmdb.Transaction) -> tuple[_Header, Base]:
        header = self._read_record(transaction, HEADER_KEY, _Header) or _Header(FORMAT_VERSION)
        if header.format_version > FORMAT_VERSION:
            raise StorageError(
                f"store {self._directory} has format version {header.format_version}, "
                f"expected at most {FORMAT_VERSION}"
            )
        if header.base:
            mark = self._read_record(transaction, APPLIED_KEY, StoreMark) or StoreMark()
            return replace(header, commit_index=mark.index, mark=mark), header.base
        base = self._read_record(transaction, BASE_KEY, Base) or Base()
        configuration = self._read_record(transaction, CONFIGURATION_KEY, Configuration)
        return header, replace(base, configuration=configuration or Configuration())

    def _read_contents(self, transaction: lmdb.Transaction) -> _Contents:
        first_index = self._read_header(transaction)[1].index + 1
        indexes = range(first_index, first_index + len(_list_keys(transaction, ENTRY_PREFIX)))
        steps = {
            int.from_bytes(key[1:]): step.checkpoint
            for key in _list_keys(transaction, STEP_PREFIX)
            if (step := self._read_record(transaction, key, Step))
        }
        return _Contents({}, indexes, steps)


def _get_key(prefix: bytes, index: int) -> bytes:
    return prefix + index.to_bytes(8, "big")


def _put_record(transaction: lmdb.Transaction, key: bytes, record: object) -> None:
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
