"""The seconds that a row covers, where neither a cell nor an option states them.

A posted row covers one interval. All rows of a file cover the one period that its spacing shows.
Only timestamps count: no value and no earlier input does (journal/stated-periods.md).
"""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from splitcast.errors import InputError
from splitcast.ingest.samples.cells import quote_text
from splitcast.ingest.samples.gaps import (
    MAX_FEED_CHANCE,
    MIN_PART_S,
    Gaps,
    Spacing,
    compute_remainders,
)
from splitcast.ingest.samples.sample_set import SampleSet
from splitcast.ingest.samples.samples import Samples
from splitcast.ingest.samples.source import MAX_PERIOD_S, format_option
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.schema.quantities import Quantity

DEFAULT_INTERVAL_S = 60
MIN_OFF_GRID_SHARE = 0.4  # rows at half the interval have a share of 0.5
MIN_OFF_GRID_ROW_COUNT = 2  # of a post, since one bad row rejects no other
MIN_POST_RUN_LENGTH = 12  # consecutive equal gaps that are shorter than the interval
MIN_COARSE_ROW_COUNT = 6  # of a detector; fewer may be corrections
# A file is coarser if random intervals would all start on its grid with a lower probability.
MAX_GRID_CHANCE = 0.05
MAX_JITTER = 1 / 8  # of a coarser period
OPTION = format_option("source_interval")


class ShortFiles:
    """Collects the files of an import whose rows are too few to show their period."""

    def __init__(self) -> None:
        self._rows: SampleSet | None = None
        self._target: Quantity = "flow"
        self._file_count = 0

    def add_file(self, sample_set: SampleSet, target: Quantity) -> None:
        first_rows = islice(_iterate_unstated(sample_set), 1)
        if (
            sample_set.context.interval_s
            in Spacing(first_rows, sample_set.count_series()).gap_counts
        ):
            return
        for samples in filter(len, _iterate_unstated(sample_set)):
            if self._rows is None:
                context = replace(sample_set.context, source="the import")
                self._rows, self._target = SampleSet(context, sample_set.facts), target
                self._rows.is_end_time = sample_set.is_end_time
            lanes = sample_set.lanes
            self._rows.add_resolved_samples(
                (lanes.restore_detectors(samples) if lanes else samples).copy()
            )
        self._file_count += 1

    def check_period(self) -> None:
        """Each row was read as one interval. Raise InputError unless that fits their spacing."""
        if self._rows is None or self._file_count < 2:
            return
        interval_s = self._rows.context.interval_s or DEFAULT_INTERVAL_S
        if (period_s := find_file_period(self._rows, interval_s, self._target)) != interval_s:
            raise InputError(
                f"the rows of the files are {period_s} s apart, but the region's interval is "
                f"{interval_s} s; set {OPTION} to the seconds that a row covers"
            )


def infer_interval(sample_set: SampleSet) -> int:
    """Return the most frequent period or gap; the smallest on a tie."""
    counts = _measure_spacing(sample_set).gap_counts
    for samples in sample_set.iterate_windows():
        periods, row_counts = np.unique(samples["period_s"], return_counts=True)
        counts.update(dict(zip(periods.tolist(), row_counts.tolist(), strict=True)))
    counts = Counter({gap: count for gap, count in counts.items() if 0 < gap <= MAX_PERIOD_S})
    return _find_mode(counts) if counts else DEFAULT_INTERVAL_S


def check_labeled_period(sample_set: SampleSet, period_s: int, interval_s: int) -> None:
    """Raise InputError if the spacing shows that a unit such as veh/5 min may be a rate."""
    if not (counts := _measure_spacing(sample_set).gap_counts):
        return
    gap_s = _find_mode(counts)
    is_regular = counts[gap_s] >= max(MIN_COARSE_ROW_COUNT - 1, counts.total() / 2)
    is_never_complete = period_s < interval_s and period_s not in counts
    if is_regular and (gap_s < period_s or is_never_complete):
        raise InputError(
            f"{sample_set.context.source} states flows per {period_s} s, but its rows are "
            f"{gap_s} s apart; set {OPTION} to the period of a row"
        )


def find_file_period(sample_set: SampleSet, interval_s: int, target: Quantity) -> int:
    """Return the period of a file's rows. Raise InputError if its spacing shows a second one."""
    spacing = _measure_spacing(sample_set)
    period_s = _select_period(sample_set, spacing, interval_s)
    runs = spacing.runs[spacing.runs["seconds"] < period_s]
    if not len(runs) and period_s <= interval_s:
        runs = _omit_empty_rows(sample_set, spacing, target).find_coarse_runs(period_s)
    if len(runs):
        raise InputError(
            f"{sample_set.context.source} has more than one period: most rows cover {period_s} s, "
            f"but {_describe_run(sample_set, runs[0])}. Split the file by period, or add a column "
            f"period_s; if every row covers the same number of seconds, set {OPTION} to that"
        )
    return period_s


