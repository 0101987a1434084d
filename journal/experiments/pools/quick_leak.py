"""python quick_leak.py NETWORK SEED RULE...: the attack with known pools on the case `faulty`.

It uses the pretrained encoder, 21 days and 2 sites. A rule is `old`, or such as m6f3s30:
the size of a merged pool, the followed groups, and the percentage of incomplete groups that starts
the merging. It ran before the shipped rule changed from at least that size to over it.
"""

import os
import re
import runpy
import sys
from pathlib import Path

import numpy as np
from protocol import load_backtest

from splitcast.evaluation import input_faults, leakage, pool_attack
from splitcast.evaluation.feeds import Feed
from splitcast.model import disclosure, encoder_inputs
from splitcast.model.network import encode_groups
from splitcast.model.samples import SampleReader
from splitcast.model.site_model import SiteModel

OldRules = runpy.run_path(os.environ["FORMER_DISCLOSURE_FILE"])["DisclosureRules"]
name, seed, *rules = sys.argv[1:]
if os.environ.get("DEAD"):
    input_faults.DEAD_DETECTORS = input_faults.DEAD_DETECTORS._replace(
        share=float(os.environ["DEAD"])
    )
backtest = load_backtest(name, "faulty", int(seed), "last")
manifest, quantity, count, known = (
    backtest.manifest,
    backtest.manifest.parameters.target,
    21 * 288,
    15 * 288,
)
pool_attack.LAGS = range(-1, 2)


def read_packed(dataset, first_row):
    reader = SampleReader(Feed(dataset).advance_to(count).blocks[0])
    origins = dataset.start + 300 * np.arange(1, count + 1)
    parts = [
        encoder_inputs.pack_encoder_inputs(
            reader.read_training_inputs(item, quantity, 0 * item), reader.get_mean_counts()
        )
        for item in origins[first_row:].reshape(-1, 8)
    ]
    return np.concatenate(parts), origins[first_row:]


results = {rule: [] for rule in rules}
for key in list(manifest.sites)[:2]:
    site = manifest.sites[key]
    faulty, intact = (
        x.select_detectors(site.detectors).select_rows(0, count)
        for x in (backtest.dataset, backtest.true_dataset)
    )
    observer = backtest.true_dataset.select_detectors(
        manifest.sites[site.neighbors[0]].detectors
    ).select_rows(0, count)
    path = Path(f"packed.{name}.{seed}.{key}{os.environ.get('DEAD', '')}.npz")
    if not path.exists():
        np.savez(path, read_packed(intact, 0)[0], *read_packed(faulty, known - 8))
    whole, packed, origins = np.load(path).values()
    for rule in rules:
        network = SiteModel(manifest, key, backtest.model)._network
        chunk = network.layout.chunks[0]
        [(_, columns, _)] = chunk.sources
        if rule == "old":
            rows = packed[:, :, columns]
            inputs = encoder_inputs._PoolingInputs(
                rows[:, -9:-5], rows[:, -2] > 0, rows[:, -5:-2] > 0
            )
            weights = OldRules(chunk.membership, backtest.model).compute_pooling(
                inputs, rows[0, -1]
            )[0]
        else:
            size, disclosure.FOLLOWED_GROUP_COUNT, share = map(int, re.findall(r"\d+", rule))
            disclosure.MERGED_SIZE_FACTOR = size / 3
            disclosure.MIN_INCOMPLETE_SHARE = share / 100
            weights = np.concatenate(
                [
                    network.gather_chunk(0, quantity, {0: row[None]}, np.array([x]), x).live_weights
                    for row, x in zip(packed, origins.tolist(), strict=True)
                ]
            )
        identity = np.eye(len(columns), dtype=np.float32)
        channels = encode_groups(network.pretrained, whole[:, :, columns], identity)
        values = np.rint(encode_groups(network.pretrained, packed[:, :, columns], weights) * 4) / 4
        weights, values = (np.pad(x, [(known - 8, 0), (0, 0), (0, 0)]) for x in (weights, values))
        profile = leakage._compute_known_profile(intact, known)
        own = leakage._build_own_columns(
            observer.target_values - leakage._compute_known_profile(observer, known), 288
        )
        deviations = (
            np.vstack([intact.target_values[:known], faulty.target_values[known:]]) - profile
        )
        estimates = pool_attack.attack_pools(
            own,
            deviations,
            channels,
            [pool_attack.PooledRows(channels, weights, values, np.zeros(weights.shape[:2], bool))],
            known,
        )
        errors = [np.abs(x - deviations[known:]) for x in estimates]
        has_readings = np.isfinite(errors[0]).sum(0) > 100
        gains = (
            100
            - 100 * np.nansum(errors[1], 0)[has_readings] / np.nansum(errors[0], 0)[has_readings]
        )
        live = weights[known:].any(1)[np.isfinite(intact.target_values[known:]).any(1)].mean()
        results[rule].append(
            [
                100 - 100 * np.nanmean(errors[1]) / np.nanmean(errors[0]),
                np.sort(gains)[-5:].mean(),
                100 * live,
            ]
        )
for rule, items in results.items():
    print(
        name,
        seed,
        os.environ.get("DEAD", 0.35),
        rule,
        "mean, top 5, live",
        np.mean(items, 0).round(1),
        flush=True,
    )
