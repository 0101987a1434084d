"""GET /v1/routes and /v1/routes/ROUTE_ID: travel times from the forecast that is served."""

import asyncio
import math
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from functools import cache, lru_cache, partial
from http import HTTPStatus
from itertools import compress
from typing import Annotated, Any
from urllib.parse import unquote

import numpy as np
from msgspec import Struct, defstruct, json
from msgspec.structs import asdict, fields

from splitcast.http.endpoint import Endpoint, Retry, ServerCall
from splitcast.http.job_queue import JobResult
from splitcast.http.large_response import LargeResponse, RowStore, frame_body
from splitcast.http.request_parser import Request
from splitcast.http.responses import (
    RETRY_HEADER,
    HttpError,
    build_response_template,
    encode_error_response,
)
from splitcast.ipc.forecast_content import Content, decode_block, decode_detector_table
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.schema.descriptions import describe
from splitcast.schema.forecast import PROBABILITY_DECIMAL_COUNT
from splitcast.schema.forecast_schema import Horizon, Mode
from splitcast.schema.quantities import DECIMAL_COUNTS, HORIZONS_MIN
from splitcast.schema.time_grid import compute_label_spans
from splitcast.server.backend import ServingBackend
from splitcast.server.forecast_formats import group_flags
from splitcast.server.result_cache import ResultCache
from splitcast.server.travel_times import (
    LOWER_COEFFICIENTS,
    UPPER_COEFFICIENTS,
    compute_travel_times,
)
from splitcast.settings.routes import Route, read_routes
from splitcast.settings.site_configuration import SiteConfiguration
from splitcast.system.clocks import read_monotonic

ROUTE_PATH = "/v1/routes/{route_id}"
NOT_SERVING = "The site is recovering and serves no forecasts"
NOT_COMPUTED = f"{NOT_SERVING}, or a neighbor input expired during each computation"
MAX_ATTEMPT_COUNT = 5

Seconds = list[float | None]


class RouteTimes(Struct, kw_only=True):
    route_id: Annotated[str, describe("As in the file of `site routes`")]
    length_m: Annotated[float, describe("The sum of the route's segments")]
    travel_time_s: Annotated[
        Seconds, describe("By horizon, for a departure in the minutes that it forecasts")
    ]
    lower: Annotated[Seconds, describe("The start of an 80% interval")]
    upper: Annotated[Seconds, describe("The end of an 80% interval")]
    missing_detectors: Annotated[
        list[str], describe("They have no speed. If they cover over half, the times are null")
    ]
    closed: Annotated[
        list[bool],
        describe("By horizon: the road is closed or stands still, so the times are null"),
    ]
    detector_flags: Annotated[dict[str, list[str]], describe("The route's detectors by flag")]


RouteCache = ResultCache[tuple[str, tuple[bytes, ...]], RouteTimes]  # by route id and blocks


class _Tags(Struct, kw_only=True):
    site_id: Annotated[str, describe("The site that answers")]
    step: Annotated[int, describe("The saved step whose weights produced the forecast")]
    mode: Annotated[Mode, describe("Whether all, some or none of the neighbors were used")]
    neighbor_steps: Annotated[dict[str, int], describe("The step of each embedding that was used")]
    missing_neighbors: Annotated[list[str], describe("Neighbors that were not used")]
    origin: Annotated[datetime, describe("The end of the newest complete interval")]
    latest_reading: Annotated[datetime | None, describe("The start of the newest reading")]
    horizons_min: Annotated[list[Horizon], describe("The horizon of each value, in minutes")]


class RouteList(_Tags, kw_only=True):
    routes: Annotated[list[RouteTimes], describe("All routes of the site")]


RouteForecast = defstruct(
    "RouteForecast",
    [(field.name, field.type) for field in fields(RouteTimes)],
    bases=(_Tags,),
    kw_only=True,
)


