"""Cross-origin resource sharing. Tokens are not ambient credentials, so no cookie is allowed."""

from collections.abc import Collection, Iterable

_EXPOSED_HEADERS = b"ETag, Retry-After, Splitcast-Step, Splitcast-Neighbor-Steps"


def encode_cors_headers(allowed_origins: Collection[str], origin: bytes) -> bytes:
    """Return the headers of any response to a request from `origin`."""
    if "*" in allowed_origins:
        origin = b"*"
    elif origin.decode("latin-1") not in allowed_origins:
        return b""
    return (
        b"Access-Control-Allow-Origin: %b\r\nAccess-Control-Expose-Headers: %b\r\nVary: Origin\r\n"
    ) % (origin, _EXPOSED_HEADERS)


def encode_options_response(methods: Iterable[bytes]) -> bytes:
    """A browser accepts this preflight response only with the headers of an allowed origin."""
    allowed = b", ".join(methods)
    return (
        b"HTTP/1.1 204 No Content\r\nAllow: %b\r\nAccess-Control-Allow-Methods: %b\r\n"
        b"Access-Control-Allow-Headers: Authorization, Content-Type, Idempotency-Key, "
        b"If-None-Match\r\nAccess-Control-Max-Age: 7200\r\n\r\n"
    ) % (allowed, allowed)
