"""GET /metrics/forecasts: the forecast and the routes' travel times as Prometheus gauges.

A site of 20,000 detectors has 180,000 samples, so they are formatted without an object for each.
"""

import math
from collections.abc import Iterable, Iterator, Sequence

from splitcast.http.responses import encode_response
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.schema.quantities import HORIZONS_MIN
from splitcast.server.route_endpoints import RouteCalculator
from splitcast.settings.site_configuration import SiteConfiguration

CONTENT_TYPE = b"text/plain; version=0.0.4; charset=utf-8"
LABEL_ESCAPES = str.maketrans({"\\": "\\\\", '"': '\\"', "\n": "\\n"})
ROUTE_GAUGES = {  # by field of RouteTimes
    "travel_time_s": ("route_travel_time_seconds", "Forecast travel time"),
    "lower": ("route_travel_time_lower_seconds", "Start of its 80% interval"),
    "upper": ("route_travel_time_upper_seconds", "End of its 80% interval"),
}

Samples = Iterable[tuple[str, float]]  # the labels and the value


def encode_forecast_metrics(configuration: SiteConfiguration, served: ServedForecast) -> bytes:
    parts = []
    for name, documentation, samples in _iterate_gauges(configuration, served):
        name = f"splitcast_{name}"
        parts.append(f"# HELP {name} {documentation}\n# TYPE {name} gauge\n".encode())
        parts.append("".join(f"{name}{{{labels}}} {value}\n" for labels, value in samples).encode())
    return encode_response(b"".join(parts), content_type=CONTENT_TYPE)


def _iterate_gauges(
    configuration: SiteConfiguration, served: ServedForecast
) -> Iterator[tuple[str, str, Samples]]:
    forecast = served.content.decode_forecast(served.step, served.neighbor_steps)
    parameters, site = configuration.manifest.parameters, _format_label("site", forecast.site_id)
    steps = [(f"{site},{_format_label('mode', forecast.mode)}", forecast.step)]
    yield "forecast_step", "The saved step that produced these forecasts", steps
    steps = [(_format_label("neighbor", key), x) for key, x in forecast.neighbor_steps.items()]
    yield "forecast_neighbor_step", "The step of each embedding that was used", steps
    yield "forecast_origin_timestamp_seconds", "Start of the horizons", [(site, forecast.origin)]
    gauges = {
        "forecast_speed": ("speed", f"Forecast speed, in {parameters.get_speed_unit()}"),
        f"forecast_{forecast.target}": ("values", f"Forecast, in {parameters.unit}"),
        "congestion_probability": ("congestion", "Of a speed under 60% of the free-flow speed"),
    }
    labels = [_format_label("detector", key) for key in forecast.detector_ids]
    for name, (field, documentation) in gauges.items():
        if (values := getattr(forecast, field)) is not None:
            rows = values.astype(float).round(forecast.get_decimal_count(field)).tolist()
            yield name, documentation, _iterate_horizons(labels, rows)
    calculator = RouteCalculator(configuration, served)
    routes = list(map(calculator.compute_route, calculator.routes))
    labels = [_format_label("route", route.route_id) for route in routes]
    for field, (name, documentation) in ROUTE_GAUGES.items():
        yield name, documentation, _iterate_horizons(labels, [getattr(x, field) for x in routes])


def _iterate_horizons(labels: list[str], rows: Sequence[Sequence[float | None]]) -> Samples:
    """An unknown value has no sample."""
    for label, row in zip(labels, rows, strict=True):
        for horizon, value in zip(HORIZONS_MIN, row, strict=True):
            if value is not None and not math.isnan(value):
                yield f'{label},horizon_min="{horizon}"', value


def _format_label(name: str, value: str) -> str:
    return f'{name}="{value.translate(LABEL_ESCAPES)}"'
