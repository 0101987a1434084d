"""python compare_errors.py DATA MODES NAME...: the MAE of `joint` on 3 days after 21, all labels.

MODES has `clean`, `faulty` or `silent`, by commas. `silent` is `faulty` without dead readings.
"""

import sys
from dataclasses import replace
from pathlib import Path

from splitcast.evaluation.backtest import generate_forecasts, load_inputs
from splitcast.evaluation.cases import Backtest, split_case
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.evaluation.scores import Scorer
from splitcast.model.config import ModelConfig

if __name__ == "__main__":
    data, modes, *names = sys.argv[1:]
    for name in names:
        directory, target = Path(data) / name, "speed" if name == "METR-LA" else "flow"
        manifest, dataset = load_inputs(
            directory / "interleaved", directory / "readings.npz", target
        )
        day_rows = 86_400 // dataset.parameters.interval_s
        dataset = dataset.select_rows(dataset.row_count - 24 * day_rows, dataset.row_count)
        schedule = BacktestSchedule(21 * day_rows, range(21 * day_rows, 24 * day_rows), 500, 1)
        model = ModelConfig(low_count=0) if target == "speed" else ModelConfig()
        for mode in modes.split(","):
            case = "mature" if mode == "clean" else "faulty"
            [backtest] = split_case(Backtest(manifest, dataset, schedule, model), case)
            if mode == "silent":
                backtest = replace(backtest, dataset=backtest.dataset.remove_masked_readings())
            scorer = Scorer([backtest], ["joint"])
            for result in generate_forecasts([backtest], ["joint"], core_count=1):
                scorer.add_forecasts(*result)
            errors = {
                key: round(float(scorer.scores.sum_sites("joint", key).compute_mae().mean()), 4)
                for key in (["all", "congested"] if mode == "clean" else ["working", "dead"])
            }
            print(name, mode, errors, flush=True)
