"""Looks for an acknowledged post that reaches no forecast, with an origin every 10 s.

    python -m journal.experiments.freshness_stress OUTPUT_DIRECTORY DURATION_S

Each site gets a feed, and one probe after another. A probe moves one detector's last readings.
"""

import itertools
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from tests.support.cluster import create_region, run_cluster

output, duration_s, interval_s = Path(sys.argv[1]), float(sys.argv[2]), 10
sizes = {"a": 50, "b": 300, "c": 900}
detectors = {key: [f"{key}{index}" for index in range(size)] for key, size in sizes.items()}
detector_ids = [*itertools.chain(*detectors.values())]
rows = "".join(f"{key},{key[0]}\n" for key in detector_ids)
(output / "detectors.csv").write_text(f"detector_id,site_id\n{rows}")
(output / "links.csv").write_text("from_detector,to_detector\na5,b0\nb9,c0\n")
timestamps = interval_s * (int(time.time()) // interval_s + np.arange(-1500, 0))
flow = np.random.default_rng(0).poisson(40, (len(timestamps), len(detector_ids)))
np.savez(output / "readings.npz", timestamps=timestamps, detector_ids=detector_ids, flow=flow)
options = "--readings", output / "readings.npz", "--interval", interval_s
region, is_done = (
    create_region(output / "region", "--topology", output, *options),
    threading.Event(),
)


def post_flows(site_id, keys, end, row_count, draw_flow):
    readings = [
        {"timestamp": end - age * interval_s, "detector_id": key, "flow": int(draw_flow())}
        for key in keys
        for age in range(1, row_count + 1)
    ]
    return cluster.post_readings(site_id, readings).status == 200


def run_feed(site_id):
    generator = np.random.default_rng(1)
    while not is_done.wait(interval_s - time.time() % interval_s + 5 * generator.random()):
        end = int(time.time()) // interval_s * interval_s
        post_flows(site_id, detectors[site_id], end, 1, lambda: generator.poisson(40))


def run_probes(site_id):
    delays_s, generator = [], random.Random(0)
    for number, key in enumerate(itertools.cycle(detectors[site_id])):
        if is_done.wait(0.2 * generator.random()):
            return delays_s
        level = 25 if number // sizes[site_id] % 2 else 55
        before = cluster.get_forecast(site_id, f"?detectors={key}")["forecasts"][key][0]
        end = int(time.time()) // interval_s * interval_s
        if not post_flows(site_id, [key], end, 60, lambda x=level: x + generator.randint(-5, 5)):
            print(key, "was not stored")
            continue
        start = time.monotonic()
        while (delay_s := time.monotonic() - start) < 10:
            reply = cluster.get_forecast(site_id, f"?detectors={key}")
            if (reply["forecasts"][key][0] - before) * np.sign(level - 40) >= 1:
                break
            time.sleep(0.05)
        else:
            print(key, before, level, reply, flush=True)
        delays_s.append(delay_s)


with run_cluster(region) as cluster, ThreadPoolExecutor(6) as executor:
    cluster.wait_until_joint()
    time.sleep(10)
    feeds = [executor.submit(run_feed, key) for key in sizes]
    probes = {key: executor.submit(run_probes, key) for key in sizes}
    time.sleep(duration_s)
    is_done.set()
    for key, future in probes.items():
        delays_s = future.result()
        print(
            f"{sizes[key]} detectors, {len(delays_s)} probes:",
            np.percentile(delays_s, [50, 99, 100]),
        )
