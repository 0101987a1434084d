"""Plans a post as operations of bounded size. Between two of them, the live feed can write."""

import secrets
from collections.abc import Iterable, Iterator
from itertools import compress

import numpy as np
from msgspec.structs import replace

from splitcast.region.readings import ReadingBlock, ReadingParts, select_detectors
from splitcast.storage.changes import plan_post
from splitcast.storage.chunks import EMPTY_BLOCK, find_readings, merge_blocks, select_rows
from splitcast.storage.layers import WHOLE_INTERVALS
from splitcast.storage.operations import JoinRepetition, OperationResult, StoreReadings
from splitcast.storage.readings import MAX_READINGS_PER_TRANSACTION

MAX_OPERATION_ROW_COUNT = 2880


def split_contents(
    contents: Iterable[ReadingBlock | ReadingParts], interval_s: int
) -> Iterator[ReadingParts]:
    """Yield matrices that fit into an operation. Whole intervals get the period_s 0."""
    for content in contents:
        if isinstance(content, ReadingBlock):
            content = ReadingParts(WHOLE_INTERVALS, content)
        block, times, start = content.block, content.block.timestamps, 0
        row_count = MAX_READINGS_PER_TRANSACTION // len(block.detector_ids)
        row_count = min(max(row_count, 1), MAX_OPERATION_ROW_COUNT)
        while start < len(times):
            end = start + row_count
            if end < len(times):  # keep the parts of an interval together, if they fit
                first_row = int(times.searchsorted(times[end] - times[end] % interval_s))
                end = first_row if first_row > start else end
            rows, start = select_rows(block, slice(start, end)), end
            if not all(is_present := np.count_nonzero(find_readings(rows), axis=0).tolist()):
                rows = select_detectors(rows, set(compress(rows.detector_ids, is_present)))
            yield ReadingParts(content.period_s, rows)


def plan_request(contents: list[ReadingParts], request_id: str = "") -> list[StoreReadings]:
    """Return one operation for a live request, and one for each of `contents` for a large one."""
    row_count = sum(len(item.block.timestamps) for item in contents)
    detector_count = len({key for item in contents for key in item.block.detector_ids})
    if (
        row_count <= MAX_OPERATION_ROW_COUNT
        and row_count * detector_count <= MAX_READINGS_PER_TRANSACTION
    ):
        return [replace(_plan_operation(contents), request_id=request_id)]
    request_id = request_id or secrets.token_hex(16)
    # Release 0.5.0 had the same operations, without the parts whose sums the request has too.
    legacy = [item for item in contents if bool(item.period_s) == bool(contents[0].period_s)]
    was_split = sum(len(item.block.timestamps) for item in legacy) > MAX_OPERATION_ROW_COUNT
    return [
        replace(
            _plan_operation([item]),
            request_id=request_id,
            is_split=True,
            is_last=position == len(contents) - 1,
            legacy_position=position if was_split and position < len(legacy) else 0,
        )
        for position, item in enumerate(contents)
    ]


def plan_revision(
    operations: list[StoreReadings], results: list[OperationResult]
) -> Iterator[JoinRepetition]:
    """Complete a request whose `operations` have returned `results`."""
    for operation, result in zip(operations, results, strict=True):
        if result.may_repeat and operation.is_split and not results[-1].overwritten:
            times = (operation.parts[0].block if operation.parts else operation.block).timestamps
            yield JoinRepetition(
                time=operation.time,
                post_id=operation.request_id,
                start=times.item(0),
                end=times.item(-1) + 1,
                is_last=operation.is_last,
            )


def _plan_operation(contents: list[ReadingParts]) -> StoreReadings:
    blocks = [item.block for item in contents if item.period_s == WHOLE_INTERVALS] or [EMPTY_BLOCK]
    parts = [item for item in contents if item.period_s != WHOLE_INTERVALS]
    return plan_post(merge_blocks(blocks) if len(blocks) > 1 else blocks[0], parts)
