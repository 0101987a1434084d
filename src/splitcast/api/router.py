"""The endpoints: routing, authorization and handlers."""

import asyncio
from collections.abc import Callable
from functools import cache, partial
from http import HTTPStatus
from string import ascii_letters, digits
from time import monotonic, time
from typing import NamedTuple
from urllib.parse import parse_qsl

import msgspec
import orjson

from splitcast.api.authentication import Scope, TokenVerifier
from splitcast.api.backend import SiteBackend
from splitcast.api.forecast_encoding import ForecastEncoder, parse_forecast_query
from splitcast.api.limits import ApiCounters
from splitcast.api.request_parser import MAX_FEED_BYTES, Request
from splitcast.api.responses import RETRY_HEADER, HttpError, encode_error_response, encode_response
from splitcast.api.static_files import build_not_found_error, read_static_response
from splitcast.api.worker import BackgroundWorker
from splitcast.engine.status import SiteStatus
from splitcast.errors import InputError
from splitcast.ingest.request import parse_readings_request

MAX_CACHED_HEADER_BLOCKS = 128  # each at most MAX_FEED_BYTES long
UNAVAILABLE_RESPONSE_TTL_S = 0.25  # its cause comes from the status, which is costly to build
# The request parser accepts these bytes in a query, and passes them on unchanged.
_QUERY_BYTES = f",-{digits}{ascii_letters}_.~%=&+:/".encode()

Response = bytes | asyncio.Future[bytes]


class Route(NamedTuple):
    handler: Callable[[Request], Response]
    scope: Scope | None  # None requires no token
    methods: tuple[bytes, ...] = (b"GET", b"HEAD")


