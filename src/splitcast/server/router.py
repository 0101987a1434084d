"""Routes a request to its endpoint, authorizes it, and runs the handler in the right process."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from http import HTTPStatus
from typing import cast

import msgspec

from splitcast.http.authentication import Grant, Permission, TokenVerifier
from splitcast.http.cors import encode_cors_headers, encode_options_response
from splitcast.http.endpoint import BULK_RESULT, Endpoint, Retry, ServerCall
from splitcast.http.job_queue import JobQueue, JobResult, StartJob
from splitcast.http.large_response import LargeResponse, RowStore
from splitcast.http.limits import ApiCounters
from splitcast.http.openapi import build_openapi_document
from splitcast.http.refusal_queue import RefusalQueue
from splitcast.http.request_parser import Request
from splitcast.http.responses import (
    RETRY_HEADER,
    HttpError,
    encode_error_response,
    encode_response,
    encode_result,
)
from splitcast.http.stall_detector import StallDetector
from splitcast.server.backend import ServingBackend
from splitcast.server.forecast_endpoint import ForecastService
from splitcast.server.forecast_metrics import build_metrics_endpoint
from splitcast.server.forecast_stream import EventStream, StreamHub
from splitcast.server.head_cache import HeadCache
from splitcast.server.route_endpoints import ROUTE_PATH, build_route_endpoints
from splitcast.server.site_endpoints import LIVENESS_ENDPOINT
from splitcast.server.static_files import build_not_found_error, read_static_response
from splitcast.system.clocks import read_monotonic

ASSUMED_GZIP_RATIO = 20
MAX_LIVE_BODY_BYTES = 1 << 20  # a larger body has its own queue, so that the live feed never waits
BULK_TIMEOUT_FACTOR = 12
MAX_CONCURRENT_POSTS = 8  # on a replicated site, each waits for a round trip
MAX_CONCURRENT_MAIN_REQUESTS = 8  # of one extra server
DIAGNOSTIC_PATHS = (b"/v1/status", b"/metrics")

Response = bytes | LargeResponse | asyncio.Future[JobResult] | Retry | EventStream


class Router:
    """Answers the endpoints of this process, and queues the others for the worker.

    In an extra server, the backend passes those to the main server, whose router queues them again.
    """

    def __init__(
        self,
        backend: ServingBackend,
        counters: ApiCounters,
        job_timeout_s: float,
        verifier: TokenVerifier,
    ) -> None:
        self.counters = counters
        self.hold: asyncio.Future[None] | None = None  # done once changed tokens have been read
        self._hold_waiters: dict[asyncio.Future[None], asyncio.Task[None]] = {}  # by pending hold
        self._backend, self._timeout_s = backend, job_timeout_s
        self._queues = {
            "server": JobQueue("server", job_timeout_s),
            "main": JobQueue("main server", job_timeout_s, MAX_CONCURRENT_MAIN_REQUESTS),
            "query": JobQueue("query", job_timeout_s),
            "export": JobQueue("export", BULK_TIMEOUT_FACTOR * job_timeout_s),
            "ingest": JobQueue("ingest", job_timeout_s, MAX_CONCURRENT_POSTS),
            "bulk": JobQueue("bulk ingest", BULK_TIMEOUT_FACTOR * job_timeout_s),
        }
        self._queues["ingest"].link_queue(self._queues["bulk"])
        self.streams = StreamHub(backend, self._get_pending_hold, self._wait_for_hold)
        self.refusals, row_store = RefusalQueue(), RowStore()
        self._forecasts = ForecastService(backend, partial(self._verify_token, "read"), row_store)
        self.stalls = StallDetector(backend.has_replicas)
        self.head_cache = HeadCache(backend, self._forecasts, counters)
        self.endpoints: list[Endpoint] = []  # those of the OpenAPI document
        self._routes: dict[bytes, dict[bytes, Endpoint]] = {}  # by path and method
        self.file_endpoints = self._build_file_endpoints()
        self._add_routes(self.file_endpoints)
        self.add_endpoints([*self._forecasts.build_endpoints(), LIVENESS_ENDPOINT])
        self.add_endpoints(build_route_endpoints(backend, row_store))
        self.add_endpoints([build_metrics_endpoint(backend, row_store)])
        self._openapi_response = b""
        self.reload_configuration(verifier)

    def add_endpoints(self, endpoints: Sequence[Endpoint]) -> None:
        self.endpoints += endpoints
        self._add_routes(endpoints)

    def reload_configuration(self, verifier: TokenVerifier) -> None:
        self._verifier = verifier
        self._cors_origins = frozenset(self._backend.configuration.settings.cors_origins)
        self._forecasts.reload_manifest()
        self.head_cache.clear()
        self.streams.reload_configuration()

    def render_default_layout(self) -> None:
        self._forecasts.render_default_layout()

    def discard_jobs(self) -> None:
        for queue in self._queues.values():
            queue.discard_jobs()

    def get_response_headers(self, request: Request) -> bytes:
        origin = request.headers.get(b"origin")
        return b"" if origin is None else encode_cors_headers(self._cors_origins, origin)

    def answer_request(self, request: Request) -> Response:
        try:
            if request.method == b"OPTIONS":
                return encode_options_response(self._find_methods(request))
            # A request waits for one hold only, so constant changes cannot starve it.
            hold = request.hold = request.hold or self._get_pending_hold()
            if hold and not hold.done() and self._find_endpoint(request).permission:
                return Retry(self._wait_for_hold(hold))
            if hold and not hold.done() and request.path == b"/readyz":
                self._wait_for_hold(hold)  # it is ready until requests get 503
            if not self._backend.has_current_access() and self._find_endpoint(request).permission:
                if future := self._backend.wait_for_access():
                    return Retry(future)
                raise _build_access_error()
            self._authorize_request(request)
            is_held = request.path in DIAGNOSTIC_PATHS and self._backend.get_forecast() is None
            if is_held and (future := self._backend.wait_for_forecast()):  # the step is changing
                return Retry(future)
            if request.grant and not request.grant.take_request():
                return self._delay_refusal(encode_error_response(request.grant.build_rate_error()))
            if request.path == b"/v1/forecast" and not self._get_pending_hold():
                self.head_cache.add_request(request, self.get_response_headers(request))
                if self._get_pending_hold():  # its signal handler has missed the new head
                    self.head_cache.discard_responses()
            response = self.run_endpoint(request)
            if isinstance(response, Retry) and request.grant:
                request.grant.return_request()
            if isinstance(response, asyncio.Future) and request.path == b"/v1/readings":
                return asyncio.ensure_future(self._follow_post(response, request))
            return response
        except Exception as error:
            return encode_error_response(error)

    def run_endpoint(self, request: Request) -> Response:
        """Answer an authorized `request`, or raise its error."""
        if (endpoint := self._find_endpoint(request)).thread != "loop":
            return self._submit_job(endpoint, request)
        result = endpoint.handler(ServerCall(request))
        is_response = isinstance(result, (LargeResponse, Retry, EventStream))
        return cast(Response, result) if is_response else encode_result(result)

    def admit_body(self, request: Request) -> None:
        """Raise HttpError unless the request's head permits it to send a body."""
        try:
            self._authorize_request(request)
        except HttpError:
            if not self._get_pending_hold():  # otherwise the token may be a new one
                raise
        if self._find_endpoint(request).body is None:
            message = f"this {request.method.decode()} request must not have a body"
            raise HttpError(HTTPStatus.BAD_REQUEST, message)
        if _is_compressed(request) and (
            request.path != b"/v1/readings"
            or request.headers[b"content-encoding"].lower() not in (b"gzip", b"x-gzip")
        ):
            message = "the only supported Content-Encoding is gzip, for POST /v1/readings"
            raise HttpError(HTTPStatus.UNSUPPORTED_MEDIA_TYPE, message)

    def _add_routes(self, endpoints: Sequence[Endpoint]) -> None:
        for endpoint in endpoints:
            methods = self._routes.setdefault(endpoint.path.encode(), {})
            methods[endpoint.method.encode()] = endpoint
            if endpoint.method == "GET":
                methods[b"HEAD"] = endpoint

    def _get_pending_hold(self) -> asyncio.Future[None] | None:
        return self.hold if self.hold and not self.hold.done() else None

    def _wait_for_hold(self, hold: asyncio.Future[None]) -> asyncio.Future[None]:
        """Return a future that ends with `hold` or at the timeout of a job, and then raise 503."""
        if hold not in self._hold_waiters:
            self._hold_waiters[hold] = asyncio.create_task(_wait_for_future(hold, self._timeout_s))
            hold.add_done_callback(self._hold_waiters.pop)
        if (waiter := self._hold_waiters[hold]).done():
            message = (
                "a file in the site's directory has changed, and the tokens have not been read "
                "again yet, because the disk stalls or the site is overloaded; repeat the request"
            )
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
        return waiter

    def _delay_refusal(self, response: bytes) -> asyncio.Future[JobResult]:
        future: asyncio.Future[JobResult] = asyncio.get_running_loop().create_future()
        self.refusals.add_callback(partial(future.set_result, response))
        return future

    def _find_methods(self, request: Request) -> dict[bytes, Endpoint]:
        path = b"/" if request.path.startswith(b"/dashboard/") else request.path
        path = ROUTE_PATH.encode() if path.startswith(b"/v1/routes/") else path
        if (methods := self._routes.get(path)) is None:
            raise build_not_found_error(request.path)
        return methods

    def _find_endpoint(self, request: Request) -> Endpoint:
        methods = self._find_methods(request)
        if (endpoint := methods.get(request.method)) is None:
            allowed = b", ".join(methods)
            message = f"the method {request.method.decode()} is not allowed; use {allowed.decode()}"
            raise HttpError(HTTPStatus.METHOD_NOT_ALLOWED, message, b"Allow: %b\r\n" % allowed)
        return endpoint

    def _authorize_request(self, request: Request) -> None:
        if (permission := self._find_endpoint(request).permission) is not None:
            request.grant = self._verify_token(permission, request)

    def _verify_token(self, permission: Permission, request: Request) -> Grant:
        header = request.headers.get(b"authorization", b"")
        try:
            return self._verifier.verify_header(header, permission)
        except HttpError:
            if header and not self._backend.has_current_access():  # the token may be a new one
                raise _build_access_error() from None
            raise

    def _submit_job(self, endpoint: Endpoint, request: Request) -> asyncio.Future[JobResult]:
        start_job = cast(StartJob, partial(self._backend.forward_request, request))
        if endpoint.thread == "server":
            start_job = cast(StartJob, partial(endpoint.handler, ServerCall(request)))
        request.raw_bytes = b""
        ratio = ASSUMED_GZIP_RATIO if _is_compressed(request) else 1  # only the worker decompresses
        request.is_bulk |= ratio * len(request.body or b"") > MAX_LIVE_BODY_BYTES
        is_export = request.path == b"/v1/archive" and b"format=csv" in request.query.split(b"&")
        name = "export" if is_export else "bulk" if request.is_bulk else endpoint.thread
        client = request.headers.get(b"authorization") if request.grant else None
        now = read_monotonic()
        request.queue_time = request.queue_time or now
        elapsed_s = now - request.queue_time
        byte_count = request.get_memory_bytes()
        return self._queues[name].submit_job(start_job, byte_count, client, elapsed_s)

    async def _follow_post(self, job: asyncio.Future[JobResult], request: Request) -> JobResult:
        """Only the worker can tell that a small post writes too much for the live timeout."""
        if (result := await job) != BULK_RESULT:
            return result
        request.is_bulk = True
        try:
            job = self._submit_job(self._find_endpoint(request), request)
        except HttpError as error:
            return encode_error_response(error)
        return await job

    def _build_file_endpoints(self) -> list[Endpoint]:
        readers = {"/": read_static_response, "/openapi.json": self._get_openapi_document}
        return [
            Endpoint(
                path=path,
                permission=None,
                handler=partial(_start_reading, read_response),
                thread="server",
                summary="",
            )
            for path, read_response in readers.items()
        ]

    def _get_openapi_document(self, path: bytes) -> bytes:
        if not self._openapi_response:
            document = build_openapi_document(self.endpoints)
            self._openapi_response = encode_response(msgspec.json.encode(document))
        return self._openapi_response


def _build_access_error() -> HttpError:
    message = (
        "no majority of the site's replicas is reachable, so this one's tokens may be outdated; "
        "use another replica, and run `splitcast site doctor` on this one's machine"
    )
    return HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)


async def _wait_for_future(future: asyncio.Future[None], timeout_s: float) -> None:
    await asyncio.wait([future], timeout=timeout_s)


def _is_compressed(request: Request) -> bool:
    return request.headers.get(b"content-encoding", b"identity").lower() != b"identity"


def _start_reading(
    read_response: Callable[[bytes], bytes], call: ServerCall
) -> asyncio.Future[bytes]:
    return asyncio.get_running_loop().run_in_executor(None, read_response, call.request.path)
