"""Where a region's signed files are, and the HTTP requests for them.

The requests use the proxy that `http_proxy` or `https_proxy` names, and follow no redirect.
"""

import hashlib
import http.client
import io
import socket
import ssl
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from functools import cache, partial
from typing import Any, TypeVar
from urllib.parse import urlsplit

from splitcast.errors import InputError, SplitcastError
from splitcast.system.proxies import is_proxy_bypassed

SITES_DIRECTORY = "sites"
RELAY_MEMBERS_FILE = "relay-members.json"
SOCKET_TIMEOUT_S = 15.0
POST_TIMEOUT_S = 100.0  # the registrar answers once it has published
DOWNLOAD_TIMEOUT_S = 90.0  # for the whole response; with the poll interval, under 2 minutes
MAX_FILE_BYTES = 64 << 20
CHUNK_BYTES = 1 << 16
MAX_MESSAGE_BYTES = 1000

Result = TypeVar("Result")


class DownloadError(SplitcastError):
    """A server did not answer, or answered with the HTTP status `status`."""

    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.status = status


class _DeadlineReader(io.RawIOBase):
    """A socket's own timeout starts again with each byte, so a server could extend it forever."""

    def __init__(self, connection: socket.socket, deadline: float) -> None:
        self._connection, self._deadline = connection, deadline
        self._file = connection.makefile("rb", buffering=0)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int | None:
        if (remaining_s := self._deadline - time.monotonic()) <= 0:
            raise TimeoutError("timed out")
        self._connection.settimeout(min(remaining_s, self._connection.gettimeout() or remaining_s))
        return self._file.readinto(buffer)

    def close(self) -> None:
        self._file.close()
        super().close()


class _DeadlineResponse(http.client.HTTPResponse):
    def __init__(self, connection: socket.socket, *args: Any, deadline: float, **kwargs: Any):
        super().__init__(connection, *args, **kwargs)
        self.fp.close()
        self.fp = io.BufferedReader(_DeadlineReader(connection, deadline))


class _DeadlineHandler(urllib.request.AbstractHTTPHandler):
    """Opens http and https URLs. Reading a response fails after `timeout_s` in total."""

    http_request = https_request = urllib.request.AbstractHTTPHandler.do_request_

    def __init__(self, timeout_s: float) -> None:
        super().__init__()
        self._response_class: Any = partial(
            _DeadlineResponse, deadline=time.monotonic() + timeout_s
        )

    def http_open(self, request: urllib.request.Request) -> http.client.HTTPResponse:
        return self.do_open(partial(self._create_connection, http.client.HTTPConnection), request)

    def https_open(self, request: urllib.request.Request) -> http.client.HTTPResponse:
        connection_class = partial(http.client.HTTPSConnection, context=_get_tls_context())
        return self.do_open(partial(self._create_connection, connection_class), request)

    def _create_connection(
        self, connection_class: Callable[..., http.client.HTTPConnection], *args: Any, **kwargs: Any
    ) -> http.client.HTTPConnection:
        connection = connection_class(*args, **kwargs)
        connection.response_class = self._response_class
        return connection


def get_site_file_name(site_id: str) -> str:
    """The name is a digest, since ids may differ only in case or need escaping in a URL."""
    return f"{SITES_DIRECTORY}/{hashlib.sha256(site_id.encode()).hexdigest()[:32]}.json"


def is_url(text: str) -> bool:
    return text.lower().startswith(("http://", "https://"))


def normalize_url(url: str) -> str:
    """Return the URL of a directory without its final slash, or raise InputError."""
    try:
        parts = urlsplit(url)
        is_valid = is_url(url) and parts.hostname and parts.port != 0
    except ValueError:
        is_valid = False
    if not is_valid or not (url.isascii() and url.isprintable()) or set(url) & set(" ?#@"):
        raise InputError(f"{url!r} is not a URL such as https://example.org/region")
    return url.rstrip("/")


@contextmanager
def open_url(
    url: str, headers: dict[str, str] | None = None, body: bytes | None = None
) -> Iterator[http.client.HTTPResponse]:
    """GET `url`, or POST `body`. Raise DownloadError unless the status is 200 or 304."""
    opener = urllib.request.OpenerDirector()
    opener.add_handler(_DeadlineHandler(DOWNLOAD_TIMEOUT_S if body is None else POST_TIMEOUT_S))
    opener.add_handler(urllib.request.UnknownHandler())
    request = urllib.request.Request(url, body, {"Cache-Control": "max-age=0"} | (headers or {}))
    try:
        parts = urlsplit(url)
        port = parts.port or (443 if parts.scheme == "https" else 80)
        if not is_proxy_bypassed(parts.hostname or "", port):
            opener.add_handler(urllib.request.ProxyHandler())
        timeout_s = SOCKET_TIMEOUT_S if body is None else POST_TIMEOUT_S
        with opener.open(request, timeout=timeout_s) as response:
            if response.status not in (200, 304):
                cause = _describe_refusal(response)
                raise DownloadError(f"{url} answers {response.status}: {cause}", response.status)
            yield response
    except (OSError, ValueError, http.client.HTTPException) as error:
        raise DownloadError(f"cannot fetch {url}: {getattr(error, 'reason', error)}") from error


def iterate_chunks(response: http.client.HTTPResponse) -> Iterator[bytes]:
    """Call it inside `open_url`, which reports its errors."""
    byte_count = 0
    while chunk := response.read1(CHUNK_BYTES):
        if (byte_count := byte_count + len(chunk)) > MAX_FILE_BYTES:
            raise OSError(f"the file has over {MAX_FILE_BYTES >> 20} MiB")
        yield chunk


def download_file(url: str) -> bytes:
    with open_url(url) as response:
        return b"".join(iterate_chunks(response))


def start_download(download: Callable[[], Result]) -> Future[Result]:
    """Call `download` on a daemon thread, so that a slow mirror delays no other and no exit."""
    future: Future[Result] = Future()

    def run_download() -> None:
        try:
            future.set_result(download())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_download, name="download", daemon=True).start()
    return future


@cache  # loading the system's authorities takes longer than a poll
def _get_tls_context() -> ssl.SSLContext:
    return ssl.create_default_context()


def _describe_refusal(response: http.client.HTTPResponse) -> str:
    text = response.reason
    if location := response.headers["Location"]:
        text = f"a redirect to {location}; use the final URL"
    elif response.headers.get_content_type() == "text/plain":
        text = response.read1(MAX_MESSAGE_BYTES).decode(errors="replace")
    return "".join(filter(str.isprintable, text[:MAX_MESSAGE_BYTES]))
