"""Accepts connections in batches, and limits the rate of TLS handshakes.

libuv accepts one connection per loop iteration. On a saturated site that is a few dozen per
second, so a feed or health check would wait behind reconnecting clients for many seconds.

All server processes of a site accept from one socket. One that has more connections than another
leaves new ones to that process, unless it fails to take them. So does one that has reached its
`soft_limit`, until the others are full.
"""

import asyncio
import logging
import socket
import struct
from collections import Counter
from collections.abc import Callable
from math import inf
from time import monotonic

from splitcast.http.handshake_policy import NORMAL, THROTTLED
from splitcast.http.handshake_queue import (
    AcceptedClient,
    HandshakeQueue,
    count_unaccepted_clients,
    is_abandoned,
    read_input_age_s,
)
from splitcast.http.limits import ApiCounters, ConnectionLimiter, reserve_descriptors
from splitcast.http.server_table import ServerTable

LISTEN_BACKLOG = 4096
ACCEPT_BATCH_SIZE = 128  # without TLS
# The kernel's queue is in the order of arrival. If clients have waited there for MAX_ACCEPT_DELAY_S
# throughout LATE_ACCEPT_PERIOD_S, they come faster than they can be accepted, and soon all would
# have left by then. A short backlog keeps them fresh, and the kernel drops the excess at no cost.
MAX_ACCEPT_DELAY_S, LATE_ACCEPT_PERIOD_S, SHORT_BACKLOG = 0.25, 1.0, 64
SHORT_BACKLOG_S = 3.0  # it lasts longer if handshakes still wait
MAX_PENDING_SOCKETS = 384  # accepted and not yet counted; see RESERVED_DESCRIPTORS
ACCEPT_RETRY_DELAY_S = 1.0
# Linux doubles this size. Setting it disables autotuning, under which the kernel buffers several
# megabytes for each client that does not read.
SOCKET_BUFFER_BYTES = 64 * 1024
FULL_UPLINK_PERIOD_S = 0.025  # between two batches of handshakes
# By which a process may have more connections than the one with the fewest.
MAX_EXCESS_COUNT, MAX_EXCESS_FRACTION = 2, 1 / 32
DEFERRAL_S, MAX_DEFERRAL_S = 0.001, 0.05
MAX_LIMITED_DEFERRAL_S = 1.0  # at the soft limit; a busy process must not count as paused
# A full process still takes this many connections a second, and answers one request on each. So
# posts and health checks get in, and the handshakes of refused clients cost no more than that.
MAX_OVERFLOW_COUNT, MAX_OVERFLOW_COUNT_PER_HOST = 200, 50
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)  # struct linger

logger = logging.getLogger(__name__)


def open_listening_socket(host: str, port: int, is_tls: bool) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    listening_socket = socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG)
    # Accepted sockets inherit these options.
    listening_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
    listening_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_BYTES)
    listening_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    listening_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if is_tls:  # the ServerHello then carries the acknowledgment, which saves a packet
        listening_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
    return listening_socket


