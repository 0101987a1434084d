"""GET /v1/archive, /v1/series and /v1/gain: what was forecast, and how good it was."""

import time
from collections.abc import Sequence
from contextlib import closing
from datetime import UTC, datetime
from http import HTTPStatus
from typing import Annotated, Literal
from urllib.parse import quote
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
from msgspec import Struct

from splitcast.archive.gain import GainReport, build_gain_report, format_gain_report
from splitcast.archive.queries import ArchivedForecast, find_missing_periods, read_forecasts
from splitcast.archive.recorder import LIVE_WRITE_PERIOD_S, RECENT_ORIGIN_COUNT
from splitcast.archive.store import FORECASTS, ArchiveStore
from splitcast.errors import InputError
from splitcast.history.reports import Span
from splitcast.history.stored_actuals import get_window_start, screen_stored_readings
from splitcast.http.endpoint import Endpoint
from splitcast.http.responses import RETRY_HEADER, HttpError, encode_response
from splitcast.ingest.samples.timestamps import parse_timestamp
from splitcast.region.local_time import DATE_PATTERN, parse_local_time
from splitcast.schema.descriptions import describe
from splitcast.schema.forecast_query import parse_forecast_query, resolve_detectors
from splitcast.schema.forecast_schema import INCLUDED_FIELDS, Inclusion
from splitcast.schema.quantities import DECIMAL_COUNTS, HORIZONS_MIN
from splitcast.schema.time_grid import HOUR_S
from splitcast.storage.readings.aliases import extend_aliases
from splitcast.worker.endpoints.archive_csv import CsvEncoder
from splitcast.worker.endpoints.call import Call

MAX_ORIGIN_COUNT = 1600
MIN_SERIES_LIMIT_S = 26 * HOUR_S  # a day with a daylight-saving change, and the longest horizon
MAX_PAGE_BYTES = 2_000_000
TIME_FORMAT = "ISO 8601, in the region's time zone unless it has an offset, or Unix seconds"
INVALID_QUERY = {400: "The query is invalid"}

Points = list[tuple[int, float]]


class RangeQuery(Struct, kw_only=True):
    start: Annotated[
        str, describe(f"The first origin: {TIME_FORMAT}. Default: 180 intervals before end.")
    ] = ""
    end: Annotated[str, describe("Only origins before this time. Default: up to now.")] = ""
    format: Annotated[Literal["json", "csv"], describe("The response's format")] = "json"
    units: Annotated[
        Literal["api", "display"], describe("display: a CSV in the dashboard's unit, such as veh/h")
    ] = "api"

    def __post_init__(self) -> None:
        if self.units == "display" and self.format != "csv":
            raise ValueError("units=display needs format=csv")


class ArchiveQuery(RangeQuery, kw_only=True):
    detectors: Annotated[str, describe("Comma-separated detector ids. Default: all.")] = ""
    include: Annotated[tuple[Inclusion, ...], describe("As in /v1/forecast")] = ()


class SeriesQuery(RangeQuery, kw_only=True):
    detector: Annotated[str, describe("The id of one of the site's detectors")]


class GainQuery(Struct):
    format: Annotated[Literal["json", "markdown"], describe("The response's format")] = "json"


class ArchivePage(Struct):
    site_id: Annotated[str, describe("The site that made the forecasts")]
    unit: Annotated[str, describe("The unit of the forecasts")]
    speed_unit: Annotated[str, describe("The unit of speed")]
    interval_s: Annotated[int, describe("The reading interval, and the time between origins")]
    horizons_min: Annotated[tuple[int, ...], describe("The horizon of each value in a list")]
    oldest_origin: Annotated[datetime | None, describe("Where the archive begins")]
    next_start: Annotated[datetime | None, describe("The start of the next page; null on the last")]
    missing_periods: Annotated[
        list[tuple[datetime, datetime]],
        describe("[start, end) of the origins in this page's range that this archive lacks"),
    ]
    entries: Annotated[list[ArchivedForecast], describe("One forecast per origin, oldest first")]


class Series(Struct):
    detector_id: Annotated[str, describe("The requested detector")]
    actual: Annotated[
        Points, describe("[Unix seconds, mean of the usable readings in the 5 minutes before]")
    ]
    suspect_spans: Annotated[
        Sequence[tuple[int, int, str]],
        describe("[start, end, cause] of the readings that screening masks"),
    ]
    forecasts: Annotated[
        dict[str, Points], describe("By horizon in minutes: [the end of the predicted mean, value]")
    ]
    unscreened_until: Annotated[
        int | None,
        describe(
            "The time of the last actual value from before the screened window, which may be in a "
            "wrong unit; null if there is none"
        ),
    ]


