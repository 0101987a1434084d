"""The order of TLS handshakes. journal/serving-overload.md has the measurements.

A handshake costs as much CPU as up to 100 requests. In arrival order, a long queue runs each one
just as its client times out and reconnects, so almost no connection is ever established.
"""

import socket
import struct
from collections import OrderedDict, deque
from itertools import chain
from random import random, randrange
from typing import NamedTuple

TCP_ESTABLISHED = 1
TCP_CLOSE_WAIT = 8
MIN_ABANDONED_AGE_MS = 1000  # a client may also close its side right after its request
MAX_HALF_CLOSE_DELAY_S = 0.1  # after its request; a client that closes later has timed out
INPUT_AGE_RESOLUTION_S = 0.011  # of `read_input_age_s`: the kernel's longest tick, and rounding
_STATE_AND_AGES = struct.Struct("=B51xII")  # tcpi_state, tcpi_last_data_recv, tcpi_last_ack_recv
_QUEUE_LENGTH = struct.Struct("=24xI")  # tcpi_unacked, of a listening socket
OLDEST_FRACTION = 1 / 8  # of the handshakes, so that a client with a long timeout never starves
MAX_DISCARDED_COUNT = 64  # in one call; thousands of clients can time out together


class AcceptedClient(NamedTuple):
    socket: socket.socket
    host: str

    def is_established(self) -> bool:
        return self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_ESTABLISHED


def read_input_age_s(client_socket: socket.socket) -> float:
    """Return the time since the kernel received the client's last data."""
    return _read_state_and_ages(client_socket)[1] / 1000


def count_unaccepted_clients(listening_socket: socket.socket) -> int:
    info = listening_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _QUEUE_LENGTH.size)
    return int(_QUEUE_LENGTH.unpack(info)[0])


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


def may_have_left(client_socket: socket.socket, request_age_s: float) -> bool:
    """Like `has_client_timed_out`, but an early close counts too once the request has waited."""
    state = _read_state_and_ages(client_socket)[0]
    is_recent = state == TCP_CLOSE_WAIT and request_age_s <= MAX_HALF_CLOSE_DELAY_S
    return state != TCP_ESTABLISHED and not is_recent


def _read_state_and_ages(client_socket: socket.socket) -> tuple[int, ...]:
    info = client_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _STATE_AND_AGES.size)
    return _STATE_AND_AGES.unpack(info)


class HandshakeQueue:
    """Hosts take turns, so that one host's connection pool does not delay another's.

    The hosts of feeds together have every other turn, however many other hosts are waiting.
    """

    def __init__(self) -> None:
        self.client_count = 0
        self._feeds: OrderedDict[str, deque[AcceptedClient]] = OrderedDict()  # by host
        self._others: OrderedDict[str, deque[AcceptedClient]] = OrderedDict()
        self._is_feed_turn = True

    def add_client(self, client: AcceptedClient, is_feed_host: bool = False) -> None:
        clients_by_host = self._feeds if is_feed_host else self._others
        if (clients := clients_by_host.get(client.host)) is None:
            clients = clients_by_host[client.host] = deque()
        clients.append(client)
        self.client_count += 1

    def take_client(self) -> AcceptedClient | None:
        """Return a random client of the next host, or None after MAX_DISCARDED_COUNT have left."""
        for _ in range(min(self.client_count, MAX_DISCARDED_COUNT)):
            takes_feed = self._feeds and (self._is_feed_turn or not self._others)
            clients_by_host = self._feeds if takes_feed else self._others
            host, clients = next(iter(clients_by_host.items()))
            has_oldest_left = not clients[0].is_established()
            takes_oldest = has_oldest_left or random() < OLDEST_FRACTION
            index = 0 if takes_oldest else randrange(len(clients))
            client = clients[index]
            del clients[index]
            self.client_count -= 1
            if not clients:
                del clients_by_host[host]
            if not has_oldest_left and client.is_established():
                if clients:
                    clients_by_host.move_to_end(host)
                self._is_feed_turn = not takes_feed
                return client
            client.socket.close()
        return None

    def discard_clients(self) -> None:
        for clients_by_host in (self._feeds, self._others):
            for client in chain.from_iterable(clients_by_host.values()):
                client.socket.close()
            clients_by_host.clear()
        self.client_count = 0
