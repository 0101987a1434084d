"""Limits on the descriptors, memory and time that all API connections use together."""

import asyncio
import resource
from collections import Counter
from dataclasses import dataclass, field
from heapq import nlargest
from operator import attrgetter
from time import monotonic
from typing import Protocol

from msgspec import Struct

from splitcast.http.iteration_limit import IterationLimiter
from splitcast.system.clocks import read_monotonic

MAX_CONNECTIONS = 10_000
MAX_TLS_CONNECTIONS = 4_000
MAX_BUFFERED_BYTES = 32 * 1024 * 1024
MIN_HANDSHAKE_COUNT = 16  # that may be unfinished even if other transfers fill the memory
RESERVED_DESCRIPTORS = 512  # for peers, stores and connections that were just accepted
FIRST_REQUEST_GRACE_S = 1.0  # for which a new connection counts as authenticated
MAX_GRACE_FRACTION = 1 / 8  # of the connections, so that a flood of new ones evicts only its own
SMALL_TRANSFER_BYTES = 4096  # a request head; aborting it would free nothing
EVICTION_FRACTION = 1 / 64  # evicting in batches amortizes the sort


class ApiLimits(Struct, frozen=True):
    max_connections: int = MAX_CONNECTIONS
    max_buffered_bytes: int = MAX_BUFFERED_BYTES
    transfer_timeout_s: float = 60.0  # to receive one request or to send one response
    job_timeout_s: float = 5.0  # to parse and store one POST body, including its queueing


@dataclass(slots=True)  # the interpreter sets a slot without a call
class ApiCounters:
    open_connections: int = 0
    finished_connections: int = 0  # closed after an authenticated request
    cached_request_count: int = 0  # 200 responses that bypassed the parser
    responses_by_status: Counter[int] = field(default_factory=Counter)  # all other responses
    aborts_by_reason: Counter[str] = field(default_factory=Counter)

    def get_response_count(self) -> int:
        return self.cached_request_count + self.responses_by_status.total()


class LimitedConnection(Protocol):
    last_request_time: float  # of its creation, until a request has a valid token
    is_authenticated: bool

    def is_waiting(self) -> bool:
        """Return whether it waits for the site, and not for its client."""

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

    def __init__(self, limits: ApiLimits, counters: ApiCounters) -> None:
        self.iterations = IterationLimiter()
        self._limits = limits
        self._counters = counters
        self._max_connections = reserve_descriptors(limits.max_connections)
        self._connections: set[LimitedConnection] = set()
        # Connections with an unfinished request or response: buffered bytes and deadline.
        # They are in the order of their deadlines, so one timer serves all of them.
        self._transfers: dict[LimitedConnection, tuple[int, float]] = {}
        self._has_timer = False
        self._buffered_bytes = 0
        self._handshakes: dict[LimitedConnection, int] = {}  # OpenSSL's bytes; the oldest first
        self._handshake_bytes = 0

    def add_connection(self, connection: LimitedConnection, is_tls: bool) -> None:
        limit = min(self._max_connections, MAX_TLS_CONNECTIONS) if is_tls else self._max_connections
        if len(self._connections) >= limit:
            self._evict_connections()
        self._connections.add(connection)
        self._counters.open_connections = len(self._connections)

    def remove_connection(self, connection: LimitedConnection) -> None:
        self.finish_transfer(connection)
        if connection in self._connections:
            self._connections.remove(connection)
            self._counters.finished_connections += connection.is_authenticated
        self._counters.open_connections = len(self._connections)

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
        for connection in list(self._connections):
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

    def _evict_connections(self) -> None:
        """Abort connections that never authenticated first, then the least recently used."""
        grace_start = read_monotonic() - FIRST_REQUEST_GRACE_S
        new_connections = [
            connection
            for connection in self._connections
            if not connection.is_authenticated and connection.last_request_time > grace_start
        ]
        grace_count = 1 + int(len(self._connections) * MAX_GRACE_FRACTION)
        in_grace = set(nlargest(grace_count, new_connections, key=attrgetter("last_request_time")))

        def get_priority(connection: LimitedConnection) -> tuple[bool, float]:
            is_protected = connection.is_authenticated or connection in in_grace
            return is_protected, connection.last_request_time

        eviction_count = 1 + int(len(self._connections) * EVICTION_FRACTION)
        for connection in sorted(self._connections, key=get_priority)[:eviction_count]:
            self.abort_connection(connection, "connection_limit")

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
