"""The backtest's errors by step record, for the model of commit 5d818148.

    python backtest_candidates.py DATA_SET_DIRECTORY TARGET SPAN SEED KIND/STRIDE/LEAD [SITE_COUNT]

It prints the errors with the feed on time, late and down. LEAD extrapolates by that many steps.
"""

import os
import sys
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import load_inputs, run_backtest
from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.dataset import restrict_manifest
from splitcast.evaluation.schedule import build_schedule
from splitcast.model.config import ModelConfig
from splitcast.model.optimizer import Optimizer

resume, apply_gradient = Optimizer.resume, Optimizer.apply_gradient


def resume_with_target(self, *arguments):
    resume(self, *arguments)
    self.target = self.weights.copy()


def apply_candidate(self, gradient, rates):
    kind, period, lead = os.environ["CANDIDATE"].split("/")
    weights, self.weights = self.weights, self.target
    has_changed = apply_gradient(self, gradient, rates)  # `gradient` now holds the step
    self.weights, period = weights, int(period)
    span = slice(self.update_count % period, None, period)
    change = self.target[span] - float(lead) * gradient[span] - weights[span]
    if kind == "exact":
        weights[:] = self.target
    elif kind == "float":
        weights[span] += change
    elif kind == "byte":
        scale = max(np.abs(change).max() / 127, np.float32(1e-20))
        weights[span] += np.rint(change / scale) * scale
    elif kind == "sign":
        starts = np.arange(0, len(change), 256)
        scales = np.add.reduceat(np.abs(change), starts) / 256
        weights[span] += np.copysign(scales.repeat(256)[: len(change)], change)
    return has_changed


Optimizer.resume, Optimizer.apply_gradient = resume_with_target, apply_candidate

if __name__ == "__main__":
    directory, target, span, seed = Path(sys.argv[1]), *sys.argv[2:5]
    manifest, dataset = load_inputs(
        directory / "interleaved", directory / "readings.npz", target, int(seed)
    )
    os.environ["CANDIDATE"] = candidate = sys.argv[5]
    if sys.argv[6:]:
        sites = list(manifest.sites.items())[: int(sys.argv[6])]
        manifest = restrict_manifest(manifest, {name: site.detectors for name, site in sites})
    backtest = Backtest(manifest, dataset, build_schedule(dataset.row_count, span), ModelConfig())
    scores = run_backtest(backtest, ["joint"], core_count=1)
    names = "all", "feed_late", "feed_outage"
    errors = [scores.sum_sites("joint", name).compute_mae().mean() for name in names]
    print(directory.name, span, seed, candidate, *(f"{x:.4f}" for x in errors), flush=True)
