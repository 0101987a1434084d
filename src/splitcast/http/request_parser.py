"""Incremental HTTP/1.1 request parsing with size limits. No I/O.

llhttp enforces no size limit, and httptools concatenates the fragments of a header before it
reports them. The head limit therefore counts the bytes fed to the parser, not its callbacks.
"""

import asyncio
import re
from collections.abc import Callable
from http import HTTPStatus
from typing import NamedTuple

import httptools

from splitcast.http.authentication import Grant
from splitcast.http.request_body import RequestBody
from splitcast.http.responses import HttpError
from splitcast.system.clocks import read_monotonic

MAX_HEAD_BYTES = 64 * 1024
MAX_BODY_BYTES = 8 * 1024 * 1024
MAX_FEED_BYTES = 4096  # bounds the requests parsed ahead, since httptools cannot pause
REQUEST_OVERHEAD_BYTES = 512  # memory of a parsed request without its variable-length fields

_RETAINED_HEADERS = frozenset(
    b"authorization connection content-encoding content-length content-type expect "
    b"host idempotency-key if-match if-none-match origin transfer-encoding upgrade".split()
)
_SINGLETON_HEADERS = frozenset(b"authorization content-type host".split())
_HOST_PATTERN = re.compile(rb"(\[[\w:.%~-]+\]|[\w.~%!$&'()*+,;=-]*)(:\d*)?")  # RFC 3986, 3.2.2


class WaitingClient(NamedTuple):
    descriptor: int  # of its socket
    wait_start_time: float  # since when it has awaited the response


class Request:
    __slots__ = (
        "arrival_time",
        "attempt_count",
        "body",
        "get_client",
        "grant",
        "has_waited",
        "headers",
        "hold",
        "is_abandoned",
        "is_bulk",
        "job_id",
        "keep_alive",
        "method",
        "path",
        "query",
        "queue_time",
        "raw_bytes",
        "rendering",
        "target",
    )

    method: bytes
    path: bytes
    query: bytes  # percent-encoded
    keep_alive: bool

    def __init__(self) -> None:
        self.arrival_time = read_monotonic()  # of its first byte, so a long body is not overtaken
        self.target = b""
        self.headers: dict[bytes, bytes] = {}  # lower-case names in _RETAINED_HEADERS
        self.body: RequestBody | None = None  # None if the head announces no body
        self.raw_bytes = b""  # set if one feed_data call held exactly this request
        self.grant: Grant | None = None  # set once its token is verified
        self.has_waited = False  # its client may have turned to another replica
        self.attempt_count = 0  # computations of its response from a forecast
        self.is_bulk = False  # it is a post that has the timeout of large ones
        self.job_id = 0  # by which a replica's worker refers to it
        self.queue_time: float | None = None  # at which it entered its first job queue
        # These are not sent to another process. Only a request for a change has a client.
        self.hold: asyncio.Future[None] | None = None  # the reload of the tokens that it awaits
        self.rendering: asyncio.Future[bool] | None = None  # of the forecast that it has awaited
        self.is_abandoned: Callable[[], bool] = bool
        self.get_client: Callable[[], WaitingClient | None] | None = None

    def __getstate__(self) -> tuple[None, dict[str, object]]:
        local_names = "hold", "rendering", "is_abandoned", "get_client"
        names = (name for name in self.__slots__ if name not in local_names)
        return None, {name: getattr(self, name) for name in names}

    def get_memory_bytes(self) -> int:
        header_bytes = sum(map(len, self.headers.values()))
        return REQUEST_OVERHEAD_BYTES + 2 * len(self.target) + header_bytes + len(self.body or b"")


