"""The site's status, metrics and readiness. Only the main server answers them."""

import asyncio
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Annotated, NamedTuple

from msgspec import Struct

from splitcast.http.endpoint import Endpoint, Retry, ServerCall
from splitcast.http.limits import ApiCounters
from splitcast.http.responses import RETRY_HEADER, HttpError
from splitcast.schema.descriptions import describe
from splitcast.schema.forecast_schema import ReadinessQuery
from splitcast.schema.status import SiteStatus
from splitcast.server.backend import SiteBackend


class Probe(Struct):
    status: Annotated[str, describe("ok or ready")]


class ServerUsage(NamedTuple):
    """The totals of one or more server processes since the site's start."""

    counters: ApiCounters
    cpu_time_s: float


def get_liveness(call: ServerCall) -> Probe:
    return Probe("ok")


LIVENESS_ENDPOINT = Endpoint(
    path="/healthz",
    permission=None,
    handler=get_liveness,
    summary="The process is responsive",
    response=Probe,
)


def build_site_endpoints(
    backend: SiteBackend, collect_usage: Callable[[], Awaitable[ServerUsage]]
) -> list[Endpoint]:
    def encode_metrics(status: SiteStatus, usage: ServerUsage) -> bytes:
        # prometheus_client costs 48 ms and 4.5 MB, so it is imported on first use, off the loop.
        from splitcast.server.metrics import encode_metrics_response

        step_period_s = backend.configuration.manifest.parameters.step_period_s
        return encode_metrics_response(status, usage, backend.get_worker_pid(), step_period_s)

    async def build_metrics(status: SiteStatus) -> bytes:
        return await asyncio.to_thread(encode_metrics, status, await collect_usage())

    def get_metrics(call: ServerCall) -> asyncio.Future[bytes]:
        return asyncio.create_task(build_metrics(backend.get_status()))

    def get_status(call: ServerCall) -> SiteStatus:
        return backend.get_status()

    def get_readiness(call: ServerCall) -> Probe | Retry:
        if (forecast := backend.get_forecast()) is None:
            if (future := backend.wait_for_forecast()) is not None:
                return Retry(future)
            message = "the site is not serving forecasts; /v1/status has the cause"
        elif backend.is_forecast_outdated():
            message = "the forecast's origin is two intervals old, because no worker renews it"
        elif backend.is_catching_up():
            message = "this replica has not caught up since its start, or its clock is wrong"
        else:
            summary = forecast.content.summary
            has_readings = summary.latest_reading is not None and summary.has_values
            if has_readings or call.get_parameters().get("exclude") == "readings":
                return Probe("ready")
            message = "the site has no readings to forecast from; import or post some"
        raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)

    return [
        Endpoint(
            path="/readyz",
            permission=None,
            handler=get_readiness,
            summary="The site serves forecasts",
            query=ReadinessQuery,
            response=Probe,
            other_statuses={
                503: "The site is recovering and serves no forecasts, has no readings, or its "
                "forecast is outdated",
            },
        ),
        Endpoint(
            path="/v1/status",
            permission="monitor",
            handler=get_status,
            summary="Training and neighbor state",
            response=SiteStatus,
        ),
        Endpoint(
            path="/metrics",
            permission="monitor",
            handler=get_metrics,
            thread="server",
            summary="Prometheus metrics",
            other_response_types=("text/plain",),
        ),
    ]
