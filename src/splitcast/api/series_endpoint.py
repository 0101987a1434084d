"""GET /v1/series. The response contains readings, so it needs the operator token."""

from typing import Annotated

from msgspec import Struct

from splitcast.api.endpoint import Call, Endpoint, describe
from splitcast.errors import InputError

Points = list[tuple[float, float]]


class SeriesQuery(Struct):
    detector: Annotated[str, describe("The id of one of the site's detectors")]


class Series(Struct):
    detector_id: Annotated[str, describe("The requested detector")]
    actual: Annotated[Points, describe("Readings, as [Unix seconds, value]")]
    forecasts: Annotated[dict[str, Points], describe("Points by horizon in minutes")]


def get_series(call: Call) -> object:
    configuration = call.backend.configuration
    detector_id = call.parse_query(SeriesQuery).detector
    if detector_id not in configuration.manifest.sites[configuration.site_id].detectors:
        raise InputError(f"unknown detector {detector_id!r:.100}")
    return call.backend.get_series(detector_id)


ENDPOINTS = [
    Endpoint(
        path="/v1/series",
        permission="operator",
        handler=get_series,
        summary="Recent forecasts and actual values of one detector",
        query=SeriesQuery,
        response=Series,
        other_statuses={400: "The query is invalid"},
    )
]
