"""Remembers the last value that each pulled source has sent for each cell.

A source repeats its records in every poll. Only a value that differs from the remembered one is
written, so a repetition never replaces a correction, a deletion or an undo. The record is written
in the transaction of the readings, so it is replicated, backed up and expired with them.

Each value has a source time, such as the modification time of its file. An older value does not
replace a newer one, so files and messages can be read again in any order. Where retention has
removed the record, the source's values are ignored.

A restore replaces no reading, so it leaves a backup's revision for the source to send again. It
notes that revision in a second record, with a write stamp, so that it replaces no later write.

A chunk's record is divided into segments of consecutive times, so that a large site rewrites only
its newest few intervals with each poll.
See journal/pulled-sources.md.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import pairwise, starmap
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from splitcast.schema.readings import ReadingBlock, ReadingParts
from splitcast.storage.readings.chunks import (
    EMPTY_BLOCK,
    Chunk,
    create_chunk,
    merge_blocks,
    select_times,
    split_block,
)
from splitcast.storage.readings.layers import (
    WHOLE_INTERVALS,
    merge_contents,
    rename_layers,
    select_valid_cells,
)
from splitcast.storage.readings.operations import (
    RestorePulledValues,
    SourceUpdate,
    StorePulledReadings,
)
from splitcast.storage.readings.parts import mark_intervals
from splitcast.storage.readings.records import PulledKey, PulledValues, Records
from splitcast.storage.readings.source_state import SourceState, read_source_state
from splitcast.storage.readings.stamps import (
    NO_STAMP,
    POST_BIT,
    StampedBlock,
    decode_chunk,
    encode_chunk,
    merge_newest,
    rename_detectors,
    set_stamp,
)

FULL_SEGMENT_BYTES = 1 << 19  # of values; each segment also repeats the detector ids
RESTORED_SUFFIX = "+restored"  # of the source in the key of that second record
UNORDERED = NO_STAMP  # the source time of values that only fill cells without a recorded value


class Pull(NamedTuple):
    """Who has sent some readings, and when. The fields are those of StorePulledReadings."""

    source: str
    source_time: int
    aliases: Mapping[str, str] = {}
    update: SourceUpdate | None = None
    records_repetitions: bool = False


class _Difference(NamedTuple):
    """The cells of one segment that are to be recorded."""

    key: PulledKey
    recorded: Chunk | None
    cells: Chunk  # with their source time as stamp
    changed: Chunk | None  # those of `cells` that are no repetitions


def select_changed_values(
    records: Records, pull: Pull, contents: Iterable[ReadingParts]
) -> list[ReadingParts]:
    """Return the values of `contents` that a StorePulledReadings would record now.

    Revisions are apart from first values, so that the undo of a revision removes no new reading.
    """
    state = read_source_state(records, pull.source)
    return [
        ReadingParts(item.key.period_s, chunk.get_block())
        for item in _find_differences(records, pull, state, contents)
        for chunk in _split_revisions(item)
    ]


def record_pulled_values(records: Records, operation: StorePulledReadings) -> StorePulledReadings:
    """Record the values of `operation`, and return it with only those that are to be stored."""
    source, source_time = operation.source, operation.source_time
    pull = Pull(source, source_time, operation.aliases, None, operation.records_repetitions)
    state = read_source_state(records, source) if operation.update else SourceState()
    contents, changed = [ReadingParts(WHOLE_INTERVALS, operation.block), *operation.parts], []
    revisions = []
    for item in _find_differences(records, pull, state, contents):
        _write_difference(records, item)
        chunk = item.changed
        if chunk and item.recorded:
            chunk = _remove_restored_revisions(records, pull, item.key, chunk)
        if chunk and source_time < state.source_time:
            chunk = _remove_superseded_cells(records, pull, item.key, chunk)
        if chunk:
            changed.append(ReadingParts(item.key.period_s, chunk.get_block()))
        if chunk and item.recorded and item.key.period_s and operation.update:
            revisions.append(item._replace(changed=chunk))
    for item in revisions:
        if chunk := _select_invalidated_parts(records, pull, item):
            changed.append(ReadingParts(item.key.period_s, chunk.get_block()))
    blocks = {
        period_s: merge_blocks([item.block for item in changed if item.period_s == period_s])
        for period_s in sorted({item.period_s for item in changed})
    }
    block = blocks.pop(WHOLE_INTERVALS, EMPTY_BLOCK)
    return replace(operation, block=block, parts=tuple(starmap(ReadingParts, blocks.items())))


def select_newer_values(
    records: Records,
    source: str,
    period_s: int,
    saved: StampedBlock,
    stored: StampedBlock,
    aliases: Mapping[str, str],
) -> Iterator[tuple[str, Chunk]]:
    """Yield the cells of `saved`, from a backup, that are newer than the recorded ones.

    Each chunk has the source of its record. `stored` are that backup's readings. A revision that
    it has stored unchanged goes to the second record.
    """
    for item in _find_newer_cells(records, source, period_s, saved, aliases):
        new, masks = decode_chunk(item.cells), {}
        old, readings = decode_chunk(item.recorded).align_cells(new), stored.align_cells(new)
        for quantity, values in new.values.items():
            is_revision = np.abs(values - old.get_values(quantity)) > 0
            masks[quantity] = ~is_revision | (values != readings.get_values(quantity))
        if chunk := encode_chunk(new.select_cells(masks).remove_empty_columns()):
            yield source, chunk
        max_stamp = records.metadata.stamp | POST_BIT  # the backup's clock may have been ahead
        stamps = {key: np.minimum(readings.get_stamps(key), max_stamp) for key in new.values}
        revisions = StampedBlock(new.timestamps, new.detector_ids, new.values, stamps)
        revisions = revisions.select_cells({key: ~mask for key, mask in masks.items()})
        if chunk := encode_chunk(revisions.remove_empty_columns()):
            yield source + RESTORED_SUFFIX, chunk


def restore_pulled_values(records: Records, operation: RestorePulledValues) -> None:
    source, content, aliases = operation.source, operation.content, operation.aliases
    if operation.stamps:
        saved = decode_chunk(replace(create_chunk(content.block), stamps=operation.stamps))
        differences = _find_newer_cells(records, source, content.period_s, saved, aliases)
    else:
        gaps = _find_differences(
            records, Pull(source, UNORDERED, aliases), SourceState(), [content]
        )
        differences = (x._replace(cells=set_stamp(x.cells, operation.source_time)) for x in gaps)
    for item in differences:
        _write_difference(records, item)


def _split_revisions(item: _Difference) -> list[Chunk]:
    """Return the cells that revise a recorded value, and then the others."""
    recorded, changed = item.recorded, item.changed
    if not (
        recorded and changed and recorded.get_last_timestamp() >= changed.get_first_timestamp()
    ):
        return [item.cells]
    new = decode_chunk(item.cells)
    old = decode_chunk(recorded).align_cells(new)
    masks = {x: np.abs(values - old.get_values(x)) > 0 for x, values in new.values.items()}
    groups = masks, {quantity: ~mask for quantity, mask in masks.items()}
    return [
        x for each in groups if (x := encode_chunk(new.select_cells(each).remove_empty_columns()))
    ]


def _write_difference(records: Records, item: _Difference) -> None:
    merged = item.cells
    if item.recorded:  # among equal source times, the first of these chunks wins
        is_appended = item.recorded.get_last_timestamp() < item.cells.get_first_timestamp()
        merged = merge_newest([item.recorded, merged] if is_appended else [merged, item.recorded])
    records.write_pulled_values(PulledValues(*item.key, merged))


def _find_differences(
    records: Records, pull: Pull, state: SourceState, contents: Iterable[ReadingParts]
) -> Iterator[_Difference]:
    source_time = pull.source_time
    for content in contents:
        for key, block in _split_segments(records, pull.source, content):
            recorded = _read_segment(records, key, pull.aliases)
            has_expired = state.expired_start <= key.start < state.expired_end != 0
            cells = set_stamp(create_chunk(block), max(source_time, 0))
            if not (
                has_expired or (recorded and recorded.get_last_timestamp() >= block.timestamps[0])
            ):
                yield _Difference(key, recorded, cells, cells)
                continue
            new, old = decode_chunk(cells), decode_chunk(recorded).align_cells(block)
            changed_masks, newer_masks = {}, {}
            for quantity, values in new.values.items():
                stamps = old.get_stamps(quantity)
                is_newer = ~np.isnan(values) & (stamps <= source_time)
                if has_expired:
                    is_newer &= stamps != NO_STAMP
                changed_masks[quantity] = is_newer & (values != old.get_values(quantity))
                newer_masks[quantity] = changed_masks[quantity] | is_newer & (stamps < source_time)
            changed = newer = encode_chunk(new.select_cells(changed_masks).remove_empty_columns())
            if pull.records_repetitions:
                newer = encode_chunk(new.select_cells(newer_masks).remove_empty_columns())
            if newer:
                yield _Difference(key, recorded, newer, changed)


def _find_newer_cells(
    records: Records, source: str, period_s: int, saved: StampedBlock, aliases: Mapping[str, str]
) -> Iterator[_Difference]:
    for key, block in _split_segments(records, source, ReadingParts(period_s, saved)):
        recorded = _read_segment(records, key, aliases)
        new, old = saved.align_cells(block), decode_chunk(recorded).align_cells(block)
        masks = {
            quantity: new.stamps[quantity] > old.get_stamps(quantity) for quantity in new.values
        }
        if cells := encode_chunk(new.select_cells(masks).remove_empty_columns()):
            yield _Difference(key, recorded, cells, None)


def _remove_restored_revisions(
    records: Records, pull: Pull, key: PulledKey, chunk: Chunk
) -> Chunk | None:
    """Omit the restored revisions whose cells were written since. Each is tested only once."""
    index, period_s, source = key.chunk_index, key.period_s, key.source + RESTORED_SUFFIX
    if not (keys := [x for x in records.list_pulled_keys(index, period_s) if x.source == source]):
        return chunk
    cells = decode_chunk(chunk)
    layers = rename_layers(records.read_layers(index, records.read_chunk(index)), pull.aliases)
    wholes = merge_contents(layers, WHOLE_INTERVALS).align_cells(cells, records.interval_s)
    own = merge_contents(layers, period_s).align_cells(cells)
    masks = {quantity: np.ones_like(values, bool) for quantity, values in cells.values.items()}
    for restored_key in keys:
        restored = decode_chunk(_read_segment(records, restored_key, pull.aliases))
        noted, sent = restored.align_cells(cells), cells.align_cells(restored)
        for quantity, values in cells.values.items():
            stamps = np.maximum(wholes.get_stamps(quantity), own.get_stamps(quantity))
            is_written = stamps > noted.get_stamps(quantity)
            masks[quantity] &= ~(is_written & (values == noted.get_values(quantity)))
        rest = restored.select_cells({x: np.isnan(sent.get_values(x)) for x in restored.values})
        if content := encode_chunk(rest.remove_empty_columns()):
            records.write_pulled_values(PulledValues(*restored_key, content))
        else:
            records.delete_pulled_values(restored_key)
    return encode_chunk(cells.select_cells(masks).remove_empty_columns())


def _remove_superseded_cells(
    records: Records, pull: Pull, key: PulledKey, chunk: Chunk
) -> Chunk | None:
    """Omit the intervals for which the source has later sent values of another period."""
    cells, interval_s = decode_chunk(chunk), records.interval_s
    for other_key in records.list_pulled_keys(key.chunk_index):
        if other_key.source != key.source or other_key.period_s == key.period_s:
            continue
        other = decode_chunk(_read_segment(records, other_key, pull.aliases))
        times, starts = np.unique(other.timestamps // interval_s * interval_s, return_index=True)
        stamps = {name: np.maximum.reduceat(array, starts) for name, array in other.stamps.items()}
        values = {name: array[starts] for name, array in other.values.items()}
        newest = StampedBlock(times, other.detector_ids, values, stamps).align_cells(
            cells, interval_s
        )
        cells = cells.select_cells(
            {x: newest.get_stamps(x) <= pull.source_time for x in cells.values}
        )
    return encode_chunk(cells.remove_empty_columns())


def _select_invalidated_parts(records: Records, pull: Pull, item: _Difference) -> Chunk | None:
    """Return the other parts of the intervals that `item` revises, if they no longer count.

    A correction or a deletion of a reading invalidates its parts, so one part would give no sum.
    """
    (index, period_s, _, source), interval_s = item.key, records.interval_s
    changed = decode_chunk(item.changed)
    old = decode_chunk(item.recorded).align_cells(changed)
    revised = changed.select_cells({x: old.get_stamps(x) != NO_STAMP for x in changed.values})
    if not (chunk := encode_chunk(revised.remove_empty_columns())):
        return None
    keys = [key for key in records.list_pulled_keys(index, period_s) if key.source == source]
    segments = (_read_segment(records, key, pull.aliases) for key in keys)
    intervals = mark_intervals(revised := decode_chunk(chunk), interval_s)
    times = (intervals.timestamps[:, None] + np.arange(0, interval_s, period_s)).ravel()
    axes = ReadingBlock(times, intervals.detector_ids, {})
    parts = [encode_chunk(decode_chunk(each).align_cells(axes)) for each in segments]
    sent = decode_chunk(merge_newest(list(filter(None, parts)))).align_cells(axes)
    layers = rename_layers(records.read_layers(index, records.read_chunk(index)), pull.aliases)
    valid, masks = select_valid_cells(layers, period_s, interval_s).align_cells(axes), {}
    for quantity, stamps in revised.align_cells(axes).stamps.items():
        is_revised = (stamps != NO_STAMP).reshape(len(intervals.timestamps), -1, stamps.shape[1])
        is_revised = is_revised.any(axis=1).repeat(interval_s // period_s, axis=0)
        masks[quantity] = is_revised & np.isnan(valid.get_values(quantity))
    return encode_chunk(sent.select_cells(masks).remove_empty_columns())


def _read_segment(records: Records, key: PulledKey, aliases: Mapping[str, str]) -> Chunk | None:
    recorded = records.read_pulled_values(key)
    return recorded and rename_detectors(recorded, aliases)


def _split_segments(
    records: Records, source: str, content: ReadingParts
) -> Iterator[tuple[PulledKey, ReadingBlock]]:
    """Yield the rows of each segment. Those after a full last segment begin a new one."""
    span_s, period_s = records.chunk_span_s, content.period_s
    for block in split_block(content.block, span_s):
        index = block.timestamps.item(0) // span_s
        keys = [key for key in records.list_pulled_keys(index, period_s) if key.source == source]
        starts = {index * span_s, *(key.start for key in keys)}
        last = records.read_pulled_values(keys[-1]) if keys else None
        if last and last.count_value_bytes() >= FULL_SEGMENT_BYTES:
            starts.add(last.get_last_timestamp() + 1)
        for start, end in pairwise(sorted({*starts, (index + 1) * span_s})):
            if len((rows := select_times(block, start, end)).timestamps):
                yield PulledKey(index, period_s, start, source), rows
