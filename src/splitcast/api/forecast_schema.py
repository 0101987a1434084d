"""The documented query and JSON response of GET /v1/forecast. forecast_encoding.py produces it."""

from datetime import datetime
from typing import Annotated, Literal

from msgspec import Struct

from splitcast.api.endpoint import describe
from splitcast.engine.forecast import Mode

Horizon = Literal[15, 30, 60]
Values = dict[str, list[float | None]]


class ForecastQuery(Struct):
    detectors: Annotated[list[str], describe("Detector ids, in the response's order")] = []
    horizons: Annotated[list[Horizon], describe("Minutes, in the response's order")] = []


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
