"""Finds the values of a change that later writes have repeated, and what the change replaced.

An undo alone leaves such a value, since the later write has it too. Whether that write confirmed
the value or copied a mistake is the operator's decision.
"""

from collections.abc import Collection, Sequence

import numpy as np
from msgspec.structs import replace

from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.chunks import Chunk
from splitcast.storage.readings.layers import (
    Layer,
    align_parts,
    combine_layers,
    compute_readings,
    mark_layers,
    merge_contents,
)
from splitcast.storage.readings.selection import Masks, select_cells, select_layers
from splitcast.storage.readings.stamps import (
    NO_STAMP,
    POST_BIT,
    StampedBlock,
    decode_chunk,
    encode_chunk,
    find_newest_stamp,
    list_stamps,
    merge_newest,
)


def select_covered_cells(
    older: Sequence[Layer], newer: Sequence[Layer], changes: Sequence[Layer], interval_s: int
) -> list[Layer]:
    """Return the cells of `older` that `newer` replaces, and that precede a write of `changes`.

    A merge of the two discards them, but `find_replaced_values` needs them.
    """
    covered = []
    for layer in {item.period_s: item for item in older if changes and item.period_s >= 0}.values():
        new = merge_contents(newer, layer.period_s)
        if not new.values:
            continue
        old = merge_contents(older, layer.period_s).align_cells(new)
        masks = {
            key: (stamps != NO_STAMP) & (stamps < new.get_stamps(key))
            for key, stamps in old.stamps.items()
        }
        if any(mask.any() for mask in masks.values()):
            limits = _find_newest_stamps(changes, mark_layers(newer, interval_s), interval_s)
            limits = limits.align_cells(new, interval_s)
            for key, mask in masks.items():
                is_part = layer.period_s > 0  # its flow is a weight of the speed too
                limit = limits.compute_newest_stamps() if is_part else limits.get_stamps(key)
                mask &= old.stamps[key] <= limit
            covered += select_cells(layer, old, masks)
    if wholes := [layer for layer in covered if not layer.period_s]:
        # A whole value is compared with the parts as of its stamp, which a merge discards with it.
        parts = [layer for layer in (*older, *newer) if layer.period_s > 0]
        parts = _select_cells_until(parts, decode_chunk(wholes[0].content), True, interval_s)
        covered += combine_layers(parts, interval_s, wholes)
    return covered


def find_replaced_values(
    layers: Sequence[Layer], change_ids: Collection[str], interval_s: int
) -> Chunk | None:
    """Return what `change_ids` have replaced, in the cells that keep their value without them.

    Several of them may have written one cell, so each round goes back by one write in every cell.
    """
    own = [replace(item, is_undone=False) for item in layers if item.change_id in change_ids]
    others = [item for item in layers if item.change_id not in change_ids and not item.is_undone]
    if not (own and others):
        return None
    oldest = min(list_stamps(item.content).min() for item in own)
    if all(find_newest_stamp(item.content) <= oldest for item in others):
        return None
    axes = mark_layers(_merge_periods(own), interval_s)

    def compute_values(selected: list[Layer]) -> StampedBlock:
        return decode_chunk(compute_readings(selected, interval_s)).align_cells(axes)

    current = compute_values(others)
    result = StampedBlock(axes.timestamps, axes.detector_ids, dict(current.values), current.stamps)
    while own:
        limits = _find_newest_stamps(own, axes, interval_s)
        others = _select_cells_until(others, limits, True, interval_s)
        before, after = compute_values(others), compute_values(others + own)
        for key in result.values.keys() & before.values.keys():
            is_repeated = result.values[key] == after.get_values(key)
            is_repeated &= ~np.isnan(before.values[key])  # an added reading replaced nothing
            result.values[key] = np.where(is_repeated, before.values[key], result.values[key])
        own = _select_cells_until(own, limits, False, interval_s)
    masks = {key: np.abs(result.values[key] - each) > 0 for key, each in current.values.items()}
    return encode_chunk(result.select_cells(masks))


def _find_newest_stamps(
    layers: Sequence[Layer], axes: ReadingBlock, interval_s: int
) -> StampedBlock:
    """Return, on `axes`, the newest stamp among each interval's whole values and parts."""
    result = StampedBlock(axes.timestamps, axes.detector_ids, {}, {})
    for layer in _merge_periods(layers):
        for block in align_parts(layer, axes, interval_s):
            for key, stamps in block.stamps.items():
                result.values[key] = result.get_values(key)
                result.stamps[key] = np.maximum(result.get_stamps(key), stamps)
    return result


def _merge_periods(layers: Sequence[Layer]) -> list[Layer]:
    """Return one layer per period, so that thousands are not each aligned to a whole chunk."""
    return [
        Layer("", merge_newest([x.content for x in layers if x.period_s == key]), period_s=key)
        for key in sorted({layer.period_s for layer in layers})
    ]


def _select_cells_until(
    layers: Sequence[Layer], limits: StampedBlock, is_inclusive: bool, interval_s: int
) -> list[Layer]:
    """Keep the stamps up to `limits`. A cell without a limit has that of its reading."""

    def compute_masks(block: StampedBlock, _: int) -> Masks:
        aligned, masks = limits.align_cells(block, interval_s), {}
        newest = aligned.compute_newest_stamps()
        for key, stamps in block.stamps.items():
            limit = aligned.get_stamps(key)
            # Release 0.6.0 may have set POST_BIT in only some cells of one write.
            limit = np.where(limit == NO_STAMP, newest, limit) | POST_BIT
            masks[key] = stamps <= limit if is_inclusive else stamps | POST_BIT < limit
        return masks

    return select_layers(layers, compute_masks)
