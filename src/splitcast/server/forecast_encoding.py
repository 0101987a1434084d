"""Encodes forecast responses, and caches what the next request can reuse.

Numbers are formatted when their block has changed, on the next request for it. Responses for
subsets of detectors are not cached, so memory does not depend on the number of distinct queries.
The cache has room for the layouts of a few variants. A small selection in any other variant gets a
temporary layout of only its own detectors, and evicts no layout that is in use.
"""

import json
from collections.abc import Collection, Iterator, Sequence
from time import monotonic

import orjson
from msgspec import Struct
from xxhash import xxh3_64_intdigest

from splitcast.http.large_response import (
    LargeResponse,
    Rows,
    RowStore,
    frame_body,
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
    compute_entity_tag,
)

MIN_CACHED_VARIANTS, MAX_CACHED_VARIANTS = 4, 32
MAX_CACHED_ENTRIES = 160_000  # of all variants together, within the two limits above
MAX_CACHED_DATEX_ENTRIES = 40_000  # of up to 3 KB each; one variant is cached at any size
MIN_UNUSED_S = 60.0  # of a cached layout, before a small selection may replace it
MAX_SMALL_SELECTION_SIZE = 512  # detectors
MAX_INLINE_BLOCK_COUNT = 16  # stale blocks that a request renders in a cached layout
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

    def is_small(self) -> bool:
        return len(self.positions or self.detectors.ids) <= MAX_SMALL_SELECTION_SIZE

    def is_rendered(self, layout: ResponseLayout) -> bool:
        """Return whether so little of it is stale that rendering it delays no other request."""
        return (
            len(self.blocks) <= MAX_INLINE_BLOCK_COUNT
            or len(layout.stale_blocks.intersection(self.blocks)) <= MAX_INLINE_BLOCK_COUNT
        )


class ForecastEncoder:
    """Owns the layouts of the forecast that was last passed to `set_forecast`."""

    def __init__(self, manifest: Manifest, row_store: RowStore | None = None) -> None:
        self._manifest = manifest
        self._row_store = row_store or RowStore()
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

    def get_entity_tag(self, variant: Variant) -> bytes:
        return compute_entity_tag(variant, self._digest)

    def get_layout(self, variant: Variant) -> ResponseLayout:
        """Return the cached layout of `variant`. A new one may evict the least recently used."""
        assert self._content is not None
        if (layout := self._layouts.get(variant)) is None:
            if evicted := self._select_evicted_variant(variant):
                del self._layouts[evicted]
                self._site_rows.pop(evicted, None)
                self._site_responses.pop(evicted, None)
            layout = self._layouts[variant] = LAYOUTS[variant.format](self.detectors, variant)
            layout.set_content(self._content, self._digest)
        elif layout.content is not self._content:
            layout.set_content(self._content, self._digest)
        layout.use_time = monotonic()
        return layout

    def find_layout(self, variant: Variant) -> ResponseLayout | None:
        """Like `get_layout`, but return None instead of evicting a layout that is in use."""
        evicted = None if variant in self._layouts else self._select_evicted_variant(variant)
        if evicted and monotonic() < self._layouts[evicted].use_time + MIN_UNUSED_S:
            return None
        return self.get_layout(variant)

    def encode_response(
        self, selection: Selection, variant: Variant = DEFAULT_VARIANT, is_temporary: bool = False
    ) -> bytes | LargeResponse:
        """With `is_temporary`, it neither uses nor changes the cached layouts."""
        if selection.positions is None and (cached := self._site_responses.get(variant)):
            return cached
        layout, length, body = self.encode_body(selection, variant, is_temporary)
        response = frame_body(layout.head_template, length, body)
        if selection.positions is None and not is_temporary and isinstance(response, bytes):
            self._site_responses[variant] = response
        return response

    def encode_body(
        self, selection: Selection, variant: Variant, is_temporary: bool
    ) -> tuple[ResponseLayout, int, bytes | Iterator[bytes]]:
        """Return the layout, the body's length, and the body, or its chunks if it is large."""
        assert self.forecast is not None
        if is_temporary:
            layout = self._render_temporary_layout(selection, variant)
            rows = layout.encode_rows(None)
        elif selection.positions is None:
            layout, rows = self.get_layout(variant), self.get_site_rows(variant)
        else:
            (layout := self.get_layout(variant)).render_blocks(selection.blocks)
            rows = layout.encode_rows(selection.positions)
        return layout, *self._row_store.join_rows(
            rows, *layout.build_frame(self.forecast, self.tags)
        )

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

    def _render_temporary_layout(self, selection: Selection, variant: Variant) -> ResponseLayout:
        assert self._content is not None
        positions = selection.positions or self.detectors.site_positions
        detectors, content = self.detectors.extract_subset(self._content, positions)
        layout = LAYOUTS[variant.format](detectors, variant)
        layout.set_content(content, self._digest)
        layout.render_block(0)
        return layout

    def _select_evicted_variant(self, variant: Variant) -> Variant | None:
        """Return the variant that must make room for `variant`. The default one always has room."""
        if variant is DEFAULT_VARIANT:
            return None
        detector_count = len(self.detectors.ids)
        fitting_count = max(MAX_CACHED_ENTRIES // detector_count, MIN_CACHED_VARIANTS)
        max_datex_count = max(MAX_CACHED_DATEX_ENTRIES // detector_count, 1)
        candidates = [each for each in self._layouts if each.format == variant.format == "datex2"]
        if len(candidates) < max_datex_count:
            candidates = [each for each in self._layouts if each is not DEFAULT_VARIANT]
            if len(candidates) + 1 < min(fitting_count, MAX_CACHED_VARIANTS):
                return None
        return min(candidates, key=lambda each: self._layouts[each].use_time)


def encode_not_modified(forecast: ServedForecast, entity_tag: bytes) -> bytes:
    """Return a 304. Its headers tag the client's values with the current steps (P3-P5)."""
    return (
        b"HTTP/1.1 304 Not Modified\r\nCache-Control: no-store\r\nETag: W/%b\r\n"
        b"Splitcast-Step: %d\r\nSplitcast-Neighbor-Steps: %b\r\n\r\n"
    ) % (entity_tag, forecast.step, json.dumps(forecast.neighbor_steps).encode())
