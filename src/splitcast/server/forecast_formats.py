"""A forecast as JSON, CSV or GeoJSON.

A layout holds one encoded entry per detector and none of the steps, so a response for any subset
only joins entries. A block's entries are rendered when a request needs them, and stay valid until
that block changes.
"""

import csv
import io
from abc import ABC, abstractmethod
from collections.abc import Collection, Iterable, Sequence
from itertools import compress, count
from operator import add, itemgetter, ne
from time import gmtime, strftime
from urllib.parse import quote

import numpy as np
import orjson
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from splitcast.http.large_response import CHUNK_BYTES
from splitcast.http.responses import JSON_CONTENT_TYPE, build_response_template
from splitcast.ipc.forecast_content import Block, Content, decode_block, decode_detector_table
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.region.manifest import Manifest
from splitcast.region.table import escape_formula
from splitcast.schema.forecast import get_decimal_count
from splitcast.schema.forecast_query import Variant
from splitcast.schema.forecast_schema import INCLUDED_FIELDS
from splitcast.schema.quantities import HORIZONS_MIN, Quantity

Fields = dict[str, NDArray[np.float32]]
Frame = tuple[bytes, bytes, bytes]  # a body is `prefix + separator.join(rows) + suffix`
_DetectorFlags = tuple[str, list[str]]  # an id and its flags


class Detectors:
    """A content's detectors by block. A detector's key is its percent-encoded id."""

    def __init__(self, manifest: Manifest, encoded_table: bytes) -> None:
        table = decode_detector_table(encoded_table)
        self.encoded_table = encoded_table
        self.unit = manifest.parameters.unit
        self.speed_unit = manifest.parameters.get_speed_unit()
        self.coordinates = manifest.coordinates
        labels = [self.unit, self.speed_unit, *map(manifest.coordinates.get, table.ids)]
        self.digest = xxh3_64_intdigest(encoded_table + orjson.dumps(labels))
        self.keys = [quote(each).encode() for each in table.ids]
        block_rows = [rows.tolist() for rows in table.list_block_rows()]
        self.block_ids = [[table.ids[row] for row in rows] for rows in block_rows]
        self.block_keys: list[list[bytes]] = [
            [self.keys[row] for row in rows] for rows in block_rows
        ]
        self.blocks_by_key = {
            key: index for index, keys in enumerate(self.block_keys) for key in keys
        }

    def get_shared_key(self, key: bytes) -> bytes:
        """Return the object in `keys` that equals `key`."""
        keys = self.block_keys[self.blocks_by_key[key]]
        return keys[keys.index(key)]


class ResponseLayout(ABC):
    """The entries of one variant. Call `set_content` first, and render the blocks that are used."""

    content_type: bytes
    content: Content
    head_template: bytes  # its arguments are the body's length and the body

    def __init__(self, detectors: Detectors, variant: Variant) -> None:
        self.entries = dict.fromkeys(detectors.keys, b"")  # in the site's order
        self.stale_blocks: set[int] = set()  # whose entries are not those of `content`
        self._detectors, self._variant = detectors, variant
        self._variant_name = repr(variant).encode()
        self._blocks: Sequence[bytes] = [b""] * len(detectors.block_keys)
        self._speed_unit = (
            {"speed_unit": detectors.speed_unit} if "speed" in variant.include else {}
        )

    def set_content(self, content: Content, digest: int) -> None:
        """`digest` covers everything that a response can contain, but the numbers of the steps."""
        for index in compress(count(), map(ne, content.blocks, self._blocks)):
            if index not in self.stale_blocks:
                self._discard_block(index)
        self.content, self._blocks, summary = content, content.blocks, content.summary
        context = {
            "origin": _format_time(summary.origin),
            "latest_reading": _format_time(summary.latest_reading),
            "unit": self._detectors.unit,
            "interval_s": summary.interval_s,
            "horizons_min": self._variant.horizons,
        }
        self.context = b",%b," % orjson.dumps(context | self._speed_unit)[1:-1]
        self.entity_tag = b'"%016x"' % xxh3_64_intdigest(self._variant_name, digest)
        header = b"ETag: W/%b\r\n" % self.entity_tag
        self.head_template = build_response_template(content_type=self.content_type, headers=header)

    def render_blocks(self, indexes: Iterable[int]) -> None:
        if self.stale_blocks:
            for index in self.stale_blocks.intersection(indexes):
                self.render_block(index)

    def render_block(self, index: int) -> None:
        block = decode_block(self._blocks[index])
        fields = _select_fields(block, self.content.summary.target, self._variant)
        self._encode_entries(index, fields, block.flags)
        self.stale_blocks.remove(index)

    def encode_rows(self, keys: Collection[bytes] | None) -> list[bytes]:
        """Return the part of the body that does not depend on the steps. None selects all keys."""
        return list(_select_entries(self.entries, keys))

    @abstractmethod
    def build_frame(self, forecast: ServedForecast, tags: bytes) -> Frame:
        """`tags` is an unclosed JSON object."""

    def _discard_block(self, index: int) -> None:
        self.stale_blocks.add(index)

    @abstractmethod
    def _encode_entries(self, index: int, fields: Fields, flags: dict[str, list[str]]) -> None:
        """Update `entries` for one block. `flags` has the detector ids of each flag."""


