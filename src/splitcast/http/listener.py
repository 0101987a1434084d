"""Accepts connections in batches, and limits the rate of TLS handshakes.

libuv accepts one connection per loop iteration. On a saturated site that is a few dozen per
second, so a feed or health check would wait behind reconnecting clients for many seconds.
"""

import asyncio
import logging
import socket
from collections.abc import Callable

from splitcast.http.handshake_queue import AcceptedClient, HandshakeQueue, is_abandoned
from splitcast.http.limits import MAX_TLS_CONNECTIONS, ApiCounters, reserve_descriptors

LISTEN_BACKLOG = 4096
ACCEPT_BATCH_SIZE = 128
MAX_PENDING_SOCKETS = 384  # accepted and not yet counted; see RESERVED_DESCRIPTORS
ACCEPT_RETRY_DELAY_S = 1.0
# Linux doubles this size. Setting it disables autotuning, under which the kernel buffers several
# megabytes for each client that does not read.
SOCKET_BUFFER_BYTES = 64 * 1024
RESPONSES_PER_HANDSHAKE = 256  # on a saturated site

logger = logging.getLogger(__name__)


class Listener:
    """Owns the listening socket, and each accepted socket until it has a protocol."""

    def __init__(
        self,
        host: str,
        port: int,
        create_protocol: Callable[[], asyncio.Protocol],
        counters: ApiCounters,
        is_tls: bool,
    ) -> None:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self._socket = socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG)
        # Accepted sockets inherit these options.
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_BYTES)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if is_tls:  # the ServerHello then carries the acknowledgment, which saves a packet
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)
        self._socket.setblocking(False)
        self._create_protocol = create_protocol
        self._counters = counters
        self._is_tls = is_tls
        self._handshakes = HandshakeQueue()
        self._finished_count = 0  # finished connections at the last _start_handshakes
        self._max_pending_count = MAX_PENDING_SOCKETS
        if is_tls:
            socket_limit = reserve_descriptors(MAX_TLS_CONNECTIONS + LISTEN_BACKLOG)
            self._max_pending_count += max(socket_limit - MAX_TLS_CONNECTIONS, 0)
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()
        self._start_accepting()

    async def close(self) -> None:
        """Stop accepting, and wait until every accepted socket has its protocol."""
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()
        while client := self._handshakes.take_client():
            client.socket.close()
        await asyncio.gather(*self._tasks)

    def _start_accepting(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._accept_connections)

    def _accept_connections(self) -> None:
        pending_count = len(self._tasks) + self._handshakes.client_count
        for _ in range(min(ACCEPT_BATCH_SIZE, self._max_pending_count - pending_count)):
            try:
                client_socket, address = self._socket.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                logger.error("cannot accept API connections", extra={"cause": str(error)})
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(ACCEPT_RETRY_DELAY_S, self._start_accepting)
                return
            client = AcceptedClient(client_socket, address[0])
            if not self._is_tls:
                if is_abandoned(client_socket):
                    client_socket.close()
                else:
                    self._start_connection(client)
                continue
            if not self._handshakes.client_count:
                self._schedule_handshakes()
            self._handshakes.add_client(client)

    def _schedule_handshakes(self) -> None:
        self._loop.call_soon(self._start_handshakes, self._counters.get_response_count())

    def _start_handshakes(self, previous_response_count: int) -> None:
        """Runs once per loop iteration, so all waiting requests are answered in between.

        A connection that was served and closed makes room for another at once, since such clients
        need a handshake for each request. A growing pool gets only the time that requests leave.
        """
        response_count = self._counters.get_response_count() - previous_response_count
        replaced_count = min(
            self._counters.finished_connections - self._finished_count, ACCEPT_BATCH_SIZE
        )
        self._finished_count = self._counters.finished_connections
        for _ in range(1 + replaced_count + response_count // RESPONSES_PER_HANDSHAKE):
            if client := self._handshakes.take_client():
                self._start_connection(client)
        if self._handshakes.client_count:
            self._schedule_handshakes()

    def _start_connection(self, client: AcceptedClient) -> None:
        task = self._loop.create_task(self._attach_protocol(client))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _attach_protocol(self, client: AcceptedClient) -> None:
        try:
            await self._loop.connect_accepted_socket(self._create_protocol, client.socket)
        except OSError:
            client.socket.close()  # the client has already reset the connection
