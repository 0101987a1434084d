"""The endpoints that need the history or a store, and so run in the site's worker."""

from splitcast.api import (
    annotation_endpoints,
    archive_endpoints,
    detector_endpoints,
    readings_endpoint,
)
from splitcast.api.backend import SiteBackend
from splitcast.api.endpoint import Call
from splitcast.api.request_parser import Request
from splitcast.api.responses import encode_error_response, encode_result

WORKER_ENDPOINTS = [
    *annotation_endpoints.ENDPOINTS,
    *archive_endpoints.ENDPOINTS,
    *detector_endpoints.ENDPOINTS,
    *readings_endpoint.ENDPOINTS,
]
_HANDLERS = {(each.method.encode(), each.path.encode()): each.handler for each in WORKER_ENDPOINTS}


def answer_worker_request(backend: SiteBackend, request: Request) -> bytes:
    """Return the response to `request`, which the server has routed and authorized."""
    handler = _HANDLERS[b"GET" if request.method == b"HEAD" else request.method, request.path]
    try:
        return encode_result(handler(Call(request, backend)))
    except Exception as error:
        return encode_error_response(error)