def get_archive_page(call: Call) -> ArchivePage | bytes:
    query, configuration = call.parse_query(ArchiveQuery), call.backend.configuration
    parameters, (start, end) = configuration.manifest.parameters, _parse_range(call, query)
    field_names = [name for option in query.include for name in INCLUDED_FIELDS[option]]
    entries: dict[int, msgspec.Raw] = {}  # by origin
    byte_count, next_start = 0, None
    with _open_archive(call) as store:
        if configuration.detector_aliases:  # which lack the retired detectors
            store.set_aliases(extend_aliases(configuration, store.read_detector_ids()))
        newest = store.find_time(FORECASTS, call.backend.get_origin() + 1) or 0
        detector_ids = _parse_detector_ids(call, store) if query.detectors else None
        forecasts = read_forecasts(store, start, end, detector_ids, field_names)
        if query.format == "csv":
            encoder = CsvEncoder(configuration, query.units == "display")
            return encoder.encode_archive(forecasts, field_names)
        for entry in forecasts:
            origin = int(entry.origin.timestamp())
            if len(entries) == MAX_ORIGIN_COUNT or byte_count >= MAX_PAGE_BYTES:
                next_start, end = entry.origin, origin
                break
            entries[origin] = msgspec.Raw(msgspec.json.encode(entry))  # short calls release the GIL
            byte_count += len(entries[origin])
        oldest = store.find_oldest_time(FORECASTS)
    # The newest origins may still be waiting for the archive's next write.
    written_end = call.backend.get_origin() - parameters.interval_s - int(LIVE_WRITE_PERIOD_S)
    end = min(end, max(written_end, newest))
    periods = find_missing_periods(entries, max(start, 0), end, parameters.interval_s)
    return ArchivePage(
        configuration.site_id,
        parameters.unit,
        parameters.get_speed_unit(),
        parameters.interval_s,
        HORIZONS_MIN,
        None if oldest is None else datetime.fromtimestamp(oldest, UTC),
        next_start,
        periods,
        list(entries.values()),  # type: ignore[arg-type]
    )


def get_series(call: Call) -> Series | bytes:
    query, history = call.parse_query(SeriesQuery), call.backend.get_history()
    if query.detector not in history.detector_ids:
        raise InputError(f"unknown detector {query.detector!r:.100}")
    start, end = _parse_range(call, query)
    interval_s = history.grid.interval_s
    if end - start > (limit_s := max(MAX_ORIGIN_COUNT * interval_s, MIN_SERIES_LIMIT_S)):
        raise InputError(f"start and end are more than {limit_s // interval_s} intervals apart")
    block = history.get_block(query.detector)
    if not call.backend.wait_for_block(block, range(start - history.grid.bin_s, end + 1)):
        message = "the site is still screening this detector's history; repeat the request"
        raise HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
    window_start = get_window_start(block)
    actuals, spans = _read_actuals(call, query.detector, start, end, window_start)
    unscreened_times = (key for key, _ in actuals if key - history.grid.bin_s < window_start)
    unscreened_until = max(unscreened_times, default=None)
    if query.format == "json":
        forecasts = _read_points(call, query.detector, start, end)
        return Series(query.detector, actuals, spans, forecasts, unscreened_until)
    # A row's forecasts are those made for its time, so their origins can precede the range.
    forecasts = _read_points(call, query.detector, start - history.grid.label_ends_s.item(-1), end)
    last_time = _parse_time(call, "end", query.end) if query.end else np.inf
    columns = {"actual": dict(actuals)} | {
        f"forecast_{horizon}": {key: value for key, value in points if start <= key < last_time}
        for horizon, points in forecasts.items()
    }
    encoder = CsvEncoder(call.backend.configuration, query.units == "display")
    return encoder.encode_series(query.detector, columns, spans, unscreened_until)


def get_gain_report(call: Call) -> GainReport | bytes:
    query = call.parse_query(GainQuery)
    with _open_archive(call) as store:
        report = build_gain_report(store, call.backend.configuration, int(time.time()))
    if query.format == "json":
        return report
    text = format_gain_report(report, call.backend.configuration.manifest.parameters).encode()
    return encode_response(text, content_type=b"text/markdown; charset=utf-8")


def _open_archive(call: Call) -> closing[ArchiveStore]:
    configuration = call.backend.configuration
    unit = configuration.manifest.parameters.unit
    return closing(
        ArchiveStore(configuration.state_directory, unit, aliases=configuration.detector_aliases)
    )


