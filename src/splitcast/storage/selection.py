"""Selects the cells that a repeated post, a conditional import or a restore may write."""

from collections.abc import Callable, Iterable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from splitcast.region.manifest import Quantity
from splitcast.storage.chunks import Chunk, count_differences, find_readings
from splitcast.storage.layers import (
    BARRIERS,
    WHOLE_INTERVALS,
    Layer,
    align_parts,
    combine_layers,
    compute_readings,
    merge_contents,
)
from splitcast.storage.migration import MAX_LEGACY_STAMP, find_legacy_stamp
from splitcast.storage.operations import UNDO_PERIOD_DAYS, RequestRecord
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

    def compute_masks(block: StampedBlock, period_s: int) -> Masks:
        masks = {quantity: stamps != NO_STAMP for quantity, stamps in block.stamps.items()}
        for layer in layers:
            is_same_period = layer.period_s == period_s
            if (
                is_same_period and layer.change_id in ("", *request.change_ids)
                if request.stamp
                else is_same_period or layer.period_s == WHOLE_INTERVALS
            ):
                stored = decode_chunk(layer.content)
                stored = stored.align_cells(block, 1 if is_same_period else interval_s)
                for quantity, mask in masks.items():
                    mask &= stored.get_stamps(quantity) < request.stamp
        return masks

    return _select_layers(new_layers, compute_masks)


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

    return _select_layers(new_layers, compute_masks), conflict_count


def split_repeated_cells(
    new_layers: Sequence[Layer],
    layers: Sequence[Layer],
    change_ids: Sequence[str],
    only_overwrites: bool,
    interval_s: int,
) -> list[Layer]:
    """Move each new cell that repeats the current value of one of `change_ids` to that change.

    With `only_overwrites`, it must also be in a reading where those changes replaced a value.
    """
    others = [layer for layer in layers if layer.change_id not in change_ids]
    groups = {key: [layer for layer in layers if layer.change_id == key] for key in change_ids}
    readings = (
        list(_compute_variants(others, groups.values(), interval_s)) if only_overwrites else []
    )
    result = []
    for layer in new_layers:
        block, imported = decode_chunk(layer.content), layer.content.imported
        current = merge_contents(layers, layer.period_s).align_cells(block)
        barriers = merge_contents(layers, BARRIERS).align_cells(block, interval_s)
        is_eligible = _find_conflicts(readings, block, interval_s) | (not only_overwrites)
        for change_id, group in groups.items():
            own = merge_contents(group, layer.period_s).align_cells(block)
            masks = {
                key: is_eligible
                & (values == own.get_values(key))
                & (own.get_stamps(key) == current.get_stamps(key))
                & (own.get_stamps(key) >= barriers.get_stamps(key))
                & (own.get_stamps(key) < block.stamps[key])
                for key, values in block.values.items()
            }
            if content := encode_chunk(block.select_cells(masks), imported):
                result.append(replace(layer, change_id=change_id, content=content))
                block = block.select_cells({key: ~mask for key, mask in masks.items()})
        if content := encode_chunk(block, imported):
            result.append(replace(layer, content=content))
    return result


def remove_saved_cells(chunk: Chunk, saved: Chunk | None, legacy_end: int = 0) -> Chunk | None:
    """Remove the writes that a backup's readings have too. Its layers have their changes.

    Stamps up to `legacy_end` identify no write, so an equal value suffices for them.
    """
    block = decode_chunk(chunk)
    other = decode_chunk(saved).align_cells(block)
    masks = {
        key: (block.values[key] != other.get_values(key))
        | ((stamps | POST_BIT != other.get_stamps(key) | POST_BIT) & (stamps > legacy_end))
        for key, stamps in block.stamps.items()
    }
    return encode_chunk(block.select_cells(masks), chunk.imported)


def remove_salvaged_cells(
    layers: list[Layer], saved_layers: list[Layer], interval_s: int
) -> list[Layer]:
    """Remove what a salvage has stored in place of lost layers, where `saved_layers` are those."""
    has_history = any(layer.change_id or layer.period_s for layer in saved_layers)
    if not (layers and has_history and (saved := compute_readings(saved_layers, interval_s))):
        return layers

    def compute_masks(barriers: StampedBlock, _: int) -> Masks:
        newest = decode_chunk(saved).align_cells(barriers).compute_newest_stamps()
        return {key: each | POST_BIT != newest | POST_BIT for key, each in barriers.stamps.items()}

    result = []
    for layer in layers:
        if layer.change_id or layer.period_s > 0:
            result.append(layer)
        elif layer.period_s == BARRIERS:
            result += _select_layers([layer], compute_masks)
        elif content := remove_saved_cells(layer.content, saved):
            result.append(replace(layer, content=content))
    return result


