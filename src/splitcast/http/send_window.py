"""Limits the bytes that a replica's server processes have sent and that may still be in its uplink.

Each client's connection has its own congestion window, so thousands of them fill any queue, and the
leases and steps wait behind them. `replica.uplink_monitor` sets the limit, and each process holds
its requests in the `RequestQueue` while the sum of all processes is at that limit.
"""

import asyncio
import fcntl
import sys
import termios
from collections.abc import Callable
from math import inf
from time import monotonic

from splitcast.http.request_queue import RequestQueue
from splitcast.http.server_table import ServerTable

REPORTED_BYTES, UNLIMITED_REPORTED_BYTES = 16 << 10, 256 << 10  # between two checks of the limit
POLL_PERIOD_S = 0.002  # while the window is full
# If the main server is late with the limit, it advances by one window in each WINDOW_PERIOD_S.
MAX_LIMIT_AGE_S, WINDOW_PERIOD_S = 0.05, 0.2
# Of a window. Events and handshakes may exceed the limit by it, lest requests starve them.
RESERVE_FRACTION = 0.25
# A large response leaves its socket only as TCP permits, so a probe overtakes it. Hundreds of them
# would each get the same share of the uplink as a step does, and all of them would time out.
# The count applies to each process, and doubles every second after the uplink last had a queue.
SATURATED_DOWNLOAD_COUNT, MAX_SATURATION_AGE_S = 3, 8.0
MAX_DOWNLOAD_S = 2.0  # a slower one no longer counts, since its client may have stopped reading


def count_unacknowledged_bytes(descriptor: int) -> int:
    """Return the bytes in the send buffer of a TCP socket."""
    return int.from_bytes(fcntl.ioctl(descriptor, termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def set_send_limit(
    table: ServerTable, byte_limit: float, window_bytes: float, saturation_time: float
) -> None:
    """`byte_limit` applies to the sum of `table.sent_bytes`.

    At the monotonic `saturation_time`, the uplink last had a queue.
    """
    cells = table.send_limit
    cells[3] = saturation_time
    cells[2], cells[1], cells[0] = monotonic(), window_bytes, byte_limit


def has_send_limit(table: ServerTable) -> bool:
    """Return whether `table` is a replica's."""
    return table.send_limit[1] > 0


class SendWindow:
    """One process's part. It is the `Pacer` of `requests` while it is full."""

    __slots__ = (
        "_downloads",
        "_initial_allowance",
        "_requests",
        "_table",
        "allowance",
        "is_full",
        "is_reserve_full",
    )
    max_delay_s = inf

    def __init__(self, table: ServerTable, requests: RequestQueue) -> None:
        self._table, self._requests = table, requests
        self.allowance = self._initial_allowance = 0  # bytes until the next check
        self.is_full = self.is_reserve_full = False
        self._downloads: list[tuple[float, Callable[[], bool]]] = []  # with their deadlines

    def add_bytes(self, byte_count: int) -> None:
        self.allowance -= byte_count
        if self.allowance < 0 and not self._check_limit() and not self.is_full:
            self.is_full = True
            self._requests.add_pacer(self)
            asyncio.get_running_loop().call_later(POLL_PERIOD_S, self._poll_limit)

    def admit_download(self, is_finished: Callable[[], bool]) -> bool:
        """Return whether a large response may start."""
        now = monotonic()
        if (age_s := now - self._table.send_limit[3]) > MAX_SATURATION_AGE_S:
            self._downloads = []
            return True
        self._downloads = [each for each in self._downloads if now < each[0] and not each[1]()]
        if is_admitted := len(self._downloads) < int(SATURATED_DOWNLOAD_COUNT * 2**age_s):
            self._downloads.append((now + MAX_DOWNLOAD_S, is_finished))
        return is_admitted

    def get_pause_s(self) -> float:
        return 1.0  # `_poll_limit` ends the pause

    def _poll_limit(self) -> None:
        if self._check_limit():
            self.is_full = False
            self._requests.remove_pacer(self)
        else:
            asyncio.get_running_loop().call_later(POLL_PERIOD_S, self._poll_limit)

    def _check_limit(self) -> bool:
        """Report the bytes since the last call, and return whether more may be sent."""
        table = self._table
        table.sent_bytes[table.server_index] += self._initial_allowance - self.allowance
        byte_limit, window_bytes, update_time = table.send_limit[:3]
        late_s = max(monotonic() - update_time - MAX_LIMIT_AGE_S, 0)
        free_bytes = byte_limit + window_bytes * late_s / WINDOW_PERIOD_S - sum(table.sent_bytes)
        self.allowance = REPORTED_BYTES if byte_limit < inf else UNLIMITED_REPORTED_BYTES
        self._initial_allowance = self.allowance
        self.is_reserve_full = free_bytes < -RESERVE_FRACTION * window_bytes
        return free_bytes > 0
