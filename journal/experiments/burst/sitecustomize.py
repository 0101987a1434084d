"""Pacing variants, which rotate with each reading interval, and a log of every step and ingest.

run_bursts.py puts this directory on the PYTHONPATH of `cluster up`.
"""

import os
import struct
import sys
import time

INTERVAL_S, LEAD_S = 30, 5
STEP, INGEST, RECOMPUTE = range(3)


def get_variant(wall, variants):
    return variants[int((wall + LEAD_S) // INTERVAL_S) % len(variants)]


def log_calls(owner, name, kind):
    function = getattr(owner, name)

    def call_function(*arguments):
        wall, cpu_s = time.time(), time.thread_time()
        result = function(*arguments)
        os.write(log, struct.pack("4d", kind, wall, time.time() - wall, time.thread_time() - cpu_s))
        return result

    setattr(owner, name, call_function)


def defer_step(step_period_s, overdue_s):
    variant = get_variant(time.time(), variants)
    if state.pop("is_confined", False):
        os.sched_setaffinity(0, cpus)
    pacing.MAX_STEP_DELAY = 0.9 if "late" in variant else 0.5
    pacing.MEAN_STEP_BACKOFF = 0.12 if "late" in variant else 0.06
    pacing.MAX_WAKE_LATENCY_S = 0.00015 if "strict" in variant else 0.0005
    start = time.monotonic()
    original_defer_step(step_period_s, overdue_s)
    is_forced = time.monotonic() - start + overdue_s >= pacing.MAX_STEP_DELAY * step_period_s
    if is_forced and "confine" in variant:
        state["is_confined"] = True
        os.sched_setaffinity(0, cpus[2:])
    if is_forced and "skip" in variant and start > state.get("skip_time", 0) + 15:
        state["skip_time"] = start
        time.sleep(step_period_s / 2)
        original_defer_step(step_period_s, 0.003)


if "splitcast.cli.launcher" in sys.orig_argv:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    from splitcast.api.router import Router
    from splitcast.engine.publisher import ForecastPublisher
    from splitcast.site import pacing
    from splitcast.site.runtime import SiteRuntime

    variants, cpus, state = os.environ["VARIANTS"].split(), sorted(os.sched_getaffinity(0)), {}
    log = os.open(os.environ["EVENT_LOG"], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    original_defer_step, pacing.defer_step = pacing.defer_step, defer_step
    log_calls(SiteRuntime, "run_step", STEP)
    log_calls(Router, "_store_readings", INGEST)
    ForecastPublisher.compute_in_step = ForecastPublisher._build_publication
    log_calls(ForecastPublisher, "_build_publication", RECOMPUTE)
    ForecastPublisher.prepare_publication.__code__ = (
        code := ForecastPublisher.prepare_publication.__code__
    ).replace(
        co_names=tuple(n.replace("_build_publication", "compute_in_step") for n in code.co_names)
    )
