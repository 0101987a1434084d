"""The number of lanes that earlier inputs of a source have had for each detector."""

import numpy as np
from numpy.typing import NDArray

# A lane that is absent for longer counts as removed. Until then, its detector has no reading.
MAX_ABSENCE_S = 3600
TIME_FIELDS = "first_time", "last_time", "gap_start", "gap_end"
HISTORY_TYPE = np.dtype([("lane_count", "<i4"), *((name, "<i8") for name in TIME_FIELDS)])


class LaneHistory:
    """`entries` has, by detector index, the span of readings that had `lane_count` lanes.

    The count is unknown in the last gap of that span, whose readings may yet come as a backlog.
    """

    def __init__(self, detector_count: int) -> None:
        self.entries = np.zeros(detector_count, HISTORY_TYPE)

    def get_min_counts(
        self, detectors: NDArray[np.int32], times: NDArray[np.int64]
    ) -> NDArray[np.int32]:
        """Return the number of lanes that each reading needs, or 0 if that is unknown."""
        entries = self.entries[detectors]
        is_known = entries["first_time"] <= times
        is_known &= times <= entries["last_time"] + MAX_ABSENCE_S
        is_known &= (times <= entries["gap_start"]) | (entries["gap_end"] <= times)
        return np.asarray(entries["lane_count"] * is_known, np.int32)

    def record_readings(
        self, detectors: NDArray[np.int32], times: NDArray[np.int64], lane_counts: NDArray[np.intp]
    ) -> None:
        """The readings are complete, and those of one detector have the same lane count."""
        detectors, indexes, groups = np.unique(detectors, return_index=True, return_inverse=True)
        old, new = self.entries[detectors], np.zeros(len(detectors), HISTORY_TYPE)
        new["lane_count"], new["first_time"] = lane_counts[indexes], times[indexes]
        np.minimum.at(new["first_time"], groups, times)
        np.maximum.at(new["last_time"], groups, times)
        is_same = old["lane_count"] == new["lane_count"]
        has_gap = new["first_time"] > old["last_time"] + MAX_ABSENCE_S
        gap_starts = np.where(has_gap, old["last_time"] + MAX_ABSENCE_S, old["gap_start"])
        new["gap_start"] = gap_starts * is_same
        new["gap_end"] = np.where(has_gap, new["first_time"], old["gap_end"]) * is_same
        new["first_time"][is_same] = np.minimum(old["first_time"], new["first_time"])[is_same]
        is_current = new["last_time"] >= old["last_time"]
        self.entries[detectors[is_current]] = new[is_current]
