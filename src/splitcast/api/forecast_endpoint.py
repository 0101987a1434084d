"""The endpoints that depend on the current forecast."""

from http import HTTPStatus
from time import monotonic

from splitcast.api import forecast_schema
from splitcast.api.backend import SiteBackend
from splitcast.api.endpoint import Call, Endpoint
from splitcast.api.forecast_encoding import ForecastEncoder, parse_forecast_query
from splitcast.api.responses import RETRY_HEADER, HttpError, encode_error_response
from splitcast.api.site_endpoints import Probe

UNAVAILABLE_RESPONSE_TTL_S = 0.25  # its cause comes from the status, which is costly to build
_NOT_SERVING = "The site is recovering and serves no forecasts"


class ForecastService:
    def __init__(self, backend: SiteBackend) -> None:
        self._backend = backend
        self._encoder = ForecastEncoder(backend.configuration.manifest.parameters.unit)
        self._unavailable_response, self._unavailable_expiry = b"", 0.0

    def answer_query(self, query: bytes) -> bytes:
        detectors, horizons = parse_forecast_query(query) if query else (None, None)
        if (forecast := self._backend.get_forecast()) is None:
            return self._get_unavailable_response()
        return self._encoder.encode_response(forecast, detectors, horizons)

    def get_forecast(self, call: Call) -> bytes:
        return self.answer_query(call.request.query)

    def get_readiness(self, call: Call) -> object:
        return Probe("ready") if self._backend.get_forecast() else self._get_unavailable_response()

    def build_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint(
                path="/v1/forecast",
                permission="read",
                handler=self.get_forecast,
                summary="The current forecast, tagged with the steps that produced it",
                query=forecast_schema.ForecastQuery,
                response=forecast_schema.Forecast,
                other_statuses={400: "The query is invalid", 503: _NOT_SERVING},
            ),
            Endpoint(
                path="/readyz",
                permission=None,
                handler=self.get_readiness,
                summary="The site serves forecasts",
                response=Probe,
                other_statuses={503: _NOT_SERVING},
            ),
        ]

    def _get_unavailable_response(self) -> bytes:
        if monotonic() >= self._unavailable_expiry:
            causes = "; ".join(self._backend.get_status().problems) or "no step is saved yet"
            message = f"the site is not serving forecasts: {causes}"
            error = HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
            self._unavailable_response = encode_error_response(error)
            self._unavailable_expiry = monotonic() + UNAVAILABLE_RESPONSE_TTL_S
        return self._unavailable_response