def _parse_range(call: Call, query: RangeQuery) -> tuple[int, int]:
    """Return [start, end), which excludes origins from a time when the clock was ahead."""
    parameters = call.backend.configuration.manifest.parameters
    texts = {"start": query.start, "end": query.end}
    times = {name: _parse_time(call, name, text) for name, text in texts.items() if text}
    if times.get("start", 0) > times.get("end", np.inf):
        raise InputError("start is after end")
    latest_end = call.backend.get_origin() + 1
    end = min(times.get("end", latest_end), latest_end)
    return times.get("start", end - RECENT_ORIGIN_COUNT * parameters.interval_s), end


def _parse_time(call: Call, name: str, text: str) -> int:
    time_zone = call.backend.configuration.manifest.parameters.time_zone
    try:
        if DATE_PATTERN.fullmatch(text):
            text = parse_local_time("date", text, time_zone).isoformat()
        return parse_timestamp(text, ZoneInfo(time_zone), None)
    except (InputError, ValueError, OverflowError) as error:
        raise InputError(f"invalid {name} {text!r:.100}: {error}") from error


def _parse_detector_ids(call: Call, store: ArchiveStore) -> set[str]:
    """Read the list as /v1/forecast does, in which a comma within an id is percent-encoded."""
    known_ids = {*call.backend.get_history().detector_ids, *store.read_detector_ids()}
    ids_by_quoted = {quote(detector_id).encode(): detector_id for detector_id in known_ids}
    parameters = [x for x in call.request.query.split(b"&") if x.startswith(b"detectors=")]
    components = (parse_forecast_query(b"&".join(parameters))[0] or b"").split(b",")
    return {ids_by_quoted[quoted] for quoted in resolve_detectors(components, ids_by_quoted)}


def _read_points(call: Call, detector_id: str, start: int, end: int) -> dict[str, Points]:
    """Return the forecasts of the origins in [start, end), by horizon."""
    points: dict[str, Points] = {str(horizon): [] for horizon in HORIZONS_MIN}
    offsets_s = call.backend.get_history().grid.label_ends_s.tolist()
    with _open_archive(call) as store:
        for entry in read_forecasts(store, start, end, {detector_id}):
            origin, values = int(entry.origin.timestamp()), entry.forecasts.get(detector_id, ())
            for horizon, offset_s, value in zip(HORIZONS_MIN, offsets_s, values, strict=False):
                if value is not None and np.isfinite(value):
                    points[str(horizon)].append((origin + offset_s, value))
    return points


def _read_actuals(
    call: Call, detector_id: str, start: int, end: int, window_start: int
) -> tuple[Points, list[Span]]:
    """Return the actual values and the suspect spans in [start, end)."""
    history = call.backend.get_history().get_block(detector_id)
    configuration = call.backend.configuration
    interval_s, bin_s = history.grid.interval_s, history.grid.bin_s
    times = np.arange(max(start + -start % interval_s, interval_s), end, interval_s)
    values = history.read_actuals(times, detector_id)[:, 0].astype(np.float64)
    spans = history.get_suspect_spans(detector_id, start, end)
    if start - bin_s < window_start:
        stored = screen_stored_readings(
            history,
            call.backend.read_blocks,
            configuration.manifest.links,
            configuration.history_aliases,
            detector_id,
            range(start - bin_s, min(end, window_start + bin_s)),
        )
        is_stored = times - bin_s < window_start
        values[is_stored] = stored.read_actuals(times[is_stored], detector_id)[:, 0]
        spans = stored.get_suspect_spans(detector_id, start, min(end, window_start)) + spans
    values, is_known = values.round(DECIMAL_COUNTS[history.parameters.target]), np.isfinite(values)
    return list(zip(times[is_known].tolist(), values[is_known].tolist(), strict=True)), spans


ENDPOINTS = [
    Endpoint(
        path="/v1/archive",
        permission="read",
        handler=get_archive_page,
        thread="query",
        summary="The forecasts that were served in a time range",
        query=ArchiveQuery,
        response=ArchivePage,
        other_response_types=("text/csv",),
        other_statuses=INVALID_QUERY,
    ),
    Endpoint(
        path="/v1/series",
        permission="operator",
        handler=get_series,
        thread="query",
        summary="Forecasts and actual values of one detector",
        query=SeriesQuery,
        response=Series,
        other_response_types=("text/csv",),
        other_statuses=INVALID_QUERY,
    ),
    Endpoint(
        path="/v1/gain",
        permission="operator",
        handler=get_gain_report,
        thread="query",
        summary="The error of the served forecasts against that without neighbors",
        query=GainQuery,
        response=GainReport,
        other_response_types=("text/markdown",),
        other_statuses=INVALID_QUERY,
    ),
]
