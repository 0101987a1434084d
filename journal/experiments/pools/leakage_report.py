"""python leakage_report.py NETWORK SEED CASE...: the attack with known pools, on 17 days."""

import os
import sys
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

from benchmarks.accuracy.runs import Run, load_backtests
from splitcast.evaluation import leakage, leakage_observer, pool_attack
from splitcast.evaluation.site_runner import RunOptions
from splitcast.model.block_network import BlockNetwork

pool_attack.LAGS = range(-1, 2)
# No embedding depends on the trunk.
leakage_observer.compute_versions = patch.object(BlockNetwork, "run_trunk", lambda *_: None)(
    leakage_observer.compute_versions
)
leakage._attack_with_encoder = leakage._attack_with_known_day = lambda *_: {}

if __name__ == "__main__":
    name, seed, *cases = sys.argv[1:]
    directories = (Path(os.environ[key]) for key in ("DATA_DIRECTORY", "WORK_DIRECTORY"))
    [backtest] = load_backtests(
        *directories, Run(name, "last", "mature", "interleaved", int(seed), "joint")
    )
    dataset, options = backtest.dataset.select_rows(0, 17 * 288), RunOptions(backtest.model)
    if name == "PEMS04":
        dataset = replace(dataset, values={"flow": dataset.target_values})
    for case in cases:
        [result] = leakage.measure_leakage(
            backtest.manifest, dataset, options, 300, case_names=(case,)
        )["cases"].values()
        scores = result["known_pools"]
        cells = [
            100 - 100 * scores["embeddings"][x] / scores["unaided"][x]
            for x in ("mae", "mae_at_changes")
        ]
        print(
            os.environ.get("TAG"), name, seed, case, "|", *(f"{x:.2f}" for x in cells), flush=True
        )