class Listener:
    """Owns this process's copy of the listening socket, and each client until it has a protocol."""

    def __init__(
        self,
        listening_socket: socket.socket,
        create_protocol: Callable[[], asyncio.Protocol],
        limiter: ConnectionLimiter,
        counters: ApiCounters,
        table: ServerTable,
        is_tls: bool,
    ) -> None:
        self.socket = listening_socket
        self.socket.setblocking(False)
        self.socket.listen(LISTEN_BACKLOG)  # a process that has ended may have shortened it
        self.on_accepted: Callable[[], object] = lambda: None
        self.soft_limit = inf  # of this process's connections, while another one accepts
        self._create_protocol = create_protocol
        self._limiter, self._counters, self._table = limiter, counters, table
        self._is_tls = is_tls
        self._batch_size = NORMAL.accept_count if is_tls else ACCEPT_BATCH_SIZE
        self._late_since = inf  # since when every accepted batch has waited in the kernel
        self._has_short_backlog = False
        self._handshakes = HandshakeQueue()
        # Sockets that await a handshake also use the descriptors of absent connections. A full
        # backlog would make the kernel drop a feed's SYN like any other.
        self._max_load = MAX_PENDING_SOCKETS + reserve_descriptors(
            limiter.max_connections + LISTEN_BACKLOG * is_tls
        )
        self._deferral = -inf, 0.0  # the lowest load when this process began to wait, and the time
        self._overflow_counts: Counter[str] = Counter()  # by host, within one second
        self._overflow_second = 0
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()
        self.set_accepting(True)

    def set_accepting(self, is_accepting: bool) -> None:
        self._is_accepting = is_accepting
        self._loop.remove_reader(self.socket.fileno())
        self._resume_accepting()
        self._share_pending_count()

    async def close(self) -> None:
        """Stop accepting, and wait until every accepted socket has its protocol."""
        self.set_accepting(False)
        self.socket.close()
        self._handshakes.discard_clients()
        await asyncio.gather(*self._tasks)

    def get_pending_count(self) -> int:
        return len(self._tasks) + self._handshakes.client_count

    def compute_load_limit(self) -> float:
        """Return `soft_limit` while another process has room, and else inf."""
        if self.soft_limit == inf or self._get_lowest_load() >= self._limiter.max_admitted_count:
            return inf
        return self.soft_limit

    def _get_lowest_load(self) -> float:
        """Return that of the other processes."""
        loads = self._table.list_loads()
        loads[self._table.server_index] = inf
        return min(loads)

    def _share_pending_count(self) -> None:
        is_available = self._is_accepting and self._get_load() < self.compute_load_limit()
        count = self.get_pending_count() if is_available else inf
        self._table.pending_counts[self._table.server_index] = count

    def _get_load(self) -> int:
        return self._counters.open_connections + self.get_pending_count()

    def _pause_accepting(self, duration_s: float) -> None:
        self._loop.remove_reader(self.socket.fileno())
        self._loop.call_later(duration_s, self._resume_accepting)

    def _resume_accepting(self) -> None:
        if self._is_accepting:
            self._loop.add_reader(self.socket.fileno(), self._accept_connections)

    def _get_share(self) -> int:
        """Return how many connections this process should accept now."""
        if (lowest_load := self._get_lowest_load()) == inf:
            return self._batch_size
        own_load, load_limit, now = self._get_load(), self.compute_load_limit(), monotonic()
        excess_count = max(MAX_EXCESS_COUNT, count_unaccepted_clients(self.socket) // 2)
        max_load = min(lowest_load * (1 + MAX_EXCESS_FRACTION) + excess_count, load_limit)
        share = max_load - own_load
        max_deferral_s = MAX_DEFERRAL_S if own_load < load_limit else MAX_LIMITED_DEFERRAL_S
        if share >= 1 or lowest_load != self._deferral[0]:
            self._deferral = -inf if share >= 1 else lowest_load, now
        elif now - self._deferral[1] > max_deferral_s:
            return ACCEPT_BATCH_SIZE  # that process is paused or busy
        return int(min(max(share, 0), self._batch_size))

    def _accept_connections(self) -> None:
        count = min(self._get_share(), self._max_load - self._get_load())
        if count <= 0:
            self._pause_accepting(DEFERRAL_S)
        family = self.socket.family
        for index in range(count):
            try:
                # `accept` wraps this call, and takes as long again to convert two enumerations.
                descriptor, address = self.socket._accept()  # type: ignore[attr-defined]
            except (BlockingIOError, ConnectionError):
                self._late_since = inf
                break
            except OSError as error:
                logger.error("cannot accept API connections", extra={"cause": str(error)})
                self._pause_accepting(ACCEPT_RETRY_DELAY_S)
                break
            client_socket = socket.socket(family, socket.SOCK_STREAM, 0, descriptor)
            if index == count - 1 and self._is_tls:
                self._observe_accept_delay(read_input_age_s(client_socket))
            self._add_client(AcceptedClient(client_socket, address[0]))
        self._share_pending_count()
        self.on_accepted()

    def _observe_accept_delay(self, delay_s: float) -> None:
        now = monotonic()
        self._late_since = min(self._late_since, now) if delay_s > MAX_ACCEPT_DELAY_S else inf
        if now - self._late_since >= LATE_ACCEPT_PERIOD_S and not self._has_short_backlog:
            self._has_short_backlog = True
            self.socket.listen(SHORT_BACKLOG)
            self._loop.call_later(SHORT_BACKLOG_S, self._restore_backlog)

    def _restore_backlog(self) -> None:
        if self._handshakes.client_count >= SHORT_BACKLOG:
            self._loop.call_later(SHORT_BACKLOG_S, self._restore_backlog)
        elif self.socket.fileno() >= 0:
            self._has_short_backlog = False
            self.socket.listen(LISTEN_BACKLOG)

    def _add_client(self, client: AcceptedClient) -> None:
        if self._is_tls and self._limiter.has_room():
            if not self._handshakes.client_count:
                self._loop.call_soon(self._start_handshakes)
            self._handshakes.add_client(client, self._table.is_feed_host(client.host))
        elif is_abandoned(client.socket):
            client.socket.close()
        else:
            self._start_connection(client)

    def _take_overflow(self, host: str) -> bool:
        counts = self._overflow_counts
        if (second := int(monotonic())) != self._overflow_second:
            self._overflow_second = second
            counts.clear()
        if counts[host] >= MAX_OVERFLOW_COUNT_PER_HOST or counts.total() >= MAX_OVERFLOW_COUNT:
            return False
        counts[host] += 1
        return True

    def _start_handshakes(self) -> None:
        """Start one batch, and run again in a later iteration while clients wait."""
        limiter, queue, window = self._limiter, self._handshakes, self._limiter.window
        shares = limiter.handshakes.select_shares(
            queue.client_count, limiter.count_live_connections()
        )
        if window.is_reserve_full:
            shares = THROTTLED._replace(period_s=FULL_UPLINK_PERIOD_S)
        elif self._counters.open_connections >= limiter.max_connections:  # each evicts another
            shares = THROTTLED
        for _ in range(shares.handshake_count):
            if client := queue.take_client():
                self._start_connection(client)
        if queue.client_count:
            self._loop.call_later(shares.period_s, self._start_handshakes)
        else:
            shares = NORMAL
            limiter.handshakes.end_storm()
        self._batch_size, limiter.requests.slice_s = shares.accept_count, shares.slice_s
        self._share_pending_count()

    def _start_connection(self, client: AcceptedClient) -> None:
        if not (self._limiter.has_room() or self._take_overflow(client.host)):
            self._counters.aborts_by_reason["refused"] += 1
            client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            client.socket.close()
            return
        task = self._loop.create_task(self._attach_protocol(client))
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        self._share_pending_count()

    async def _attach_protocol(self, client: AcceptedClient) -> None:
        try:
            await self._loop.connect_accepted_socket(self._create_protocol, client.socket)
        except OSError:
            client.socket.close()  # the client has already reset the connection
