"""The steps in a replica's log store. Each is stored as its difference from the one written before.

d NUMBER    one checkpoint, as `PartsCoder` encodes it; the first of a chain is whole
t INDEX     an entry's step, with the numbers of its chain's start and of its checkpoint

Log format 1 had a record `s INDEX` with the digests of a step's parts, and each part in `p DIGEST`.
"""

from collections.abc import Container, Iterable
from itertools import chain

import xxhash
from msgspec import Struct
from msgspec.structs import replace

from splitcast.replication.messages import Step
from splitcast.storage.common.deltas import PartsCoder
from splitcast.storage.replica_log.log_records import LogRecords, encode_key

MAX_CHAIN_LENGTH = 48  # a start decodes the chain, and the store holds up to two
DELTA_PREFIX, STEP_PREFIX = b"d", b"t"
VERSION_1_PART_PREFIX, VERSION_1_STEP_PREFIX = b"p", b"s"


class _StoredStep(Struct, frozen=True, array_like=True):
    step: Step  # without its checkpoint
    first_number: int
    number: int

    @property
    def numbers(self) -> range:
        return range(self.first_number, self.number + 1)


def read_steps(records: LogRecords) -> dict[int, Step]:
    """Return the steps by their entries' indexes."""
    steps, coder, next_number = _read_version_1_steps(records), PartsCoder(), 0
    for index, stored in sorted(
        _read_stored_steps(records).items(), key=lambda item: item[1].number
    ):
        if next_number <= stored.first_number:
            coder, next_number = PartsCoder(), stored.first_number
        for number in range(next_number, stored.number + 1):
            encoded = records.read_required(encode_key(DELTA_PREFIX, number), tuple[bytes, ...])
            steps[index] = replace(stored.step, checkpoint=coder.decode_parts(encoded))
        next_number = stored.number + 1
    return steps


class StepWriter:
    """It is valid only while all of its transactions commit."""

    def __init__(self, records: LogRecords) -> None:
        self._steps = _read_stored_steps(records)
        self._numbers = set(records.list_numbers(DELTA_PREFIX))
        self._coder = PartsCoder()
        self._first_number = self._next_number = max(self._numbers, default=0) + 1
        earlier_steps = _read_version_1_steps(records)
        for prefix in (VERSION_1_PART_PREFIX, VERSION_1_STEP_PREFIX):
            for key in records.list_keys(prefix):
                records.delete_record(key)
        self.replace_steps(records, self._steps, earlier_steps.items())

    def replace_steps(
        self,
        records: LogRecords,
        kept_indexes: Container[int],
        new_steps: Iterable[tuple[int, Step]],
    ) -> None:
        for index in [index for index in self._steps if index not in kept_indexes]:
            records.delete_record(encode_key(STEP_PREFIX, index))
            del self._steps[index]
        for index, step in new_steps:
            number = self._next_number
            if number - self._first_number >= MAX_CHAIN_LENGTH or number - 1 not in self._numbers:
                self._coder, self._first_number = PartsCoder(), number
            encoded = self._coder.encode_parts(step.checkpoint)
            records.put_record(encode_key(DELTA_PREFIX, number), encoded)
            stored = _StoredStep(replace(step, checkpoint=()), self._first_number, number)
            records.put_record(encode_key(STEP_PREFIX, index), stored)
            self._steps[index], self._next_number = stored, number + 1
            self._numbers.add(number)
        needed = set(chain.from_iterable(stored.numbers for stored in self._steps.values()))
        for number in self._numbers - needed:
            records.delete_record(encode_key(DELTA_PREFIX, number))
        self._numbers = needed


def _read_stored_steps(records: LogRecords) -> dict[int, _StoredStep]:
    return {
        index: records.read_required(encode_key(STEP_PREFIX, index), _StoredStep)
        for index in records.list_numbers(STEP_PREFIX)
    }


def _read_version_1_steps(records: LogRecords) -> dict[int, Step]:
    steps = {}
    for index in records.list_numbers(VERSION_1_STEP_PREFIX):
        step = records.read_required(key := encode_key(VERSION_1_STEP_PREFIX, index), Step)
        keys = (VERSION_1_PART_PREFIX + digest for digest in step.checkpoint)
        parts = tuple(bytes(records.transaction.get(each) or b"") for each in keys)
        if tuple(map(xxhash.xxh3_128_digest, parts)) != step.checkpoint:
            raise records.build_error(key)
        steps[index] = replace(step, checkpoint=parts)
    return steps
