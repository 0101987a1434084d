"""Fills the gaps of a reading store from a backup, and finds the readings that still differ.

Nothing decides which of the two histories is later. A stored value stays, and so does the absence
of a reading that was deleted or undone. See journal/restore-fills-gaps.md.
"""

import time
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import groupby

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitcast.schema.readings import ReadingBlock, ReadingParts, sum_parts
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
    WHOLE_INTERVALS,
    Layer,
    compute_readings,
    has_imported_content,
    select_valid_cells,
)
from splitcast.storage.readings.operations import (
    ImportReadings,
    MergeRecords,
    OperationResult,
    RestorePulledValues,
)
from splitcast.storage.readings.posts import split_contents
from splitcast.storage.readings.pulled import select_unrecorded_values
from splitcast.storage.readings.stamps import find_newest_stamp, rename_detectors
from splitcast.storage.readings.store import ReadingStore

MAX_SHARED_SCREENING_BYTES = 15 << 20  # fits into one command of the replicas' log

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

        In `corrupt_spans` the backup's values also replace stored ones. If the change has any
        content, the site reloads its history with the snapshot `screening`.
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
        fills = (
            fill
            for pair in self._read_chunk_pairs()
            if (fill := pair.select_fill(any(a <= pair.start < b for a, b in corrupt_spans)))
        )
        operations = self._plan_imports(fills, replace(last, is_last=False))
        result = run_operations(add_aliases(writer, self._aliases), operations)
        run_operations(add_aliases(writer, self._aliases), self._plan_pulled_values())
        if not (result.change_id or unfinished_ids):
            return result
        run_operations(writer, [*_plan_screening(screening), replace(last, time=time.time())])
        return replace(result, change_id=last.change_id)

    def compare_chunks(self, includes_gaps: bool) -> Iterator[ChunkComparison]:
        """Yield the chunks that differ, in time order.

        After `fill_gaps`, a gap remains only in a reading for which a concurrent post conflicted.
        """
        for pair in self._read_chunk_pairs():
            item = pair.compare_readings(includes_gaps)
            if (item.is_different | item.is_deleted_in_store | item.is_deleted_in_backup).any():
                yield item

    def _plan_pulled_values(self) -> Iterator[RestorePulledValues]:
        """Without these records, a source would replace the restored corrections."""
        store = self._store
        with self._backup.open_records() as records:
            keys = records.list_pulled_keys()
        for key in keys:
            index, period_s, _, source = key
            with self._backup.open_records() as records:
                saved = records.read_pulled_values(key)
            assert saved
            start = index * store.chunk_span_s
            content = ReadingParts(period_s, rename_detectors(saved, self._aliases).get_block())
            with store.open_records() as records:
                if 0 != self._expiry_end > start and not records.list_chunk_indexes(
                    start, start + 1
                ):
                    continue
                gaps = select_unrecorded_values(records, source, content, self._aliases)
            for item in split_contents(gaps, store.interval_s):
                yield RestorePulledValues(
                    time=time.time(),
                    source=source,
                    source_time=find_newest_stamp(saved),
                    content=item,
                )

    def _read_chunk_pairs(self) -> Iterator["_ChunkPair"]:
        sources = self._store, self._backup
        undone_ids = [_read_undone_ids(source) for source in sources]
        with self._backup.open_records() as records:
            indexes = set(records.list_chunk_indexes())
        with self._store.open_records() as records:  # a finalized undo leaves no chunk in a backup
            indexes.update(records.list_chunk_indexes() if undone_ids[1] else ())
        for index in sorted(indexes):
            stored, saved = (self._read_layers(source, index) for source in sources)
            start = index * self._store.chunk_span_s
            is_expired = 0 != self._expiry_end > start and not has_imported_content(saved)
            if stored != saved and (stored or not is_expired):
                yield _ChunkPair(index, start, self._store.interval_s, stored, saved, *undone_ids)

    def _read_layers(self, source: ReadingStore, index: int) -> list[Layer]:
        with source.open_records() as records:
            layers = ChunkWrite(records, index, self._aliases).read_all_layers()
        return [  # a version says nothing about the content
            replace(layer, content=replace(layer.content, version=0))
            for layer in layers
            if not layer.is_undone
        ]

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

        self.is_imported = has_imported_content(layers)
        self.readings = expand_chunk(compute_readings(layers, interval_s))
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
    """One chunk of the store and of the backup, each given as its layers that are not undone."""

    def __init__(
        self,
        index: int,
        start: int,
        interval_s: int,
        stored_layers: list[Layer],
        saved_layers: list[Layer],
        stored_undone_ids: set[str],
        saved_undone_ids: set[str],
    ) -> None:
        self._index, self.start, self._interval_s = index, start, interval_s
        blocks = [layer.content.get_block() for layer in (*saved_layers, *stored_layers)]
        times, detector_ids = unite_axes(blocks)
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
            self._index,
            stored.readings,
            saved.readings,
            has_conflict | (has_gap & ~is_deleted),
            is_deleted,
            saved.find_deleted_readings(stored) & ~find_readings(saved.readings),
        )

    def select_fill(self, overwrite: bool) -> _Fill | None:
        stored, saved, comparison = self._stored, self._saved, self.compare_readings()
        is_allowed = ~comparison.is_deleted_in_store & (overwrite | ~comparison.is_different)
        # Importing equal values too exempts the chunk from retention, as it is in the backup.
        includes_equal = saved.is_imported and not stored.is_imported
        values = {}
        for quantity, array in saved.readings.values.items():
            is_new = includes_equal | (array != stored.readings.values[quantity])
            values[quantity] = np.where(is_allowed & is_new, array, np.float32(np.nan))
        block = _remove_empty_rows(
            ReadingBlock(self._axes.timestamps, self._axes.detector_ids, values)
        )
        is_gap = is_allowed & ~(find_readings(stored.readings) | stored.has_tombstone)
        parts = tuple(self._select_missing_parts(is_gap & ~self._find_part_conflicts()))
        if not (len(block.timestamps) or parts):
            return None
        return _Fill(self._index, block, parts, saved.is_imported, overwrite)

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
