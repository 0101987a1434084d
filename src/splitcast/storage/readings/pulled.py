"""Remembers the last value that each pulled source has sent for each cell.

A source repeats its records in every poll. Only a value that differs from the remembered one is
written, so a repetition never replaces a correction, a deletion or an undo. The record is written
in the transaction of the readings, so it is replicated, backed up and expired with them.

Each value has a source time, such as the modification time of its file. An older value does not
replace a newer one, so the files of a directory can be read again in any order.

A chunk's record is divided into segments of consecutive times, so that a large site rewrites only
its newest few intervals with each poll.
See journal/pulled-sources.md.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import pairwise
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
from splitcast.storage.readings.layers import WHOLE_INTERVALS
from splitcast.storage.readings.operations import RestorePulledValues, StorePulledReadings
from splitcast.storage.readings.records import PulledKey, PulledValues, Records
from splitcast.storage.readings.stamps import (
    NO_STAMP,
    decode_chunk,
    encode_chunk,
    find_newest_stamp,
    merge_newest,
    rename_detectors,
    set_stamp,
)

FULL_SEGMENT_BYTES = 1 << 19  # of values; each segment also repeats the detector ids


class SourcePosition(NamedTuple):
    """How far a source has been pulled. Both are 0 if it has sent nothing."""

    timestamp: int = 0  # of its newest reading
    source_time: int = 0  # the newest one in the chunk of that reading


class _Difference(NamedTuple):
    """The cells of one segment that are to be recorded."""

    key: PulledKey
    recorded: Chunk | None
    cells: Chunk  # with their source time as stamp

    def get_content(self) -> ReadingParts:
        return ReadingParts(self.key.period_s, self.cells.get_block())


def select_changed_values(
    records: Records,
    source: str,
    source_time: int,
    contents: Iterable[ReadingParts],
    aliases: Mapping[str, str],
) -> list[ReadingParts]:
    """Return the values of `contents` that a StorePulledReadings would write now."""
    differences = _find_differences(records, source, source_time, contents, aliases, True)
    return [item.get_content() for item in differences]


def select_unrecorded_values(
    records: Records, source: str, content: ReadingParts, aliases: Mapping[str, str]
) -> list[ReadingParts]:
    """Return the values of `content` for whose cells `source` has sent nothing."""
    differences = _find_differences(records, source, 0, [content], aliases, False)
    return [item.get_content() for item in differences]


def record_pulled_values(records: Records, operation: StorePulledReadings) -> StorePulledReadings:
    """Record the changed values of `operation`, and return it with only those."""
    contents = [ReadingParts(WHOLE_INTERVALS, operation.block), *operation.parts]
    changed = _write_differences(records, operation, contents)
    blocks = [item.block for item in changed if item.period_s == WHOLE_INTERVALS]
    return replace(
        operation,
        block=merge_blocks(blocks) if blocks else EMPTY_BLOCK,
        parts=tuple(item for item in changed if item.period_s != WHOLE_INTERVALS),
    )


def restore_pulled_values(records: Records, operation: RestorePulledValues) -> None:
    _write_differences(records, operation, [operation.content])


def find_source_position(records: Records, source: str) -> SourcePosition:
    keys = [key for key in records.list_pulled_keys() if key.source == source]
    chunks = [
        chunk
        for key in keys
        if key.chunk_index == keys[-1].chunk_index and (chunk := records.read_pulled_values(key))
    ]
    return SourcePosition(
        max((chunk.get_last_timestamp() for chunk in chunks), default=0),
        max(map(find_newest_stamp, chunks), default=0),
    )


def _write_differences(
    records: Records,
    operation: StorePulledReadings | RestorePulledValues,
    contents: Iterable[ReadingParts],
) -> list[ReadingParts]:
    source, written = operation.source, []
    includes_recorded = isinstance(operation, StorePulledReadings)
    for item in _find_differences(
        records, source, operation.source_time, contents, operation.aliases, includes_recorded
    ):
        merged = item.cells
        if item.recorded:  # among equal source times, the first of these chunks wins
            is_appended = item.recorded.get_last_timestamp() < item.cells.get_first_timestamp()
            merged = merge_newest(
                [item.recorded, merged] if is_appended else [merged, item.recorded]
            )
        records.write_pulled_values(PulledValues(*item.key, merged))
        written.append(item.get_content())
    return written


def _find_differences(
    records: Records,
    source: str,
    source_time: int,
    contents: Iterable[ReadingParts],
    aliases: Mapping[str, str],
    includes_recorded: bool,
) -> Iterator[_Difference]:
    """Without `includes_recorded`, only the cells that have no recorded value differ."""
    for content in contents:
        for key, block in _split_segments(records, source, content):
            recorded = records.read_pulled_values(key)
            recorded = recorded and rename_detectors(recorded, aliases)
            cells: Chunk | None = set_stamp(create_chunk(block), source_time)
            if recorded and recorded.get_last_timestamp() >= block.timestamps[0]:
                new, old = decode_chunk(cells), decode_chunk(recorded).align_cells(block)
                max_stamp = source_time if includes_recorded else NO_STAMP
                masks = {
                    quantity: (values != old.get_values(quantity))
                    & (old.get_stamps(quantity) <= max_stamp)
                    & ~np.isnan(values)
                    for quantity, values in new.values.items()
                }
                cells = encode_chunk(new.select_cells(masks).remove_empty_columns())
            if cells:
                yield _Difference(key, recorded, cells)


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
