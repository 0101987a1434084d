"""The order of TLS handshakes. journal/serving-overload.md has the measurements.

A handshake costs as much CPU as up to 100 requests. In arrival order, a long queue runs each one
just as its client times out and reconnects, so almost no connection is ever established.
"""

import socket
import struct
from collections import deque
from random import random, randrange
from typing import NamedTuple

TCP_ESTABLISHED = 1
TCP_CLOSE_WAIT = 8
MIN_ABANDONED_AGE_MS = 1000  # a client may also close its side right after its request
MAX_HALF_CLOSE_DELAY_S = 0.1  # after its request; a client that closes later has timed out
INPUT_AGE_RESOLUTION_S = 0.011  # of `read_input_age_s`: the kernel's longest tick, and rounding
_STATE_AND_AGES = struct.Struct("=B51xII")  # tcpi_state, tcpi_last_data_recv, tcpi_last_ack_recv
OLDEST_FRACTION = 0.25  # of the handshakes, so that a client with a long timeout never starves


class AcceptedClient(NamedTuple):
    socket: socket.socket
    host: str

    def is_established(self) -> bool:
        return self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_ESTABLISHED


def read_input_age_s(client_socket: socket.socket) -> float:
    """Return the time since the kernel received the client's last data."""
    return _read_state_and_ages(client_socket)[1] / 1000


def is_abandoned(client_socket: socket.socket, has_waited: bool = False) -> bool:
    """Return whether the client has closed the connection, and its request has waited."""
    state, _, age_ms = _read_state_and_ages(client_socket)
    return state != TCP_ESTABLISHED and (has_waited or age_ms >= MIN_ABANDONED_AGE_MS)


def has_client_timed_out(client_socket: socket.socket, request_age_s: float) -> bool:
    """Return whether the client has reset the connection, or has waited and then closed it."""
    state, _, age_ms = _read_state_and_ages(client_socket)
    if state == TCP_CLOSE_WAIT:
        return request_age_s - age_ms / 1000 > MAX_HALF_CLOSE_DELAY_S
    return state != TCP_ESTABLISHED


def _read_state_and_ages(client_socket: socket.socket) -> tuple[int, ...]:
    info = client_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _STATE_AND_AGES.size)
    return _STATE_AND_AGES.unpack(info)


class HandshakeQueue:
    """Hosts take turns, so that one host's connection pool does not delay a feed."""

    def __init__(self) -> None:
        self.client_count = 0
        self._clients_by_host: dict[str, deque[AcceptedClient]] = {}

    def add_client(self, client: AcceptedClient) -> None:
        self._clients_by_host.setdefault(client.host, deque()).append(client)
        self.client_count += 1

    def take_client(self) -> AcceptedClient | None:
        """Return a random client of the next host, and discard clients that have disconnected."""
        while self._clients_by_host:
            clients = self._clients_by_host.pop(next(iter(self._clients_by_host)))
            self.client_count -= len(clients)
            index = 0 if random() < OLDEST_FRACTION else randrange(len(clients))
            client = clients[index]
            del clients[index]
            while clients and not clients[0].is_established():
                clients.popleft().socket.close()
            if clients:
                self._clients_by_host[client.host] = clients
                self.client_count += len(clients)
            if client.is_established():
                return client
            client.socket.close()
        return None
