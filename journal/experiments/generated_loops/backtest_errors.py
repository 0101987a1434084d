"""Print the joint backtest's errors with the feed on time, late and down.

Usage: PYTHONPATH=SOURCE python backtest_errors.py DATA_SET_DIRECTORY TARGET SEED SITE_COUNT
"""

import os
import sys
from pathlib import Path

from splitcast.evaluation.backtest import load_inputs, run_backtest
from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.dataset import restrict_manifest
from splitcast.evaluation.schedule import build_schedule
from splitcast.model.config import ModelConfig

if __name__ == "__main__":
    directory, target, seed, site_count = Path(sys.argv[1]), sys.argv[2], *map(int, sys.argv[3:])
    paths = directory / "interleaved", directory / "readings.npz"
    manifest, dataset = load_inputs(*paths, target, seed)
    sites = list(manifest.sites.items())[:site_count]
    manifest = restrict_manifest(manifest, {name: site.detectors for name, site in sites})
    schedule = build_schedule(dataset.row_count, "middle")
    scores = run_backtest(
        Backtest(manifest, dataset, schedule, ModelConfig()), ["joint"], core_count=1
    )
    names = "all", "feed_late", "feed_outage"
    errors = [f"{scores.sum_sites('joint', name).compute_mae().mean():.4f}" for name in names]
    print(os.environ["PYTHONPATH"], directory.name, seed, *errors)
