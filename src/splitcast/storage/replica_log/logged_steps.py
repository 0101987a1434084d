"""The steps in a replica's log store. Each is stored as its difference from the one written before.

d NUMBER    one step's checkpoint and forecast, as `PartsCoder` encodes them; a chain starts whole
t INDEX     an entry's step, with the numbers of its chain's start and of its `d` record

Log format 1 had a record `s INDEX` with the digests of a step's parts, and each part in `p DIGEST`.
"""

from collections import deque
from collections.abc import Container, Iterable

import xxhash
from msgspec import Struct
from msgspec.structs import replace

from splitcast.replication.messages import Step
from splitcast.storage.common.deltas import PartsCoder
from splitcast.storage.replica_log.log_records import LogRecords, RecordChanges, encode_key

# A chain ends at this length, or when its differences are as large as its whole step. A start
# decodes the chain, and the store holds up to two.
MAX_CHAIN_LENGTH = 2400
DELTA_PREFIX, STEP_PREFIX = b"d", b"t"
VERSION_1_PART_PREFIX, VERSION_1_STEP_PREFIX = b"p", b"s"


class _StoredStep(Struct, frozen=True, array_like=True):
    step: Step  # without its checkpoint
    first_number: int
    number: int
    forecast_part_count: int = 0  # 0 if `step` has its forecast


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
            parts = coder.decode_parts(encoded)
        count = len(parts) - stored.forecast_part_count
        forecast = parts[count:] or stored.step.forecast
        steps[index] = replace(stored.step, forecast=forecast, checkpoint=parts[:count])
        next_number = stored.number + 1
    return steps


class StepWriter:
    """It is valid only while all of its changes are committed."""

    def __init__(self, records: LogRecords, changes: RecordChanges) -> None:
        self._steps = _read_stored_steps(records)
        self._numbers = deque(records.list_numbers(DELTA_PREFIX))  # in the store, ascending
        self._coder, self._remaining_size = PartsCoder(), 0  # bytes that the chain may still take
        self._first_number = self._next_number = max(self._numbers, default=0) + 1
        earlier_steps = _read_version_1_steps(records)
        for prefix in (VERSION_1_PART_PREFIX, VERSION_1_STEP_PREFIX):
            for key in records.list_keys(prefix):
                changes.delete_record(key)
        self.replace_steps(changes, self._steps, earlier_steps.items())

    def replace_steps(
        self,
        changes: RecordChanges,
        kept_indexes: Container[int],
        new_steps: Iterable[tuple[int, Step]],
    ) -> None:
        for index in [index for index in self._steps if index not in kept_indexes]:
            changes.delete_record(encode_key(STEP_PREFIX, index))
            del self._steps[index]
        for index, step in new_steps:
            number = self._next_number
            forecast = step.forecast if isinstance(step.forecast, tuple) else ()
            parts = step.checkpoint + forecast
            is_full = self._remaining_size <= 0 or number - self._first_number >= MAX_CHAIN_LENGTH
            if is_full or not self._numbers or self._numbers[0] > self._first_number:
                self._coder, self._first_number = PartsCoder(), number
                self._remaining_size = 2 * sum(map(len, parts))
            encoded = self._coder.encode_parts(parts, len(forecast))
            self._remaining_size -= sum(map(len, encoded))
            changes.put_record(encode_key(DELTA_PREFIX, number), encoded)
            head = Step(step.number, () if forecast else step.forecast, ())
            stored = _StoredStep(head, self._first_number, number, len(forecast))
            changes.put_record(encode_key(STEP_PREFIX, index), stored)
            self._steps[index], self._next_number = stored, number + 1
            self._numbers.append(number)
        first_needed = min(
            (x.first_number for x in self._steps.values()), default=self._next_number
        )
        while self._numbers and self._numbers[0] < first_needed:
            changes.delete_record(encode_key(DELTA_PREFIX, self._numbers.popleft()))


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
