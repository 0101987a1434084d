"""The peer transport of one site, without I/O. `states.py` has the table that it follows.

The live site (`network.py`) and the simulator drive it alike:

    accept_link(link, now)      a connection has arrived
    handle_ready(link, now)     a watched socket is ready
    handle_timers(now)          at the latest at the time that it last returned
    receive_frames(now)         before each step
    send_frames(now)            after each step; `handle_timers` sends what does not fit at once

Either end may dial, so a started site reaches its neighbors without waiting for them (P5). The end
with the lower id dials sooner, and its connection is kept if both succeed.
"""

import math
import random
from collections.abc import Callable, Collection
from operator import attrgetter

from msgspec.structs import replace

from splitcast.protocol.budget import (
    FRAME_OVERHEAD,
    RETRANSMISSION_COUNT,
    SEGMENT_OVERHEAD,
    TokenBucket,
)
from splitcast.protocol.codec import FrameDecoder, FrameEncoder, decode_hello, encode_hello
from splitcast.protocol.messages import Frame, ProtocolError
from splitcast.protocol.peer_protocol import PeerProtocol, SendWindow
from splitcast.protocol.rates import FULL_FRAME_COST
from splitcast.schema.instant import Instant
from splitcast.transport.edge import Connection, DuplicateIdentityError, Edge
from splitcast.transport.errors import classify_error
from splitcast.transport.flow_control import (
    DELAYED_ACKNOWLEDGMENT_S,
    estimate_retransmitted_bytes,
    get_window_share,
    is_acknowledgment_due,
    is_overdue,
    update_window,
)
from splitcast.transport.link import Link
from splitcast.transport.states import SOCKET_MODES, Event, State

# A timeout is the largest of its minimum, its steps and TIMEOUT_ROUND_TRIPS round trips.
HANDSHAKE_TIMEOUT_S = 3.0
SILENCE_TIMEOUT_S = 5.0
SILENCE_TIMEOUT_STEPS = 10
TIMEOUT_ROUND_TRIPS = 4
# Mean delays before the next dial. The slow one is for the end with the higher id, or a refusal.
DIAL_DELAY_S = 0.5
SLOW_DIAL_DELAY_S = 4.0
# After an outage all edges reconnect at once, which can saturate a machine with many sites (P8).
MAX_OUTAGE_DELAY_S = 0.75 * HANDSHAKE_TIMEOUT_S
# Handshakes prepay a share of the budget, so that they cannot displace the frames of open edges.
HANDSHAKE_BUDGET_FRACTION = 0.5
DIAL_COST = 2 * SEGMENT_OVERHEAD
TLS_HANDSHAKE_COST = 2600  # covers an ML-KEM key share; corrected when the attempt ends
MAX_FLIGHT_RETRANSMISSIONS = 5  # within HANDSHAKE_TIMEOUT_S
MAX_INBOUND_ATTEMPTS = 64
MAX_FRAMES_PER_STEP = 64
PROBE_PERIOD_S = 4.0  # between steps that send to silent edges, while that blocks the others
_get_round_trip = attrgetter("statistics.round_trip_s")


