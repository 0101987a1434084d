"""Keeps one connection's data from filling a queue on its path, in which the leases would wait.

TCP's usual congestion control sends until that queue drops packets, which takes seconds on a slow
uplink. So the socket gets only a window of unacknowledged bytes. After each round, in which one
window is acknowledged, it is scaled to the size that would take MAX_DELAY_S longer than the path.
journal/paced-links.md has the measurements.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from time import monotonic
from typing import NamedTuple

MIN_WINDOW_BYTES, MAX_WINDOW_BYTES = 32 << 10, 16 << 20
MAX_GROWTH_FACTOR = 2
# A follower's lease needs two messages through the queue in 0.5 s. Responses to clients cause a
# shorter delay, so they do not displace this connection.
MAX_DELAY_S = 0.2
# A transfer that gives way to clients. A longer delay would keep their window from growing.
BACKGROUND_DELAY_S = 0.03
ROUND_TRIP_FACTOR = 1.25  # a round ends with the poll after its acknowledgment
MIN_POLL_PERIOD_S, POLLS_PER_ROUND_TRIP = 0.001, 8
MAX_POLL_PERIOD_S = 0.025
WINDOW_VALIDITY_S = 5.0  # after at least a quarter of it was last used


class Delivery(NamedTuple):
    byte_count: int  # that the other end's kernel has acknowledged
    min_round_trip_s: float
    queueing_delay_s: float  # by which the smoothed round trip exceeds that


@dataclass
class _Round:
    start_time: float
    end_offset: int  # see `Delivery.byte_count`
    byte_count: int
    duration_s: float = 0.0  # at the last poll before its end, so a pause here adds nothing


class PacedWriter:
    """Owns the bytes that await the window."""

    def __init__(
        self,
        transport: asyncio.WriteTransport,
        read_delivery: Callable[[], Delivery],
        count_unacknowledged_bytes: Callable[[], int],
        on_drained: Callable[[], object],
    ) -> None:
        self.queued_byte_count = 0
        self.max_delay_s = MAX_DELAY_S
        self.is_paused = False  # the transport's buffer is full
        self._transport, self._on_drained = transport, on_drained
        self._read_delivery = read_delivery
        self._count_unacknowledged_bytes = count_unacknowledged_bytes
        self._queue: deque[memoryview] = deque()
        self._window_bytes = self._allowance = MIN_WINDOW_BYTES
        self._use_time = 0.0
        self._round: _Round | None = None
        self._timer: asyncio.TimerHandle | None = None

    def write_data(self, data: bytes) -> None:
        if not self._queue and len(data) <= self._allowance:
            self._allowance -= len(data)
            self._transport.write(data)
            return
        self._queue.append(memoryview(data))
        self.queued_byte_count += len(data)
        if len(self._queue) == 1:
            if monotonic() - self._use_time > WINDOW_VALIDITY_S:
                self._window_bytes, self._round = MIN_WINDOW_BYTES, None
            self._fill_window()

    def flush_queue(self) -> None:
        """Ignore the window, since the connection is about to be closed."""
        if not self._transport.is_closing():
            self._write_queued_bytes(self.queued_byte_count)

    def _fill_window(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self._transport.is_closing():
            return
        now, delivery = monotonic(), self._read_delivery()
        if self._round and delivery.byte_count < self._round.end_offset:
            self._round.duration_s = now - self._round.start_time
        elif self._round:
            self._scale_window(self._round, delivery)
            self._round = None
        in_flight_bytes = self._count_unacknowledged_bytes()
        if not self.is_paused:
            in_flight_bytes += self._write_queued_bytes(self._window_bytes - in_flight_bytes)
        self._allowance = min(self._window_bytes - in_flight_bytes, MIN_WINDOW_BYTES)
        if in_flight_bytes >= self._window_bytes / 4:
            self._use_time = now
        if self._round is None and in_flight_bytes >= MIN_WINDOW_BYTES:
            self._round = _Round(now, delivery.byte_count + in_flight_bytes, in_flight_bytes)
        period_s = MAX_POLL_PERIOD_S
        if self._queue:
            round_trip_s = delivery.min_round_trip_s + delivery.queueing_delay_s
            period_s = min(max(round_trip_s / POLLS_PER_ROUND_TRIP, MIN_POLL_PERIOD_S), period_s)
        else:
            self._on_drained()
        if self._queue or self._round:
            self._timer = asyncio.get_running_loop().call_later(period_s, self._fill_window)

    def _scale_window(self, ended: _Round, delivery: Delivery) -> None:
        """It grows only halfway to the target, since other connections may grow with it."""
        target_s = ROUND_TRIP_FACTOR * delivery.min_round_trip_s + self.max_delay_s
        round_trip_s = delivery.min_round_trip_s + delivery.queueing_delay_s
        factor = target_s / max(round_trip_s, ended.duration_s, MIN_POLL_PERIOD_S)
        if factor < 1:
            window_bytes = min(self._window_bytes, ended.byte_count * factor)
        else:
            factor = min((1 + factor) / 2, MAX_GROWTH_FACTOR)
            window_bytes = max(self._window_bytes, ended.byte_count * factor)
        self._window_bytes = min(max(int(window_bytes), MIN_WINDOW_BYTES), MAX_WINDOW_BYTES)

    def _write_queued_bytes(self, max_count: int) -> int:
        count = 0
        while self._queue and count < max_count:
            data = self._queue.popleft()
            part, rest = data[: max_count - count], data[max_count - count :]
            if rest:
                self._queue.appendleft(rest)
            count += len(part)
            self.queued_byte_count -= len(part)
            self._transport.write(bytes(part))
        return count
