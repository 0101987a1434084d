"""Turns valid samples into matrices with one reading per detector and time."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples.conflicts import build_conflict_error
from splitcast.ingest.samples.sample_set import SampleSet
from splitcast.ingest.samples.samples import QUANTITIES, Samples, get_keys
from splitcast.schema.readings import ReadingBlock

MAX_BLOCK_CELL_COUNT = 1 << 18

Cells = tuple[NDArray[np.intp], NDArray[np.intp]]  # the row and the column of each sample


class Duplicates:
    """Merges and counts the samples that repeat a detector and timestamp."""

    def __init__(self) -> None:
        self.count, self._example_rows = 0, ""

    def merge_samples(self, samples: Samples) -> Samples:
        """Sort by time, and keep one sample per detector and timestamp.

        It gets the last value given for each quantity, as if the rows were sent one by one.
        """
        keys = get_keys(samples)
        if not np.count_nonzero(keys[1:] <= keys[:-1]):
            return samples
        order = np.argsort(keys, kind="stable")
        samples, is_repeated = samples.take(order), np.diff(keys[order]) == 0
        if not is_repeated.any():
            return samples
        if not self.count:
            self._example_rows = "{} and {}".format(*samples["row"][is_repeated.argmax() :][:2])
        self.count += int(np.count_nonzero(is_repeated))
        starts = np.flatnonzero(np.append(True, ~is_repeated))
        merged: Samples = samples.take(np.append(starts[1:], len(samples)) - 1)
        for quantity in QUANTITIES:
            positions = np.where(np.isnan(samples[quantity]), 0, np.arange(len(samples)))
            last_positions = np.maximum(np.maximum.reduceat(positions, starts), starts)
            merged[quantity] = samples[quantity][last_positions]
        return merged

    def check_conflicts(self, sample_set: SampleSet) -> None:
        """Raise InputError if a column such as `lane` shows that even equal rows are distinct."""
        findings = sample_set.findings
        count = self.count + findings.rejection_counts["conflict"]
        if count and findings.subdivision_column:
            rows = [item.row for item in findings.rejections if item.cause == "conflict"]
            example_rows = self._example_rows or "{} and {}".format(*rows)
            raise build_conflict_error(sample_set, count, example_rows)


def build_blocks(
    samples: Samples, detector_ids: Sequence[str], interval_s: int, period_s: int
) -> Iterator[tuple[Samples, ReadingBlock, Cells]]:
    """Yield sorted `samples` in matrices of bounded size, none of which splits an interval."""
    is_present = np.bincount(samples["detector"]) > 0
    present_ids = tuple(map(detector_ids.__getitem__, is_present.nonzero()[0].tolist()))
    columns, times = (is_present.cumsum() - 1)[samples["detector"]], samples["timestamp"]
    is_new_row = np.ones(len(times), np.bool_)
    is_new_row[1:] = times[1:] != times[:-1]
    timestamps, rows = times[is_new_row], is_new_row.cumsum() - 1
    row_limit = max(1, MAX_BLOCK_CELL_COUNT // len(present_ids) // max(1, period_s // interval_s))
    first_rows = timestamps.searchsorted(timestamps[::row_limit] // interval_s * interval_s)
    for first_row, end_row in pairwise([*dict.fromkeys(first_rows.tolist()), len(timestamps)]):
        span = slice(*rows.searchsorted([first_row, end_row]))
        cells, values = (rows[span] - first_row, columns[span]), {}
        for quantity in QUANTITIES:
            if np.count_nonzero(np.isnan(array := samples[quantity][span])) < len(array):
                values[quantity] = np.full(
                    (end_row - first_row, len(present_ids)), np.nan, np.float32
                )
                values[quantity][cells] = array
        yield samples[span], ReadingBlock(timestamps[first_row:end_row], present_ids, values), cells


def spread_block(block: ReadingBlock, period_s: int, interval_s: int) -> ReadingBlock:
    """Divide readings that cover `period_s` evenly among their intervals."""
    offsets = np.arange(0, period_s, interval_s)
    values = {
        quantity: array.repeat(len(offsets), axis=0) for quantity, array in block.values.items()
    }
    if "flow" in values:
        values["flow"] /= len(offsets)
    return ReadingBlock((block.timestamps[:, None] + offsets).ravel(), block.detector_ids, values)


def remove_empty_cells(block: ReadingBlock) -> ReadingBlock:
    """Return `block` without the rows, detectors and quantities that have no value."""
    is_present = ~np.isnan(list(block.values.values()))
    rows, columns = (np.flatnonzero(is_present.any(axis=(0, axis))) for axis in (2, 1))
    values = {
        quantity: array[np.ix_(rows, columns)]
        for (quantity, array), mask in zip(block.values.items(), is_present, strict=True)
        if mask.any()
    }
    return ReadingBlock(
        block.timestamps[rows], tuple(block.detector_ids[index] for index in columns), values
    )
