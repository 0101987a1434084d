"""python first_weekend.py DATA: the MAE of a site in an outage on its neighbors' first weekend.

The neighbors began on Tuesday. They send nothing, or embeddings against their workdays' profile.
The site's own history is as short as theirs, or has 14 days. Pretrained weights.
"""

import sys
from itertools import product
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import load_inputs
from splitcast.history.history import History
from splitcast.model import features
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel

features.MIN_SHARED_COVERAGE = 0.01  # which one earlier workday reaches
for name in ("PEMS08", "PEMS04", "LUZERN"):
    directory = Path(sys.argv[1], name)
    manifest, dataset = load_inputs(directory / "interleaved", directory / "readings.npz")
    hour_rows, results = 3600 // dataset.parameters.interval_s, []
    day_rows = 24 * hour_rows
    saturday = next(x for x in range(21, 28) if (dataset.start // 86_400 + x) % 7 == 2) * day_rows
    for own_days in (4, 14):
        errors = []
        for own_id, hour in product(list(manifest.sites)[:2], range(7, 48, 5)):
            row, encodings = saturday + hour * hour_rows, {}
            for site_id, site in sorted(manifest.sites.items(), key=lambda x: x[0] == own_id):
                own, is_own = dataset.select_detectors(site.detectors), site_id == own_id
                start = saturday - (own_days if is_own else 4) * day_rows
                history = History(manifest.parameters, site.detectors, manifest.links)
                history.add_readings(own.get_block(start, row - is_own * 3 * hour_rows // 2))
                forecaster = SiteModel(manifest, site_id, ModelConfig()).create_forecaster()
                encodings[site_id] = forecaster.encode_live(history, own.get_time(row))
            indexes = [(x, manifest.sites[x].neighbors.index(own_id)) for x in site.neighbors]
            embeddings = np.array([encodings[x].embeddings[index] for x, index in indexes])
            masks = np.zeros(len(indexes), np.bool_), np.ones(len(indexes), np.bool_)
            served = [forecaster.predict(encodings[own_id], embeddings, x).values for x in masks]
            labels = own.target_values[row + hour_rows // 4 - 1]
            errors.append([np.nanmean(np.abs(values[:, 0] - labels)) for values in served])
        results.append(f"{own_days} own days: {np.nanmean(errors, axis=0).round(1)}")
    print(name, "without and with the embeddings;", "; ".join(results), flush=True)
