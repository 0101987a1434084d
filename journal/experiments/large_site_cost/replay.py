"""Run a large site's model in simulated time, and print its CPU time and a digest of all results.

PYTHONPATH=src:. python replay.py CACHE_FILE [STEPS] [DETECTORS]        (in the checkout to measure)
"""

import os
import pickle
import sys
import time
from collections import defaultdict, deque
from pathlib import Path

import splitcast  # noqa: F401  (limits the BLAS threads before NumPy loads)

# isort: split
import numpy as np
import xxhash

from benchmarks.large_site.__main__ import generate_layout
from benchmarks.reference_load.national.traffic import NationalTraffic
from splitcast.history.site_history import SiteHistory
from splitcast.ipc.forecast_content import ContentEncoder
from splitcast.model.config import ModelConfig
from splitcast.model.site_model import SiteModel
from splitcast.region.blocks import partition_blocks
from splitcast.region.topology import build_manifest
from splitcast.schema.forecast import Forecast
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.system.tuning import configure_process

DAY_S, END = 86400, 20_000 * 86400 + 15 * 3600
path, step_count, size = (
    Path(sys.argv[1]),
    int((sys.argv[2:] or [384])[0]),
    int((sys.argv[3:] or [1600])[0]),
)
configure_process(32 << 20)
layout = generate_layout(size, 12)
parameters = RegionParameters(region_id="benchmark", seed=1, created_at=END)
manifest, site_id = build_manifest(layout.topology, parameters), layout.hub_id
ids, traffic = manifest.sites[site_id].detectors, NationalTraffic(layout, manifest, site_id)
partition = partition_blocks(ids, manifest.links)
history = SiteHistory(parameters, ids, manifest.links, None, partition)
if not path.exists():
    for day in range(END - 28 * DAY_S, END, DAY_S):
        for block, part in history.split_readings(
            traffic.generate_readings(day, min(day + DAY_S, END - 120))
        ):
            block.add_unscreened_readings(part)
    for block in history.blocks:
        block.screen_readings()
    path.write_bytes(pickle.dumps([block._readings for block in history.blocks], 5))
for block, readings in zip(history.blocks, pickle.loads(path.read_bytes()), strict=True):
    readings.first_rewritten_row = 1 << 62
    block.exchange_readings(lambda _, readings=readings: readings)
feed = traffic.generate_readings(END - 120, END + 3600)
streams = np.array_split([ids.index(key) for key in layout.list_live_detectors(site_id)], 12)
durations, digests = defaultdict(float), defaultdict(xxhash.xxh3_64)


def time_call(function, *arguments):
    start = time.process_time()
    result = function(*arguments)
    durations[function.__name__] += time.process_time() - start
    return result


def add_post(row, columns):
    values = {name: array[row : row + 1, columns] for name, array in feed.values.items()}
    post = ReadingBlock(feed.timestamps[row : row + 1], tuple(ids[x] for x in columns), values)
    for block, part in history.split_readings(post):
        block.try_add_readings(part, 1, True)


def prepare_batches(step):
    model.prepare_batches(step)
    if thread := getattr(model._batches, "_trunk_thread", None):
        thread.submit(int).result()


model = SiteModel(manifest, site_id, ModelConfig(), partition)
stash, encoders, received = deque(maxlen=6), (ContentEncoder(), ContentEncoder()), None
for step in range(step_count + 128):
    if step == 128:
        durations.clear()
        if os.environ.get("PROFILE"):
            import cProfile

            (profile := cProfile.Profile()).enable()
    origin = END + step // 120 * 60
    if step % 10 == 0:
        time_call(add_post, step // 120, streams[step % 120 // 10])
    if step % 2:
        time_call(history.blocks[step // 2 % len(partition)].screen_deferred_readings)
    stash.appendleft(time_call(model.encode_batch, history, step + 2, origin))
    batch = stash[min(2, len(stash) - 1)]
    mask = np.ones(batch.embeddings.shape[:2], bool)
    result = time_call(
        model.train_batch, batch, batch.embeddings, mask, [(stash[-1], 1e-4 * batch.embeddings)]
    )
    digests["training"].update(result.gradients.tobytes() + batch.embeddings.tobytes())
    time_call(prepare_batches, step)
    forecaster = time_call(model.create_forecaster)
    encoding = time_call(forecaster.encode_live, history, origin, 6)
    received = encoding.embeddings.copy() if received is None else received.copy()
    if step % 10 == 5:
        received[step // 10 % len(received)] = encoding.embeddings[step // 10 % len(received)]
    digests["live"].update(encoding.embeddings.tobytes())
    for encoder, used in zip(encoders, (mask[:, 0], ~mask[:, 0]), strict=True):
        x = time_call(forecaster.predict, encoding, received, used)
        forecast = Forecast(
            site_id=site_id,
            step=step,
            mode="joint",
            neighbor_steps={},
            missing_neighbors=(),
            origin=encoding.origin,
            latest_reading=encoding.latest_reading,
            target="flow",
            interval_s=60,
            detector_ids=ids,
            values=x.values,
            detector_flags=x.detector_flags,
            typical=encoding.typical,
            lower=x.lower,
            upper=x.upper,
            speed=x.speed,
            congestion=x.congestion,
            closed=x.closed,
            block_rows=history.block_columns,
        )
        digests["content"].update(b"".join(time_call(encoder.encode_content, forecast)))
if os.environ.get("PROFILE"):
    profile.dump_stats(os.environ["PROFILE"])
for name, array in sorted(model.get_state().items()):
    digests["state" if "pool" not in name else "pools"].update(array.tobytes())
print(
    *(f"{name} {1000 * value / step_count:.2f}" for name, value in durations.items()),
    f"TOTAL {1000 * sum(durations.values()) / step_count:.2f} ms/step",
    sep="; ",
)
print(len(partition), {name: digest.hexdigest()[:8] for name, digest in digests.items()})
