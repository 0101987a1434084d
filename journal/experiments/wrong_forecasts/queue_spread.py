"""python queue_spread.py DATA: how often a new, deep queue reaches the detector before it."""

import sys
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import load_inputs

for name in ("PEMS04", "PEMS08", "METR-LA", "AMSTERDAM"):
    directory = Path(sys.argv[1], name)
    manifest, dataset = load_inputs(directory / "contiguous", directory / "readings.npz", "speed")
    lag = 900 // dataset.parameters.interval_s
    speeds = dataset.target_values / np.nanquantile(dataset.target_values, 0.85, axis=0)
    ratios = dict(zip(dataset.detector_ids, speeds.T, strict=True))
    links = sorted(manifest.links, key=lambda link: -link.distance_m)
    successors = {x.from_detector: x.to_detector for x in links if x.from_detector != x.to_detector}
    outcomes = []
    for first, second in successors.items():
        if (third := successors.get(second, first)) != first:
            rows = np.arange(5 * lag, dataset.row_count - lag)
            is_case = (ratios[second][rows] < 0.3) & (ratios[second][rows - 2 * lag] > 0.8)
            is_case &= (ratios[third][rows] > 0.8) & (ratios[first][rows - 5 * lag] > 0.8)
            labels = ratios[first][rows + lag][is_case]
            outcomes += (labels[labels > 0] < 0.6).tolist()
    print(f"{name}: {np.mean(outcomes):.0%} of {len(outcomes)}")
