"""Limits on the descriptors, memory and time that the connections of one process use together.

A connection is *admitted* at its first request with a valid token, if there is room. It then stays
until it has been idle for MIN_IDLE_S and a new client needs its place. The other connections have
at least UNADMITTED_FRACTION of the places, and replace each other in the order of their arrival.
"""

import asyncio
import resource
from collections import Counter, OrderedDict, deque
from dataclasses import dataclass, field
from functools import partial
from heapq import nlargest
from math import ceil, inf
from operator import attrgetter
from time import monotonic
from typing import Protocol

from msgspec import Struct

from splitcast.http.handshake_policy import HandshakePolicy
from splitcast.http.request_queue import RequestQueue
from splitcast.http.send_window import SendWindow, has_send_limit
from splitcast.http.server_table import ServerTable
from splitcast.system.clocks import read_monotonic

MAX_CONNECTIONS = 15_000  # with the handshake queue, they fit in a limit of 20,000 descriptors
MAX_BUFFERED_BYTES = 32 * 1024 * 1024
MIN_HANDSHAKE_COUNT = 16  # that may be unfinished even if other transfers fill the memory
RESERVED_DESCRIPTORS = 512  # for peers, stores and connections that were just accepted
UNADMITTED_FRACTION = 1 / 8
MIN_IDLE_S = 20.0  # longer than the interval between a stream's heartbeats
IDLE_SEARCH_PERIOD_S = 1.0
SMALL_TRANSFER_BYTES = 4096  # a request head; aborting it would free nothing
CLOSE_BATCH_SIZE = 32  # in one loop iteration; closing costs as much as a request
EVICTION_FRACTION = 1 / 64  # evicting in batches amortizes the sort


class ApiLimits(Struct, frozen=True):
    max_connections: int = MAX_CONNECTIONS
    max_buffered_bytes: int = MAX_BUFFERED_BYTES
    transfer_timeout_s: float = 60.0  # to receive one request or to send one response
    job_timeout_s: float = 5.0  # to parse and store one POST body, including its queueing


@dataclass(slots=True)  # the interpreter sets a slot without a call
class ApiCounters:
    open_connections: int = 0
    cached_request_count: int = 0  # 200 responses that bypassed the parser
    responses_by_status: Counter[int] = field(default_factory=Counter)  # all other responses
    aborts_by_reason: Counter[str] = field(default_factory=Counter)

    def get_response_count(self) -> int:
        return self.cached_request_count + self.responses_by_status.total()

    def add_counts(self, other: "ApiCounters") -> None:
        self.open_connections += other.open_connections
        self.cached_request_count += other.cached_request_count
        self.responses_by_status.update(other.responses_by_status)
        self.aborts_by_reason.update(other.aborts_by_reason)


class LimitedConnection(Protocol):
    last_request_time: float  # of its creation, until a request has a valid token
    is_authenticated: bool

    def is_waiting(self) -> bool:
        """Return whether it waits for the site, and not for its client."""

    def is_in_request(self) -> bool:
        """Return whether a request is being received or answered."""

    def close_after_response(self) -> None:
        """Make the next response the last one. Its header tells the client so."""

    def abort(self) -> None:
        """Close immediately, and call ConnectionLimiter.remove_connection."""


