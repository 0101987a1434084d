"""python leakage_case.py NAME CASE [WEIGHTS]: one case of `splitcast leakage`, as JSON.

With the path of 0.6.0's joint.npz as WEIGHTS, the site also has that release's fixed groups.
"""

import json
import os
import sys
from functools import partial
from pathlib import Path

from benchmarks.accuracy.runs import TARGETS, prepare_readings
from splitcast.evaluation import leakage
from splitcast.evaluation.backtest import load_inputs
from splitcast.evaluation.site_runner import RunOptions
from splitcast.model.config import ModelConfig

name, case, *weights = sys.argv[1:]
if weights:  # in the child processes too
    source = (Path(__file__).parents[1] / "pools" / "fixed_groups.py").read_text()
    exec(source[source.index("import numpy") : source.index("if __name__")])

if __name__ == "__main__":
    data, results = (Path(os.environ[key]) for key in ("DATA_DIRECTORY", "WORK_DIRECTORY"))
    leakage.run_jobs = partial(leakage.run_jobs, core_count=1)
    readings_path = prepare_readings(data, results, name)
    manifest, dataset = load_inputs(data / name / "interleaved", readings_path, TARGETS[name])
    fields = {"low_count": 0} if name == "METR-LA" else {}
    options = RunOptions(ModelConfig(weights=(weights or ["joint"])[0], **fields))
    report = leakage.measure_leakage(
        manifest, dataset, options, leakage.DEFAULT_UPDATE_COUNT, case_names=(case,)
    )
    print(json.dumps(report))
