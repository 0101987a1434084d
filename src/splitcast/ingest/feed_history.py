"""What a site's earlier requests show about rows in the repeated daylight-saving hour."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from splitcast.history.time_grid import HOUR_S
from splitcast.ingest.daylight_saving import MAX_LIVE_DELAY_S
from splitcast.ingest.samples import Samples

MIN_LATE_DELAY_S = HOUR_S - 60  # from this delay on, a row of the first pass is live in the second
MAX_LATE_DELAY_S = 2 * HOUR_S  # rows that are later still are live in neither pass
MAX_HISTORY_AGE_S = 2 * HOUR_S  # from a detector's newest row to an ambiguous one
MIN_LATE_REQUEST_COUNT = 2  # in sequence; a single one may be a retry after an outage
MIN_NEWEST_FIRST_COUNT = 2  # live requests in sequence; a single one may be a manual upload


class FeedHistory:
    """The order and the delay of each detector's rows. Hold RecentRows.lock to record."""

    def __init__(self) -> None:
        self._detector_ids: Sequence[str] | None = None
        # [end of the newest row, late requests in sequence, order; detector]. The order is 1
        # after an oldest-first request, and -N after N live newest-first requests.
        self._states = np.zeros((3, 0), np.int64)

    def record_samples(
        self, samples: Samples, detector_ids: Sequence[str], direction: int, now: float
    ) -> None:
        """Remember accepted `samples`, which are oldest first if `direction` is positive."""
        if detector_ids != self._detector_ids:
            self._states = np.zeros((3, len(detector_ids)), np.int64)
            self._detector_ids = detector_ids
        ends, late_counts, directions = self._states
        previous_ends = ends.copy()
        np.maximum.at(ends, samples["detector"], samples["timestamp"] + samples["period_s"])
        detectors = np.flatnonzero(ends > previous_ends)
        delays_s = now - ends[detectors]
        is_late = (delays_s >= MIN_LATE_DELAY_S) & (delays_s < MAX_LATE_DELAY_S)
        late_counts[detectors] = (late_counts[detectors] + 1) * is_late
        if direction < 0:
            is_live = delays_s < MAX_LIVE_DELAY_S
            directions[detectors] = (np.minimum(directions[detectors], 0) - 1) * is_live
        else:
            directions[detectors] = direction > 0

    def classify_feeds(self, samples: Samples, detector_ids: Sequence[str]) -> NDArray[np.bool_]:
        """Return [an hour late, oldest first and newest first; sample], by earlier requests."""
        if detector_ids != self._detector_ids:
            return np.zeros((3, len(samples)), np.bool_)
        ends, late_counts, directions = self._states[:, samples["detector"]]
        is_recent = samples["timestamp"] - ends <= MAX_HISTORY_AGE_S
        orders = directions > 0, directions <= -MIN_NEWEST_FIRST_COUNT
        return np.asarray(is_recent & [late_counts >= MIN_LATE_REQUEST_COUNT, *orders])
