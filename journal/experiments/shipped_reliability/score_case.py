"""python score_case.py SPAN NETWORK CASE SEED [OLD_WEIGHTS_FILE]: score a case by the protocol.

With OLD_WEIGHTS_FILE, such as joint.npz of 0.6.0, the reliability check is off as well.
"""

import sys
from dataclasses import replace

import numpy as np
from protocol import forecast_region, load_backtest, read_labels, select_origins

from splitcast.history.screening import screener

span, name, case, seed, *old_weights = sys.argv[1:]
backtest = load_backtest(name, case, int(seed), span)
if old_weights:
    backtest = replace(backtest, model=replace(backtest.model, weights=old_weights[0]))
    screener.JUDGED_TARGETS = ()
rows = select_origins(backtest, 300)
labels, is_congested = read_labels(backtest, rows)
values, lower, upper, _ = np.moveaxis(forecast_region(backtest, backtest.dataset, rows), -1, 0)
errors = np.abs(values - labels)
is_covered = np.where(np.isnan(labels), np.nan, (lower <= labels) & (labels <= upper))
slices = {"all": slice(None), "congested": is_congested, "open": (values > 0) | (labels == 0)}
if backtest.dead_cells is not None:
    slices["dead"] = backtest.dead_cells[rows - 1]
elif truth := backtest.true_dataset:
    slices["wrong"] = np.abs(backtest.dataset.target_values - truth.target_values)[rows - 1] > 0
for key, cells in slices.items():
    print(
        f"{key}: MAE {np.nanmean(errors[cells]):.4f}, coverage {np.nanmean(is_covered[cells]):.3f}"
    )
