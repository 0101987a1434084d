"""Finds the rows whose spacing is too regular to come from missing rows or corrections."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from splitcast.history.time_grid import HOUR_S
from splitcast.ingest.gaps import (
    GAP_TYPE,
    MAX_TIMESTAMP,
    GapCounts,
    Gaps,
    compute_ends,
    count_gaps,
    encode_keys,
    find_continuations,
    iterate_gaps,
    merge_equal_gaps,
)
from splitcast.ingest.samples import Samples
from splitcast.ingest.source import MAX_PERIOD_S

MIN_COARSE_ROW_COUNT = 6  # fewer may be a few late or corrected readings
MIN_SPARSE_GAP_COUNT = 12  # of a coarse series with many missing rows
MAX_CHANCE = 1e-4  # that a detector's missing rows alone produce a span
MIN_GRID_ROW_COUNT = 3  # corrections also tend to have round times
# That rows at random intervals all have times that are multiples of a coarser period.
MAX_INPUT_GRID_CHANCE, MAX_DETECTOR_GRID_CHANCE = 1e-2, 1e-6
MAX_CANDIDATE_COUNT = 8  # periods per detector
MAX_JITTER = 1 / 8  # of the period


def find_coarse_spans(
    windows: Iterable[Samples], bases: NDArray[np.int32], interval_s: int, is_end_time: bool
) -> NDArray[np.int64]:
    """Return [first key, last key and period; span] for rows coarser than their `bases`."""
    gap_counts: GapCounts = defaultdict(Counter)
    batches = [np.empty(0, GAP_TYPE)]
    first_times, last_times = np.full(len(bases), MAX_TIMESTAMP), np.zeros(len(bases), np.int64)
    timestamps = np.zeros(len(bases), np.int64)  # any one of each detector

    def record_timestamps(samples: Samples) -> Samples:
        timestamps[samples["detector"]] = samples["timestamp"]
        return samples

    for gaps in filter(len, iterate_gaps(map(record_timestamps, windows))):
        count_gaps(gap_counts, gaps)
        np.minimum.at(first_times, gaps["detector"], gaps["start"])
        np.maximum.at(last_times, gaps["detector"], compute_ends(gaps))
        is_inner = find_continuations(gaps)
        is_inner &= np.roll(is_inner, -1)  # the others may continue in another window
        is_long = gaps["seconds"] > bases[gaps["detector"]]
        is_kept = ~(_find_isolated(gaps[is_long]) & is_inner[is_long])
        batches.append(merge_equal_gaps(gaps[is_long][is_kept]))
    gaps = np.concatenate(batches)
    gaps = merge_equal_gaps(gaps[np.argsort(gaps["detector"], kind="stable")])
    gaps = gaps[~_find_isolated(gaps)]
    detectors, periods = gaps["detector"], np.zeros(len(gaps), np.int64)
    for detector in np.unique(detectors).tolist():
        rows = slice(*detectors.searchsorted([detector, detector + 1]))
        periods[rows] = _infer_periods(gaps[rows], gap_counts[detector], interval_s)

    # The row at which a period that fits the interval changes belongs to the finer rows.
    firsts, lasts, is_usable = gaps["start"].copy(), compute_ends(gaps), periods <= interval_s
    if is_end_time:
        firsts += is_usable & (firsts > first_times[detectors])
    else:
        lasts -= is_usable & (lasts < last_times[detectors])
    spans = np.array([detectors, firsts, lasts, periods])[:, periods > 0]
    coarse_count = gaps["count"][~is_usable].sum()
    if coarse_count and 2 * len(np.unique(detectors[~is_usable])) >= len(bases):
        # A detector with too few rows to tell follows the rest of a coarser input.
        period_s = int(np.median(periods[~is_usable]))
        others = [
            [detector, 0, MAX_TIMESTAMP, period_s]
            for detector in set(range(len(bases))) - set(spans[0].tolist())
            if all(gap_s % period_s == 0 for gap_s in gap_counts[detector])
        ]
        spans = np.hstack([spans, np.array(others, np.int64).reshape(-1, 4).T])
    grid_periods = _infer_grid_periods(gap_counts, timestamps, interval_s)
    grid_periods[spans[0]] = 0
    others = [[key, 0, MAX_TIMESTAMP, int(item)] for key, item in enumerate(grid_periods) if item]
    spans = np.hstack([spans, np.array(others, np.int64).reshape(-1, 4).T])
    spans = np.vstack([encode_keys(spans[0], spans[1:3]), np.minimum(spans[3], MAX_PERIOD_S)])
    return spans[:, np.argsort(spans[0])]


def _infer_grid_periods(
    gap_counts: GapCounts, timestamps: NDArray[np.int64], interval_s: int
) -> NDArray[np.int64]:
    """Return each detector's coarser period if too many of its times are multiples of it, or 0.

    This finds series that are too short or sparse for a span. Fewer rows suffice if no detector
    has a row between the multiples.
    """
    grids = np.gcd(timestamps, HOUR_S)
    for detector, counts in gap_counts.items():
        grids[detector] = math.gcd(grids[detector], *counts)
    common_s, periods = int(np.gcd.reduce(grids)), np.zeros(len(grids), np.int64)
    for detector, counts in gap_counts.items():
        grid_s, row_count = int(grids[detector]), counts.total() + 1
        if grid_s % interval_s or not counts[grid_s] or row_count < MIN_GRID_ROW_COUNT:
            continue
        chance = (interval_s / grid_s) ** row_count
        if grid_s == common_s and chance < MAX_INPUT_GRID_CHANCE:
            return np.full(len(grids), common_s)
        periods[detector] = grid_s * (chance < MAX_DETECTOR_GRID_CHANCE)
    return periods


def _find_isolated(gaps: Gaps) -> NDArray[np.bool_]:
    is_continuation = find_continuations(gaps)
    return np.asarray((gaps["count"] == 1) & ~is_continuation & ~np.roll(is_continuation, -1))


def _infer_periods(gaps: Gaps, all_counts: Counter[int], interval_s: int) -> NDArray[np.int64]:
    """Return the period that each of a detector's long `gaps` shows, or 0."""
    distinct, indexes = np.unique(gaps["seconds"], return_inverse=True)
    counts = np.bincount(indexes, gaps["count"])
    candidates = distinct[np.argsort(-counts, kind="stable")[:MAX_CANDIDATE_COUNT]].tolist()
    periods, mode = np.zeros(len(gaps), np.int64), candidates[0]
    # A few extra rows and late timestamps do not hide a series that is coarse as a whole.
    is_similar = np.abs(gaps["seconds"] - mode) <= min(MAX_JITTER * mode, 120)
    is_multiple = is_similar | (gaps["seconds"] % mode == 0)
    dense_count = sum(count for gap_s, count in all_counts.items() if gap_s <= interval_s)
    is_coarse = (
        mode > interval_s * (1 + MAX_JITTER)
        and gaps["count"][is_similar].sum() >= MIN_COARSE_ROW_COUNT - 1
        and (gaps["count"] @ is_similar + gaps["count"] @ is_multiple) >= all_counts.total()
    )
    if is_coarse and dense_count <= max(1, all_counts.total() / 10):
        return periods + int(mode)
    for period_s in sorted(candidates):
        periods[_find_series(gaps, all_counts, period_s, interval_s)] = period_s
    return periods


