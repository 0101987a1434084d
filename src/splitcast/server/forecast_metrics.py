"""GET /metrics/forecasts: the forecast and the routes' travel times as Prometheus gauges.

A site of 20,000 detectors has 180,000 samples, so they are formatted without an object for each.
"""

import asyncio
import math
from collections.abc import Iterable, Iterator, Sequence

from splitcast.http.endpoint import Endpoint, ServerCall
from splitcast.http.job_queue import JobResult
from splitcast.http.large_response import CHUNK_BYTES, LargeResponse, RowStore, frame_body
from splitcast.http.responses import build_response_template
from splitcast.ipc.forecast_content import Content, decode_block, decode_detector_table
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.schema.forecast import get_decimal_count
from splitcast.schema.quantities import HORIZONS_MIN
from splitcast.server.backend import ServingBackend
from splitcast.server.result_cache import ResultCache
from splitcast.server.route_endpoints import (
    NOT_COMPUTED,
    RouteCache,
    RouteCalculator,
    RouteTimes,
    answer_with_forecast,
)
from splitcast.settings.site_configuration import SiteConfiguration

CONTENT_TYPE = b"text/plain; version=0.0.4; charset=utf-8"
LABEL_ESCAPES = str.maketrans({"\\": "\\\\", '"': '\\"', "\n": "\\n"})
ROUTE_GAUGES = {  # by field of RouteTimes
    "travel_time_s": ("route_travel_time_seconds", "Forecast travel time; +Inf if it is closed"),
    "lower": ("route_travel_time_lower_seconds", "Start of its 80% interval"),
    "upper": ("route_travel_time_upper_seconds", "End of its 80% interval"),
}

Samples = Iterable[tuple[str, float]]  # the labels and the value


class _ValueEncoder:
    """Encodes the gauges of the detectors and routes, and keeps those of unchanged blocks."""

    def __init__(self) -> None:
        self._blocks: ResultCache[tuple[int, bytes], dict[str, list[bytes]]] = ResultCache()
        self._routes = RouteCache()

    def encode_values(self, configuration: SiteConfiguration, content: Content) -> list[bytes]:
        parameters, target = configuration.manifest.parameters, content.summary.target
        gauges = {
            "forecast_speed": ("speed", f"Forecast speed, in {parameters.get_speed_unit()}"),
            f"forecast_{target}": ("values", f"Forecast, in {parameters.unit}"),
            "congestion_probability": ("congestion", "Of a speed under 60% of the free-flow speed"),
            "detector_closed": ("closed", "1 if the road is closed or its traffic stands still"),
        }
        table = decode_detector_table(content.detectors)
        block_rows = table.list_block_rows()

        def encode_block(key: tuple[int, bytes]) -> dict[str, list[bytes]]:
            labels = [_format_label("detector", table.ids[x]) for x in block_rows[key[0]].tolist()]
            block, samples = decode_block(key[1]), {}
            for name, (field, _) in gauges.items():
                if (values := block.get_array(field)) is not None:
                    rows = values.astype(float).round(get_decimal_count(target, field)).tolist()
                    samples[name] = _encode_samples(name, _iterate_horizons(labels, rows))
            samples["detector_flag"] = _encode_samples(
                "detector_flag",
                (
                    (f'{_format_label("detector", detector_id)},flag="{flag}"', 1)
                    for flag, detector_ids in block.flags.items()
                    for detector_id in detector_ids
                ),
            )
            return samples

        context = content.detectors, target
        blocks = self._blocks.compute_results(encode_block, enumerate(content.blocks), context)
        parts = []
        for name, (_, documentation) in gauges.items():
            if samples := [piece for block in blocks for piece in block.get(name, ())]:
                parts += [_encode_header(name, documentation), *samples]
        parts.append(_encode_header("detector_flag", "1 for each flag that a detector has"))
        parts += [piece for block in blocks for piece in block["detector_flag"]]
        routes = RouteCalculator(configuration, content).compute_routes(self._routes)
        labels = [_format_label("route", route.route_id) for route in routes]
        for field, (name, documentation) in ROUTE_GAUGES.items():
            times = _iterate_horizons(labels, [_list_seconds(route, field) for route in routes])
            parts += [_encode_header(name, documentation), *_encode_samples(name, times)]
        counts = [
            (f'{label},flag="{flag}"', len(detector_ids))
            for label, route in zip(labels, routes, strict=True)
            for flag, detector_ids in route.detector_flags.items()
        ]
        name, documentation = "route_flagged_detectors", "The route's detectors that have a flag"
        return [*parts, _encode_header(name, documentation), *_encode_samples(name, counts)]


