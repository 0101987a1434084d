"""How far a neighbor's mean live channel is from the site's own, and what a wrong scale costs.

    python neighbor_disagreement.py DATA RESULTS NAME LAYOUT

Pretrained weights without updates, middle span. Each cell is the MAE relative to the fallback.
"""

import sys
from pathlib import Path

import numpy as np

from benchmarks.accuracy.runs import Run, load_backtests
from splitcast.history.history import History
from splitcast.model import forecaster, samples
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from tests.history.support import get_labels

run = Run(sys.argv[3], "middle", "mature", sys.argv[4], 0, "joint")
[backtest] = load_backtests(Path(sys.argv[1]), Path(sys.argv[2]), run)
manifest, rows = backtest.manifest, backtest.schedule.scored_rows
forecaster.LiveInputCache._forecast_speed = lambda *arguments: None
histories, forecasters, factor, read_window = {}, {}, [1.0], samples.read_window
for name, site in manifest.sites.items():
    histories[name] = History(manifest.parameters, site.detectors, manifest.links)
    histories[name].add_readings(backtest.select_sites(name).get_block(0, rows.stop))
    forecasters[name] = SiteModel(manifest, name, ModelConfig()).create_forecaster()


def read_scaled_window(*arguments):
    window = read_window(*arguments)
    window.today[:, :6] *= factor[0]  # for the last 6 bins
    window.today[:, 8] *= (1 + factor[0]) / 2
    return window


def encode(name, origin):
    forecasters[name]._cache._entry = None
    return forecasters[name].encode_live(histories[name], origin)


samples.read_window = read_scaled_window
FACTORS, LIMITS = (1, 0.5, 0.8, 1.25, 1.5, 2), (9, 0.6, 0.45, 0.3)
errors, fallback_error = np.zeros((len(LIMITS), len(FACTORS))), 0
own_id = next(iter(manifest.sites))
neighbors = manifest.sites[own_id].neighbors
for row in rows[: -12 : len(rows) // 400]:
    origin = backtest.dataset.get_time(row)
    labels, mask = (
        get_labels(histories[own_id], np.array([origin]))[0],
        np.ones(len(neighbors), bool),
    )
    factor[0] = 1
    own = encode(own_id, origin)
    for column, factor[0] in enumerate(FACTORS):
        sent = [
            encode(x, origin).embeddings[manifest.sites[x].neighbors.index(own_id)]
            for x in neighbors
        ]
        for index, limit in enumerate(LIMITS):
            forecasters[own_id]._disagreement_limits = limit
            forecasters[own_id]._predictions = []
            values = forecasters[own_id].predict(own, np.array(sent), mask).values
            errors[index, column] += np.nansum(np.abs(values - labels))
    values = forecasters[own_id].predict(own, np.array(sent), ~mask).values
    fallback_error += np.nansum(np.abs(values - labels))
for limit, cells in zip(LIMITS, 100 * (errors / fallback_error - 1), strict=True):
    print(
        *sys.argv[3:],
        f"limit {limit}:",
        *(f"x{x} {y:+.2f}" for x, y in zip(FACTORS, cells, strict=True)),
    )