class RequestParser:
    """Appends complete requests to `requests`. The on_* methods are httptools callbacks.

    admit_body is called before any byte of a body is buffered, and may raise HttpError.
    """

    __slots__ = (
        "_admit_body",
        "_head_bytes",
        "_parser",
        "_request",
        "expects_continue",
        "is_idle",
        "requests",
    )

    _request: Request

    def __init__(self, admit_body: Callable[[Request], None]) -> None:
        self.requests: list[Request] = []
        self.is_idle = True  # False while a request is partially received
        self.expects_continue = False  # the partial request's client waits before its body
        self._admit_body = admit_body
        self._head_bytes = 0  # fed since the last body fragment or complete request
        self._parser = httptools.HttpRequestParser(self)

    def get_feed_limit(self) -> int:
        """Return the size of the next input. Only a single byte may cross MAX_HEAD_BYTES."""
        return max(min(MAX_FEED_BYTES, MAX_HEAD_BYTES - self._head_bytes), 1)

    def feed_data(self, data: bytes) -> None:
        """Parse at most `get_feed_limit` bytes. After an HttpError the parser is unusable."""
        was_empty = self.is_idle and not self.requests
        self._head_bytes += len(data)
        remaining = data
        while remaining:
            try:
                self._parser.feed_data(remaining)
                break
            except httptools.HttpParserUpgrade as upgrade:
                remaining = self._decline_upgrade() + remaining[upgrade.args[0] :]
            except httptools.HttpParserError as error:
                cause = error.__context__
                if isinstance(cause, HttpError):
                    raise cause from None
                raise HttpError(
                    HTTPStatus.BAD_REQUEST, f"malformed HTTP request: {error}"
                ) from None
        _check_head_size(self._head_bytes)
        if was_empty and self.is_idle and len(self.requests) == 1:
            self.requests[0].raw_bytes = data

    def get_partial_request(self) -> Request:
        """Return the method and headers that are known of the request that is being received."""
        request = Request() if self.is_idle else self._request
        request.method = self._parser.get_method() if request.target else b""
        return request

    def get_memory_bytes(self) -> int:
        partial_bytes = 0 if self.is_idle else self._head_bytes + self._request.get_memory_bytes()
        return partial_bytes + sum(request.get_memory_bytes() for request in self.requests)

    def close(self) -> None:
        """Break the reference cycle with httptools, so that buffers are freed immediately."""
        del self._parser

    def on_message_begin(self) -> None:
        self._request = Request()
        self.is_idle = False

    def on_url(self, fragment: bytes) -> None:
        self._request.target += fragment

    def on_header(self, name: bytes, value: bytes) -> None:
        name = name.lower()
        if name in _RETAINED_HEADERS and self._request.body is None:  # trailers are ignored
            headers, value = self._request.headers, value.rstrip()  # llhttp strips only the start
            if name in headers:
                if name in _SINGLETON_HEADERS:
                    raise HttpError(HTTPStatus.BAD_REQUEST, f"more than one {name.decode()} header")
                value = b"%b, %b" % (headers[name], value)
            headers[name] = value

    def on_headers_complete(self) -> None:
        request, parser = self._request, self._parser
        headers = request.headers
        request.method = parser.get_method()
        request.keep_alive = parser.should_keep_alive() and parser.get_http_version() == "1.1"
        # parse_url has 16-bit lengths, and some httptools versions silently truncate to them.
        _check_head_size(max(len(request.method) + len(request.target), self._head_bytes))
        try:
            url = httptools.parse_url(request.target)
        except httptools.HttpParserInvalidURLError:
            raise HttpError(HTTPStatus.BAD_REQUEST, "the request target is not a URL") from None
        request.path, request.query = url.path or b"/", url.query or b""
        _check_head_fields(headers, parser.get_http_version())
        if b"content-length" in headers or b"transfer-encoding" in headers:
            self._begin_body(request)

    def on_body(self, fragment: bytes) -> None:
        body = self._request.body
        assert body is not None
        _check_body_size(len(body) + len(fragment))
        body.append_bytes(fragment)
        self._head_bytes = 0

    def on_message_complete(self) -> None:
        if not self._parser.should_upgrade():
            self.requests.append(self._request)
            del self._request
            self.is_idle, self.expects_continue = True, False
            self._head_bytes = 0

    def _begin_body(self, request: Request) -> None:
        # llhttp has validated the digits, but permits more leading zeros than int() does.
        content_length = int(request.headers.get(b"content-length", b"0")[-20:])
        has_body = content_length > 0 or b"transfer-encoding" in request.headers
        if has_body and not self._parser.should_upgrade():
            _check_body_size(content_length)
            self._admit_body(request)
            request.body = RequestBody()
            if request.headers.get(b"expect", b"").lower() == b"100-continue":
                self.expects_continue = self._parser.get_http_version() == "1.1"

    def _decline_upgrade(self) -> bytes:
        """Reset the parser, and return the current head without its Upgrade header.

        httptools skips the body of such a request, and some clients offer h2c by default.
        """
        request = self._request
        if request.headers.pop(b"upgrade", None) is None:
            raise HttpError(HTTPStatus.BAD_REQUEST, "the method CONNECT is not supported")
        version = self._parser.get_http_version().encode()
        headers = b"".join(b"%b: %b\r\n" % header for header in request.headers.items())
        self._parser = httptools.HttpRequestParser(self)
        return b"%b %b HTTP/%b\r\n%b\r\n" % (request.method, request.target, version, headers)


def _check_head_fields(headers: dict[bytes, bytes], version: str) -> None:
    """Apply sections 2.3, 3.2 and 6.1 of RFC 9112, which llhttp leaves to its caller."""
    if version not in ("1.0", "1.1"):
        message = f"HTTP/{version} is not supported; use HTTP/1.1"
        raise HttpError(HTTPStatus.HTTP_VERSION_NOT_SUPPORTED, message)
    if b"host" not in headers and version == "1.1":
        raise HttpError(HTTPStatus.BAD_REQUEST, "an HTTP/1.1 request requires a Host header")
    if not _HOST_PATTERN.fullmatch(headers.get(b"host", b"")):
        raise HttpError(HTTPStatus.BAD_REQUEST, "the Host header is not of the form HOST[:PORT]")
    if b"transfer-encoding" in headers:
        codings = headers[b"transfer-encoding"].lower().replace(b",", b" ").split()
        if version == "1.0" or codings[-1:] != [b"chunked"]:
            message = "Transfer-Encoding requires HTTP/1.1, and its last coding must be chunked"
            raise HttpError(HTTPStatus.BAD_REQUEST, message)
        if len(codings) > 1:
            message = "the only supported Transfer-Encoding is chunked; send the body uncompressed"
            raise HttpError(HTTPStatus.NOT_IMPLEMENTED, message)


def _check_head_size(byte_count: int) -> None:
    if byte_count > MAX_HEAD_BYTES:
        raise HttpError(
            HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
            f"the request line and headers exceed {MAX_HEAD_BYTES} bytes",
        )


def _check_body_size(byte_count: int) -> None:
    if byte_count > MAX_BODY_BYTES:
        raise HttpError(
            HTTPStatus.REQUEST_ENTITY_TOO_LARGE,
            f"the request body exceeds {MAX_BODY_BYTES} bytes; "
            "split it, or load the file with 'splitcast site import'",
        )
