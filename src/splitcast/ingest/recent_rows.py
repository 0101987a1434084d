"""Detects a feed that sends the parts of an interval in separate requests, and states no period.

Only misaligned rows are evidence. Long gaps are none, since a replica receives only some requests.
"""

import threading
from collections import Counter
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.coarse_spans import MIN_COARSE_ROW_COUNT
from splitcast.ingest.feed_history import FeedHistory
from splitcast.ingest.periods import MIN_FINE_GAP_COUNT, MIN_FINE_SAMPLE_SHARE
from splitcast.ingest.sample_set import SampleSet
from splitcast.ingest.samples import Samples
from splitcast.ingest.source import format_option

ROW_COUNT = 12  # remembered per detector


class RecentRows:
    """The newest timestamps of each detector. They only reject rows, and never change a value."""

    lock = threading.Lock()  # held during reject_other_periods, since posts may be concurrent

    def __init__(self) -> None:
        self._detector_ids: tuple[str, ...] = ()
        self._interval_s = 0
        self._timestamps = np.zeros((0, ROW_COUNT), np.int64)  # ascending; 0 is none
        self.feed_history = FeedHistory()

    def reject_other_periods(
        self, samples: Samples, is_whole: NDArray[np.bool_], sample_set: SampleSet, interval_s: int
    ) -> Samples:
        """Remember the rows, and reject those that pass for whole intervals but are none."""
        detector_ids = sample_set.context.detectors.known_ids
        if (detector_ids, interval_s) != (self._detector_ids, self._interval_s):
            self._detector_ids, self._interval_s = detector_ids, interval_s
            self._timestamps = np.zeros((len(detector_ids), ROW_COUNT), np.int64)
        # A longer series shows its own spacing.
        has_series = (
            np.bincount(samples["detector"], minlength=len(detector_ids)) >= MIN_COARSE_ROW_COUNT
        )
        self._timestamps[has_series] = 0
        remaining = np.flatnonzero(~has_series[samples["detector"]] & (samples["period_s"] <= 0))
        remaining = remaining[np.argsort(samples["timestamp"][remaining], kind="stable")]
        periods = np.zeros(len(samples), np.int64)
        while len(remaining):
            detectors, firsts = np.unique(samples["detector"][remaining], return_index=True)
            indexes, remaining = remaining[firsts], np.delete(remaining, firsts)
            history = np.column_stack([self._timestamps[detectors], samples["timestamp"][indexes]])
            is_new = history[:, -1] > history[:, -2]
            self._timestamps[detectors[is_new]] = history[is_new, 1:]
            has_misaligned = (history % interval_s).any(axis=1)
            for row in np.flatnonzero(has_misaligned & is_whole[indexes]):
                periods[indexes[row]] = self._infer_period(history[row])
        return sample_set.findings.reject_samples(
            samples,
            periods > 0,
            "wrong_interval",
            lambda index: (
                f"this detector's recent rows are {periods[index]} s apart, but the region's "
                f"interval is {self._interval_s} s; set {format_option('source_interval')} to the "
                "seconds that a row covers"
            ),
        )

    def _infer_period(self, history: NDArray[np.int64]) -> int:
        """Return the period of the last row of `history`, or 0 if it may be the interval."""
        timestamp, interval_s = int(history[-1]), self._interval_s
        times: list[int] = [*history[(history > 0) & (history < timestamp)].tolist(), timestamp]
        if sum(time % interval_s > 0 for time in times) < MIN_FINE_SAMPLE_SHARE * len(times):
            return 0
        counts = Counter(later - earlier for earlier, later in pairwise(times))
        for gap_s, count in counts.items():
            if gap_s < interval_s and count >= MIN_FINE_GAP_COUNT:
                recent = (time for time in times[:-1] if time > timestamp - 2 * interval_s)
                if any(time % interval_s for time in recent):
                    return gap_s
        return 0