class PeerMachine:
    """Keeps one connection per edge, and passes frames between it and a `PeerProtocol`.

    It charges the protocol's token bucket for every byte that the kernel reports, and sends a frame
    only if the bucket and the window (`flow_control.py`) have room for it.
    """

    def __init__(
        self,
        protocol: PeerProtocol,
        dial_neighbor: Callable[[str], list[Link]],
        generator: random.Random,
        now: Instant,
    ) -> None:
        """`dial_neighbor` returns a link per host of the neighbor, or raises OSError."""
        self.protocol = protocol
        self.edges: dict[str, Edge] = {}
        self.attempts: dict[Link, Connection] = {}  # the connections that are not open yet
        self.bytes_sent = 0
        self.first_dial_ids: Collection[str] = ()  # neighbors that may never dial this site
        self.on_change: Callable[[Edge], None] = lambda edge: None  # it has opened or closed
        self._dial_neighbor = dial_neighbor
        self._generator = generator
        self._bucket = protocol.bucket
        self._handshake_bucket = TokenBucket(1, now.monotonic)
        self._connections: list[Connection] = []  # the open ones; replaced, never changed
        self._may_have_duplicates = False
        self._window = 0.0
        self._step_time = self._measurement_time = self._probe_time = now.monotonic
        self._send_time = math.inf  # of the step's frames that have not fit yet

    def set_neighbors(self, neighbor_ids: Collection[str], now: Instant) -> None:
        """Keep the edges to `neighbor_ids`. Those without a connection are dialed again soon.

        Call it after each change of the protocol's neighbors or budget.
        """
        budget = HANDSHAKE_BUDGET_FRACTION * self._bucket.budget_bytes_per_s
        self._handshake_bucket.set_budget(budget)
        if removed_ids := self.edges.keys() - neighbor_ids:
            self.close_connections(removed_ids, now)
        for neighbor_id in self.protocol.list_neighbor_ids():
            if neighbor_id not in neighbor_ids:
                self.protocol.discard_neighbor(neighbor_id, now)
        edges = {}
        for neighbor_id in neighbor_ids:
            edge = edges[neighbor_id] = self.edges.get(neighbor_id) or Edge(neighbor_id, 0.0)
            edge.dial_time = now.monotonic + (0 if self._dials_first(edge) else DIAL_DELAY_S / 4)
        self.edges = edges  # other threads read it
        self._update_open_connections()
        self._may_have_duplicates = True

    def close_connections(self, neighbor_ids: Collection[str], now: Instant) -> None:
        """Close all attempts, and the open connections of `neighbor_ids`."""
        connections = [self.edges[neighbor_id].connection for neighbor_id in neighbor_ids]
        for connection in (*self.attempts.values(), *filter(None, connections)):
            self._close_connection(connection, ConnectionAbortedError("closed by this site"), now)

    def renew_edge(self, neighbor_id: str, now: Instant) -> None:
        """Dial an open edge, if the budget allows. Its connection stays until a new one is open."""
        edge = self.edges[neighbor_id]
        is_busy = any(attempt.edge is edge for attempt in self.attempts.values())
        if not is_busy and self._get_budget_time(now.monotonic) <= now.monotonic:
            edge.has_timed_out = False
            self._dial_edge(edge, now)

    def accept_link(self, link: Link, now: Instant) -> None:
        inbound = [attempt for attempt in self.attempts.values() if attempt.is_inbound]
        if len(inbound) >= MAX_INBOUND_ATTEMPTS:
            least_advanced = min(inbound, key=lambda attempt: attempt.state)
            self._close_connection(least_advanced, ConnectionAbortedError("too many attempts"), now)
        self._add_attempt(link, None, now)

    def handle_ready(self, link: Link, now: Instant) -> None:
        if attempt := self.attempts.get(link):
            self._advance_attempt(attempt, now)

    def handle_timers(self, now: Instant) -> float:
        """Return the monotonic time of the next timer."""
        monotonic = now.monotonic
        if monotonic >= self._send_time:
            self.send_frames(now)
        if not self.attempts and len(self._connections) == len(self.edges):
            return self._send_time
        for attempt in list(self.attempts.values()):
            if attempt.state is not State.CLOSED and monotonic >= attempt.deadline:
                self._close_connection(attempt, TimeoutError("connection attempt timed out"), now)
            elif attempt.state is State.QUEUED and monotonic >= attempt.admission_time:
                self._admit_attempt(attempt, now)
        for edge in sorted(self._list_idle_edges(), key=lambda edge: edge.dial_time):
            if monotonic >= max(edge.dial_time, self._get_budget_time(monotonic)):
                self._dial_edge(edge, now)

        attempts = self.attempts.values()
        start_times = [edge.dial_time for edge in self._list_idle_edges()]
        start_times += [item.admission_time for item in attempts if item.state is State.QUEUED]
        timers = [self._send_time, *(attempt.deadline for attempt in attempts)]
        if start_times:
            timers.append(max(min(start_times), self._get_budget_time(monotonic)))
        return min(timers)

    def receive_frames(self, now: Instant) -> SendWindow:
        """Pass all received frames to the protocol, and return what may be sent in this step.

        That includes what the acknowledgments should free until the step has been saved.
        """
        self._step_time, self._send_time = now.monotonic, math.inf
        delay_s, frame_period_s = self.protocol.get_send_delay(), self.protocol.get_frame_period()
        writable_ids, freed_bytes = [], 0.0
        for key, edge in self.edges.items():
            if connection := edge.connection:
                self._read_frames(connection, now)
                if not edge.connection:
                    continue
                # One frame in flight per edge bounds what TCP retransmits, or sends after a heal.
                if not (statistics := connection.statistics).unacknowledged_bytes:
                    writable_ids.append(key)
                elif is_acknowledgment_due(statistics, frame_period_s, delay_s):
                    writable_ids.append(key)
                    freed_bytes += estimate_retransmitted_bytes(statistics) / RETRANSMISSION_COUNT
        # With a slow commit and a long round trip, the window has room only just before a send.
        for attempt in list(self.attempts.values()):
            if attempt.state is State.QUEUED and now.monotonic >= attempt.admission_time:
                self._admit_attempt(attempt, now)
        self._update_window(now)
        if self._may_have_duplicates:
            self._report_duplicates(now)
        if self._window >= len(writable_ids) * FULL_FRAME_COST:
            return SendWindow(writable_ids, math.inf)
        # The window reopens with each round trip, but a frame that never fits would block the rest.
        byte_limit = self._window + freed_bytes
        if byte_limit >= FULL_FRAME_COST:
            shares = [get_window_share(item.statistics) for item in self._connections]
            sending_s = self.protocol.step_period_s - delay_s
            byte_limit *= max(math.ceil(sending_s / self._get_acknowledgment_delay()), 1)
            byte_limit /= sum(shares) / len(shares)
        return SendWindow(self._omit_silent_edges(writable_ids, now), byte_limit)

    def send_frames(self, now: Instant) -> None:
        """Send those of the step's frames that fit the window and the bucket."""
        costs, bucket = self.protocol.unsent_costs, self._bucket
        age_s = now.monotonic - self._measurement_time
        if costs and self._send_time < math.inf:
            self._reopen_window(now)
        elif (
            costs and age_s > DELAYED_ACKNOWLEDGMENT_S and age_s > self._get_acknowledgment_delay()
        ):
            self._measure_connections(now)
        token_count, neighbor_ids = bucket.get_tokens(now.monotonic), []
        is_ample = self._window >= sum(costs.values())
        for neighbor_id, cost in costs.items():
            window_cost = 0.0
            if (edge := self.edges.get(neighbor_id)) and edge.connection:
                if edge.connection.statistics.unacknowledged_bytes:
                    continue
                share = 1.0 if is_ample else get_window_share(edge.connection.statistics)
                window_cost = share * (cost - SEGMENT_OVERHEAD)  # an acknowledgment has no copies
            if cost > token_count or window_cost > self._window:
                break
            token_count -= cost
            self._window -= window_cost
            neighbor_ids.append(neighbor_id)
        self._write_frames(self.protocol.take_frames(neighbor_ids, now), now)
        self._send_time = math.inf
        if costs := self.protocol.unsent_costs:
            token_count = min(sum(costs.values()), bucket.unacknowledged_limit)
            refill_time = bucket.get_refill_time(now.monotonic, token_count)
            self._send_time = max(now.monotonic + self._get_acknowledgment_delay(), refill_time)

    # Attempts

    def _dials_first(self, edge: Edge) -> bool:
        """A replica does, since its neighbors may not know its address."""
        return (
            self.protocol.site_id < edge.neighbor_id
            or self.protocol.epoch > 0
            or edge.neighbor_id in self.first_dial_ids
        )

    def _list_idle_edges(self) -> list[Edge]:
        busy_edges = {attempt.edge for attempt in self.attempts.values()}
        return [edge for edge in self.edges.values() if not (edge.connection or edge in busy_edges)]

    def _get_budget_time(self, monotonic: float) -> float:
        buckets = (self._handshake_bucket, self._bucket)
        return max(bucket.get_refill_time(monotonic) for bucket in buckets)

    def _dial_edge(self, edge: Edge, now: Instant) -> None:
        try:
            links = self._dial_neighbor(edge.neighbor_id)
        except OSError as error:
            if not edge.connection:
                self._record_failure(edge, error, now)
            return
        for link in links:
            attempt = self._add_attempt(link, edge, now)
            self._prepay_bytes(attempt, DIAL_COST)
            self._measure_connection(attempt, now)

    def _add_attempt(self, link: Link, edge: Edge | None, now: Instant) -> Connection:
        state = State.CONNECTING if edge else State.ACCEPTED
        attempt = self.attempts[link] = Connection(link, edge, state, now.monotonic, edge is None)
        link.set_mode(SOCKET_MODES[state])
        self._restart_deadline(attempt, now)
        return attempt

    def _restart_deadline(self, connection: Connection, now: Instant) -> None:
        connection.deadline = now.monotonic + self._get_timeout(connection)

    def _get_timeout(self, connection: Connection) -> float:
        protocol, step_period_s = self.protocol, self.protocol.step_period_s
        if connection.edge and connection.state >= State.OPEN:
            frame_interval = protocol.get_frame_period(connection.edge.neighbor_id) / step_period_s
            timeout_s = max(SILENCE_TIMEOUT_S, SILENCE_TIMEOUT_STEPS * step_period_s)
            # The budget that makes frames rare also makes a new handshake expensive.
            timeout_s *= 2 * frame_interval - 1
        else:
            timeout_s = HANDSHAKE_TIMEOUT_S * protocol.get_frame_period() / step_period_s
        return max(timeout_s, TIMEOUT_ROUND_TRIPS * connection.statistics.round_trip_s)

    def _admit_attempt(self, attempt: Connection, now: Instant) -> None:
        """Start TLS if both buckets and the window allow its first flight."""
        if self._get_budget_time(now.monotonic) > now.monotonic:
            return
        self._measure_connections(now)
        has_room = self._window >= min(TLS_HANDSHAKE_COST, self._bucket.unacknowledged_limit / 2)
        if has_room and self._get_budget_time(now.monotonic) <= now.monotonic:
            self._advance_attempt(attempt, now)
        else:
            attempt.admission_time = (
                now.monotonic + attempt.statistics.round_trip_s + DELAYED_ACKNOWLEDGMENT_S
            )

    def _advance_attempt(self, attempt: Connection, now: Instant) -> None:
        link, edge, previous_state = attempt.link, attempt.edge, attempt.state
        try:
            if attempt.state <= State.QUEUED:
                link.raise_pending_error()  # in later states, the bytes before a reset name a cause
            if attempt.state < State.QUEUED:
                attempt.apply_event(Event.READY)
                if edge and edge.has_timed_out and self.protocol.is_recovered():
                    delay_s = self._generator.uniform(0, MAX_OUTAGE_DELAY_S)
                    attempt.admission_time = now.monotonic + delay_s
            elif attempt.state is State.QUEUED:
                attempt.apply_event(Event.ADMITTED)
                self._prepay_bytes(attempt, TLS_HANDSHAKE_COST)
                link.start_tls()
            if attempt.state is State.TLS and (neighbor_id := link.continue_handshake()):
                self._send_hello(attempt, neighbor_id, now)
            self._measure_connection(attempt, now)
            if attempt.state is not previous_state:
                self._restart_deadline(attempt, now)
            if attempt.state is State.HELLO:
                self._receive_hello(attempt, now)
        except (OSError, ProtocolError) as error:
            self._close_connection(attempt, error, now)

    def _send_hello(self, attempt: Connection, neighbor_id: str, now: Instant) -> None:
        if (edge := self.edges.get(neighbor_id)) is None:
            raise ConnectionAbortedError(f"{neighbor_id} is not a neighbor")
        attempt.edge = edge
        attempt.apply_event(Event.AUTHENTICATED)
        attempt.encoder = FrameEncoder(self.protocol.step_period_s)
        hello, frame = self.protocol.create_hello(neighbor_id, now)
        hello = replace(hello, refused_incarnation=edge.get_refused_incarnation())
        self._write_frame(attempt, frame, prefix=encode_hello(hello))

    def _receive_hello(self, attempt: Connection, now: Instant) -> None:
        edge = attempt.edge
        assert edge
        hello, attempt.buffer = decode_hello(attempt.buffer + attempt.link.receive_plaintext())
        if hello is None:
            return
        if hello.refused_incarnation == self.protocol.incarnation:
            raise DuplicateIdentityError(
                "the neighbor is connected to another process with this site's identity"
            )
        is_elected = self.protocol.is_newly_elected(edge.neighbor_id, hello)
        if edge.connection and hello.incarnation != edge.incarnation and not is_elected:
            self._read_frames(edge.connection, now)
            self._close_if_reset(edge, now)
            frame_period_s = self.protocol.get_frame_period(edge.neighbor_id)
            edge.defer_incarnation(hello.incarnation, frame_period_s, now.monotonic)
        self.protocol.accept_hello(edge.neighbor_id, hello)
        rivals = [item for item in self.attempts.values() if item.edge is edge]
        rivals.remove(attempt)
        if attempt.is_inbound and self.protocol.site_id < edge.neighbor_id:
            # The neighbor keeps the last connection to open, so this end decides for both.
            has_lost = edge.open_time > attempt.creation_time and edge.connection
            if (has_lost and hello.incarnation == edge.incarnation) or any(
                item.state is State.HELLO and not item.is_inbound for item in rivals
            ):
                raise ConnectionAbortedError("both ends dialed at once")
        self._may_have_duplicates = True
        edge.accept_incarnation(hello, attempt.creation_time, now.monotonic)

        error = ConnectionAbortedError("replaced by a new connection")
        if edge.connection:
            self._drain_connection(edge.connection, error, now)
        self._remove_attempt(attempt)
        attempt.apply_event(Event.HELLO_ACCEPTED)
        attempt.encoder.accept_hello(hello)
        attempt.decoder = FrameDecoder(self.protocol.step_period_s, hello)
        self.protocol.open_edge(edge.neighbor_id)
        edge.connection, edge.state, edge.error = attempt, "connected", None
        edge.open_time = now.monotonic
        self._update_open_connections()
        for rival in rivals:
            if not rival.is_inbound:
                self._close_connection(rival, error, now)
        self.on_change(edge)
        attempt.progress_time = now.monotonic
        self._read_frames(attempt, now)  # the first one has the rates, on which timeouts depend
        if edge.connection:
            attempt.link.limit_retransmission(self._get_timeout(attempt))
        self._write_frames(self.protocol.answer_neighbor(edge.neighbor_id, now), now)

    def _prepay_bytes(self, attempt: Connection, byte_count: int) -> None:
        attempt.prepaid_bytes += byte_count
        self._handshake_bucket.charge_bytes(byte_count)

    def _remove_attempt(self, attempt: Connection) -> None:
        del self.attempts[attempt.link]
        self._handshake_bucket.charge_bytes(attempt.charged_bytes - attempt.prepaid_bytes)

    # Open connections

    def _update_open_connections(self) -> None:
        self._connections = [edge.connection for edge in self.edges.values() if edge.connection]

    def _get_acknowledgment_delay(self) -> float:
        """Return the seconds after which a sent frame may first make room in the window."""
        round_trips_s = map(_get_round_trip, self._connections)
        return min(round_trips_s, default=0.0) + DELAYED_ACKNOWLEDGMENT_S

    def _report_duplicates(self, now: Instant) -> None:
        oldest_time = now.monotonic - 5 * SLOW_DIAL_DELAY_S
        neighbor_ids = [x for x, edge in self.edges.items() if edge.duplicate_time > oldest_time]
        self.protocol.report_duplicates(neighbor_ids)
        self._may_have_duplicates = bool(neighbor_ids)

    def _close_if_reset(self, edge: Edge, now: Instant) -> None:
        """Call it after `_read_frames`, which reports no error that follows the frames."""
        if connection := edge.connection:
            try:
                connection.link.raise_pending_error()
            except OSError as error:
                self._drain_connection(connection, error, now)

    def _omit_silent_edges(self, neighbor_ids: list[str], now: Instant) -> list[str]:
        """A frame to a dead edge holds the window. Once one does, silent edges wait (P8)."""
        frame_period_s = self.protocol.get_frame_period()
        silent = {
            key: statistics
            for key, edge in self.edges.items()
            if edge.connection
            and (statistics := edge.connection.statistics).silence_s > frame_period_s
            and is_overdue(statistics, frame_period_s)
        }
        has_dead_edge = any(statistics.unacknowledged_bytes for statistics in silent.values())
        if has_dead_edge and now.monotonic < self._probe_time + PROBE_PERIOD_S:
            return [key for key in neighbor_ids if key not in silent]
        self._probe_time = now.monotonic
        return neighbor_ids

    def _read_frames(self, connection: Connection, now: Instant) -> None:
        try:
            data = connection.link.receive_plaintext()
            if connection.buffer:
                data, connection.buffer = connection.buffer + data, b""
            frames = connection.decoder.decode_frames(data) if data else []
        except (OSError, ProtocolError) as error:
            self._close_connection(connection, error, now)
            return
        self._measure_connection(connection, now)
        if frames:
            connection.arrival = connection.link.get_arrival()
            for frame in frames[-MAX_FRAMES_PER_STEP:]:
                if self._deliver_frame(connection, frame):
                    connection.progress_time = now.monotonic
        silence_s = now.monotonic - connection.progress_time
        if silence_s > SILENCE_TIMEOUT_S and silence_s > (
            timeout_s := self._get_timeout(connection)
        ):
            message = f"no valid frame for {timeout_s:.3g} s"
            self._close_connection(connection, TimeoutError(message), now)

    def _deliver_frame(self, connection: Connection, frame: Frame) -> bool:
        assert connection.edge
        return self.protocol.receive_frame(connection.edge.neighbor_id, frame, connection.arrival)

    def _write_frames(self, frames: dict[str, Frame], now: Instant) -> None:
        """Charge an estimate for each frame, which the next measurement corrects."""
        self._bucket.get_tokens(now.monotonic)  # a slow commit must not refill after the charge
        for neighbor_id, frame in frames.items():
            edge = self.edges.get(neighbor_id)
            if edge and (connection := edge.connection):
                edge.send_time = self._step_time
                try:
                    byte_count = self._write_frame(connection, frame) + FRAME_OVERHEAD
                except OSError as error:
                    self._drain_connection(connection, error, now)
                else:
                    connection.charged_bytes += byte_count
                    connection.has_new_frame = True
                    self._bucket.charge_bytes(byte_count)

    def _write_frame(self, connection: Connection, frame: Frame, prefix: bytes = b"") -> int:
        """Return the size of the plaintext."""
        data = prefix + connection.encoder.encode_frame(frame)
        connection.link.send_plaintext(data)
        return len(data)

    def _drain_connection(self, connection: Connection, error: Exception, now: Instant) -> None:
        """The last frames of a crashed neighbor may be the only record of its steps (P5)."""
        self._read_frames(connection, now)
        self._close_connection(connection, error, now)

    # All connections

    def _measure_connections(self, now: Instant) -> None:
        for connection in self._connections:
            self._measure_connection(connection, now)
        self._update_window(now)

    def _reopen_window(self, now: Instant) -> None:
        """Within a step, only an acknowledgment of this site's frames makes room."""
        for connection in self._connections:
            if connection.has_new_frame or connection.statistics.unacknowledged_bytes:
                self._measure_connection(connection, now)
        self._update_window(now)

    def _update_window(self, now: Instant) -> None:
        attempts = self.attempts.values()
        for attempt in attempts:
            self._measure_connection(attempt, now)
        frame_period_s = self.protocol.get_frame_period()
        self._window = update_window(self._bucket, self._connections, attempts, frame_period_s)
        self._measurement_time = now.monotonic

    def _measure_connection(self, connection: Connection, now: Instant, extra: int = 0) -> None:
        """Charge the bytes that have left, and `extra` bytes that are about to."""
        connection.statistics = statistics = connection.link.read_statistics()
        connection.has_new_frame = False
        wire_bytes = statistics.wire_bytes + extra
        if connection.edge is None:
            # The kernel answers any segment. Charging that would let anyone starve the edges.
            # So only an admitted handshake counts, with the retransmissions of its flight.
            flight_bytes = statistics.unacknowledged_bytes
            limit = connection.prepaid_bytes + MAX_FLIGHT_RETRANSMISSIONS * flight_bytes
            wire_bytes = min(wire_bytes, max(limit, connection.measured_bytes))
        else:
            connection.edge.bytes_sent += wire_bytes - connection.measured_bytes
        self.bytes_sent += wire_bytes - connection.measured_bytes
        # A frame has prepaid one acknowledgment, which may still be due. A full bucket would lose
        # its refund, and then be charged for it again.
        connection.measured_bytes, new_bytes = wire_bytes, wire_bytes - connection.charged_bytes
        if not -SEGMENT_OVERHEAD <= new_bytes <= 0:
            new_bytes += SEGMENT_OVERHEAD * (new_bytes < 0)
            self._bucket.get_tokens(now.monotonic)  # an earlier refill must not cover them
            self._bucket.charge_bytes(new_bytes)
            connection.charged_bytes += new_bytes

    def _close_connection(self, connection: Connection, error: Exception, now: Instant) -> None:
        if connection.state is State.CLOSED:
            return
        self._measure_connection(connection, now, extra=SEGMENT_OVERHEAD)  # the reset
        edge = connection.edge
        if connection.state < State.OPEN:
            self._remove_attempt(connection)
        connection.apply_event(Event.FAILED)
        connection.link.close()
        if edge and edge.connection is connection:
            edge.connection = None
            self._update_open_connections()
            self._record_failure(edge, error, now)
            self.on_change(edge)
        elif edge and not edge.connection:
            self._record_failure(edge, error, now)

    def _record_failure(self, edge: Edge, error: Exception, now: Instant) -> None:
        edge.state, edge.error = classify_error(error), str(error)
        edge.has_timed_out = isinstance(error, TimeoutError)
        is_urgent = self._dials_first(edge) or not self.protocol.is_recovered()
        is_refused = isinstance(error, ProtocolError) or edge.state == "certificate_rejected"
        is_fast = is_urgent and not is_refused
        delay_s = DIAL_DELAY_S if is_fast else SLOW_DIAL_DELAY_S
        edge.dial_time = now.monotonic + self._generator.uniform(0.5, 1.5) * delay_s
