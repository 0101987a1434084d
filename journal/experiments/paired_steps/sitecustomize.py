"""Each worker draws a variant every 8 steps, and logs the CPU time of its steps by variant.

With this directory on PYTHONPATH, workers append lines to the directory PROFILE_DIRECTORY.
"""

import fcntl
import mmap
import os
import random
import sys
import time

VARIANTS = "unchanged", "direct_write", "no_path_checks", "unchanged_again"


def install_variants():
    from splitcast.storage.common import environment, step_log
    from splitcast.system.priority import CpuWaitClock
    from splitcast.worker.step_loop import StepLoop
    from splitcast.worker.worker import Worker

    state = {"variant": VARIANTS[0], "count": 0, "is_direct": False, "lines": []}
    run_pass, write_pages = StepLoop.run_pass, step_log.StepLog._write_pages

    def write_variant(log, data, offset):
        is_direct = state["variant"] == "direct_write" and offset + len(data) <= log._file_size
        if is_direct != state["is_direct"]:
            state["is_direct"] = is_direct
            fcntl.fcntl(log._file[0], fcntl.F_SETFL, os.O_DIRECT * is_direct)
            step_log._drop_cached_pages(log._file[0])
        if is_direct:
            if "buffer" not in state:
                state["buffer"] = memoryview(mmap.mmap(-1, 1 << 20))
            state["buffer"][: len(data)] = data
            data = state["buffer"][: len(data)]
        write_pages(log, data, offset)

    def make_optional(function):
        return lambda self: 0.0 if state["variant"] == "no_path_checks" else function(self)

    def run_timed_pass(loop):
        count, start = loop._runtime.engine.checkpoint.update_count, time.thread_time_ns()
        run_pass(loop)
        duration_us = (time.thread_time_ns() - start) // 1000
        if loop._runtime.engine.checkpoint.update_count == count + 1 and state["count"] % 8:
            state["lines"].append(f"{state['variant']} {duration_us}\n")
        state["count"] += 1
        if state["count"] % 8 == 0:
            state["variant"] = random.choice(VARIANTS)
            with open(f"{os.environ['PROFILE_DIRECTORY']}/{os.getpid()}", "a") as file:
                file.writelines(state["lines"])
            state["lines"].clear()

    StepLoop.run_pass, step_log.StepLog._write_pages = run_timed_pass, write_variant
    for owner, name in (
        (environment.Environment, "check_data_path"),
        (CpuWaitClock, "read_wait_s"),
        (Worker, "_apply_new_blocks"),
    ):
        setattr(owner, name, make_optional(getattr(owner, name)))


if "splitcast.cli.launcher" in sys.orig_argv:
    install_variants()
