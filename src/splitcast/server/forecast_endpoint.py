"""The endpoints that depend on the current forecast."""

import asyncio
from collections.abc import Callable, Hashable, Iterator
from functools import partial
from http import HTTPStatus
from operator import itemgetter
from time import monotonic

from splitcast.http.authentication import Grant
from splitcast.http.endpoint import Endpoint, Retry, ServerCall
from splitcast.http.large_response import LargeResponse, RowStore
from splitcast.http.request_parser import Request
from splitcast.http.responses import RETRY_HEADER, HttpError, encode_error_response
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.schema import forecast_schema
from splitcast.schema.forecast_query import DEFAULT_VARIANT, Variant, parse_forecast_query
from splitcast.server.backend import ServingBackend
from splitcast.server.forecast_encoding import ForecastEncoder, Selection, encode_not_modified
from splitcast.server.forecast_formats import MAX_JOINED_COUNT, JsonLayout, build_selector
from splitcast.server.forecast_stream import UNAVAILABLE, EventStream
from splitcast.server.layout_renderer import LayoutRenderer, Rendering, require_turn

UNAVAILABLE_RESPONSE_TTL_S = 0.25  # its cause comes from the status, which is costly to build
_INVALID_QUERY = "The query is invalid"
_NOT_SERVING = "The site is recovering and serves no forecasts"


class ForecastService:
    """Handles /v1/forecast and its stream, and owns their `ForecastEncoder`."""

    def __init__(
        self, backend: ServingBackend, authorize: Callable[[Request], Grant], row_store: RowStore
    ) -> None:
        self.encoder = ForecastEncoder(backend.configuration.manifest, row_store)
        self._backend, self._row_store = backend, row_store
        self._authorize = authorize
        self._unavailable_response, self._unavailable_expiry = b"", 0.0
        self._renderer = LayoutRenderer(lambda: self.encoder)

    def reload_manifest(self) -> None:
        if not self.encoder.try_set_manifest(manifest := self._backend.configuration.manifest):
            self.encoder = ForecastEncoder(manifest, self._row_store)

    def render_default_layout(self) -> None:
        """Do the work of a process's first requests, which is 0.1 s at 20,000 detectors."""
        if forecast := self._backend.get_forecast():
            self.encoder.set_forecast(forecast)
            self.encoder.get_site_rows(DEFAULT_VARIANT)

    def answer_query(
        self, query: bytes, known_tags: bytes | None = None, request: Request | None = None
    ) -> bytes | LargeResponse | Retry:
        """`known_tags` is the value of If-None-Match. `request` records the rendering to await."""
        detectors, variant = parse_forecast_query(query) if query else (None, DEFAULT_VARIANT)
        if (forecast := self._backend.get_forecast()) is None:
            return self.answer_without_forecast()
        (encoder := self.encoder).set_forecast(forecast)
        selection = encoder.select_detectors(detectors)
        if known_tags:
            entity_tag = encoder.get_entity_tag(variant)
            # Without its closing quote, it also matches a tag to which a proxy has appended -gzip.
            if entity_tag[:-1] in known_tags or known_tags == b"*":
                return encode_not_modified(forecast, entity_tag)
        plan = self.plan_rendering(selection, variant, request.rendering if request else None)
        if isinstance(plan, bool):
            return encoder.encode_response(selection, variant, is_temporary=not plan)
        if request:
            request.rendering = plan
        return Retry(plan)

    def plan_rendering(
        self, selection: Selection, variant: Variant, awaited: Rendering | None
    ) -> bool | Rendering:
        """Return True to use the cached layout, False for a temporary one, or a future to await.

        A small selection never waits. A large one waits for one rendering, which it then passes as
        `awaited`, and renders what has changed since itself.
        """
        if (layout := self.encoder.find_layout(variant)) and selection.is_rendered(layout):
            return True
        if selection.is_small():
            if layout:
                self._renderer.start_rendering(variant)  # for the next requests
            return False
        if awaited:
            require_turn(awaited)
            if layout:
                return True
        return self._renderer.start_rendering(variant)

    def get_forecast(self, call: ServerCall) -> bytes | LargeResponse | Retry:
        if call.request.headers.get(b"if-match", b"*") != b"*":  # RFC 9110, 13.1.1
            message = "If-Match cannot match the weak ETag of a forecast; use If-None-Match"
            raise HttpError(HTTPStatus.PRECONDITION_FAILED, message)
        request = call.request
        return self.answer_query(request.query, request.headers.get(b"if-none-match"), request)

    def stream_forecasts(self, call: ServerCall) -> EventStream:
        min_interval_s = call.parse_query(forecast_schema.StreamQuery).min_interval_s
        parameters = call.request.query.split(b"&")
        query = b"&".join(each for each in parameters if not each.startswith(b"min_interval_s="))
        source = _StreamQuery(self, query)
        if forecast := self._backend.get_forecast():
            source.get_version(forecast)  # an unknown detector is a 400, and not an event
        return EventStream(partial(self._authorize, call.request), source, min_interval_s)

    def build_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint(
                path="/v1/forecast",
                permission="read",
                handler=self.get_forecast,
                summary="The current forecast, tagged with the steps that produced it",
                query=forecast_schema.ForecastQuery,
                response=forecast_schema.Forecast,
                other_response_types=("text/csv", "application/geo+json", "application/xml"),
                other_statuses={
                    304: "If-None-Match lists the ETag, so only the steps have changed. "
                    "They are in the headers Splitcast-Step and Splitcast-Neighbor-Steps",
                    400: _INVALID_QUERY,
                    412: "If-Match is not *, and a weak ETag matches nothing else",
                    503: _NOT_SERVING,
                },
            ),
            Endpoint(
                path="/v1/forecast/stream",
                permission="read",
                handler=self.stream_forecasts,
                summary="Events: `forecast` whenever its content changes, `unavailable`, `error`",
                query=forecast_schema.StreamQuery,
                other_response_types=("text/event-stream",),
                other_statuses={400: _INVALID_QUERY},
            ),
        ]

    def answer_without_forecast(self) -> bytes | Retry:
        if (future := self._backend.wait_for_forecast()) is not None:
            return Retry(future)
        if monotonic() >= self._unavailable_expiry:
            causes = "; ".join(self._backend.list_problem_messages()) or "see /v1/status"
            message = f"the site is not serving forecasts: {causes}"
            error = HttpError(HTTPStatus.SERVICE_UNAVAILABLE, message, RETRY_HEADER)
            self._unavailable_response = encode_error_response(error)
            self._unavailable_expiry = monotonic() + UNAVAILABLE_RESPONSE_TTL_S
        return self._unavailable_response


