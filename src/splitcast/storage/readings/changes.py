"""Plans imports, deletions, undos and retention as sequences of operations of bounded size.

Between two operations the live feed can write. An interrupted sequence leaves a listed change that
can be undone, and repeating its command completes it.
"""

import math
import secrets
import time
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import chain, islice, takewhile
from typing import Any

import xxhash
from msgspec import msgpack
from msgspec.structs import replace

from splitcast.errors import InputError
from splitcast.schema.readings import ReadingBlock, ReadingParts
from splitcast.storage.readings.chunk_write import ChunkWrite
from splitcast.storage.readings.chunks import EMPTY_BLOCK, split_block
from splitcast.storage.readings.operations import (
    UNDO_PERIOD_DAYS,
    Change,
    DeleteReadings,
    ExpireReadings,
    FinalizeChange,
    ImportReadings,
    Operation,
    OperationResult,
    PackLayers,
    RevertChange,
    RevertRepetitions,
    StoreReadings,
)
from splitcast.storage.readings.records import (
    CHUNK_PREFIX,
    CONTENT_PREFIXES,
    EXPIRY_PREFIX,
    LAYERS_PREFIX,
    MAX_INDEX,
    is_revision_id,
)
from splitcast.storage.readings.stamps import STAMP_STEP, compute_next_stamp
from splitcast.storage.readings.store import ReadingStore

CLOCK_EVIDENCE_S = 30 * 86_400  # of stored readings, before a later date lets retention delete
MAX_LIVE_READING_AGE_S = 7 * 86_400  # older posted readings count as imported and never expire
MIN_TIME = -(1 << 62)
MAX_DESCRIPTION_LENGTH = 200
CHANGE_ID_SIZE = 4  # bytes
MAX_CHANGE_ID_LENGTH = 64
MAX_FINALIZED_COUNT = 50_000  # of revisions per retention pass
MAX_PACKED_SPAN_COUNT = 100  # of transaction spans per retention pass

OperationWriter = Callable[[Operation], OperationResult]


def run_operations(writer: OperationWriter, operations: Iterable[Operation]) -> OperationResult:
    return sum(map(writer, operations), OperationResult())


def add_aliases(writer: OperationWriter, aliases: dict[str, str]) -> OperationWriter:
    return (lambda operation: writer(replace(operation, aliases=aliases))) if aliases else writer


def plan_post(block: ReadingBlock, parts: Iterable[ReadingParts] = ()) -> StoreReadings:
    history_end = int(now := time.time()) - MAX_LIVE_READING_AGE_S
    parts = tuple(parts)
    blocks = block, *(item.block for item in parts)
    is_history = any((each.timestamps < history_end).any() for each in blocks)
    return StoreReadings(
        time=now, block=block, parts=parts, imported=is_history, history_end=history_end
    )


