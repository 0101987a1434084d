"""One non-blocking TLS connection whose wire bytes are measured with Linux TCP_INFO."""

import ctypes
import os
import socket
import ssl
import struct
from contextlib import suppress

from splitcast.errors import SplitcastError
from splitcast.protocol.budget import SEGMENT_OVERHEAD, SEGMENTS_PER_FRAME

READ_SIZE = 65536
MAX_HANDSHAKE_BYTES = 16384
IPV6_EXTRA_OVERHEAD = 20
# tcpi_unacked, last_data_recv, bytes_acked, segs_out, notsent_bytes, bytes_retrans (Linux 4.19)
_TCP_INFO = struct.Struct("=24xI24xI64xQ8xI4xI60xQ")
SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
# Classic BPF: load the TCP flags, and drop the segment if it has PSH, as every frame does.
_FRAME_FILTER = ((0x30, 0, 0, 13), (0x45, 0, 1, 0x08), (0x06, 0, 0, 0), (0x06, 0, 0, 0xFFFFFFFF))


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


class Connection:
    def __init__(self, tcp_socket: socket.socket) -> None:
        configure_socket(tcp_socket)
        self.socket = tcp_socket
        self.charged_bytes = 0  # measured wire bytes, plus estimates charged in advance
        self.unacknowledged_bytes = 0
        self.receive_idle_s = 0.0
        self.is_filtered = False
        self.buffer = b""  # decrypted bytes that do not form a complete record yet
        self._segment_overhead = SEGMENT_OVERHEAD + (
            IPV6_EXTRA_OVERHEAD if tcp_socket.family == socket.AF_INET6 else 0
        )
        self._written_bytes = 0
        self._write_count = 0
        self._read_bytes = 0
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._tls: ssl.SSLObject

    def raise_pending_error(self) -> None:
        if code := self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(code, os.strerror(code))

    def limit_retransmission(self, timeout_s: float) -> None:
        """Make the kernel give up on unacknowledged data, even while the process is paused."""
        timeout_ms = min(int(1000 * timeout_s), 2**31 - 1)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)

    def set_filtered(self, is_filtered: bool) -> None:
        """Make the kernel drop arriving frames without an acknowledgment. Resets still arrive."""
        if is_filtered != self.is_filtered:
            code = b"".join(struct.pack("HBBI", *instruction) for instruction in _FRAME_FILTER)
            buffer = ctypes.create_string_buffer(code)
            program = struct.pack("HP", len(_FRAME_FILTER), ctypes.addressof(buffer))
            option = SO_ATTACH_FILTER if is_filtered else SO_DETACH_FILTER
            self.socket.setsockopt(socket.SOL_SOCKET, option, program)
            self.is_filtered = is_filtered

    def peek_bytes(self) -> bytes:
        with suppress(BlockingIOError):
            return self.socket.recv(MAX_HANDSHAKE_BYTES, socket.MSG_PEEK)
        return b""

    def start_tls(
        self, context: ssl.SSLContext, server_side: bool, server_name: str | None = None
    ) -> None:
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side, server_name)

    def continue_handshake(self) -> bytes | None:
        """Return the peer's DER certificate once the TLS handshake is complete."""
        self._read_socket()
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            if self._read_bytes > MAX_HANDSHAKE_BYTES:
                raise OSError(f"handshake exceeds {MAX_HANDSHAKE_BYTES} bytes") from None
            return None
        finally:
            self._flush()  # includes the alert that tells the peer why it was refused
        return self._tls.getpeercert(binary_form=True)

    def receive(self) -> None:
        """Append at most READ_SIZE available bytes to `buffer`."""
        if not self._incoming.pending:
            self._read_socket()
        while self._incoming.pending:
            try:
                plaintext = self._tls.read(16384)
            except ssl.SSLWantReadError:
                return
            if not plaintext:
                raise ConnectionResetError("closed by the peer")
            self.buffer += plaintext

    def send(self, plaintext: bytes) -> None:
        self._tls.write(plaintext)
        self._flush()

    def measure_traffic(self) -> int:
        """Refresh the TCP statistics and return the wire bytes that are not charged yet."""
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        unacknowledged_segments, idle_ms, acknowledged, segments, unsent, retransmitted = (
            _TCP_INFO.unpack(info)
        )
        segments = segments or SEGMENTS_PER_FRAME * self._write_count  # gVisor reports none
        self.receive_idle_s = idle_ms / 1000
        is_drained = not (unacknowledged_segments or unsent)
        self.unacknowledged_bytes = 0 if is_drained else max(self._written_bytes - acknowledged, 1)
        wire_bytes: int = self._written_bytes + retransmitted + segments * self._segment_overhead
        uncharged_bytes = wire_bytes - self.charged_bytes
        self.charged_bytes = wire_bytes
        return uncharged_bytes

    def close(self) -> int:
        """Return the wire bytes that are not charged yet, including the reset segment."""
        uncharged_bytes = self.measure_traffic() + self._segment_overhead
        self.socket.close()
        return uncharged_bytes

    def _read_socket(self) -> None:
        try:
            ciphertext = self.socket.recv(READ_SIZE)
        except BlockingIOError:
            return
        if not ciphertext:
            raise ConnectionResetError("closed by the peer")
        self._read_bytes += self._incoming.write(ciphertext)

    def _flush(self) -> None:
        if ciphertext := self._outgoing.read():
            self._write_count += 1
            self._written_bytes += len(ciphertext)  # a failed sendall may have sent any part
            self.socket.sendall(ciphertext)  # at most one frame is in flight, so it never blocks
