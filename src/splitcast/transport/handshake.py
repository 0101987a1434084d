"""Establishes connections: TCP, then mutual TLS, then the exchange of `Hello` records.

Handshakes are charged to the site's budget and are also limited to a share of it, so that neither
unreachable neighbors nor strangers can displace the traffic of established edges. The share is
charged in advance. The site's budget is charged when the bytes leave: a slow peer would otherwise
move prepaid bytes, and their refund, into a later window that is already full (P7).

After an outage all edges reconnect at once, which can saturate a machine with many sites (P8). So a
dialer that timed out permits a random delay, through the TLS server name. The listener applies it,
since no handshake may wait while either end is recovering (P5).
"""

import errno
import math
import random
import selectors
import socket
import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto

from splitcast.engine.engine import Engine
from splitcast.engine.hello import EpochError, accept_hello, create_hello
from splitcast.engine.status import ConnectionState
from splitcast.protocol.budget import SEGMENT_OVERHEAD, TokenBucket
from splitcast.protocol.messages import (
    HELLO_SIZE,
    ProtocolError,
    VersionError,
    decode_hello,
    encode_hello,
)
from splitcast.transport.connection import Connection
from splitcast.transport.edge import Edge
from splitcast.transport.identity import TlsIdentity
from splitcast.transport.system_clock import read_instant, read_monotonic

HANDSHAKE_BUDGET_FRACTION = 0.5
HANDSHAKE_TIMEOUT_S = 3.0
MAX_RECONNECT_DELAY_S = 0.75 * HANDSHAKE_TIMEOUT_S
RECONNECT_SERVER_NAME = "reconnect.invalid"
DIAL_COST = 2 * SEGMENT_OVERHEAD
# Corrected when the attempt ends. It covers an ML-KEM key share.
TLS_HANDSHAKE_COST = 2600
MAX_INBOUND_ATTEMPTS = 64
ACCEPT_RETRY_DELAY_S = 0.05
NO_SHARED_GROUP_ALERT = "ALERT_HANDSHAKE_FAILURE"
RESOURCE_ERROR_CODES = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)


class Stage(Enum):
    TCP = auto()  # outbound: connecting; inbound: no byte received yet
    QUEUED = auto()  # waiting for budget, not registered with the selector
    TLS = auto()
    HELLO = auto()


@dataclass(eq=False)
class Attempt:
    connection: Connection
    edge: Edge | None  # unknown for an inbound attempt until its certificate is verified
    is_inbound: bool
    deadline: float
    stage: Stage = Stage.TCP
    start_time: float = 0.0  # the earliest time at which it leaves the queue
    prepaid_bytes: int = 0  # charged to the handshakes' share
    charged_bytes: int = 0  # charged to the site's budget


