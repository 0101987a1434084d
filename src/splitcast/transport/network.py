"""Carries an engine's frames over one connection per edge, on the trainer thread.

Established connections are read once per step instead of on arrival: a wake-up costs more than a
frame, and the engine uses a frame only at its next step.
"""

import logging
import math
import socket
from contextlib import suppress

from splitcast.engine.engine import Engine
from splitcast.protocol.budget import BACKLOG_ACKNOWLEDGMENT_BYTES, FRAME_OVERHEAD
from splitcast.protocol.clock import Instant
from splitcast.protocol.messages import ProtocolError, decode_frames
from splitcast.protocol.outbox import SendWindow
from splitcast.region.site_configuration import SiteConfiguration, SiteSettings
from splitcast.transport.connection import Connection, check_tcp_info, configure_socket
from splitcast.transport.edge import Edge
from splitcast.transport.handshake import Connector, classify_error
from splitcast.transport.identity import TlsIdentity
from splitcast.transport.system_clock import read_instant, read_monotonic

SILENCE_TIMEOUT_S = 5.0
SILENCE_TIMEOUT_STEPS = 10
MAX_TIMELY_DELAY_S = 1.0
STALL_DETECTION_S = 0.5
STALL_TIMEOUT_S = 2.0
MIN_WINDOW_FRACTION = 0.5
MAX_FRAMES_PER_STEP = 64
# The kernel reports arrival in scheduler ticks. An early estimate would speed up the region clock.
ARRIVAL_MARGIN_S = 0.05

logger = logging.getLogger(__name__)


def open_listener(settings: SiteSettings) -> socket.socket:
    family = socket.AF_INET6 if ":" in settings.peer_host else socket.AF_INET
    listener = socket.create_server((settings.peer_host, settings.peer_port), family=family)
    configure_socket(listener)  # the window is negotiated before accept returns
    check_tcp_info(listener)
    return listener


