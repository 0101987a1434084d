"""What a site's earlier requests show about rows in the repeated daylight-saving hour."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from splitcast.history.time_grid import HOUR_S
from splitcast.ingest.samples import Samples

MIN_LATE_DELAY_S = HOUR_S - 60  # from this delay on, a row of the first pass is live in the second
MAX_LATE_DELAY_S = 2 * HOUR_S  # rows that are later still are live in neither pass
MAX_HISTORY_AGE_S = 2 * HOUR_S  # from a detector's newest row to an ambiguous one


class FeedHistory:
    """The order of the rows, and the delay of each detector. Hold RecentRows.lock to record."""

    def __init__(self) -> None:
        self._directions: frozenset[int] = frozenset()
        self._detector_ids: Sequence[str] | None = None
        self._newest_rows = np.zeros((2, 0), np.int64)  # [end and delay at arrival; detector]

    def record_samples(
        self, samples: Samples, detector_ids: Sequence[str], direction: int, now: float
    ) -> None:
        """Remember accepted `samples`. Their whole span counts for each of their detectors."""
        self._directions |= {(direction > 0) - (direction < 0)}
        if detector_ids != self._detector_ids:
            self._newest_rows = np.zeros((2, len(detector_ids)), np.int64)
            self._detector_ids = detector_ids
        end = int((samples["timestamp"] + samples["period_s"]).max())
        (ends, delays_s), detectors = self._newest_rows, samples["detector"]
        detectors = detectors[ends[detectors] < end]
        ends[detectors], delays_s[detectors] = end, now - end

    def get_direction(self) -> int:
        """Return 1 if all requests were oldest first, -1 if all were newest first, or else 0."""
        return sum(self._directions)

    def find_late_rows(self, samples: Samples, detector_ids: Sequence[str]) -> NDArray[np.bool_]:
        """Return whether the previous rows of each sample's detector arrived an hour late."""
        if detector_ids != self._detector_ids:
            return np.zeros(len(samples), np.bool_)
        ends, delays_s = self._newest_rows[:, samples["detector"]]
        is_recent = samples["timestamp"] - ends <= MAX_HISTORY_AGE_S
        return np.asarray(
            is_recent & (delays_s >= MIN_LATE_DELAY_S) & (delays_s < MAX_LATE_DELAY_S)
        )
