"""Tells whether the event loop has just resumed from a pause."""

import asyncio
import math
from collections.abc import Callable

from splitcast.system.clocks import read_monotonic

TICK_PERIOD_S = 1.0
MIN_STALL_S = 1.0  # by which a tick is late; input that waited is also read within this time
REPLICA_FACTOR = 0.1  # of both, if another server can confirm a correction during a short pause


class StallDetector:
    def __init__(self, has_other_servers: Callable[[], bool]) -> None:
        """`has_other_servers` counts both replicas and this site's other server processes."""
        self.has_other_servers = has_other_servers
        self.on_tick: Callable[[], object] = lambda: None  # another timer would cost a wake-up
        self._due_time = self._late_time = math.inf
        self._backlog_end_time = -math.inf  # until which input may stem from the last pause

    def run_tick(self) -> None:
        """The first call starts the timer, which ends with the loop."""
        now, factor = read_monotonic(), REPLICA_FACTOR if self.has_other_servers() else 1
        if now > self._late_time:
            end_time = now + min(now - self._due_time, MIN_STALL_S)
            self._backlog_end_time = max(self._backlog_end_time, end_time)
        self._due_time = now + factor * TICK_PERIOD_S
        self._late_time = self._due_time + factor * MIN_STALL_S
        asyncio.get_running_loop().call_later(factor * TICK_PERIOD_S, self.run_tick)
        self.on_tick()

    def has_delayed_request(self, arrival_time: float) -> bool:
        """Return whether a pause ended just before `arrival_time`, or has occurred since."""
        return read_monotonic() > self._late_time or arrival_time < self._backlog_end_time
