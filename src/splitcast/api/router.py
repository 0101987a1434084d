"""Routes a request to its endpoint, authorizes it, and runs the handler on the right thread."""

import asyncio
from functools import partial
from http import HTTPStatus
from importlib import import_module

import msgspec

from splitcast.api.authentication import Grant, Permission, TokenVerifier
from splitcast.api.backend import SiteBackend
from splitcast.api.cors import encode_cors_headers, encode_options_response
from splitcast.api.endpoint import Call, Endpoint, Retry
from splitcast.api.forecast_endpoint import ForecastService
from splitcast.api.forecast_stream import EventStream, StreamHub
from splitcast.api.head_cache import HeadCache
from splitcast.api.limits import ApiCounters
from splitcast.api.openapi import build_openapi_document
from splitcast.api.request_parser import Request
from splitcast.api.responses import (
    HttpError,
    encode_error_response,
    encode_response,
)
from splitcast.api.static_files import build_not_found_error, read_static_response
from splitcast.api.worker import BackgroundWorker

# Each module of this package that is listed here defines ENDPOINTS.
ENDPOINT_MODULES = (
    "annotation_endpoints",
    "archive_endpoints",
    "detector_endpoints",
    "readings_endpoint",
    "site_endpoints",
)
MAX_LIVE_BODY_BYTES = 1 << 20  # a larger body has its own thread, so that the live feed never waits
BULK_TIMEOUT_FACTOR = 12
RATE_ERROR_DELAY_S = 0.25  # a 429 costs as much as a forecast, so a prompt one would limit nothing

Response = bytes | asyncio.Future[bytes] | Retry | EventStream


class Router:
    def __init__(self, backend: SiteBackend, counters: ApiCounters, job_timeout_s: float) -> None:
        self.counters = counters
        self._backend = backend
        self._ingest_worker = BackgroundWorker("ingest", job_timeout_s)
        self._bulk_worker = BackgroundWorker("bulk ingest", BULK_TIMEOUT_FACTOR * job_timeout_s)
        self._query_worker = BackgroundWorker("query", job_timeout_s)
        self.streams = StreamHub(backend)
        self._forecasts = ForecastService(backend, partial(self._verify_token, "read"))
        self.head_cache = HeadCache(backend, self._forecasts, counters)
        self.endpoints = self._forecasts.build_endpoints()
        for name in ENDPOINT_MODULES:
            self.endpoints += import_module(f"splitcast.api.{name}").ENDPOINTS
        self._routes: dict[bytes, dict[bytes, Endpoint]] = {}  # by path and method
        for endpoint in (*self.endpoints, *self._build_file_endpoints()):
            methods = self._routes.setdefault(endpoint.path.encode(), {})
            methods[endpoint.method.encode()] = endpoint
            if endpoint.method == "GET":
                methods[b"HEAD"] = endpoint
        self._openapi_response = b""
        self.reload_configuration()

    def reload_configuration(self) -> None:
        settings = self._backend.configuration.settings
        self._verifier = TokenVerifier(
            settings.read_tokens,
            settings.write_tokens,
            settings.operator_tokens,
            settings.named_tokens,
        )
        self._cors_origins = frozenset(settings.cors_origins)
        self._forecasts.reload_manifest()
        self.head_cache.clear()

    def stop_workers(self) -> None:
        self._ingest_worker.stop()
        self._bulk_worker.stop()
        self._query_worker.stop()

    def get_response_headers(self, request: Request) -> bytes:
        origin = request.headers.get(b"origin")
        return b"" if origin is None else encode_cors_headers(self._cors_origins, origin)

    def answer_request(self, request: Request) -> Response:
        try:
            if request.method == b"OPTIONS":
                return encode_options_response(self._find_methods(request))
            endpoint = self._authorize_request(request)
            if request.grant and not request.grant.take_request():
                return _delay_response(encode_error_response(request.grant.build_rate_error()))
            if request.path == b"/v1/forecast":
                self.head_cache.add_request(request, self.get_response_headers(request))
            call = Call(request, self._backend, self.counters)
            if endpoint.thread == "loop":
                result = endpoint.handler(call)
                return result if isinstance(result, Retry | EventStream) else _encode_result(result)
            if endpoint.thread == "query":
                worker, job = self._query_worker, partial(_run_handler, endpoint, call)
            elif len(request.body or b"") > MAX_LIVE_BODY_BYTES:
                worker, job = self._bulk_worker, partial(_run_handler, endpoint, call)
            else:
                worker = self._ingest_worker
                job = partial(self._run_ingest_handler, endpoint, call)
            return worker.submit_job(job, request.get_memory_bytes())
        except Exception as error:
            return encode_error_response(error)

    def admit_body(self, request: Request) -> None:
        """Raise HttpError unless the request's head permits it to send a body."""
        if self._authorize_request(request).body is None:
            message = f"this {request.method.decode()} request must not have a body"
            raise HttpError(HTTPStatus.BAD_REQUEST, message)
        if request.headers.get(b"content-encoding", b"identity").lower() != b"identity":
            message = "Content-Encoding is not supported; send the body uncompressed"
            raise HttpError(HTTPStatus.UNSUPPORTED_MEDIA_TYPE, message)

    def _find_methods(self, request: Request) -> dict[bytes, Endpoint]:
        path = b"/" if request.path.startswith(b"/dashboard/") else request.path
        if (methods := self._routes.get(path)) is None:
            raise build_not_found_error(request.path)
        return methods

    def _authorize_request(self, request: Request) -> Endpoint:
        methods = self._find_methods(request)
        if (endpoint := methods.get(request.method)) is None:
            allowed = b", ".join(methods)
            message = f"the method {request.method.decode()} is not allowed; use {allowed.decode()}"
            raise HttpError(HTTPStatus.METHOD_NOT_ALLOWED, message, b"Allow: %b\r\n" % allowed)
        if endpoint.permission is not None:
            request.grant = self._verify_token(endpoint.permission, request)
        return endpoint

    def _verify_token(self, permission: Permission, request: Request) -> Grant:
        return self._verifier.verify_header(request.headers.get(b"authorization", b""), permission)

    def _run_ingest_handler(self, endpoint: Endpoint, call: Call) -> bytes:
        self._backend.defer_ingest()
        return _run_handler(endpoint, call)

    def _build_file_endpoints(self) -> list[Endpoint]:
        handlers = {"/": _get_static_file, "/openapi.json": self._get_openapi_document}
        return [
            Endpoint(path=path, permission=None, handler=handler, thread="query", summary="")
            for path, handler in handlers.items()
        ]

    def _get_openapi_document(self, call: Call) -> bytes:
        if not self._openapi_response:
            document = build_openapi_document(self.endpoints)
            self._openapi_response = encode_response(msgspec.json.encode(document))
        return self._openapi_response


def _get_static_file(call: Call) -> bytes:
    return read_static_response(call.request.path)


def _run_handler(endpoint: Endpoint, call: Call) -> bytes:
    return _encode_result(endpoint.handler(call))


def _encode_result(result: object) -> bytes:
    return result if isinstance(result, bytes) else encode_response(msgspec.json.encode(result))


def _delay_response(response: bytes) -> asyncio.Future[bytes]:
    return asyncio.create_task(asyncio.sleep(RATE_ERROR_DELAY_S, response))
