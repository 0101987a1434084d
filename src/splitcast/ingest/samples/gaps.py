"""Statistics of gaps. A gap is the time between two consecutive timestamps of one detector."""

import math
from collections import Counter
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples.samples import Samples
from splitcast.schema.time_grid import DAY_S

TIMESTAMP_BITS = 38
MAX_TIMESTAMP = (1 << TIMESTAMP_BITS) - 1
MIN_RUN_LENGTH = 3  # one stray row between two whole intervals makes two equal gaps
MIN_PART_S = 5  # a posted time that is no multiple of it is a clock's jitter, and starts no part
# A spacing is coarser if missing rows alone would give it with a probability under these limits.
# The first applies to a whole file, and the second to each row of a feed.
MAX_FILE_CHANCE, MAX_FEED_CHANCE = 1e-3, 2e-9
# `count` consecutive gaps of `seconds` each, the first of which begins at `start`.
GAP_TYPE = np.dtype([(name, np.int64) for name in ("detector", "start", "seconds", "count")])

Gaps = NDArray[Any]  # of GAP_TYPE


class Spacing:
    """Summarizes the gaps in ascending `windows`, of which only one is in memory at a time."""

    def __init__(self, windows: Iterable[Samples], detector_count: int) -> None:
        self.gap_counts: Counter[int] = Counter()  # by seconds
        self.grid_s = DAY_S  # divides every timestamp
        # Per detector: its first row, the greatest common divisor of its gaps, and their number.
        self._totals = np.zeros(detector_count, GAP_TYPE)
        self._totals["detector"], self._totals["start"] = range(detector_count), MAX_TIMESTAMP
        last_keys, open_runs, batches = np.empty(0, np.int64), np.empty(0, GAP_TYPE), []
        for samples in filter(len, windows):
            self.grid_s = math.gcd(self.grid_s, int(np.gcd.reduce(samples["timestamp"] % DAY_S)))
            keys = encode_keys(samples["detector"], samples["timestamp"])
            keys = np.sort(np.concatenate([last_keys, keys]))
            is_last = np.diff(keys >> TIMESTAMP_BITS, append=-1) != 0
            last_keys, indexes = keys[is_last], np.flatnonzero(~is_last[:-1] & (np.diff(keys) > 0))
            gaps = np.empty(len(indexes), GAP_TYPE)
            gaps["detector"], gaps["start"] = np.divmod(keys[indexes], MAX_TIMESTAMP + 1)
            gaps["seconds"], gaps["count"] = keys[indexes + 1] - keys[indexes], 1
            self._add_runs(runs := _merge_equal_gaps(gaps))
            runs = np.concatenate([open_runs, runs])
            runs = _merge_equal_gaps(runs[np.argsort(runs["detector"], kind="stable")])
            is_open = np.diff(runs["detector"], append=-1) != 0
            open_runs = runs[is_open]
            batches.append(runs[~is_open & (runs["count"] >= MIN_RUN_LENGTH)])
        self.runs = np.concatenate([*batches, open_runs[open_runs["count"] >= MIN_RUN_LENGTH]])
        self.max_gap_count = int(self._totals["count"].max(initial=0))  # of one detector

    def find_coarse_runs(self, period_s: int, max_chance: float | None = None) -> Gaps:
        """Return the gaps above `period_s` that are too regular to come from missing rows.

        These are runs of equal gaps, and all gaps of a detector if they have a common divisor.
        `max_chance` applies to each; by default, MAX_FILE_CHANCE applies to all together.
        """
        limit = math.log(max_chance or MAX_FILE_CHANCE / max(self.gap_counts.total(), 1))
        found = []
        for runs, is_equal in ((self.runs, True), (self._totals, False)):
            runs = runs[runs["seconds"] > period_s]
            equal_counts = runs["count"] * is_equal
            chances = compute_log_chances(runs["seconds"] / period_s, runs["count"], equal_counts)
            found.append(runs[(chances < limit) & (runs["count"] >= MIN_RUN_LENGTH)])
        return np.concatenate(found)

    def _add_runs(self, runs: Gaps) -> None:
        distinct, indexes = np.unique(runs["seconds"], return_inverse=True)
        counts = np.bincount(indexes, runs["count"]).astype(np.int64)
        self.gap_counts.update(dict(zip(distinct.tolist(), counts.tolist(), strict=True)))
        for name, function in (("start", np.minimum), ("seconds", np.gcd), ("count", np.add)):
            function.at(self._totals[name], runs["detector"], runs[name])


def compute_log_chances(
    factors: NDArray[Any], gap_counts: NDArray[Any], equal_counts: NDArray[Any]
) -> NDArray[np.float64]:
    """Bound the chance that missing rows make `gap_counts` gaps multiples of `factors` periods.

    `equal_counts` of them are exactly that long. Whatever share of the rows is missing at random,
    a gap is a multiple with a chance under 1 / factor, and equal with under half of that.
    """
    return np.asarray(-gap_counts * np.log(factors) - equal_counts * math.log(2))


def compute_remainders(
    timestamps: NDArray[np.int64], interval_s: int, is_end_time: bool
) -> NDArray[np.int64]:
    """Return the seconds to the next boundary between intervals, which are 0 on the grid."""
    remainders: NDArray[np.int64] = -timestamps % interval_s
    if is_end_time:  # an end time may name the last second or minute, as in 08:14
        remainders[(remainders == 1) | ((remainders == 60) & (interval_s > 120))] = 0
    return remainders


def encode_keys(detectors: NDArray[Any], seconds: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return numbers that order by detector, and then by `seconds`."""
    return detectors.astype(np.int64) << TIMESTAMP_BITS | seconds


def _merge_equal_gaps(gaps: Gaps) -> Gaps:
    """Return the run-length encoding of each detector's consecutive `gaps`."""
    is_first = (np.diff(gaps["detector"], prepend=-1) | np.diff(gaps["seconds"], prepend=0)) != 0
    merged: Gaps = gaps[is_first]
    merged["count"] = np.add.reduceat(gaps["count"], np.flatnonzero(is_first))
    return merged
