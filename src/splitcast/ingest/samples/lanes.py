"""Sums the lanes or vehicle classes of a detector.

Until that sum, each lane is a **series** of its own, and `Samples["detector"]` is its index. So the
rules for times, duplicates and values apply to each lane, and a rejected lane is simply absent.
A lane's name joins the texts of its columns or expressions by NAME_SEPARATOR.
"""

import numpy as np
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import Column
from splitcast.ingest.samples.detector_index import UNKNOWN_DETECTOR, DetectorIndex
from splitcast.ingest.samples.lane_history import MAX_ABSENCE_S, LaneHistory
from splitcast.ingest.samples.samples import QUANTITIES, Findings, Samples, get_keys
from splitcast.schema.quantities import Quantity

NAME_SEPARATOR = "\0"
MAX_SERIES_COUNT = 1_000_000
INCOMPLETE_MESSAGE = "another lane or class of this detector has no valid row with {time}"
OMITTED_MESSAGE = (
    "the input with {time} lacks a lane or class that this detector had in an earlier one; it "
    f"counts as removed after {MAX_ABSENCE_S // 60} minutes, or at once if lane_count is a number"
)
SURPLUS_MESSAGE = (
    "this detector has more lanes or classes with {time} than lane_count states; correct "
    "lane_count, or leave out the rows of totals"
)


