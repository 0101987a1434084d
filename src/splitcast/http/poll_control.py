"""Selects the period at which busy servers read their sockets while workers wait for their CPUs.

The kernel runs servers before workers, which keeps the latency low while there is time for both.
Beyond that, it would leave the workers nothing. Without root, no process can regain a weight that
it has given up, so the servers pause instead. A short pause only makes them cheaper, since one
wake-up with cold caches then serves several requests. A longer one also bounds each server's share.
journal/poll-period.md has the measurements.
"""

from math import exp, inf
from typing import NamedTuple

import numpy as np

from splitcast.schema.arrays import Floats

# Shares of its time for which a step thread waits for a CPU. A worker sheds updates from about half
# of the target on, and its neighbors' inputs begin to expire above the critical share.
TARGET_WAIT_SHARE, CRITICAL_WAIT_SHARE = 0.25, 0.45
# Of the CPUs. A pause gains nothing if that much is idle, or if the servers use that little: the
# workers then wait for each other, or for other programs.
MAX_IDLE_SHARE, MIN_SERVER_SHARE = 0.12, 0.3
IDLE_TIME_CONSTANT_S = 0.5
MIN_PERIOD_S, MAX_PERIOD_S = 0.001, 0.2
CHANGE_RATE = 2.5  # of the period's logarithm, per second
OVERLOAD_DECREASE_FACTOR = 0.2
# The workers' waits show a change a second late. Beyond this period, which usually suffices, it
# therefore rises slowly.
LONG_PERIOD_S, LONG_INCREASE_RATE = 0.04, 0.2
MAX_SAMPLE_AGE_S = 2.5
MAX_UPDATE_STEP_S = 0.5
# This period keeps the latency of the service level. It is exceeded only at the critical wait, and
# not in the few seconds of an interval's posts, which a reserve covers. A flood differs from such a
# burst by both its rate of requests and its share of the CPUs.
BURST_PERIOD_S = 0.004
MAX_RESERVE_S, RESERVE_GROWTH = 8.0, 0.25
USUAL_FACTOR, USUAL_TIME_CONSTANT_S = 1.25, 3.0
MIN_FLOOD_SHARE = 0.55
# Servers that answer at the usual rate, with at most this share of the CPUs, are not what starves
# the workers. A longer period would only make clients with few connections time out.
USUAL_PERIOD_S, MAX_USUAL_SHARE = 0.02, 0.45


class CpuSample(NamedTuple):
    """One server process since its previous sample. Shares are of one core."""

    time: float  # monotonic
    server_share: float
    response_rate: float  # per second
    worker_share: float  # of the step thread of its worker; 0 for an extra server
    worker_wait_share: float


class PollState(NamedTuple):
    time: float = -inf  # monotonic
    period_s: float = 0.0  # at 0, each request wakes its server
    usual_response_rate: float = 0.0  # of all servers, while the workers do not wait
    reserve_s: float = MAX_RESERVE_S
    idle_s: float = 0.0  # of all CPUs, since the machine's start
    idle_share: float = 0.0  # its recent rate per CPU


def update_poll_state(
    state: PollState, samples: Floats, cpu_count: int, idle_s: float, now: float
) -> PollState:
    """`samples` has the fields of one `CpuSample` in each row."""
    if not 0 < (age_s := now - state.time) <= MAX_SAMPLE_AGE_S:
        return PollState(now, idle_s=idle_s)
    _, period_s, usual_rate, reserve_s, previous_idle_s, idle_share = state
    elapsed_s = min(age_s, MAX_UPDATE_STEP_S)
    idle_error = (idle_s - previous_idle_s) / (age_s * cpu_count) - idle_share
    idle_share += idle_error * elapsed_s / IDLE_TIME_CONSTANT_S
    samples = samples[np.abs(now - samples[:, 0]) <= MAX_SAMPLE_AGE_S]
    server_share, response_rate = float(samples[:, 1].sum() / cpu_count), float(samples[:, 2].sum())
    wait_share = _compute_wait_share(samples[:, 3], samples[:, 4])
    is_usual_rate = response_rate <= USUAL_FACTOR * usual_rate
    slack = max(1 - wait_share / TARGET_WAIT_SHARE, -2)
    surplus = max(idle_share / MAX_IDLE_SHARE - 1, 3 * (1 - server_share / MIN_SERVER_SHARE))
    if slack >= 0 or surplus >= 0:
        # While the overload lasts, a quick decrease would overshoot and starve the workers again.
        decrease = max(slack, min(surplus, 1), 0)
        decrease = decrease if is_usual_rate else OVERLOAD_DECREASE_FACTOR * decrease**2
        period_s *= exp(-CHANGE_RATE * decrease * elapsed_s)
        reserve_s = min(reserve_s + RESERVE_GROWTH * elapsed_s, MAX_RESERVE_S)
        if period_s <= BURST_PERIOD_S:
            usual_rate += (response_rate - usual_rate) * elapsed_s / USUAL_TIME_CONSTANT_S
    else:
        is_critical = wait_share > CRITICAL_WAIT_SHARE
        is_flood = not is_usual_rate and server_share > MIN_FLOOD_SHARE
        is_overload = period_s > BURST_PERIOD_S or (is_critical and (is_flood or not reserve_s))
        is_usual = is_usual_rate and server_share <= MAX_USUAL_SHARE
        max_period_s = max(period_s, USUAL_PERIOD_S) if is_usual else MAX_PERIOD_S
        period_s = min(
            max(period_s, 2 * MIN_PERIOD_S) * exp(CHANGE_RATE * slack**2 * elapsed_s),
            max(period_s, LONG_PERIOD_S) * exp(-LONG_INCREASE_RATE * slack * elapsed_s),
            max_period_s if is_overload else BURST_PERIOD_S,
        )
        reserve_s = max(reserve_s - is_critical * elapsed_s, 0)
    period_s = period_s if period_s >= MIN_PERIOD_S else 0
    return PollState(now, period_s, usual_rate, reserve_s, idle_s, idle_share)


def _compute_wait_share(shares: Floats, wait_shares: Floats) -> float:
    """The weighted mean notices one large site among many small ones, and the plain one those."""
    has_run = shares > 0
    if not has_run.any():
        return 0.0
    shares, wait_shares = shares[has_run], wait_shares[has_run]
    return float(max(wait_shares.mean(), wait_shares @ shares / shares.sum()))
