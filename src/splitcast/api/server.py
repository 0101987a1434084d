"""The listening socket and the life cycle of the HTTP API."""

import asyncio
import logging
import socket
import ssl

from splitcast.api.backend import SiteBackend
from splitcast.api.connection import HttpConnection, HttpsConnection
from splitcast.api.limits import ApiCounters, ApiLimits, ConnectionLimiter
from splitcast.api.router import Router
from splitcast.api.tls import create_server_context
from splitcast.errors import InputError

LISTEN_BACKLOG = 4096
# Accepted sockets inherit this size, which Linux doubles. It disables autotuning, under which
# the kernel buffers several megabytes for each client that does not read.
SOCKET_BUFFER_BYTES = 64 * 1024

logger = logging.getLogger(__name__)


class ApiServer:
    """Serves one site's API. All methods must be called on the event loop."""

    def __init__(self, backend: SiteBackend, limits: ApiLimits | None = None) -> None:
        limits = limits or ApiLimits()
        self.counters = ApiCounters()
        self._backend = backend
        self._router = Router(backend, self.counters, limits.job_timeout_s)
        self._limiter = ConnectionLimiter(limits, self.counters)
        self._tls_context = self._load_tls_context()
        self._listener: asyncio.Server | None = None

    async def start(self) -> None:
        settings = self._backend.configuration.settings
        try:
            self._listener = await asyncio.get_running_loop().create_server(
                self._create_connection,
                settings.api_host,
                settings.api_port,
                backlog=LISTEN_BACKLOG,
                start_serving=False,
            )
            for listener in self._listener.sockets:
                listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
                listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_BYTES)
                listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            await self._listener.start_serving()
        except OSError as error:
            raise InputError(
                f"cannot listen on api_host {settings.api_host}, api_port {settings.api_port}: "
                f"{error}"
            ) from error

    def reload(self) -> None:
        """Apply the current tokens to all connections, and the certificate to new connections."""
        self._router.reload_tokens()
        try:
            # The listen address changes only on restart, so HTTPS must stay on until then.
            self._tls_context = self._load_tls_context() or self._tls_context
        except InputError as error:
            logger.error("the previous HTTPS settings remain in use: %s", error)

    async def stop(self) -> None:
        if self._listener is not None:
            self._listener.close()
        await asyncio.sleep(0)  # runs connection_made of connections that were just accepted
        self._limiter.abort_connections()
        self._router.stop_workers()

    def _create_connection(self) -> HttpConnection:
        if self._tls_context is None:
            return HttpConnection(self._router, self._limiter)
        return HttpsConnection(self._router, self._limiter, self._tls_context)

    def _load_tls_context(self) -> ssl.SSLContext | None:
        paths = self._backend.configuration.api_tls_files
        if paths is None:
            return None
        try:
            return create_server_context(*paths)
        except OSError as error:
            raise InputError(
                f"cannot load the HTTPS certificate {paths[0]} with the key {paths[1]}: {error}"
            ) from error
