"""The socket of a client's post. The kernel would retransmit an abandoned one for minutes."""

import http.client
import socket
import struct
from contextlib import suppress

_UPLOAD_STATE = struct.Struct("=24xI28xI")  # tcpi_unacked and tcpi_last_ack_recv


def connect_for_post(connection: http.client.HTTPConnection) -> None:
    """Closing `connection`, or the end of the process, then discards its unacknowledged data."""
    if connection.sock is None:
        connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def interrupt_connection(connection: http.client.HTTPConnection) -> None:
    """Make another thread's blocked call on `connection` fail."""
    if tcp_socket := connection.sock:
        with suppress(OSError):
            # SSLSocket.shutdown would make that thread continue without TLS.
            socket.socket.shutdown(tcp_socket, socket.SHUT_RDWR)


def is_uploading(connection: http.client.HTTPConnection, max_silence_s: float) -> bool:
    """Return whether data is in flight, and some was acknowledged within `max_silence_s`."""
    if (tcp_socket := connection.sock) is None:
        return False
    try:
        info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _UPLOAD_STATE.size)
    except OSError:  # another thread has closed it
        return False
    segment_count, silence_ms = _UPLOAD_STATE.unpack(info)
    return bool(segment_count and silence_ms < 1000 * max_silence_s)
