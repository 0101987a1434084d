"""Tells whether the event loop has just resumed from a pause."""

import asyncio
import math

from splitcast.transport.system_clock import read_monotonic

TICK_PERIOD_S = 1.0
MIN_STALL_S = 1.0  # by which a tick is late; input that waited is also read within this time


class StallDetector:
    def __init__(self) -> None:
        self._due_time = math.inf
        self._resume_time = -math.inf

    def run_tick(self) -> None:
        """The first call starts the timer, which ends with the loop."""
        now = read_monotonic()
        if now > self._due_time + MIN_STALL_S:
            self._resume_time = now
        self._due_time = now + TICK_PERIOD_S
        asyncio.get_running_loop().call_later(TICK_PERIOD_S, self.run_tick)

    def has_delayed_request(self, arrival_time: float) -> bool:
        """Return whether a pause ended just before `arrival_time`, or has occurred since."""
        is_tick_late = read_monotonic() > self._due_time + MIN_STALL_S
        return is_tick_late or self._resume_time > arrival_time - MIN_STALL_S
