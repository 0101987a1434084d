"""Fills the gaps of a reading store from a backup, and finds the readings that still differ.

Nothing decides which of the two histories is later. A stored value stays, and so does the absence
of a reading that was deleted or undone. The store also gets the backup's deletions, undos and
idempotency keys, so that neither an older backup nor a repeated post reverts anything.
See journal/restore-fills-gaps.md.
"""

import time
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import chain, count, groupby, islice

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitcast.schema.quantities import Quantity
from splitcast.schema.readings import ReadingBlock, ReadingParts, sum_parts
from splitcast.storage.backup.pulled_restoration import plan_pulled_restore
from splitcast.storage.readings.changes import (
    OperationWriter,
    add_aliases,
    create_change_id,
    limit_text,
    run_operations,
)
from splitcast.storage.readings.chunk_write import ChunkWrite
from splitcast.storage.readings.chunks import (
    EMPTY_BLOCK,
    TOMBSTONE,
    Chunk,
    expand_block,
    find_readings,
    merge_blocks,
    select_rows,
    unite_axes,
)
from splitcast.storage.readings.layers import (
    RETAINED,
    WHOLE_INTERVALS,
    Layer,
    compute_readings,
    has_imported_content,
    merge_contents,
    select_valid_cells,
)
from splitcast.storage.readings.operations import (
    ImportReadings,
    MergeRecords,
    OperationResult,
    RequestRecord,
    RestoreDeletions,
    RestoreRecords,
)
from splitcast.storage.readings.retention import find_retained_cells, select_retained_layers
from splitcast.storage.readings.stamps import (
    POST_BIT,
    decode_chunk,
    encode_chunk,
)
from splitcast.storage.readings.store import ReadingStore

MAX_SHARED_SCREENING_BYTES = 15 << 20  # fits into one command of the replicas' log
MAX_RECORD_COUNT = 4096  # of request ids or change ids in one operation
MAX_REVISION_SPAN_COUNT = 50_000  # the newest that a restore's change records
DESCRIPTION_PREFIX = "restore "  # of a restore's change

Mask = NDArray[np.bool_]  # [time, detector]


@dataclass(frozen=True)
class ChunkComparison:
    """The readings of one chunk in the store and in the backup, on the same axes."""

    index: int
    stored: ReadingBlock
    saved: ReadingBlock
    is_different: Mask  # a value or a part of the reading has two values
    is_deleted_in_store: Mask  # the store lacks a value because of a deletion or an undo
    is_deleted_in_backup: Mask  # the backup lacks the whole reading for that reason


@dataclass(frozen=True)
class _Fill:
    """What the store gets in one chunk."""

    index: int
    block: ReadingBlock
    parts: tuple[ReadingParts, ...]
    imported: bool
    overwrite: bool


