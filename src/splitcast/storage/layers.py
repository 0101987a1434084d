"""The layers of a chunk hold what was written to it. Its readings are a function of them.

So an undo gives what the store would hold had the change never been made, whatever came after it,
and the union of two stores' layers has the writes of both. See journal/write-stamps.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import permutations

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from splitcast.region.readings import ReadingBlock
from splitcast.storage.chunks import TOMBSTONE, Chunk
from splitcast.storage.parts import sum_valid_parts
from splitcast.storage.stamps import (
    Mask,
    StampedBlock,
    Stamps,
    decode_chunk,
    encode_chunk,
    merge_newest,
    remove_tombstones,
    rename_detectors,
)

WHOLE_INTERVALS = 0
BARRIERS = -1  # each cell invalidates the older parts of its interval


class Layer(Struct, frozen=True, array_like=True):
    change_id: str  # "" for writes that cannot be undone
    content: Chunk
    is_undone: bool = False
    period_s: int = WHOLE_INTERVALS  # or that of parts, or BARRIERS


def combine_layers(layers: Iterable[Layer]) -> list[Layer]:
    """Merge the layers that differ only in their content."""
    groups: dict[tuple[str, bool, int], list[Chunk]] = defaultdict(list)
    for layer in layers:
        groups[layer.change_id, layer.is_undone, layer.period_s].append(layer.content)
    return [
        Layer(change_id, merge_newest(contents), is_undone, period_s)
        for (change_id, is_undone, period_s), contents in groups.items()
    ]


def rename_layers(layers: list[Layer], aliases: Mapping[str, str]) -> list[Layer]:
    return [replace(layer, content=rename_detectors(layer.content, aliases)) for layer in layers]


def compute_readings(layers: Sequence[Layer], interval_s: int) -> Chunk | None:
    """Return the newest whole value or complete sum of each cell, unless it was deleted."""
    contents = _list_contents(layers, WHOLE_INTERVALS)
    for sums in compute_sums(layers, interval_s).values():
        # Parts of format 2 have the stamp 0. Their sums were stored as whole values.
        masks = {quantity: stamps > 0 for quantity, stamps in sums.stamps.items()}
        if content := encode_chunk(sums.select_cells(masks)):
            contents.append(content)
    readings = remove_tombstones(merge_newest(contents)) if contents else None
    return readings and replace(readings, imported=has_imported_content(layers))


def compute_sums(layers: Sequence[Layer], interval_s: int) -> dict[int, StampedBlock]:
    """Return the sums by period_s. Among several periods, the most recent set of parts counts."""
    periods = sorted({item.period_s for item in layers if item.period_s > 0 and not item.is_undone})
    sums, oldest = {}, {}
    for period_s in periods:
        parts, barriers = (merge_contents(layers, each) for each in (period_s, BARRIERS))
        sums[period_s], oldest[period_s] = sum_valid_parts(parts, period_s, interval_s, barriers)
    for period_s, other_s in permutations(periods, 2):
        own, other = oldest[period_s], oldest[other_s].align_cells(oldest[period_s])
        masks = {key: stamps >= other.get_stamps(key) for key, stamps in own.stamps.items()}
        sums[period_s] = sums[period_s].select_cells(masks)
    return sums


def create_barriers(
    layers: Sequence[Layer], block: ReadingBlock, stamp: int | Stamps, interval_s: int
) -> list[Layer]:
    """Invalidate the complete parts whose sum the whole values of `block` contradict.

    Otherwise one repeated part would bring the old sum back. A sum after `stamp` stays.
    """
    barriers = []
    for sums in compute_sums([item for item in layers if item.period_s > 0], interval_s).values():
        aligned = sums.align_cells(block)
        masks = {
            quantity: (np.abs(aligned.get_values(quantity) - values) > 0)
            & (aligned.get_stamps(quantity) <= stamp)
            for quantity, values in block.values.items()
        }
        tombstones = StampedBlock(
            block.timestamps,
            block.detector_ids,
            {key: np.full(mask.shape, TOMBSTONE, np.float32) for key, mask in masks.items()},
            {key: np.full(mask.shape, stamp) for key, mask in masks.items()},
        )
        if content := encode_chunk(tombstones.select_cells(masks)):
            barriers.append(Layer("", content, period_s=BARRIERS))
    return barriers


def find_valid_parts(layers: Sequence[Layer], block: ReadingBlock, interval_s: int) -> Mask:
    """Return, on the axes of `block`, whether an interval has a part that no barrier covers."""
    barriers = merge_contents(layers, BARRIERS).align_cells(block)
    has_part = np.zeros((len(block.timestamps), len(block.detector_ids)), np.bool_)
    for layer in (item for item in layers if item.period_s > 0 and not item.is_undone):
        for parts in align_parts(layer, block, interval_s):
            for quantity, stamps in parts.stamps.items():
                has_part |= stamps >= np.maximum(barriers.get_stamps(quantity), 0)
    return has_part


def align_parts(layer: Layer, block: ReadingBlock, interval_s: int) -> Iterator[StampedBlock]:
    """Yield `layer` on the axes of `block`, once for each of its parts of an interval."""
    content = decode_chunk(layer.content)
    for offset_s in range(0, interval_s, layer.period_s if layer.period_s > 0 else interval_s):
        yield content.align_cells(ReadingBlock(block.timestamps + offset_s, block.detector_ids, {}))


def has_imported_content(layers: Iterable[Layer]) -> bool:
    return any(layer.content.imported and not layer.is_undone for layer in layers)


def can_expire(layers: Sequence[Layer]) -> bool:
    return not (has_imported_content(layers) or any(layer.change_id for layer in layers))


def _list_contents(layers: Iterable[Layer], period_s: int) -> list[Chunk]:
    return [item.content for item in layers if item.period_s == period_s and not item.is_undone]


def merge_contents(layers: Iterable[Layer], period_s: int) -> StampedBlock:
    contents = _list_contents(layers, period_s)
    return decode_chunk(merge_newest(contents) if contents else None)
