"""Sums of the stored parts of intervals, which any later request may complete or correct."""

from collections.abc import Sequence

import numpy as np

from splitcast.schema.quantities import Quantity
from splitcast.schema.readings import ReadingBlock, ReadingParts, sum_parts
from splitcast.storage.readings.chunks import Chunk, find_readings
from splitcast.storage.readings.stamps import (
    NO_STAMP,
    POST_BIT,
    StampedBlock,
    Stamps,
    decode_chunk,
    encode_chunk,
)


def sum_valid_parts(
    parts: StampedBlock, period_s: int, interval_s: int, barriers: StampedBlock
) -> tuple[StampedBlock, StampedBlock]:
    """Sum the parts that are not older than their cell of `barriers`.

    Return the sums twice: with the stamp of their newest part, and with that of their oldest.
    """
    barriers = barriers.align_cells(parts, interval_s)
    timestamps, starts = np.unique(parts.timestamps // interval_s * interval_s, return_index=True)
    sums = StampedBlock(timestamps, parts.detector_ids, {}, {})
    oldest = StampedBlock(timestamps, parts.detector_ids, sums.values, {})
    for quantity in parts.values:
        minimum = barriers.get_stamps(quantity)
        valid = parts.select_cells(
            {key: parts.stamps[key] >= minimum for key in _list_inputs(parts, quantity)}
        )
        values = sum_parts(ReadingParts(period_s, valid), interval_s).values[quantity]
        stamps = np.maximum.reduce(list(valid.stamps.values()))
        sums.values[quantity] = values
        for block, extreme in ((sums, np.maximum), (oldest, np.minimum)):
            reduced = extreme.reduceat(stamps, starts)
            block.stamps[quantity] = np.where(np.isnan(values), NO_STAMP, reduced)
    return sums, oldest


def find_corrections(
    versions: Sequence[StampedBlock],
    period_s: int,
    interval_s: int,
    wholes: StampedBlock,
    barriers: StampedBlock,
) -> StampedBlock:
    """Return the cells of `wholes` that differ from a complete sum of the parts as of their stamp.

    `versions` are the contents of all layers of period_s, on the same axes.
    """
    axes, masks = versions[0], {}
    for quantity, limits in wholes.align_cells(axes, interval_s).stamps.items():
        parts = StampedBlock(axes.timestamps, axes.detector_ids, {}, {})
        minimum = barriers.align_cells(axes, interval_s).get_stamps(quantity)
        for version in versions:
            for key in _list_inputs(version, quantity):
                stamps = version.stamps[key]
                is_newer = (parts.get_stamps(key) < stamps) & (stamps <= limits | POST_BIT)
                is_newer &= stamps >= minimum
                parts.values[key] = np.where(is_newer, version.values[key], parts.get_values(key))
                parts.stamps[key] = np.where(is_newer, stamps, parts.get_stamps(key))
        sums = sum_parts(ReadingParts(period_s, parts), interval_s)
        aligned = StampedBlock(sums.timestamps, sums.detector_ids, sums.values, {})
        differences = aligned.align_cells(wholes).get_values(quantity) - wholes.values[quantity]
        masks[quantity] = np.abs(differences) > 0
    return wholes.select_cells(masks)


def select_replaced_parts(
    contents: Sequence[Chunk], axes: ReadingBlock, wholes: Sequence[StampedBlock], interval_s: int
) -> list[Chunk]:
    """Return the parts that a merge of `contents` discards, and `find_corrections` needs.

    Those were the newest at the stamp of one of `wholes`. `axes` covers all of `contents`.
    """
    versions = [decode_chunk(content).align_cells(axes) for content in contents]
    limits: list[Stamps] = []
    replaced = [StampedBlock(axes.timestamps, axes.detector_ids, {}, {}) for _ in versions[1:]]
    for quantity in axes.values:
        stamps = np.array([each.get_stamps(quantity) for each in versions])
        if np.count_nonzero(stamps != NO_STAMP, axis=0).max() < 2:
            continue
        limits = limits or [
            each | POST_BIT
            for whole in wholes
            for each in whole.align_cells(axes, interval_s).stamps.values()
        ]
        order = np.argsort(-stamps, axis=0, kind="stable")
        stamps = np.take_along_axis(stamps, order, 0)
        values = np.take_along_axis(np.array([x.get_values(quantity) for x in versions]), order, 0)
        is_needed = np.zeros(stamps[1:].shape, np.bool_)
        for limit in limits:
            is_needed |= (stamps[1:] <= limit) & (limit < stamps[:-1])
        is_needed &= stamps[1:] != NO_STAMP
        order = np.argsort(~is_needed, axis=0, kind="stable")  # minimizes the number of chunks
        stamps = np.take_along_axis(np.where(is_needed, stamps[1:], NO_STAMP), order, 0)
        values = np.take_along_axis(np.where(is_needed, values[1:], np.float32(np.nan)), order, 0)
        for index, block in enumerate(replaced):
            block.values[quantity], block.stamps[quantity] = values[index], stamps[index]
    return list(filter(None, map(encode_chunk, reversed(replaced))))


def _list_inputs(parts: ReadingBlock, quantity: Quantity) -> list[Quantity]:
    return [key for key in parts.values if key == quantity or (key, quantity) == ("flow", "speed")]


def mark_intervals(block: ReadingBlock, interval_s: int) -> ReadingBlock:
    """Return whole intervals, with 0 for each quantity where `block` has any value in them."""
    timestamps, starts = np.unique(block.timestamps // interval_s * interval_s, return_index=True)
    is_marked = np.logical_or.reduceat(find_readings(block), starts)
    marks = np.where(is_marked, np.float32(0), np.float32(np.nan))
    return ReadingBlock(timestamps, block.detector_ids, dict.fromkeys(block.values, marks))
