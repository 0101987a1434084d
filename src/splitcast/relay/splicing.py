"""Pairs the connections of neighbors, and forwards their bytes. It runs on one event loop."""

import asyncio
import logging
import secrets
import socket
from collections.abc import Mapping
from contextlib import suppress
from typing import cast

from msgspec import MsgspecError, msgpack

from splitcast.protocol import relay_messages
from splitcast.protocol.relay_messages import LENGTH_BYTES, RelayRequest, encode_claim
from splitcast.region.signatures import is_signed
from splitcast.region.signed_files import RelayMember

REQUEST_TIMEOUT_S = 10.0
PAIRING_TIMEOUT_S = 30.0
MAX_ANONYMOUS_COUNT = 1024
MAX_CONNECTIONS_PER_EDGE = 3  # of one end: the open one, its replacement, and one that waits
# A site sends its next frame once the relay has acknowledged the last. If the neighbor is cut off,
# these limits end the pair instead of storing frames that would arrive too late.
RETRANSMISSION_TIMEOUT_MS = 5000
SEND_BUFFER_BYTES = 32_768
KEEPALIVE_PERIOD_S = 30

logger = logging.getLogger(__name__)


class Relay:
    """Holds the members and the connections, all in memory."""

    def __init__(self, members: Mapping[str, RelayMember]) -> None:
        self._members = members
        self._anonymous: dict[RelayConnection, None] = {}  # oldest first
        self._connections: dict[tuple[str, str], list[RelayConnection]] = {}  # by (site, neighbor)

    def set_members(self, members: Mapping[str, RelayMember]) -> None:
        """End the connections of each site, key and edge that `members` lacks."""
        self._members = members
        for edge, connections in list(self._connections.items()):
            for connection in list(connections):
                if connection.public_key not in self._list_keys(*edge):
                    connection.abort()

    def add_connection(self, connection: "RelayConnection") -> None:
        if len(self._anonymous) >= MAX_ANONYMOUS_COUNT:
            next(iter(self._anonymous)).abort()
        self._anonymous[connection] = None

    def remove_connection(self, connection: "RelayConnection") -> None:
        self._anonymous.pop(connection, None)
        if connection.edge and connection in (others := self._connections.get(connection.edge, [])):
            others.remove(connection)
            if not others:
                del self._connections[connection.edge]

    def admit_request(self, connection: "RelayConnection", request: RelayRequest) -> bool:
        edge = request.site_id, request.neighbor_id
        claim, purpose = encode_claim(connection.challenge, *edge), relay_messages.RELAY_PURPOSE
        keys = self._list_keys(*edge)
        key = next((key for key in keys if is_signed(key, request.signature, purpose, claim)), None)
        if key is None:
            return False
        del self._anonymous[connection]
        for other in list(self._connections.get(edge, ())):
            if not other.partner or len(self._connections[edge]) >= MAX_CONNECTIONS_PER_EDGE:
                other.abort()
        connection.edge, connection.public_key = edge, key
        self._connections.setdefault(edge, []).append(connection)
        connection.set_timeout(PAIRING_TIMEOUT_S)
        for other in self._connections.get((request.neighbor_id, request.site_id), ()):
            if not other.partner:
                connection.pair_with(other)
                other.pair_with(connection)
                logger.info("sites paired", extra={"site_ids": sorted(edge)})
        return True

    def _list_keys(self, site_id: str, neighbor_id: str) -> tuple[bytes, ...]:
        member = self._members.get(site_id)
        return member.public_keys if member and neighbor_id in member.neighbors else ()


class RelayConnection(asyncio.Protocol):
    """One site's connection: anonymous, then waiting for its neighbor, then paired."""

    def __init__(self, relay: Relay) -> None:
        self.challenge = secrets.token_bytes(relay_messages.CHALLENGE_BYTES)
        self.edge: tuple[str, str] | None = None
        self.public_key = b""
        self.partner: RelayConnection | None = None
        self._relay = relay
        self._buffer = b""
        self._timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(SEND_BUFFER_BYTES)
        with suppress(OSError):  # the connection is already reset
            _configure_socket(transport.get_extra_info("socket"))
        self._relay.add_connection(self)
        self.set_timeout(REQUEST_TIMEOUT_S)
        self._send_data(relay_messages.GREETING + self.challenge)

    def data_received(self, data: bytes) -> None:
        if self.partner:
            self.partner._send_data(data)
        elif self.edge:  # a site sends nothing while it waits
            self.abort()
        else:
            self._buffer += data
            self._read_request()

    def pause_writing(self) -> None:
        self.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self.abort()

    def set_timeout(self, timeout_s: float | None) -> None:
        if self._timer:
            self._timer.cancel()
        loop = asyncio.get_running_loop()
        self._timer = None if timeout_s is None else loop.call_later(timeout_s, self.abort)

    def pair_with(self, partner: "RelayConnection") -> None:
        self.partner = partner
        self.set_timeout(None)
        self._send_data(relay_messages.PAIRED)

    def abort(self) -> None:
        """Close this connection and its partner's, after the bytes that the kernel has accepted."""
        partner, self.partner = self.partner, None
        self.set_timeout(None)
        self._relay.remove_connection(self)
        self._transport.abort()
        if partner:
            partner.abort()

    def _send_data(self, data: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.write(data)

    def _read_request(self) -> None:
        length = int.from_bytes(self._buffer[:LENGTH_BYTES])
        content = self._buffer[LENGTH_BYTES:]
        if len(content) < length <= relay_messages.MAX_REQUEST_BYTES or not content:
            return
        with suppress(MsgspecError, ValueError):
            is_valid = length == len(content) <= relay_messages.MAX_REQUEST_BYTES
            if is_valid and self._relay.admit_request(
                self, msgpack.decode(content, type=RelayRequest)
            ):
                return
        self._send_data(relay_messages.REFUSED)
        self.abort()


def _configure_socket(tcp_socket: socket.socket) -> None:
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_PERIOD_S)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, RETRANSMISSION_TIMEOUT_MS)