class ChangePlanner:
    """Lists the changes of `store`, and yields the operations of a command. It writes nothing.

    Some plans read the store between their operations, so apply each before requesting the next.
    `detector_count` determines how many chunks fit into one operation.
    """

    def __init__(self, store: ReadingStore, detector_count: int) -> None:
        self.store = store
        self._span_s = store.get_transaction_span_s(detector_count)

    def find_change(self, change_id: str) -> Change:
        with self.store.open_records() as records:
            change = records.read_change(limit_text(change_id)[:MAX_CHANGE_ID_LENGTH])
        if change and change.is_listed:
            return change
        raise InputError(
            f"there is no change {change_id!r:.100}; `splitcast site changes` lists those of the "
            f"last {UNDO_PERIOD_DAYS} days"
        )

    def list_changes(
        self, since: int | None, until: int | None, includes_unlisted: bool = False
    ) -> list[Change]:
        """Return the changes that began in a span of Unix seconds, oldest first."""
        start, end = since or 0, math.inf if until is None else until
        with self.store.open_records() as records:
            revisions = records.read_revision_changes(compute_next_stamp(0, start) - STAMP_STEP)
            changes = chain(records.list_changes(includes_revisions=False), revisions)
            selected = [
                item
                for item in changes
                if (item.is_listed or includes_unlisted) and start <= item.created_at < end
            ]
        return sorted(selected, key=lambda change: change.created_at)

    def list_recent_changes(self, max_post_count: int) -> tuple[list[Change], bool]:
        """Return all changes but the older posts, oldest first, and whether any is omitted."""
        with self.store.open_records() as records:
            posts = list(islice(records.read_newest_revision_changes(), max_post_count + 1))
        changes = self.store.list_changes(includes_revisions=False) + posts[:max_post_count][::-1]
        return sorted(changes, key=lambda change: change.created_at), len(posts) > max_post_count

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
        for change in self.store.list_changes(includes_revisions=False):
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
        # An operation completes even if its command is interrupted. The last one marks the change
        # as finished, so it writes no reading.
        if isinstance(operation, ImportReadings):
            yield replace(
                operation, time=time.time(), change_id=change_id, block=EMPTY_BLOCK, parts=()
            )
        elif operation:
            yield replace(operation, time=time.time(), change_id=change_id, end=operation.start)
        with self.store.open_records() as records:
            change = records.read_change(change_id)
            is_final = records.read_final_change(change_id) is not None
        if is_final:
            raise InputError(
                f"all of change {change_id} is stored, but `site finalize` ran meanwhile, "
                "so an undo would reverse only a part of it"
            )
        if change and change.reversal_stamp:
            raise InputError(
                f"change {change_id} was undone while it was written, so it may be partly applied; "
                "pass it to `splitcast site undo` or `splitcast site redo`"
            )

    def list_unfinished_runs(self, change_id: str) -> list[str]:
        """Return the interrupted runs of the same import or deletion, within that one's span."""
        changes = {change.change_id: change for change in self.store.list_changes(False)}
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
        for index in indexes:  # a migration or a salvage may have left direction_count wrong
            with self.store.open_records() as records:
                layers = ChunkWrite(records, index, {}).read_all_layers()
            own_layers = (layer for layer in layers if layer.change_id == change.change_id)
            if any(layer.is_undone != change.is_undone for layer in own_layers):
                return True
        return False

    def select_switched(
        self, changes: Iterable[Change], is_undone: bool, after_stamp: int | None = None
    ) -> list[Change]:
        """Return the changes that `plan_reversal` would switch to `is_undone`.

        With `after_stamp`, only those whose last undo or redo followed that stamp.
        """
        return [
            change
            for change in changes
            if change.is_undone != is_undone
            or change.is_unfinished
            or self.is_partly_reverted(change)
            if after_stamp is None or change.reversal_stamp > after_stamp
        ]

    def plan_reversal(
        self, selection: Change | list[Change], is_undone: bool
    ) -> Iterator[Operation]:
        changes = [selection] if isinstance(selection, Change) else selection
        create_operation = partial(RevertChange, is_undone=is_undone)
        current = {change.change_id: change for change in changes}
        for key, change in current.items():
            if change.is_unfinished or (change.kind == "post" and not is_revision_id(key)):
                # The change may still grow. This empty operation stops that, and fixes its span.
                yield create_operation(
                    time=time.time(), change_id=key, start=MIN_TIME, end=MIN_TIME
                )
                with self.store.open_records() as records:
                    current[key] = records.read_change(key) or change
        direction_counts: dict[str, int] = {}
        for fields in self._split_changes(list(current.values())):
            yield (operation := create_operation(time=time.time(), **fields))
            with self.store.open_records() as records:
                stored = list(filter(None, map(records.read_change, operation.get_change_ids())))
            for change in stored:
                count = direction_counts.setdefault(change.change_id, change.direction_count)
                if count != change.direction_count:
                    raise InputError(
                        f"an undo and a redo of change {change.change_id} ran at the same time, so "
                        "it may be partly applied; repeat the command that should take effect"
                    )

    def plan_repetition_reversal(self, changes: Sequence[Change]) -> Iterator[Operation]:
        """Write back, as a new change, what `changes` replaced and later writes keep replaced."""
        change_ids = ", ".join(change.change_id for change in changes)
        create_operation = partial(
            RevertRepetitions,
            new_change_id=create_change_id(),
            description=limit_text(f"undo of the repetitions of {change_ids}"),
            selection_digest=_compute_changes_digest(changes),
        )
        has_values = any(change.kind != "delete" for change in changes)
        for fields in self._split_changes(changes if has_values else ()):
            yield create_operation(time=time.time(), **fields)

    def list_repetition_reversals(self, changes: Sequence[Change]) -> list[Change]:
        """Return the changes that `plan_repetition_reversal` has made for any of `changes`."""
        digest, change_ids = _compute_changes_digest(changes), {x.change_id for x in changes}
        return [
            item
            for item in self.store.list_changes(includes_revisions=False)
            if item.selection_digest == digest or not change_ids.isdisjoint(item.reverted_ids)
        ]

    def plan_finalization(
        self, selection: Change | list[Change], now: float
    ) -> Iterator[Operation]:
        changes = [selection] if isinstance(selection, Change) else selection
        return (FinalizeChange(time=now, **fields) for fields in self._split_changes(changes))

    def plan_retention(
        self, readings_before: int, now: float, delay_s: int = 0
    ) -> Iterator[Operation]:
        """Finalize the changes past the undo period; expire the chunks that end by a timestamp.

        Nothing is discarded until `delay_s` after it is due.
        """
        wall_time = time.time()

        def is_due(change: Change) -> bool:
            return change.is_past_undo_period(now - delay_s, wall_time)

        with self.store.open_records() as records:
            changes = list(filter(is_due, records.list_changes(includes_revisions=False)))
            oldest = takewhile(  # a change by a clock that was ahead must not delay the later ones
                lambda change: is_due(change) or change.updated_at > now,
                records.read_revision_changes(),
            )
            posts = list(islice(filter(is_due, oldest), MAX_FINALIZED_COUNT))
        for change in changes:
            yield from self.plan_finalization(change, now)
        yield from self.plan_finalization(posts, now)
        span_s = self.store.chunk_span_s
        expiry_end, limit = ((readings_before - each) // span_s * span_s for each in (0, delay_s))
        for start, end in self._list_spans(None, limit, EXPIRY_PREFIX) or [(limit, limit)]:
            yield ExpireReadings(
                time=time.time(), start=start, end=min(end, limit), expiry_end=expiry_end
            )
        yield from self._plan_packing()

    def measure_recent_gaps(self, now: int) -> int:
        """Return the time without readings among the last CLOCK_EVIDENCE_S with readings.

        Any such gap may be the jump of a wrong clock that the site and its feed share. The span
        that retention has emptied is no gap.
        """
        span_s = self.store.chunk_span_s
        with self.store.open_records() as records:
            indexes = records.list_indexes(CHUNK_PREFIX, None, now + 1)
            deleted_end = records.metadata.deleted_end
        if not (recent := indexes[-max(CLOCK_EVIDENCE_S // span_s, 2) :]):
            return 0
        first = max(recent[0], deleted_end // span_s) if deleted_end <= now else recent[0]
        return (now // span_s + 1 - first - sum(index >= first for index in recent)) * span_s

    def _plan_packing(self) -> Iterator[Operation]:
        """Free the space that the layers of a format before 5 take, a part in each pass."""
        with self.store.open_records() as records:
            packed_index = records.metadata.packed_index
        if packed_index == MAX_INDEX:
            return
        ends = (
            end // self.store.chunk_span_s for _, end in self._list_spans(None, None, LAYERS_PREFIX)
        )
        end_indexes = [*(index for index in ends if index > packed_index), MAX_INDEX]
        for end_index in end_indexes[:MAX_PACKED_SPAN_COUNT]:
            yield PackLayers(time=time.time(), end_index=end_index)

    def _split_changes(self, changes: Sequence[Change]) -> Iterator[dict[str, Any]]:
        """Yield the fields of an operation for each span, with the changes that overlap it.

        Each change's last span reaches its end, which completes its sequence. A chunk can have
        thousands of posts, so a selection of several changes gets one operation per chunk.
        """
        if not changes:
            return
        span_s = self._span_s if len(changes) == 1 else self.store.chunk_span_s
        start, end = min(item.start for item in changes), max(item.end for item in changes)
        with self.store.open_records() as records:
            indexes = records.list_indexes(LAYERS_PREFIX, start, end)
        starts = sorted({index * self.store.chunk_span_s // span_s * span_s for index in indexes})
        ids_by_span = defaultdict(list)
        for change in changes:
            first, last = (bisect_left(starts, x) for x in (change.start - span_s + 1, change.end))
            spans = [(each, each + span_s) for each in starts[first:last]]
            if not spans or spans[-1][1] < change.end:
                spans.append((change.end, change.end))
            for span in spans:
                ids_by_span[span].append(change.change_id)
        for (start, end), (change_id, *others) in sorted(ids_by_span.items()):
            yield {"change_id": change_id, "other_ids": tuple(others), "start": start, "end": end}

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


def _compute_changes_digest(changes: Iterable[Change]) -> str:
    return xxhash.xxh3_64_hexdigest(msgpack.encode(sorted({item.change_id for item in changes})))


def create_change_id() -> str:
    return secrets.token_hex(CHANGE_ID_SIZE)


def limit_text(text: str) -> str:
    """A file name may hold surrogates, which UTF-8 cannot encode."""
    return text[:MAX_DESCRIPTION_LENGTH].encode(errors="replace").decode()
