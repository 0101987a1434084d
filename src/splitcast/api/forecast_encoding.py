"""Encodes forecast responses, and caches what the next request can reuse.

Numbers are formatted when they change, on the next request. Responses for subsets of detectors are
not cached, so memory does not depend on the number of distinct queries. Most requests find the CPU
caches cold, where each call costs microseconds (journal/serving-fast-path.md).
"""

import json
from collections.abc import Callable

import orjson

from splitcast.api.forecast_formats import LAYOUTS, Detectors, JsonLayout, Layout
from splitcast.api.forecast_query import DEFAULT_VARIANT, Variant, resolve_detectors
from splitcast.engine.forecast import Forecast
from splitcast.region.manifest import Manifest

MAX_CACHED_VARIANTS = 8
# A %-format of the body's length and the joined entries; the length without those; and the lookup
# of an entry, which fails for a flagged detector.
SubsetTemplate = tuple[bytes, int, Callable[[bytes], bytes]]


class ForecastEncoder:
    """Recognizes the most recent Forecast by identity."""

    __slots__ = (
        "_content",
        "_detectors",
        "_layouts",
        "_manifest",
        "_site_responses",
        "_tags",
        "forecast",
    )

    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        self._detectors = Detectors(manifest, ())
        # These change with every step.
        self.forecast: Forecast | None = None
        self._tags = b""
        self._site_responses: dict[Variant, bytes] = {}
        # These change with the content, which is everything but the numbers of the steps.
        self._content: object = None
        self._layouts: dict[Variant, Layout] = {}

    def encode_response(
        self, forecast: Forecast, detectors: bytes | None = None, variant: Variant = DEFAULT_VARIANT
    ) -> bytes:
        if forecast is not self.forecast:
            self._replace_forecast(forecast)
        if detectors is None and (response := self._site_responses.get(variant)):
            return response
        layout = self._layouts.get(variant) or self._create_layout(forecast, variant)
        if detectors is not None:
            keys = dict.fromkeys(detectors.split(b","))
            try:
                return layout.encode_response(forecast, self._tags, keys)
            except KeyError:
                keys = resolve_detectors(keys, layout.entries)
                return layout.encode_response(forecast, self._tags, keys)
        response = layout.encode_response(forecast, self._tags, layout.entries)
        self._site_responses[variant] = response
        return response

    def build_subset_template(self, dated_headers: bytes) -> SubsetTemplate | None:
        """Return the default response to the current forecast, with its detectors left open."""
        layout = self._layouts.get(DEFAULT_VARIANT)
        if self.forecast is None or not isinstance(layout, JsonLayout):
            return None
        response = layout.encode_response(self.forecast, self._tags, ())
        length = len(response.partition(b"\r\n\r\n")[2])
        template = response.replace(b"\r\n", dated_headers, 1).replace(b"%", b"%%")
        template = template.replace(b"Content-Length: %d" % length, b"Content-Length: %d", 1)
        return (
            template.removesuffix(b"]}}") + b"%b]}}",
            length,
            layout.unflagged_entries.__getitem__,
        )

    def _replace_forecast(self, forecast: Forecast) -> None:
        arrays = forecast.values, forecast.typical, forecast.lower, forecast.upper, forecast.speed
        content = (
            [values is None or values.tobytes() for values in arrays],
            forecast.origin,
            forecast.latest_reading,
            forecast.detector_flags,
            forecast.detector_ids,
            forecast.target,
            forecast.interval_s,
            forecast.mode,
            forecast.missing_neighbors,
            tuple(forecast.neighbor_steps),
        )
        if content != self._content:
            if forecast.detector_ids != self._detectors.ids:
                self._detectors = Detectors(self._manifest, forecast.detector_ids)
            self._layouts.clear()
            self._content = content
        tags = {
            "site_id": forecast.site_id,
            "step": forecast.step,
            "mode": forecast.mode,
            "neighbor_steps": forecast.neighbor_steps,
            "missing_neighbors": forecast.missing_neighbors,
        }
        self._tags = orjson.dumps(tags)[:-1]
        self._site_responses.clear()
        self.forecast = forecast

    def _create_layout(self, forecast: Forecast, variant: Variant) -> Layout:
        if len(self._layouts) >= MAX_CACHED_VARIANTS:
            self._layouts.clear()
            self._site_responses.clear()
        layout = LAYOUTS[variant.format](forecast, self._detectors, variant)
        self._layouts[variant] = layout
        return layout


def get_entity_tag(response: bytes) -> bytes:
    """Return the quoted part of a forecast response's ETag."""
    start = response.index(b'ETag: W/"') + len(b"ETag: W/")
    return response[start : response.index(b"\r", start)]


def encode_not_modified(forecast: Forecast, entity_tag: bytes) -> bytes:
    """Return a 304. Its headers tag the client's values with the current steps (P3-P5)."""
    return (
        b"HTTP/1.1 304 Not Modified\r\nCache-Control: no-store\r\nETag: W/%b\r\n"
        b"Splitcast-Step: %d\r\nSplitcast-Neighbor-Steps: %b\r\n\r\n"
    ) % (entity_tag, forecast.step, json.dumps(forecast.neighbor_steps).encode())
