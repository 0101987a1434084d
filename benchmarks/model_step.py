"""Time one site's model work per step on synthetic minute data, and measure its memory."""

import argparse
import time
import tracemalloc
from collections import defaultdict, deque

import splitcast  # noqa: F401  (limits the BLAS threads before NumPy loads)

# isort: split
import numpy as np

from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.region.topology import build_manifest
from splitcast.schema.region_parameters import RegionParameters
from splitcast.simulation.topology import generate_topology
from splitcast.simulation.traffic import generate_site_readings
from splitcast.system.tuning import configure_process

DAY_S = 86400
END = 20_000 * DAY_S + 12 * 3600
STEPS_PER_READING = 120


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=1200)
    parser.add_argument("--cold", action="store_true", help="evict the caches before each step")
    parser.add_argument("--memory", action="store_true", help="trace allocations (slows the steps)")
    parser.add_argument("--speeds", action="store_true", help="add speeds to the flows")
    arguments = parser.parse_args()

    configure_process()
    parameters = RegionParameters(region_id="benchmark", seed=1, created_at=END)
    manifest = build_manifest(generate_topology(40, seed=1), parameters)
    site_id = next(name for name, site in manifest.sites.items() if len(site.neighbors) == 6)
    days = range(END - 28 * DAY_S, END, DAY_S)
    blocks = [generate_site_readings(manifest, site_id, day, day + DAY_S) for day in days]
    minutes = range(END, END + 60 * (arguments.steps // STEPS_PER_READING + 1), 60)
    feed = deque(generate_site_readings(manifest, site_id, start, start + 60) for start in minutes)
    for block in (*blocks, *feed) if arguments.speeds else ():
        block.values["speed"] = 110 - np.sqrt(block.values["flow"])
    eviction_buffer = np.zeros(64_000_000 if arguments.cold else 0, np.uint8)
    durations = defaultdict(list)

    def time_call(function, *call_arguments):
        start = time.thread_time()
        result = function(*call_arguments)
        durations[function.__name__].append(time.thread_time() - start)
        return result

    if arguments.memory:
        tracemalloc.start()
    history = time_call(History, parameters, manifest.sites[site_id].detectors, manifest.links)
    for block in blocks:
        time_call(history.add_readings, block)
    time_call(history.get_observed_days)
    model = time_call(SiteModel, manifest, site_id, ModelConfig())
    print(f"start-up {1000 * sum(map(sum, durations.values())):.0f} ms")

    stash = deque(maxlen=6)
    origin = END
    for step in range(-1, arguments.steps):
        if step == 0:
            durations.clear()  # step -1 is the warm-up
        eviction_buffer += 1
        if step % STEPS_PER_READING == 0:
            time_call(history.add_readings, feed.popleft())
            origin += 60
        stash.appendleft(time_call(model.encode_batch, history, step + 1, origin))
        batch = stash[min(2, len(stash) - 1)]
        mask = np.ones(batch.embeddings.shape[:2], bool)
        returned = [(stash[-1], 1e-4 * batch.embeddings)]
        time_call(model.train_batch, batch, batch.embeddings, mask, returned)
        time_call(model.prepare_batches, step)
        state = time_call(model.get_state)
        forecaster = time_call(model.create_forecaster)
        encoding = time_call(forecaster.encode_live, history, origin)
        # Each neighbor's live embedding changes once per average_interval, at a different step.
        live_embeddings = encoding.embeddings / (1 + min(step % ModelConfig().average_interval, 5))
        time_call(forecaster.predict, encoding, live_embeddings, mask[:, 0])

    for name, seconds in durations.items():
        print(f"{name:18} {1000 * sum(seconds) / arguments.steps:6.3f} ms/step")
    print(f"{'total':18} {1000 * sum(map(sum, durations.values())) / arguments.steps:6.3f} ms/step")
    print(f"state {sum(array.nbytes for array in state.values()) / 1000:.0f} KB")
    if arguments.memory:
        retained, peak = tracemalloc.get_traced_memory()
        print(f"memory {retained / 1e6:.1f} MB retained, {peak / 1e6:.1f} MB peak")


if __name__ == "__main__":
    main()
