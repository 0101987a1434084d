"""The boosted-tree control: what an operator can build alone with LightGBM.

A site has one model per feed condition, for all its detectors and horizons. It is fitted at the
start of the scored span and again whenever the site's history has doubled. Profiles and recent
readings always follow the feed.
"""

import warnings
from collections.abc import Generator, Iterable
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np

from splitcast.evaluation import tree_features
from splitcast.evaluation.dataset import Dataset
from splitcast.evaluation.feeds import HIDDEN_S, count_hidden_rows
from splitcast.evaluation.forecasts import Forecasts
from splitcast.evaluation.parallel import Frames
from splitcast.evaluation.series import (
    apply_feed_delays,
    compute_window_means,
    fill_missing,
    shift_rows,
)
from splitcast.evaluation.tree_features import Deviations
from splitcast.schema.arrays import Floats, Integers
from splitcast.schema.quantities import HORIZONS_MIN

# (samples per horizon, trees) for each condition. Less history gets proportionally fewer trees.
MODEL_SIZES = {"all": (250_000, 360), "feed_late": (80_000, 120), "feed_outage": (125_000, 180)}
MIN_TREE_FRACTION = 1 / 3
TREE_PARAMETERS = {
    "objective": "l1",
    "learning_rate": 0.06,
    "num_leaves": 63,
    "min_data_in_leaf": 100,
    "feature_fraction": 0.4,
    "max_bin": 63,
    "force_row_wise": True,
    "num_threads": 1,
    "verbose": -1,
}
LINEAR_SAMPLE_COUNT = 100_000
LINEAR_ITERATION_COUNT = 15
MAX_ROUNDED_COUNT = 10  # vehicles per bin; the median of a count is an integer

Samples = tuple[Integers, Integers]  # rows and detector columns


class RegressionData(NamedTuple):
    """One horizon. The trees predict (label - baseline) / unit."""

    training_inputs: Floats
    training_targets: Floats
    scored_inputs: Floats
    baseline: Floats  # [scored origin, detector]
    unit: Floats


def run_trees(
    own: Dataset, neighbors: Dataset | None, scored_rows: range
) -> Generator[Frames, Frames, Forecasts]:
    """Run one round per condition, sending nothing. `neighbors` stay live in every condition."""
    shape = len(scored_rows), len(HIDDEN_S), len(own.detector_ids), len(HORIZONS_MIN)
    values: Floats = np.zeros(shape, np.float32)
    first_row = own.find_first_reading_row()
    (delay,) = own.group_columns_by_delay()  # a site has one feed
    fit_rows = [max(scored_rows.start, first_row + 1)]
    while fit_rows[-1] < scored_rows.stop:
        fit_rows.append(min(2 * fit_rows[-1] - first_row, scored_rows.stop))
    with warnings.catch_warnings(action="ignore", category=RuntimeWarning):  # means of only NaN
        fits = {
            (start, stop): TreeInputs(own, neighbors, range(first_row, stop), start)
            for start, stop in pairwise(fit_rows)
        }
        for index, (name, lag) in enumerate(zip(HIDDEN_S, count_hidden_rows(own), strict=True)):
            for (start, stop), inputs in fits.items():
                origins = slice(start - scored_rows.start, stop - scored_rows.start)
                values[origins, index] = inputs.predict_origins(lag + delay, *MODEL_SIZES[name])
            yield {}
    if own.parameters.target == "flow" and not (own.target_values[: fit_rows[0]] % 1 > 0).any():
        counts = values * own.label_row_count
        values = np.where(counts < MAX_ROUNDED_COUNT, counts.round(), counts) / own.label_row_count
    return Forecasts(values)


