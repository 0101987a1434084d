"""Decides whether a post is stored beside a large chunk, which then is not rewritten.

An appendix has only cells that the chunk lacks, so it changes no other reading and needs no undo.
`Records` merges a chunk with its appendices for every reader, and any other write of the chunk
replaces them. journal/large-history.md has the gain.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.chunks import Chunk, select_times
from splitcast.storage.readings.layers import Layer
from splitcast.storage.readings.records import Records

MIN_CHUNK_BYTES = 32_768  # a smaller chunk costs little more than the other pages of a commit
MAX_APPENDIX_COUNT = 400  # a reader merges so many in about 50 ms
# Feeds may be late, so a chunk keeps its appendices until the chunk after the next one is written.
OPEN_CHUNK_COUNT = 2


def can_append(
    records: Records, index: int, new_layers: Sequence[Layer], aliases: Mapping[str, str]
) -> bool:
    if any(layer.period_s for layer in new_layers) or new_layers[0].content.imported:
        return False
    if records.count_appendices(index) >= MAX_APPENDIX_COUNT:
        return False
    base = records.read_base_chunk(index)
    if base is None or base.count_value_bytes() < MIN_CHUNK_BYTES:
        return False
    layers = records.read_base_layers(index, base)
    if any(layer.period_s for layer in layers):
        return False
    block = new_layers[0].content.get_block()
    detector_ids = {*block.detector_ids, *aliases}
    appended = records.read_appendices(index, block.timestamps.item(0))
    contents = [*(layer.content for layer in layers), *(item.content for item in appended)]
    return not any(_has_common_cell(content, block, detector_ids) for content in contents)


def merge_oldest_appendices(records: Records, written_index: int) -> None:
    """Rewrite one chunk that is no longer open, so that reading it needs no merge."""
    index = records.find_oldest_appended_index()
    if index is not None and index <= written_index - OPEN_CHUNK_COUNT:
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
