"""python walk_forward.py NETWORK CASE SEED WEIGHTS [UPDATES]: a short backtest of the middle span.

It needs the variables of shipped_reliability/protocol.py, and that directory on PYTHONPATH. With
the variables of trained_pooling.py, it sends that design's slots. SPAN=last scores the last span.
"""

import importlib
import os
import sys
from dataclasses import replace

import numpy as np
from protocol import get_site_columns, load_backtest, read_labels, select_origins, train_sites

from splitcast.evaluation.feeds import Feed
from splitcast.evaluation.site_runner import BacktestSite, RunOptions
from splitcast.region.topology import extract_site_manifests

ORIGIN_COUNT, UPDATES_PER_ORIGIN = 400, 8

if "POOLING" in os.environ:
    importlib.import_module("trained_pooling")
name, case, seed, weights, *optional = sys.argv[1:]
backtest = load_backtest(name, case, int(seed), os.environ.get("SPAN", "middle"))
dataset, manifest, columns = backtest.dataset, backtest.manifest, get_site_columns(backtest)
options = RunOptions(replace(backtest.model, weights=weights), is_isolated="local" in weights)
rows = select_origins(backtest, ORIGIN_COUNT)
feeds, sites = {}, {}
for key, excerpt in extract_site_manifests(manifest).items():
    feeds[key] = Feed(dataset.select_detectors(manifest.sites[key].detectors))
    sites[key] = BacktestSite(excerpt, key, feeds[key].advance_to(rows[0]), options)
    sites[key].set_origin(dataset.get_time(int(rows[0])))
train_sites(sites, int(optional[0]) if optional else 3000)
results = np.zeros((3, len(rows), len(dataset.detector_ids), 3), np.float32)
for index, row in enumerate(rows.tolist()):
    for key, feed in feeds.items():
        feed.advance_to(row)
        sites[key].set_origin(dataset.get_time(row))
    train_sites(sites, UPDATES_PER_ORIGIN)
    for key, feed in feeds.items():
        served = sites[key].predict_conditions([feed.history], dataset.get_time(row))[0]
        results[:, index, columns[key]] = served.values[0], served.lower[0], served.upper[0]
(values, lower, upper), (labels, is_congested) = np.nan_to_num(results), read_labels(backtest, rows)
is_covered = np.where(np.isnan(labels), np.nan, (lower <= labels) & (labels <= upper))
slices = {"all": slice(None), "congested": is_congested}
if backtest.dead_cells is not None:
    slices["dead"] = backtest.dead_cells[rows - 1]
for key, cells in slices.items():
    error, coverage = np.nanmean(np.abs(values - labels)[cells]), np.nanmean(is_covered[cells])
    print(f"{key}: MAE {error:.4f}, coverage {coverage:.3f}")
