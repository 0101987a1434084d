"""python swaps.py NETWORK: the share of hours in which swapped flows are flagged."""

import os
import sys
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import load_inputs
from splitcast.history.history import History

root = Path(os.environ["DATA_DIRECTORY"]) / sys.argv[1]
manifest, recorded = load_inputs(root / "contiguous", root / "readings.npz", "flow")
hour_rows, random, results = 3600 // manifest.parameters.interval_s, np.random.default_rng(0), []
for site in list(manifest.sites.values())[:2]:
    dataset = recorded.select_detectors(site.detectors)
    history, previous = History(dataset.parameters, site.detectors, manifest.links), 0
    for day in range(14, 34, 2):
        start = (24 * day + random.integers(24)) * hour_rows
        columns = random.choice(len(site.detectors), 4, replace=False)
        rows, sources = slice(start, start + 10 * hour_rows), columns[[1, 0, 3, 2]]
        for values in dataset.values.values():
            values[rows, columns] = values[rows, sources]
        for stop in range(start + hour_rows, rows.stop + 1, hour_rows):
            history.add_readings(dataset.get_block(previous, stop))
            flags, previous = history.get_detector_flags(dataset.get_time(stop)), stop
            is_flagged = np.isin(
                site.detectors, flags.get("undecided", []) + flags.get("implausible", [])
            )
            means = np.nanmean(dataset.target_values[stop - hour_rows : stop], axis=0)
            ratios = np.ones(len(means))
            ratios[columns] = means[columns] / means[sources]
            results.append(np.stack([ratios, is_flagged]))
ratios, is_flagged = np.hstack(results)
print(f"{sys.argv[1]}, not swapped: {is_flagged[ratios == 1].mean():.1%}", end="")
for low, high in ((0, 0.5), (0.5, 0.67), (1.5, 2), (2, np.inf)):
    print(f"; {low} to {high}: {is_flagged[(low <= ratios) & (ratios < high)].mean():.0%}", end="")
print()
