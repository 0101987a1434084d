"""python upgrade.py NETWORK DAYS...: the MAE when the sites withhold all but the last DAYS days."""

import sys

import numpy as np
import protocol

name, *cases = sys.argv[1:]
backtest = protocol.load_backtest(name, "mature", 0, "last")
rows = protocol.select_origins(backtest, 200)
labels, _ = protocol.read_labels(backtest, rows)
train_sites = protocol.train_sites


def train_upgraded_sites(sites, update_count):
    if case.isdigit():
        last_origin = backtest.dataset.get_time(int(rows[0])) - int(case) * 86400 - 1
        for site in sites.values():
            site.engine.model.withhold_unrecorded_pools(last_origin)
    train_sites(sites, update_count)


protocol.train_sites = train_upgraded_sites
for case in cases:  # also `local`, and `joint` for no withheld time
    results = protocol.forecast_region(backtest, backtest.dataset, rows, 1500, case == "local")
    print(name, case, f"{np.nanmean(np.abs(results[..., 0] - labels)):.4f}", flush=True)