def find_contradictions(sample_set: SampleSet, interval_s: int, target: Quantity) -> dict[int, str]:
    """Return the detectors whose rows in a post cannot be whole intervals, each with a message."""
    spacing = _measure_spacing(sample_set)
    runs = spacing.runs[spacing.runs["count"] >= MIN_POST_RUN_LENGTH]
    valued = _omit_empty_rows(sample_set, spacing, target)
    runs = np.concatenate(
        [runs[runs["seconds"] < interval_s], valued.find_coarse_runs(interval_s, MAX_FEED_CHANCE)]
    )
    causes = {int(run["detector"]): _describe_run(sample_set, run) for run in runs}
    aligned, off_grid = _count_rows(sample_set, interval_s, MIN_PART_S)
    is_finer = (aligned > 0) & (off_grid >= MIN_OFF_GRID_SHARE * (aligned + off_grid))
    if off_grid[is_finer].sum() >= MIN_OFF_GRID_ROW_COUNT:
        cause = "many of this detector's rows lie between the starts of intervals"
        causes = dict.fromkeys(np.flatnonzero(is_finer).tolist(), cause) | causes
    return {
        detector: f"a posted row covers the region's interval of {interval_s} s unless its period "
        f"is stated, but {cause}; set {OPTION} to the seconds that a row covers"
        for detector, cause in causes.items()
    }


def reject_contradictions(
    samples: Samples, sample_set: SampleSet, messages: dict[int, str]
) -> Samples:
    """Return `samples` without those that state no period and whose detector is in `messages`."""
    detectors = samples["detector"]
    mask = np.isin(detectors, list(messages)) & (samples["period_s"] == 0)
    return sample_set.findings.reject_samples(
        samples, mask, "wrong_interval", lambda index: messages[int(detectors[index])]
    )


def find_coarser_period(spacing: Spacing, interval_s: int) -> int | None:
    """Return the period of a file whose times lie on a coarser grid, or nearly so."""
    if not (counts := spacing.gap_counts) or (mode := _find_mode(counts)) <= interval_s:
        return None
    row_count, grid_s = spacing.max_gap_count + 1, spacing.grid_s
    if grid_s % interval_s == 0 and (interval_s / grid_s) ** row_count < MAX_GRID_CHANCE:
        return grid_s
    tolerance_s = min(MAX_JITTER * mode, 120)
    similar_count = sum(count for gap, count in counts.items() if abs(gap - mode) <= tolerance_s)
    is_regular = row_count >= MIN_COARSE_ROW_COUNT and 2 * similar_count >= counts.total()
    is_coarser = is_regular and mode - tolerance_s > interval_s and interval_s not in counts
    return min(mode, MAX_PERIOD_S) if is_coarser else None


def _select_period(sample_set: SampleSet, spacing: Spacing, interval_s: int) -> int:
    """Return `interval_s`, unless the file as a whole has a finer or a coarser spacing."""
    if not (counts := spacing.gap_counts) or (mode := _find_mode(counts)) == interval_s:
        return interval_s
    aligned, off_grid = _count_rows(sample_set, interval_s).sum(axis=1).tolist()
    off_grid += sample_set.unplaced_count * bool(off_grid)
    if off_grid >= MIN_OFF_GRID_SHARE * (aligned + off_grid):
        if mode < interval_s and (interval_s % mode == 0 or counts[mode] >= 3):
            return mode
        if off_grid > aligned > 0:  # parts, most of which are missing
            return math.gcd(interval_s, *counts)
    return find_coarser_period(spacing, interval_s) or interval_s


def _count_rows(sample_set: SampleSet, interval_s: int, step_s: int = 1) -> NDArray[np.int64]:
    """Return [2, detector]: the rows on the grid, and those off it by a multiple of `step_s`."""
    counts = np.zeros((2, sample_set.count_series()), np.int64)
    for samples in _iterate_unstated(sample_set):
        remainders = compute_remainders(samples["timestamp"], interval_s, sample_set.is_end_time)
        masks = remainders == 0, (remainders > 0) & (remainders % step_s == 0)
        counts += [np.bincount(samples["detector"][x], minlength=counts.shape[1]) for x in masks]
    return counts


def _measure_spacing(sample_set: SampleSet) -> Spacing:
    return Spacing(_iterate_unstated(sample_set), sample_set.count_series())


def _omit_empty_rows(sample_set: SampleSet, spacing: Spacing, target: Quantity) -> Spacing:
    """Return `spacing` without the rows that lack `target`, which may hide a coarser period."""
    if not any(np.isnan(samples[target]).any() for samples in _iterate_unstated(sample_set)):
        return spacing
    windows = (samples[~np.isnan(samples[target])] for samples in _iterate_unstated(sample_set))
    return Spacing(windows, sample_set.count_series())


def _iterate_unstated(sample_set: SampleSet) -> Iterator[Samples]:
    for samples in sample_set.iterate_windows():
        is_unstated = samples["period_s"] <= 0
        yield samples if is_unstated.all() else samples[is_unstated]


def _describe_run(sample_set: SampleSet, run: Gaps) -> str:
    detector_id = sample_set.get_detector_id(int(run["detector"]))
    return (
        f"from {format_timestamp(int(run['start']))} the readings of detector "
        f"{quote_text(detector_id)} are {run['seconds']} s apart"
    )


def _find_mode(counts: Counter[int]) -> int:
    return min(counts, key=lambda gap: (-counts[gap], gap))