class RouteCalculator:
    """Computes routes from one forecast. It decodes only the blocks that they pass."""

    def __init__(self, configuration: SiteConfiguration, content: Content) -> None:
        self.routes: dict[str, Route] = configuration.documents.get(read_routes, {})
        self._configuration, self._content = configuration, content
        self._positions = _index_detectors(content.detectors) if self.routes else {}
        self._horizon_times_s = [
            sum(span) / 2 for span in compute_label_spans(content.summary.interval_s)
        ]
        self._decode_block = cache(lambda index: decode_block(self._content.blocks[index]))
        self._group_flags = cache(lambda index: group_flags(self._decode_block(index).flags))

    def compute_routes(self, results: RouteCache) -> list[RouteTimes]:
        """Compute the routes that pass a changed block, and take the others from `results`."""
        configuration, content = self._configuration, self._content
        keys = ((route_id, self._select_blocks(route_id)) for route_id in self.routes)
        context = (
            (self.routes, configuration.history_aliases, configuration.manifest.parameters),
            (content.detectors, content.summary.target, content.summary.interval_s),
        )
        return results.compute_results(lambda key: self.compute_route(key[0]), keys, context)

    def compute_route(self, route_id: str) -> RouteTimes:
        segments = self.routes[route_id]
        speed_name = "values" if self._content.summary.target == "speed" else "speed"
        arrays = np.full((3, len(segments), len(HORIZONS_MIN)), np.nan)
        ids_by_flag: dict[str, dict[str, None]] = {}
        aliases = self._configuration.history_aliases
        for index, position in enumerate(self._list_positions(route_id)):
            if position:
                block, detector_id = self._decode_block(position[0]), segments[index].detector_id
                for name, target in zip((speed_name, "congestion", "closed"), arrays, strict=True):
                    if (values := block.get_array(name)) is not None:
                        target[index] = values[position[1]]
                flags_by_id = self._group_flags(position[0])
                for flag in flags_by_id.get(aliases.get(detector_id, detector_id), ()):
                    ids_by_flag.setdefault(flag, {})[detector_id] = None
        speeds, congestion, is_closed = arrays[0], arrays[1], arrays[2] == 1
        lengths_m = np.array([segment.length_m for segment in segments])
        # A read token must get no more digits than /v1/forecast has.
        times = compute_travel_times(
            lengths_m,
            speeds.round(DECIMAL_COUNTS["speed"]),
            self._configuration.manifest.parameters.get_speed_unit(),
            congestion.round(PROBABILITY_DECIMAL_COUNT),
            self._horizon_times_s,
            is_closed,
        )
        is_missing = (np.isnan(speeds) & ~is_closed).any(axis=1)
        return RouteTimes(
            route_id=route_id,
            length_m=round(float(lengths_m.sum()), 1),
            travel_time_s=_format_seconds(times.seconds),
            lower=_format_seconds(times.compute_bound(LOWER_COEFFICIENTS)),
            upper=_format_seconds(times.compute_bound(UPPER_COEFFICIENTS)),
            missing_detectors=[item.detector_id for item in compress(segments, is_missing)],
            closed=times.is_closed.tolist(),
            detector_flags={flag: list(ids) for flag, ids in ids_by_flag.items()},
        )

    def _list_positions(self, route_id: str) -> list[tuple[int, int] | None]:
        aliases, segments = self._configuration.history_aliases, self.routes[route_id]
        return [self._positions.get(aliases.get(x.detector_id, x.detector_id)) for x in segments]

    def _select_blocks(self, route_id: str) -> tuple[bytes, ...]:
        return tuple(self._content.blocks[x[0]] for x in self._list_positions(route_id) if x)


