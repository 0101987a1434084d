"""python pool_outages.py DATA: the gain of METR-LA's sites under the rules for low counts.

Each site is in turn 90 minutes into an outage, with the pretrained weights.
"""

import sys
from dataclasses import replace
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import load_inputs
from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.model.split_network import arrange_slots

directory = Path(sys.argv[1], "METR-LA")
manifest, recorded = load_inputs(directory / "interleaved", directory / "readings.npz", "speed")
for gap_share in (0, 0.01, 0.03):
    is_gap = np.random.default_rng(0).random(recorded.target_values.shape) < gap_share
    speeds = np.where(is_gap, np.float32(np.nan), recorded.target_values)
    dataset, sites = replace(recorded, values={"speed": speeds}), {}
    for key, site in manifest.sites.items():
        histories = [History(manifest.parameters, site.detectors, manifest.links) for _ in "ab"]
        forecasters = [SiteModel(manifest, key, ModelConfig()).create_forecaster() for _ in "ab"]
        sites[key] = dataset.select_detectors(site.detectors), histories, forecasters
    previous_row, errors, live_shares = 0, [], []
    for row in range(21 * 288, 28 * 288, 13):
        encodings = {}
        for key, (own, histories, forecasters) in sites.items():
            for history, lag in zip(histories, (0, 18), strict=True):
                history.add_readings(own.get_block(max(previous_row - lag, 0), row - lag))
            pairs = zip(forecasters, histories, strict=True)
            encodings[key] = [x.encode_live(y, own.get_time(row)) for x, y in pairs]
        previous_row = row
        for key, site in manifest.sites.items():
            indexes = [(x, manifest.sites[x].neighbors.index(key)) for x in site.neighbors]
            embeddings = np.array([encodings[x][0].embeddings[index] for x, index in indexes])
            mask, (own, _, forecasters) = np.ones(len(embeddings), np.bool_), sites[key]
            served = [
                forecasters[1].predict(encodings[key][1], embeddings, x) for x in (~mask, mask)
            ]
            labels = own.target_values[row + 2]
            errors.append([np.nanmean(np.abs(x.values[:, 0] - labels)) for x in served])
            slots = arrange_slots(embeddings[:, 0, None], mask[:, None], 0)[0]
            live_shares.append(slots[:, :2].any(axis=1).mean())
    alone, joint = np.nanmean(errors, axis=0)
    print(f"{gap_share:.0%} gaps: {np.mean(live_shares):.0%} live, MAE {alone:.3f} -> {joint:.3f}")
