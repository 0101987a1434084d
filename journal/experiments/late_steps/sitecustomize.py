"""Rejected: reads the cache lines of a step's Python objects in one gather before each step.

With this directory on PYTHONPATH, each worker of `splitcast cluster up` draws at every step whether
it prefetches, and prints the median CPU times of both kinds when it stops.
"""

import ctypes
import gc
import random
import statistics
import sys
import time

WARM_UP_PASS_COUNT, RECORDED_PASS_COUNT = 60, 2
objects = {}  # by id; the references keep their memory valid


def record_objects(frame, event, _):
    if event == "return":
        code = frame.f_code
        owners = [x for x in frame.f_locals.values() if type(x).__module__.startswith("splitcast")]
        items = code, code.co_consts, code.co_names, *code.co_names, *gc.get_referents(*owners)
        objects.update((id(item), item) for item in (*items, *owners))


def list_line_addresses():
    sizes = {key: min(sys.getsizeof(item), 4096) for key, item in objects.items()}
    return sorted({x for key, size in sizes.items() for x in range(key & -64, key + size - 32, 64)})


def install_prefetch():
    import numpy as np

    from splitcast.worker.runtime import SiteRuntime
    from splitcast.worker.worker import Worker

    memory = np.frombuffer((ctypes.c_char * (1 << 47)).from_address(64), np.uint8)
    run_step, run_steps = SiteRuntime.run_step, Worker.run_steps
    times_s, state = ([], []), {"pass_count": -WARM_UP_PASS_COUNT}

    def run_prefetched_step(runtime):
        state["pass_count"] += 1
        if state["pass_count"] <= RECORDED_PASS_COUNT:
            sys.setprofile(record_objects if state["pass_count"] > 0 else None)
            run_step(runtime)
            sys.setprofile(None)
            state["indexes"] = np.array(list_line_addresses(), np.int64) - 64
            return
        is_prefetched, start_s = random.random() < 0.5, time.thread_time()
        if is_prefetched:
            memory.take(state["indexes"])
        run_step(runtime)
        times_s[is_prefetched].append(time.thread_time() - start_s)

    def run_and_report(worker):
        run_steps(worker)
        print("without, with:", *map(statistics.median, times_s), file=sys.stderr)

    SiteRuntime.run_step, Worker.run_steps = run_prefetched_step, run_and_report


if "splitcast.cli.launcher" in sys.orig_argv:
    install_prefetch()