class JsonLayout(ResponseLayout):
    """An entry starts with the two bytes `],`, which end the previous one."""

    content_type = JSON_CONTENT_TYPE

    def __init__(self, detectors: Detectors, variant: Variant) -> None:
        super().__init__(detectors, variant)
        # The entries that a response can use as they are: None if stale, or if there is a flag.
        self.plain_entries: dict[bytes, bytes | None] = dict.fromkeys(detectors.keys)
        self._included: dict[bytes, dict[bytes, bytes]] = {}  # entries by field name
        self._flags: dict[bytes, _DetectorFlags | None] = dict.fromkeys(detectors.keys)
        self._has_flags = False
        self._site_flags = b""  # encoded; empty if it is outdated
        # By block: the starts of its entries, its flags, and its keys that have one.
        self._prefixes: dict[int, list[bytes]] = {}
        self.block_flags: list[dict[str, list[str]] | None] = [None] * len(detectors.block_keys)
        self._flagged_keys: dict[int, dict[bytes, None]] = {}

    def encode_rows(self, keys: Collection[bytes] | None, flags: bytes = b"") -> list[bytes]:
        """A caller that has kept the result of `encode_flags` may pass it."""
        if keys is None:
            flags = self._site_flags = self._site_flags or _encode_flags(self._flags.values())
        elif not flags:
            flags = self.encode_flags(keys) if self._has_flags else b"{}"
        text = b'%b"detector_flags":%b,"forecasts":{%b]}' % (
            self.context,
            flags,
            b"".join(_select_entries(self.entries, keys))[2:],
        )
        texts = [text]
        for name, entries in self._included.items():
            texts.append(b',"%b":{%b]}' % (name, b"".join(_select_entries(entries, keys))[2:]))
        if len(text) > CHUNK_BYTES:
            texts = [
                each[start : start + CHUNK_BYTES]
                for each in texts
                for start in range(0, len(each), CHUNK_BYTES)
            ]
        texts.append(b"}")
        return texts

    def build_frame(self, forecast: ServedForecast, tags: bytes) -> Frame:
        return tags, b"", b""

    def get_entry(self, key: bytes) -> bytes:
        if (index := self._detectors.blocks_by_key[key]) in self.stale_blocks:
            self.render_block(index)
        return self.entries[key]

    def encode_flags(self, keys: Iterable[bytes]) -> bytes:
        return _encode_flags(map(self._flags.__getitem__, keys))

    def _discard_block(self, index: int) -> None:
        super()._discard_block(index)
        if index in self._prefixes:  # it has been rendered
            self.plain_entries.update(dict.fromkeys(self._detectors.block_keys[index]))

    def _encode_entries(self, index: int, fields: Fields, flags: dict[str, list[str]]) -> None:
        keys, ids = self._detectors.block_keys[index], self._detectors.block_ids[index]
        if index not in self._prefixes:
            self._prefixes[index] = [b"],%b:[" % orjson.dumps(each) for each in ids]
        if flags != self.block_flags[index]:
            flags_by_id = _group_flags(flags)
            flagged = {
                key: (detector_id, flags_by_id[detector_id])
                for key, detector_id in zip(keys, ids, strict=True)
                if detector_id in flags_by_id
            }
            self._flags.update(dict.fromkeys(keys) | flagged)
            self.block_flags[index], self._flagged_keys[index] = flags, dict.fromkeys(flagged)
            self._site_flags, self._has_flags = b"", any(self.block_flags)
        for name, values in fields.items():
            texts = map(add, self._prefixes[index], _format_rows(values))
            entries = dict(zip(keys, texts, strict=True))
            if name == "forecast":
                self.entries.update(entries)
                self.plain_entries.update(entries | self._flagged_keys[index])
            else:
                if (included := self._included.get(name.encode())) is None:
                    included = self._included[name.encode()] = self.entries.copy()  # for its order
                included.update(entries)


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

    def build_frame(self, forecast: ServedForecast, tags: bytes) -> Frame:
        summary = forecast.content.summary
        cells = [_format_time(summary.origin) or "", self._detectors.unit, summary.site_id]
        cells += [str(forecast.step), summary.mode]
        cells.append(" ".join(f"{name}={step}" for name, step in forecast.neighbor_steps.items()))
        cells += [" ".join(summary.missing_neighbors), *self._speed_unit.values()]
        row_end = b",%b\r\n" % _join_cells(cells)
        return self._header, row_end, row_end

    def _encode_entries(self, index: int, fields: Fields, flags: dict[str, list[str]]) -> None:
        keys, ids = self._detectors.block_keys[index], self._detectors.block_ids[index]
        flags = _group_flags(flags)
        names, values = _build_table(fields, self._variant)
        columns = ["detector_id", "flags", *names, *self._TAG_COLUMNS, *self._speed_unit]
        self._header = b"%b\r\n" % _join_cells(columns)
        for key, detector_id, row in zip(keys, ids, _format_rows(values), strict=True):
            cells = _join_cells([detector_id, " ".join(flags.get(detector_id, ()))])
            self.entries[key] = b"%b,%b" % (cells, row.replace(b"null", b""))


