"""python slot_cache.py SPAN NETWORK SEED CASE: cache the product's trunk outputs for slot_training.

Each array is [site, row, detector, ...], padded to the largest site.
"""

import copy
import pickle
import sys
from dataclasses import replace

import numpy as np
from protocol import WORK_DIRECTORY, get_site_columns, load_backtest, read_labels, select_origins

from splitcast.evaluation.feeds import Feed
from splitcast.model.correlations import get_detector_signals
from splitcast.model.features import ENCODER_FEATURE_COUNT, RELATIVE_UNIT, build_inputs
from splitcast.model.samples import SampleReader
from splitcast.model.split_network import SplitNetwork
from splitcast.model.window import COVARIATE_LAGS, TRAINING_LAGS, read_window

TRAINING_ROW_COUNT, ORIGIN_COUNT, CHUNK_SIZE = 2400, 400, 12


def hide_detectors(random, window):
    """In half of the rows, 25% of the detectors lose 0.25 to 14 days of inputs, but no label."""
    window = copy.deepcopy(window)
    shape = len(window.today), 1, 1, window.today.shape[2]
    is_dead = (random.random(shape) < 0.25) & (random.random((shape[0], 1, 1, 1)) < 0.5)
    dead_days = np.where(is_dead, 0.25 * 56 ** random.random(shape), -1)
    np.copyto(window.today, np.nan, where=is_dead[:, 0])
    np.copyto(window.days, np.nan, where=window.lags[:, None] <= dead_days)
    for values in window.covariates:
        if values is not None:
            np.copyto(values, np.nan, where=COVARIATE_LAGS[:, None] <= dead_days)
    return window


def describe_sender(inputs, reader, config):
    is_busy = np.fmax(reader.get_mean_counts(), 0) >= config.low_count
    activity = inputs.has_reading & inputs.has_reading[:, :1] & inputs.has_profile[:, None]
    is_live = (activity | ~activity.any(2, keepdims=True)).all(1) & activity[:, 0] & is_busy
    return {
        "encoder_features": np.float16(inputs.features[:, :ENCODER_FEATURE_COUNT].mT),
        "expectations": np.float16(inputs.expectations.mT),
        "is_live": is_live,
        "has_profile": inputs.has_profile & is_busy,
    }


def describe_receiver(inputs, networks, prefix):
    row_count, _, detector_count = inputs.features.shape
    arrays = {}
    for name, network in networks.items():
        parts = [x.reshape(-1, row_count, detector_count) for x in network.run_trunk(inputs)]
        arrays[f"{prefix}.{name}"] = np.float16(np.concatenate(parts).transpose(1, 2, 0))
    arrays[f"{prefix}.targets"] = inputs.targets.mT
    arrays[f"{prefix}.units"] = (inputs.has_label * inputs.unit).mT
    return arrays


def join_sites(sites):
    """[site][chunk][name] -> {name: array}"""
    joined = {}
    for name in sites[0][0]:
        arrays = [np.concatenate([chunk[name] for chunk in site]) for site in sites]
        shape = len(arrays), len(arrays[0]), max(x.shape[1] for x in arrays), *arrays[0].shape[2:]
        joined[name] = np.zeros(shape, arrays[0].dtype)
        for index, array in enumerate(arrays):
            joined[name][index, :, : array.shape[1]] = array
    return joined


def main(span, name, seed, case):
    backtest = load_backtest(name, case, int(seed), span)
    dataset, truth = backtest.dataset, backtest.true_dataset or backtest.dataset
    random, target = np.random.default_rng(int(seed)), dataset.parameters.target
    rows = select_origins(backtest, ORIGIN_COUNT)
    candidates = np.arange(max(rows[0] - 56 * 288, 0) + 3 * 288, rows[0] - 12)
    candidates = candidates[np.isfinite(truth.target_values[candidates + 2]).any(1)]
    origins = dataset.get_time(random.choice(candidates, TRAINING_ROW_COUNT, replace=False))
    training, scored = [], []
    for site_id in backtest.manifest.sites:
        networks = {
            key: SplitNetwork(backtest.manifest, site_id, replace(backtest.model, weights=key))
            for key in ("joint", "local")
        }
        layout, feed = networks["joint"].layout, Feed(backtest.select_sites(site_id))
        reader = SampleReader(feed.advance_to(int(rows[0])), layout)
        levels = reader.get_levels(target)
        training.append([]), scored.append([])
        for chunk in origins.reshape(-1, CHUNK_SIZE):
            fault, length = random.random((2, CHUNK_SIZE))
            hidden_s = np.where(
                fault < 0.2, 1200 * 36**length, (fault > 0.93) * (1 + (length > 0.5)) * 300
            )
            window = read_window(reader, target, chunk, TRAINING_LAGS, hidden_s.astype(int))
            dead = build_inputs(hide_detectors(random, window), levels, 1)
            plain = build_inputs(window, levels, 1)
            arrays = describe_sender(plain, reader, backtest.model)
            arrays["signals"] = np.concatenate(get_detector_signals(plain, levels.means), 1).mT
            arrays |= describe_receiver(plain, networks, "plain") | describe_receiver(
                dead, networks, "dead"
            )
            for key in ("plain.units", "dead.units"):
                arrays[key] = arrays[key] / (RELATIVE_UNIT * levels.means.sum())
            training[-1].append(arrays)
        for row in rows.tolist():
            reader = SampleReader(feed.advance_to(row), layout)
            inputs = reader.read_live_inputs(dataset.get_time(row), target)
            arrays = describe_sender(inputs, reader, backtest.model)
            arrays |= describe_receiver(inputs, networks, "plain")
            scored[-1].append(arrays | {"profile": inputs.profile.mT, "unit": inputs.unit.mT})
    labels = read_labels(backtest, rows)[0]
    is_dead = (
        backtest.dead_cells[rows - 1] if case == "faulty" else np.zeros(labels.shape[:2], bool)
    )
    answers = [
        [
            {
                "labels": np.nan_to_num(labels[:, own]),
                "has_label": np.isfinite(labels[:, own]),
                "is_dead": is_dead[:, own],
            }
        ]
        for own in get_site_columns(backtest).values()
    ]
    result = backtest.manifest, join_sites(training), join_sites(scored) | join_sites(answers)
    (WORK_DIRECTORY / f"slots.{span}.{name}.{seed}.{case}").write_bytes(pickle.dumps(result, 5))


if __name__ == "__main__":
    main(*sys.argv[1:])
