"""Posts minutes to a copy of a synthetic site, with evicted caches, and forecasts from them.

Usage: cold_minutes.py SITE_DIRECTORY MINUTE_COUNT [PROFILE_ROW_COUNT]
Equal digests are equal results.
"""

import io
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import contextmanager
from pathlib import Path

import splitcast  # noqa: F401  # limits the BLAS threads

# isort: split
import numpy as np
import orjson
import xxhash

from splitcast.api.readings_endpoint import _plan_operations
from splitcast.cluster.feeder import create_synthetic_source
from splitcast.engine.model_settings import parse_model_settings
from splitcast.history.baselines import predict_persistence, predict_profile, predict_typical
from splitcast.ingest.request import parse_readings_request
from splitcast.model.site_model import SiteModel
from splitcast.region.site_configuration import load_site_configuration
from splitcast.simulation.traffic import SiteTraffic
from splitcast.site.history_loader import create_history_loader
from splitcast.site.tuning import configure_process
from splitcast.storage.readings import ReadingStore

durations, samples, eviction = defaultdict(list), Counter(), np.zeros(10 << 20, np.float32)


def record_sample(_, frame):
    names = set()
    while frame:
        names.add(f"{Path(frame.f_code.co_filename).stem}:{frame.f_code.co_name}")
        frame = frame.f_back
    samples.update(names)


@contextmanager
def measure_phase(name, is_cold=False):
    if is_cold:
        np.add(eviction, 1, eviction)
    if len(sys.argv) > 3:
        signal.setitimer(signal.ITIMER_REAL, np.random.uniform(1e-6, 2e-3), 2e-3)
    start = time.thread_time()
    yield
    durations[name].append(time.thread_time() - start)
    signal.setitimer(signal.ITIMER_REAL, 0)


configure_process()
signal.signal(signal.SIGALRM, record_sample)
with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
    configuration = load_site_configuration(shutil.copytree(sys.argv[1], Path(directory, "site")))
    manifest, site_id, digest = configuration.manifest, configuration.site_id, xxhash.xxh3_64()
    store = ReadingStore(configuration.state_directory, 60, exclusive_reads=True)
    now = store.get_latest_timestamp() + 60
    time.time = lambda: now
    loader = create_history_loader(configuration, store)
    loader.load_changes()
    history, source = loader.history, create_synthetic_source(SiteTraffic(manifest, site_id), 60)
    forecaster = SiteModel(manifest, site_id, parse_model_settings({})).create_forecaster()
    for _ in range(int(sys.argv[2])):
        now += 60
        body = io.BytesIO(orjson.dumps({"readings": source(now - 60, now)}))
        with measure_phase("parse", is_cold=True):
            readings = parse_readings_request(body, "application/json", {}, configuration, now)
            (operation,), reply = _plan_operations(readings), readings.get_reply()
        with measure_phase("store"):
            result = store.apply_operation(operation)
        with measure_phase("load"):
            loader.load_changes()
        with measure_phase("features", is_cold=True):
            arrays = [predict_typical(history, now)]
            encoding = forecaster.encode_live(history, now)
        for index in range(2):
            mask = np.arange(len(encoding.embeddings)) >= index
            with measure_phase(f"forecast{index}", is_cold=index):
                prediction = forecaster.predict(encoding, encoding.embeddings, mask)
            arrays += [prediction.values, prediction.lower, prediction.upper]
        with measure_phase("report", is_cold=True):
            report = history.get_screening_report(now)
        with measure_phase("baselines", is_cold=True):
            arrays += [predict_profile(history, now), predict_persistence(history, now)]
        digest.update(repr((reply, result, report, prediction.detector_flags)).encode())
        digest.update(np.nan_to_num(np.array(arrays), nan=-1).tobytes())
for name, count in samples.most_common(int(sys.argv[3]) if len(sys.argv) > 3 else 0):
    print(f"{2000 * count / int(sys.argv[2]):6.0f} us {name}")
medians = {name: round(1e3 * float(np.median(values)), 2) for name, values in durations.items()}
print(medians, f"total {sum(medians.values()):.2f} ms", digest.hexdigest())
