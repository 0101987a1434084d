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

# The share of its time for which a step thread may wait for a CPU. A worker sheds updates from
# about half of it on, and its neighbors' inputs expire at three times as much.
TARGET_WAIT_SHARE = 0.25
# Of the CPUs. Other programs may starve the workers too, and pausing would give those the time.
MIN_SERVER_SHARE = 0.2
MIN_PERIOD_S, MAX_PERIOD_S = 0.001, 0.2
CHANGE_RATE = 2.5  # of the period's logarithm, per second
# The workers' waits show a change a second late. Beyond this period, which usually suffices, it
# therefore rises slowly.
LONG_PERIOD_S, LONG_INCREASE_RATE = 0.04, 0.2
MAX_SAMPLE_AGE_S = 2.5
MAX_UPDATE_STEP_S = 0.5
# An interval's posts also delay the workers, for a few seconds. The period then stays within the
# latency of the service level, on a reserve that the other seconds earn. A flood differs from such
# a burst by both its rate of requests and its share of the CPUs.
USUAL_FACTOR, USUAL_TIME_CONSTANT_S = 1.25, 3.0
MIN_FLOOD_SHARE = 0.55
BURST_PERIOD_S = 0.004
MAX_RESERVE_S, RESERVE_GROWTH = 8.0, 0.25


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


def update_poll_state(state: PollState, samples: Floats, cpu_count: int, now: float) -> PollState:
    """`samples` has the fields of one `CpuSample` in each row."""
    if not 0 <= now - state.time <= MAX_SAMPLE_AGE_S:
        state = PollState(now)
    _, period_s, usual_rate, reserve_s = state
    elapsed_s = min(now - state.time, MAX_UPDATE_STEP_S)
    samples = samples[np.abs(now - samples[:, 0]) <= MAX_SAMPLE_AGE_S]
    server_cores, response_rate = samples[:, 1:3].sum(axis=0).tolist()
    slack = 1 - _compute_wait_share(samples[:, 3], samples[:, 4]) / TARGET_WAIT_SHARE
    slack = min(max(slack, -2, 3 * (1 - server_cores / (MIN_SERVER_SHARE * cpu_count))), 1)
    is_usual_rate = response_rate <= USUAL_FACTOR * usual_rate
    if slack >= 0:
        # While the overload lasts, a quick decrease would overshoot and starve the workers again.
        period_s *= exp(-CHANGE_RATE * (slack if is_usual_rate else slack**4) * elapsed_s)
        if period_s <= BURST_PERIOD_S:
            usual_rate += (response_rate - usual_rate) * elapsed_s / USUAL_TIME_CONSTANT_S
            reserve_s = min(reserve_s + RESERVE_GROWTH * elapsed_s, MAX_RESERVE_S)
    else:
        is_flood = not is_usual_rate and server_cores > MIN_FLOOD_SHARE * cpu_count
        is_burst = period_s <= BURST_PERIOD_S and reserve_s > 0 and not is_flood
        period_s = min(
            max(period_s, 2 * MIN_PERIOD_S) * exp(CHANGE_RATE * slack**2 * elapsed_s),
            max(period_s, LONG_PERIOD_S) * exp(-LONG_INCREASE_RATE * slack * elapsed_s),
            BURST_PERIOD_S if is_burst else MAX_PERIOD_S,
        )
        reserve_s = max(reserve_s - elapsed_s, 0)
    period_s = period_s if period_s >= MIN_PERIOD_S else 0
    return PollState(now, period_s, usual_rate, reserve_s)


def _compute_wait_share(shares: Floats, wait_shares: Floats) -> float:
    """The weighted mean notices one large site among many small ones, and the plain one those."""
    has_run = shares > 0
    if not has_run.any():
        return 0.0
    shares, wait_shares = shares[has_run], wait_shares[has_run]
    return float(max(wait_shares.mean(), wait_shares @ shares / shares.sum()))
