"""python live.py NETWORK CASE SEED: the share of live slots, at each origin of the last 4 days."""

import os
import sys

import numpy as np
from protocol import load_backtest

from splitcast.evaluation.feeds import Feed
from splitcast.model.site_model import SiteModel

name, case, seed = sys.argv[1:]
backtest = load_backtest(name, case, int(seed), "last")
dataset, manifest = backtest.dataset, backtest.manifest
truth = backtest.true_dataset or dataset
counts, size = [], 0
for key, site in manifest.sites.items():
    feed = Feed(dataset.select_detectors(site.detectors))
    model = SiteModel(manifest, key, backtest.model)
    forecaster = model.create_forecaster()
    for row in range(dataset.row_count - 4 * 288, dataset.row_count):
        live = forecaster.encode_live(feed.advance_to(row), dataset.get_time(row)).live
        if np.isfinite(truth.target_values[row - 1]).any():
            weights = live.chunks[manifest.parameters.target][0].live_weights[0] > 0
            has_own = (weights * live.site.layout.chunks[0].membership).any(0)
            is_live = weights.any(0)
            distinct = len({item.tobytes() for item in weights.T[is_live]})
            counts.append((is_live.mean(), has_own.mean(), distinct / len(is_live)))
    size = max(size, sum(y.nbytes for x, y in model.get_state().items() if x.startswith("pools")))
print(
    os.environ.get("TAG"), *sys.argv[1:], "live, own, distinct", np.mean(counts, 0).round(3), size
)
