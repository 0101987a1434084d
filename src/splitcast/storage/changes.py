"""Plans imports, deletions, undos and retention as sequences of operations of bounded size.

Between two operations the live feed can write. An interrupted sequence leaves a listed change that
can be undone, and repeating its command completes it.
"""

import secrets
import time
from collections.abc import Callable, Iterable, Iterator

from splitcast.errors import InputError
from splitcast.region.readings import ReadingBlock, ReadingParts
from splitcast.storage.chunks import split_block
from splitcast.storage.operations import (
    DeleteReadings,
    ExpireReadings,
    FinalizeChange,
    ImportReadings,
    Operation,
    OperationResult,
    RevertChange,
    StoreReadings,
)
from splitcast.storage.readings import ReadingStore
from splitcast.storage.records import (
    CHUNK_PREFIX,
    EXPIRY_PREFIX,
    LAYERS_PREFIX,
    PARTS_PREFIX,
    Change,
)

UNDO_PERIOD_DAYS = 90
MAX_LIVE_READING_AGE_S = 7 * 86_400  # older posted readings count as imported and never expire
MAX_DESCRIPTION_LENGTH = 200
CHANGE_ID_SIZE = 4  # bytes

OperationWriter = Callable[[Operation], OperationResult]


def run_operations(writer: OperationWriter, operations: Iterable[Operation]) -> OperationResult:
    return sum(map(writer, operations), OperationResult())


def is_past_undo_period(change: Change, now: float) -> bool:
    return now - change.updated_at > UNDO_PERIOD_DAYS * 86_400


def plan_post(block: ReadingBlock, parts: Iterable[ReadingParts] = ()) -> StoreReadings:
    now, parts = time.time(), tuple(parts)
    is_history = any(
        (each.timestamps < now - MAX_LIVE_READING_AGE_S).any()
        for each in (block, *(item.block for item in parts))
    )
    return StoreReadings(time=now, block=block, parts=parts, imported=is_history)


class ChangePlanner:
    def __init__(self, store: ReadingStore, detector_count: int) -> None:
        self.store = store
        self._span_s = store.get_transaction_span_s(detector_count)

    def find_change(self, change_id: str) -> Change:
        for change in self.store.list_changes():
            if change.change_id == change_id:
                return change
        raise InputError(
            f"there is no change {change_id!r:.100}; `splitcast site changes` lists those of the "
            f"last {UNDO_PERIOD_DAYS} days"
        )

    def plan_import(self, blocks: Iterable[ReadingBlock], description: str) -> Iterator[Operation]:
        change_id, description = secrets.token_hex(CHANGE_ID_SIZE), _limit_text(description)
        for block in blocks:
            for part in split_block(block, self._span_s):
                yield ImportReadings(
                    time=time.time(), change_id=change_id, description=description, block=part
                )

    def plan_deletion(
        self, start: int | None, end: int | None, detector_ids: tuple[str, ...] | None
    ) -> Iterator[Operation]:
        change_id = secrets.token_hex(CHANGE_ID_SIZE)
        description = _limit_text(", ".join(detector_ids or ["all detectors"]))
        for first, last in self._list_spans(start, end, CHUNK_PREFIX, LAYERS_PREFIX, PARTS_PREFIX):
            yield DeleteReadings(
                time=time.time(),
                change_id=change_id,
                description=description,
                start=first if start is None else max(first, start),
                end=last if end is None else min(last, end),
                detector_ids=detector_ids,
            )

    def plan_reversal(self, change: Change, is_undone: bool) -> Iterator[Operation]:
        for start, end in self._list_change_spans(change):
            yield RevertChange(
                time=time.time(),
                change_id=change.change_id,
                is_undone=is_undone,
                start=start,
                end=end,
            )

    def plan_retention(self, readings_before: int, now: float) -> Iterator[Operation]:
        """Finalize the changes past the undo period; expire the chunks that end by a timestamp."""
        for change in self.store.list_changes():
            if is_past_undo_period(change, now):
                for start, end in self._list_change_spans(change):
                    yield FinalizeChange(time=now, change_id=change.change_id, start=start, end=end)
        limit = readings_before - readings_before % self.store.chunk_span_s
        # An empty span still expires the parts of intervals.
        for start, end in self._list_spans(None, limit, EXPIRY_PREFIX) or [(limit, limit)]:
            yield ExpireReadings(time=time.time(), start=start, end=min(end, limit))

    def _list_change_spans(self, change: Change) -> list[tuple[int, int]]:
        """The last span reaches the end of the change, which completes the sequence."""
        spans = self._list_spans(change.start, change.end, LAYERS_PREFIX)
        return spans if spans and spans[-1][1] >= change.end else [*spans, (change.end, change.end)]

    def _list_spans(
        self, start: int | None, end: int | None, *prefixes: bytes
    ) -> list[tuple[int, int]]:
        """Return the transaction spans that have a record with one of `prefixes`."""
        with self.store.open_records() as records:
            numbers = {
                index * records.chunk_span_s // self._span_s
                for prefix in prefixes
                for index in records.list_indexes(prefix, start, end)
            }
        return [(number * self._span_s, (number + 1) * self._span_s) for number in sorted(numbers)]


def _limit_text(text: str) -> str:
    """A file name may hold surrogates, which UTF-8 cannot encode."""
    return text[:MAX_DESCRIPTION_LENGTH].encode(errors="replace").decode()
