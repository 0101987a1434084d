"""A forecast as JSON, CSV or GeoJSON.

A layout holds one encoded entry per detector and none of the steps. So a response for any subset
only joins entries, and a layout outlives its step for as long as the values are unchanged.
"""

import csv
import io
from abc import ABC, abstractmethod
from collections.abc import Collection, Iterable, Sequence
from functools import cached_property
from operator import add
from time import gmtime, strftime
from urllib.parse import quote

import numpy as np
import orjson
from numpy.typing import NDArray
from xxhash import xxh3_64, xxh3_64_intdigest

from splitcast.http.responses import JSON_CONTENT_TYPE, build_response_template
from splitcast.region.manifest import Manifest
from splitcast.region.table import escape_formula
from splitcast.schema.forecast import Forecast
from splitcast.schema.forecast_query import Variant
from splitcast.schema.forecast_schema import INCLUDED_FIELDS
from splitcast.schema.quantities import HORIZONS_MIN

Fields = dict[str, NDArray[np.float32]]


class Detectors:
    """What the layouts need of the manifest."""

    def __init__(self, manifest: Manifest, detector_ids: tuple[str, ...]) -> None:
        self.ids = detector_ids
        self.unit = manifest.parameters.unit
        self.speed_unit = manifest.parameters.get_speed_unit()
        self.coordinates = manifest.coordinates
        self.digest = xxh3_64_intdigest(
            orjson.dumps([(each, manifest.coordinates.get(each)) for each in detector_ids])
        )
        self.quoted_ids = {each: quote(each).encode() for each in detector_ids}
        self.json_prefixes = [b"],%b:[" % orjson.dumps(each) for each in detector_ids]


class ResponseLayout(ABC):
    content_type: bytes
    entries: dict[bytes, bytes]  # by percent-encoded detector id

    def __init__(self, forecast: Forecast, detectors: Detectors, variant: Variant) -> None:
        context = {
            "origin": _format_time(forecast.origin),
            "latest_reading": _format_time(forecast.latest_reading),
            "unit": detectors.unit,
            "interval_s": forecast.interval_s,
            "horizons_min": variant.horizons,
        }
        self._speed_unit = (
            {"speed_unit": detectors.speed_unit} if "speed" in variant.include else {}
        )
        context |= self._speed_unit
        self._context = b",%b," % orjson.dumps(context)[1:-1]
        self._flags: dict[str, list[str]] = {}  # by detector id
        for flag, flagged_ids in forecast.detector_flags.items():
            for detector_id in flagged_ids:
                self._flags.setdefault(detector_id, []).append(flag)
        fields = _select_fields(forecast, variant)
        # The ETag covers everything that a response can contain, but the numbers of the steps.
        neighbors = [*forecast.neighbor_steps, forecast.mode, *forecast.missing_neighbors]
        digest = xxh3_64(orjson.dumps([context, neighbors, self._flags]), detectors.digest)
        for values in fields.values():
            digest.update(values.tobytes())
        header = b'ETag: W/"%b"\r\n' % digest.hexdigest().encode()
        self._template = build_response_template(content_type=self.content_type, headers=header)
        self._encode_entries(fields, detectors, variant)

    @abstractmethod
    def _encode_entries(self, fields: Fields, detectors: Detectors, variant: Variant) -> None:
        """Set `entries`."""

    @abstractmethod
    def encode_response(self, forecast: Forecast, tags: bytes, keys: Collection[bytes]) -> bytes:
        """`tags` is an unclosed JSON object, and `keys` selects from `entries`."""


class JsonLayout(ResponseLayout):
    """An entry starts with the two bytes `],`, which end the previous one."""

    content_type = JSON_CONTENT_TYPE

    def _encode_entries(self, fields: Fields, detectors: Detectors, variant: Variant) -> None:
        self._included = {}
        for name, values in fields.items():
            entries = map(add, detectors.json_prefixes, _format_rows(values))
            self._included[name.encode()] = dict(
                zip(detectors.quoted_ids.values(), entries, strict=True)
            )
        self.entries = self._included.pop(b"forecast")
        self._flagged_ids = {detectors.quoted_ids[each]: each for each in self._flags}

    def encode_response(self, forecast: Forecast, tags: bytes, keys: Collection[bytes]) -> bytes:
        body = b'%b%b"detector_flags":%b,"forecasts":{%b]}%b}' % (
            tags,
            self._context,
            self._encode_flags(keys) if self._flagged_ids else b"{}",
            b"".join(map(self.entries.__getitem__, keys))[2:],
            self._encode_included_fields(keys) if self._included else b"",
        )
        return self._template % (len(body), body)

    @cached_property
    def subset_parts(
        self,
    ) -> tuple[bytes, dict[bytes, bytes | None], dict[bytes, tuple[bytes, bytes]]]:
        """The last three fields of ResponseParts."""
        flagged = {key: (self.entries[key], self._encode_flags([key])) for key in self._flagged_ids}
        return self._context + b'"detector_flags":', self.entries | dict.fromkeys(flagged), flagged

    def _encode_flags(self, quoted_ids: Iterable[bytes]) -> bytes:
        flags: dict[str, list[str]] = {}
        for detector_id in filter(None, map(self._flagged_ids.get, quoted_ids)):
            for flag in self._flags[detector_id]:
                flags.setdefault(flag, []).append(detector_id)
        return orjson.dumps(flags)

    def _encode_included_fields(self, quoted_ids: Collection[bytes]) -> bytes:
        return b"".join(
            b',"%b":{%b]}' % (name, b"".join(map(entries.__getitem__, quoted_ids))[2:])
            for name, entries in self._included.items()
        )


