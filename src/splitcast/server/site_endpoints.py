"""The site's status, metrics and liveness."""

import asyncio
from typing import Annotated

from msgspec import Struct

from splitcast.http.endpoint import Endpoint, ServerCall
from splitcast.http.limits import ApiCounters
from splitcast.schema.descriptions import describe
from splitcast.schema.status import SiteStatus
from splitcast.server.backend import ServingBackend


class Probe(Struct):
    status: Annotated[str, describe("ok or ready")]


def build_site_endpoints(backend: ServingBackend, counters: ApiCounters) -> list[Endpoint]:
    def encode_metrics(status: SiteStatus) -> bytes:
        # prometheus_client costs 48 ms and 4.5 MB, so it is imported on first use, off the loop.
        from splitcast.server.metrics import encode_metrics_response

        step_period_s = backend.configuration.manifest.parameters.step_period_s
        return encode_metrics_response(status, counters, backend.get_worker_pid(), step_period_s)

    def get_metrics(call: ServerCall) -> asyncio.Future[bytes]:
        loop = asyncio.get_running_loop()
        return loop.run_in_executor(None, encode_metrics, backend.get_status())

    def get_status(call: ServerCall) -> SiteStatus:
        return backend.get_status()

    def get_liveness(call: ServerCall) -> Probe:
        return Probe("ok")

    return [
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
            thread="server",
            summary="Prometheus metrics",
            other_response_types=("text/plain",),
        ),
        Endpoint(
            path="/healthz",
            permission=None,
            handler=get_liveness,
            summary="The process is responsive",
            response=Probe,
        ),
    ]
