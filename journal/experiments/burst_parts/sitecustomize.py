"""Records a worker's own CPU time and page faults by part: in the burst, and in the rest.

With this directory on PYTHONPATH, each worker of `benchmarks.minute_burst` writes its totals to
the directory PROFILE_DIRECTORY once a minute. `print_parts.py DIRECTORY` prints their means.
"""

import functools
import importlib
import os
import pickle
import resource
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path

PARTS = """
worker.worker_backend:WorkerBackend.answer_request worker.endpoints.readings:_parse_request
worker.command_writer:LocalCommandWriter.apply_operation worker.runtime:SiteRuntime.run_step
worker.runtime:SiteRuntime.load_recent_writes model.block_network:predict_typical
model.forecaster:Forecaster.encode_live model.forecaster:Forecaster.predict
ipc.publication:PublicationEncoder.encode_contents worker.worker:Worker._build_status
worker.maintenance:Maintenance._run_pass model.batches:BatchCache._prepare_batches
worker.publisher:RecordPublisher.publish_state model.quantity_model:QuantityModel.train_batch
"""
BURST_S, WARM_UP_S, LEAD_S = 6, 20, 3
totals, local = defaultdict(lambda: [0, 0, 0]), threading.local()  # nanoseconds, calls, faults


def read_counters():
    return time.thread_time_ns(), resource.getrusage(resource.RUSAGE_THREAD).ru_minflt


def add_timer(function, name):
    @functools.wraps(function)
    def run_timed(*arguments, **options):
        stack = vars(local).setdefault("stack", [[0, 0]])
        stack.append([0, 0])
        total, start = totals[name, time.time() % 60 < BURST_S], read_counters()
        try:
            return function(*arguments, **options)
        finally:
            costs, inner = [x - y for x, y in zip(read_counters(), start, strict=True)], stack.pop()
            stack[-1] = [x + y for x, y in zip(stack[-1], costs, strict=True)]
            total[:] = total[0] + costs[0] - inner[0], total[1] + 1, total[2] + costs[1] - inner[1]

    return run_timed


def write_totals():
    time.sleep(WARM_UP_S)
    path = Path(os.environ["PROFILE_DIRECTORY"], str(os.getpid()))
    for minute_count in range(1000):
        time.sleep(60 - (time.time() + LEAD_S) % 60)
        if minute_count:
            path.write_bytes(pickle.dumps((minute_count, dict(totals))))
        else:
            totals.clear()


def install_timers():
    for part in PARTS.split():
        module_name, path = part.split(":")
        owner = importlib.import_module(f"splitcast.{module_name}")
        class_name, _, name = path.rpartition(".")
        owner = getattr(owner, class_name) if class_name else owner
        setattr(owner, name, add_timer(getattr(owner, name), name))
    worker_class = sys.modules["splitcast.worker.worker"].Worker
    run_steps = worker_class.run_steps

    def run_profiled_steps(worker):
        threading.Thread(target=write_totals, daemon=True).start()
        run_steps(worker)

    worker_class.run_steps = run_profiled_steps


if "splitcast.cli.launcher" in sys.orig_argv:
    install_timers()
