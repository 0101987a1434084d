"""Sums of the stored parts of intervals, which any later request may complete or correct."""

import numpy as np

from splitcast.region.manifest import Quantity
from splitcast.region.readings import ReadingBlock, ReadingParts, sum_parts
from splitcast.storage.chunks import find_readings
from splitcast.storage.stamps import NO_STAMP, StampedBlock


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
        inputs: list[Quantity] = [quantity, "flow"] if quantity == "speed" else [quantity]
        minimum = barriers.get_stamps(quantity)
        valid = parts.select_cells(
            {key: parts.stamps[key] >= minimum for key in inputs if key in parts.stamps}
        )
        values = sum_parts(ReadingParts(period_s, valid), interval_s).values[quantity]
        stamps = np.maximum.reduce(list(valid.stamps.values()))
        sums.values[quantity] = values
        for block, extreme in ((sums, np.maximum), (oldest, np.minimum)):
            reduced = extreme.reduceat(stamps, starts)
            block.stamps[quantity] = np.where(np.isnan(values), NO_STAMP, reduced)
    return sums, oldest


def mark_intervals(block: ReadingBlock, interval_s: int) -> ReadingBlock:
    """Return whole intervals, with 0 for each quantity where `block` has any value in them."""
    timestamps, starts = np.unique(block.timestamps // interval_s * interval_s, return_index=True)
    is_marked = np.logical_or.reduceat(find_readings(block), starts)
    marks = np.where(is_marked, np.float32(0), np.float32(np.nan))
    return ReadingBlock(timestamps, block.detector_ids, dict.fromkeys(block.values, marks))
