"""python lasting_levels.py NETWORK TARGET DAY:FACTOR...: how often a lasting factor is flagged.

Every tenth detector of two sites is multiplied from 08:00 of DAY on. The count begins 3 days later.
"""

import os
import sys
from pathlib import Path

import numpy as np

from benchmarks.dirty_feed.faults import copy_dataset
from splitcast.evaluation.backtest import load_inputs
from splitcast.history.history import History

name, target, *cases = sys.argv[1:]
root = Path(os.environ["DATA_DIRECTORY"]) / name
manifest, recorded = load_inputs(root / "contiguous", root / "readings.npz", target)
day_rows = 86400 // manifest.parameters.interval_s
recorded = recorded.select_rows(0, min(recorded.row_count, 62 * day_rows))
for day, factor in ((int(x), float(y)) for x, y in (case.split(":") for case in cases)):
    dataset, results = copy_dataset(recorded), []
    columns = slice(None, None, 1 if factor == 1 else 10)
    values = dataset.values[target][day * day_rows + day_rows // 3 :, columns]
    if factor != 1:
        values[:] = np.round(values * factor)
    for site in list(manifest.sites.values())[:2]:
        readings, previous = dataset.select_detectors(site.detectors), 0
        history = History(dataset.parameters, site.detectors, manifest.links)
        is_selected = np.isin(site.detectors, dataset.detector_ids[columns])
        first_row = (day + 3) * day_rows + day_rows // 2
        for stop in range(first_row, dataset.row_count, day_rows // 24 * 29):
            history.add_readings(readings.get_block(previous, stop))
            flags, previous = history.get_detector_flags(dataset.get_time(stop)), stop
            flagged_ids = flags.get("undecided", []) + flags.get("implausible", [])
            is_counted = is_selected & (readings.target_values[stop - 1] >= 0)
            results += np.isin(site.detectors, flagged_ids)[is_counted].tolist()
    print(f"{name}, day {day}, times {factor}: {np.mean(results):.1%}", flush=True)
