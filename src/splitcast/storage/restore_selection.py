"""Selects the cells of a store and of a backup that a restore combines."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from splitcast.region.manifest import Quantity
from splitcast.storage.chunks import Chunk, find_readings
from splitcast.storage.layers import (
    WHOLE_INTERVALS,
    Layer,
    align_parts,
    compute_readings,
    merge_contents,
)
from splitcast.storage.migration import MAX_LEGACY_STAMP, find_legacy_stamp
from splitcast.storage.operations import LegacyFork
from splitcast.storage.stamps import (
    NO_STAMP,
    POST_BIT,
    Mask,
    StampedBlock,
    Stamps,
    compute_next_stamp,
    decode_chunk,
    encode_chunk,
)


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
    result = []
    for layer in layers:
        if layer.change_id or layer.period_s:
            result.append(layer)
        elif content := remove_saved_cells(layer.content, saved):
            result.append(replace(layer, content=content))
    return result


def shift_concurrent_cells(
    layers: list[Layer],
    saved_layers: list[Layer],
    fork: LegacyFork,
    saved_stamp: int,
    interval_s: int,
) -> list[Layer]:
    """Move the values of format 2 that a backup never had above its conflicting ones.

    Those have no time, so their stamps cannot show that they are later. A backup that has replaced
    a value still has it, or a change of that reading, until the undo period ends.
    """
    if not find_legacy_stamp(layers):
        return layers
    stored = decode_chunk(compute_readings(layers, interval_s))
    masks = {
        key: (stamps != NO_STAMP) & (stamps <= min(saved_stamp, MAX_LEGACY_STAMP))
        for key, stamps in stored.stamps.items()
    }
    has_conflict = np.zeros_like(find_readings(stored))
    changed = [layer for layer in saved_layers if layer.change_id]
    blocks = (block for layer in changed for block in align_parts(layer, stored, interval_s))
    has_change = np.any([each != NO_STAMP for item in blocks for each in item.stamps.values()], 0)
    for layer in saved_layers:
        saved = decode_chunk(layer.content).align_cells(stored)
        own_layers = [item for item in layers if item.change_id == layer.change_id]
        own = merge_contents(own_layers, WHOLE_INTERVALS).align_cells(stored)
        for key, mask in masks.items():
            if layer.change_id:
                was_replaced = own.get_stamps(key) == stored.stamps[key]
            else:  # no reading is written before its own time
                times = np.maximum(saved.get_stamps(key) / 1e9, stored.timestamps[:, None])
                may_be_final = (times < fork.final_before) & (stored.stamps[key] < fork.stamp)
                was_replaced = has_change | may_be_final
            is_equal = (saved.get_values(key) == stored.values[key]) & (not layer.period_s)
            is_saved = saved.get_stamps(key) != NO_STAMP
            mask &= ~(is_saved & (was_replaced | is_equal))
            has_conflict |= is_saved
    kept = stored.select_cells({key: mask & has_conflict for key, mask in masks.items()})
    offset, shifted = compute_next_stamp(saved_stamp, 0), []
    for layer in layers:
        block = decode_chunk(layer.content)
        aligned = kept.align_cells(block, interval_s)
        for key, stamps in block.stamps.items():
            is_legacy = (stamps != NO_STAMP) & (stamps < MAX_LEGACY_STAMP)
            stamps[is_legacy & (aligned.get_stamps(key) != NO_STAMP)] += offset
        content = encode_chunk(block, layer.content.imported)
        shifted.append(replace(layer, content=content or layer.content))
    return shifted


def select_restored_cells(
    saved_layers: Sequence[Layer], layers: Sequence[Layer], current: Chunk | None, interval_s: int
) -> tuple[Chunk | None, int]:
    """Return a backup's values that `current` lacks, unless later posts have replaced them.

    Also return the number of readings that such posts have replaced.
    """
    if (readings := compute_readings(saved_layers, interval_s)) is None:
        return None, 0
    saved = decode_chunk(readings)
    stored = decode_chunk(current).align_cells(saved)
    masks, is_kept = {}, np.zeros_like(find_readings(saved))
    for quantity, values in saved.values.items():
        stamps = stored.get_stamps(quantity)
        # A retry that adds a part changes the sum, and not its stamp.
        is_later_post = (stamps >= saved.stamps[quantity]) & (stamps & POST_BIT != 0)
        is_later_post &= _find_new_posts(layers, saved_layers, saved, quantity, interval_s)
        is_different = np.isfinite(values) & (values != stored.get_values(quantity))
        masks[quantity] = is_different & ~is_later_post
        is_kept |= is_different & is_later_post
    return encode_chunk(saved.select_cells(masks), readings.imported), int(is_kept.sum())


def _find_new_posts(
    layers: Sequence[Layer],
    saved_layers: Sequence[Layer],
    axes: StampedBlock,
    quantity: Quantity,
    interval_s: int,
) -> Mask:
    """Return whether `layers` have a posted value or part that `saved_layers` lack."""

    def get_stamps(layer: Layer) -> Stamps:  # [part, time, detector]
        return np.array(
            [each.get_stamps(quantity) for each in align_parts(layer, axes, interval_s)]
        )

    saved = [(layer.period_s, get_stamps(layer) | POST_BIT) for layer in saved_layers]
    has_post = np.zeros_like(find_readings(axes))
    for layer in (item for item in layers if not item.is_undone and item.period_s >= 0):
        stamps = get_stamps(layer)
        is_new = (stamps != NO_STAMP) & (stamps & POST_BIT != 0)
        for period_s, saved_stamps in saved:
            if period_s == layer.period_s:
                is_new &= stamps != saved_stamps
        has_post |= is_new.any(axis=0)
    return has_post