class Restoration:
    """Restores `store` from `backup`. Posted readings before `expiry_end` have expired."""

    def __init__(
        self, store: ReadingStore, backup: ReadingStore, aliases: dict[str, str], expiry_end: int
    ) -> None:
        self._store, self._backup = store, backup
        self._aliases, self._expiry_end = aliases, expiry_end

    def fill_gaps(
        self,
        writer: OperationWriter,
        description: str,
        corrupt_spans: Sequence[tuple[int, int]] = (),
        screening: bytes = b"",
    ) -> OperationResult:
        """Import what the store lacks, as one change. It continues an interrupted one.

        In `corrupt_spans` the backup's values also replace the stored ones that precede them. If
        the change has readings, the site reloads its history with the snapshot `screening`.
        """
        description = limit_text(description)
        unfinished_ids = [
            change.change_id
            for change in self._store.list_changes()
            if change.is_unfinished and not change.is_undone and change.description == description
        ]
        last = ImportReadings(
            time=time.time(),
            change_id=unfinished_ids[-1] if unfinished_ids else create_change_id(),
            description=description,
            block=EMPTY_BLOCK,
        )
        stamp, deletion_indexes = self._store.get_stamp(), []
        omitted_stamps, conflicting_stamps = set[int](), set[int]()

        def select_fills() -> Iterator[_Fill]:
            for pair in self._read_chunk_pairs():
                is_corrupt = any(start <= pair.start < end for start, end in corrupt_spans)
                yield from pair.select_fills(stamp if is_corrupt else None)
                for stamps, is_successor in pair.iterate_omitted_stamps():
                    (omitted_stamps if is_successor else conflicting_stamps).update(stamps)
                if pair.select_tombstones():
                    deletion_indexes.append(pair.index)

        operations = self._plan_imports(select_fills(), replace(last, is_last=False))
        result = run_operations(add_aliases(writer, self._aliases), operations)
        screening = screening if result.change_id or unfinished_ids else b""
        deletions = (
            RestoreDeletions(
                time=time.time(),
                change_id=last.change_id,
                description=description,
                tombstones=block,
                imported=pair.has_retained_readings(),
            )
            for pair in self._read_chunk_pairs(deletion_indexes)
            if (block := pair.select_tombstones())
        )
        records = self._plan_records(stamp, omitted_stamps - conflicting_stamps)
        result += run_operations(add_aliases(writer, self._aliases), chain(deletions, records))
        pulled = plan_pulled_restore(self._store, self._backup, self._aliases, self._expiry_end)
        run_operations(add_aliases(writer, self._aliases), pulled)
        if not (result.change_id or unfinished_ids):
            return result
        last = replace(last, time=time.time(), restored_spans=self._list_saved_spans())
        run_operations(writer, [*_plan_screening(screening), last])
        return replace(result, change_id=last.change_id)

    def compare_chunks(self, includes_gaps: bool) -> Iterator[ChunkComparison]:
        """Yield the chunks that differ, in time order.

        After `fill_gaps`, a gap remains only in a reading for which a concurrent post conflicted.
        """
        for pair in self._read_chunk_pairs():
            item = pair.compare_readings(includes_gaps)
            if (item.is_different | item.is_deleted_in_store | item.is_deleted_in_backup).any():
                yield item

    def _list_saved_spans(self) -> tuple[tuple[str, int, int], ...]:
        """The undo of a revision that has added no reading leaves a difference, and no gap."""
        changes = self._backup.list_changes(includes_revisions=False)
        with self._backup.open_records() as records:
            revisions = (item for item in records.read_newest_revision_changes() if item.added)
            changes += islice(revisions, MAX_REVISION_SPAN_COUNT)
        return tuple((x.change_id, x.start, x.end) for x in changes if not x.is_undone)

    def _plan_records(self, max_stamp: int, omitted_stamps: set[int]) -> Iterator[RestoreRecords]:
        """A stamp above `max_stamp` would let the rest of an interrupted post hide later writes.

        A repetition of a post in `omitted_stamps` is stored, as if it had preceded this restore.
        """
        stamps = count((max_stamp | POST_BIT) + 2, 2)  # odd, and below that of the next operation

        def convert_request(item: RequestRecord) -> RequestRecord:
            if not (item.operation_count and item.stamp | POST_BIT in omitted_stamps):
                return replace(item, stamp=min(item.stamp, max_stamp), change_id=None)
            stamp = min(item.stamp, next(stamps))
            return RequestRecord(stamp=stamp, rows_digest=item.rows_digest, is_unapplied=True)

        with self._backup.open_records() as records:
            saved = [(key, convert_request(item)) for key, item in records.read_requests()]
        with self._store.open_records() as records:
            requests = [
                (key, item, later_count)
                for later_count, (key, item) in enumerate(reversed(saved))
                if not records.read_request(key)
            ]
            undone_ids = [
                key
                for key in sorted(_read_undone_ids(self._backup))
                if not (records.read_change(key) or records.read_final_change(key))
            ]
        for start in range(0, max(len(requests), len(undone_ids)), MAX_RECORD_COUNT):
            yield RestoreRecords(
                time=time.time(),
                requests=tuple(requests[start : start + MAX_RECORD_COUNT]),
                undone_ids=tuple(undone_ids[start : start + MAX_RECORD_COUNT]),
            )

    def _read_chunk_pairs(self, indexes: Sequence[int] | None = None) -> Iterator["_ChunkPair"]:
        sources = self._store, self._backup
        saved_ids = _read_undone_ids(self._backup)
        with self._backup.open_records() as records:
            final_ids = {item.change_id for item in records.list_final_changes() if item.is_undone}
        restore_ids = {
            change.change_id: [
                range(*span) for key, *span in change.restored_spans if key in final_ids
            ]
            for change in self._store.list_changes(includes_revisions=False)
            if change.description.startswith(DESCRIPTION_PREFIX)
        }
        for index in self._list_indexes(bool(saved_ids)) if indexes is None else indexes:
            stored, saved = (self._read_layers(source, index) for source in sources)
            start, interval_s = index * self._store.chunk_span_s, self._store.interval_s
            undone_ids = {layer.change_id for layer in stored if layer.is_undone}
            stored = [layer for layer in stored if not layer.is_undone]
            has_expired = 0 != self._expiry_end > start and (
                not stored or has_imported_content(stored)
            )
            is_exempt = has_imported_content(saved) or any(x.period_s == RETAINED for x in saved)
            if stored != [layer for layer in saved if not layer.is_undone] and (
                stored or is_exempt or not has_expired
            ):
                yield _ChunkPair(
                    index,
                    start,
                    interval_s,
                    stored,
                    saved,
                    undone_ids | self._select_undone_ids(saved),
                    saved_ids,
                    restore_ids,
                    has_expired,
                )

    def _select_undone_ids(self, saved: list[Layer]) -> set[str]:
        """Return the changes of `saved` that the store has undone, even during this restore."""
        change_ids = {layer.change_id for layer in saved if layer.change_id}
        with self._store.open_records() as records:
            changes = (records.read_change(x) or records.read_final_change(x) for x in change_ids)
            return {change.change_id for change in changes if change and change.is_undone}

    def _list_indexes(self, includes_stored: bool) -> list[int]:
        with self._backup.open_records() as records:
            indexes = set(records.list_chunk_indexes())
        with self._store.open_records() as records:  # a finalized undo leaves no chunk in a backup
            indexes.update(records.list_chunk_indexes() if includes_stored else ())
        return sorted(indexes)

    def _read_layers(self, source: ReadingStore, index: int) -> list[Layer]:
        with source.open_records() as records:
            layers = ChunkWrite(records, index, self._aliases).read_all_layers()
        # A version says nothing about the content.
        return [replace(layer, content=replace(layer.content, version=0)) for layer in layers]

    def _plan_imports(
        self, fills: Iterable[_Fill], template: ImportReadings
    ) -> Iterator[ImportReadings]:
        """Merge chunks into operations of bounded size. A reading and its parts share one."""
        store = self._store

        def get_span_s(fill: _Fill) -> int:
            span_s = store.get_transaction_span_s(len(fill.block.detector_ids))
            row_count = 1 + sum(store.interval_s // item.period_s for item in fill.parts)
            return max(span_s // store.interval_s // row_count, 1) * store.interval_s

        def get_batch_key(fill: _Fill) -> tuple[bool, bool, int, int]:
            span_s = get_span_s(fill)
            return fill.imported, fill.overwrite, span_s, fill.index * store.chunk_span_s // span_s

        for (imported, overwrite, span_s, _), group in groupby(fills, get_batch_key):
            batch = list(group)
            block = merge_blocks([fill.block for fill in batch])
            parts = [item for fill in batch for item in fill.parts]
            times = [block.timestamps, *(item.block.timestamps for item in parts)]
            starts = np.unique(np.concatenate(times) // span_s * span_s).tolist()
            for start in starts:
                yield replace(
                    template,
                    time=time.time(),
                    block=_select_span(block, start, start + span_s),
                    parts=tuple(
                        ReadingParts(item.period_s, rows)
                        for item in parts
                        if len((rows := _select_span(item.block, start, start + span_s)).timestamps)
                    ),
                    imported=imported,
                    overwrite=overwrite,
                )


class _ChunkContent:
    """One side's readings of a chunk, on the axes of the empty block `axes`."""

    def __init__(
        self, layers: list[Layer], other_undone_ids: set[str], axes: ReadingBlock, interval_s: int
    ) -> None:
        def expand_chunk(chunk: Chunk | None) -> ReadingBlock:
            return _expand_like(chunk.get_block() if chunk else axes, axes)

        self.layers, self.is_retained = layers, find_retained_cells(layers, axes, interval_s)
        self.chunk = compute_readings(layers, interval_s)
        self.readings = expand_chunk(self.chunk)
        # The readings without the changes that the other side has undone.
        kept_layers = [layer for layer in layers if layer.change_id not in other_undone_ids]
        self.kept_readings = self.readings
        if len(kept_layers) < len(layers):
            self.kept_readings = expand_chunk(compute_readings(kept_layers, interval_s))
        self.has_tombstone = np.zeros_like(find_readings(axes))
        for layer in (item for item in layers if item.period_s == WHOLE_INTERVALS):
            for values in expand_chunk(layer.content).values.values():
                self.has_tombstone |= values == TOMBSTONE
        self.parts: dict[int, ReadingBlock] = {
            period_s: select_valid_cells(kept_layers, period_s, interval_s)
            for period_s in sorted({item.period_s for item in kept_layers if item.period_s > 0})
        }

    def find_deleted_readings(self, other: "_ChunkContent") -> Mask:
        """Return where this side lacks a value of `other` because of a deletion or an undo."""
        is_deleted = np.zeros_like(self.has_tombstone)
        for quantity, values in other.readings.values.items():
            is_absent = np.isfinite(values) & np.isnan(self.readings.values[quantity])
            is_undone = values != other.kept_readings.values[quantity]
            is_deleted |= is_absent & (self.has_tombstone | is_undone)
        return is_deleted


class _ChunkPair:
    """One chunk of the store and of the backup. `stored_layers` omit the undone ones.

    `restore_ids` are the store's earlier restores, with the spans of their backups' changes whose
    undo this backup has finalized. If the chunk `has_expired` in the store, only the backup's
    readings that are exempt from retention count.
    """

    def __init__(
        self,
        index: int,
        start: int,
        interval_s: int,
        stored_layers: list[Layer],
        saved_layers: list[Layer],
        stored_undone_ids: set[str],
        saved_undone_ids: set[str],
        restore_ids: dict[str, list[range]],
        has_expired: bool,
    ) -> None:
        self.index, self.start, self._interval_s = index, start, interval_s
        self._undone_layers = [layer for layer in saved_layers if layer.is_undone]
        self._restored_layers = [item for item in stored_layers if item.change_id in restore_ids]
        self._undone_spans = restore_ids
        saved_layers = [layer for layer in saved_layers if not layer.is_undone]
        if has_expired and not has_imported_content(saved_layers):
            saved_layers = select_retained_layers(saved_layers, interval_s)
        blocks = [layer.content.get_block() for layer in (*saved_layers, *stored_layers)]
        times, detector_ids = unite_axes(blocks or [EMPTY_BLOCK])
        times = np.unique(times // interval_s * interval_s)
        missing = np.full((len(times), len(detector_ids)), np.nan, np.float32)
        quantities = (quantity for block in blocks for quantity in block.values)
        self._axes = ReadingBlock(times, detector_ids, dict.fromkeys(quantities, missing))
        self._stored = _ChunkContent(stored_layers, saved_undone_ids, self._axes, interval_s)
        self._saved = _ChunkContent(saved_layers, stored_undone_ids, self._axes, interval_s)

    def compare_readings(self, includes_gaps: bool = False) -> ChunkComparison:
        stored, saved = self._stored, self._saved
        has_conflict = _find_conflicts(stored.readings, saved.readings)
        is_deleted = stored.find_deleted_readings(saved) & ~has_conflict
        has_gap = np.zeros_like(has_conflict)
        for quantity, values in saved.readings.values.items():
            has_gap |= np.isfinite(values) & np.isnan(stored.readings.values[quantity])
        if not includes_gaps:
            has_gap &= self._find_part_conflicts()
        return ChunkComparison(
            self.index,
            stored.readings,
            saved.readings,
            has_conflict | (has_gap & ~is_deleted),
            is_deleted,
            (saved.find_deleted_readings(stored) | self._find_undone_fills())
            & ~find_readings(saved.readings),
        )

    def select_fills(self, salvaged_stamp: int | None) -> Iterator[_Fill]:
        """Yield the posted readings, and then the exempt ones.

        `salvaged_stamp` is the store's newest stamp, if it may have lost writes to this chunk.
        """
        stored, saved, comparison = self._stored, self._saved, self.compare_readings()
        is_allowed = ~comparison.is_deleted_in_store & ~comparison.is_different
        values, is_outdated = {}, self._find_outdated_values(salvaged_stamp)
        # Importing equal values too exempts them from retention, as they are in the backup.
        includes_equal = saved.is_retained & ~stored.is_retained
        for quantity, array in saved.readings.values.items():
            is_new = includes_equal | (array != stored.readings.values[quantity])
            is_written = is_allowed | (
                is_outdated.get(quantity, False) & ~comparison.is_deleted_in_store
            )
            values[quantity] = np.where(is_written & is_new, array, np.float32(np.nan))
        block = ReadingBlock(self._axes.timestamps, self._axes.detector_ids, values)
        is_gap = is_allowed & ~(find_readings(stored.readings) | stored.has_tombstone)
        is_gap &= ~self._find_part_conflicts()
        for imported in (False, True):
            if (is_selected := saved.is_retained == imported).any():
                rows = _remove_empty_rows(select_cells(block, is_selected))
                parts = tuple(self._select_missing_parts(is_gap & is_selected))
                if len(rows.timestamps) or parts:
                    yield _Fill(self.index, rows, parts, imported, salvaged_stamp is not None)

    def iterate_omitted_stamps(self) -> Iterator[tuple[list[int], bool]]:
        """Yield the stamps of the backup's values that differ from stored ones with lower stamps.

        The flag is whether the backup has the stored value beneath its own. Only that proves
        their order, since a clock may have been wrong.
        """
        for period_s in (WHOLE_INTERVALS, *self._saved.parts) if self._stored.layers else ():
            saved = merge_contents(self._saved.layers, period_s)
            stored = merge_contents(self._stored.layers, period_s).align_cells(saved)
            for key, stamps in saved.stamps.items():
                old_values, old_stamps = stored.get_values(key), stored.get_stamps(key)
                is_omitted = (old_stamps < stamps) & (old_values != saved.values[key])
                if not (is_omitted := is_omitted & ~np.isnan(old_values)).any():
                    continue
                is_successor = np.zeros_like(is_omitted)
                for layer in (item for item in self._saved.layers if item.period_s == period_s):
                    earlier = decode_chunk(layer.content).align_cells(saved)
                    is_equal = earlier.get_values(key) == old_values
                    is_successor |= is_equal & (earlier.get_stamps(key) >= old_stamps)
                for flag in (True, False):
                    yield np.unique(stamps[is_omitted & (is_successor == flag)]).tolist(), flag

    def has_retained_readings(self) -> bool:
        return bool(self._saved.is_retained.any())

    def select_tombstones(self) -> ReadingBlock | None:
        """Return the backup's deleted values, where the store has no value and no tombstone."""
        stored, saved = self._stored, self._saved
        if not saved.has_tombstone.any():
            return None
        wholes = merge_contents(saved.layers, WHOLE_INTERVALS).align_cells(self._axes)
        masks = {
            key: (values == TOMBSTONE)
            & np.isnan(saved.readings.values[key])
            & np.isnan(stored.readings.values[key])
            & ~stored.has_tombstone
            for key, values in wholes.values.items()
        }
        content = encode_chunk(wholes.select_cells(masks).remove_empty_columns())
        return content.get_block() if content else None

    def _find_outdated_values(self, salvaged_stamp: int | None) -> dict[Quantity, Mask]:
        """Return where the backup's value may be a lost write that followed the stored value."""
        if salvaged_stamp is None:
            return {}
        stored, saved = (
            decode_chunk(each.chunk).align_cells(self._axes) for each in (self._stored, self._saved)
        )
        return {
            key: (stored.get_stamps(key) < stamps) & (stamps <= salvaged_stamp | POST_BIT)
            for key, stamps in saved.stamps.items()
        }

    def _find_undone_fills(self) -> Mask:
        """Return where an earlier restore has written a value that this backup has undone."""
        is_undone = np.zeros_like(self._stored.has_tombstone)
        # A finalized undo has left no layer, so it may have removed any restored value in its span.
        times = self._axes.timestamps[:, None]
        for layer in self._restored_layers:
            for span in self._undone_spans[layer.change_id]:
                is_covered = (span.start <= times) & (times < span.stop)
                outdated = merge_contents([layer], WHOLE_INTERVALS).align_cells(self._axes)
                for key, values in outdated.values.items():
                    is_undone |= is_covered & (values == self._stored.readings.values[key])
        if self._undone_layers and self._restored_layers:
            restored = merge_contents(self._restored_layers, WHOLE_INTERVALS).align_cells(
                self._axes
            )
            layers = [replace(layer, is_undone=False) for layer in self._undone_layers]
            undone = decode_chunk(compute_readings(layers, self._interval_s)).align_cells(
                self._axes
            )
            for key, values in undone.values.items():
                is_current = values == self._stored.readings.values.get(key, np.nan)
                is_undone |= is_current & (values == restored.get_values(key))
        return is_undone

    def _find_part_conflicts(self) -> Mask:
        has_conflict = np.zeros_like(self._stored.has_tombstone)
        for _, stored, saved in self._align_parts():
            rows = self._find_interval_rows(saved)
            np.logical_or.at(has_conflict, rows, _find_conflicts(stored, saved))
        return has_conflict

    def _select_missing_parts(self, is_gap: Mask) -> Iterator[ReadingParts]:
        """Omit the parts whose sum, together with the stored ones, would contradict the backup."""
        for period_s, stored, saved in self._align_parts():
            all_parts = ReadingParts(period_s, merge_blocks([saved, stored]))
            sums = _expand_like(sum_parts(all_parts, self._interval_s), self._axes)
            is_allowed = is_gap & ~_find_conflicts(sums, self._saved.readings)
            is_allowed = is_allowed[self._find_interval_rows(saved)]
            values = {
                key: np.where(is_allowed & np.isnan(stored.values[key]), array, np.float32(np.nan))
                for key, array in saved.values.items()
            }
            block = _remove_empty_rows(ReadingBlock(saved.timestamps, saved.detector_ids, values))
            if len(block.timestamps):
                yield ReadingParts(period_s, block)

    def _align_parts(self) -> Iterator[tuple[int, ReadingBlock, ReadingBlock]]:
        """Yield each period of the backup's parts, with the stored and the saved ones."""
        for period_s, saved in self._saved.parts.items():
            stored = self._stored.parts.get(period_s, EMPTY_BLOCK)
            times, detector_ids = unite_axes([saved, stored])[0], self._axes.detector_ids
            missing = np.full((len(times), len(detector_ids)), np.nan, np.float32)
            values = dict.fromkeys([*saved.values, *stored.values], missing)
            axes = ReadingBlock(times, detector_ids, values)
            yield period_s, _expand_like(stored, axes), _expand_like(saved, axes)

    def _find_interval_rows(self, parts: ReadingBlock) -> NDArray[np.intp]:
        return self._axes.timestamps.searchsorted(parts.timestamps, "right") - 1


def select_cells(block: ReadingBlock, mask: Mask) -> ReadingBlock:
    values = {key: np.where(mask, array, np.float32(np.nan)) for key, array in block.values.items()}
    return ReadingBlock(block.timestamps, block.detector_ids, values)


def _expand_like(block: ReadingBlock, axes: ReadingBlock) -> ReadingBlock:
    """Return `block` on the axes of the empty block `axes`, and with all of its quantities."""
    values = expand_block(block, axes.timestamps, axes.detector_ids).values if block.values else {}
    return ReadingBlock(axes.timestamps, axes.detector_ids, axes.values | values)


def _find_conflicts(first: ReadingBlock, second: ReadingBlock) -> Mask:
    """Return where two blocks with equal axes and quantities have two values of a quantity."""
    has_conflict = np.zeros((len(first.timestamps), len(first.detector_ids)), np.bool_)
    for quantity, values in first.values.items():
        has_conflict |= (values < second.values[quantity]) | (values > second.values[quantity])
    return has_conflict


def _remove_empty_rows(block: ReadingBlock) -> ReadingBlock:
    return select_rows(block, np.flatnonzero(find_readings(block).any(axis=1)))


def _select_span(block: ReadingBlock, start: int, end: int) -> ReadingBlock:
    return select_rows(block, slice(*block.timestamps.searchsorted([start, end])))


def _read_undone_ids(store: ReadingStore) -> set[str]:
    with store.open_records() as records:
        return {item.change_id for item in records.list_changes() if item.is_undone} | {
            item.change_id for item in records.list_final_changes() if item.is_undone
        }


def _plan_screening(snapshot: bytes) -> Iterator[MergeRecords]:
    offsets = range(0, len(snapshot), MAX_SHARED_SCREENING_BYTES)
    for index, offset in enumerate(offsets):
        part = snapshot[offset : offset + MAX_SHARED_SCREENING_BYTES]
        operation = MergeRecords(time=time.time(), screening_index=index)
        is_last = offset == offsets[-1]
        yield (
            replace(operation, screening=part)
            if is_last
            else replace(operation, screening_part=part)
        )