class CsvLayout(ResponseLayout):
    """One row per detector. Every row ends with the tags, so that it can be used alone (P3)."""

    content_type = b"text/csv; charset=utf-8"
    _TAG_COLUMNS = (
        "origin",
        "unit",
        "site_id",
        "step",
        "mode",
        "neighbor_steps",
        "missing_neighbors",
    )

    def _encode_entries(self, fields: Fields, detectors: Detectors, variant: Variant) -> None:
        names, values = _build_table(fields, variant)
        columns = ["detector_id", "flags", *names, *self._TAG_COLUMNS, *self._speed_unit]
        self._header = b"%b\r\n" % _join_cells(columns)
        self._unit = detectors.unit
        self.entries = {
            quoted_id: b"%b,%b"
            % (_join_cells([each, " ".join(self._flags.get(each, ()))]), row.replace(b"null", b""))
            for (each, quoted_id), row in zip(
                detectors.quoted_ids.items(), _format_rows(values), strict=True
            )
        }

    def encode_response(self, forecast: Forecast, tags: bytes, keys: Collection[bytes]) -> bytes:
        cells = [_format_time(forecast.origin) or "", self._unit, forecast.site_id]
        cells += [str(forecast.step), forecast.mode]
        cells.append(" ".join(f"{name}={step}" for name, step in forecast.neighbor_steps.items()))
        cells += [" ".join(forecast.missing_neighbors), *self._speed_unit.values()]
        row_end = b",%b\r\n" % _join_cells(cells)
        body = b"".join((self._header, row_end.join(map(self.entries.__getitem__, keys)), row_end))
        return self._template % (len(body), body)


class GeoJsonLayout(ResponseLayout):
    """A FeatureCollection (RFC 7946) with flat properties, and the tags as foreign members."""

    content_type = b"application/geo+json"

    def _encode_entries(self, fields: Fields, detectors: Detectors, variant: Variant) -> None:
        names, values = _build_table(fields, variant)
        self.entries = {}
        values_template = "".join(f',"{name}":%b' for name in names).encode() + b"}}"
        rows = _format_rows(values)
        for (detector_id, quoted_id), row in zip(detectors.quoted_ids.items(), rows, strict=True):
            point = detectors.coordinates.get(detector_id)
            feature = {
                "type": "Feature",
                "id": detector_id,
                "geometry": point and {"type": "Point", "coordinates": point[::-1]},
                "properties": {
                    "detector_id": detector_id,
                    "flags": self._flags.get(detector_id, ()),
                },
            }
            properties = values_template % tuple(row.split(b","))
            self.entries[quoted_id] = orjson.dumps(feature)[:-2] + properties

    def encode_response(self, forecast: Forecast, tags: bytes, keys: Collection[bytes]) -> bytes:
        text = b'"type":"FeatureCollection","features":[%b]}' % b",".join(
            map(self.entries.__getitem__, keys)
        )
        body = tags + self._context + text
        return self._template % (len(body), body)


LAYOUTS: dict[str, type[ResponseLayout]] = {
    "json": JsonLayout,
    "csv": CsvLayout,
    "geojson": GeoJsonLayout,
}


def _format_time(timestamp: int | None) -> str | None:
    return None if timestamp is None else strftime("%Y-%m-%dT%H:%M:%SZ", gmtime(timestamp))


def _select_fields(forecast: Forecast, variant: Variant) -> Fields:
    """Return the rounded [detector, horizon] values of the forecast and of each included field."""
    arrays = {"forecast": forecast.values}
    for inclusion in variant.include:
        for name in INCLUDED_FIELDS[inclusion]:
            values = forecast.values if name == forecast.target else getattr(forecast, name)
            arrays[name] = np.full_like(forecast.values, np.nan) if values is None else values
    for name, values in arrays.items():
        if variant.horizons != HORIZONS_MIN:
            values = values[:, [HORIZONS_MIN.index(horizon) for horizon in variant.horizons]]
        arrays[name] = values.round(forecast.get_decimal_count(name))
    return arrays


def _build_table(fields: Fields, variant: Variant) -> tuple[list[str], NDArray[np.float32]]:
    """Return column names, such as forecast_15, and the [detector, column] values."""
    names = [f"{name}_{horizon}" for name in fields for horizon in variant.horizons]
    return names, np.hstack(list(fields.values()))


def _format_rows(values: NDArray[np.float32]) -> list[bytes]:
    """Return each row as comma-separated JSON numbers. NaN becomes null."""
    text = orjson.dumps(np.ascontiguousarray(values), option=orjson.OPT_SERIALIZE_NUMPY)
    return text[2:-2].split(b"],[")


def _join_cells(cells: Sequence[str]) -> bytes:
    output = io.StringIO()
    csv.writer(output).writerow(map(escape_formula, cells))
    return output.getvalue().removesuffix("\r\n").encode()
