"""JSON requests to a site's HTTP API. Proxy settings of the environment do not apply."""

import http.client
import ssl
from contextlib import closing
from urllib.parse import urlsplit

import orjson

from splitcast.system.client_socket import connect_for_post

REQUEST_TIMEOUT_S = 10.0


class RequestRefusedError(OSError):
    """The site would refuse a repetition too."""


class TokenRefusedError(RequestRefusedError):
    """A repetition needs another token."""


class KeyConflictError(RequestRefusedError):
    """The site has stored other rows under the same Idempotency-Key."""


ERROR_TYPES = {
    400: RequestRefusedError,
    401: TokenRefusedError,
    403: TokenRefusedError,
    409: KeyConflictError,
    413: RequestRefusedError,
}


def send_request(
    url: str,
    path: str,
    token: str,
    context: ssl.SSLContext | None,
    timeout_s: float,
    body: object = None,
    idempotency_key: str = "",
) -> bytes:
    """GET `path`, or POST `body` to it. Raise OSError unless the site answers 200."""
    address = urlsplit(url).netloc
    connection = (
        http.client.HTTPSConnection(address, timeout=timeout_s, context=context)
        if context
        else http.client.HTTPConnection(address, timeout=timeout_s)
    )
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    if idempotency_key:
        headers["Idempotency-Key"] = idempotency_key
    try:
        with closing(connection):
            if body is None:
                connection.request("GET", path, headers=headers)
            else:
                connect_for_post(connection)
                connection.request("POST", path, orjson.dumps(body), headers)
            response = connection.getresponse()
            content = response.read()
    except http.client.HTTPException as error:
        raise OSError(repr(error)) from error
    if response.status != 200:
        error_type = ERROR_TYPES.get(response.status, OSError)
        raise error_type(f"HTTP {response.status}: {content[:300].decode(errors='replace')}")
    return content