def remove_concurrent_cells(
    saved_layers: list[Layer],
    layers: list[Layer],
    backup_time: float,
    interval_s: int,
    only_posts: bool = False,
) -> tuple[list[Layer], int]:
    """Remove and count a backup's readings that conflict with values of format 2 it never had.

    Those have no time, so their stamps cannot show that they are later. A backup that has replaced
    a value still has it, or its change, until the undo period ends.
    """
    if not find_legacy_stamp(layers):
        return saved_layers, 0
    stored = decode_chunk(compute_readings(layers, interval_s))
    masks = {
        key: (stamps != NO_STAMP)
        & (stamps < MAX_LEGACY_STAMP)
        & ((stamps & POST_BIT != 0) | (not only_posts))
        for key, stamps in stored.stamps.items()
    }
    has_conflict = np.zeros_like(find_readings(stored))
    for layer in saved_layers:
        saved = decode_chunk(layer.content).align_cells(stored)
        own_layers = [item for item in layers if item.change_id == layer.change_id]
        own = merge_contents(own_layers, WHOLE_INTERVALS).align_cells(stored)
        for key, mask in masks.items():
            if layer.change_id:
                was_replaced = own.get_stamps(key) == stored.stamps[key]
            else:  # no reading is written before its own time
                times = np.maximum(saved.get_stamps(key) / 1e9, stored.timestamps[:, None])
                was_replaced = times < backup_time - UNDO_PERIOD_DAYS * 86_400
            is_equal = (saved.get_values(key) == stored.values[key]) & (not layer.period_s)
            is_saved = saved.get_stamps(key) != NO_STAMP
            mask &= ~(is_saved & (was_replaced | is_equal))
            has_conflict |= is_saved
    kept = stored.select_cells({key: mask & has_conflict for key, mask in masks.items()})
    if not (kept_count := int(find_readings(kept).sum())):
        return saved_layers, 0

    def compute_masks(block: StampedBlock, _: int) -> Masks:
        aligned = kept.align_cells(block, interval_s)
        return {key: aligned.get_stamps(key) == NO_STAMP for key in block.values}

    return _select_layers(saved_layers, compute_masks), kept_count


def select_restored_cells(
    saved_layers: Sequence[Layer], current: Chunk | None, interval_s: int
) -> tuple[Chunk | None, int]:
    """Return a backup's values that `current` lacks, unless later posts have replaced them.

    Also return the number of readings that such posts have replaced.
    """
    if (readings := compute_readings(saved_layers, interval_s)) is None:
        return None, 0
    saved = decode_chunk(readings)
    stored = decode_chunk(current).align_cells(saved)
    redone_layers = [
        replace(item, is_undone=False) for item in saved_layers if item.period_s != BARRIERS
    ]
    redone = decode_chunk(compute_readings(redone_layers, interval_s)).align_cells(saved)
    masks, is_kept = {}, np.zeros_like(find_readings(saved))
    for quantity, values in saved.values.items():
        stamps = stored.get_stamps(quantity)
        # A retry that adds a part changes the sum, and not its stamp.
        is_later_post = (stamps >= saved.stamps[quantity]) & (stamps & POST_BIT != 0)
        # A redo since the backup is no later post.
        is_later_post &= (stamps != redone.get_stamps(quantity) | POST_BIT) | (
            stored.get_values(quantity) != redone.get_values(quantity)
        )
        for layer in (item for item in saved_layers if item.is_undone):
            for block in align_parts(layer, saved, interval_s):
                is_later_post &= stamps != block.get_stamps(quantity) | POST_BIT
        is_different = np.isfinite(values) & (values != stored.get_values(quantity))
        masks[quantity] = is_different & ~is_later_post
        is_kept |= is_different & is_later_post
    return encode_chunk(saved.select_cells(masks), readings.imported), int(is_kept.sum())


def _compute_variants(
    base: list[Layer], groups: Iterable[list[Layer]], interval_s: int
) -> Iterator[Chunk | None]:
    """Yield the readings of `base` with no group, each group, and each prefix of `groups`.

    The prefixes have the sums whose parts are in several groups.
    """
    yield compute_readings(prefix := base, interval_s)
    for group in groups:
        yield compute_readings(base + group, interval_s)
        prefix = combine_layers(replace(layer, change_id="") for layer in prefix + group)
        yield compute_readings(prefix, interval_s)


def _find_conflicts(chunks: Sequence[Chunk | None], block: StampedBlock, interval_s: int) -> Mask:
    """Return, on the axes of `block`, whether any two `chunks` have different values."""
    aligned = [decode_chunk(chunk).align_cells(block, interval_s) for chunk in chunks]
    has_conflict = np.zeros_like(find_readings(block))
    for quantity in block.values if aligned else ():
        values = [each.get_values(quantity) for each in aligned]
        has_conflict |= np.fmin.reduce(values) < np.fmax.reduce(values)
    return has_conflict


def _select_layers(
    layers: Sequence[Layer], compute_masks: Callable[[StampedBlock, int], Masks]
) -> list[Layer]:
    selected = []
    for layer in layers:
        block = decode_chunk(layer.content)
        block = block.select_cells(compute_masks(block, layer.period_s))
        if content := encode_chunk(block, layer.content.imported):
            selected.append(replace(layer, content=content))
    return selected
