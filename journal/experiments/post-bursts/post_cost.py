"""post_cost.py MINUTES LOADED_MINUTES: CPU time of the stages of posts to 20,000 detectors."""

import splitcast  # noqa: F401  (it limits BLAS to one thread)

# isort: split
import hashlib
import os
import pickle
import shutil
import sys
import time
from pathlib import Path

import numpy as np

from splitcast.history.site_history import SiteHistory
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.store import ReadingStore
from splitcast.system.tuning import configure_process
from splitcast.worker.history_loader import HistoryLoader

configure_process()
N = int(os.environ.get("N", 20000))
T = 1799000000 // 1920 * 1920
ids = tuple(f"s1-d{i:05d}" for i in range(N))
g = np.random.default_rng(0)
perm = g.permutation(N)
part = [tuple(ids[i] for i in sorted(p)) for p in np.array_split(perm, 150)]
P = RegionParameters(region_id="r", seed=0, created_at=0, history_days=2)


def gen(ts, keys):
    sh = len(ts), len(keys)
    f = g.poisson(24, sh).astype("f4")
    return ReadingBlock(
        np.array(ts),
        keys,
        {"flow": f, "speed": g.normal(90, 3, sh).astype("f4"), "occupancy": (f / 300).astype("f4")},
    )


d = Path(f"/dev/shm/post-cost-{os.getpid()}")
d.mkdir()
try:
    store = ReadingStore(d, 60, exclusive_reads=True)
    h = SiteHistory(P, ids, (), None, part)
    cache = Path("/dev/shm/post-cost.pkl")
    if not cache.exists():
        b = h.blocks[0]
        b.add_readings(gen(range(T - 2 * 86400, T, 60), b.detector_ids))
        b2 = h.blocks[-1]
        b2.add_readings(gen(range(T - 2 * 86400, T, 60), b2.detector_ids))
        cache.write_bytes(pickle.dumps({len(x.detector_ids): x._readings for x in (b, b2)}))
    g = np.random.default_rng(1)
    c = cache.read_bytes()
    loader = HistoryLoader(store, h)
    for b in h.blocks:
        b.exchange_readings(lambda _, b=b: pickle.loads(c)[len(b.detector_ids)])
        b.is_loaded = True
    live = [k for i, k in enumerate(ids) if i % 3]
    groups = [tuple(x) for x in np.array_split(np.array(live, object), 100)]
    cost = dict.fromkeys(["store", "load", "round", "report"], 0.0)
    n = k = 0
    dig = hashlib.md5()
    deferred = 0

    def timed(name, f):
        t = time.thread_time()
        f()
        cost[name] += time.thread_time() - t

    for m in range(int(sys.argv[1])):
        for keys in groups:
            op = StoreReadings(
                time=T, block=gen([T + 60 * m], keys), aliases={x[3:]: x for x in keys}
            )
            n += 1
            timed("store", lambda op=op: store.apply_operation(op))
            if m < int(sys.argv[2]):
                timed("load", loader.load_recent_writes)
                for b in h.blocks:
                    if x := b.deferred:
                        deferred += 1
                        if n % 10 == 0:
                            [
                                dig.update(y.tobytes())
                                for y in (x.posted, x.stored, x.usable, x.change_counts)
                            ]
                for _ in range(7):
                    k += 1
                    timed("round", h.blocks[k % 150].screen_deferred_readings)
                if n % 17 == 0:
                    timed("report", lambda m=m: h.get_screening_report(T + 60 * m + 60))
    print(
        {
            x: round(1e3 * y / (n if x == "store" else 100 * int(sys.argv[2])), 2)
            for x, y in cost.items()
        },
        "ms per post",
        deferred,
        dig.hexdigest(),
    )
finally:
    shutil.rmtree(d)
