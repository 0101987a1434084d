"""python initial_jams.py DATA NAME...: the 15-minute congestion probability of new sites.

Prints the Brier score and the worst calibration gap in points, without and with the correction.
With slow roads, stretches of 12 detectors get 30 to 70% of their speeds until they are a quarter.
"""

import sys
from dataclasses import replace
from itertools import product
from pathlib import Path

import numpy as np

from splitcast.evaluation.backtest import load_inputs
from splitcast.history.congestion import CONGESTED_RATIO
from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.model.initial_jams import InitialJams
from splitcast.model.road_graph import build_adjacency, iterate_nearest
from splitcast.model.site_model import SiteModel
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT


def draw_factors(manifest, ids, random):
    factors = dict.fromkeys(ids, 1.0)
    adjacency = build_adjacency(manifest.links, downstream=True, upstream=True)
    while np.mean(np.array([*factors.values()]) < 1) < 0.25:
        nearest = iterate_nearest(adjacency, [random.choice(ids)])
        factor = random.uniform(0.3, 0.7)
        factors |= {item[0]: factor for item, _ in zip(nearest, range(12), strict=False)}
    return factors


def describe_scores(probabilities, outcomes):
    bands = np.minimum(probabilities * 10, 9).astype(int)
    gaps = np.bincount(bands, outcomes - probabilities) / np.maximum(np.bincount(bands), 1)
    worst_gap = 100 * np.abs(gaps[np.bincount(bands) >= 100]).max()
    return f"{np.mean((probabilities - outcomes) ** 2):.4f}/{worst_gap:.0f}"


def record_congestion(jams, congestion, speeds, adjust=InitialJams.adjust_congestion):
    originals.append(congestion)
    return adjust(jams, congestion, speeds)


InitialJams.adjust_congestion = record_congestion
for name, topology in product(sys.argv[2:], ("contiguous", "interleaved")):
    directory = Path(sys.argv[1], name)
    manifest, dataset = load_inputs(directory / topology, directory / "readings.npz", "speed")
    hour_rows, results = 3600 // dataset.parameters.interval_s, []
    rows = np.linspace(0.8 * dataset.row_count, dataset.row_count - 9, 71).astype(int).tolist()
    for hours, has_slow_roads in product((1, 3, 8), (False, True)):
        samples, random = [], np.random.default_rng(0)
        for site_id, site in manifest.sites.items():
            own, count = dataset.select_detectors(site.detectors), len(site.neighbors)
            limits = CONGESTED_RATIO * np.nanquantile(own.target_values, 0.85, axis=0)
            forecaster = SiteModel(manifest, site_id, ModelConfig()).create_forecaster()
            for row in rows:
                block = own.get_block(row - hours * hour_rows, row)
                if has_slow_roads:
                    factors = draw_factors(manifest, dataset.detector_ids, random)
                    speeds = block.values["speed"] * np.float32(
                        [factors[x] for x in site.detectors]
                    )
                    block = replace(block, values=block.values | {"speed": speeds})
                history, originals = History(manifest.parameters, site.detectors), []
                history.add_readings(block)
                encoding = forecaster.encode_live(history, own.get_time(row))
                embeddings = np.zeros((count, LIVE_ROW_COUNT, EMBEDDING_SIZE), np.float32)
                served = forecaster.predict(encoding, embeddings, np.zeros(count, np.bool_))
                if served.congestion is not None:
                    labels, after = own.target_values[row + hour_rows // 4 - 1], served.congestion
                    columns = [[*originals, after][0][:, 0], after[:, 0], labels < limits]
                    samples.append(np.array(columns)[:, np.isfinite(labels + after[:, 0])])
        before, after, outcomes = np.hstack(samples)
        scores = " -> ".join(describe_scores(item, outcomes) for item in (before, after))
        results.append(f"{hours} h{' slow' * has_slow_roads} {scores}")
    print(name, topology, "; ".join(results), flush=True)
