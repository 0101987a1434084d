"""python boundary_queues.py DATA NAME...: what a slot can tell about a queue at the boundary.

Each site is in turn 90 minutes into an outage, with the pretrained weights. The samples are its
detectors whose next one belongs to a neighbor. Boosted trees refine the served probability of
congestion in 15 minutes; they are fitted on the even days and scored on the odd ones, and back.
"""

import sys
from pathlib import Path

import lightgbm
import numpy as np

from splitcast.evaluation.backtest import load_inputs
from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.model.edge_layout import compute_edge_slots
from splitcast.model.site_model import SiteModel
from splitcast.model.split_network import arrange_slots

# The columns of a sample after its day and label
FEATURES = {"the slot": [2, 3, 4], "its slowest member": [2, 3, 4, 5], "the detector": [2, 3, 4, 6]}
OPTIONS = {"objective": "binary", "num_leaves": 6, "verbose": -1, "num_threads": 1, "lambda_l2": 10}


def collect_samples(manifest, dataset):
    hour_rows, config = 3600 // dataset.parameters.interval_s, ModelConfig(low_count=0)
    ratios = dataset.target_values / np.nanquantile(dataset.target_values, 0.85, axis=0)
    columns = {name: index for index, name in enumerate(dataset.detector_ids)}
    sites, boundaries = {}, {}
    for key, site in manifest.sites.items():
        histories = [History(manifest.parameters, site.detectors, manifest.links) for _ in "ab"]
        forecasters = [SiteModel(manifest, key, config).create_forecaster() for _ in "ab"]
        sites[key] = dataset.select_detectors(site.detectors), histories, forecasters
        edges = compute_edge_slots(manifest, key, config.group_size)
        groups = [group for other in site.neighbors for group in edges[other].received]
        boundaries[key] = [
            (link, slot, [columns[name] for name in group])
            for link in manifest.links
            for slot, group in enumerate(groups)
            if link.from_detector in site.detectors and link.to_detector in group
        ]
    previous_row, outage_rows = 0, 3 * hour_rows // 2
    for row in range(21 * 24 * hour_rows, 35 * 24 * hour_rows, hour_rows // 2):
        encodings = {}
        for key, (own, histories, forecasters) in sites.items():
            for history, lag in zip(histories, (0, outage_rows), strict=True):
                history.add_readings(own.get_block(max(previous_row - lag, 0), row - lag))
            pairs = zip(forecasters, histories, strict=True)
            encodings[key] = [x.encode_live(y, own.get_time(row)) for x, y in pairs]
        previous_row = row
        for key, site in manifest.sites.items():
            indexes = [(x, manifest.sites[x].neighbors.index(key)) for x in site.neighbors]
            embeddings = np.array([encodings[x][0].embeddings[index] for x, index in indexes])
            mask = np.ones(len(embeddings), np.bool_)
            served = sites[key][2][1].predict(encodings[key][1], embeddings, mask)
            slots = arrange_slots(embeddings[:, 0, None], mask[:, None], 0)[0]
            for link, slot, members in boundaries[key]:
                own_ratios = ratios[:, columns[link.from_detector]]
                sample = [
                    row // (24 * hour_rows),
                    own_ratios[row + hour_rows // 4 - 1],
                    served.congestion[site.detectors.index(link.from_detector), 0],
                    *slots[slot, :2],
                    ratios[row - 1, members].min(),
                    ratios[row - 1, columns[link.to_detector]],
                    own_ratios[row - outage_rows - 1],
                ]
                if np.isfinite(sample).all():
                    yield sample


for name in sys.argv[2:]:
    directory = Path(sys.argv[1], name)
    inputs = load_inputs(directory / "interleaved", directory / "readings.npz", "speed")
    samples = np.array([*collect_samples(*inputs)])
    labels, served = samples[:, 1] < 0.6, samples[:, 2].clip(1e-4, 1 - 1e-4)
    logits, results = np.log(served / (1 - served)), {"served": served}
    for description, columns in FEATURES.items():
        refined = logits.copy()
        for is_fitted in (samples[:, 0] % 2 == 0, samples[:, 0] % 2 == 1):
            features = samples[:, columns]
            data = lightgbm.Dataset(
                features[is_fitted], labels[is_fitted], init_score=logits[is_fitted]
            )
            trees = lightgbm.train(OPTIONS, data, 60)
            refined[~is_fitted] += trees.predict(features[~is_fitted], raw_score=True)
        results[description] = 1 / (1 + np.exp(-refined))
    is_queue = labels & (samples[:, 6] < 0.6) & (samples[:, 7] > 0.8)
    print(name, len(samples), "samples;", is_queue.sum(), "queues that crossed during the outage")
    for description, values in results.items():
        print(
            f"  {description}: Brier {np.mean((values - labels) ** 2):.4f},"
            f" over 0.5 in {np.mean(values[is_queue] > 0.5):.0%} of those queues",
            flush=True,
        )
