"""Encodes forecast responses, and caches what the next request can reuse.

Numbers are formatted when their block has changed, on the next request for it. Responses for
subsets of detectors are not cached, so memory does not depend on the number of distinct queries.
"""

import json
import random
from collections.abc import Collection, Sequence

import orjson
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from splitcast.http.large_response import (
    MIN_LARGE_BYTES,
    LargeResponse,
    Rows,
    RowStore,
    generate_chunks,
)
from splitcast.ipc.forecast_content import Content
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.region.manifest import Manifest
from splitcast.schema.forecast_query import DEFAULT_VARIANT, Variant, resolve_detectors
from splitcast.server.datex_layout import DatexLayout
from splitcast.server.forecast_formats import (
    CsvLayout,
    Detectors,
    GeoJsonLayout,
    JsonLayout,
    ResponseLayout,
)

MIN_CACHED_VARIANTS, MAX_CACHED_VARIANTS = 4, 32
MAX_CACHED_ENTRIES = 160_000  # of all variants together, within the two limits above
MAX_CACHED_DATEX_ENTRIES = 40_000  # of up to 3 KB each; one variant is cached at any size
LAYOUTS: dict[str, type[ResponseLayout]] = {
    "json": JsonLayout,
    "csv": CsvLayout,
    "geojson": GeoJsonLayout,
    "datex2": DatexLayout,
}


class Selection(Struct, gc=False):
    """The detectors of a query."""

    detectors: Detectors  # for which the other fields are valid
    positions: Sequence[int] | None  # None for the whole site
    blocks: Collection[int]


