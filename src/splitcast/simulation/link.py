"""A `Link` over a model of Linux TCP and of TLS 1.3, which runs while its process is paused.

It has the behavior that the transport's rules depend on: retransmission with backoff and a tail
loss probe, an acknowledgment of every copy, resets, the socket filter and the handshake's flights.
"""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Protocol

from splitcast.protocol.budget import SEGMENT_OVERHEAD, TLS_RECORD_OVERHEAD
from splitcast.schema.instant import Instant
from splitcast.simulation.network import SimulatedNetwork
from splitcast.transport.link import LinkStatistics
from splitcast.transport.states import SocketMode

INITIAL_TIMEOUT_S = 1.0
MIN_TIMEOUT_S = 0.2
SACK_OPTION_BYTES = 12
MAX_SEGMENT_SIZE = 1448
# Measured with OpenSSL 3.0: the client's first flight, the server's, and the client's second.
TLS_FLIGHT_SIZES = (230, 710, 460)


class LinkOwner(Protocol):
    site_id: str

    def record_packet(self, byte_count: int) -> None: ...

    def wake_trainer(self) -> None: ...


class SimulatedLink:
    """One end of a connection. It owns its unacknowledged segments and their timer."""

    def __init__(
        self, network: SimulatedNetwork, endpoint: LinkOwner, remote_id: str, is_client: bool
    ) -> None:
        self.peer: SimulatedLink | None = None
        self.is_closed = False
        self.is_powered_off = False
        self._network = network
        self._endpoint = endpoint
        self._remote_id = remote_id
        self._is_client = is_client
        self._mode = SocketMode.UNWATCHED
        self._error: OSError | None = None
        self._is_connected = not is_client
        self._flight_index = 0
        self._wire_bytes = 0
        self._unacknowledged: deque[tuple[bytes, float]] = deque()  # with its first send time
        self._acknowledged_count = self._received_count = 0
        self._out_of_order: dict[int, bytes] = {}
        self._received: deque[bytes] = deque()
        self._round_trip_s = 0.0
        self._timeout_s = INITIAL_TIMEOUT_S
        self._user_timeout_s = float("inf")
        self._timer_id = 0
        self._send_time = self.arrival_time = self._segment_time = network.time

    def connect(self, accept: Callable[["SimulatedLink"], None]) -> None:
        """`accept` runs at the remote host, and calls `answer_connect`."""
        if not (self.is_closed or self._is_connected or self._error):
            self._send_segment(0, partial(accept, self))
            self._network.schedule_call(self._timeout_s, partial(self.connect, accept))
            self._timeout_s *= 2

    def answer_connect(self, server: "SimulatedLink") -> None:
        self.peer, server.peer = server, self
        if server.is_closed:
            server._send_reset()
        else:
            server._send_segment(0, self._complete_connect)

    def is_ready(self) -> bool:
        if self._mode is SocketMode.WAIT_WRITABLE:
            return self._is_connected or self._error is not None
        return self._mode is SocketMode.WAIT_READABLE and bool(self._received or self._error)

    def set_mode(self, mode: SocketMode) -> None:
        self._mode = mode

    def raise_pending_error(self) -> None:
        if self._error:
            raise self._error

    def start_tls(self) -> None:
        if self._is_client:
            self._send_flight(0)

    def continue_handshake(self) -> str | None:
        while self._received:
            self._received.popleft()
            self._flight_index += 1
            if self._is_client:
                self._send_flight(2)
            elif self._flight_index == 1:
                self._send_flight(1)
                continue
            return self._remote_id
        self.raise_pending_error()
        return None

    def limit_retransmission(self, timeout_s: float) -> None:
        self._user_timeout_s = timeout_s

    def receive_plaintext(self) -> bytes:
        if not self._received:
            self.raise_pending_error()
        plaintext = b"".join(record[TLS_RECORD_OVERHEAD:] for record in self._received)
        self._received.clear()
        return plaintext

    def send_plaintext(self, plaintext: bytes) -> None:
        self._send_data(bytes(TLS_RECORD_OVERHEAD) + plaintext)

    def read_statistics(self) -> LinkStatistics:
        time = self._network.time
        return LinkStatistics(
            self._wire_bytes,
            sum(len(data) for data, _ in self._unacknowledged),
            self._round_trip_s,
            self._timeout_s,
            time - self._send_time,
            time - self._segment_time,
            SEGMENT_OVERHEAD,
        )

    def get_arrival(self) -> Instant:
        return self._network.hosts[self._endpoint.site_id].read_clocks(self.arrival_time)

    def close(self) -> None:
        if not self._error:
            self._send_reset()
        self.is_closed = True

    def _send_flight(self, index: int) -> None:
        self._send_data(bytes(TLS_FLIGHT_SIZES[index]))

    def _send_segment(self, byte_count: int, deliver: Callable[[], None]) -> None:
        if not self.is_powered_off:
            byte_count += (1 + byte_count // MAX_SEGMENT_SIZE) * SEGMENT_OVERHEAD
            self._wire_bytes += byte_count
            self._endpoint.record_packet(byte_count)
            self._network.send_packet(self._endpoint.site_id, self._remote_id, deliver)

    def _send_reset(self) -> None:
        if self.peer:
            self._send_segment(0, self.peer._receive_reset)

    def _send_data(self, data: bytes) -> None:
        self.raise_pending_error()
        self._unacknowledged.append((data, self._network.time))
        self._transmit_data(len(self._unacknowledged) - 1)
        if len(self._unacknowledged) == 1:
            self._start_timer(is_probe=True)

    def _transmit_data(self, index: int) -> None:
        assert self.peer
        data, self._send_time = self._unacknowledged[index][0], self._network.time
        sequence_number = self._acknowledged_count + index
        deliver = partial(self.peer._receive_data, sequence_number, data, self._send_time)
        self._send_segment(len(data), deliver)

    def _start_timer(self, is_probe: bool) -> None:
        self._timer_id += 1
        expire = partial(self._expire_timer, self._timer_id, is_probe)
        self._network.schedule_call(self._timeout_s, expire)

    def _expire_timer(self, timer_id: int, is_probe: bool) -> None:
        if timer_id != self._timer_id or self.is_closed or self._error or not self._unacknowledged:
            return
        if self._network.time - self._unacknowledged[0][1] > self._user_timeout_s:
            self._error = TimeoutError("Connection timed out")
            return
        self._transmit_data(0)
        self._timeout_s *= 1 if is_probe else 2
        self._start_timer(is_probe=False)

    def _complete_connect(self) -> None:
        if self.is_closed:
            self._send_reset()
        elif not self._is_connected:
            assert self.peer
            self._is_connected = True
            self._measure_round_trip(self._network.time - self._send_time)
            self.peer._measure_round_trip(self._round_trip_s)
            self._send_segment(0, lambda: None)
            self._endpoint.wake_trainer()

    def _measure_round_trip(self, sample_s: float) -> None:
        self._round_trip_s += (sample_s - self._round_trip_s) / (8 if self._round_trip_s else 1)
        self._timeout_s = self._round_trip_s + MIN_TIMEOUT_S

    def _receive_reset(self) -> None:
        self._error = self._error or ConnectionResetError("Connection reset by peer")
        if self.is_ready():
            self._endpoint.wake_trainer()

    def _receive_data(self, sequence_number: int, data: bytes, send_time: float) -> None:
        assert self.peer
        if self.is_closed or self._error:
            self._send_reset()
            return
        if self._mode is SocketMode.DROP_DATA:
            return
        self._segment_time = self._network.time
        is_duplicate = sequence_number < self._received_count
        if not is_duplicate:
            self._out_of_order[sequence_number] = data
        while self._received_count in self._out_of_order:
            self._received.append(self._out_of_order.pop(self._received_count))
            self._received_count += 1
            self.arrival_time = self._network.time
        acknowledge = partial(self.peer._receive_acknowledgment, self._received_count, send_time)
        self._send_segment(SACK_OPTION_BYTES * is_duplicate, acknowledge)
        if self.is_ready():
            self._endpoint.wake_trainer()

    def _receive_acknowledgment(self, count: int, send_time: float) -> None:
        self._segment_time = self._network.time
        if count <= self._acknowledged_count:
            return
        for _ in range(count - self._acknowledged_count):
            self._unacknowledged.popleft()
        self._acknowledged_count = count
        self._measure_round_trip(self._network.time - send_time)
        if self._unacknowledged:
            self._start_timer(is_probe=False)
