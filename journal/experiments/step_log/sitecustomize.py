"""Half of a region's sites save every step in LMDB. Put this on the PYTHONPATH of `cluster up`.

Each site logs means over steps 21 to 84: CPU ms of a save and of a step, wall ms of a save, and KB
written per step.
"""

import os
import sys
import time

if "splitcast.cli.launcher" in sys.orig_argv:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    import numpy as np
    import psutil

    from splitcast.site.runtime import SiteRuntime
    from splitcast.storage.checkpoints import CheckpointStore

    save, run_step, samples, written = CheckpointStore.save, SiteRuntime.run_step, [], []

    def save_timed(store, pending):
        store._max_logged_steps *= int(store.directory.parents[1].name[1:]) % 2
        cpu, wall = time.thread_time(), time.monotonic()
        save(store, pending)
        samples.append([time.thread_time() - cpu, 0.0, time.monotonic() - wall])

    def run_timed_step(runtime):
        count, cpu = len(samples), time.thread_time()
        run_step(runtime)
        if len(samples) > count:
            samples[-1][1] = time.thread_time() - cpu
            if len(samples) in (20, 84):
                written.append(psutil.Process().io_counters().write_bytes)
            if len(samples) == 84:
                variant = "log" if runtime._checkpoints._max_logged_steps else "lmdb"
                means = 1000 * np.mean(samples[20:], axis=0)
                print("RESULT", variant, *means, (written[1] - written[0]) / 64_000, flush=True)

    CheckpointStore.save, SiteRuntime.run_step = save_timed, run_timed_step