def answer_with_forecast(
    backend: ServingBackend,
    request: Request,
    encode_values: Callable[[SiteConfiguration, Content], list[bytes]],
    add_tags: Callable[[ServedForecast, list[bytes]], bytes | LargeResponse],
) -> asyncio.Future[JobResult]:
    """Call `encode_values` on a thread, and `add_tags` when the response is written (P3-P5).

    If the content has changed by then, the response has the forecast that was current when the
    computation began, with its own tags. Once one of its inputs has expired, the request is
    repeated instead, so `encode_values` must cost only as much as the change.
    """

    def finish_response(used: ServedForecast, values: list[bytes]) -> bytes | LargeResponse | None:
        if current := backend.get_forecast():
            if current.content.parts == used.content.parts:
                return add_tags(current, values)
            if read_monotonic() < used.input_expiry_time:
                return add_tags(used, values)
        if request.attempt_count < MAX_ATTEMPT_COUNT:
            return None
        message = (
            f"a neighbor input expired during each of {MAX_ATTEMPT_COUNT} computations of this "
            "response; repeat the request, or use /v1/forecast or /v1/routes/ROUTE_ID"
        )
        error = HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
        return encode_error_response(error)

    async def compute_values() -> JobResult:
        while (forecast := backend.get_forecast()) is None:
            if (future := backend.wait_for_forecast()) is None:
                return encode_error_response(_build_unavailable_error())
            await asyncio.shield(future)
        request.attempt_count += 1
        values = await asyncio.to_thread(encode_values, backend.configuration, forecast.content)
        return partial(finish_response, forecast, values)

    return asyncio.create_task(compute_values())


def build_route_endpoints(backend: ServingBackend, row_store: RowStore) -> list[Endpoint]:
    results = RouteCache()

    def encode_routes(configuration: SiteConfiguration, content: Content) -> list[bytes]:
        routes = RouteCalculator(configuration, content).compute_routes(results)
        return list(map(json.encode, routes))

    def add_tags(forecast: ServedForecast, routes: list[bytes]) -> bytes | LargeResponse:
        prefix = b'%b,"routes":[' % json.encode(_list_tags(forecast))[:-1]
        return frame_body(
            build_response_template(), *row_store.join_rows(routes, prefix, b",", b"]}")
        )

    def get_route(call: ServerCall) -> Struct | Retry:
        route_id = unquote(call.request.path.split(b"/", 3)[3])
        if route_id not in backend.configuration.documents.get(read_routes, {}):
            message = f"there is no route {route_id!r:.100}; load it with `splitcast site routes`"
            raise HttpError(HTTPStatus.NOT_FOUND, message)
        if (forecast := backend.get_forecast()) is None:
            if (future := backend.wait_for_forecast()) is None:
                raise _build_unavailable_error()
            return Retry(future)
        times = RouteCalculator(backend.configuration, forecast.content).compute_route(route_id)
        return RouteForecast(**_list_tags(forecast), **asdict(times))

    def list_routes(call: ServerCall) -> asyncio.Future[JobResult]:
        return answer_with_forecast(backend, call.request, encode_routes, add_tags)

    return [
        Endpoint(
            path="/v1/routes",
            permission="read",
            handler=list_routes,
            thread="server",
            summary="The travel times of all routes",
            response=RouteList,
            other_statuses={503: NOT_COMPUTED},
        ),
        Endpoint(
            path=ROUTE_PATH,
            permission="read",
            handler=get_route,
            summary="The travel times of one route",
            response=RouteForecast,
            other_statuses={404: "The site has no such route", 503: NOT_SERVING},
        ),
    ]


def _list_tags(forecast: ServedForecast) -> dict[str, Any]:
    summary = forecast.content.summary
    latest_reading = summary.latest_reading
    return {
        "site_id": summary.site_id,
        "step": forecast.step,
        "mode": summary.mode,
        "neighbor_steps": forecast.neighbor_steps,
        "missing_neighbors": summary.missing_neighbors,
        "origin": datetime.fromtimestamp(summary.origin, UTC),
        "latest_reading": None
        if latest_reading is None
        else datetime.fromtimestamp(latest_reading, UTC),
        "horizons_min": HORIZONS_MIN,
    }


@lru_cache(1)
def _index_detectors(encoded_table: bytes) -> dict[str, tuple[int, int]]:
    """Return each detector's block, and its row in that block."""
    table = decode_detector_table(encoded_table)
    return {
        table.ids[index]: (block, row)
        for block, indexes in enumerate(table.list_block_rows())
        for row, index in enumerate(indexes.tolist())
    }


def _format_seconds(values: Iterable[float]) -> Seconds:
    return [None if math.isnan(value) else round(float(value), 1) for value in values]


def _build_unavailable_error() -> HttpError:
    message = "the site is not serving forecasts; /v1/status has the cause"
    return HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
