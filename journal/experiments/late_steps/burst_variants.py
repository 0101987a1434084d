"""Prints what one burst of posts costs under variants of the step's policy, in simulated time.

Usage: burst_variants.py FREE_CORES_PER_100_SITES VARIANT[+VARIANT]...
The variants are `base`, `no_reserve`, `allowance=N`, `spread=SECONDS` and `light_posts`.
"""

import sys
from multiprocessing import Pool

import numpy as np

from splitcast.engine import shedding
from splitcast.simulation.digest_model import DigestForecaster
from splitcast.simulation.overload import costs, processor, simulator

SITE_COUNT, DURATION_S = 36, 16
COSTS_MS = {"receive": 0.65, "step": 0.55, "encode": 0.15, "update": 1.2, "commit": 0.4}
COSTS_MS |= {"send": 0.3, "forecast": 1.9, "features": 0.0, "post": 12.0, "live": 4.3}
encoded_keys = {}


def encode_live(forecaster, history, origin, block_limit=None):
    """Charge the features to the step that computes them, and not to the post."""
    key, calls = (origin, history.version), forecaster._calls
    calls["live" if key != encoded_keys.get(id(calls)) else "encode"] += 1
    encoded_keys[id(calls)] = key
    return DigestForecaster.encode_live(forecaster, history, origin)


def lower_post_weight():
    run_event = processor.Processor.run_event

    def run_weighted_event(self):
        if self._queue[0][0].__name__ == "ingest_readings":
            self._slice_s = min(self._slice_s, processor.TIME_SLICE_S / 5)
        return run_event(self)

    processor.Processor.run_event = run_weighted_event


def run_variant(variant):
    options = dict(item.partition("=")[::2] for item in variant.split("+"))
    costs.COSTS_MS.update(COSTS_MS)
    costs.CountedForecaster.encode_live = encode_live
    processor.TIME_SLICE_S = 0.0005  # a server preempts a worker about that often
    simulator.POST_SPREAD_S = float(options.get("spread", 1.2))
    shedding.MAX_ALLOWANCE_COUNT = int(options.get("allowance", shedding.MAX_ALLOWANCE_COUNT))
    if "no_reserve" in options:
        shedding.MAX_RESERVE_COUNT = 0
    if "light_posts" in options:
        lower_post_weight()
    region = simulator.OverloadSimulator(SITE_COUNT)
    region.run_phase((-simulator.START_WALL_TIME - 10) % 60 + 8, [50.0])
    for worker in region.workers.values():
        worker.engine.shedder.reserve_count = shedding.MAX_RESERVE_COUNT
    figures = np.array(region.run_phase(DURATION_S, [float(sys.argv[1]) * SITE_COUNT / 100]))
    lost_updates = (1 - figures[:, 0]) * 2 * DURATION_S
    return (
        f"{variant}: {(1 - figures[:, 1].mean()) * DURATION_S:.2f} s without neighbors, "
        f"{lost_updates.mean():.1f} updates lost ({lost_updates.max():.0f} at most), "
        f"{figures[:, 3].mean():.1f} forecasts"
    )


if __name__ == "__main__":
    with Pool(maxtasksperchild=1) as pool:
        print(*pool.imap(run_variant, sys.argv[2:]), sep="\n")
