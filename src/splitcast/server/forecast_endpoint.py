"""The endpoints that depend on the current forecast."""

from collections.abc import Callable
from functools import partial
from http import HTTPStatus
from time import monotonic

import numpy as np

from splitcast.http.authentication import Grant
from splitcast.http.endpoint import Endpoint, Retry, ServerCall
from splitcast.http.request_parser import Request
from splitcast.http.responses import RETRY_HEADER, HttpError, encode_error_response
from splitcast.schema import forecast_schema
from splitcast.schema.forecast_query import DEFAULT_VARIANT, parse_forecast_query
from splitcast.server.backend import ServingBackend
from splitcast.server.forecast_encoding import ForecastEncoder, encode_not_modified, get_entity_tag
from splitcast.server.forecast_stream import EventStream
from splitcast.server.site_endpoints import Probe

UNAVAILABLE_RESPONSE_TTL_S = 0.25  # its cause comes from the status, which is costly to build
_INVALID_QUERY = "The query is invalid"
_NOT_SERVING = "The site is recovering and serves no forecasts"


class ForecastService:
    """Handles /v1/forecast, its stream and /readyz, and owns their `ForecastEncoder`."""

    def __init__(self, backend: ServingBackend, authorize: Callable[[Request], Grant]) -> None:
        self._backend = backend
        self._authorize = authorize
        self._unavailable_response, self._unavailable_expiry = b"", 0.0
        self.reload_manifest()

    def reload_manifest(self) -> None:
        self.encoder = ForecastEncoder(self._backend.configuration.manifest)

    def answer_query(self, query: bytes, known_tags: bytes | None = None) -> bytes | Retry:
        """`known_tags` is the value of If-None-Match."""
        detectors, variant = parse_forecast_query(query) if query else (None, DEFAULT_VARIANT)
        if (forecast := self._backend.get_forecast()) is None:
            return self._answer_without_forecast()
        response = self.encoder.encode_response(forecast, detectors, variant)
        # Without its closing quote, the tag also matches one to which a proxy has appended -gzip.
        if known_tags and (
            (tag := get_entity_tag(response))[:-1] in known_tags or known_tags == b"*"
        ):
            return encode_not_modified(forecast, tag)
        return response

    def get_forecast(self, call: ServerCall) -> bytes | Retry:
        if call.request.headers.get(b"if-match", b"*") != b"*":  # RFC 9110, 13.1.1
            message = "If-Match cannot match the weak ETag of a forecast; use If-None-Match"
            raise HttpError(HTTPStatus.PRECONDITION_FAILED, message)
        return self.answer_query(call.request.query, call.request.headers.get(b"if-none-match"))

    def stream_forecasts(self, call: ServerCall) -> EventStream:
        min_interval_s = call.parse_query(forecast_schema.StreamQuery).min_interval_s
        parameters = call.request.query.split(b"&")
        query = b"&".join(each for each in parameters if not each.startswith(b"min_interval_s="))
        if parse_forecast_query(query)[0] is not None:
            self.answer_query(query)  # an unknown detector is a 400, and not an event
        authorize = partial(self._authorize, call.request)
        return EventStream(authorize, partial(self.answer_query, query), min_interval_s)

    def get_readiness(self, call: ServerCall) -> object:
        if (forecast := self._backend.get_forecast()) is None:
            if (future := self._backend.wait_for_forecast()) is not None:
                return Retry(future)
            message = "the site is not serving forecasts; /v1/status has the cause"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
        if self._backend.is_forecast_outdated():
            message = "the forecast's origin is two intervals old, because no worker renews it"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
        if self._backend.is_catching_up():
            message = "this replica has not caught up with the trainer since its start"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
        lacks_readings = forecast.latest_reading is None or np.isnan(forecast.values).all()
        if lacks_readings and call.get_parameters().get("exclude") != "readings":
            message = "the site has no readings to forecast from; import or post some"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
        return Probe("ready")

    def build_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint(
                path="/v1/forecast",
                permission="read",
                handler=self.get_forecast,
                summary="The current forecast, tagged with the steps that produced it",
                query=forecast_schema.ForecastQuery,
                response=forecast_schema.Forecast,
                other_response_types=("text/csv", "application/geo+json"),
                other_statuses={
                    304: "If-None-Match lists the ETag, so only the steps have changed. "
                    "They are in the headers Splitcast-Step and Splitcast-Neighbor-Steps",
                    400: _INVALID_QUERY,
                    412: "If-Match is not *, and a weak ETag matches nothing else",
                    503: _NOT_SERVING,
                },
            ),
            Endpoint(
                path="/v1/forecast/stream",
                permission="read",
                handler=self.stream_forecasts,
                summary="Events: `forecast` whenever its ETag changes, `unavailable` and `error`",
                query=forecast_schema.StreamQuery,
                other_response_types=("text/event-stream",),
                other_statuses={400: _INVALID_QUERY},
            ),
            Endpoint(
                path="/readyz",
                permission=None,
                handler=self.get_readiness,
                summary="The site serves forecasts",
                query=forecast_schema.ReadinessQuery,
                response=Probe,
                other_statuses={
                    503: f"{_NOT_SERVING}, has no readings, or its forecast is outdated",
                },
            ),
        ]

    def _answer_without_forecast(self) -> bytes | Retry:
        if (future := self._backend.wait_for_forecast()) is not None:
            return Retry(future)
        if monotonic() >= self._unavailable_expiry:
            causes = "; ".join(self._backend.get_status().problems) or "no step is saved yet"
            message = f"the site is not serving forecasts: {causes}"
            error = HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
            self._unavailable_response = encode_error_response(error)
            self._unavailable_expiry = monotonic() + UNAVAILABLE_RESPONSE_TTL_S
        return self._unavailable_response
