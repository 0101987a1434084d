"""Ends a client's abandoned post, which the kernel would otherwise retransmit for minutes."""

import http.client
import socket
import struct
from contextlib import suppress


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
