"""Bounds the duration of one event loop iteration, however many clients have sent a request.

libuv reads every ready socket before it runs a timer or a callback. Leases, posts, reloads and new
connections each need several iterations, so they would wait for all clients several times. Once an
iteration has answered requests for a few slices of time, further ones are only read and queued.
Each later iteration answers one slice of them. journal/reconnect-storms.md has the measurements.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Hashable
from time import monotonic, thread_time
from typing import Protocol

MIN_CONNECTION_COUNT = 256  # the requests of fewer connections are not counted
UNTIMED_REQUEST_COUNT = 32  # amortizes the callback that detects the next iteration
SLICE_S = 0.004  # of CPU time
UNQUEUED_SLICE_COUNT = 4  # queuing adds to a request's cost, so a short burst does without
MAX_URGENT_COUNT = 64  # requests in one iteration that may skip the queue
MAX_WALL_FACTOR = 4  # of a slice, in a process that has only a small share of a CPU
# The client of a replica repeats a request at another one after 0.25 s, and keeps its connection.
# In the order of arrival, a longer queue would answer only such requests, and so never end. While
# the oldest has an age in this range, a replica therefore answers the newest first.
NEWEST_FIRST_AGES_S = 0.1, 1.0
MEAN_DELAY_WEIGHT = 1 / 256  # of each answer
MIN_PAUSE_S = 0.001  # the resolution of uvloop's timers


class Pacer(Protocol):
    """Limits the use of a resource by delaying the queued requests."""

    max_delay_s: float  # a request that has been queued for this long no longer waits for it

    def get_pause_s(self) -> float:
        """Return how long the next request must wait, or at most 0."""


class CpuBudget:
    """An amount of this thread's CPU time, from its creation on."""

    __slots__ = ("_cpu_deadline", "_end_time", "_wall_deadline")

    def __init__(self, cpu_s: float) -> None:
        self._cpu_deadline, self._wall_deadline = thread_time() + cpu_s, monotonic() + cpu_s
        self._end_time = monotonic() + MAX_WALL_FACTOR * max(cpu_s, SLICE_S)

    def is_spent(self) -> bool:
        """It rarely reads the CPU time, which takes a system call."""
        if (now := monotonic()) < self._wall_deadline:
            return False
        remaining_s = self._cpu_deadline - thread_time()
        self._wall_deadline = now + remaining_s
        return remaining_s <= 0 or now >= self._end_time


class RequestQueue:
    """Holds a callback for each connection that waits. Tokens take turns."""

    __slots__ = (
        "_budget",
        "_callbacks_by_token",
        "_mean_delay_s",
        "_next_slice",
        "_pacers",
        "_request_count",
        "_urgent_count",
        "is_active",
        "is_replica",
        "slice_s",
        "timeout_count",
        "waiting_count",
    )

    def __init__(self, is_replica: Callable[[], bool]) -> None:
        self.is_replica = is_replica
        self._mean_delay_s = 0.0  # of a replica's answers
        self.is_active = False  # a request must then be queued, unless it is urgent
        self.slice_s, self.waiting_count = SLICE_S, 0
        self.timeout_count = 0  # of clients that have left the queue; `HandshakePolicy` reduces it
        # Each callback has the time of its arrival. No deque is empty.
        self._callbacks_by_token: dict[Hashable, deque[tuple[float, Callable[[], object]]]] = {}
        self._pacers: list[Pacer] = []
        self._next_slice: asyncio.Handle | None = None
        self._request_count = self._urgent_count = 0
        self._budget = CpuBudget(0)  # for the requests that are answered without the queue

    def count_request(self) -> None:
        """Call it after answering a request that was not queued."""
        self._request_count += 1
        if self._request_count == UNTIMED_REQUEST_COUNT:
            self._budget = CpuBudget(UNQUEUED_SLICE_COUNT * min(self.slice_s, SLICE_S))
            asyncio.get_running_loop().call_soon(self._reset_request_count)
        elif self._request_count > UNTIMED_REQUEST_COUNT and self._budget.is_spent():
            self.is_active = True
            self._schedule_slice()

    def admit_urgent_request(self) -> bool:
        """Return whether one more request may skip the queue in this iteration."""
        self._urgent_count += 1
        if self._urgent_count == 1:
            asyncio.get_running_loop().call_soon(self._reset_urgent_count)
        return self._urgent_count <= MAX_URGENT_COUNT

    def add_callback(self, token: Hashable, callback: Callable[[], object]) -> None:
        """Call it only while `is_active`."""
        if (callbacks := self._callbacks_by_token.get(token)) is None:
            callbacks = self._callbacks_by_token[token] = deque()
            self._schedule_slice()
        callbacks.append((monotonic(), callback))
        self.waiting_count += 1

    def add_pacer(self, pacer: Pacer) -> None:
        """The queue stays active while it has a pacer."""
        self._pacers.append(pacer)
        self.is_active = True

    def remove_pacer(self, pacer: Pacer) -> None:
        self._pacers.remove(pacer)
        if self._next_slice:
            self._next_slice.cancel()
        self._next_slice = None
        self._schedule_slice()

    def get_delay_s(self) -> float:
        """Return how long requests wait. At a replica, a few wait much longer than the mean."""
        age_s = self._get_oldest_age_s()
        is_reordered = self.is_replica() and age_s < 1.1 * NEWEST_FIRST_AGES_S[1]
        return min(age_s, self._mean_delay_s) if is_reordered else age_s

    def _get_oldest_age_s(self) -> float:
        now = monotonic()
        return now - min((each[0][0] for each in self._callbacks_by_token.values()), default=now)

    def _reset_request_count(self) -> None:
        self._request_count = 0

    def _reset_urgent_count(self) -> None:
        self._urgent_count = 0

    def _schedule_slice(self, delay_s: float = 0.0) -> None:
        if self._next_slice is None:
            self._next_slice = asyncio.get_running_loop().call_later(delay_s, self._run_slice)

    def _get_pause_s(self) -> float:
        pause_s = 0.0
        for pacer in self._pacers:
            if (pacer_pause_s := pacer.get_pause_s()) > 0:
                remaining_s = pacer.max_delay_s - self._get_oldest_age_s()
                pause_s = max(pause_s, min(pacer_pause_s, remaining_s))
        return pause_s

    def _run_slice(self) -> None:
        queues, budget, pause_s = self._callbacks_by_token, CpuBudget(self.slice_s), 0.0
        now, is_replica, (min_age_s, max_age_s) = (
            monotonic(),
            self.is_replica(),
            NEWEST_FIRST_AGES_S,
        )
        try:
            while queues and not (self._pacers and (pause_s := self._get_pause_s())):
                callbacks = queues.pop(token := next(iter(queues)))
                if is_replica:
                    takes_newest = min_age_s < now - callbacks[0][0] < max_age_s
                    arrival_time, callback = (
                        callbacks.pop() if takes_newest else callbacks.popleft()
                    )
                    error_s = now - arrival_time - self._mean_delay_s
                    self._mean_delay_s += MEAN_DELAY_WEIGHT * error_s
                else:
                    _, callback = callbacks.popleft()
                if callbacks:
                    queues[token] = callbacks
                self.waiting_count -= 1
                callback()
                if budget.is_spent():
                    break
        finally:
            self._next_slice, self.is_active = None, bool(queues or self._pacers)
            if queues:
                self._schedule_slice(pause_s and max(pause_s, MIN_PAUSE_S))
