"""Measures what the other sites' raw readings are worth to gradient-boosted trees.

    python journal/experiments/boosted_trees.py DATA/PEMS08/interleaved DATA/PEMS08/readings.npz

Requires `lightgbm`. One model is trained on the first 60% and scored on the middle 20%, once with
each detector's own site as its sources and once with every detector of the region. The inputs are
the product's features, the deviations of the most correlated sources, and a ridge regression on
the deviations of all sources.
"""

import click
import lightgbm
import numpy as np

from splitcast.cli.options import EXISTING_DIRECTORY, EXISTING_FILE
from splitcast.evaluation.backtest import load_inputs
from splitcast.evaluation.feeds import HIDDEN_S, Feed
from splitcast.evaluation.scores import SUDDEN_CHANGE_FRACTION
from splitcast.model.features import build_inputs
from splitcast.model.time_grid import DAY_S

WARM_UP_DAYS = 7
SOURCE_FEATURES = [0, 2, 4, 7, 11]  # deviations: recent, 3 lags, 3-hour trend
NEAREST_SOURCE_COUNT = 5
FOLD_COUNT = 4
RIDGE_PENALTY = 0.3  # per training row
TRAINING_SAMPLE_COUNT = 600_000
TREE_COUNT = 300
TREE_PARAMETERS = {"objective": "l1", "num_leaves": 127, "learning_rate": 0.07, "verbose": -1}
TREE_PARAMETERS |= {"min_data_in_leaf": 200, "feature_fraction": 0.5, "max_bin": 63}


def read_inputs(dataset, rows, hidden_s):
    """Return features [row, D, F], baselines and units [row, D, 3], from earlier days' profiles."""
    feed, parts = Feed(dataset), []
    day_rows = DAY_S // dataset.parameters.interval_s
    for start in range(rows.start, rows.stop, day_rows):
        stop = min(start + day_rows, rows.stop)
        origins = np.array([dataset.get_time(row) for row in range(start, stop)])
        inputs = build_inputs(feed.advance_to(stop).read_window(origins, hidden_s))
        units = np.broadcast_to(inputs.unit, inputs.baseline.shape)
        parts.append([x.transpose(1, 2, 0) for x in (inputs.features, inputs.baseline, units)])
    return [np.concatenate(arrays) for arrays in zip(*parts, strict=True)]


def predict_out_of_fold(inputs, targets, folds):
    """Fit ridge regressions; no row's prediction uses its own fold or the scored rows (fold -1)."""
    predictions = np.empty_like(targets)
    for fold in range(-1, FOLD_COUNT):
        is_training = (folds >= 0) & (folds != fold)
        known = inputs[is_training]
        gram = known.T @ known + RIDGE_PENALTY * len(known) * np.eye(known.shape[1])
        weights = np.linalg.solve(gram, known.T @ targets[is_training])
        predictions[folds == fold] = inputs[folds == fold] @ weights
    return predictions


def build_context(sources, targets, folds):
    """sources [row, source, 5], targets [row, D] -> [row, D, feature]."""
    sources, targets = sources.clip(-4, 4), np.nan_to_num(targets).clip(-4, 4)
    recent = sources[folds >= 0, :, 0]
    scores = np.abs(targets[folds >= 0].T @ recent) / (recent.std(axis=0) + 1e-6)
    nearest = np.argsort(-scores, axis=1)[:, :NEAREST_SOURCE_COUNT]
    ridge = predict_out_of_fold(sources.reshape(len(sources), -1), targets, folds)
    means = np.repeat(sources.mean(axis=1, keepdims=True), targets.shape[1], axis=1)
    return np.dstack([sources[:, nearest].reshape(*targets.shape, -1), ridge, means])


def predict_with_trees(features, targets, units, folds):
    """Return the predictions of the scored rows."""
    rows, columns = np.nonzero(np.isfinite(targets) & (folds >= 0)[:, None])
    chosen = np.random.default_rng(0).permutation(len(rows))[:TRAINING_SAMPLE_COUNT]
    samples = rows[chosen], columns[chosen]
    training_set = lightgbm.Dataset(features[samples], targets[samples], weight=units[samples])
    trees = lightgbm.train(TREE_PARAMETERS, training_set, TREE_COUNT)
    scored = features[folds < 0]
    return trees.predict(scored.reshape(-1, scored.shape[2])).reshape(scored.shape[:2])


@click.command()
@click.argument("topology", type=EXISTING_DIRECTORY)
@click.argument("readings", type=EXISTING_FILE)
@click.option("--target", default="flow")
@click.option("--horizon-index", default=1, help="0, 1 or 2 for 15, 30 or 60 minutes.")
def main(topology, readings, target, horizon_index):
    manifest, dataset = load_inputs(topology, readings, target)
    day_rows = DAY_S // dataset.parameters.interval_s
    rows = range(WARM_UP_DAYS * day_rows, dataset.row_count * 4 // 5)
    indices = np.array(rows)
    folds = np.where(indices < dataset.row_count * 3 // 5, indices // day_rows % FOLD_COUNT, -1)
    labels = dataset.compute_labels(rows)[:, :, horizon_index]
    owners = np.array([name for name, site in manifest.sites.items() for _ in site.detectors])
    live_inputs = read_inputs(dataset, rows, 0)
    live_sources = live_inputs[0][:, :, SOURCE_FEATURES]

    for condition in ("all", "feed_outage"):
        hidden_s = HIDDEN_S[condition]
        features, *scaling = read_inputs(dataset, rows, hidden_s) if hidden_s else live_inputs
        baselines, units = (array[:, :, horizon_index] for array in scaling)
        targets = (labels - baselines) / units
        own_contexts, other_contexts = [], []
        for site_id in manifest.sites:
            is_own = owners == site_id
            own_sources = features[:, is_own][:, :, SOURCE_FEATURES]
            all_sources = np.hstack([own_sources, live_sources[:, ~is_own]])
            own_contexts.append(build_context(own_sources, targets[:, is_own], folds))
            other_contexts.append(build_context(all_sources, targets[:, is_own], folds))
        local_features = np.dstack([features, np.hstack(own_contexts)])
        scored_targets, scored_units = targets[folds < 0], units[folds < 0]
        errors = [
            np.abs(predict_with_trees(inputs, targets, units, folds) - scored_targets)
            * scored_units
            for inputs in (local_features, np.dstack([local_features, np.hstack(other_contexts)]))
        ]
        slices = {condition: np.isfinite(scored_targets)}
        if not hidden_s:
            distances = np.abs(scored_targets) * scored_units
            threshold = np.nanquantile(distances, 1 - SUDDEN_CHANGE_FRACTION)
            slices["furthest 5% from the baseline"] = distances > threshold
        for name, mask in slices.items():
            local_mae, pooled_mae = (error[mask].mean() for error in errors)
            print(
                f"{name}: own site {local_mae:.3f}, all sites {pooled_mae:.3f}, "
                f"gain {100 * (1 - pooled_mae / local_mae):.2f}%",
                flush=True,
            )


if __name__ == "__main__":
    main()
