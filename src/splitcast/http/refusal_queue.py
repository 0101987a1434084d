"""Delays the 429 responses of a process with one timer.

A client with few connections would repeat a prompt refusal at once, and so cause as much load.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from time import monotonic

REFUSAL_DELAY_S = 0.25
MIN_TIMER_PERIOD_S = 0.002


class RefusalQueue:
    def __init__(self) -> None:
        self._callbacks: deque[tuple[float, Callable[[], object]]] = deque()  # with due times
        self._has_timer = False

    def add_callback(self, callback: Callable[[], object]) -> None:
        """Call `callback` after REFUSAL_DELAY_S."""
        self._callbacks.append((monotonic() + REFUSAL_DELAY_S, callback))
        if not self._has_timer:
            self._start_timer(REFUSAL_DELAY_S)

    def _start_timer(self, delay_s: float) -> None:
        self._has_timer = True
        asyncio.get_running_loop().call_later(delay_s, self._run_callbacks)

    def _run_callbacks(self) -> None:
        callbacks, now = self._callbacks, monotonic()
        try:
            while callbacks and callbacks[0][0] <= now:
                callbacks.popleft()[1]()
        finally:
            self._has_timer = False
            if callbacks:
                self._start_timer(max(callbacks[0][0] - now, MIN_TIMER_PERIOD_S))
