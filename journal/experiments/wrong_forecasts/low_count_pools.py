"""python low_count_pools.py DATA: the leakage and the gain under the rules for low counts."""

import json
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import generate_forecasts, load_inputs
from splitcast.evaluation.cases import Backtest, split_case
from splitcast.evaluation.leakage import measure_leakage
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.evaluation.scores import Scorer
from splitcast.evaluation.site_runner import RunOptions
from splitcast.model.config import ModelConfig

if __name__ == "__main__":
    for name, target, case in (
        ("METR-LA", "speed", "whole site"),
        ("PEMS04", "flow", "all low counts"),
    ):
        directory = Path(sys.argv[1], name)
        manifest, dataset = load_inputs(
            directory / "interleaved", directory / "readings.npz", target
        )
        dataset = dataset.select_rows(0, 17 * 288)
        report = measure_leakage(manifest, dataset, RunOptions(), 3000, case_names=(case,))
        print(name, json.dumps(report["cases"][case]), flush=True)
    directory = Path(sys.argv[1], "METR-LA")
    manifest, dataset = load_inputs(directory / "interleaved", directory / "readings.npz", "speed")
    dataset = dataset.select_rows(dataset.row_count - 23 * 288, dataset.row_count)
    schedule = BacktestSchedule(21 * 288, range(21 * 288, 23 * 288), 500, 1)
    for gap_share in (0, 0.01):
        is_gap = np.random.default_rng(0).random(dataset.target_values.shape) < gap_share
        speeds = np.where(is_gap, np.float32(np.nan), dataset.target_values)
        inputs = replace(dataset, values={"speed": speeds})
        [backtest] = split_case(Backtest(manifest, inputs, schedule, ModelConfig()), "mature")
        scorer = Scorer([backtest], ["joint"])
        for result in generate_forecasts([backtest], ["joint"], core_count=1):
            scorer.add_forecasts(*result)
        error = scorer.scores.sum_sites("joint", "all").compute_mae().mean()
        print(f"MAE with {gap_share:.0%} gaps: {error:.4f}", flush=True)
