"""The error on the day after 14 days of history, in five blocks, from 07:00.

    python upgrade_error.py DATA RESULTS NAME INITIAL_UPDATES

Run it on release 0.4.0 with 9800 updates, the budget of 14 days, and on the next with 1.
"""

import sys
from dataclasses import replace
from pathlib import Path

from benchmarks.accuracy.runs import Run, load_backtests
from splitcast.evaluation.backtest import run_backtest
from splitcast.evaluation.schedule import Schedule

LIVE_BATCHES_PER_HOUR = 900  # new ones: a live site uses each 8 times, at an eighth of the rate

if __name__ == "__main__":
    data, results, name, update_count = sys.argv[1:]
    run = Run(name, "last", "mature", "interleaved", 0, "joint")
    (backtest,) = load_backtests(Path(data), Path(results), run)
    dataset = backtest.dataset
    day_rows = 86400 // dataset.parameters.interval_s
    end_row = (dataset.row_count // day_rows - 5) * day_rows + day_rows * 7 // 24
    rows = range(14 * day_rows, 15 * day_rows)
    schedule = Schedule(rows.start, rows, int(update_count), LIVE_BATCHES_PER_HOUR)
    dataset = dataset.select_rows(end_row - rows.stop, end_row)
    scores = run_backtest(replace(backtest, dataset=dataset, schedule=schedule), ["joint"])
    totals = scores.sum_sites("joint", "not_repeated")
    blocks = totals.error_sums.sum(axis=1) / totals.label_counts.sum(axis=1).clip(1)
    print(name, update_count, f"{totals.compute_mae().mean():.4f}", blocks.round(3))
