"""Divides a saturated loop's time between TLS handshakes and requests.

Requests come first, because a client with a pool of connections needs only a few of them. A client
with one connection fails until it has its handshake, and repeats the attempt after each timeout. If
many of those wait, requests therefore give way to them. journal/reconnect-storms.md has the runs.
"""

from math import inf
from time import monotonic
from typing import NamedTuple

from splitcast.http.request_queue import SLICE_S, RequestQueue

MIN_STORM_CLIENT_COUNT = 256  # that wait for a handshake
MAX_RECOVERY_S = 20.0  # clients that still wait after this long exceed the capacity
# Of the oldest queued request. Beyond it, further clients would only make all of them time out.
# The clients of replicas repeat a request at another one after 0.25 s, so they get the first.
MAX_DELAY_S, MAX_STORM_DELAY_S = 0.04, 1.25
MAX_TIMEOUT_COUNT = 100  # each timeout of a queued request throttles one iteration, up to this many
MAX_PROMPT_DELAY_S = 0.03  # from a handshake to a request that has been waiting for it
# Of a moving average. The first connections of a pool are prompt too.
PROMPT_SAMPLE_COUNT, MIN_PROMPT_FRACTION = 1024, 0.8
# A client without keep-alive needs a handshake for each request. Each connection that has ended
# after one request therefore adds a handshake, up to this many in an iteration and in reserve.
MAX_BATCH_SIZE, MAX_CREDIT_COUNT = 16, 64


class Shares(NamedTuple):
    """The work of one loop iteration."""

    handshake_count: int
    accept_count: int  # each client that is accepted and times out costs as much as a request
    slice_s: float  # for requests
    period_s: float  # the least time until the next handshakes


NORMAL = Shares(2, 512, SLICE_S, 0)
FIRST_WAVE = Shares(8, 512, SLICE_S, 0)  # while most clients wait, so that each pool gets one soon
STORM = Shares(8, 512, SLICE_S / 8, 0)
THROTTLED = Shares(1, 128, 3 * SLICE_S, 0.005)


class HandshakePolicy:
    def __init__(self, requests: RequestQueue) -> None:
        self._requests = requests
        self._prompt_fraction = 0.0  # of the recent handshakes
        self._is_sampling = False
        self._credit_count = 0  # handshakes beyond the shares
        self._start_time = inf  # since when many clients have been waiting

    def count_handshake(self) -> None:
        if self._is_sampling:
            self._prompt_fraction *= 1 - 1 / PROMPT_SAMPLE_COUNT

    def count_first_request(self, delay_s: float) -> None:
        """`delay_s` has passed since the end of the connection's handshake."""
        if self._is_sampling and delay_s < MAX_PROMPT_DELAY_S:
            self._prompt_fraction += 1 / PROMPT_SAMPLE_COUNT

    def count_single_request_connection(self) -> None:
        self._credit_count = min(self._credit_count + 1, MAX_CREDIT_COUNT)

    def select_shares(self, client_count: int, connection_count: int) -> Shares:
        """Call it once in each iteration, with the number of clients that await a handshake."""
        requests = self._requests
        timeout_count = min(requests.timeout_count, requests.waiting_count, MAX_TIMEOUT_COUNT)
        requests.timeout_count = max(timeout_count - 1, 0)
        delay_s, has_many = requests.get_delay_s(), client_count >= MIN_STORM_CLIENT_COUNT
        # While requests wait here, a pool has a request ready for each new connection too.
        self._is_sampling = has_many and not requests.waiting_count
        if has_many:
            self._start_time = min(self._start_time, monotonic())
        is_storm = self._prompt_fraction > MIN_PROMPT_FRACTION and not requests.is_replica()
        if timeout_count or delay_s > (MAX_STORM_DELAY_S if is_storm else MAX_DELAY_S):
            shares = THROTTLED
        elif is_storm:
            shares = STORM
        else:
            shares = FIRST_WAVE if client_count > connection_count else NORMAL
        missing_count = min(client_count, MAX_BATCH_SIZE) - shares.handshake_count
        added_count = min(max(missing_count, 0), self._credit_count)
        self._credit_count -= added_count
        return shares._replace(handshake_count=shares.handshake_count + added_count)

    def is_recovering(self) -> bool:
        """Return whether a pause of the loop would prolong a wave of reconnecting clients."""
        return 0 <= monotonic() - self._start_time < MAX_RECOVERY_S

    def end_storm(self) -> None:
        """Call it when no client awaits a handshake."""
        self._prompt_fraction, self._is_sampling, self._start_time = 0.0, False, inf
