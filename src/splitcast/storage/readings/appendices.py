"""Decides whether a post is stored beside a large chunk, which then is not rewritten.

Such a post is applied to only the cells that it covers, and its new layers become an appendix.
`Records` merges a chunk with its appendices for every reader, and any other write of the chunk
replaces them. journal/large-history.md has the gain.
"""

from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass
from itertools import count
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.chunks import select_times
from splitcast.storage.readings.layers import Layer, combine_layers
from splitcast.storage.readings.records import MAX_INDEX, Records
from splitcast.storage.readings.stamps import decode_chunk, encode_chunk, find_newest_stamp

MIN_CHUNK_BYTES = 32_768  # a smaller chunk costs little more than the other pages of a commit
MAX_APPENDIX_COUNT = 400  # a reader merges so many in about 50 ms
# Only the most recently posted chunks keep appendices: those of live feeds, and of their revisions.
MAX_APPENDED_CHUNK_COUNT = 4
MAX_POSTED_CHUNK_COUNT = 2  # a post to more would only displace its own appendices


class _IndexedLayer(NamedTuple):
    layer: Layer
    block: ReadingBlock  # of its content
    columns: dict[str, int]  # by detector id
    last_timestamp: int  # of its appendix, or MAX_INDEX in the base


@dataclass
class _AppendedChunk:
    base_version: int
    appendix_count: int
    layers: list[_IndexedLayer]  # of the base, and then of each appendix


# By index. With it, a post reads only the newest appendix, and not the megabytes of its chunk.
# It is valid only after a commit, since the versions of an aborted transaction are used again.
ChunkCache = dict[int, _AppendedChunk]


def select_covered_layers(
    records: Records,
    index: int,
    new_layers: Sequence[Layer],
    aliases: Mapping[str, str],
    cache: ChunkCache,
) -> list[Layer] | None:
    """Return the chunk's layers within the cells of a post, or None if it must be rewritten.

    A post may cover only older cells. Readers merge no tombstones, so a newer one would be lost.
    """
    if any(layer.period_s for layer in new_layers):
        return None
    if (layers := _read_appendable_layers(records, index, cache)) is None:
        return None
    block = new_layers[0].content.get_block()
    start, detector_ids, covered = block.timestamps.item(0), {*block.detector_ids}, []
    layers = [item for item in layers if item.last_timestamp >= start]
    if aliases and not all(aliases.keys().isdisjoint(item.columns.keys()) for item in layers):
        return None  # the write renames those columns
    for layer in (item.layer for item in layers if _has_common_cell(item, block, detector_ids)):
        stored = decode_chunk(layer.content)
        if content := encode_chunk(stored.align_cells(block), layer.content.imported):
            if find_newest_stamp(content) >= find_newest_stamp(new_layers[0].content):
                return None
            covered.append(replace(layer, content=content))
    return combine_layers(covered, records.interval_s)


def merge_oldest_appendices(records: Records) -> None:
    """Rewrite the least recently posted chunks, so that reading them needs no merge."""
    indexes = records.list_appended_indexes()
    if len(indexes) <= MAX_APPENDED_CHUNK_COUNT:
        return
    for index in sorted(indexes, key=records.find_appendix_version)[:-MAX_APPENDED_CHUNK_COUNT]:
        chunk = records.read_chunk(index)
        records.write_chunk(index, chunk, chunk, records.read_layers(index, chunk))


def _read_appendable_layers(
    records: Records, index: int, cache: ChunkCache
) -> list[_IndexedLayer] | None:
    """Return all layers of the chunk, or None if it takes no appendix."""
    newest, chunk = records.read_newest_appendix(index), cache.pop(index, None)
    if newest and newest.position + 1 >= MAX_APPENDIX_COUNT:
        return None
    # Any other write of a chunk merges its appendices, and so changes the version of its base.
    if newest and chunk and chunk.base_version == newest.base_version:
        is_next = newest.position == chunk.appendix_count
        appendices = [newest] if is_next else records.read_appendices(index)[chunk.appendix_count :]
    else:
        base = records.read_base_chunk(index)
        if base is None or base.count_value_bytes() < MIN_CHUNK_BYTES:
            return None
        layers = records.read_base_layers(index, base)
        if any(item.period_s > 0 for item in layers):  # a sum depends on more than the post's cells
            return None
        chunk = _AppendedChunk(base.version, 0, [_index_layer(x, MAX_INDEX) for x in layers])
        appendices = records.read_appendices(index)
    for appendix in appendices:
        last_timestamp = appendix.content.get_last_timestamp()
        chunk.layers += [_index_layer(item, last_timestamp) for item in appendix.list_layers()]
        chunk.appendix_count += 1
    if newest:
        cache[index] = chunk
        if len(cache) > MAX_POSTED_CHUNK_COUNT:
            del cache[next(iter(cache))]
    return chunk.layers


def _index_layer(layer: Layer, last_timestamp: int) -> _IndexedLayer:
    block = layer.content.get_block()
    return _IndexedLayer(layer, block, dict(zip(block.detector_ids, count())), last_timestamp)


def _has_common_cell(item: _IndexedLayer, block: ReadingBlock, detector_ids: Set[str]) -> bool:
    """Return whether item has a value or a tombstone of detector_ids in the span of block."""
    start, end = block.timestamps.item(0), block.timestamps.item(-1) + 1
    timestamps = item.block.timestamps
    if timestamps.item(-1) < start or timestamps.item(0) >= end:
        return False
    if not (columns := [item.columns[key] for key in item.columns.keys() & detector_ids]):
        return False
    arrays = select_times(item.block, start, end).values.values()
    return not all(np.isnan(array[:, columns]).all() for array in arrays)
