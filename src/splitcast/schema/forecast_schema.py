"""The documented query and JSON response of GET /v1/forecast. forecast_encoding.py produces it."""

from datetime import datetime
from typing import Annotated, Literal

from msgspec import Meta, Struct

from splitcast.schema.descriptions import describe

Mode = Literal["joint", "partial", "local_only"]

Horizon = Literal[15, 30, 60]
Inclusion = Literal["typical", "interval", "speed", "congestion"]
INCLUDED_FIELDS = {
    "typical": ["typical"],
    "interval": ["lower", "upper"],
    "speed": ["speed"],
    "congestion": ["congestion"],
}
Format = Literal["json", "csv", "geojson", "datex2"]
Values = dict[str, list[float | None]]


class Selection(Struct):
    detectors: Annotated[list[str], describe("Detector ids, in the response's order")] = []
    horizons: Annotated[list[Horizon], describe("Minutes, in the response's order")] = []
    include: Annotated[
        list[Inclusion], describe("Adds typical; lower and upper; speed; and congestion")
    ] = []


class ForecastQuery(Selection):
    format: Annotated[
        Format,
        describe("csv has a row per detector, geojson a point feature; datex2 is DATEX II 3"),
    ] = "json"


class StreamQuery(Selection):
    min_interval_s: Annotated[
        float, Meta(ge=0, le=3600, description="The shortest time between two events, in seconds")
    ] = 0.0


class ReadinessQuery(Struct):
    exclude: Annotated[
        Literal["readings"] | None,
        describe("A site without readings is then ready, so that a proxy lets its first post in"),
    ] = None


class Forecast(Struct):
    site_id: Annotated[str, describe("The site that answers")]
    step: Annotated[int, describe("The saved step whose weights produced the forecast")]
    mode: Annotated[Mode, describe("Whether all, some or none of the neighbors were used")]
    neighbor_steps: Annotated[dict[str, int], describe("The step of each embedding that was used")]
    missing_neighbors: Annotated[list[str], describe("Neighbors that were not used")]
    origin: Annotated[datetime, describe("The end of the newest complete interval")]
    latest_reading: Annotated[datetime | None, describe("The start of the newest reading")]
    unit: Annotated[str, describe("The unit of the forecasts")]
    interval_s: Annotated[int, describe("The length of a reading's interval, in seconds")]
    horizons_min: Annotated[list[Horizon], describe("The horizon of each value, in minutes")]
    detector_flags: Annotated[dict[str, list[str]], describe("The requested detectors by flag")]
    forecasts: Annotated[
        Values,
        describe(
            "By detector and horizon, the mean over the 5 minutes (one interval, if longer) that "
            "end at origin + horizon; null if it is unknown"
        ),
    ]
    typical: Annotated[Values, describe("With include=typical: the usual value at that time")] = {}
    lower: Annotated[Values, describe("With include=interval: the start of an 80% interval")] = {}
    upper: Annotated[Values, describe("With include=interval: the end of an 80% interval")] = {}
    speed: Annotated[Values, describe("With include=speed: the forecast of the mean speed")] = {}
    speed_unit: Annotated[str, describe("With include=speed: the unit of speed")] = ""
    congestion: Annotated[
        Values,
        describe(
            "With include=congestion: the probability that the speed is under 60% of the "
            "detector's free-flow speed; null without speeds"
        ),
    ] = {}
