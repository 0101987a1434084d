"""Downloads one document, and follows redirects without passing a credential to another origin."""

import math
import ssl
import tempfile
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import ExitStack, aclosing, asynccontextmanager, suppress
from email.utils import parsedate_to_datetime
from http import HTTPStatus
from typing import IO, NamedTuple

import httpx

from splitcast.sources.credentials import Credentials
from splitcast.sources.documents import DocumentReader
from splitcast.sources.link_header import find_next_link
from splitcast.sources.polls import SourceError
from splitcast.system.proxies import find_proxy_url

MAX_REDIRECT_COUNT = 10
MAX_MEMORY_BYTES = 1 << 18  # of a page; a larger one is buffered in TMPDIR
MAX_RETRY_AFTER_S = 86_400
# Without Cache-Control, a caching proxy may answer for an hour with a document that has changed.
PUBLIC_HEADERS = {
    "Accept-Encoding": "gzip",
    "Cache-Control": "max-age=0",
    "User-Agent": "splitcast",
}
VALIDATOR_HEADERS = {"ETag": "If-None-Match", "Last-Modified": "If-Modified-Since"}
UNRELATED_STATUSES = (
    HTTPStatus.UNAUTHORIZED,
    HTTPStatus.TOO_MANY_REQUESTS,
)
BODY_PRESERVING_STATUSES = (307, 308)
COMPLETE_STATUSES = (200, 203)  # a proxy may send the second
DEFAULT_PORTS = {"http": 80, "https": 443}


class Request(NamedTuple):
    url: httpx.URL
    headers: Mapping[str, str]  # only for the client's home origin
    body: bytes | None  # of a POST
    name: str  # of the document, for errors


class Validators(NamedTuple):
    """The headers of a conditional request. They apply only to the resource at `url`."""

    url: httpx.URL
    headers: dict[str, str]


class Download(NamedTuple):
    content: IO[bytes]  # decompressed
    size: int
    response: httpx.Response
    is_framed: bool  # otherwise a lost connection may have cut it after any line

    def get_validators(self) -> Validators | None:
        headers = self.response.headers
        # Last-Modified cannot show a second change within the second of the reply.
        is_recent = headers.get("Last-Modified") == headers.get("Date")
        conditions = {
            condition: headers[name]
            for name, condition in VALIDATOR_HEADERS.items()
            if name in headers and headers[name].isascii() and (name == "ETag" or not is_recent)
        }
        return Validators(self.response.url, conditions) if conditions and self.is_framed else None

    def get_header_time(self, name: str) -> float:
        """Return the Unix time of the header `name`, or 0."""
        with suppress(ValueError, OverflowError):
            return parsedate_to_datetime(self.response.headers.get(name, "")).timestamp()
        return 0

    def find_next_link(self) -> str:
        return find_next_link(self.response.headers.get("Link", ""))


