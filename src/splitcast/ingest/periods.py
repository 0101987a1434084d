"""The seconds that each sample covers, where only the spacing of the rows tells.

A gap is the time between two consecutive rows of a detector, including its rejected rows. Each
detector has a base period, which is the interval or the finest that its gaps show. Spans of rows
with a coarser spacing have that spacing as their period (journal/bugs/bug-in6-wrong-period.md).
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.ingest.coarse_spans import MAX_CHANCE, MIN_COARSE_ROW_COUNT, find_coarse_spans
from splitcast.ingest.gaps import (
    TIMESTAMP_BITS,
    GapCounts,
    count_gaps,
    encode_keys,
    iterate_gaps,
    merge_equal_gaps,
)
from splitcast.ingest.labels import get_flow_denominator
from splitcast.ingest.misaligned_clusters import (
    NEIGHBOR_INTERVAL_COUNT,
    Intervals,
    classify_clusters,
)
from splitcast.ingest.sample_set import SampleSet
from splitcast.ingest.samples import ERROR_CODES, Samples
from splitcast.ingest.source import MAX_PERIOD_S, format_option
from splitcast.region.manifest import Quantity

DEFAULT_INTERVAL_S = 60
MIN_FINE_GAP_COUNT = 3  # one misaligned row between two whole intervals makes two short gaps
LONG_RUN_GAP_COUNT = 8
MIN_PART_COUNT = 4  # misaligned rows in one cluster; fewer among whole intervals are bad rows
# Readings at half the interval have half of their timestamps between interval starts.
MIN_FINE_SAMPLE_SHARE = 0.4


class Periods:
    """A period per detector, and the spans of time in which a detector has another."""

    def __init__(self, detector_count: int, period_s: int) -> None:
        self.by_detector = np.full(detector_count, period_s, np.int32)
        self.spans = np.empty((3, 0), np.int64)  # ascending first key, last key and period
        # Intervals for which the flows overrule the spacing, as `encode_intervals` returns them.
        self.whole_keys = self.ambiguous_keys = np.empty(0, np.int64)
        self.interval_s, self.is_end_time = period_s, False

    def encode_intervals(self, samples: Samples) -> NDArray[np.int64]:
        numbers = (samples["timestamp"] - self.is_end_time) // self.interval_s
        return encode_keys(samples["detector"], numbers + 1)

    def get_periods(self, samples: Samples) -> NDArray[np.int32]:
        """Return the period that each sample states, or else the inferred one."""
        periods = self.by_detector[samples["detector"]]
        if self.spans.size:
            keys = encode_keys(samples["detector"], samples["timestamp"])
            first, last, values = self.spans[:, self.spans[0].searchsorted(keys, "right") - 1]
            periods = np.where((first <= keys) & (keys <= last), values, periods).astype(np.int32)
        if self.whole_keys.size:
            periods[np.isin(self.encode_intervals(samples), self.whole_keys)] = self.interval_s
        return np.where(samples["period_s"] > 0, samples["period_s"], periods)

    def reject_ambiguous(self, samples: Samples, sample_set: SampleSet) -> Samples:
        if not self.ambiguous_keys.size:
            return samples
        mask = np.isin(self.encode_intervals(samples), self.ambiguous_keys)
        message = (
            f"the rows near {{time}} may be parts of the {self.interval_s} s interval, or whole "
            f"intervals and extra rows; send them with {format_option('source_interval')}"
        )
        mask &= samples["period_s"] == 0
        return sample_set.findings.reject_samples(samples, mask, "wrong_interval", message)


def infer_interval(sample_set: SampleSet) -> int:
    """Return the most frequent period or gap; the smallest on a tie."""
    counts = _count_all_gaps(sample_set)
    for samples in sample_set.iterate_windows():
        periods, row_counts = np.unique(samples["period_s"], return_counts=True)
        counts.update(dict(zip(periods.tolist(), row_counts.tolist(), strict=True)))
    counts = Counter({gap: count for gap, count in counts.items() if 0 < gap <= MAX_PERIOD_S})
    return _find_mode(counts) if counts else DEFAULT_INTERVAL_S


def check_labeled_period(sample_set: SampleSet, period_s: int, interval_s: int) -> None:
    """Raise InputError if the spacing shows that a unit such as veh/5 min may be a rate."""
    if not (counts := _count_all_gaps(sample_set)):
        return
    gap_s = _find_mode(counts)
    is_regular = counts[gap_s] >= max(MIN_COARSE_ROW_COUNT - 1, counts.total() / 2)
    is_never_complete = period_s < interval_s and period_s not in counts
    if is_regular and (gap_s < period_s or is_never_complete):
        raise InputError(
            f"{sample_set.context.source} states flows per {period_s} s, but its rows are "
            f"{gap_s} s apart; set {format_option('source_interval')} to the period of a row"
        )


def infer_periods(sample_set: SampleSet, interval_s: int, target: Quantity) -> Periods:
    spacing = _Spacing(sample_set, interval_s, target)
    periods = Periods(len(spacing.row_counts), interval_s)
    bases, gap_counts = periods.by_detector, spacing.gap_counts
    for detector in gap_counts if spacing.misaligned_counts.any() else ():
        bases[detector] = spacing.infer_base_period(detector)
    # A detector with too few rows to tell follows the rest of the input.
    is_undecided = bases == interval_s
    is_undecided[[key for key, counts in gap_counts.items() if interval_s in counts]] = False
    fine_periods, unplaced_count = np.sort(bases[bases < interval_s]), sample_set.unplaced_count
    minimum = MIN_FINE_SAMPLE_SHARE * (spacing.row_counts.sum() + unplaced_count)
    if len(fine_periods) and spacing.misaligned_counts.sum() + unplaced_count >= minimum:
        bases[is_undecided] = fine_periods[len(fine_periods) // 2]
    if spacing.has_empty_rows or any(max(item) > bases[key] for key, item in gap_counts.items()):
        windows = spacing.select_regular_rows(bases < interval_s)
        periods.spans = find_coarse_spans(windows, bases, interval_s, sample_set.is_end_time)
    has_whole_rows = bases == interval_s
    has_whole_rows[periods.spans[0, periods.spans[2] == interval_s] >> TIMESTAMP_BITS] = True
    if (is_mixed := has_whole_rows & (spacing.misaligned_counts > 0)).any():
        periods.is_end_time = sample_set.is_end_time
        intervals = spacing.summarize_intervals(periods, is_mixed)
        periods.whole_keys, periods.ambiguous_keys = classify_clusters(intervals)
    return periods


class _Spacing:
    """What the rows of each detector show about a period that is finer than the interval."""

    def __init__(self, sample_set: SampleSet, interval_s: int, target: Quantity) -> None:
        self._sample_set, self._interval_s, self._target = sample_set, interval_s, target
        detector_count = len(sample_set.context.detectors.detector_ids)
        self.row_counts, self.misaligned_counts = np.zeros((2, detector_count), np.int64)
        self.has_empty_rows = False
        self.gap_counts: GapCounts = defaultdict(Counter)
        self._series_counts: GapCounts = defaultdict(Counter)  # of consecutive short gaps
        self._run_counts: GapCounts = defaultdict(Counter)  # of those that are also equal
        self._longest_runs: Counter[tuple[int, int]] = Counter()  # by detector and gap
        self._largest_clusters: Counter[tuple[int, int]] = Counter()  # likewise
        self._grids = np.full(detector_count, interval_s, np.int64)  # divides every timestamp
        self._first_start = 0
        for gaps in iterate_gaps(self._count_rows()):
            count_gaps(self.gap_counts, gaps)
            if (is_short := gaps["seconds"] < interval_s).any():
                self._first_start = self._first_start or int(gaps["start"][0])
                is_boundary = ~is_short | (np.diff(gaps["detector"], prepend=-1) != 0)
                series = is_boundary.cumsum()
                is_long_series = np.bincount(series, is_short)[series] >= MIN_FINE_GAP_COUNT
                count_gaps(self._series_counts, gaps[is_short & is_long_series])
                # A missing part makes one long gap, so only two in sequence end a cluster.
                is_boundary[1:] &= ~is_short[:-1] | (np.diff(gaps["detector"]) != 0)
                keys = is_boundary.cumsum() * interval_s + gaps["seconds"]
                indexes = np.flatnonzero(is_short & is_long_series)
                _, first, sizes = np.unique(keys[indexes], return_index=True, return_counts=True)
                for gap, size in zip(gaps[indexes[first]], sizes.tolist(), strict=True):
                    pair = int(gap["detector"]), int(gap["seconds"])
                    self._largest_clusters[pair] = max(self._largest_clusters[pair], size)
                runs = merge_equal_gaps(gaps[is_short])
                for key, _, gap_s, count in runs[runs["count"] >= MIN_FINE_GAP_COUNT].tolist():
                    self._run_counts[key][gap_s] += count
                    self._longest_runs[key, gap_s] = max(self._longest_runs[key, gap_s], count)

    def select_regular_rows(self, is_fine: NDArray[np.bool_]) -> Iterator[Samples]:
        """Omit the empty rows and the few misaligned ones, which may hide a coarser spacing.

        For a detector that `is_fine`, they are parts.
        """
        has_few = 3 * self.misaligned_counts < self.row_counts
        for samples in _iterate_unstated(self._sample_set):
            detectors, is_omitted = samples["detector"], np.isnan(samples[self._target])
            if self.misaligned_counts.any():
                is_omitted |= has_few[detectors] & (self._compute_remainders(samples) > 0)
            yield samples[is_fine[detectors] | ~is_omitted]

    def summarize_intervals(self, periods: Periods, is_selected: NDArray[np.bool_]) -> Intervals:
        """Return the intervals near the misaligned rows of the detectors that are `is_selected`."""
        batches = []
        for samples in _iterate_unstated(self._sample_set):
            mask = is_selected[samples["detector"]] & (self._compute_remainders(samples) > 0)
            keys = np.unique(periods.encode_intervals(samples[mask]))
            offsets = np.arange(-NEIGHBOR_INTERVAL_COUNT, NEIGHBOR_INTERVAL_COUNT + 1)
            batches.append(np.unique(keys[:, None] + offsets))
        keys = np.unique(np.concatenate(batches))
        flows, counts = np.full(len(keys), np.nan), np.zeros(len(keys), np.int64)
        grids, is_summed = np.full(len(keys), self._interval_s), np.ones(len(keys), np.bool_)
        facts, description = self._sample_set.facts, self._sample_set.context.description
        is_rate = get_flow_denominator(facts.units.get("flow") or description.flow_unit or "")
        for samples in _iterate_unstated(self._sample_set):
            row_keys = periods.encode_intervals(samples)
            indexes = keys.searchsorted(row_keys).clip(max=len(keys) - 1)
            samples, indexes = (item[keys[indexes] == row_keys] for item in (samples, indexes))
            remainders, values = self._compute_remainders(samples), samples["flow"]
            np.add.at(counts, indexes, remainders > 0)
            np.gcd.at(grids, indexes, remainders)
            is_summed[indexes] = periods.get_periods(samples) < self._interval_s
            mask = (remainders == 0) & (samples["period_s"] == 0) & (not is_rate)
            mask &= (values >= 0) & (values < max(ERROR_CODES))
            mask &= ~np.isin(values, [*ERROR_CODES, *description.get_error_codes()])
            flows[indexes[mask]] = values[mask]
        return Intervals(keys, flows, counts, self._interval_s // grids, is_summed)

    def _compute_remainders(self, samples: Samples) -> NDArray[np.int64]:
        remainders: NDArray[np.int64] = -samples["timestamp"] % self._interval_s
        if self._sample_set.is_end_time:  # the last second or minute stands for the end
            remainders[(remainders == 1) | ((remainders == 60) & (self._interval_s > 120))] = 0
        return remainders

    def _count_rows(self) -> Iterator[Samples]:
        size = len(self.row_counts)
        for samples in _iterate_unstated(self._sample_set):
            detectors, remainders = samples["detector"], self._compute_remainders(samples)
            self.row_counts += np.bincount(detectors, minlength=size)
            self.has_empty_rows |= bool(np.isnan(samples[self._target]).any())
            if len(indexes := np.flatnonzero(remainders)):
                self.misaligned_counts += np.bincount(detectors[indexes], minlength=size)
                np.gcd.at(self._grids, detectors[indexes], remainders[indexes])
            yield samples

    def infer_base_period(self, detector: int) -> int:
        interval_s, counts = self._interval_s, self.gap_counts[detector]
        short_counts = Counter({gap: count for gap, count in counts.items() if gap < interval_s})
        part_counts = Counter({gap: counts[gap] for gap in short_counts if interval_s % gap == 0})
        series_counts, mode = self._series_counts[detector], _find_mode(counts)
        if mode not in part_counts and series_counts[mode] >= max(
            MIN_FINE_GAP_COUNT, 0.6 * counts.total()
        ):
            return mode  # which cannot be summed to the interval
        if proved := [gap for gap in part_counts if self._is_proved(detector, gap)]:
            return math.gcd(*proved)
        if self._is_one_bad_row(counts):
            return interval_s
        if part_counts and 2 * short_counts.total() > counts.total():
            return _find_mode(part_counts)
        # Sparse parts show no spacing, but few of them lie where an interval starts.
        row_count, misaligned_count = self.row_counts[detector], self.misaligned_counts[detector]
        is_sparse = row_count / 2 < misaligned_count < row_count and mode != interval_s
        return int(self._grids[detector]) if is_sparse else interval_s

    def _is_proved(self, detector: int, gap_s: int) -> bool:
        """Return whether the short gap `gap_s` forms series more often than bad rows would."""
        run_length = self._longest_runs[detector, gap_s]
        cluster_size = self._largest_clusters[detector, gap_s]
        part_count = cluster_size - cluster_size * gap_s // self._interval_s
        if part_count < MIN_PART_COUNT and self._has_mostly_whole_intervals(detector):
            return False
        minimum = max(MIN_FINE_GAP_COUNT, self.gap_counts[detector][gap_s] // 2 + 1)
        series_counts = self._series_counts[detector]
        # In a long input, scattered extra rows form some runs by chance. Each makes two gaps.
        gap_count = self.gap_counts[detector].total()
        extra_share = (self.gap_counts[detector][gap_s] - series_counts[gap_s]) / 2 / gap_count
        chance = gap_count * extra_share ** (run_length // 2)
        return (
            (run_length >= LONG_RUN_GAP_COUNT and chance < MAX_CHANCE)
            or self._run_counts[detector][gap_s] >= minimum
            or series_counts[gap_s] >= max(minimum, series_counts.total() / 4)
        )

    def _has_mostly_whole_intervals(self, detector: int) -> bool:
        counts = self.gap_counts[detector]
        short_count = sum(count for gap_s, count in counts.items() if gap_s < self._interval_s)
        return 2 * short_count <= counts.total() and bool(
            self.misaligned_counts[detector] < MIN_FINE_SAMPLE_SHARE * self.row_counts[detector]
        )

    def _is_one_bad_row(self, counts: Counter[int]) -> bool:
        """One misaligned row is a part only in evenly spaced minutes or an interval's halves."""
        if self.misaligned_counts.sum() + self._sample_set.unplaced_count != 1:
            return False
        gap_s, interval_s = min(counts), self._interval_s
        start = self._first_start - gap_s * self._sample_set.is_end_time
        is_pair = (self.row_counts.sum(), 2 * gap_s, start % interval_s) == (2, interval_s, 0)
        return not (is_pair or (len(counts) == 1 and gap_s % 60 == 0))


def _iterate_unstated(sample_set: SampleSet) -> Iterator[Samples]:
    for samples in sample_set.iterate_windows():
        is_unstated = samples["period_s"] <= 0
        yield samples if is_unstated.all() else samples[is_unstated]


def _count_all_gaps(sample_set: SampleSet) -> Counter[int]:
    counts: GapCounts = defaultdict(Counter)
    for gaps in iterate_gaps(_iterate_unstated(sample_set)):
        gaps["detector"] = 0
        count_gaps(counts, gaps)
    return counts[0]


def _find_mode(counts: Counter[int]) -> int:
    return min(counts, key=lambda gap: (-counts[gap], gap))
