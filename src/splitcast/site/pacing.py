"""Defers background work while every CPU is busy. journal/pacing.md has the measurements.

The kernel shares a CPU equally among its runnable threads, so a backlog of colocated sites' steps
and readings starves the serving threads. Here the backlog sleeps instead. The sites do not
coordinate: a thread that wakes on time has found an idle CPU, and any other backs off at random.
Every wait is bounded, and no work is dropped.
"""

import random
from time import monotonic, sleep

MAX_WAKE_LATENCY_S = 0.0005
PROBE_DURATION_S = 0.001
POLL_TIMER_ERROR_S = 0.0015  # epoll rounds its timeout up to 1 ms, and adds 0.1% of slack
# Fractions of the step period. With this delay a step's messages still arrive before they are due.
MAX_STEP_DELAY = 0.5
MEAN_STEP_BACKOFF = 0.06
# Feeds post to all sites at the start of an interval. Readings are deferred only in this window,
# which bounds the total delay of a feed that posts to one site after another.
INGEST_WINDOW_S = 6.0
MAX_INGEST_DELAY_S = 3.5
MEAN_INGEST_BACKOFF_S = 0.3
INGEST_PROBE_COUNT = 4  # more than a step needs, so that steps run first


def defer_step(step_period_s: float, overdue_s: float) -> None:
    """`overdue_s` is the time since the step was due, which serves as the first probe."""
    if overdue_s > POLL_TIMER_ERROR_S + MAX_WAKE_LATENCY_S:
        timeout_s = MAX_STEP_DELAY * step_period_s - overdue_s
        _back_off(timeout_s, MEAN_STEP_BACKOFF * step_period_s, probe_count=0)


def defer_ingest(interval_age_s: float) -> None:
    """`interval_age_s` is the time since the start of the current reading interval."""
    timeout_s = random.uniform(0.5, 1) * min(MAX_INGEST_DELAY_S, INGEST_WINDOW_S - interval_age_s)
    if timeout_s > 0 and not _wake_on_time([PROBE_DURATION_S] * INGEST_PROBE_COUNT):
        _back_off(timeout_s, MEAN_INGEST_BACKOFF_S, INGEST_PROBE_COUNT - 1)


def _back_off(timeout_s: float, mean_backoff_s: float, probe_count: int) -> None:
    """Sleep until a backoff and `probe_count` probes after it end on time, or for `timeout_s`."""
    deadline = monotonic() + timeout_s
    while (remaining_s := deadline - monotonic()) > 0:
        backoff_s = min(random.uniform(0, 2 * mean_backoff_s), remaining_s)
        if _wake_on_time([backoff_s] + [PROBE_DURATION_S] * probe_count):
            return


def _wake_on_time(durations_s: list[float]) -> bool:
    """Sleep for each of `durations_s`, but return False as soon as a sleep ends late."""
    for duration_s in durations_s:
        wake_time = monotonic() + duration_s
        sleep(duration_s)
        if monotonic() - wake_time > MAX_WAKE_LATENCY_S:
            return False
    return True