class HttpClient:
    """The requests of one poll. Only those to the origin of `home_url` have credentials.

    An origin is a scheme, a host and a port.
    """

    def __init__(
        self, home_url: httpx.URL, credentials: Credentials, reader: DocumentReader
    ) -> None:
        self._home_url, self._credentials, self._reader = home_url, credentials, reader
        # By whether they have the credentials, by scheme and by proxy
        self._clients: dict[tuple[bool, str, str | None], httpx.AsyncClient] = {}

    async def aclose(self) -> None:
        for client in self._clients.values():
            await client.aclose()

    async def download_document(
        self, request: Request, validators: Validators | None, files: ExitStack
    ) -> Download | None:
        """Return None if the document still matches `validators`. `files` closes the download."""
        for _ in range(MAX_REDIRECT_COUNT):
            conditions = validators.headers if validators and validators.url == request.url else {}
            async with self._open_response(request, conditions) as response:
                status = response.status_code
                is_unchanged = status == HTTPStatus.NOT_MODIFIED and conditions
                if is_unchanged and find_next_link(response.headers.get("Link", "")):
                    validators = None  # the document has become the first of several pages
                    continue
                if is_unchanged or status == HTTPStatus.NO_CONTENT:
                    return None
                if status in COMPLETE_STATUSES or _is_page_range(response):
                    return await self._read_response(response, request.name, files)
                if not response.has_redirect_location:
                    raise _build_status_error(response, request.name)
                body = request.body if status in BODY_PRESERVING_STATUSES else None
                url = self.resolve_link(request.url, response.headers["Location"], body)
                request = request._replace(url=url, body=body)
        message = f"{request.name} has over {MAX_REDIRECT_COUNT} redirects"
        raise SourceError("source_refused", message)

    def resolve_link(self, base_url: httpx.URL, link: str, body: bytes | None) -> httpx.URL:
        """Return the URL of a redirect or a next page, unless that would disclose a secret."""
        try:
            url = base_url.join(link)
        except (httpx.InvalidURL, ValueError):
            raise SourceError("source_malformed", "it links to an invalid URL") from None
        if base_url.scheme == "https" and url.scheme != "https":
            raise SourceError("source_refused", "it links from HTTPS to another scheme")
        text = str(url) + (body or b"").decode()
        if not self._is_home(url) and self._credentials.contains_secret(text):
            raise SourceError(
                "source_refused", "it links to another host or port, which would get a secret"
            )
        return url

    def _is_home(self, url: httpx.URL) -> bool:
        home = self._home_url
        is_upgrade = (url.scheme, url.port, home.port) == ("https", None, None)
        return url.host == home.host and (
            is_upgrade or (url.scheme, url.port) == (home.scheme, home.port)
        )

    def _get_client(self, url: httpx.URL) -> httpx.AsyncClient:
        is_home, port = self._is_home(url), url.port or DEFAULT_PORTS.get(url.scheme, 0)
        key = is_home, url.scheme, (proxy := find_proxy_url(url.scheme, url.host, port))
        if key not in self._clients:
            if url.scheme == "http":  # loading the system's certificates takes most of a small poll
                context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            else:  # the certificate of an MQTT source is for its broker
                has_certificate = is_home and not self._reader.settings.mqtt
                context = self._credentials.create_tls_context(has_certificate)
            try:
                self._clients[key] = httpx.AsyncClient(
                    headers=PUBLIC_HEADERS,
                    verify=context,
                    timeout=None,  # the caller limits the whole poll
                    proxy=proxy,
                    trust_env=False,
                )
            except (ValueError, ImportError, httpx.InvalidURL):
                message = f"{url.scheme}_proxy or all_proxy is not the URL of an HTTP proxy"
                raise SourceError("source_failed", message) from None
        return self._clients[key]

    @asynccontextmanager
    async def _open_response(
        self, source_request: Request, conditions: Mapping[str, str]
    ) -> AsyncIterator[httpx.Response]:
        """The text of most of httpx's errors may quote a header or the reply, so it is dropped."""
        url, home_headers, body, name = source_request
        client, response = self._get_client(url), None
        try:
            headers = httpx.Headers(home_headers if self._is_home(url) else {}, encoding="utf-8")
            headers.update(conditions)
            method = "GET" if body is None else "POST"
            request = client.build_request(method, url, content=body, headers=headers)
            async with aclosing(response := await client.send(request, stream=True)):
                yield response
        except (httpx.ConnectError, ssl.SSLError) as error:
            message = f"cannot connect to {url.host!r:.100}: {error or 'the connection was closed'}"
            raise SourceError(
                "source_unreachable", self._credentials.redact_text(message)
            ) from None
        except (httpx.HTTPError, httpx.InvalidURL) as error:
            if response is None:
                message = f"{name} is absent or is not HTTP ({type(error).__name__})"
                raise SourceError("source_unreachable", message) from None
            raise SourceError("source_truncated", f"{name} ended before its end") from None

    async def _read_response(
        self, response: httpx.Response, name: str, files: ExitStack
    ) -> Download:
        file = files.enter_context(tempfile.SpooledTemporaryFile(MAX_MEMORY_BYTES))  # noqa: SIM115
        headers, last_content = response.headers, b""
        if (length := headers.get("Content-Length", "")).isdecimal():
            self._reader.check_size(int(length), name)
        async for content in response.aiter_raw():
            file.write(last_content := content)
            self._reader.check_size(file.tell(), name)
        document, size = self._reader.open_document(file, name)
        # Without framing, a table that was cut within a number would look complete.
        is_framed = length or "Transfer-Encoding" in headers or document is not file
        if not (is_framed or last_content.endswith((b"\n", b"\r")) or _is_self_delimiting(file)):
            raise SourceError("source_truncated", f"{name} has no length, and ends within a line")
        return Download(document, size, response, bool(is_framed))


def _is_page_range(response: httpx.Response) -> bool:
    """Return whether it is the reply to a Range header that counts records, and not bytes."""
    unit = response.request.headers.get("Range", "bytes").lower()
    return response.status_code == HTTPStatus.PARTIAL_CONTENT and not unit.startswith("bytes")


def _is_self_delimiting(file: IO[bytes]) -> bool:
    """Return whether the document is XML, JSON or a ZIP archive, whose parser notices its end."""
    head = file.read(64).lstrip(b"\xef\xbb\xbf \t\r\n")
    file.seek(0)
    return head.startswith((b"<", b"{", b"[", b"PK"))


def _build_status_error(response: httpx.Response, name: str) -> SourceError:
    status, text = response.status_code, response.headers.get("Retry-After", "").strip()
    is_temporary = response.is_server_error
    message = f"{name} has the HTTP status {status} {httpx.codes.get_reason_phrase(status)}"
    error = SourceError("source_unreachable" if is_temporary else "source_refused", message.strip())
    error.is_unrelated_to_request = status in UNRELATED_STATUSES
    with suppress(ValueError, OverflowError):
        is_number = text.isdecimal()
        delay_s = int(text) if is_number else parsedate_to_datetime(text).timestamp() - time.time()
        error.retry_after_s = math.ceil(min(max(delay_s, 0), MAX_RETRY_AFTER_S))
    return error
