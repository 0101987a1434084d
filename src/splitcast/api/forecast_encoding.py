"""The query and the JSON response of GET /v1/forecast.

Numbers are formatted once per Forecast, on its first request. A response for a subset of
detectors joins those fragments, so memory does not depend on the number of distinct queries.
"""

from operator import add
from time import gmtime, strftime
from urllib.parse import quote, unquote_plus

import orjson

from splitcast.api.responses import build_response_template
from splitcast.engine.forecast import Forecast
from splitcast.errors import InputError
from splitcast.region.manifest import HORIZONS_MIN, UNITS

# The percent-encoded `detectors` parameter (None selects all), and the horizons in minutes.
ForecastQuery = tuple[bytes | None, tuple[int, ...]]
WHOLE_SITE_QUERY: ForecastQuery = (None, HORIZONS_MIN)

_DECIMALS = {"flow": 2, "speed": 2, "occupancy": 4}
_HORIZONS_BY_TEXT = {str(horizon): horizon for horizon in HORIZONS_MIN}
_RESPONSE_TEMPLATE = build_response_template()


def parse_forecast_query(query: bytes) -> ForecastQuery:
    """Parse a query string. The values of a repeated parameter are concatenated."""
    if not query:
        return WHOLE_SITE_QUERY
    detectors: bytes | None = None
    horizons: tuple[int, ...] = ()
    for parameter in query.split(b"&"):
        name, _, value = parameter.partition(b"=")
        if name == b"detectors":
            detectors = value if detectors is None else detectors + b"," + value
        elif name == b"horizons":
            horizons = tuple(dict.fromkeys(horizons + _parse_horizons(value)))
        elif parameter:
            raise InputError(
                f"unknown query parameter {_decode_component(name)!r:.100}; "
                "expected detectors or horizons"
            )
    return detectors, horizons or HORIZONS_MIN


def _parse_horizons(value: bytes) -> tuple[int, ...]:
    try:
        return tuple(
            _HORIZONS_BY_TEXT[text.strip()] for text in _decode_component(value).split(",")
        )
    except KeyError as error:
        raise InputError(
            f"unknown horizon {error.args[0]!r:.100}; expected minutes out of {list(HORIZONS_MIN)}"
        ) from None


def _decode_component(component: bytes) -> str:
    return unquote_plus(component.decode(errors="replace"))


def _format_time(timestamp: int | None) -> str | None:
    return None if timestamp is None else strftime("%Y-%m-%dT%H:%M:%SZ", gmtime(timestamp))


class ForecastEncoder:
    """Encodes responses, and caches the fragments of the most recent Forecast by identity."""

    def __init__(self, unit: str = UNITS["flow"][0]) -> None:
        self._unit = unit
        self._forecast: Forecast | None = None
        self._whole_site_response = b""
        # horizons -> (the JSON before the flags, one '"id":[1,2,3' entry per detector)
        self._fragments: dict[tuple[int, ...], tuple[bytes, list[bytes]]] = {}
        self._entries: dict[tuple[int, ...], list[bytes]] = {}
        self._entries_key: object = None
        self._flagged_ids: dict[str, frozenset[str]] = {}
        self._detector_ids: tuple[str, ...] = ()
        self._entry_prefixes: list[bytes] = []
        self._index_by_quoted_id: dict[bytes, int] = {}

    def encode_response(self, forecast: Forecast, query: ForecastQuery) -> bytes:
        if forecast is not self._forecast:
            self._replace_forecast(forecast)
        if query is WHOLE_SITE_QUERY and self._whole_site_response:
            return self._whole_site_response
        detectors, horizons = query
        metadata, entries = self._fragments.get(horizons) or self._add_fragments(forecast, horizons)
        flags = forecast.detector_flags
        if detectors is not None:
            indices = self._find_indices(detectors)
            entries = [entries[index] for index in indices]
            if flags:
                flags = self._select_flags(indices)
        body = b'%b,"detector_flags":%b,"forecasts":{%b]}}' % (
            metadata,
            orjson.dumps(flags) if flags else b"{}",
            b"],".join(entries),
        )
        response = _RESPONSE_TEMPLATE % (len(body), body)
        if query is WHOLE_SITE_QUERY:
            self._whole_site_response = response
        return response

    def _replace_forecast(self, forecast: Forecast) -> None:
        self._forecast = forecast
        self._whole_site_response = b""
        self._fragments.clear()
        # Most steps change the tags, but not the values.
        entries_key = forecast.detector_ids, forecast.target, forecast.values.tobytes()
        if entries_key != self._entries_key:
            self._entries_key = entries_key
            self._entries.clear()
        self._flagged_ids = {flag: frozenset(ids) for flag, ids in forecast.detector_flags.items()}
        if forecast.detector_ids != self._detector_ids:
            self._detector_ids = ids = forecast.detector_ids
            self._entry_prefixes = [orjson.dumps(detector_id) + b":[" for detector_id in ids]
            self._index_by_quoted_id = {
                quote(detector_id).encode(): index for index, detector_id in enumerate(ids)
            }

    def _add_fragments(
        self, forecast: Forecast, horizons: tuple[int, ...]
    ) -> tuple[bytes, list[bytes]]:
        metadata = orjson.dumps(
            {
                "site_id": forecast.site_id,
                "step": forecast.step,
                "mode": forecast.mode,
                "neighbor_steps": forecast.neighbor_steps,
                "missing_neighbors": forecast.missing_neighbors,
                "origin": _format_time(forecast.origin),
                "latest_reading": _format_time(forecast.latest_reading),
                "unit": self._unit,
                "interval_s": forecast.interval_s,
                "horizons_min": horizons,
            }
        )
        if horizons not in self._entries:
            self._entries[horizons] = self._format_entries(forecast, horizons)
        self._fragments[horizons] = metadata[:-1], self._entries[horizons]
        return self._fragments[horizons]

    def _format_entries(self, forecast: Forecast, horizons: tuple[int, ...]) -> list[bytes]:
        values = forecast.values
        if horizons != HORIZONS_MIN:
            values = values[:, [HORIZONS_MIN.index(horizon) for horizon in horizons]]
        values = values.copy(order="C").round(_DECIMALS[forecast.target])
        rows = orjson.dumps(values, option=orjson.OPT_SERIALIZE_NUMPY)[2:-2].split(b"],[")
        return list(map(add, self._entry_prefixes, rows))

    def _find_indices(self, detectors: bytes) -> dict[int, None]:
        """Return the selected detector indices as an ordered set."""
        indices: dict[int, None] = {}
        for component in detectors.split(b","):
            index = self._index_by_quoted_id.get(component)
            if index is None:
                indices.update(dict.fromkeys(self._find_decoded_indices(component)))
            else:
                indices[index] = None
        return indices

    def _find_decoded_indices(self, component: bytes) -> list[int]:
        """Resolve another spelling of an id, or a list whose commas the client encoded."""
        quoted = quote(_decode_component(component)).encode()
        quoted_ids = [quoted] if quoted in self._index_by_quoted_id else quoted.split(b"%2C")
        try:
            return [self._index_by_quoted_id[quoted_id] for quoted_id in quoted_ids]
        except KeyError as error:
            detector_id = _decode_component(error.args[0])
            raise InputError(f"unknown detector {detector_id!r:.100} in detectors") from None

    def _select_flags(self, indices: dict[int, None]) -> dict[str, list[str]]:
        flags: dict[str, list[str]] = {}
        for flag, flagged_ids in self._flagged_ids.items():
            for index in indices:
                if (detector_id := self._detector_ids[index]) in flagged_ids:
                    flags.setdefault(flag, []).append(detector_id)
        return flags
