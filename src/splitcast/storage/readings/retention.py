"""Which readings of a chunk are exempt from retention, and the expiry of the others.

A chunk that begins with imported readings is exempt as a whole, by the flag `imported`. If they
join posted ones, a RETAINED layer marks their cells instead, so that the posted ones still expire.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.chunks import TOMBSTONE, Chunk, create_chunk, merge_blocks
from splitcast.storage.readings.layers import (
    RETAINED,
    Layer,
    can_expire,
    compute_readings,
    has_imported_content,
    merge_contents,
)
from splitcast.storage.readings.parts import mark_intervals
from splitcast.storage.readings.records import PulledValues, Records
from splitcast.storage.readings.source_state import record_expiry
from splitcast.storage.readings.stamps import (
    NO_STAMP,
    Mask,
    decode_chunk,
    encode_chunk,
    set_stamp,
)


def create_retained_layer(layers: Sequence[Layer], stamp: int, interval_s: int) -> Layer:
    """Return the layer that exempts the readings and the tombstones of `layers`."""
    marks = merge_blocks([_mark_cells(layer.content.get_block(), interval_s) for layer in layers])
    values = {key: each + np.float32(TOMBSTONE) for key, each in marks.values.items()}
    content = create_chunk(ReadingBlock(marks.timestamps, marks.detector_ids, values))
    return Layer("", set_stamp(content, stamp), period_s=RETAINED)


def find_retained_cells(layers: Sequence[Layer], axes: ReadingBlock, interval_s: int) -> Mask:
    """Return, on `axes`, whether the cell's reading is exempt from retention."""
    mask = np.full((len(axes.timestamps), len(axes.detector_ids)), has_imported_content(layers))
    for stamps in merge_contents(layers, RETAINED).align_cells(axes, interval_s).stamps.values():
        mask |= stamps != NO_STAMP
    return mask


def select_retained_cells(content: Chunk, layers: Sequence[Layer], interval_s: int) -> Chunk | None:
    """Return the cells of `content` that `layers` exempt from retention."""
    block = decode_chunk(content)
    masks = dict.fromkeys(block.values, find_retained_cells(layers, block, interval_s))
    return encode_chunk(block.select_cells(masks).remove_empty_columns(), imported=True)


def select_retained_layers(layers: Sequence[Layer], interval_s: int) -> list[Layer]:
    """Return what remains of `layers` after their expiry."""
    return [
        replace(layer, content=content)
        for layer in layers
        if layer.period_s != RETAINED
        if (content := select_retained_cells(layer.content, layers, interval_s))
    ]


def expire_chunk(records: Records, index: int) -> None:
    """Delete the chunk's readings that are not exempt, unless it has a change."""
    chunk, interval_s = records.read_chunk(index), records.interval_s
    if not can_expire(layers := records.read_layers(index, chunk)):
        return
    record_expiry(records, index)
    if not any(layer.period_s == RETAINED for layer in layers):
        records.delete_chunk(index, chunk)
        return
    kept = select_retained_layers(layers, interval_s)
    records.write_chunk(index, chunk, compute_readings(kept, interval_s), kept)
    for key in records.list_pulled_keys(index):
        recorded = records.read_pulled_values(key)
        if recorded and (content := select_retained_cells(recorded, layers, interval_s)):
            records.write_pulled_values(PulledValues(*key, content))
        else:
            records.delete_pulled_values(key)


def _mark_cells(block: ReadingBlock, interval_s: int) -> ReadingBlock:
    values = {key: np.maximum(each, np.float32(0)) for key, each in block.values.items()}
    return mark_intervals(ReadingBlock(block.timestamps, block.detector_ids, values), interval_s)
