"""The cheap protocol: the product's screening and forecaster, at every few origins of one span.

DATA_DIRECTORY holds the scored networks, and WORK_DIRECTORY receives caches and results.
"""

import os
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks.accuracy.runs import Run, load_backtests
from splitcast.evaluation import input_faults
from splitcast.evaluation.feeds import Feed
from splitcast.evaluation.site_runner import BacktestSite, RunOptions
from splitcast.history.congestion import CONGESTED_RATIO
from splitcast.model import batches, block_network, live_inputs
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT
from splitcast.region.topology import extract_site_manifests

DATA_DIRECTORY, WORK_DIRECTORY = (
    Path(os.environ[name]) for name in ("DATA_DIRECTORY", "WORK_DIRECTORY")
)
# Only the target is scored, so the second pass for speed is omitted.

for m in (live_inputs, block_network, batches):
    m.list_quantities = lambda target, has_speed=True: (target,)


def load_backtest(name, case, seed, span):
    """The case `rare` is `corrupt` with 1% of the readings wrong."""
    share = 0.01 if case == "rare" else 0.1
    input_faults.WRONG_READINGS = input_faults.WRONG_READINGS._replace(share=share)
    run = Run(name, span, case.replace("rare", "corrupt"), "interleaved", seed, "joint")
    return load_backtests(DATA_DIRECTORY, WORK_DIRECTORY, run)[0]


def get_site_columns(backtest):
    columns = {name: index for index, name in enumerate(backtest.dataset.detector_ids)}
    sites = backtest.manifest.sites
    return {key: np.array([columns[name] for name in sites[key].detectors]) for key in sites}


def select_origins(backtest, origin_count):
    """Return evenly spaced scored origins with labels. The odd stride visits every time of day."""
    truth, span = backtest.true_dataset or backtest.dataset, backtest.schedule.scored_rows
    rows = np.arange(span.start, span.stop - 12)
    rows = rows[np.isfinite(truth.target_values[rows + 2]).any(1)]
    return rows[:: len(rows) // origin_count | 1]


def read_labels(backtest, rows):
    """Return labels [origin, detector, horizon] without copied weeks, and the congested cells."""
    truth, span = backtest.true_dataset or backtest.dataset, backtest.schedule.scored_rows
    label_rows = rows[:, None] + np.array(truth.get_label_leads()) - 1
    labels, earlier = (truth.target_values[label_rows - lag].mT for lag in (0, 7 * 288))
    labels = np.where(((labels == earlier) & (labels >= 10)).all(2, keepdims=True), np.nan, labels)
    speed = truth.values["speed"]
    return labels, speed[rows - 1] < CONGESTED_RATIO * np.nanquantile(speed[: span.start], 0.85, 0)


def train_sites(sites, update_count):
    for _ in range(update_count):
        rounds = {key: site.run_round(False) for key, site in sites.items()}
        frames = {key: next(item) for key, item in rounds.items()}
        for key, item in rounds.items():
            with suppress(StopIteration):
                item.send({sender: sent[key] for sender, sent in frames.items() if key in sent})


def forecast_region(backtest, dataset, rows, update_count=0, is_local=False):
    """Return [origin, detector, horizon, (value, lower, upper)] from the inputs `dataset`.

    The sites make update_count updates on the rows before the first origin, and none afterwards.
    """
    manifest, columns = backtest.manifest, get_site_columns(backtest)
    model = replace(backtest.model, weights="local") if is_local else backtest.model
    feeds, sites = {}, {}
    for key, excerpt in extract_site_manifests(manifest).items():
        feeds[key] = Feed(dataset.select_detectors(manifest.sites[key].detectors))
        history = feeds[key].advance_to(rows[0])
        sites[key] = BacktestSite(excerpt, key, history, RunOptions(model, is_isolated=is_local))
        sites[key].set_origin(dataset.get_time(int(rows[0])))
    train_sites(sites, update_count)
    forecasters = {key: site.engine.model.create_forecaster() for key, site in sites.items()}
    results = np.zeros((len(rows), len(dataset.detector_ids), 3, 4), np.float32)
    for index, row in enumerate(rows.tolist()):
        encodings = {
            key: forecasters[key].encode_live(feed.advance_to(row), dataset.get_time(row))
            for key, feed in feeds.items()
        }
        for key, encoding in encodings.items():
            neighbors = manifest.sites[key].neighbors
            received = np.zeros((len(neighbors), LIVE_ROW_COUNT, EMBEDDING_SIZE), np.float32)
            for position, name in enumerate(neighbors):
                sent = encodings[name].embeddings[manifest.sites[name].neighbors.index(key)]
                received[position, : len(sent)] = sent
            item = forecasters[key].predict(
                encoding, received, np.full(len(neighbors), not is_local)
            )
            results[index, columns[key]] = np.stack(
                [
                    item.values,
                    item.lower,
                    item.upper,
                    item.values * 0 if item.congestion is None else item.congestion,
                ],
                -1,
            )
    return np.nan_to_num(results)
