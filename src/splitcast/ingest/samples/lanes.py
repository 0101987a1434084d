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
from splitcast.ingest.samples.samples import QUANTITIES, Findings, Samples, get_keys
from splitcast.schema.time_grid import HOUR_S

NAME_SEPARATOR = "\0"
MAX_SERIES_COUNT = 1_000_000
MAX_LANE_AGE_S = HOUR_S  # for which a lane of an earlier input is required
INCOMPLETE_MESSAGE = "another lane or class of this detector has no valid row with {time}"
SINGLE_LANE_MESSAGE = (
    "no detector has two lanes in this input, so others may be missing; send all lanes together, "
    "state lane_count in a mapping, or name no lane if each detector has only one"
)

LaneTimes = dict[int, dict[str, int]]  # by detector and lane, the timestamp of its last record


class Lanes:
    """The series of one input.

    A reading needs every lane that has a row for its time. Unless the detector has a stated count
    or `is_absent_zero`, it also needs the detector's other lanes in this input and in `lane_times`.
    """

    def __init__(
        self,
        detectors: DetectorIndex,
        field_count: int,
        lane_times: LaneTimes | None,
        is_absent_zero: bool = False,
    ) -> None:
        """The first `field_count` parts of a lane's name are from the input.

        `lane_times` is shared with the earlier and later inputs of a pulled source.
        """
        self._field_count, self._lane_times = field_count, {} if lane_times is None else lane_times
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
        is_unproven = np.zeros(len(sums), np.bool_)
        if not (self._is_absent_zero or self._has_several_lanes()):
            is_unproven = ~np.isin(sums["detector"], list(self.stated_counts))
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
        for mask, message in (
            (~is_complete, INCOMPLETE_MESSAGE),
            (is_complete & is_unproven, SINGLE_LANE_MESSAGE),
        ):
            findings.add_rejections(samples, mask.repeat(counts), "incomplete", message)
        is_complete &= ~is_unproven
        return sums[is_complete], int(counts[~is_complete].sum())

    def _has_several_lanes(self) -> bool:
        """Return whether each field varies within a detector, unlike in a document per lane."""
        first_names: dict[int, list[str]] = {}
        constant_fields = set(range(self._field_count))
        for detector, name in self._series:
            fields = name.split(NAME_SEPARATOR)
            first_fields = first_names.setdefault(detector, fields)
            constant_fields = {x for x in constant_fields if fields[x:][:1] == first_fields[x:][:1]}
            if not constant_fields:
                return True
        return False

    def _count_required_lanes(
        self, sums: Samples, unchecked_keys: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        detectors = self.list_detectors()
        times, series = np.divmod(np.unique(unchecked_keys), 1 << 24)
        keys, row_counts = np.unique(times << 24 | detectors[series], return_counts=True)
        row_counts = row_counts[keys.searchsorted(get_keys(sums))]
        if self._is_absent_zero:
            return np.asarray(row_counts)
        timestamps = dict(zip(sums["detector"].tolist(), sums["timestamp"].tolist(), strict=True))
        counts = np.zeros(detectors.max() + 1, np.int64)
        counts[list(timestamps)] = self._update_lane_times(timestamps)
        counts[list(self.stated_counts)] = list(self.stated_counts.values())
        return np.asarray(np.maximum(counts[sums["detector"]], row_counts))

    def _update_lane_times(self, timestamps: dict[int, int]) -> list[int]:
        """Record the lanes of each detector in `timestamps`, and return its recent lane count."""
        for detector, timestamp in timestamps.items():
            self._lane_times[detector] = {
                name: last_timestamp
                for name, last_timestamp in self._lane_times.get(detector, {}).items()
                if abs(timestamp - last_timestamp) <= MAX_LANE_AGE_S
            }
        for detector, name in self._series:
            if detector in timestamps:
                self._lane_times[detector][name] = timestamps[detector]
        return [len(self._lane_times[detector]) for detector in timestamps]
