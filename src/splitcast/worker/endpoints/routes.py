"""The endpoints that need the history or a store, and so run in the site's worker."""

from splitcast.http.request_parser import Request
from splitcast.http.responses import encode_error_response, encode_result
from splitcast.worker.endpoints import annotations, archive, detectors, readings
from splitcast.worker.endpoints.call import Call, SiteBackend

WORKER_ENDPOINTS = [
    *annotations.ENDPOINTS,
    *archive.ENDPOINTS,
    *detectors.ENDPOINTS,
    *readings.ENDPOINTS,
]
assert all(each.thread in ("query", "ingest") for each in WORKER_ENDPOINTS), (
    'an endpoint of the worker needs thread="query" or thread="ingest"'
)
_HANDLERS = {(each.method.encode(), each.path.encode()): each.handler for each in WORKER_ENDPOINTS}


def answer_worker_request(backend: SiteBackend, request: Request) -> bytes:
    """Return the response to `request`, which the server has routed and authorized."""
    handler = _HANDLERS[b"GET" if request.method == b"HEAD" else request.method, request.path]
    try:
        return encode_result(handler(Call(request, backend)))
    except Exception as error:
        return encode_error_response(error)
