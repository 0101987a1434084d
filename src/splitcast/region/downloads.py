"""Where a region's signed files are, and the HTTP requests for them.

The requests use the proxy that `http_proxy` or `https_proxy` names, and follow no redirect.
"""

import hashlib
import http.client
import ssl
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from urllib.parse import urlsplit

from splitcast.errors import InputError, SplitcastError

SITES_DIRECTORY = "sites"
RELAY_MEMBERS_FILE = "relay-members.json"
SOCKET_TIMEOUT_S = 15.0
POST_TIMEOUT_S = 100.0  # the registrar answers once it has published
DOWNLOAD_TIMEOUT_S = 120.0
MAX_FILE_BYTES = 64 << 20
CHUNK_BYTES = 1 << 16
MAX_MESSAGE_BYTES = 1000


class DownloadError(SplitcastError):
    """A server did not answer, or answered with the HTTP status `status`."""

    def __init__(self, message: str, status: int | None = None) -> None:
        super().__init__(message)
        self.status = status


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
    opener.add_handler(urllib.request.ProxyHandler())
    opener.add_handler(urllib.request.HTTPHandler())
    if url.lower().startswith("https:"):
        opener.add_handler(urllib.request.HTTPSHandler(context=_get_tls_context()))
    opener.add_handler(urllib.request.UnknownHandler())
    request = urllib.request.Request(url, body, {"Cache-Control": "max-age=0"} | (headers or {}))
    try:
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
    deadline, byte_count = time.monotonic() + DOWNLOAD_TIMEOUT_S, 0
    while chunk := response.read1(CHUNK_BYTES):
        if (byte_count := byte_count + len(chunk)) > MAX_FILE_BYTES:
            raise OSError(f"the file has over {MAX_FILE_BYTES >> 20} MiB")
        if time.monotonic() > deadline:
            raise TimeoutError(f"the download takes over {DOWNLOAD_TIMEOUT_S:g} s")
        yield chunk


def download_file(url: str) -> bytes:
    with open_url(url) as response:
        return b"".join(iterate_chunks(response))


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
