"""The overload rule: background work starts only when the wait for a CPU is short.

The kernel shares a CPU equally among its runnable threads, so a backlog of colocated sites' steps
and readings starves the serving threads. Here the backlog sleeps instead. The sites do not
coordinate: each measures how late it wakes up, and backs off at random if that exceeds a limit.
The limit grows with the time that a step has been due, and at its deadline the step is shed. Posted
readings are only spread over the start of the interval. journal/pacing.md has the measurements.
"""

import math
import random
from time import sleep

from splitcast.transport.system_clock import read_monotonic

IDLE_LATENCY_S = 0.0005  # of a wake-up on an idle CPU
MAX_LATENCY_S = 0.01  # the limit at the first deadline
PROBE_COUNT = 4  # on average, until the deadline
MIN_PROBE_S = 0.001
POLL_TIMER_ERROR_S = 0.0015  # epoll rounds its timeout up to 1 ms, and adds 0.1% of slack
MAX_STEP_DELAY = 0.5  # of a slot; the step's messages then still arrive before they are due
# From the start of an interval, when feeds post to all sites. Counting from there bounds the total
# delay of a feed that posts to one site after another.
INGEST_DEADLINE_RANGE_S = (0.3, 4.0)


def wait_for_cpu(age_s: float, timeout_s: float, scale_s: float, latency_s: float) -> bool:
    """Return True once the wake-ups are timely, or False after `timeout_s` and one more probe.

    The work has been due for `age_s`, and the limit grows by MAX_LATENCY_S in each `scale_s`.
    `latency_s` is that of the caller's own wake-up.
    """
    start = now = read_monotonic()
    while latency_s > IDLE_LATENCY_S + MAX_LATENCY_S * (age_s + now - start) / scale_s:
        remaining_s = start + timeout_s - now
        if remaining_s <= 0 and now > start:
            return False
        backoff_s = random.uniform(0, 2 * scale_s / PROBE_COUNT) if latency_s < math.inf else 0.0
        sleep(backoff_s := max(min(backoff_s, remaining_s), MIN_PROBE_S))
        wake_time, now = now + backoff_s, read_monotonic()
        # A mean, because the kernel compensates a thread for a long wait with a short one.
        latency_s = (latency_s + now - wake_time) / 2 if latency_s < math.inf else now - wake_time
    return True


class StepPacer:
    def __init__(self) -> None:
        self._shed_count = 0  # consecutive

    def admit_step(self, step_period_s: float, overdue_s: float, latency_s: float) -> bool:
        """Return False to shed the step. `latency_s` is the part of `overdue_s` spent waking up."""
        delay_s = MAX_STEP_DELAY * step_period_s
        age_s = self._shed_count * step_period_s + overdue_s
        # After a pause of the process, the caller's wake-up says nothing about the CPUs.
        latency_s = latency_s - POLL_TIMER_ERROR_S if latency_s < delay_s else math.inf
        is_admitted = wait_for_cpu(age_s, delay_s - overdue_s, delay_s, latency_s)
        self._shed_count = 0 if is_admitted else self._shed_count + 1
        return is_admitted


def defer_ingest(interval_age_s: float, phase: float) -> None:
    """On a busy CPU, wait for the site's own time. `phase`, from 0 to 1, spreads colocated sites.

    A reading costs its site and its neighbors several steps' time. Retrying until a probe succeeds
    would admit the sites as fast as they saturate the CPUs.
    """
    earliest_s, latest_s = INGEST_DEADLINE_RANGE_S
    deadline = read_monotonic() - interval_age_s + earliest_s + phase * (latest_s - earliest_s)
    for _ in range(PROBE_COUNT):
        if (start := read_monotonic()) >= deadline:
            return
        sleep(MIN_PROBE_S)
        if read_monotonic() - start > MIN_PROBE_S + IDLE_LATENCY_S:
            sleep(max(deadline - read_monotonic(), 0))
