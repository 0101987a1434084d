"""Bounds the duration of one event loop iteration on a saturated site.

While 1,024 sockets are ready, libuv polls again, up to 48 times, before it runs any callback or
timer. New connections, replies to POST requests, reloads and signals all need callbacks.
"""

import asyncio
from time import monotonic

MIN_CONNECTION_COUNT = 1000  # fewer connections cannot fill libuv's batch of 1,024 events
UNTIMED_REQUEST_COUNT = 256  # amortizes the callback that detects the next iteration
MAX_ITERATION_S = 0.2


class IterationLimiter:
    def __init__(self) -> None:
        self._request_count = 0
        self._deadline = 0.0
        self._paused_transports: list[asyncio.Transport] = []

    def count_request(self, transport: asyncio.Transport) -> None:
        """After MAX_ITERATION_S, pause the idle `transport` until the next iteration."""
        self._request_count += 1
        if self._request_count == UNTIMED_REQUEST_COUNT:
            self._deadline = monotonic() + MAX_ITERATION_S
            asyncio.get_running_loop().call_soon(self._resume_transports)
        elif self._request_count > UNTIMED_REQUEST_COUNT and monotonic() > self._deadline:
            transport.pause_reading()
            self._paused_transports.append(transport)

    def _resume_transports(self) -> None:
        self._request_count = 0
        for transport in self._paused_transports:
            transport.resume_reading()
        self._paused_transports.clear()