class Router:
    def __init__(self, backend: SiteBackend, counters: ApiCounters, job_timeout_s: float) -> None:
        self.counters = counters
        self._backend = backend
        # Header blocks of forecast requests that were parsed and authorized. A client repeats
        # its block byte for byte, so both are then redundant (journal/serving-fast-path.md).
        self._header_blocks: set[bytes] = set()
        self._unavailable_response, self._unavailable_expiry = b"", 0.0
        self._deferral_end_time = 0.0
        self._ingest_worker = BackgroundWorker("ingest", job_timeout_s)
        self._file_worker = BackgroundWorker("file-read", job_timeout_s)
        self._static_route = Route(self._get_static_file, None)
        self.routes = {
            b"/v1/forecast": Route(self._get_forecast, "read"),
            b"/v1/readings": Route(self._post_readings, "write", (b"POST",)),
            b"/v1/status": Route(self._get_status, "read"),
            b"/v1/series": Route(self._get_series, "read"),
            b"/metrics": Route(self._get_metrics, "read"),
            b"/healthz": Route(self._get_health, None),
            b"/readyz": Route(self._get_readiness, None),
            b"/openapi.json": Route(self._get_openapi_document, None),
            b"/": self._static_route,
        }
        self.reload_configuration()

    def reload_configuration(self) -> None:
        configuration = self._backend.configuration
        settings = configuration.settings
        self._encoder = ForecastEncoder(configuration.manifest.parameters.unit)
        self._verifier = TokenVerifier(settings.read_tokens, settings.write_tokens)
        self._header_blocks.clear()

    def stop_workers(self) -> None:
        self._ingest_worker.stop()
        self._file_worker.stop()

    def answer_cached_request(self, data: bytes) -> bytes | None:
        """Return the response to a forecast request with a cached header block, or None."""
        line, _, header_block = data.partition(b" HTTP/1.1\r\n")
        prefix, _, query = line.partition(b"?")
        if (
            header_block not in self._header_blocks
            or prefix != b"GET /v1/forecast"
            or len(line) > MAX_FEED_BYTES
            or query.strip(_QUERY_BYTES)
        ):
            return None
        try:
            detectors, horizons = parse_forecast_query(query) if query else (None, None)
            if (forecast := self._backend.get_forecast()) is None:
                self.counters.responses_by_status[503] += 1
                return self._get_unavailable_response()
            response = self._encoder.encode_response(forecast, detectors, horizons)
        except Exception:
            return None  # answer_request reports the error
        self.counters.cached_request_count += 1
        return response

    def answer_request(self, request: Request) -> Response:
        try:
            return self._authorize_request(request).handler(request)
        except Exception as error:
            return encode_error_response(error)

    def admit_body(self, request: Request) -> None:
        """Raise HttpError unless the request's head permits it to send a body."""
        if self._authorize_request(request).scope != "write":
            message = f"a {request.method.decode()} request must not have a body"
            raise HttpError(HTTPStatus.BAD_REQUEST, message)
        if request.headers.get(b"content-encoding", b"identity").lower() != b"identity":
            message = "Content-Encoding is not supported; send the body uncompressed"
            raise HttpError(HTTPStatus.UNSUPPORTED_MEDIA_TYPE, message)

    def _authorize_request(self, request: Request) -> Route:
        route = self.routes.get(request.path)
        if route is None:
            if not request.path.startswith(b"/dashboard/"):
                raise build_not_found_error(request.path)
            route = self._static_route
        if request.method not in route.methods:
            allowed = b", ".join(route.methods)
            message = f"the method {request.method.decode()} is not allowed; use {allowed.decode()}"
            raise HttpError(HTTPStatus.METHOD_NOT_ALLOWED, message, b"Allow: %b\r\n" % allowed)
        if route.scope is not None:
            self._verifier.verify_header(request.headers.get(b"authorization", b""), route.scope)
            request.is_authenticated = True
        return route

    def _get_unavailable_response(self) -> bytes:
        if monotonic() >= self._unavailable_expiry:
            causes = "; ".join(self._backend.get_status().problems) or "no step is saved yet"
            message = f"the site is not serving forecasts: {causes}"
            error = HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
            self._unavailable_response = encode_error_response(error)
            self._unavailable_expiry = monotonic() + UNAVAILABLE_RESPONSE_TTL_S
        return self._unavailable_response

    def _get_forecast(self, request: Request) -> Response:
        request_line = b"GET %b HTTP/1.1\r\n" % request.target
        if request.keep_alive and request.raw_bytes.startswith(request_line):
            if len(self._header_blocks) >= MAX_CACHED_HEADER_BLOCKS:
                self._header_blocks.clear()
            self._header_blocks.add(request.raw_bytes.removeprefix(request_line))
        query = parse_forecast_query(request.query)
        if (forecast := self._backend.get_forecast()) is None:
            return self._get_unavailable_response()
        return self._encoder.encode_response(forecast, *query)

    def _post_readings(self, request: Request) -> Response:
        job = partial(self._store_readings, request, monotonic())
        return self._ingest_worker.submit_job(job, request.get_memory_bytes())

    def _store_readings(self, request: Request, arrival_time: float) -> bytes:
        """Runs on the ingest thread."""
        # Queued requests share one deferral, since the sum of theirs can exceed the job timeout.
        if arrival_time >= self._deferral_end_time:
            self._backend.defer_ingest()
            self._deferral_end_time = monotonic()
        configuration = self._backend.configuration
        readings = parse_readings_request(
            bytes(request.body or b""),
            request.headers.get(b"content-type", b"").decode("latin-1"),
            _parse_query(request),
            configuration.manifest.parameters,
            configuration.manifest.sites[configuration.site_id].detectors,
            time(),
        )
        if not readings.dry_run:
            self._backend.store_readings(readings.block)
        return encode_response(orjson.dumps(readings.get_reply()))

    def _get_status(self, request: Request) -> Response:
        return encode_response(msgspec.json.encode(self._backend.get_status()))

    def _get_series(self, request: Request) -> Response:
        configuration = self._backend.configuration
        detector_id = _parse_query(request).get("detector")
        if detector_id is None:
            raise InputError("the query parameter detector is required")
        if detector_id not in configuration.manifest.sites[configuration.site_id].detectors:
            raise InputError(f"unknown detector {detector_id!r:.100}")
        return encode_response(orjson.dumps(self._backend.get_series(detector_id)))

    def _get_metrics(self, request: Request) -> Response:
        job = partial(_render_metrics, self._backend.get_status(), self.counters)
        return self._file_worker.submit_job(job)

    def _get_openapi_document(self, request: Request) -> Response:
        return self._file_worker.submit_job(_render_openapi_document)

    def _get_health(self, request: Request) -> Response:
        return encode_response(b'{"status":"ok"}')

    def _get_readiness(self, request: Request) -> Response:
        if self._backend.get_forecast() is None:
            return self._get_unavailable_response()
        return encode_response(b'{"status":"ready"}')

    def _get_static_file(self, request: Request) -> Response:
        job = partial(read_static_response, request.path)
        return self._file_worker.submit_job(job, len(request.path))


def _parse_query(request: Request) -> dict[str, str]:
    return dict(parse_qsl(request.query.decode(errors="replace"), keep_blank_values=True))


@cache
def _render_openapi_document() -> bytes:
    from splitcast.api.openapi import build_openapi_document

    return encode_response(orjson.dumps(build_openapi_document()))


def _render_metrics(status: SiteStatus, counters: ApiCounters) -> bytes:
    # prometheus_client costs 48 ms and 4.5 MB, so it is imported on first use, off the loop.
    from splitcast.api.metrics import encode_metrics_response

    return encode_metrics_response(status, counters)
