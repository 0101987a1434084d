"""GET /v1/detectors and /v1/actuals: what the site's detectors are, and what they measure now."""

from datetime import UTC, datetime
from http import HTTPStatus
from typing import Annotated

import numpy as np
from msgspec import Struct
from msgspec.structs import asdict

from splitcast.history.site_history import SiteHistory
from splitcast.history.suspects import Reason, rank_suspects
from splitcast.http.endpoint import Endpoint
from splitcast.http.responses import RETRY_HEADER, HttpError
from splitcast.region.detector_details import DetectorDetails, read_detector_details
from splitcast.region.display_unit import DisplayUnit, get_display_unit
from splitcast.schema.descriptions import describe
from splitcast.schema.quantities import DECIMAL_COUNTS, Quantity
from splitcast.worker.endpoints.call import Call

ACTUAL_BIN_COUNT = 3  # real feeds are up to 8 minutes late


class Detector(Struct, kw_only=True):
    detector_id: Annotated[str, describe("The id in forecasts and readings")]
    name: Annotated[str | None, describe("The operator's name for it")]
    lanes: Annotated[int | None, describe("The number of lanes")]
    capacity: Annotated[float | None, describe("Vehicles per hour, over all lanes")]
    latitude: Annotated[float | None, describe("WGS 84 degrees")]
    longitude: Annotated[float | None, describe("WGS 84 degrees")]


class SuspectDetector(Struct, kw_only=True):
    detector_id: Annotated[str, describe("The id in forecasts and readings")]
    reason: Annotated[Reason, describe("Its flag, or improbable if only the network doubts it")]
    probability: Annotated[float, describe("That its readings are wrong; 1 for a flag")]
    since: Annotated[datetime, describe("When the condition began")]


class DetectorList(Struct, kw_only=True):
    site_id: Annotated[str, describe("The site that owns the detectors")]
    target: Annotated[Quantity, describe("The quantity that is forecast")]
    unit: Annotated[str, describe("The unit of the target")]
    display_unit: Annotated[DisplayUnit, describe("The unit that the dashboard shows")]
    interval_s: Annotated[int, describe("The reading interval")]
    horizon_ends_s: Annotated[
        list[int], describe("By horizon: the seconds from the origin to the end of its mean")
    ]
    time_zone: Annotated[str, describe("The region's IANA time zone")]
    replay: Annotated[bool, describe("Whether the origin follows the readings, not the clock")]
    detectors: Annotated[list[Detector], describe("In the order of the manifest")]
    links: Annotated[
        list[tuple[str, str]], describe("Roads between these detectors, in driving direction")
    ]
    flagged_since: Annotated[
        dict[str, dict[str, datetime]], describe("By flag and detector: when the condition began")
    ]
    suspects: Annotated[
        list[SuspectDetector],
        describe("The detectors that are probably wrong now, the most probable first"),
    ]


class Actuals(Struct):
    origin: Annotated[datetime, describe("The current forecast origin")]
    actuals: Annotated[
        dict[str, float | None],
        describe(
            "By detector id: the 5-minute mean up to its newest usable reading; null after 15 min"
        ),
    ]
    ages_s: Annotated[
        dict[str, int], describe("For the means that end before the origin: by how many seconds")
    ]


def list_detectors(call: Call) -> DetectorList:
    configuration = call.backend.configuration
    manifest, details = configuration.manifest, configuration.read_document(read_detector_details)
    detectors = {}
    for detector_id in manifest.sites[configuration.site_id].detectors:
        latitude, longitude = manifest.coordinates.get(detector_id, (None, None))
        detectors[detector_id] = Detector(
            detector_id=detector_id,
            latitude=latitude,
            longitude=longitude,
            **asdict(details.get(detector_id, DetectorDetails())),
        )
    history = _get_served_history(call)
    origin = call.backend.get_origin()
    starts = history.find_flag_starts(origin, call.backend.get_detector_flags())
    return DetectorList(
        site_id=configuration.site_id,
        target=manifest.parameters.target,
        unit=manifest.parameters.unit,
        display_unit=get_display_unit(manifest.parameters),
        interval_s=manifest.parameters.interval_s,
        horizon_ends_s=history.grid.label_ends_s.tolist(),
        time_zone=manifest.parameters.time_zone,
        replay=manifest.parameters.replay,
        detectors=list(detectors.values()),
        links=[
            (link.from_detector, link.to_detector)
            for link in manifest.links
            if link.from_detector in detectors and link.to_detector in detectors
        ],
        flagged_since={
            flag: {key: datetime.fromtimestamp(start, UTC) for key, start in times.items()}
            for flag, times in starts.items()
        },
        suspects=[
            SuspectDetector(
                detector_id=item.detector_id,
                reason=item.reason,
                probability=item.probability,
                since=datetime.fromtimestamp(item.start_time, UTC),
            )
            for item in rank_suspects(history.blocks, origin, starts)
        ],
    )


def get_actuals(call: Call) -> Actuals:
    history, origin = _get_served_history(call), call.backend.get_origin()
    interval_s, margin = history.grid.interval_s, history.grid.rows_per_bin - 1
    ages = np.arange(-margin, ACTUAL_BIN_COUNT * history.grid.rows_per_bin)  # in intervals
    means = history.read_actuals(origin - interval_s * ages)
    # The first finite mean starts at the newest reading, so its index is that reading's age.
    is_finite = np.isfinite(means)
    mean_ages = (is_finite & (ages[:, None] >= is_finite.argmax(axis=0)))[margin:].argmax(axis=0)
    newest = means[margin + mean_ages, np.arange(means.shape[1])]
    values = newest.astype(np.float64).round(DECIMAL_COUNTS[history.parameters.target]).tolist()
    actuals = dict(zip(history.detector_ids, values, strict=True))  # NaN is encoded as null
    ages_s = {
        history.detector_ids[column]: interval_s * mean_ages.item(column)
        for column in np.flatnonzero(mean_ages).tolist()
    }
    return Actuals(datetime.fromtimestamp(origin, UTC), actuals, ages_s)


def _get_served_history(call: Call) -> SiteHistory:
    """A forecast of another replica or an earlier worker may have blocks that this one lacks."""
    history = call.backend.get_history()
    if unloaded := [block for block in history.blocks if not block.is_loaded]:
        null_ids = {*call.backend.get_detector_flags().get("warming_up", ())}
        if not all(null_ids.issuperset(block.detector_ids) for block in unloaded):
            message = "the site is still screening its history; repeat the request"
            raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
    return history


ENDPOINTS = [
    Endpoint(
        path="/v1/detectors",
        permission="read",
        handler=list_detectors,
        thread="query",
        summary="The site's detectors and the roads between them",
        response=DetectorList,
    ),
    Endpoint(
        path="/v1/actuals",
        permission="operator",
        handler=get_actuals,
        thread="query",
        summary="What every detector measures now",
        response=Actuals,
    ),
]
