"""A `Link` over a non-blocking TCP socket with TLS, measured with Linux TCP_INFO."""

import ctypes
import os
import selectors
import socket
import ssl
import struct
import time
from contextlib import suppress

from splitcast.errors import SplitcastError
from splitcast.protocol.budget import IPV6_EXTRA_OVERHEAD, SEGMENT_OVERHEAD, SEGMENTS_PER_FRAME
from splitcast.schema.instant import Instant
from splitcast.system.clocks import read_monotonic
from splitcast.transport.identity import TlsIdentity
from splitcast.transport.link import LinkStatistics
from splitcast.transport.states import SocketMode

READ_SIZE = 65536
MAX_HANDSHAKE_BYTES = 16384
# The kernel reports arrival in scheduler ticks. An early estimate would speed up the region clock.
ARRIVAL_MARGIN_S = 0.05
# tcpi_rto, unacked, last_data_sent, last_data_recv, last_ack_recv, rtt, bytes_acked, segs_out,
# notsent_bytes, bytes_retrans (Linux 4.19)
_TCP_INFO = struct.Struct("=8xI12xI16xI4xII8xI48xQ8xI4xI60xQ")
SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
# Classic BPF: load the TCP flags, and drop the segment if it has PSH, as every frame does.
_FRAME_FILTER = ((0x30, 0, 0, 13), (0x45, 0, 1, 0x08), (0x06, 0, 0, 0), (0x06, 0, 0, 0xFFFFFFFF))
_SELECTOR_EVENTS = {
    SocketMode.WAIT_READABLE: selectors.EVENT_READ,
    SocketMode.WAIT_WRITABLE: selectors.EVENT_WRITE,
}


def check_tcp_info(tcp_socket: socket.socket) -> None:
    info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    if len(info) < _TCP_INFO.size:
        raise SplitcastError(
            f"peer traffic cannot be metered: TCP_INFO has {len(info)} of {_TCP_INFO.size} bytes; "
            "Linux 4.19 or newer is required"
        )


def configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setblocking(False)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, READ_SIZE)
    # Otherwise a colocated site cannot listen on the port that this socket got as its source.
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    # Closing resets the connection, so the kernel never retransmits unmetered data afterward.
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


