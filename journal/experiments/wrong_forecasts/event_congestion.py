"""python event_congestion.py DATA: the congestion probability of followed speeds in an event.

An event covers 3 days of real readings. Prints the Brier score at each horizon.
"""

import sys
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import load_inputs
from splitcast.history.congestion import estimate_congestion
from splitcast.history.history import History
from splitcast.model import block_forecast
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT
from splitcast.settings.annotations import Annotation


def record_adjustments(*arguments, adjust=block_forecast.adjust_forecasts):
    adjustments.append(adjust(*arguments))
    return adjustments[-1]


block_forecast.adjust_forecasts = record_adjustments
for name, target in (
    ("PEMS04", "speed"),
    ("PEMS04", "flow"),
    ("METR-LA", "speed"),
    ("AMSTERDAM", "flow"),
):
    directory = Path(sys.argv[1], name)
    manifest, dataset = load_inputs(directory / "contiguous", directory / "readings.npz", target)
    hour_rows, samples = 3600 // dataset.parameters.interval_s, []
    start, stop = 23 * 24 * hour_rows, 26 * 24 * hour_rows
    for site_id, site in list(manifest.sites.items())[:3]:
        own, count = dataset.select_detectors(site.detectors), len(site.neighbors)
        history = History(manifest.parameters, site.detectors, manifest.links)
        times = [datetime.fromtimestamp(own.get_time(row), UTC) for row in (start, stop + 99)]
        event = Annotation(
            id="", kind="event", detectors=site.detectors, start=times[0], end=times[1]
        )
        history.set_annotations([event])
        forecaster, previous_row = (
            SiteModel(manifest, site_id, ModelConfig()).create_forecaster(),
            0,
        )
        for row in range(start + hour_rows, stop, hour_rows // 3):
            history.add_readings(own.get_block(previous_row, row))
            previous_row, adjustments = row, []
            encoding = forecaster.encode_live(history, own.get_time(row))
            embeddings = np.zeros((count, LIVE_ROW_COUNT, EMBEDDING_SIZE), np.float32)
            served = forecaster.predict(encoding, embeddings, np.zeros(count, np.bool_))
            [live] = encoding.live.blocks
            model = live.results["speed", False][1].congestion
            labels = own.values["speed"][row + np.array([1, 2, 4]) * hour_rows // 4 - 1].T
            followed = estimate_congestion(served.speed, live.congested_speeds)
            is_used = adjustments[-1].is_speed_followed[:, 0] & np.isfinite(labels + followed).all(
                1
            )
            outcomes = labels < live.congested_speeds[:, None]
            is_slow = own.values["speed"][row - hour_rows : row] < live.congested_speeds
            shares = is_slow.mean(axis=0)[:, None].repeat(3, axis=1)
            columns = [outcomes, model, followed, shares, served.congestion]
            samples.append(np.array(columns)[:, is_used])
    outcomes, model, followed, shares, served = np.concatenate(samples, 1)
    options = {
        "model": model,
        "served speed": followed,
        "mean": (model + followed) / 2,
        "mean of the odds": 1 / (1 + np.sqrt((1 / model - 1) * (1 / followed - 1))),
        "by the congested share of the last hour": model + shares * (followed - model),
        "served": served,
    }
    print(name, target, len(outcomes), "samples")
    for key, values in options.items():
        print(f"  {key}: {np.mean((values - outcomes) ** 2, axis=0).round(3)}", flush=True)
