"""The life cycle of the HTTP API."""

import asyncio
import time
from collections.abc import Sequence

from splitcast.errors import InputError
from splitcast.http.certificate_expiry import list_expiry_problems
from splitcast.http.endpoint import Endpoint
from splitcast.http.limits import ApiCounters, ApiLimits, ConnectionLimiter
from splitcast.http.listener import Listener
from splitcast.http.tls import ServerContexts
from splitcast.schema.problems import Problem
from splitcast.server.backend import ServingBackend
from splitcast.server.connection import HttpConnection
from splitcast.server.https_connection import HttpsConnection
from splitcast.server.router import Router


class ApiServer:
    """Serves one site's API. Call its methods on the event loop, unless they say otherwise."""

    def __init__(
        self,
        backend: ServingBackend,
        worker_endpoints: Sequence[Endpoint],
        limits: ApiLimits | None = None,
    ) -> None:
        limits = limits or ApiLimits()
        self.counters = ApiCounters()
        self._backend = backend
        self._router = Router(backend, worker_endpoints, self.counters, limits.job_timeout_s)
        self._limiter = ConnectionLimiter(limits, self.counters)
        self._tls_contexts = self._load_tls_contexts()
        self._listener: Listener | None = None

    async def start(self) -> None:
        self._router.stalls.run_tick()
        settings = self._backend.configuration.settings
        try:
            self._listener = Listener(
                settings.api_host,
                settings.api_port,
                self._create_connection,
                self.counters,
                is_tls=self._tls_contexts is not None,
            )
        except OSError as error:
            raise InputError(
                f"cannot listen on api_host {settings.api_host}, api_port {settings.api_port}: "
                f"{error}"
            ) from error

    def reload(self) -> None:
        """Apply the current tokens to all connections."""
        self._router.reload_configuration()

    def hold_requests(self, hold: asyncio.Future[None]) -> None:
        """Let requests that need a token wait for `hold`. A signal handler may call it."""
        self._router.hold = hold
        self._router.head_cache.discard_responses()

    def load_certificate(self) -> None:
        """Read the certificate for new connections, on any thread, or raise InputError."""
        # The listen address changes only on restart, so HTTPS must stay on until then.
        self._tls_contexts = self._load_tls_contexts() or self._tls_contexts

    def list_problems(self) -> list[Problem]:
        contexts = self._tls_contexts
        return list_expiry_problems(contexts.validity, time.time()) if contexts else []

    async def stop(self) -> None:
        if self._listener is not None:
            await self._listener.close()
        self._limiter.abort_connections()
        self._router.discard_jobs()

    def _create_connection(self) -> HttpConnection:
        if self._tls_contexts is None:
            return HttpConnection(self._router, self._limiter)
        return HttpsConnection(self._router, self._limiter, self._tls_contexts)

    def _load_tls_contexts(self) -> ServerContexts | None:
        paths = self._backend.configuration.api_tls_files
        if paths is None:
            return None
        try:
            return ServerContexts(*paths)
        except OSError as error:
            raise InputError(
                f"cannot load the HTTPS certificate {paths[0]} with the key {paths[1]}: {error}"
            ) from error