def reserve_descriptors(connection_count: int) -> int:
    """Raise the soft descriptor limit as needed, and return how many connections fit in it."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = connection_count + RESERVED_DESCRIPTORS
    if hard_limit != resource.RLIM_INFINITY:
        limit = min(limit, hard_limit)
    if soft_limit != resource.RLIM_INFINITY and soft_limit < limit:
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
    return min(connection_count, max(limit - RESERVED_DESCRIPTORS, limit // 4))


class ConnectionLimiter:
    """Aborts connections to stay within ApiLimits. Idle connections have no timer."""

    def __init__(self, limits: ApiLimits, counters: ApiCounters, table: ServerTable) -> None:
        self.requests = RequestQueue(partial(has_send_limit, table))
        self.handshakes = HandshakePolicy(self.requests)
        self.window = SendWindow(table, self.requests)
        self._limits = limits
        self._counters, self.table = counters, table
        self.max_connections = count = reserve_descriptors(limits.max_connections)
        self.max_admitted_count = max(count - ceil(count * UNADMITTED_FRACTION), 1)
        self._admitted: set[LimitedConnection] = set()
        self._unadmitted: OrderedDict[LimitedConnection, None] = OrderedDict()  # oldest first
        self._idle_candidates: list[LimitedConnection] = []  # the longest idle last
        self._idle_search_time = -inf
        # Connections with an unfinished request or response: buffered bytes and deadline.
        # They are in the order of their deadlines, so one timer serves all of them.
        self._transfers: dict[LimitedConnection, tuple[int, float]] = {}
        self._has_timer = False
        self._buffered_bytes = 0
        self._handshakes: dict[LimitedConnection, int] = {}  # OpenSSL's bytes; the oldest first
        self._handshake_bytes = 0
        self._ended_transports: deque[asyncio.Transport] = deque()  # to be closed

    def add_connection(self, connection: LimitedConnection) -> None:
        if len(self._admitted) + len(self._unadmitted) >= self.max_connections:
            replaceable = (
                each
                for each in self._unadmitted
                if not (each.is_authenticated and each.is_in_request())
            )
            self.abort_connection(oldest := next(replaceable, connection), "connection_limit")
            if oldest is connection:
                return
        self._unadmitted[connection] = None
        self._count_connections()

    def admit_connection(self, connection: LimitedConnection) -> bool:
        """Return whether an authenticated `connection` may stay open after its request."""
        if connection in self._unadmitted:
            if not self.has_room():
                return False
            if len(self._admitted) >= self.max_admitted_count:
                self.abort_connection(self._idle_candidates.pop(), "connection_limit")
            del self._unadmitted[connection]
            self._admitted.add(connection)
        return True

    def has_room(self) -> bool:
        """Return whether another connection can be admitted, perhaps instead of an idle one."""
        if len(self._admitted) < self.max_admitted_count:
            return True
        now, candidates = read_monotonic(), self._idle_candidates
        if not candidates and now >= self._idle_search_time + IDLE_SEARCH_PERIOD_S:
            self._idle_search_time = now
            candidates += [each for each in self._admitted if _is_idle(each, now)]
            candidates.sort(key=attrgetter("last_request_time"), reverse=True)
        while candidates and not (
            candidates[-1] in self._admitted and _is_idle(candidates[-1], now)
        ):
            candidates.pop()
        return bool(candidates)

    def remove_connection(self, connection: LimitedConnection) -> None:
        self.finish_transfer(connection)
        self._admitted.discard(connection)
        self._unadmitted.pop(connection, None)
        self._count_connections()

    def close_in_turn(self, transport: asyncio.Transport) -> None:
        """Thousands of clients can leave together, and no lease may wait for all of them."""
        if not self._ended_transports:
            asyncio.get_running_loop().call_soon(self._close_transports)
        self._ended_transports.append(transport)

    def count_live_connections(self) -> int:
        return self._counters.open_connections - len(self._ended_transports)

    def _close_transports(self) -> None:
        for _ in range(min(len(self._ended_transports), CLOSE_BATCH_SIZE)):
            self._ended_transports.popleft().close()
        if self._ended_transports:
            asyncio.get_running_loop().call_soon(self._close_transports)

    def shed_connections(self, count: int) -> None:
        """Have the `count` most recently active clients connect again, to another process."""
        for connection in nlargest(count, self._admitted, attrgetter("last_request_time")):
            connection.close_after_response()

    def drain_connections(self) -> None:
        """Close idle connections, and each other one after its next response."""
        now = read_monotonic()
        for connection in [*self._admitted, *self._unadmitted]:
            if _is_idle(connection, now):
                connection.abort()
            else:
                connection.close_after_response()

    def update_transfer(self, connection: LimitedConnection, byte_count: int) -> None:
        """Record a connection's buffered bytes. The first call starts its transfer timeout."""
        previous_count, deadline = self._transfers.get(connection) or (
            0,
            monotonic() + self._limits.transfer_timeout_s,
        )
        self._transfers[connection] = byte_count, deadline
        if not self._has_timer:
            self._has_timer = True
            asyncio.get_running_loop().call_soon(self._expire_transfers)
        self._buffered_bytes += byte_count - previous_count
        if self._buffered_bytes > self._limits.max_buffered_bytes:
            self._evict_transfers()

    def update_handshake(self, connection: LimitedConnection, byte_count: int) -> None:
        """Record OpenSSL's memory for a transfer. Over the limit, abort the oldest handshakes."""
        self._handshake_bytes -= self._handshakes.pop(connection, 0)
        if byte_count and connection in self._transfers:
            self._handshake_bytes += byte_count
            self._handshakes[connection] = byte_count
        while (
            self._handshake_bytes + self._buffered_bytes > MAX_BUFFERED_BYTES
            and len(self._handshakes) > MIN_HANDSHAKE_COUNT
        ):
            self.abort_connection(next(iter(self._handshakes)), "memory_limit")

    def finish_transfer(self, connection: LimitedConnection) -> None:
        if connection in self._transfers:
            self._buffered_bytes -= self._transfers.pop(connection)[0]
            self._handshake_bytes -= self._handshakes.pop(connection, 0)

    def abort_connections(self) -> None:
        for connection in [*self._admitted, *self._unadmitted]:
            connection.abort()

    def _expire_transfers(self) -> None:
        """Abort overdue transfers, and run again at the deadline of the oldest other one."""
        while self._transfers:
            connection, (_, deadline) = next(iter(self._transfers.items()))
            if (delay_s := deadline - monotonic()) > 0:
                asyncio.get_running_loop().call_later(delay_s, self._expire_transfers)
                break
            if connection.is_waiting():  # for a job, which has its own timeout
                byte_count, _ = self._transfers.pop(connection)
                deadline = monotonic() + self._limits.transfer_timeout_s
                self._transfers[connection] = byte_count, deadline
            else:
                self.abort_connection(connection, "timeout")
        self._has_timer = bool(self._transfers)

    def _count_connections(self) -> None:
        count = self._counters.open_connections = len(self._admitted) + len(self._unadmitted)
        self.table.open_counts[self.table.server_index] = count

    def _evict_transfers(self) -> None:
        """Abort large unauthenticated transfers first, then those with the most bytes."""

        def get_priority(connection: LimitedConnection) -> tuple[bool, int]:
            byte_count = self._transfers[connection][0]
            return connection.is_authenticated or byte_count <= SMALL_TRANSFER_BYTES, -byte_count

        for connection in sorted(self._transfers, key=get_priority):
            if self._buffered_bytes <= self._limits.max_buffered_bytes * (1 - EVICTION_FRACTION):
                break
            self.abort_connection(connection, "memory_limit")

    def abort_connection(self, connection: LimitedConnection, reason: str) -> None:
        self._counters.aborts_by_reason[reason] += 1
        connection.abort()


def _is_idle(connection: LimitedConnection, now: float) -> bool:
    return now - connection.last_request_time >= MIN_IDLE_S and not connection.is_in_request()
