"""Seconds for 100 posts of 133 detectors from 8 threads, with and without group commit."""

import splitcast  # noqa: F401  (it limits BLAS to one thread)

# isort: split
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.store import ReadingStore
from splitcast.worker.group_commit import GroupCommitter


def run(grouped, delay, n=8):
    with tempfile.TemporaryDirectory() as d:
        s = ReadingStore(Path(d), 60, exclusive_reads=True)
        lock = threading.Lock()
        c = [0]

        def apply(ops):
            with lock:
                c[0] += 1
                time.sleep(delay)
                return s.apply_operations(ops)

        f = GroupCommitter(apply).apply_operation if grouped else lambda op: apply([op])
        ops = [
            StoreReadings(
                time=1,
                block=ReadingBlock(
                    np.array([1799000040]),
                    tuple(f"d{i}-{j}" for j in range(133)),
                    {q: np.ones((1, 133), "f4") for q in ("flow", "speed", "occupancy")},
                ),
            )
            for i in range(100)
        ]
        t = time.time()
        with ThreadPoolExecutor(n) as e:
            list(e.map(f, ops))
        s.close()
        return round(time.time() - t, 2), c[0]


for delay in (0, 0.06):
    print(
        delay,
        [(run(False, delay), run(True, delay)) for _ in range(3 if not delay else 1)],
        run(True, delay, 24),
    )
