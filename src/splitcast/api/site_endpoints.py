"""The site's status, metrics and liveness."""

from typing import Annotated

from msgspec import Struct

from splitcast.api.endpoint import Call, Endpoint, describe
from splitcast.engine.status import SiteStatus


class Probe(Struct):
    status: Annotated[str, describe("ok or ready")]


def get_status(call: Call) -> SiteStatus:
    return call.backend.get_status()


def get_health(call: Call) -> Probe:
    return Probe("ok")


def get_metrics(call: Call) -> bytes:
    # prometheus_client costs 48 ms and 4.5 MB, so it is imported on first use, off the loop.
    from splitcast.api.metrics import encode_metrics_response

    return encode_metrics_response(call.backend.get_status(), call.counters)


ENDPOINTS = [
    Endpoint(
        path="/v1/status",
        permission="read",
        handler=get_status,
        summary="Training and neighbor state",
        response=SiteStatus,
    ),
    Endpoint(
        path="/metrics",
        permission="read",
        handler=get_metrics,
        thread="query",
        summary="Prometheus metrics",
        other_response_types=("text/plain",),
    ),
    Endpoint(
        path="/healthz",
        permission=None,
        handler=get_health,
        summary="The process is responsive",
        response=Probe,
    ),
]
