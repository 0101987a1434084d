"""The life cycle of the HTTP API."""

import asyncio
import socket
import time
from collections.abc import Callable, Sequence

from splitcast.errors import InputError
from splitcast.http.authentication import TokenVerifier
from splitcast.http.certificate_expiry import list_expiry_problems
from splitcast.http.endpoint import Endpoint
from splitcast.http.limits import ApiCounters, ApiLimits, ConnectionLimiter
from splitcast.http.listener import Listener, open_listening_socket
from splitcast.http.rate_limits import BucketRows, RateBucket
from splitcast.http.server_table import ServerTable
from splitcast.http.tls import Certificate, ServerContexts, read_pem_files
from splitcast.schema.problems import Problem
from splitcast.server.backend import ServingBackend
from splitcast.server.connection import HttpConnection
from splitcast.server.https_connection import HttpsConnection
from splitcast.server.router import Router


class ApiServer:
    """Serves a site's API in one process. Call its methods on the loop, unless they say not to."""

    def __init__(
        self,
        backend: ServingBackend,
        endpoints: Sequence[Endpoint],
        table: ServerTable,
        get_bucket_rows: Callable[[], BucketRows],
        limits: ApiLimits | None = None,
    ) -> None:
        """`get_bucket_rows` returns the rows in `table` of the backend's current named tokens.

        For HTTPS, call `load_certificate` or `set_certificate` before `start`.
        """
        limits = limits or ApiLimits()
        self.counters = ApiCounters()
        self._backend, self._table, self._get_bucket_rows = backend, table, get_bucket_rows
        self.router = Router(backend, self.counters, limits.job_timeout_s, self._build_verifier())
        self.router.add_endpoints(endpoints)
        self.limiter = ConnectionLimiter(limits, self.counters, table)
        self._tls_contexts: ServerContexts | None = None
        self._listener: Listener | None = None

    def start(self, listening_socket: socket.socket | None = None) -> Listener:
        """Listen on the configured address, or on the main server's `listening_socket`."""
        settings, is_tls = self._backend.configuration.settings, self._tls_contexts is not None
        assert is_tls == settings.uses_https
        try:
            listening_socket = listening_socket or open_listening_socket(
                settings.api_host, settings.api_port, is_tls
            )
        except OSError as error:
            raise InputError(
                f"cannot listen on api_host {settings.api_host}, api_port {settings.api_port}: "
                f"{error}"
            ) from error
        self._listener = Listener(
            listening_socket,
            self._create_connection,
            self.limiter,
            self.counters,
            self._table,
            is_tls,
        )
        self.router.stalls.run_tick()
        return self._listener

    def count_pending_clients(self) -> int:
        """Return how many accepted clients wait for their handshake."""
        return self._listener.get_pending_count() if self._listener else 0

    def reload(self) -> None:
        """Apply the current tokens to all connections."""
        self.router.reload_configuration(self._build_verifier())

    def hold_requests(self, hold: asyncio.Future[None]) -> None:
        """Let requests that need a token wait for `hold`. A signal handler may call it."""
        self.router.hold = hold
        self.router.head_cache.discard_responses()

    def load_certificate(self) -> None:
        """Read the certificate for new connections, on any thread, or raise InputError."""
        # The listen address changes only on restart, so HTTPS must stay on until then.
        if paths := self._backend.configuration.api_tls_files:
            try:
                self.set_certificate(read_pem_files(*paths))
            except OSError as error:
                raise InputError(
                    f"cannot load the HTTPS certificate {paths[0]} with the key {paths[1]}: {error}"
                ) from error

    def get_certificate(self) -> Certificate | None:
        return self._tls_contexts.certificate if self._tls_contexts else None

    def set_certificate(self, certificate: Certificate | None) -> None:
        if certificate and certificate != self.get_certificate():
            self._tls_contexts = ServerContexts(certificate)

    def list_problems(self) -> list[Problem]:
        contexts = self._tls_contexts
        return list_expiry_problems(contexts.validity, time.time()) if contexts else []

    async def stop(self) -> None:
        if self._listener is not None:
            await self._listener.close()
        self.limiter.abort_connections()
        self.router.discard_jobs()

    def _build_verifier(self) -> TokenVerifier:
        settings, rows = self._backend.configuration.settings, self._get_bucket_rows()
        named_tokens = [
            (name, token, RateBucket(self._table, rows, token))
            for name, token in settings.named_tokens.items()
        ]
        return TokenVerifier(
            settings.read_tokens, settings.write_tokens, settings.operator_tokens, named_tokens
        )

    def _create_connection(self) -> HttpConnection:
        if self._tls_contexts is None:
            return HttpConnection(self.router, self.limiter)
        return HttpsConnection(self.router, self.limiter, self._tls_contexts)
