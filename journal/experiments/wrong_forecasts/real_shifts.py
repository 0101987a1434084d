"""python real_shifts.py DATA: the followed shifts of flow in the unchanged PeMS readings.

Prints the median factor of each quantity against the hour before, and of the others' flows.
"""

import sys
from itertools import product
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import load_inputs
from splitcast.history.history import History
from splitcast.history.screening.causes import Cause

for name, topology in product(("PEMS04", "PEMS08"), ("contiguous", "interleaved")):
    directory = Path(sys.argv[1], name)
    manifest, dataset = load_inputs(directory / topology, directory / "readings.npz")
    first_row = dataset.start // 300
    for site_id, site in manifest.sites.items():
        for ids in (site.detectors, site.detectors[:16]):
            own, history = dataset.select_detectors(ids), History(manifest.parameters, ids)
            history.add_readings(own.get_block(0, 55 * 288))
            causes = history._readings.read_causes(first_row, first_row + 55 * 288)
            edges = np.diff((causes == Cause.SHIFTED).any(axis=1), prepend=0, append=0)
            others = dataset.select_detectors(tuple({*dataset.detector_ids} - {*site.detectors}))
            for start, stop in np.flatnonzero(edges).reshape(-1, 2):
                rows, before = slice(start, min(stop, start + 8)), slice(start - 4, start - 1)
                factors = {
                    key: round(float(np.nanmedian(x[rows].mean(0) / x[before].mean(0))), 2)
                    for key, x in (own.values | {"others": others.target_values}).items()
                }
                print(name, topology, site_id, len(ids), f"rows {start}-{stop}", factors)