def build_metrics_endpoint(backend: ServingBackend, row_store: RowStore) -> Endpoint:
    encoder, template = _ValueEncoder(), build_response_template(content_type=CONTENT_TYPE)

    def add_tags(forecast: ServedForecast, values: list[bytes]) -> bytes | LargeResponse:
        return frame_body(template, *row_store.join_rows(values, _encode_tags(forecast), b"", b""))

    def get_forecast_metrics(call: ServerCall) -> asyncio.Future[JobResult]:
        return answer_with_forecast(backend, call.request, encoder.encode_values, add_tags)

    return Endpoint(
        path="/metrics/forecasts",
        permission="read",
        handler=get_forecast_metrics,
        thread="server",
        summary="Forecasts, congestion probabilities and travel times as Prometheus gauges",
        other_response_types=("text/plain",),
        other_statuses={503: NOT_COMPUTED},
    )


def _list_seconds(route: RouteTimes, field: str) -> list[float | None]:
    """A closed route takes infinitely long, so that every alert on a long time fires."""
    times = zip(getattr(route, field), route.closed, strict=True)
    return [math.inf if is_closed else seconds for seconds, is_closed in times]


def _encode_tags(forecast: ServedForecast) -> bytes:
    parts = []
    for name, documentation, samples in _iterate_tags(forecast):
        parts += [_encode_header(name, documentation), *_encode_samples(name, samples)]
    return b"".join(parts)


def _encode_header(name: str, documentation: str) -> bytes:
    return f"# HELP splitcast_{name} {documentation}\n# TYPE splitcast_{name} gauge\n".encode()


def _encode_samples(name: str, samples: Samples) -> list[bytes]:
    """Return the lines in pieces of at most CHUNK_BYTES."""
    text = "".join(f"splitcast_{name}{{{labels}}} {value}\n" for labels, value in samples)
    data = text.replace(" inf\n", " +Inf\n").encode()
    return [data[start : start + CHUNK_BYTES] for start in range(0, len(data), CHUNK_BYTES)]


def _iterate_tags(forecast: ServedForecast) -> Iterator[tuple[str, str, Samples]]:
    summary = forecast.content.summary
    site = _format_label("site", summary.site_id)
    steps = [(f"{site},{_format_label('mode', summary.mode)}", forecast.step)]
    yield "forecast_step", "The saved step that produced these forecasts", steps
    steps = [(_format_label("neighbor", key), x) for key, x in forecast.neighbor_steps.items()]
    yield "forecast_neighbor_step", "The step of each embedding that was used", steps
    yield "forecast_origin_timestamp_seconds", "Start of the horizons", [(site, summary.origin)]


def _iterate_horizons(labels: list[str], rows: Sequence[Sequence[float | None]]) -> Samples:
    """An unknown value has no sample."""
    for label, row in zip(labels, rows, strict=True):
        for horizon, value in zip(HORIZONS_MIN, row, strict=True):
            if value is not None and not math.isnan(value):
                yield f'{label},horizon_min="{horizon}"', value


def _format_label(name: str, value: str) -> str:
    return f'{name}="{value.translate(LABEL_ESCAPES)}"'
