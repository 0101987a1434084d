"""Serialization of HTTP/1.1 responses."""

import errno
import json
import logging
from functools import lru_cache
from http import HTTPStatus
from time import time
from wsgiref.handlers import format_date_time

import msgspec

from splitcast.errors import (
    AbandonedRequestError,
    InputError,
    LockTimeoutError,
    ReplicaUnavailableError,
    SplitcastError,
    StorageError,
    StoreRemovedError,
    WorkerUnavailableError,
)

JSON_CONTENT_TYPE = b"application/json"
DISK_ERROR_NUMBERS = (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS)
RETRY_HEADER = b"Retry-After: 1\r\n"

logger = logging.getLogger(__name__)


class HttpError(SplitcastError):
    """A request failure with its response status and extra CRLF-terminated headers."""

    def __init__(self, status: HTTPStatus, message: str, headers: bytes = b"") -> None:
        super().__init__(message)
        self.status = status
        self.headers = headers


def build_response_template(
    status: HTTPStatus = HTTPStatus.OK,
    content_type: bytes = JSON_CONTENT_TYPE,
    headers: bytes = b"",
) -> bytes:
    """Return a %-format template whose arguments are the body's length and the body."""
    return (
        b"HTTP/1.1 %d %b\r\nContent-Type: %b\r\nContent-Length: %%d\r\n"
        b"Cache-Control: no-store\r\n%b\r\n%%b"
    ) % (status, status.phrase.encode(), content_type, headers)


def encode_response(
    body: bytes,
    status: HTTPStatus = HTTPStatus.OK,
    content_type: bytes = JSON_CONTENT_TYPE,
    headers: bytes = b"",
) -> bytes:
    return build_response_template(status, content_type, headers) % (len(body), body)


def encode_result(result: object) -> bytes:
    """Return the response for a handler's result, which is a response or a value for JSON."""
    return result if isinstance(result, bytes) else encode_response(msgspec.json.encode(result))


def encode_error_response(error: BaseException) -> bytes:
    """Map an exception to a JSON response. Unexpected exceptions are logged, not disclosed."""
    message, headers = str(error), b""
    if isinstance(error, HttpError):
        status, headers = error.status, error.headers
    elif disk_error := _find_disk_error(error):
        status, headers = HTTPStatus.INSUFFICIENT_STORAGE, RETRY_HEADER
        message = f"the disk failed: {disk_error.strerror}" if error is disk_error else message
    elif isinstance(error, InputError):
        status = HTTPStatus.BAD_REQUEST
    elif isinstance(
        error,
        AbandonedRequestError | ReplicaUnavailableError | WorkerUnavailableError | LockTimeoutError,
    ):
        status, headers = HTTPStatus.SERVICE_UNAVAILABLE, RETRY_HEADER
    elif isinstance(error, StorageError | StoreRemovedError):
        status, headers = HTTPStatus.INSUFFICIENT_STORAGE, RETRY_HEADER
    else:
        logger.error("request handler failed", exc_info=error)
        status, message = HTTPStatus.INTERNAL_SERVER_ERROR, "internal error; see the site's log"
    # Unlike orjson, json escapes the lone surrogates that a quoted input may contain.
    return encode_response(json.dumps({"error": message}).encode(), status, headers=headers)


def _find_disk_error(error: BaseException) -> OSError | None:
    """A file that cannot be read or written is no fault of the request, whoever reports it."""
    cause = error.__cause__ if isinstance(error, InputError) else error
    return cause if isinstance(cause, OSError) and cause.errno in DISK_ERROR_NUMBERS else None


def get_status_code(response: bytes) -> int:
    return int(response[9:12])


def remove_body(response: bytes) -> bytes:
    return response[: response.index(b"\r\n\r\n") + 4]


def add_headers(response: bytes, headers: bytes) -> bytes:
    """Insert Date and the CRLF-terminated `headers` after the status line."""
    return response.replace(b"\r\n", encode_date_header() + headers, 1)


def encode_date_header() -> bytes:
    """It starts with the CRLF of the previous line."""
    minute, second = divmod(int(time()), 60)
    return _build_date_template(minute) % second


@lru_cache(maxsize=1)
def _build_date_template(minute: int) -> bytes:
    text = format_date_time(60 * minute).removesuffix("00 GMT")
    return b"\r\nDate: %b%%02d GMT\r\n" % text.encode()