class GeoJsonLayout(ResponseLayout):
    """A FeatureCollection (RFC 7946) with flat properties, and the tags as foreign members."""

    content_type = b"application/geo+json"

    def build_frame(self, forecast: ServedForecast, tags: bytes) -> Frame:
        return tags + self.context + b'"type":"FeatureCollection","features":[', b",", b"]}"

    def _encode_entries(self, index: int, fields: Fields, flags: dict[str, list[str]]) -> None:
        keys, ids = self._detectors.block_keys[index], self._detectors.block_ids[index]
        flags = _group_flags(flags)
        names, values = _build_table(fields, self._variant)
        values_template = "".join(f',"{name}":%b' for name in names).encode() + b"}}"
        for key, detector_id, row in zip(keys, ids, _format_rows(values), strict=True):
            point = self._detectors.coordinates.get(detector_id)
            feature = {
                "type": "Feature",
                "id": detector_id,
                "geometry": point and {"type": "Point", "coordinates": point[::-1]},
                "properties": {"detector_id": detector_id, "flags": flags.get(detector_id, ())},
            }
            properties = values_template % tuple(row.split(b","))
            self.entries[key] = orjson.dumps(feature)[:-2] + properties


def _select_entries(entries: dict[bytes, bytes], keys: Collection[bytes] | None) -> Iterable[bytes]:
    if keys is None:
        return entries.values()
    return itemgetter(*keys)(entries) if len(keys) > 1 else map(entries.__getitem__, keys)


def _group_flags(ids_by_flag: dict[str, list[str]]) -> dict[str, list[str]]:
    """Return the flags of each detector id that has one."""
    flags_by_id: dict[str, list[str]] = {}
    for flag, detector_ids in ids_by_flag.items():
        for detector_id in detector_ids:
            flags_by_id.setdefault(detector_id, []).append(flag)
    return flags_by_id


def _encode_flags(detectors: Iterable[_DetectorFlags | None]) -> bytes:
    ids_by_flag: dict[str, list[str]] = {}
    for detector_id, flags in filter(None, detectors):
        for flag in flags:
            ids_by_flag.setdefault(flag, []).append(detector_id)
    return orjson.dumps(ids_by_flag)


def _format_time(timestamp: int | None) -> str | None:
    return None if timestamp is None else strftime("%Y-%m-%dT%H:%M:%SZ", gmtime(timestamp))


def _select_fields(block: Block, target: Quantity, variant: Variant) -> Fields:
    """Return the rounded [detector, horizon] values of the forecast and of each included field."""
    forecast = block.get_array("values")
    assert forecast is not None
    arrays = {"forecast": forecast}
    for inclusion in variant.include:
        for name in INCLUDED_FIELDS[inclusion]:
            values = forecast if name == target else block.get_array(name)
            arrays[name] = np.full_like(forecast, np.nan) if values is None else values
    for name, values in arrays.items():
        if variant.horizons != HORIZONS_MIN:
            values = values[:, [HORIZONS_MIN.index(horizon) for horizon in variant.horizons]]
        arrays[name] = values.round(get_decimal_count(target, name))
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
