"""python new_site_congestion.py DATA NETWORK WEIGHTS...: FC28 on real speeds, in the middle span.

Prints the Brier score and the calibration of the 15-minute congestion probability of a site with
one hour of history, against the true free-flow speeds.
"""

import sys
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import load_inputs
from splitcast.history.congestion import CONGESTED_RATIO
from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT

directory = Path(sys.argv[1], sys.argv[2])
manifest, dataset = load_inputs(directory / "interleaved", directory / "readings.npz", "speed")
rows = np.linspace(0.6 * dataset.row_count, 0.8 * dataset.row_count, 150).astype(int).tolist()
for weights in sys.argv[3:]:
    pairs = []
    for site_id, site in manifest.sites.items():
        own, count = dataset.select_detectors(site.detectors), len(site.neighbors)
        limits = CONGESTED_RATIO * np.nanquantile(own.target_values, 0.85, axis=0)
        forecaster = SiteModel(manifest, site_id, ModelConfig(weights=weights)).create_forecaster()
        for row in rows:
            history = History(manifest.parameters, site.detectors)
            history.add_readings(own.get_block(row - 12, row))
            encoding = forecaster.encode_live(history, own.get_time(row))
            embeddings = np.zeros((count, LIVE_ROW_COUNT, EMBEDDING_SIZE), np.float32)
            served = forecaster.predict(encoding, embeddings, np.zeros(count, np.bool_))
            labels = own.target_values[row + 2]
            if served.congestion is not None:
                is_known = np.isfinite(labels + served.congestion[:, 0])
                pairs.append(np.array([served.congestion[:, 0], labels < limits])[:, is_known])
    probabilities, outcomes = np.hstack(pairs)
    bands = np.minimum(probabilities * 10, 9).astype(int)
    gaps = np.bincount(bands, outcomes - probabilities) / np.maximum(np.bincount(bands), 1)
    print(
        f"{weights}: Brier {np.mean((probabilities - outcomes) ** 2):.4f},"
        f" worst gap {100 * np.abs(gaps[np.bincount(bands) >= 200]).max():.0f} points,"
        f" mean probability of congested labels {probabilities[outcomes > 0].mean():.2f}"
    )
