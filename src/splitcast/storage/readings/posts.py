"""Plans a post as operations of bounded size. Between two of them, the live feed can write."""

import secrets
from collections.abc import Iterable, Iterator, Sequence
from itertools import compress, pairwise, starmap
from typing import NamedTuple

import numpy as np
import xxhash
from msgspec import msgpack
from msgspec.structs import asdict, replace

from splitcast.schema.readings import ReadingBlock, ReadingParts, select_detectors
from splitcast.storage.readings.changes import plan_post
from splitcast.storage.readings.chunks import (
    EMPTY_BLOCK,
    find_readings,
    merge_blocks,
    select_rows,
)
from splitcast.storage.readings.layers import WHOLE_INTERVALS
from splitcast.storage.readings.operations import Operation, StorePulledReadings, StoreReadings
from splitcast.storage.readings.pulled import Pull
from splitcast.storage.readings.store import (
    MAX_CHUNKS_PER_TRANSACTION,
    MAX_READINGS_PER_TRANSACTION,
    ReadingStore,
)

MAX_OPERATION_ROW_COUNT = 2880
MAX_LIVE_CHUNK_COUNT = 4
# Of the stored chunks that a post touches. Rewriting one takes up to 30 ms per MB.
MAX_LIVE_CHUNK_BYTES, MAX_OPERATION_CHUNK_BYTES = 80 << 20, 12 << 20


class RequestKey(NamedTuple):
    """What identifies the attempts of a post, and what must be equal in all of them."""

    request_id: str
    former_request_id: str = ""  # see StoreReadings
    split_times: tuple[int, ...] = ()  # from `select_split_times`
    rows_digest: str = ""  # that of the first attempt, if the rows now have another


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
            if not all(is_present := np.logical_or.reduce(find_readings(rows)).tolist()):
                rows = select_detectors(rows, set(compress(rows.detector_ids, is_present)))
            yield ReadingParts(content.period_s, rows)


