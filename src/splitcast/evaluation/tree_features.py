"""Inputs of the boosted trees. Each feature broadcasts to [origin row, detector].

`lag` is the number of hidden own rows, and `lead` the distance from the origin to a label's end.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property

import numpy as np

from splitcast.evaluation.dataset import Dataset
from splitcast.evaluation.series import BinSeries, compute_window_means, fill_missing, shift_rows
from splitcast.region.manifest import Link
from splitcast.schema.arrays import Floats, Integers
from splitcast.schema.quantities import Quantity

ANALOG_DAYS = (1, 7, 14, 21)
RECENT_DAYS = 7
FOLD_COUNT = 5
RIDGE_PENALTIES = (0.03, 0.3, 3.0)  # per training row
CORRELATED_SOURCE_COUNT = 3
MAX_HOP_COUNT = 8
MAX_DEVIATION = 5.0  # of a regression input, in units of `scale`
MIN_COPIED_TOTAL = 5  # smaller bin totals equal those of another day by chance
EPSILON = 1e-6


class Deviations(BinSeries):
    """A series relative to its profile. Every statistic is of the rows before `fit_row`.

    A profile excludes its own day, and reads later days only if they end before `fit_row`.
    """

    def __init__(self, dataset: Dataset, quantity: Quantity, fit_row: int) -> None:
        super().__init__(dataset, quantity)
        is_complete = np.arange(len(self.ages)) < self.days[fit_row]
        self._is_visible = (self.ages > 0) | ((self.ages < 0) & is_complete)
        known = self.values[: fit_row + 1]
        self.mean = fill_missing(np.nanmean(known, 0), np.nan_to_num(np.nanmean(known))) + EPSILON
        self._unsmoothed = self.average_days(self.day_weights * self._is_visible)
        self.profile = fill_missing(self._smooth_profile(self._unsmoothed), self.mean)
        differences = np.abs(known - self.profile[: fit_row + 1])
        typical = np.nan_to_num(np.nanmean(differences)) + EPSILON
        self.scale = np.maximum(fill_missing(np.nanmean(differences, 0), typical), typical / 10)
        self.deviation = (self.values - self.profile) / self.scale
        self.trends = [  # over 3 bins, 6 bins, 12 bins, 4 hours, 1 day and 7 days
            compute_window_means(self.deviation, self.bin_rows - row_count, 0)
            for row_count in [count * self.bin_rows for count in (3, 6, 12)]
            + [count * self.hour_rows for count in (4, 24, 168)]
        ]
        self.sources = np.dstack([self.deviation, self.trends[0], self.trends[2]])

    @cached_property
    def other_profiles(self) -> list[Floats]:
        """Return the unsmoothed, wide, median, same-weekday and recent profiles."""
        is_source = self._is_visible & self.is_same_type
        is_recent = is_source & (self.ages > 0) & (self.ages <= RECENT_DAYS)
        radius = max(self.hour_rows // 3, 1)
        return [
            self._unsmoothed,
            compute_window_means(self._unsmoothed, -radius, radius),
            self._smooth_profile(self.compute_day_medians(is_source)),
            self._smooth_profile(self.average_days(self._is_visible & self.is_same_weekday)),
            self._smooth_profile(self.average_days(is_recent)),
        ]

    def _smooth_profile(self, profile: Floats) -> Floats:
        radius = self.hour_rows // 12
        return compute_window_means(profile, -radius, radius)


def compute_past_features(series: Deviations, covariates: Sequence[Deviations]) -> list[Floats]:
    """Return the features of the newest readings, which depend on neither `lag` nor `lead`."""
    bin_rows = series.bin_rows
    features = [shift_rows(series.deviation, count * bin_rows) for count in range(5)]
    features += [*series.trends, series.values / series.mean, series.profile / series.mean]
    features.append(compute_window_means(np.abs(features[0] - features[1]), -6 * bin_rows, 0))
    for profile in series.other_profiles[2:]:
        deviation = (series.values - profile) / series.scale
        features.append(compute_window_means(deviation, -3 * bin_rows, 0))
    if bin_rows > 1:
        features.append((series.newest - series.profile) / series.scale)
    for covariate in covariates:
        features += [covariate.values / covariate.mean, *covariate.sources.transpose(2, 0, 1)]
    return features


def generate_horizon_features(series: Deviations, lag: int, lead: int) -> Iterator[np.ndarray]:
    profile, scale = shift_rows(series.profile, -lead), series.scale
    for other in series.other_profiles:
        yield (shift_rows(other, -lead) - profile) / scale
    for bin_count in (1, 3, 12):
        recent, expected = (
            shift_rows(compute_window_means(item, (1 - bin_count) * series.bin_rows, 0), lag)
            for item in (series.values, series.profile)
        )
        yield (recent - profile) / scale
        yield (recent - expected) / (expected + scale) * profile / scale
    yield from (profile, profile / scale, profile / series.mean, (profile - series.profile) / scale)
    yield from (series.columns[:, None], series.weekdays[series.days, None])
    yield from (series.mean, scale, np.array(lead))


def read_analog_days(series: Deviations, lag: int, lead: int) -> tuple[list[Floats], Floats]:
    """Return features of earlier days, and their label where they copy the last bins exactly."""
    features, copies = [], np.full_like(series.values, np.nan)
    is_large = shift_rows(series.values, lag) * series.bin_rows > MIN_COPIED_TOTAL
    for day_count in ANALOG_DAYS:
        analog = shift_rows(series.values, day_count * series.day_rows)
        deviation = (analog - series.profile) / series.scale
        smoothed = compute_window_means(deviation, -2 * series.bin_rows, 2 * series.bin_rows)
        mismatch = np.abs(analog - series.values) / series.scale
        mismatch = shift_rows(compute_window_means(mismatch, -3 * series.bin_rows, 0), lag)
        features += [shift_rows(deviation, -lead), shift_rows(smoothed, -lead), mismatch]
        is_copy = is_large & (mismatch < EPSILON)
        copies = fill_missing(copies, np.where(is_copy, shift_rows(analog, -lead), np.nan))
    return [*features, np.isfinite(copies).astype(np.float32)], copies


def predict_ridge(sources: Floats, targets: Floats, folds: Integers) -> Floats:
    """Regress each target on all sources, out of fold. Rows of fold -1 are never fitted."""
    inputs, targets = _bound_values(sources.reshape(len(sources), -1)), _bound_values(targets)
    masks = [folds == fold for fold in range(FOLD_COUNT)]
    grams = np.array([inputs[mask].T @ inputs[mask] for mask in masks], float)
    moments = np.array([inputs[mask].T @ targets[mask] for mask in masks], float)
    candidates = np.empty((len(RIDGE_PENALTIES), *targets.shape), np.float32)
    for fold in range(-1, FOLD_COUNT):
        is_fitted, rows = np.arange(FOLD_COUNT) != fold, folds == fold
        gram, moment = grams[is_fitted].sum(axis=0), moments[is_fitted].sum(axis=0)
        for predictions, penalty in zip(candidates, RIDGE_PENALTIES, strict=True):
            regularizer = penalty * (1 + (folds >= 0).sum()) * np.eye(len(gram))
            weights = np.linalg.solve(gram + regularizer, moment)
            predictions[rows] = inputs[rows] @ weights.astype(np.float32)
    best: Floats = min(candidates, key=lambda item: np.abs(item - targets)[folds >= 0].sum())
    return best


def generate_spatial_features(
    sources: Floats, hop_counts: Floats, targets: Floats, folds: Integers
) -> Iterator[Floats]:
    """Summarize `sources` [row, source, 3]: all, the nearest, and the most correlated."""
    yield predict_ridge(sources, targets, folds)
    yield from np.nanmean(sources, axis=1).T[:, :, None]
    for hops in np.where(hop_counts > 0, hop_counts, np.inf):
        is_nearest = np.isfinite(hops) & (hops == hops.min(axis=1, keepdims=True))
        weights = is_nearest.T.astype(np.float32)
        for values in sources.transpose(2, 0, 1)[:2]:
            yield np.nan_to_num(values) @ weights / (np.isfinite(values) @ weights)
        yield hops.min(axis=1).clip(0, MAX_HOP_COUNT + 1)
    recent = _bound_values(sources[folds >= 0, :, 1])
    scores = _bound_values(targets[folds >= 0]).T @ recent / (recent.std(axis=0) + EPSILON)
    ranking = np.argsort(np.where(hop_counts[0] == 0, np.inf, -scores), axis=1)
    for columns in ranking.T[:CORRELATED_SOURCE_COUNT]:
        yield from (sources[:, columns, 0], sources[:, columns, 1])
    yield np.nanmean(sources[:, :, 0][:, ranking[:, :8]], axis=2)


def compute_hop_counts(
    links: Sequence[Link], detector_ids: Sequence[str], source_ids: Sequence[str]
) -> Floats:
    """Return the downstream and upstream link counts [2, detector, source]; inf if too far."""
    successors: list[dict[str, list[str]]] = [defaultdict(list), defaultdict(list)]
    for link in links:
        successors[0][link.from_detector].append(link.to_detector)
        successors[1][link.to_detector].append(link.from_detector)
    hop_counts = np.empty((2, len(detector_ids), len(source_ids)), np.float32)
    for graph, rows in zip(successors, hop_counts, strict=True):
        for detector_id, row in zip(detector_ids, rows, strict=True):
            distances, frontier = {detector_id: 0}, {detector_id}
            for hop_count in range(1, MAX_HOP_COUNT + 1):
                frontier = {name for key in frontier for name in graph[key]} - distances.keys()
                distances |= dict.fromkeys(frontier, hop_count)
            row[:] = [distances.get(name, np.inf) for name in source_ids]
    return hop_counts


def _bound_values(values: Floats) -> Floats:
    return np.nan_to_num(values).clip(-MAX_DEVIATION, MAX_DEVIATION)
