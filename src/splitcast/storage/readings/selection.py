"""Selects the cells that a post or a conditional import writes, and those that it changes."""

from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from splitcast.schema.quantities import Quantity
from splitcast.storage.readings.chunks import Chunk, count_differences, find_readings
from splitcast.storage.readings.layers import (
    WHOLE_INTERVALS,
    Layer,
    compute_readings,
    merge_contents,
    select_valid_cells,
)
from splitcast.storage.readings.stamps import (
    NO_STAMP,
    Mask,
    StampedBlock,
    decode_chunk,
    encode_chunk,
)

Masks = dict[Quantity, Mask]


def remove_written_cells(
    new_layers: Sequence[Layer], layers: Sequence[Layer], stamp: int
) -> list[Layer]:
    """Remove the cells that any of `layers`, undone or not, has written at or after `stamp`."""

    def compute_masks(block: StampedBlock, period_s: int) -> Masks:
        contents = [replace(layer, is_undone=False) for layer in layers]
        stored = merge_contents(contents, period_s).align_cells(block)
        return {quantity: stored.get_stamps(quantity) < stamp for quantity in block.values}

    return select_layers(new_layers, compute_masks)


def split_unchanged_cells(
    new_layers: Sequence[Layer], layers: Sequence[Layer], readings: Chunk | None, interval_s: int
) -> tuple[list[Layer], list[Layer]]:
    """Return the cells that differ from `readings` or from the valid parts, and the others.

    A cell that a later write hides counts as different, since the value beneath it is unknown.
    """
    changed, unchanged = [layer for layer in new_layers if layer.period_s < 0], []
    for layer in (layer for layer in new_layers if layer.period_s >= 0):
        block, period_s = decode_chunk(layer.content), layer.period_s
        stored = select_valid_cells(layers, period_s, interval_s) if period_s else None
        stored = (stored or decode_chunk(readings)).align_cells(block)
        is_equal = {
            key: (values == stored.get_values(key)) & (stored.get_stamps(key) <= block.stamps[key])
            for key, values in block.values.items()
        }
        changed += select_cells(layer, block, {key: ~mask for key, mask in is_equal.items()})
        unchanged += select_cells(layer, block, is_equal)
    return changed, unchanged


def is_superseded(
    layer: Layer, layers: Sequence[Layer], readings: Chunk | None, interval_s: int
) -> bool:
    """Return whether a cell of `layer`, which was stored, has been written or undone since.

    It compares only stamps, since a write token may learn the result.
    """
    block = decode_chunk(layer.content)
    own = merge_contents(layers, layer.period_s).align_cells(block)
    wholes = merge_contents(layers, WHOLE_INTERVALS) if layer.period_s else decode_chunk(readings)
    wholes = wholes.align_cells(block, interval_s)
    return any(
        ((own.get_stamps(key) != stamps) | (wholes.get_stamps(key) > stamps))[
            stamps != NO_STAMP
        ].any()
        for key, stamps in block.stamps.items()
    )


def remove_overwriting_cells(
    new_layers: list[Layer], layers: Sequence[Layer], interval_s: int
) -> tuple[list[Layer], int]:
    """Remove the readings for which `layers` have another value, and count them."""
    previous = compute_readings(layers, interval_s)
    merged = previous and compute_readings([*layers, *new_layers], interval_s)
    if not (conflict_count := count_differences(previous, merged).overwritten):
        return new_layers, 0

    def compute_masks(block: StampedBlock, _: int) -> Masks:
        old, new = (
            decode_chunk(each).align_cells(block, interval_s) for each in (previous, merged)
        )
        is_kept = find_readings(block)
        for quantity, values in old.values.items():
            is_kept &= np.isnan(values) | (values == new.get_values(quantity))
        return dict.fromkeys(block.values, is_kept)

    return select_layers(new_layers, compute_masks), conflict_count


def remove_overwriting_parts(
    new_layers: list[Layer], layers: Sequence[Layer], interval_s: int
) -> tuple[list[Layer], int]:
    """Remove and count the readings whose parts contradict a valid stored part."""
    counts = []

    def compute_masks(block: StampedBlock, period_s: int) -> Masks:
        stored = select_valid_cells(layers if period_s else (), period_s, interval_s)
        stored = stored.align_cells(block)
        is_different = np.zeros_like(find_readings(block))
        for key, values in stored.values.items():
            is_different |= np.abs(values - block.get_values(key)) > 0
        _, starts, rows = np.unique(
            block.timestamps // interval_s, return_index=True, return_inverse=True
        )
        has_conflict = np.logical_or.reduceat(is_different, starts)
        counts.append(int(has_conflict.sum()))
        return dict.fromkeys(block.values, ~has_conflict[rows])

    return select_layers(new_layers, compute_masks), sum(counts)


def select_cells(layer: Layer, block: StampedBlock, masks: Masks) -> list[Layer]:
    """Return `layer` with some cells of `block` as its content, on the smallest axes, or none."""
    if not any(mask.any() for mask in masks.values()):
        return []
    content = encode_chunk(block.select_cells(masks).remove_empty_columns(), layer.content.imported)
    return [replace(layer, content=content)] if content else []


def select_layers(
    layers: Sequence[Layer], compute_masks: Callable[[StampedBlock, int], Masks]
) -> list[Layer]:
    selected = []
    for layer in layers:
        block = decode_chunk(layer.content)
        block = block.select_cells(compute_masks(block, layer.period_s))
        if content := encode_chunk(block, layer.content.imported):
            selected.append(replace(layer, content=content))
    return selected