class ForecastEncoder:
    """Owns the layouts of the forecast that was last passed to `set_forecast`."""

    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        self._row_store = RowStore()
        self._layouts: dict[Variant, ResponseLayout] = {}
        self._content: Content | None = None  # it is everything but the numbers of the steps
        self._site_rows: dict[Variant, Rows] = {}
        self._site_responses: dict[Variant, bytes] = {}  # of this step, unless they are large
        self.forecast: ServedForecast | None = None

    def try_set_manifest(self, manifest: Manifest) -> bool:
        """Return False if it changes a response. A hub's new encoder takes 0.1 s to fill."""
        is_new = self._content is not None and manifest is not self._manifest
        if is_new and not self.detectors.has_same_labels(manifest):
            return False
        self._manifest = manifest
        return True

    def set_forecast(self, forecast: ServedForecast) -> None:
        if forecast is not self.forecast:
            if forecast.content is not self._content:
                self._set_content(forecast.content)
            fields = self._tag_fields
            fields["step"], fields["neighbor_steps"] = forecast.step, forecast.neighbor_steps
            self.forecast, self.tags = forecast, orjson.dumps(fields)[:-1]
            self._site_responses.clear()

    def select_detectors(self, detectors: bytes | None) -> Selection:
        """`detectors` is the percent-encoded list of a query, or None for all."""
        if detectors is None:
            return self._site_selection
        keys, positions_by_key = dict.fromkeys(detectors.split(b",")), self.detectors.positions
        try:
            positions = tuple(map(positions_by_key.__getitem__, keys))
        except KeyError:
            keys = resolve_detectors(keys, positions_by_key)
            positions = tuple(map(positions_by_key.__getitem__, keys))
        blocks = set(map(self.detectors.blocks_by_position.__getitem__, positions))
        return Selection(self.detectors, positions, blocks)

    def get_layout(self, variant: Variant) -> ResponseLayout:
        assert self._content is not None
        if (layout := self._layouts.get(variant)) is None:
            layout = self._create_layout(variant)
        elif layout.content is self._content:
            return layout
        layout.set_content(self._content, self._digest)
        return layout

    def encode_response(
        self, selection: Selection, variant: Variant = DEFAULT_VARIANT
    ) -> bytes | LargeResponse:
        if selection.positions is None and (response := self._site_responses.get(variant)):
            return response
        assert self.forecast is not None
        layout = self.get_layout(variant)
        if selection.positions is None:
            rows: list[bytes] = self.get_site_rows(variant)
        else:
            layout.render_blocks(selection.blocks)
            rows = layout.encode_rows(selection.positions)
        prefix, separator, suffix = layout.build_frame(self.forecast, self.tags)
        row_bytes = rows.byte_count if isinstance(rows, Rows) else sum(map(len, rows))
        length = len(prefix) + row_bytes + len(separator) * (len(rows) - 1) + len(suffix)
        if length >= MIN_LARGE_BYTES:
            rows = rows if isinstance(rows, Rows) else self._row_store.add_rows(rows)
            chunks = generate_chunks(prefix, rows, separator, suffix)
            return LargeResponse(layout.head_template % (length, b""), chunks)
        response = layout.head_template % (length, prefix + separator.join(rows) + suffix)
        if selection.positions is None:
            self._site_responses[variant] = response
        return response

    def get_site_rows(self, variant: Variant) -> Rows:
        """Return the part of the whole site's body that does not depend on the steps."""
        if not (rows := self._site_rows.get(variant)):
            (layout := self.get_layout(variant)).render_blocks(self._site_selection.blocks)
            rows = self._site_rows[variant] = self._row_store.add_rows(layout.encode_rows(None))
        return rows

    def _set_content(self, content: Content) -> None:
        if self._content is None or content.detectors != self.detectors.encoded_table:
            self.detectors: Detectors = Detectors(self._manifest, content.detectors)
            self._site_selection: Selection = Selection(
                self.detectors, None, range(len(content.blocks))
            )
            self._layouts.clear()
            self.block_digests = list(map(xxh3_64_intdigest, content.blocks))
        else:
            for index, block in enumerate(content.blocks):
                if block is not self._content.blocks[index]:
                    self.block_digests[index] = xxh3_64_intdigest(block)
        self.summary_digest = xxh3_64_intdigest(content.parts[0], self.detectors.digest)
        self._digest = xxh3_64_intdigest(orjson.dumps(self.block_digests), self.summary_digest)
        self._site_rows.clear()
        self._content, summary = content, content.summary
        self._tag_fields: dict[str, object] = {
            "site_id": summary.site_id,
            "step": 0,
            "mode": summary.mode,
            "neighbor_steps": {},
            "missing_neighbors": summary.missing_neighbors,
        }

    def _create_layout(self, variant: Variant) -> ResponseLayout:
        detector_count = len(self.detectors.ids)
        fitting_count = max(MAX_CACHED_ENTRIES // detector_count, MIN_CACHED_VARIANTS)
        max_datex_count = max(MAX_CACHED_DATEX_ENTRIES // detector_count, 1)
        candidates = [each for each in self._layouts if each.format == variant.format == "datex2"]
        if len(candidates) < max_datex_count:
            is_full = len(self._layouts) >= min(fitting_count, MAX_CACHED_VARIANTS)
            candidates = [each for each in self._layouts if is_full and each is not DEFAULT_VARIANT]
        if candidates:
            evicted = random.choice(candidates)  # a cycle of variants would defeat any order
            del self._layouts[evicted]
            self._site_rows.pop(evicted, None)
            self._site_responses.pop(evicted, None)
        layout = self._layouts[variant] = LAYOUTS[variant.format](self.detectors, variant)
        return layout


def encode_not_modified(forecast: ServedForecast, entity_tag: bytes) -> bytes:
    """Return a 304. Its headers tag the client's values with the current steps (P3-P5)."""
    return (
        b"HTTP/1.1 304 Not Modified\r\nCache-Control: no-store\r\nETag: W/%b\r\n"
        b"Splitcast-Step: %d\r\nSplitcast-Neighbor-Steps: %b\r\n\r\n"
    ) % (entity_tag, forecast.step, json.dumps(forecast.neighbor_steps).encode())