def _find_series(
    gaps: Gaps, all_counts: Counter[int], period_s: int, interval_s: int
) -> NDArray[np.intp]:
    """Return the indexes of the series of multiples of `period_s` that chance does not explain."""
    indexes = np.flatnonzero(gaps["seconds"] % period_s == 0)
    gaps = gaps[indexes]
    is_first, is_exact = ~find_continuations(gaps), gaps["seconds"] == period_s
    series = is_first.cumsum() - 1
    lengths = np.bincount(series, gaps["count"])
    exact_counts = np.bincount(series, gaps["count"] * is_exact)
    is_regular = exact_counts >= MIN_COARSE_ROW_COUNT - 1
    is_regular |= (exact_counts > 1) & (lengths >= MIN_SPARSE_GAP_COUNT)
    # The detector's other gaps show how often missing rows begin or extend such a series.
    other_count = all_counts.total() - lengths[is_regular].sum()
    multiple_count = sum(count for gap_s, count in all_counts.items() if gap_s % period_s == 0)
    multiple_count -= lengths[is_regular].sum()
    probability = max(
        (multiple_count + 0.5) / (other_count + 1),
        (lengths[~is_regular] - 1).sum() / (multiple_count + 1),
    )
    is_regular &= other_count * probability**exact_counts < MAX_CHANCE
    # An outage at either end of a series is no reason to accept the row beyond it.
    previous = np.maximum.accumulate(np.where(is_exact, series, -1))
    following = np.minimum.accumulate(np.where(is_exact, series, len(gaps))[::-1])[::-1]
    return np.asarray(
        indexes[is_regular[series] & ((previous == following) | (period_s > interval_s))]
    )
