"""Sums the lanes or vehicle classes of a detector.

Until that sum, each lane is a **series** of its own, and `Samples["detector"]` is its index. So the
rules for times, duplicates and values apply to each lane, and a rejected lane is simply absent.
"""

import numpy as np
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import Column
from splitcast.ingest.samples.detector_index import UNKNOWN_DETECTOR, DetectorIndex
from splitcast.ingest.samples.samples import QUANTITIES, Findings, Samples, get_keys

MAX_SERIES_COUNT = 1_000_000
INCOMPLETE_MESSAGE = "another lane or class of this detector has no valid row with {time}"


class Lanes:
    """The series of one input. A reading needs every lane that its detector has in that input."""

    def __init__(self, detectors: DetectorIndex, is_absent_zero: bool = False) -> None:
        """With `is_absent_zero`, it needs only the lanes that have a row for its time."""
        self.stated_counts: dict[int, int] = {}  # by detector, if the input states them
        self._detectors, self._is_absent_zero = detectors, is_absent_zero
        self._series: dict[tuple[int, str], int] = {}

    def __len__(self) -> int:
        return len(self._series)

    def index_series(self, detectors: Column, lanes: Column) -> NDArray[np.int32]:
        """Return the series of each row. Call it with the rejected rows too."""
        width, indexes = len(lanes.texts), list(map(self._detectors.get_index, detectors.texts))
        pairs = detectors.codes.astype(np.int64) * width + lanes.codes
        pairs, codes = np.unique(pairs, return_inverse=True)
        keys = [(indexes[pair // width], lanes.texts[pair % width]) for pair in pairs.tolist()]
        series = [
            key[0] if key[0] == UNKNOWN_DETECTOR else self._series.setdefault(key, len(self))
            for key in keys
        ]
        if len(self) > MAX_SERIES_COUNT:
            raise InputError(f"the input has more than {MAX_SERIES_COUNT:,} different lanes")
        return np.array(series, np.int32)[codes]

    def list_detectors(self) -> NDArray[np.int32]:
        """Return the detector of each series."""
        return np.array([detector for detector, _ in self._series], np.int32)

    def restore_detectors(self, samples: Samples) -> Samples:
        """Return a copy of `samples` with the index of each detector in place of its series."""
        samples = samples.copy()
        samples["detector"] = self.list_detectors()[samples["detector"]]
        return samples

    def sum_lanes(
        self, samples: Samples, unchecked_keys: NDArray[np.int64], findings: Findings
    ) -> tuple[Samples, int]:
        """Return a sample per detector and time, and the number of rows that are rejected.

        `samples` has one valid sample per series and time. `unchecked_keys` are the keys of all
        rows, including those with invalid values. Flow is summed, speed is weighted by flow, and
        occupancy is averaged.
        """
        samples = self.restore_detectors(samples)
        samples = samples.take(np.argsort(get_keys(samples), kind="stable"))
        _, starts, counts = np.unique(get_keys(samples), return_index=True, return_counts=True)
        sums: Samples = samples.take(starts)
        is_complete = counts == self._count_required_lanes(sums, unchecked_keys)
        is_complete &= np.maximum.reduceat(samples["period_s"], starts) == np.minimum.reduceat(
            samples["period_s"], starts
        )
        flows, speeds, occupancies = (samples[name].astype(np.float64) for name in QUANTITIES)
        sums["flow"] = np.add.reduceat(flows, starts)
        sums["occupancy"] = np.add.reduceat(occupancies, starts) / counts
        # A lane with a flow may lack a speed. Without any flow, every lane has the weight 1.
        has_flow = np.logical_or.reduceat(~np.isnan(flows), starts).repeat(counts)
        weights = np.where(has_flow, flows * ~np.isnan(speeds), 1)
        totals = np.add.reduceat(np.where(weights == 0, 0, weights * speeds), starts)
        with np.errstate(invalid="ignore"):
            sums["speed"] = totals / np.add.reduceat(weights, starts)
        is_complete &= ~np.isnan([sums[name] for name in QUANTITIES]).all(axis=0)
        is_rejected = ~is_complete.repeat(counts)
        findings.add_rejections(samples, is_rejected, "incomplete", INCOMPLETE_MESSAGE)
        return sums[is_complete], int(np.count_nonzero(is_rejected))

    def _count_required_lanes(
        self, sums: Samples, unchecked_keys: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        detectors = self.list_detectors()
        if self._is_absent_zero:
            times, series = np.divmod(np.unique(unchecked_keys), 1 << 24)
            keys, counts = np.unique(times << 24 | detectors[series], return_counts=True)
            return np.asarray(counts[keys.searchsorted(get_keys(sums))])
        counts = np.bincount(detectors)
        counts[list(self.stated_counts)] = list(self.stated_counts.values())
        return np.asarray(counts[sums["detector"]])