class Connector:
    def __init__(
        self,
        engine: Engine,
        listener: socket.socket,
        identity: TlsIdentity,
        edges: dict[str, Edge],
        on_established: Callable[[Edge, Connection], None],
        charge_edges: Callable[[], int],
    ) -> None:
        """`charge_edges` meters the established edges and returns their unacknowledged bytes."""
        self.identity = identity
        self.bytes_sent = 0
        self._listener = listener
        self._edges = edges
        self._on_established = on_established
        self._charge_edges = charge_edges
        self._attempts: list[Attempt] = []
        self._selector = selectors.DefaultSelector()
        self._selector.register(listener, selectors.EVENT_READ)
        self.set_engine(engine)

    def set_engine(self, engine: Engine) -> None:
        self.cancel_attempts()
        budget = engine.options.budget_bytes_per_s
        self.hello = create_hello(engine)
        self._engine = engine
        self._bucket = TokenBucket(HANDSHAKE_BUDGET_FRACTION * budget, read_monotonic())

    def poll(self, deadline: float) -> None:
        """Advance the attempts. Return after one event, at monotonic `deadline` at the latest."""
        monotonic = read_monotonic()
        for attempt in list(self._attempts):
            if monotonic >= attempt.deadline:
                self._fail_attempt(attempt, TimeoutError("connection attempt timed out"))
            elif attempt.stage is Stage.QUEUED and monotonic >= attempt.start_time:
                self._dequeue_attempt(attempt, monotonic)
        idle_edges = [e for e in self._edges.values() if e.is_dialer and e.connection is None]
        for edge in sorted(idle_edges, key=lambda edge: edge.next_dial_time):
            if monotonic >= edge.next_dial_time and self._has_budget(monotonic):
                self._dial(edge, monotonic)
        start_times = [edge.next_dial_time for edge in idle_edges]
        start_times += [a.start_time for a in self._attempts if a.stage is Stage.QUEUED]
        if start_times:
            deadline = min(deadline, max(min(start_times), self._get_budget_time(monotonic)))

        for key, _ in self._selector.select(deadline - read_monotonic()):
            if key.data is None:
                self._accept(deadline)
            elif key.data in self._attempts:
                self._advance_attempt(key.data)

    def charge_attempts(self) -> int:
        """Meter the attempts, and return their unacknowledged bytes."""
        for attempt in self._attempts:
            self._charge_bytes(attempt, attempt.connection.measure_traffic())
        return sum(attempt.connection.unacknowledged_bytes for attempt in self._attempts)

    def cancel_attempts(self) -> None:
        for attempt in list(self._attempts):
            self._fail_attempt(attempt, ConnectionAbortedError("configuration changed"))

    def close(self) -> None:
        self.cancel_attempts()
        self._selector.close()

    def _get_budget_time(self, monotonic: float) -> float:
        buckets = (self._bucket, self._engine.bucket)
        return max(bucket.get_refill_time(monotonic) for bucket in buckets)

    def _has_budget(self, monotonic: float) -> bool:
        return self._get_budget_time(monotonic) <= monotonic

    def _prepay_bytes(self, attempt: Attempt, byte_count: int) -> None:
        attempt.prepaid_bytes += byte_count
        self._bucket.charge_bytes(byte_count)

    def _charge_bytes(self, attempt: Attempt, byte_count: int) -> None:
        # The kernel answers any SYN or segment. Charging that would let strangers starve the edges.
        if attempt.edge is None:
            byte_count = min(byte_count, attempt.prepaid_bytes - attempt.charged_bytes)
        attempt.charged_bytes += byte_count
        self.bytes_sent += byte_count
        self._engine.bucket.get_tokens(read_monotonic())  # an earlier refill must not cover them
        self._engine.bucket.charge_bytes(byte_count)

    def _add_attempt(self, tcp_socket: socket.socket, edge: Edge | None) -> Attempt:
        deadline = read_monotonic() + HANDSHAKE_TIMEOUT_S * self.hello.frame_interval
        attempt = Attempt(Connection(tcp_socket), edge, edge is None, deadline)
        self._attempts.append(attempt)
        event = selectors.EVENT_READ if attempt.is_inbound else selectors.EVENT_WRITE
        self._selector.register(tcp_socket, event, attempt)
        return attempt

    def _dial(self, edge: Edge, monotonic: float) -> None:
        try:
            resolved = edge.get_address()
            if resolved is None:
                raise OSError(f"host name {edge.peer.host!r} is not resolved")
            tcp_socket = socket.socket(resolved[0])
        except OSError as error:
            edge.record_failure("unreachable", error, monotonic)
            return
        edge.next_dial_time = math.inf
        attempt = self._add_attempt(tcp_socket, edge)
        self._prepay_bytes(attempt, DIAL_COST)
        try:
            with suppress(BlockingIOError):
                tcp_socket.connect(resolved[1])
        except OSError as error:  # SO_ERROR does not report an immediate failure, such as no route
            self._fail_attempt(attempt, error)
        else:
            self._charge_bytes(attempt, attempt.connection.measure_traffic())

    def _accept(self, deadline: float) -> None:
        try:
            tcp_socket, _ = self._listener.accept()
        except OSError as error:
            if error.errno in RESOURCE_ERROR_CODES:  # the listener stays readable
                time.sleep(min(max(deadline - read_monotonic(), 0), ACCEPT_RETRY_DELAY_S))
            return
        inbound = [attempt for attempt in self._attempts if attempt.is_inbound]
        if len(inbound) >= MAX_INBOUND_ATTEMPTS:
            least_advanced = min(inbound, key=lambda attempt: attempt.stage.value)
            self._fail_attempt(least_advanced, ConnectionAbortedError("too many attempts"))
        self._add_attempt(tcp_socket, None)

    def _queue_attempt(self, attempt: Attempt) -> None:
        if (
            attempt.is_inbound
            and self._engine.recovery.is_complete
            and RECONNECT_SERVER_NAME.encode() in attempt.connection.peek_bytes()
        ):
            attempt.start_time = read_monotonic() + random.uniform(0, MAX_RECONNECT_DELAY_S)
        self._selector.unregister(attempt.connection.socket)
        attempt.stage = Stage.QUEUED

    def _dequeue_attempt(self, attempt: Attempt, monotonic: float) -> None:
        if self._has_budget(monotonic):
            # If an outage began now, the frames in flight would be retransmitted too (P7).
            token_count = min(self._charge_edges(), TLS_HANDSHAKE_COST)
            attempt.start_time = self._engine.bucket.get_refill_time(monotonic, token_count)
            if attempt.start_time <= monotonic:
                self._advance_attempt(attempt)

    def _advance_attempt(self, attempt: Attempt) -> None:
        connection = attempt.connection
        try:
            # In later stages, the bytes that precede a reset name its cause.
            if attempt.stage in (Stage.TCP, Stage.QUEUED):
                connection.raise_pending_error()
            if attempt.stage is Stage.TCP:
                self._queue_attempt(attempt)
                return
            if attempt.stage is Stage.QUEUED:
                self._start_tls(attempt)
            if attempt.stage is Stage.TLS and (certificate := connection.continue_handshake()):
                self._send_hello(attempt, certificate)
            self._charge_bytes(attempt, connection.measure_traffic())
            if attempt.stage is Stage.HELLO:
                self._receive_hello(attempt)
        except (OSError, ProtocolError) as error:
            self._fail_attempt(attempt, error)

    def _start_tls(self, attempt: Attempt) -> None:
        attempt.stage = Stage.TLS
        attempt.deadline = read_monotonic() + HANDSHAKE_TIMEOUT_S
        self._selector.register(attempt.connection.socket, selectors.EVENT_READ, attempt)
        self._prepay_bytes(attempt, TLS_HANDSHAKE_COST)
        edge, identity = attempt.edge, self.identity
        if edge is None:
            attempt.connection.start_tls(identity.server_context, server_side=True)
            return
        permits_delay = edge.has_timed_out and self._engine.recovery.is_complete
        attempt.connection.start_tls(
            identity.fallback_context if edge.uses_fallback_context else identity.client_context,
            server_side=False,
            server_name=RECONNECT_SERVER_NAME if permits_delay else None,
        )

    def _send_hello(self, attempt: Attempt, certificate: bytes) -> None:
        edge = self._edges.get(self.identity.neighbor_ids.get(certificate, ""))
        if edge is None or attempt.edge not in (None, edge):
            raise ssl.SSLError("the certificate is not the approved one for this neighbor")
        attempt.edge = edge
        attempt.stage = Stage.HELLO
        first_frame = self._engine.open_edge(edge.neighbor_id, read_instant())
        attempt.connection.send(
            encode_hello(create_hello(self._engine, edge.neighbor_id)) + first_frame
        )

    def _receive_hello(self, attempt: Attempt) -> None:
        assert attempt.edge is not None
        connection = attempt.connection
        connection.receive()
        if (hello := decode_hello(connection.buffer)) is None:
            return
        accept_hello(self._engine, attempt.edge.neighbor_id, hello)
        connection.buffer = connection.buffer[HELLO_SIZE:]
        attempt.edge.frame_interval = hello.frame_interval
        self._selector.unregister(connection.socket)
        self._remove_attempt(attempt)
        self._on_established(attempt.edge, connection)

    def _remove_attempt(self, attempt: Attempt) -> None:
        self._attempts.remove(attempt)
        self._bucket.charge_bytes(attempt.charged_bytes - attempt.prepaid_bytes)

    def _fail_attempt(self, attempt: Attempt, error: Exception) -> None:
        if attempt.stage is not Stage.QUEUED:
            self._selector.unregister(attempt.connection.socket)
        self._charge_bytes(attempt, attempt.connection.close())
        self._remove_attempt(attempt)
        if attempt.edge:
            if isinstance(error, ssl.SSLError) and NO_SHARED_GROUP_ALERT in str(error):
                attempt.edge.uses_fallback_context = not attempt.edge.uses_fallback_context
            attempt.edge.record_failure(classify_error(error), error, read_monotonic())


def classify_error(error: Exception) -> ConnectionState:
    if isinstance(error, VersionError):
        return "version_mismatch"
    if isinstance(error, EpochError):
        return "outdated_epoch"
    if isinstance(error, ProtocolError):
        return "manifest_mismatch"
    return "certificate_rejected" if isinstance(error, ssl.SSLError) else "unreachable"
