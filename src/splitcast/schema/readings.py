"""The in-memory form of readings that every layer exchanges."""

from collections.abc import Container
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from splitcast.schema.quantities import Quantity


@dataclass(frozen=True, slots=True)
class ReadingBlock:
    timestamps: NDArray[np.int64]  # [time] interval starts in Unix seconds, ascending, may skip
    detector_ids: tuple[str, ...]
    values: dict[Quantity, NDArray[np.float32]]  # each [time, detector]; NaN is missing


@dataclass(frozen=True, slots=True)
class ReadingParts:
    """Readings that are finer than the region's interval, which `period_s` divides."""

    period_s: int
    block: ReadingBlock  # its timestamps are the starts of the parts


def select_detectors(block: ReadingBlock, detector_ids: Container[str]) -> ReadingBlock:
    columns = [index for index, key in enumerate(block.detector_ids) if key in detector_ids]
    values = {quantity: array[:, columns] for quantity, array in block.values.items()}
    return ReadingBlock(
        block.timestamps, tuple(block.detector_ids[index] for index in columns), values
    )


def sum_parts(parts: ReadingParts, interval_s: int) -> ReadingBlock:
    """Return a row per interval that has a part. A value is NaN unless all of its parts are there.

    Flow is a sum, occupancy a mean, and speed a mean weighted by flow.
    """
    block, part_count = parts.block, interval_s // parts.period_s
    timestamps, starts = np.unique(block.timestamps // interval_s * interval_s, return_index=True)
    values = {}
    for quantity, array in block.values.items():
        is_present = is_covered = ~np.isnan(array)
        weights = is_present.astype(np.float64)
        if quantity == "speed" and (flow := block.values.get("flow")) is not None:
            is_covered = is_present | ~np.isnan(flow)  # a part without vehicles has no speed
            weights *= np.nan_to_num(flow) + 1e-12  # keeps a speed that is given with a flow of 0
        totals = np.add.reduceat(np.nan_to_num(array) * weights, starts)
        if quantity != "flow":
            with np.errstate(invalid="ignore"):
                totals /= np.add.reduceat(weights, starts)
        is_complete = np.add.reduceat(is_covered, starts, dtype=np.int32) == part_count
        values[quantity] = np.where(is_complete, totals, np.nan).astype(np.float32)
    return ReadingBlock(timestamps, block.detector_ids, values)


def resolve_aliases(block: ReadingBlock, aliases: dict[str, str]) -> ReadingBlock:
    """Merge the column of each alias into that of its id, whose values are the newer ones."""
    if not aliases or aliases.keys().isdisjoint(block.detector_ids):
        return block
    names = [aliases.get(key, key) for key in block.detector_ids]
    indexes = {name: index for index, name in enumerate(dict.fromkeys(names))}
    columns = np.array([indexes[name] for name in names])
    is_alias = np.array([key in aliases for key in block.detector_ids])
    values = {}
    for quantity, array in block.values.items():
        layers = np.full((2, len(array), len(indexes)), np.nan, np.float32)
        layers[is_alias.astype(np.intp), :, columns] = array.T
        values[quantity] = np.where(np.isnan(layers[0]), layers[1], layers[0])
    return ReadingBlock(block.timestamps, tuple(indexes), values)