class _StreamQuery:
    """The `EventSource` of a stream. It keeps all that a change of the values leaves valid."""

    __slots__ = (
        "_block_flags",
        "_detectors",
        "_flags",
        "_is_temporary",
        "_rendering",
        "_select_blocks",
        "_select_entries",
        "_selection",
        "_service",
        "_unavailable_response",
        "_variant",
    )

    def __init__(self, service: ForecastService, query: bytes) -> None:
        self._service = service
        self._detectors, self._variant = parse_forecast_query(query)
        self._selection: Selection | None = None
        self._rendering: Rendering | None = None  # that the next event has awaited
        self._block_flags: object = None  # those of its blocks, from which `_flags` was encoded

    def get_version(self, forecast: ServedForecast | None) -> Hashable | None:
        if forecast is None:
            if isinstance(response := self._service.answer_without_forecast(), Retry):
                return None
            self._unavailable_response = response
            return UNAVAILABLE
        (encoder := self._service.encoder).set_forecast(forecast)
        if (selection := self._selection) is None or selection.detectors is not encoder.detectors:
            self._select_detectors(encoder)
        return hash((encoder.summary_digest, self._select_blocks(encoder.block_digests)))

    def prepare_data(self) -> asyncio.Future[bool] | None:
        assert self._selection is not None
        if self._rendering is None or self._rendering.done():
            plan = self._service.plan_rendering(self._selection, self._variant, self._rendering)
            self._rendering = None if isinstance(plan, bool) else plan
            self._is_temporary = plan is False
        return self._rendering

    def encode_data(self, forecast: ServedForecast | None) -> bytes | Iterator[bytes]:
        if forecast is None:
            return self._unavailable_response.partition(b"\r\n\r\n")[2]
        encoder, selection = self._service.encoder, self._selection
        assert selection is not None
        if self._is_temporary or not 0 < len(selection.positions or ()) <= MAX_JOINED_COUNT:
            return encoder.encode_body(selection, self._variant, self._is_temporary)[2]
        layout = encoder.get_layout(self._variant)
        assert isinstance(layout, JsonLayout) and selection.positions
        layout.render_blocks(selection.blocks)
        if (block_flags := self._select_blocks(layout.block_flags)) != self._block_flags:
            self._flags = layout.encode_flags(selection.positions)
        self._block_flags = block_flags  # the next comparison is then by identity
        return encoder.tags + layout.encode_text(self._select_entries, self._flags)

    def _select_detectors(self, encoder: ForecastEncoder) -> None:
        selection = encoder.select_detectors(self._detectors)
        detectors, positions, blocks = selection.detectors, selection.positions, selection.blocks
        self._selection = Selection(detectors, positions, tuple(blocks))
        if positions:
            self._select_entries = build_selector(positions)
        self._select_blocks = itemgetter(*blocks)
        self._block_flags = None
