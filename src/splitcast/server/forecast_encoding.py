"""Encodes forecast responses, and caches what the next request can reuse.

Numbers are formatted when they change, on the next request. Responses for subsets of detectors are
not cached, so memory does not depend on the number of distinct queries. Most requests find the CPU
caches cold, where each call costs microseconds (journal/serving-fast-path.md).
"""

import json
import random
from typing import NamedTuple

import orjson

from splitcast.region.manifest import Manifest
from splitcast.schema.forecast import Forecast
from splitcast.schema.forecast_query import DEFAULT_VARIANT, Variant, resolve_detectors
from splitcast.server.forecast_formats import LAYOUTS, Detectors, JsonLayout, ResponseLayout

MAX_CACHED_VARIANTS = 32


class ResponseParts(NamedTuple):
    """The default response without its length and its tags, which `tag_fields` encodes to."""

    status_line: bytes  # without its CRLF
    headers: bytes  # up to the value of Content-Length
    after_length: bytes  # up to the body
    tag_fields: dict[str, object]
    site_tail: bytes  # the rest of the body for all detectors
    subset_tail: bytes  # the same up to the value of detector_flags
    entries: dict[bytes, bytes | None]  # those of JsonLayout; None for a flagged detector
    flagged_entries: dict[bytes, tuple[bytes, bytes]]  # the entry, and detector_flags for it alone


class ForecastEncoder:
    """Owns the encoded responses of the most recent Forecast, which it recognizes by identity."""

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
        self._layouts: dict[Variant, ResponseLayout] = {}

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

    def split_response(self, forecast: Forecast) -> ResponseParts:
        head, _, body = self.encode_response(forecast).partition(b"\r\n\r\n")
        status_line, _, headers = head.partition(b"\r\n")
        headers, name, rest = headers.partition(b"Content-Length: ")
        layout = self._layouts[DEFAULT_VARIANT]
        assert isinstance(layout, JsonLayout)
        return ResponseParts(
            status_line,
            headers + name,
            rest.lstrip(b"0123456789") + b"\r\n\r\n",
            _build_tag_fields(forecast),
            body.removeprefix(self._tags),
            *layout.subset_parts,
        )

    def _replace_forecast(self, forecast: Forecast) -> None:
        arrays = [forecast.values, forecast.typical, forecast.lower, forecast.upper]
        arrays += forecast.speed, forecast.congestion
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
        self._tags = orjson.dumps(_build_tag_fields(forecast))[:-1]
        self._site_responses.clear()
        self.forecast = forecast

    def _create_layout(self, forecast: Forecast, variant: Variant) -> ResponseLayout:
        if len(self._layouts) >= MAX_CACHED_VARIANTS:
            evicted = random.choice(list(self._layouts))  # a cycle of variants defeats any order
            del self._layouts[evicted]
            self._site_responses.pop(evicted, None)
        layout = LAYOUTS[variant.format](forecast, self._detectors, variant)
        self._layouts[variant] = layout
        return layout


def _build_tag_fields(forecast: Forecast) -> dict[str, object]:
    return {
        "site_id": forecast.site_id,
        "step": forecast.step,
        "mode": forecast.mode,
        "neighbor_steps": forecast.neighbor_steps,
        "missing_neighbors": forecast.missing_neighbors,
    }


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
