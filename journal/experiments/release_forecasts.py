"""Saves the `joint` forecasts of release 0.3.0 for `python -m benchmarks.accuracy`.

    PYTHON_OF_0.3.0 release_forecasts.py DATA RESULTS NAME.SPAN.CASE.LAYOUT.SEED

CASE is `mature` or `new`. Run the benchmark once before, so that RESULTS has AMSTERDAM.npz.
"""

import pickle
import sys
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import Backtest, load_inputs, plan_jobs
from splitcast.evaluation.parallel import run_jobs
from splitcast.evaluation.schedule import Schedule, build_schedule
from splitcast.evaluation.site_runner import RunOptions

NEW_CASE_UPDATES = 3000  # about the update budget of 8 days of history


def run_joint(manifest, dataset, schedule):
    jobs = plan_jobs("joint", manifest, Backtest(manifest, dataset, schedule), RunOptions())
    return {name: (result.served,) for _, name, result in run_jobs(jobs, lambda fraction: None)}


def run_new_members(manifest, dataset, end_row):
    day_rows = 86400 // dataset.parameters.interval_s
    window = dataset.select_rows(end_row - 10 * day_rows, end_row)
    first_row = 8 * day_rows - day_rows // 24
    schedule = Schedule(first_row, range(8 * day_rows, 10 * day_rows), NEW_CASE_UPDATES)
    for site_id, site in manifest.sites.items():
        shortened = window.select_detectors(window.detector_ids)  # a copy
        for values in shortened.values.values():
            values[:first_row, np.isin(window.detector_ids, site.detectors)] = np.nan
        yield site_id, run_joint(manifest, shortened, schedule)[site_id]


def main(data_directory, results_directory, run):
    name, span, case, layout, seed = run.split(".")
    directory, results_directory = Path(data_directory, name), Path(results_directory)
    path = results_directory / f"{name}.npz" if name == "AMSTERDAM" else directory / "readings.npz"
    target = "speed" if name in ("METR-LA", "AMSTERDAM") else "flow"
    manifest, dataset = load_inputs(directory / layout, path, target, int(seed))
    schedule = build_schedule(dataset.row_count, span)
    if case == "new":
        sites = dict(run_new_members(manifest, dataset, schedule.scored_rows.stop))
    else:
        sites = run_joint(manifest, dataset, schedule)
    (results_directory / f"{run}.0.3.0.pickle").write_bytes(pickle.dumps({"0.3.0": sites}))


if __name__ == "__main__":
    main(*sys.argv[1:])
