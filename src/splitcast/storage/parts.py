"""Posted parts of an interval, which are kept so that any request may complete or correct it."""

from collections.abc import Collection, Iterable

import numpy as np

from splitcast.region.readings import ReadingBlock, ReadingParts, sum_parts
from splitcast.storage.chunks import (
    create_chunk,
    create_tombstones,
    expand_block,
    find_readings,
    merge_chunks,
    remove_empty_rows,
    remove_tombstones,
    split_block,
)
from splitcast.storage.records import Records, StoredParts

PARTS_RETENTION_S = 2 * 86_400  # after the last write of their chunk


def store_parts(
    records: Records, all_parts: Iterable[ReadingParts], now: float
) -> tuple[list[ReadingBlock], int]:
    """Return the sums of the intervals that got a part, and how many of those are incomplete."""
    sums, pending_count, interval_s = [], 0, records.interval_s
    for parts in all_parts:
        for new_block in split_block(parts.block, records.chunk_span_s):
            index = new_block.timestamps.item(0) // records.chunk_span_s
            content = create_chunk(new_block)
            if stored := records.read_parts(index, parts.period_s):
                content = merge_chunks([stored.content, content])
            records.write_parts(index, parts.period_s, StoredParts(now, content))

            block = content.get_block()
            is_new = find_readings(expand_block(new_block, block.timestamps, block.detector_ids))
            _, first_rows, interval_indexes = np.unique(
                block.timestamps // interval_s, return_index=True, return_inverse=True
            )
            is_affected = np.logical_or.reduceat(is_new, first_rows)  # [interval, detector]
            values = {
                quantity: np.where(is_affected[interval_indexes], array, np.float32(np.nan))
                for quantity, array in block.values.items()
            }
            affected = ReadingBlock(block.timestamps, block.detector_ids, values)
            total = sum_parts(ReadingParts(parts.period_s, affected), interval_s)
            is_complete = find_readings(total)
            pending_count += int(np.count_nonzero(is_affected) - np.count_nonzero(is_complete))
            sums.append(remove_empty_rows(total))
    return sums, pending_count


def delete_parts(
    records: Records, start: int, end: int, detector_ids: Collection[str] | None
) -> None:
    """Without this, one repeated part would restore the sum of a deleted or undone reading."""
    for index, period_s in records.list_parts(start, end):
        stored = records.read_parts(index, period_s)
        assert stored
        if tombstones := create_tombstones(stored.content.get_block(), start, end, detector_ids):
            content = remove_tombstones(merge_chunks([stored.content, tombstones]))
            records.write_parts(
                index, period_s, StoredParts(stored.updated_at, content) if content else None
            )


def expire_parts(records: Records, now: float) -> None:
    for index, period_s in records.list_parts(None, None):
        stored = records.read_parts(index, period_s)
        if stored and now - stored.updated_at < PARTS_RETENTION_S:
            return
        records.write_parts(index, period_s, None)