class PeerNetwork:
    def __init__(
        self, engine: Engine, listener: socket.socket, configuration: SiteConfiguration
    ) -> None:
        self.edges: dict[str, Edge] = {}
        self._engine = engine
        self._frame_bytes_sent = 0
        self._timely_send_time = -math.inf  # of the last frame received within MAX_TIMELY_DELAY_S
        identity = TlsIdentity(configuration.identity_path, configuration.peers)
        self._connector = Connector(
            engine, listener, identity, self.edges, self._adopt_connection, self._charge_edges
        )
        self._update_edges(configuration)

    @property
    def bytes_sent(self) -> int:
        return self._frame_bytes_sent + self._connector.bytes_sent

    def reconfigure(self, configuration: SiteConfiguration) -> None:
        """Apply changed peers and certificates. Unchanged edges keep their connections."""
        self._connector.cancel_attempts()
        self._update_edges(configuration)
        # A revocation must apply even if the new TLS contexts cannot be created.
        self._connector.identity.pin_certificates(configuration.peers)
        self._connector.identity = TlsIdentity(configuration.identity_path, configuration.peers)

    def replace_engine(self, engine: Engine, configuration: SiteConfiguration) -> None:
        """Connections stay open unless the `Hello` that began them is outdated."""
        hello = self._connector.hello
        self._engine = engine
        self._connector.set_engine(engine)
        self._update_edges(configuration)
        if self._connector.hello != hello:
            for edge in self.edges.values():
                self._disconnect(edge, ConnectionAbortedError("configuration changed"))

    def poll_connections(self, deadline: float) -> None:
        self._connector.poll(deadline)

    def receive_frames(self) -> SendWindow:
        """Pass all received frames to the engine, and return what may be sent in this step."""
        step_period_s = self._engine.parameters.step_period_s
        monotonic = read_monotonic()
        writable_ids, throttled_ids = [], []
        byte_limit = self._engine.bucket.unacknowledged_limit
        self._engine.bucket.get_tokens(monotonic)  # what the kernel sent may have left just now
        for edge in self.edges.values():
            if edge.connection:
                self._read_edge(edge, edge.connection)
            if edge.connection is None:
                continue
            # One frame in flight per edge bounds what TCP retransmits, or delivers after a heal.
            if edge.connection.unacknowledged_bytes:
                byte_limit -= edge.connection.unacknowledged_bytes
            elif edge.is_frame_due(monotonic, step_period_s):
                writable_ids.append(edge.neighbor_id)
            else:
                throttled_ids.append(edge.neighbor_id)
        if byte_limit < self._engine.bucket.unacknowledged_limit:
            byte_limit = self._reset_stalled_edges(byte_limit, monotonic)
        self._filter_silent_edges(monotonic)
        # Handshakes are retransmitted too, but must not close the window: they may be strangers'.
        byte_limit -= min(self._connector.charge_attempts(), byte_limit / 2)
        return SendWindow(writable_ids, byte_limit, throttled_ids)

    def send_frames(self, frames: dict[str, bytes]) -> None:
        monotonic = read_monotonic()
        for neighbor_id, frame in frames.items():
            edge = self.edges[neighbor_id]
            assert edge.connection is not None
            edge.last_send_time, edge.stall_time = monotonic, math.inf
            estimated_bytes = len(frame) + FRAME_OVERHEAD  # already charged by the engine
            edge.connection.charged_bytes += estimated_bytes
            edge.unmeasured_bytes += estimated_bytes
            try:
                edge.connection.send(frame)
            except OSError as error:
                self._drain_and_disconnect(edge, error)

    def close(self) -> None:
        self._connector.close()
        for edge in self.edges.values():
            self._disconnect(edge, ConnectionAbortedError("closed locally"))

    def _update_edges(self, configuration: SiteConfiguration) -> None:
        for neighbor_id, edge in list(self.edges.items()):
            if not edge.has_endpoint(configuration.peers.get(neighbor_id)):
                self._disconnect(edge, ConnectionAbortedError("configuration changed"))
                del self.edges[neighbor_id]
        for neighbor_id, peer in configuration.peers.items():
            if neighbor_id not in self.edges and neighbor_id in self._engine.neighbors:
                is_dialer = configuration.site_id < neighbor_id
                self.edges[neighbor_id] = Edge(neighbor_id, peer, is_dialer)

    def _reset_stalled_edges(self, byte_limit: float, monotonic: float) -> float:
        """Return `byte_limit` after freeing what dead edges withhold from live ones.

        STALL_TIMEOUT_S starts only once a later frame has arrived without much delay. So a delay of
        all edges resets none, and the window stays closed. That leaves the budget to the kernel's
        acknowledgments of the frames that the network is holding (P7).
        """
        for edge in sorted(self.edges.values(), key=lambda edge: edge.last_send_time):
            held_bytes = edge.connection.unacknowledged_bytes if edge.connection else 0
            if held_bytes and self._timely_send_time - edge.last_send_time > STALL_DETECTION_S:
                edge.stall_time = min(edge.stall_time, monotonic)
            is_needed = byte_limit < MIN_WINDOW_FRACTION * self._engine.bucket.unacknowledged_limit
            if held_bytes and is_needed and monotonic - edge.stall_time > STALL_TIMEOUT_S:
                byte_limit += held_bytes
                self._disconnect(edge, TimeoutError(f"no acknowledgment for {STALL_TIMEOUT_S:g} s"))
        return byte_limit

    def _filter_silent_edges(self, monotonic: float) -> None:
        """During a long outage, limit the edges whose delayed frames the kernel acknowledges (P7).

        A filter begins only after a silence that ends a connection without a frame interval. The
        neighbor retransmits the dropped frame once the remaining edges have ended the outage.
        """
        frame_period_s = (
            self._connector.hello.frame_interval * self._engine.parameters.step_period_s
        )
        timeout_s = max(SILENCE_TIMEOUT_S, 2 * frame_period_s)
        is_outage = monotonic - self._timely_send_time > SILENCE_TIMEOUT_S
        open_count = self._engine.bucket.backlog_limit // BACKLOG_ACKNOWLEDGMENT_BYTES
        connections = [edge.connection for edge in self.edges.values() if edge.connection]
        for index, connection in enumerate(sorted(connections, key=lambda c: c.receive_idle_s)):
            is_silent = connection.receive_idle_s > timeout_s
            with suppress(OSError):  # a sandbox may forbid socket filters
                connection.set_filtered(is_outage and is_silent and index >= open_count)

    def _get_silence_timeout(self, edge: Edge) -> float:
        steps_s = SILENCE_TIMEOUT_STEPS * self._engine.parameters.step_period_s
        frame_interval = max(edge.frame_interval, self._connector.hello.frame_interval)
        return max(SILENCE_TIMEOUT_S, steps_s) * frame_interval

    def _adopt_connection(self, edge: Edge, connection: Connection) -> None:
        self._drain_and_disconnect(edge, ConnectionAbortedError("replaced by a new connection"))
        connection.limit_retransmission(self._get_silence_timeout(edge))
        edge.connection, edge.state, edge.error = connection, "connected", None
        edge.last_receive_time, edge.stall_time = read_monotonic(), math.inf
        logger.info("neighbor connected", extra={"neighbor_id": edge.neighbor_id})
        self._read_edge(edge, connection)
        if edge.connection:
            self.send_frames(self._engine.answer_neighbor(edge.neighbor_id, read_instant()))

    def _read_edge(self, edge: Edge, connection: Connection) -> None:
        try:
            connection.receive()
            self._account_bytes(edge, connection.measure_traffic())
            frames, connection.buffer = decode_frames(connection.buffer)
        except (OSError, ProtocolError) as error:
            self._disconnect(edge, error)
            return
        now = read_instant()
        age_s = max(connection.receive_idle_s - ARRIVAL_MARGIN_S, 0.0)
        arrival = Instant(now.monotonic - age_s, now.wall - age_s)
        for frame in frames[-MAX_FRAMES_PER_STEP:]:
            if self._engine.receive_frame(edge.neighbor_id, frame, arrival):
                edge.last_receive_time = now.monotonic
                delay_s = self._engine.clock.get_time(arrival.monotonic) - frame.region_time
                if delay_s < MAX_TIMELY_DELAY_S:
                    send_time = arrival.monotonic - max(delay_s, 0.0)
                    self._timely_send_time = max(self._timely_send_time, send_time)
        timeout_s = self._get_silence_timeout(edge)
        if now.monotonic - edge.last_receive_time > timeout_s:
            self._disconnect(edge, TimeoutError(f"no valid frame for {timeout_s:g} s"))

    def _charge_edges(self) -> int:
        unacknowledged_bytes = 0
        for edge in self.edges.values():
            if edge.connection:
                self._account_bytes(edge, edge.connection.measure_traffic())
                unacknowledged_bytes += edge.connection.unacknowledged_bytes
        return unacknowledged_bytes

    def _account_bytes(self, edge: Edge, uncharged_bytes: int) -> None:
        self._engine.bucket.charge_bytes(uncharged_bytes)
        measured_bytes = edge.unmeasured_bytes + uncharged_bytes
        edge.unmeasured_bytes = 0
        edge.bytes_sent += measured_bytes
        self._frame_bytes_sent += measured_bytes

    def _drain_and_disconnect(self, edge: Edge, error: Exception) -> None:
        """The last frames of a crashed neighbor may be the only record of its steps (P5)."""
        if edge.connection:
            self._read_edge(edge, edge.connection)
        self._disconnect(edge, error)

    def _disconnect(self, edge: Edge, error: Exception) -> None:
        if edge.connection is None:
            return
        self._account_bytes(edge, edge.connection.close())
        edge.connection = None
        edge.record_failure(classify_error(error), error, read_monotonic())
        logger.warning(
            "neighbor disconnected", extra={"neighbor_id": edge.neighbor_id, "cause": str(error)}
        )
