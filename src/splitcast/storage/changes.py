"""Plans imports, deletions, undos and retention as sequences of operations of bounded size.

Between two operations the live feed can write. An interrupted sequence leaves a listed change that
can be undone, and repeating its command completes it.
"""

import secrets
import time
from collections.abc import Callable, Iterable, Iterator
from functools import partial

import xxhash
from msgspec import msgpack
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.region.readings import ReadingBlock, ReadingParts
from splitcast.storage.chunks import EMPTY_BLOCK, split_block
from splitcast.storage.operations import (
    UNDO_PERIOD_DAYS,
    Change,
    DeleteReadings,
    ExpireReadings,
    FinalizeChange,
    ImportReadings,
    Operation,
    OperationResult,
    RevertChange,
    ShiftStamps,
    StoreReadings,
)
from splitcast.storage.readings import ReadingStore
from splitcast.storage.records import CHUNK_PREFIX, CONTENT_PREFIXES, EXPIRY_PREFIX, LAYERS_PREFIX

CLOCK_EVIDENCE_S = 30 * 86_400  # of stored readings, before a later date lets retention delete
MAX_LIVE_READING_AGE_S = 7 * 86_400  # older posted readings count as imported and never expire
MIN_TIME = -(1 << 62)
MAX_DESCRIPTION_LENGTH = 200
CHANGE_ID_SIZE = 4  # bytes

OperationWriter = Callable[[Operation], OperationResult]


def run_operations(writer: OperationWriter, operations: Iterable[Operation]) -> OperationResult:
    return sum(map(writer, operations), OperationResult())