class TreeInputs:
    """The dataset's `rows`, fitted as they have arrived at `fit_row`, and forecast from there."""

    def __init__(
        self,
        own: Dataset,
        neighbors: Dataset | None,
        rows: range,
        fit_row: int,
    ) -> None:
        self._origins = np.arange(fit_row, rows.stop) - rows.start
        max_delay = max(own.delay_rows.values(), default=0)  # of any site's feed
        self._fit_row = fit_row = max(fit_row - rows.start - max_delay, 1)
        links = own.links
        own, target = own.select_rows(rows.start, rows.stop), own.parameters.target
        self._series = Deviations(own, target, fit_row)
        covariates = [Deviations(own, name, fit_row) for name in own.values if name != target]
        self._past_features = tree_features.compute_past_features(self._series, covariates)
        self._own_hops = tree_features.compute_hop_counts(links, own.detector_ids, own.detector_ids)
        self._neighbor_groups = []
        if neighbors:
            series = Deviations(neighbors.select_rows(rows.start, rows.stop), target, fit_row)
            hops = tree_features.compute_hop_counts(links, own.detector_ids, neighbors.detector_ids)
            self._neighbor_groups.append((apply_feed_delays(series.sources, neighbors), hops))

    def predict_origins(self, lag: int, sample_count: int, tree_count: int) -> Floats:
        """Return [origin, detector, horizon] without the newest `lag` own rows."""
        import lightgbm  # an optional dependency

        problems = [self._build_problem(lag, lead, sample_count) for lead in self._series.leads]
        targets = np.concatenate([item.training_targets for item in problems])
        forecasts = [item.baseline for item in problems]
        if len(targets) > 1:
            inputs = np.concatenate([item.training_inputs for item in problems])
            fraction = max(len(targets) / (sample_count * len(problems)), MIN_TREE_FRACTION)
            dataset = lightgbm.Dataset(inputs, targets)
            model = lightgbm.train(TREE_PARAMETERS, dataset, int(tree_count * fraction))
            for forecast, item in zip(forecasts, problems, strict=True):
                corrections = model.predict(item.scored_inputs, num_threads=1)
                forecast += item.unit * np.asarray(corrections).reshape(forecast.shape)
        return np.dstack(forecasts).clip(0)

    def _build_problem(self, lag: int, lead: int, sample_count: int) -> RegressionData:
        series = self._series
        rows = np.arange(len(series.values))
        folds = rows // series.day_rows % tree_features.FOLD_COUNT
        folds[rows + lead > self._fit_row] = -1
        labels = np.where(folds[:, None] >= 0, shift_rows(series.values, -lead), np.nan)
        analogs, copies = tree_features.read_analog_days(series, lag, lead)
        measured = np.where(np.isfinite(copies), np.nan, labels)
        baseline, unit, relative = _fit_linear_baseline(series, lag, lead, measured)

        groups = [(shift_rows(series.sources, lag), self._own_hops), *self._neighbor_groups]
        deviations = shift_rows(series.deviation, -lead)
        all_sources = np.hstack([sources for sources, _ in groups])
        features = chain(
            (shift_rows(item, lag) for item in self._past_features),
            tree_features.generate_horizon_features(series, lag, lead),
            analogs,
            relative,
            *(tree_features.generate_spatial_features(*item, deviations, folds) for item in groups),
            [tree_features.predict_ridge(all_sources, (measured - baseline) / unit, folds)],
        )
        baseline = fill_missing(copies, baseline)
        training = _sample_labels(labels, sample_count)
        scored = np.meshgrid(self._origins, np.arange(labels.shape[1]), indexing="ij")
        inputs = _gather_features(
            features,
            labels.shape,
            (np.append(training[0], scored[0]), np.append(training[1], scored[1])),
        )
        count = len(training[0])
        targets = ((labels - baseline) / unit)[training]
        origins = self._origins
        return RegressionData(
            inputs[:count], targets, inputs[count:], baseline[origins], unit[origins]
        )


def _fit_linear_baseline(
    series: Deviations, lag: int, lead: int, labels: Floats
) -> tuple[Floats, Floats, list[Floats]]:
    """Return a median regression on recent deviations, its residuals' unit, and features of it.

    Trees cannot extrapolate. The baseline and the unit both grow with the deviation, so the
    forecast follows deviations that are larger than any in the training rows, as on a holiday.
    """
    profile, scale = shift_rows(series.profile, -lead), series.scale
    terms = [shift_rows(item, lag) for item in (series.deviation, *series.trends[:5])]
    ratio = (profile + scale) / (shift_rows(series.profile, lag) + scale)
    terms += [item * ratio.clip(0, 4) for item in terms[1:4]]
    terms += [(shift_rows(item, -lead) - profile) / scale for item in series.other_profiles]
    terms = [np.nan_to_num(item) for item in terms]
    samples = _sample_labels(labels, LINEAR_SAMPLE_COUNT)
    inputs = _gather_features(terms, labels.shape, samples).astype(float)
    targets = ((labels - profile) / scale)[samples]
    prior = np.eye(len(terms))[1]  # without labels, the deviation of the last 3 bins persists
    weights = np.ones(len(targets))
    for _ in range(LINEAR_ITERATION_COUNT):  # iteratively reweighted least squares
        weighted = inputs.T * weights
        solution = np.linalg.solve(
            weighted @ inputs + np.eye(len(terms)), weighted @ targets + prior
        )
        weights = 1 / np.abs(inputs @ solution - targets).clip(0.05)
    deviation = np.tensordot(solution.astype(np.float32), terms, 1)
    magnitude = compute_window_means(np.abs(series.deviation), -5 * series.bin_rows, 0)
    factor = 1 + fill_missing(shift_rows(magnitude, lag), 1) / 2
    features: list[Floats] = [deviation, deviation / factor, factor]
    features += [(terms[index] - deviation) / factor for index in (0, 1, 3, 6)]
    return profile + scale * deviation, scale * factor, features


def _sample_labels(labels: Floats, sample_count: int) -> Samples:
    rows, columns = np.nonzero(np.isfinite(labels))
    chosen = np.sort(np.random.default_rng(0).permutation(len(rows))[:sample_count])
    return rows[chosen], columns[chosen]


def _gather_features(
    features: Iterable[np.ndarray], shape: tuple[int, ...], samples: Samples
) -> Floats:
    """Return [sample, feature]."""
    indices = np.ravel_multi_index(samples, shape)
    columns = [np.broadcast_to(item, shape).ravel()[indices] for item in features]
    return np.ascontiguousarray(np.array(columns, np.float32).T)