def select_split_times(contents: list[ReadingParts], store: ReadingStore) -> tuple[int, ...]:
    """Return the ascending times at which `contents` must be split further.

    A write costs as much as the stored chunks that it touches, however few readings it has.
    """
    span_s, times = store.chunk_span_s, [item.block.timestamps for item in contents]
    if sum(map(len, times)) <= MAX_LIVE_CHUNK_COUNT:
        return ()
    indexes = sorted({index for each in times for index in (each // span_s).tolist()})
    if len(indexes) <= MAX_LIVE_CHUNK_COUNT:
        return ()
    with store.open_records(buffers=True) as records:
        sizes = list(map(records.count_chunk_bytes, indexes))
    if sum(sizes) <= MAX_LIVE_CHUNK_BYTES:
        return ()
    split_times, byte_count = [], 0
    for index, size in zip(indexes, sizes, strict=True):
        if byte_count and byte_count + size > MAX_OPERATION_CHUNK_BYTES:
            split_times.append(index * span_s)
            byte_count = 0
        byte_count += size
    return tuple(split_times)


def split_at_times(contents: list[ReadingParts], times: tuple[int, ...]) -> list[ReadingParts]:
    """An item of many detectors has few rows, and stays whole."""
    pieces = []
    for item in contents:
        numbers = np.searchsorted(times, item.block.timestamps, "right")
        starts = np.unique(numbers, return_index=True)[1].tolist()
        if len(starts) <= MAX_LIVE_CHUNK_COUNT:
            pieces.append(item)
        else:
            spans = starmap(slice, pairwise([*starts, None]))
            pieces += [ReadingParts(item.period_s, select_rows(item.block, x)) for x in spans]
    return pieces


def match_first_attempt(
    contents: list[ReadingParts], key: RequestKey, rows_digest: str
) -> RequestKey | None:
    """Return the key with which `contents` repeat the post of `rows_digest`, if they have its rows.

    Since then, the site may have qualified its detector ids, and its chunks have other sizes.
    """
    digest, *times = rows_digest.split("/")
    unqualified = list(map(_remove_site_ids, contents))
    if digest not in map(_compute_rows_digest, (contents, unqualified)):
        return None
    return key._replace(split_times=tuple(map(int, times)), rows_digest=rows_digest)


def count_shared_posts(operations: Sequence[Operation], chunk_span_s: int) -> int:
    """Return how many of the first `operations` are posts that fit into one transaction.

    Even one reading may rewrite its chunk, which then takes memory and disk space until the commit.
    """
    reading_count, indexes = 0, set[int]()
    for count, operation in enumerate(operations):
        if not isinstance(operation, StoreReadings):
            return count
        for block in operation.block, *(item.block for item in operation.parts):
            reading_count += len(block.timestamps) * len(block.detector_ids)
            indexes.update(timestamp // chunk_span_s for timestamp in block.timestamps.tolist())
        if (
            reading_count > MAX_READINGS_PER_TRANSACTION
            or len(indexes) > MAX_CHUNKS_PER_TRANSACTION
        ):
            return count
    return len(operations)


def plan_request(
    contents: list[ReadingParts], key: RequestKey | None = None
) -> list[StoreReadings]:
    """Return one operation for a live request, and one for each of `contents` for a large one."""
    row_count = sum(len(item.block.timestamps) for item in contents)
    detector_count = len({name for item in contents for name in item.block.detector_ids})
    is_split = (
        row_count > MAX_OPERATION_ROW_COUNT
        or row_count * detector_count > MAX_READINGS_PER_TRANSACTION
    )
    rows_digest = _compute_rows_digest(contents) if key else ""
    if key and (times := key.split_times):
        pieces = split_at_times(contents, times)
        if len(pieces) > len(contents) or not is_split:
            # A feed may send the last reading of each dead detector with its live readings.
            contents = sorted(pieces, key=lambda item: item.block.timestamps.item(-1) < times[-1])
            is_split, rows_digest = True, "/".join([rows_digest, *map(str, times)])
    key = key or RequestKey(secrets.token_hex(16) if is_split else "")
    return [
        replace(
            _plan_operation(group),
            request_id=key.request_id,
            former_request_id=key.former_request_id,
            rows_digest=key.rows_digest or rows_digest,
            is_split=is_split,
            position=position,
        )
        for position, group in enumerate([[item] for item in contents] if is_split else [contents])
    ]


def plan_pull(contents: list[ReadingParts], pull: Pull) -> Iterator[StorePulledReadings]:
    """Yield an operation for each of `contents`, or one for the update. Repeating has no effect."""
    groups = [[item] for item in sorted(contents, key=lambda item: item.block.timestamps.item(0))]
    groups = groups or ([[]] if pull.update and pull.update.has_changes() else [])
    for index, group in enumerate(groups):
        update = pull.update
        if update and index > 0:
            update = replace(update, documents={})
        if update and index < len(groups) - 1:
            update = replace(update, deleted_names=(), progress=None)
        yield StorePulledReadings(
            **asdict(_plan_operation(group)),
            source=pull.source,
            source_time=pull.source_time,
            update=update,
            records_repetitions=pull.records_repetitions,
        )


def _remove_site_ids(content: ReadingParts) -> ReadingParts:
    block = content.block
    ids = tuple(name.partition("/")[2] or name for name in block.detector_ids)
    return ReadingParts(content.period_s, ReadingBlock(block.timestamps, ids, block.values))


def _compute_rows_digest(contents: list[ReadingParts]) -> str:
    """The digest covers how the rows are split too, since each operation is applied only once."""
    digest = xxhash.xxh3_128()
    for item in contents:
        block, detector_ids = item.block, item.block.detector_ids
        columns = sorted(range(len(detector_ids)), key=detector_ids.__getitem__)
        digest.update(msgpack.encode((item.period_s, sorted(detector_ids))))
        digest.update(block.timestamps.astype("<i8").tobytes())
        for quantity, values in sorted(block.values.items()):
            ordered = values.take(columns, axis=1).astype("<f4", copy=False)
            if np.count_nonzero(is_missing := np.isnan(ordered)) < ordered.size:
                ordered[is_missing] = -1
                digest.update(quantity.encode())
                digest.update(ordered.tobytes())
    return digest.hexdigest()


def _plan_operation(contents: list[ReadingParts]) -> StoreReadings:
    blocks = [item.block for item in contents if item.period_s == WHOLE_INTERVALS] or [EMPTY_BLOCK]
    parts = [item for item in contents if item.period_s != WHOLE_INTERVALS]
    return plan_post(merge_blocks(blocks), parts)
