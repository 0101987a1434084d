"""Selects the cells that a repeated post or a conditional import may write."""

from collections.abc import Callable, Iterator, Sequence
from itertools import chain

import numpy as np
from msgspec.structs import replace

from splitcast.region.manifest import Quantity
from splitcast.storage.chunks import Chunk, count_differences, find_readings
from splitcast.storage.layers import (
    WHOLE_INTERVALS,
    Layer,
    combine_layers,
    compute_readings,
    merge_contents,
    select_valid_cells,
)
from splitcast.storage.operations import RequestRecord
from splitcast.storage.stamps import (
    NO_STAMP,
    POST_BIT,
    Mask,
    StampedBlock,
    decode_chunk,
    encode_chunk,
)

Masks = dict[Quantity, Mask]


def remove_repeated_cells(
    new_layers: Sequence[Layer], layers: Sequence[Layer], request: RequestRecord, interval_s: int
) -> list[Layer]:
    """Remove what an earlier attempt of `request` wrote, or a later write has replaced for good.

    A request of format 2 has no stamp, and so only adds the readings that the chunk never held.
    """
    known_ids = "", *request.change_ids, *request.joined_ids

    def compute_masks(block: StampedBlock, period_s: int) -> Masks:
        masks = {quantity: stamps != NO_STAMP for quantity, stamps in block.stamps.items()}
        for layer in layers:
            is_same_period = layer.period_s == period_s
            if (
                is_same_period and layer.change_id in known_ids
                if request.stamp
                else is_same_period or layer.period_s == WHOLE_INTERVALS
            ):
                stored = decode_chunk(layer.content)
                stored = stored.align_cells(block, 1 if is_same_period else interval_s)
                for quantity, mask in masks.items():
                    mask &= stored.get_stamps(quantity) < request.stamp
        return masks

    return select_layers(new_layers, compute_masks)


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
    """Remove and count the readings whose parts contradict a valid posted part."""
    counts = []

    def compute_masks(block: StampedBlock, period_s: int) -> Masks:
        stored = select_valid_cells(layers if period_s else (), period_s, interval_s)
        stored = stored.align_cells(block)
        is_different = np.zeros_like(find_readings(block))
        for key, stamps in stored.stamps.items():
            is_posted = stamps & POST_BIT != 0
            is_different |= is_posted & (np.abs(stored.values[key] - block.get_values(key)) > 0)
        _, starts, rows = np.unique(
            block.timestamps // interval_s, return_index=True, return_inverse=True
        )
        has_conflict = np.logical_or.reduceat(is_different, starts)
        counts.append(int(has_conflict.sum()))
        return dict.fromkeys(block.values, ~has_conflict[rows])

    return select_layers(new_layers, compute_masks), sum(counts)


def split_repeated_cells(
    new_layers: Sequence[Layer],
    layers: Sequence[Layer],
    change_ids: Sequence[str],
    interval_s: int,
) -> list[Layer]:
    """Move each new cell that repeats the current value of one of `change_ids` to that change.

    It must be in a reading where those changes replaced a value. Others are later writes.
    """
    others = [layer for layer in layers if layer.change_id not in change_ids]
    groups = {key: [layer for layer in layers if layer.change_id == key] for key in change_ids}
    readings = list(_compute_variants(others, list(groups.values()), interval_s))
    if len(groups) > 1:  # a prefix lacks the replaced parts that a later whole value needs
        readings.append(compute_readings(layers, interval_s))
    result = [item for item in new_layers if item.period_s < 0]
    for layer in (item for item in new_layers if item.period_s >= 0):
        block, imported = decode_chunk(layer.content), layer.content.imported
        current = select_valid_cells(layers, layer.period_s, interval_s).align_cells(block)
        is_eligible = _find_conflicts(readings, block, interval_s)
        for change_id, group in groups.items():
            own = merge_contents(group, layer.period_s).align_cells(block)
            masks = {
                key: is_eligible
                & (values == own.get_values(key))
                & (own.get_stamps(key) == current.get_stamps(key))
                & (own.get_stamps(key) < block.stamps[key])
                for key, values in block.values.items()
            }
            if content := encode_chunk(block.select_cells(masks), imported):
                result.append(replace(layer, change_id=change_id, content=content))
                block = block.select_cells({key: ~mask for key, mask in masks.items()})
        if content := encode_chunk(block, imported):
            result.append(replace(layer, content=content))
    return result


def _compute_variants(
    base: list[Layer], groups: Sequence[list[Layer]], interval_s: int
) -> Iterator[Chunk | None]:
    """Yield the readings of `base` with no group, each group, and each prefix of `groups`.

    The prefixes have the sums whose parts are in several groups.
    """
    yield compute_readings(prefix := base, interval_s)
    for index, group in enumerate(groups):
        yield compute_readings(base + group, interval_s)
        prefix = [replace(layer, change_id="") for layer in prefix + group]
        prefix = combine_layers(prefix, interval_s, list(chain(*groups[index + 1 :])))
        yield compute_readings(prefix, interval_s)


def _find_conflicts(chunks: Sequence[Chunk | None], block: StampedBlock, interval_s: int) -> Mask:
    """Return, on the axes of `block`, whether any two `chunks` have different values."""
    aligned = [decode_chunk(chunk).align_cells(block, interval_s) for chunk in chunks]
    has_conflict = np.zeros_like(find_readings(block))
    for quantity in block.values if aligned else ():
        values = [each.get_values(quantity) for each in aligned]
        has_conflict |= np.fmin.reduce(values) < np.fmax.reduce(values)
    return has_conflict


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
