"""The seconds that each sample covers, where only the spacing of the rows tells."""

from collections import Counter
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from splitcast.history.time_grid import HOUR_S
from splitcast.ingest.samples import Samples
from splitcast.ingest.source import MAX_PERIOD_S

DEFAULT_INTERVAL_S = 60
# Fewer equal gaps may be a few late or corrected readings rather than a coarser series.
MIN_COARSE_GAP_COUNT = 5
# Readings at half the interval have half of their timestamps between interval starts.
MIN_FINE_SAMPLE_SHARE = 0.4
TIMESTAMP_BITS = 38


class Spacing:
    """A histogram of the gaps between each detector's consecutive timestamps."""

    def __init__(self, windows: Iterable[Samples], detector_count: int) -> None:
        self._gap_counts: list[Counter[int]] = [Counter() for _ in range(detector_count)]
        self._stated_counts: Counter[int] = Counter()
        self._offset_counts = np.zeros(HOUR_S, np.int64)
        self._first_timestamp: int | None = None
        last_keys = np.empty(0, np.int64)
        for samples in windows:
            if (is_stated := samples["period_s"] > 0).any():
                self._stated_counts.update(_count_values(samples["period_s"][is_stated]))
                samples = samples[~is_stated]
            if not len(samples):
                continue
            timestamps = samples["timestamp"]
            self._first_timestamp = self._first_timestamp or int(timestamps.min())
            self._offset_counts += np.bincount(timestamps % HOUR_S, minlength=HOUR_S)
            keys = samples["detector"].astype(np.int64) << TIMESTAMP_BITS | timestamps
            keys = np.sort(np.concatenate([last_keys, keys]))
            detectors, gaps = keys >> TIMESTAMP_BITS, np.minimum(np.diff(keys), MAX_PERIOD_S + 1)
            is_last = np.append(detectors[1:] != detectors[:-1], True)
            last_keys = keys[is_last]
            pairs = (detectors[1:] << TIMESTAMP_BITS | gaps)[~is_last[:-1] & (gaps > 0)]
            for pair, count in _count_values(pairs).items():
                detector, gap = divmod(pair, 1 << TIMESTAMP_BITS)
                self._gap_counts[detector][gap] += count

    def infer_interval(self) -> int:
        """Return the most frequent period or gap; the smallest on a tie."""
        counts = self._stated_counts.copy()
        for gap_counts in self._gap_counts:
            counts.update(gap_counts)
        del counts[MAX_PERIOD_S + 1]
        return min(counts, key=lambda gap: (-counts[gap], gap), default=DEFAULT_INTERVAL_S)

    def infer_periods(self, interval_s: int, is_end_time: bool) -> NDArray[np.int32]:
        """Return the period of each detector, from its median gap."""
        sample_count = self._offset_counts.sum()
        misaligned_count = sample_count - self._offset_counts[::interval_s].sum()
        periods = np.zeros(len(self._gap_counts), np.int32)
        for detector, gap_counts in enumerate(self._gap_counts):
            if not gap_counts:
                continue
            gaps = sorted(gap_counts)
            totals = np.cumsum([gap_counts[gap] for gap in gaps])
            gap = gaps[np.searchsorted(totals, totals[-1] // 2, "right")]
            is_regular = gap_counts[gap] >= max(MIN_COARSE_GAP_COUNT, totals[-1] / 2)
            if gap < interval_s and misaligned_count == 1:
                # One such sample implies a finer period only in the two halves of an interval.
                start = (self._first_timestamp or 0) - gap * is_end_time
                if (sample_count, 2 * gap, start % interval_s) != (2, interval_s, 0):
                    continue
            if interval_s % gap == 0 or (is_regular and interval_s not in gap_counts):
                periods[detector] = min(gap, MAX_PERIOD_S)
        # A detector with too few samples to tell follows the rest of a finer file.
        fine_periods = np.sort(periods[(periods > 0) & (periods < interval_s)])
        is_fine = len(fine_periods) and misaligned_count >= MIN_FINE_SAMPLE_SHARE * sample_count
        periods[periods == 0] = fine_periods[len(fine_periods) // 2] if is_fine else interval_s
        return periods


def _count_values(values: NDArray[np.int64]) -> dict[int, int]:
    distinct, counts = np.unique(values, return_counts=True)
    return dict(zip(distinct.tolist(), counts.tolist(), strict=True))