class Lanes:
    """The series of one input. A reading needs one valid row of each of its detector's lanes.

    An input cannot show that it lacks a lane, so the source states `lane_count`: a number, or that
    each input has all lanes of its detectors.
    """

    def __init__(
        self, detectors: DetectorIndex, lane_count: int | None, is_absent_zero: bool = False
    ) -> None:
        """If `lane_count` is None, the input has all lanes, or states them by `require_count`."""
        self._detectors, self._is_absent_zero = detectors, is_absent_zero
        self._lane_count = lane_count
        self._stated_counts: dict[int, int] = {}  # by detector
        self._unplaced_lanes, self._unusable_keys = set[tuple[int, str]](), set[int]()
        self._series: dict[tuple[int, str], int] = {}
        self._unreadable_speed_keys = np.zeros(0, np.int64)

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

    def require_count(self, detector: int, lane_count: int) -> None:
        """If the records of a detector state different counts, the largest applies to all."""
        self._stated_counts[detector] = max(lane_count, self._stated_counts.get(detector, 0))

    def record_unusable_row(self, detector: int, start: int) -> None:
        """Make the reading of `detector` at `start` incomplete."""
        self._unusable_keys.add(start << 24 | detector)

    def record_unplaced_row(self, detector: int, lane: str) -> None:
        """Its time is unknown, so make each reading of `detector` that lacks `lane` incomplete."""
        self._unplaced_lanes.add((detector, lane))

    def list_detectors(self) -> NDArray[np.int32]:
        """Return the detector of each series."""
        return np.array([detector for detector, _ in self._series], np.int32)

    def restore_detectors(self, samples: Samples) -> Samples:
        """Return a copy of `samples` with the index of each detector in place of its series."""
        samples = samples.copy()
        samples["detector"] = self.list_detectors()[samples["detector"]]
        return samples

    def record_unreadable_speeds(self, samples: Samples) -> None:
        """Make the next `sum_lanes` omit the speed of a reading if that of a lane is no number.

        The other lanes would give a wrong mean, as when only those without a decimal mark count.
        """
        is_unreadable = np.isinf(samples["speed"]) & (samples["flow"] != 0)
        self._unreadable_speed_keys = get_keys(self.restore_detectors(samples[is_unreadable]))

    def sum_lanes(
        self,
        samples: Samples,
        unchecked_keys: NDArray[np.int64],
        findings: Findings,
        target: Quantity,
        history: LaneHistory | None = None,
    ) -> tuple[Samples, int]:
        """Return a sample per detector and time, and the number of rows that are rejected.

        `samples` has one valid sample per series and time. `unchecked_keys` are the keys of all
        rows, including those with invalid values. Flow is summed, speed is weighted by flow, and
        occupancy is averaged. A reading of `target` also needs as many lanes as `history` has for
        it. Another quantity may come in inputs of its own, from fewer lanes.
        """
        lane_times = [
            (key[0], samples["timestamp"][samples["detector"] == self._series.get(key, -1)])
            for key in self._unplaced_lanes
        ]
        samples = self.restore_detectors(samples)
        samples = samples.take(np.argsort(get_keys(samples), kind="stable"))
        _, starts, counts = np.unique(get_keys(samples), return_index=True, return_counts=True)
        sums: Samples = samples.take(starts)
        row_counts = self._count_rows(sums, unchecked_keys)
        lane_counts = row_counts if self._is_absent_zero else self._count_lanes()[sums["detector"]]
        has_surplus = row_counts > lane_counts
        is_complete = (counts == lane_counts) & ~has_surplus
        is_complete &= np.maximum.reduceat(samples["period_s"], starts) == np.minimum.reduceat(
            samples["period_s"], starts
        )
        if self._unusable_keys:
            is_complete &= ~np.isin(get_keys(sums), list(self._unusable_keys))
        for detector, times in lane_times:
            is_complete &= (sums["detector"] != detector) | np.isin(sums["timestamp"], times)
        flows, speeds, occupancies = (samples[name].astype(np.float64) for name in QUANTITIES)
        sums["flow"] = np.add.reduceat(flows, starts)
        sums["occupancy"] = np.add.reduceat(occupancies, starts) / counts
        # A lane with a flow may lack a speed. Without any flow, every lane has the weight 1.
        has_flow = np.logical_or.reduceat(~np.isnan(flows), starts).repeat(counts)
        weights = np.where(has_flow, flows * ~np.isnan(speeds), 1)
        totals = np.add.reduceat(np.where(weights == 0, 0, weights * speeds), starts)
        with np.errstate(invalid="ignore"):
            sums["speed"] = totals / np.add.reduceat(weights, starts)
        sums["speed"][np.isin(get_keys(sums), self._unreadable_speed_keys)] = np.nan
        is_complete &= ~np.isnan([sums[name] for name in QUANTITIES]).all(axis=0)
        is_omitted = np.zeros_like(is_complete)
        if history and not self._is_absent_zero:
            has_target = is_complete & ~np.isnan(sums[target])
            stated = sums[has_target]
            history.forget_corrected_spans(
                stated["detector"], stated["timestamp"], counts[has_target]
            )
            min_counts = history.get_min_counts(sums["detector"], sums["timestamp"])
            is_omitted = has_target & (counts < min_counts)
            is_complete &= ~is_omitted
            complete = sums[is_recorded := has_target & ~is_omitted]
            history.record_readings(
                complete["detector"], complete["timestamp"], counts[is_recorded]
            )
        for mask, message in (
            (~is_complete & ~has_surplus & ~is_omitted, INCOMPLETE_MESSAGE),
            (is_omitted, OMITTED_MESSAGE),
            (has_surplus, SURPLUS_MESSAGE),
        ):
            findings.add_rejections(samples, mask.repeat(counts), "incomplete", message)
        return sums[is_complete], int(counts[~is_complete].sum())

    def _count_rows(self, sums: Samples, unchecked_keys: NDArray[np.int64]) -> NDArray[np.intp]:
        """Return how many lanes have a row, valid or not, for each of `sums`."""
        times, series = np.divmod(np.unique(unchecked_keys), 1 << 24)
        keys, counts = np.unique(times << 24 | self.list_detectors()[series], return_counts=True)
        return np.asarray(counts[keys.searchsorted(get_keys(sums))])

    def _count_lanes(self) -> NDArray[np.intp]:
        """Return the number of lanes of each detector."""
        counts = np.bincount(self.list_detectors())
        if self._lane_count:
            counts[:] = self._lane_count
        counts[list(self._stated_counts)] = list(self._stated_counts.values())
        return counts
