"""Decides whether a post is stored beside a large chunk, which then is not rewritten.

Such a post is applied to only the cells that it covers, and its new layers become an appendix.
`Records` merges a chunk with its appendices for every reader, and any other write of the chunk
replaces them. journal/large-history.md has the gain.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.chunks import Chunk, select_times
from splitcast.storage.readings.layers import Layer, combine_layers
from splitcast.storage.readings.records import Records
from splitcast.storage.readings.stamps import decode_chunk, encode_chunk, find_newest_stamp

MIN_CHUNK_BYTES = 32_768  # a smaller chunk costs little more than the other pages of a commit
MAX_APPENDIX_COUNT = 400  # a reader merges so many in about 50 ms
# Only the most recently posted chunks keep appendices: those of live feeds, and of their revisions.
MAX_APPENDED_CHUNK_COUNT = 4
MAX_POSTED_CHUNK_COUNT = 2  # a post to more would only displace its own appendices


def select_covered_layers(
    records: Records,
    index: int,
    new_layers: Sequence[Layer],
    aliases: Mapping[str, str],
) -> list[Layer] | None:
    """Return the chunk's layers within the cells of a post, or None if it must be rewritten.

    A post may cover only older cells. Readers merge no tombstones, so a newer one would be lost.
    """
    if any(layer.period_s for layer in new_layers):
        return None
    base = records.read_base_chunk(index)
    if base is None or base.count_value_bytes() < MIN_CHUNK_BYTES:
        return None
    if (
        newest := records.read_newest_appendix(index)
    ) and newest.position + 1 >= MAX_APPENDIX_COUNT:
        return None
    layers = records.read_base_layers(index, base)
    if any(layer.period_s > 0 for layer in layers):  # a sum depends on more than the post's cells
        return None
    block = new_layers[0].content.get_block()
    for appendix in records.read_appendices(index, block.timestamps.item(0)):
        layers += appendix.list_layers()
    if aliases and any(aliases.keys() & {*x.content.get_block().detector_ids} for x in layers):
        return None  # the write renames those columns
    detector_ids, covered = {*block.detector_ids}, []
    for layer in (item for item in layers if _has_common_cell(item.content, block, detector_ids)):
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


def _has_common_cell(content: Chunk, block: ReadingBlock, detector_ids: set[str]) -> bool:
    """Return whether content has a value or a tombstone of detector_ids in the span of block."""
    start, end = block.timestamps.item(0), block.timestamps.item(-1) + 1
    if content.get_last_timestamp() < start or content.get_first_timestamp() >= end:
        return False
    stored = content.get_block()
    if detector_ids.isdisjoint(stored.detector_ids):
        return False
    columns = [column for column, key in enumerate(stored.detector_ids) if key in detector_ids]
    arrays = select_times(stored, start, end).values.values()
    return not all(np.isnan(array[:, columns]).all() for array in arrays)
