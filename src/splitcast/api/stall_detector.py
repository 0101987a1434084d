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

    def has_just_resumed(self) -> bool:
        return not self._resume_time <= read_monotonic() - MIN_STALL_S <= self._due_time
