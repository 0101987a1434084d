"""The long-term statistics of a block's readings, from the samples of `History.sample_window`.

All but a few samples stay the same from one reading to the next, so their summary is kept.
"""

import math
from typing import NamedTuple

import numpy as np

from splitcast.history.congestion import FREE_FLOW_QUANTILE
from splitcast.history.history import MIN_SAMPLE_COUNT, WINDOW_SAMPLE_COUNT, History
from splitcast.history.screened_readings import PAST_AGE_S
from splitcast.model.window import Levels
from splitcast.schema.arrays import Floats, count_present, zero_missing
from splitcast.schema.quantities import Quantity

# The quantile is among so many of the highest samples. A detector has at most the dense ones and
# fewer than MIN_SAMPLE_COUNT others.
KEPT_COUNT = math.ceil((1 - FREE_FLOW_QUANTILE) * (WINDOW_SAMPLE_COUNT + 2 * MIN_SAMPLE_COUNT)) + 1


class SampleSummary(NamedTuple):
    totals: Floats  # [D]
    counts: Floats  # [D]
    negated_peaks: Floats  # [D, at most KEPT_COUNT] the highest samples, negated and sorted

    def add_samples(self, samples: Floats) -> "SampleSummary":
        """Return the summary with `samples` [sample, D]."""
        ordered = np.concatenate([self.negated_peaks, -samples.T], 1)
        ordered.sort()  # NaN sorts last
        totals = self.totals + np.add.reduce(zero_missing(samples))
        counts = self.counts + count_present(samples)
        return SampleSummary(totals, counts, ordered[:, :KEPT_COUNT].copy())

    def compute_means(self) -> Floats:
        """Return [D], NaN for a detector without a sample."""
        means: Floats = self.totals / np.where(self.counts > 0, self.counts, np.float32(np.nan))
        return means

    def compute_levels(self) -> Levels:
        totals, counts = self.totals, self.counts
        site_mean = max(float(totals.sum()) / max(float(counts.sum()), 1), 1e-3)
        means = np.maximum((totals + 0.01 * site_mean) / (counts + 0.01), 0.02 * site_mean)
        last_ranks = np.maximum(counts.astype(np.int64) - 1, 0)
        indexes = last_ranks - (FREE_FLOW_QUANTILE * last_ranks + 0.5).astype(np.int64)
        quantiles = -self.negated_peaks[np.arange(len(counts)), indexes]
        return Levels(means, np.fmax(quantiles, means))


def summarize_samples(samples: Floats) -> SampleSummary:
    zeros = np.zeros(samples.shape[1], np.float32)
    return SampleSummary(zeros, zeros, np.empty((len(zeros), 0), np.float32)).add_samples(samples)


def summarize_window(history: History, quantity: Quantity) -> SampleSummary:
    """Return the summary of `history.sample_window(quantity)`."""
    results, times = history.past_results, history.list_sample_times()
    is_past = times < times.max() - PAST_AGE_S - history.grid.interval_s
    past_times, key = times[is_past], (SampleSummary, quantity)
    entry: tuple[bytes, SampleSummary] | None = results.get(key)
    if entry is None or entry[0] != past_times.tobytes():
        past = summarize_samples(history.read_means(past_times, quantity))
        entry = results[key] = past_times.tobytes(), past
    summary = entry[1].add_samples(history.read_means(times[~is_past], quantity))
    if np.count_nonzero(is_sparse := (summary.counts > 0) & (summary.counts < MIN_SAMPLE_COUNT)):
        dense = history.read_means(history.list_sample_times(is_dense=True), quantity)
        summary = summary.add_samples(np.where(is_sparse, dense, np.float32(np.nan)))
    return summary
