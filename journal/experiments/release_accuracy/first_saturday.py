"""python first_saturday.py NAME WEEK: the MAE on a Saturday, for sites that began on Tuesday."""

import os
import sys
from dataclasses import replace
from pathlib import Path

from benchmarks.accuracy.runs import Run, load_backtests
from splitcast.evaluation.backtest import run_backtest
from splitcast.evaluation.schedule import build_schedule

if __name__ == "__main__":
    name, week = sys.argv[1:]
    directories = (Path(os.environ[key]) for key in ("DATA_DIRECTORY", "WORK_DIRECTORY"))
    [backtest] = load_backtests(*directories, Run(name, "last", "mature", "interleaved", 0, ""))
    first_day = (5 - backtest.dataset.start // 86_400) % 7 + 7 * int(week)  # day 5 was a Tuesday
    dataset = backtest.dataset.select_rows(288 * first_day, 288 * (first_day + 5))
    schedule = build_schedule(dataset.row_count, "last", 1000, 24)
    variants = ["joint", "fallback", "local", "profile"]
    backtest = replace(backtest, dataset=dataset, schedule=schedule)
    scores = run_backtest(backtest, variants, core_count=1)
    print(name, {x: scores.sum_sites(x, "all").compute_mae().mean().round(3) for x in variants})
