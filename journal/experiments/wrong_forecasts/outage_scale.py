"""python outage_scale.py DATA: the MAE of a site in an outage, beside neighbors with changed flows.

The first site's feed is down for 90 minutes, in which all other flows change. Pretrained weights.
"""

import sys
from dataclasses import replace
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import load_inputs
from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel

# The function of the other sites' flows, and the factor of the first site's true flows
CHANGES = {
    "clean": (lambda flows: flows, 1),
    "halved": (lambda flows: flows / 2, 1),
    "doubled": (lambda flows: flows * 2, 1),
    "halved and rounded": (lambda flows: np.rint(flows / 2), 1),
    "storm": (lambda flows: np.rint(flows / 2), 0.5),
}
for name in ("PEMS08", "LUZERN"):
    directory = Path(sys.argv[1], name)
    manifest, dataset = load_inputs(directory / "interleaved", directory / "readings.npz")
    hour_rows, first_id = 3600 // dataset.parameters.interval_s, next(iter(manifest.sites))
    results = []
    for case, (change_flows, factor) in CHANGES.items():
        errors = []
        for row in range(30 * 24 * hour_rows + 8 * hour_rows, 38 * 24 * hour_rows, 25 * hour_rows):
            start, onset, encodings = row - 14 * 24 * hour_rows, row - 3 * hour_rows // 2, {}
            for site_id, site in reversed(manifest.sites.items()):
                own = dataset.select_detectors(site.detectors)
                history = History(manifest.parameters, site.detectors, manifest.links)
                history.add_readings(own.get_block(start, onset))
                if site_id != first_id:
                    block = own.get_block(onset, row)
                    flows = change_flows(block.values["flow"])
                    history.add_readings(replace(block, values=block.values | {"flow": flows}))
                forecaster = SiteModel(manifest, site_id, ModelConfig()).create_forecaster()
                encodings[site_id] = forecaster.encode_live(history, own.get_time(row))
            embeddings = np.array(
                [
                    encodings[key].embeddings[manifest.sites[key].neighbors.index(first_id)]
                    for key in site.neighbors
                ]
            )
            mask = np.ones(len(embeddings), np.bool_)
            served = forecaster.predict(encodings[first_id], embeddings, mask)
            labels = factor * own.target_values[row + hour_rows // 4 - 1]
            errors.append(np.nanmean(np.abs(served.values[:, 0] - labels)))
        results.append(f"{case} {np.nanmean(errors):.1f}")
    print(name, "; ".join(results), flush=True)
