"""Accepts connections in batches.

libuv accepts one connection per loop iteration. On a saturated site that is a few dozen per
second, so a feed or health check would wait behind reconnecting clients for many seconds.
"""

import asyncio
import logging
import socket
from collections.abc import Callable

LISTEN_BACKLOG = 4096
ACCEPT_BATCH_SIZE = 128  # up to 3 batches are not yet counted; see RESERVED_DESCRIPTORS
ACCEPT_RETRY_DELAY_S = 1.0
# Linux doubles this size. Setting it disables autotuning, under which the kernel buffers several
# megabytes for each client that does not read.
SOCKET_BUFFER_BYTES = 64 * 1024
TCP_ESTABLISHED = 1

logger = logging.getLogger(__name__)


def _get_tcp_state(client: socket.socket) -> int:
    return client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0]


class Listener:
    def __init__(
        self, host: str, port: int, create_protocol: Callable[[], asyncio.Protocol], is_tls: bool
    ) -> None:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self._socket = socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG)
        # Accepted sockets inherit these options.
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_BYTES)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.setblocking(False)
        self._create_protocol = create_protocol
        self._is_tls = is_tls
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()
        self._start_accepting()

    async def close(self) -> None:
        """Stop accepting, and wait until every accepted socket has its protocol."""
        self._loop.remove_reader(self._socket.fileno())
        self._socket.close()
        await asyncio.gather(*self._tasks)

    def _start_accepting(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket.fileno(), self._accept_connections)

    def _accept_connections(self) -> None:
        for _ in range(ACCEPT_BATCH_SIZE):
            try:
                client, _ = self._socket.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                logger.error("cannot accept API connections", extra={"cause": str(error)})
                self._loop.remove_reader(self._socket.fileno())
                self._loop.call_later(ACCEPT_RETRY_DELAY_S, self._start_accepting)
                return
            # After a pause the backlog is full of closed connections, which would each cost a
            # TLS handshake before any live client is served.
            if self._is_tls and _get_tcp_state(client) != TCP_ESTABLISHED:
                client.close()
                continue
            task = self._loop.create_task(self._attach_protocol(client))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def _attach_protocol(self, client: socket.socket) -> None:
        try:
            await self._loop.connect_accepted_socket(self._create_protocol, client)
        except OSError:
            client.close()  # the client has already reset the connection