def add_aliases(writer: OperationWriter, aliases: dict[str, str]) -> OperationWriter:
    return (lambda operation: writer(replace(operation, aliases=aliases))) if aliases else writer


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

    def plan_import(
        self,
        contents: Iterable[ReadingBlock | ReadingParts],
        description: str,
        overwrite: bool = True,
    ) -> Iterator[Operation]:
        return self._assign_change(self._split_import(contents, description, overwrite))

    def _split_import(
        self, contents: Iterable[ReadingBlock | ReadingParts], description: str, overwrite: bool
    ) -> Iterator[ImportReadings]:
        create_operation = partial(
            ImportReadings,
            time=0,
            change_id="",
            description=limit_text(description),
            overwrite=overwrite,
        )
        for content in contents:
            if isinstance(content, ReadingBlock):
                for block in split_block(content, self._span_s):
                    yield create_operation(block=block)
                continue
            interval_s = self.store.interval_s  # no operation has only some parts of an interval
            span_s = max(self._span_s * content.period_s // interval_s**2, 1) * interval_s
            for block in split_block(content.block, span_s):
                parts = (ReadingParts(content.period_s, block),)
                yield create_operation(block=EMPTY_BLOCK, parts=parts)

    def plan_deletion(
        self, start: int | None, end: int | None, detector_ids: tuple[str, ...] | None
    ) -> Iterator[Operation]:
        selection_digest = _compute_selection_digest(start, end, detector_ids)
        operations = (
            DeleteReadings(
                time=0,
                change_id="",
                description=limit_text(", ".join(detector_ids or ["all detectors"])),
                start=first if start is None else max(first, start),
                end=last if end is None else min(last, end),
                detector_ids=detector_ids,
                selection_digest=selection_digest,
            )
            for first, last in self._list_spans(start, end, *CONTENT_PREFIXES)
        )
        return self._assign_change(operations)

    def plan_deletion_completion(
        self, start: int | None, end: int | None, detector_ids: tuple[str, ...] | None
    ) -> Iterator[Operation]:
        """Finish the interrupted runs of a deletion that has nothing left to delete."""
        selection_digest = _compute_selection_digest(start, end, detector_ids)
        for change in self.store.list_changes():
            if change.is_unfinished and change.selection_digest == selection_digest:
                yield DeleteReadings(
                    time=time.time(), change_id=change.change_id, description="", start=0, end=0
                )

    def _assign_change(
        self, operations: Iterator[ImportReadings | DeleteReadings]
    ) -> Iterator[Operation]:
        change_id, operation = create_change_id(), None
        for operation in operations:
            yield replace(operation, time=time.time(), change_id=change_id, is_last=False)
        # An operation outlasts the interruption of its command, so the last one writes nothing.
        if isinstance(operation, ImportReadings):
            yield replace(
                operation, time=time.time(), change_id=change_id, block=EMPTY_BLOCK, parts=()
            )
        elif operation:
            yield replace(operation, time=time.time(), change_id=change_id, end=operation.start)
        with self.store.open_records() as records:
            change = records.read_change(change_id)
        if change and change.reversal_stamp:
            raise InputError(
                f"change {change_id} was undone while it was written, so it may be partly applied; "
                "pass it to `splitcast site undo` or `splitcast site redo`"
            )

    def list_unfinished_runs(self, change_id: str) -> list[str]:
        """Return the interrupted runs of the same import or deletion, within that one's span."""
        changes = {change.change_id: change for change in self.store.list_changes()}
        own = changes.pop(change_id, None)
        return [
            key
            for key, other in changes.items()
            if own and other.is_unfinished and not other.is_undone
            if other.selection_digest == own.selection_digest
            if (other.kind, other.description) == (own.kind, own.description)
            if own.start <= other.start and other.end <= own.end
        ]

    def is_partly_reverted(self, change: Change) -> bool:
        """Return whether an undo or redo of `change` has reached only some of its chunks."""
        if change.direction_count % 2 == change.is_undone:  # the last one has ended
            return False
        with self.store.open_records() as records:
            indexes = records.list_indexes(LAYERS_PREFIX, change.start, change.end)
        for index in indexes:  # a migration or a restore may have left that count wrong
            with self.store.open_records() as records:
                layers = records.read_layers(index, records.read_chunk(index))
            own_layers = (layer for layer in layers if layer.change_id == change.change_id)
            if any(layer.is_undone != change.is_undone for layer in own_layers):
                return True
        return False

    def plan_reversal(self, change: Change, is_undone: bool, stamp: int = 0) -> Iterator[Operation]:
        create_operation = partial(
            RevertChange, change_id=change.change_id, is_undone=is_undone, stamp=stamp
        )
        if change.kind == "post" or change.is_unfinished:  # it may grow until the first operation
            yield create_operation(time=time.time(), start=MIN_TIME, end=MIN_TIME)
            with self.store.open_records() as records:
                change = records.read_change(change.change_id) or change
        direction_counts = set()
        for start, end in self._list_change_spans(change):
            yield create_operation(time=time.time(), start=start, end=end)
            with self.store.open_records() as records:
                change = records.read_change(change.change_id) or change
            direction_counts.add(change.direction_count)
            if len(direction_counts) > 1:
                raise InputError(
                    f"an undo and a redo of change {change.change_id} ran at the same time, so it "
                    "may be partly applied; repeat the command that should take effect"
                )

    def plan_shift(self, first_stamp: int, saved_stamp: int) -> Iterator[Operation]:
        create_operation = partial(ShiftStamps, first_stamp=first_stamp, saved_stamp=saved_stamp)
        yield create_operation(time=time.time(), start=MIN_TIME, end=MIN_TIME)  # ends the range
        for start, end in self._list_spans(None, None, *CONTENT_PREFIXES):
            yield create_operation(time=time.time(), start=start, end=end)
        yield create_operation(time=time.time(), start=MIN_TIME, end=MIN_TIME, is_last=True)

    def plan_finalization(self, change: Change, now: float) -> Iterator[Operation]:
        for start, end in self._list_change_spans(change):
            yield FinalizeChange(time=now, change_id=change.change_id, start=start, end=end)

    def plan_retention(
        self, readings_before: int, now: float, delay_s: int = 0
    ) -> Iterator[Operation]:
        """Finalize the changes past the undo period; expire the chunks that end by a timestamp.

        Nothing is discarded until `delay_s` after it is due.
        """
        with self.store.open_records() as records:
            changes = records.list_changes()
        for change in changes:
            if change.is_past_undo_period(now - delay_s, time.time()):
                yield from self.plan_finalization(change, now)
        span_s = self.store.chunk_span_s
        expiry_end, limit = ((readings_before - each) // span_s * span_s for each in (0, delay_s))
        for start, end in self._list_spans(None, limit, EXPIRY_PREFIX) or [(limit, limit)]:
            yield ExpireReadings(
                time=time.time(), start=start, end=min(end, limit), expiry_end=expiry_end
            )

    def measure_recent_gaps(self, now: int) -> int:
        """Return the time without readings among the last CLOCK_EVIDENCE_S with readings.

        Any such gap may be the jump of a wrong clock that the site and its feed share.
        """
        span_s = self.store.chunk_span_s
        with self.store.open_records() as records:
            indexes = records.list_indexes(CHUNK_PREFIX, None, now + 1)
        recent = indexes[-max(CLOCK_EVIDENCE_S // span_s, 2) :]
        return (now // span_s + 1 - recent[0] - len(recent)) * span_s if recent else 0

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


def _compute_selection_digest(
    start: int | None, end: int | None, detector_ids: tuple[str, ...] | None
) -> str:
    return xxhash.xxh3_64_hexdigest(msgpack.encode((start, end, detector_ids)))


def create_change_id() -> str:
    return secrets.token_hex(CHANGE_ID_SIZE)


def limit_text(text: str) -> str:
    """A file name may hold surrogates, which UTF-8 cannot encode."""
    return text[:MAX_DESCRIPTION_LENGTH].encode(errors="replace").decode()