class SocketLink:
    """Runs TLS over memory buffers, so that it counts the bytes that it gives to the socket."""

    def __init__(
        self,
        tcp_socket: socket.socket,
        selector: selectors.BaseSelector,
        identity: TlsIdentity,
        dialed_id: str | None = None,
        is_tls_server: bool = False,
    ) -> None:
        """An accepted link is a TLS server. So is one of the two that a relay pairs."""
        configure_socket(tcp_socket)
        self.socket = tcp_socket
        self.is_relayed = False
        self.own_identity = identity.file_content
        self.neighbor_certificate = b""  # in DER, once it is verified
        self._is_tls_server = is_tls_server or dialed_id is None
        self._selector = selector
        self._identity = identity
        self._dialed_id = dialed_id
        self._mode = SocketMode.UNWATCHED
        self._segment_overhead = SEGMENT_OVERHEAD + (
            IPV6_EXTRA_OVERHEAD if tcp_socket.family == socket.AF_INET6 else 0
        )
        self._written_bytes = 0
        self._write_count = 0
        self._read_bytes = 0
        self._data_idle_ms = 0
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._tls: ssl.SSLObject

    def set_mode(self, mode: SocketMode) -> None:
        previous, self._mode = self._mode, mode
        if mode is previous:
            return
        if previous in _SELECTOR_EVENTS:
            self._selector.unregister(self.socket)
        if mode in _SELECTOR_EVENTS:
            self._selector.register(self.socket, _SELECTOR_EVENTS[mode], self)
        if SocketMode.DROP_DATA in (previous, mode):
            code = b"".join(struct.pack("HBBI", *instruction) for instruction in _FRAME_FILTER)
            buffer = ctypes.create_string_buffer(code)
            program = struct.pack("HP", len(_FRAME_FILTER), ctypes.addressof(buffer))
            option = SO_ATTACH_FILTER if mode is SocketMode.DROP_DATA else SO_DETACH_FILTER
            with suppress(OSError):  # a sandbox may forbid socket filters
                self.socket.setsockopt(socket.SOL_SOCKET, option, program)

    def raise_pending_error(self) -> None:
        if code := self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(code, os.strerror(code))

    def start_tls(self) -> None:
        context = self._identity.select_context(None if self._is_tls_server else self._dialed_id)
        self._tls = context.wrap_bio(self._incoming, self._outgoing, self._is_tls_server)

    def continue_handshake(self) -> str | None:
        self._read_socket()
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            if self._read_bytes > MAX_HANDSHAKE_BYTES:
                raise OSError(f"handshake exceeds {MAX_HANDSHAKE_BYTES} bytes") from None
            return None
        except ssl.SSLError as error:
            self._identity.record_failure(self._dialed_id, error)
            raise
        finally:
            # An alert tells the peer why it was refused. The last flight leaves with the Hello.
            if self._tls.version() is None:
                self._flush_ciphertext()
        self.neighbor_certificate = self._tls.getpeercert(True) or b""
        neighbor_id = self._identity.neighbor_ids.get(self.neighbor_certificate)
        if neighbor_id is None or self._dialed_id not in (None, neighbor_id):
            raise ssl.SSLError("the certificate is not the approved one for this neighbor")
        return neighbor_id

    def limit_retransmission(self, timeout_s: float) -> None:
        timeout_ms = min(int(1000 * timeout_s), 2**31 - 1)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)

    def receive_plaintext(self) -> bytes:
        if not self._incoming.pending:
            self._read_socket()
        plaintext = b""
        while self._incoming.pending:
            try:
                record = self._tls.read(16384)
            except ssl.SSLWantReadError:
                break
            if not record:
                raise ConnectionResetError("closed by the peer")
            plaintext += record
        return plaintext

    def send_plaintext(self, plaintext: bytes) -> None:
        self._tls.write(plaintext)
        self._flush_ciphertext()

    def read_statistics(self) -> LinkStatistics:
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        (
            timeout_us,
            unacknowledged_segments,
            send_idle_ms,
            data_idle_ms,
            acknowledgment_idle_ms,
            round_trip_us,
            acknowledged,
            segments,
            unsent,
            retransmitted,
        ) = _TCP_INFO.unpack(info)
        segments = segments or SEGMENTS_PER_FRAME * self._write_count  # gVisor reports none
        is_drained = not (unacknowledged_segments or unsent)
        self._data_idle_ms = data_idle_ms
        return LinkStatistics(
            self._written_bytes + retransmitted + segments * self._segment_overhead,
            0 if is_drained else max(self._written_bytes - acknowledged, 1),
            round_trip_us / 1e6,
            timeout_us / 1e6,
            send_idle_ms / 1e3,
            (data_idle_ms if data_idle_ms < acknowledgment_idle_ms else acknowledgment_idle_ms)
            / 1e3,
            self._segment_overhead,
        )

    def get_arrival(self) -> Instant:
        age_s = max(self._data_idle_ms / 1e3 - ARRIVAL_MARGIN_S, 0.0)
        return Instant(read_monotonic() - age_s, time.time() - age_s)

    def close(self) -> None:
        self.socket.close()

    def _read_socket(self) -> None:
        try:
            ciphertext = self.socket.recv(READ_SIZE)
        except BlockingIOError:
            return
        if not ciphertext:
            raise ConnectionResetError("closed by the peer")
        self._read_bytes += self._incoming.write(ciphertext)

    def _flush_ciphertext(self) -> None:
        if ciphertext := self._outgoing.read():
            self._write_socket(ciphertext)

    def _write_socket(self, data: bytes) -> None:
        self._write_count += 1
        self._written_bytes += len(data)  # a failed sendall may have sent any part
        self.socket.sendall(data)  # at most one frame is in flight, so it never blocks
