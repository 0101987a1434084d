"""The dashboard's files. They hold no site data, so they are served without a token."""

from functools import cache
from http import HTTPStatus
from pathlib import Path

from splitcast.http.responses import HttpError, encode_response
from splitcast.release import list_package_files, read_package_file

_DASHBOARD_DIRECTORY = Path(__file__).parent / "dashboard"
_CONTENT_TYPES = {
    ".css": b"text/css; charset=utf-8",
    ".html": b"text/html; charset=utf-8",
    ".js": b"text/javascript; charset=utf-8",
    ".svg": b"image/svg+xml",
}
_SECURITY_HEADERS = (
    b"Content-Security-Policy: default-src 'none'; script-src 'self'; style-src 'self'; "
    b"connect-src 'self'; img-src 'self'; base-uri 'none'; form-action 'none'; "
    b"frame-ancestors 'none'\r\n"
    b"X-Content-Type-Options: nosniff\r\n"
    b"Referrer-Policy: no-referrer\r\n"
)


def read_static_response(url_path: bytes) -> bytes:
    """Look up url_path, which never becomes a file path."""
    response = _load_responses().get(b"/dashboard/index.html" if url_path == b"/" else url_path)
    if response is None:
        raise build_not_found_error(url_path)
    return response


def build_not_found_error(url_path: bytes) -> HttpError:
    path = url_path.decode(errors="replace")
    return HttpError(HTTPStatus.NOT_FOUND, f"unknown path {path!r:.100}; see /openapi.json")


@cache
def _load_responses() -> dict[bytes, bytes]:
    return {
        f"/dashboard/{path.relative_to(_DASHBOARD_DIRECTORY)}".encode(): encode_response(
            read_package_file(path),
            content_type=_CONTENT_TYPES[path.suffix],
            headers=_SECURITY_HEADERS,
        )
        for path in list_package_files(_DASHBOARD_DIRECTORY)
        if path.suffix in _CONTENT_TYPES
    }
