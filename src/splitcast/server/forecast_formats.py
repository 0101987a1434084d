"""A forecast as JSON, CSV or GeoJSON.

A layout holds one encoded entry per detector and none of the steps, so a response for any subset
only joins entries. An entry is stale once its detector's values or its block's flags have changed.
A block's stale entries are rendered when a request needs that block.
"""

import csv
import io
from abc import ABC, abstractmethod
from collections.abc import Collection, Iterable, Sequence
from itertools import compress, count, repeat
from operator import add, itemgetter, ne
from time import gmtime, strftime
from urllib.parse import quote

import numpy as np
import orjson
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from splitcast.http.large_response import CHUNK_BYTES
from splitcast.http.responses import JSON_CONTENT_TYPE, build_response_template
from splitcast.ipc.forecast_content import (
    Block,
    Content,
    decode_block,
    decode_detector_table,
    join_arrays,
)
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.region.manifest import Manifest
from splitcast.region.table import escape_formula
from splitcast.schema.arrays import Integers
from splitcast.schema.forecast import get_decimal_count
from splitcast.schema.forecast_query import Variant
from splitcast.schema.forecast_schema import INCLUDED_FIELDS
from splitcast.schema.quantities import HORIZONS_MIN, Quantity

Fields = dict[str, NDArray[np.float32]]
Flags = dict[str, list[str]]  # detector ids by flag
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
        self._labels = _list_labels(manifest, table.ids)
        self.digest = xxh3_64_intdigest(encoded_table + orjson.dumps(self._labels))
        self.ids, self.keys = table.ids, _encode_keys(table.ids)
        self.block_rows: list[Integers] = [rows.astype(int) for rows in table.list_block_rows()]
        self.blocks_by_row = np.empty(len(table.ids), int)
        for index, rows in enumerate(self.block_rows):
            self.blocks_by_row[rows] = index
        self.block_keys: list[list[bytes]] = [
            [self.keys[row] for row in rows.tolist()] for rows in self.block_rows
        ]
        self.blocks_by_key: dict[bytes, int] = dict(
            zip(self.keys, self.blocks_by_row.tolist(), strict=True)
        )

    def has_same_labels(self, manifest: Manifest) -> bool:
        return _list_labels(manifest, self.ids) == self._labels

    def select_rows(self, rows: list[int]) -> tuple[list[bytes], list[str]]:
        """Return their keys and their ids."""
        return [self.keys[row] for row in rows], [self.ids[row] for row in rows]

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
        block_count = len(detectors.block_rows)
        self.stale_blocks = set(range(block_count))  # that have a stale entry
        self.block_flags: list[Flags] = [{} for _ in range(block_count)]
        self._detectors, self._variant = detectors, variant
        self._variant_name = repr(variant).encode()
        self._blocks: Sequence[bytes] = [b""] * block_count
        self._fields: Fields = {}  # of the whole site
        self._is_stale = np.ones(len(detectors.keys), np.bool_)  # by row
        self._speed_unit = (
            {"speed_unit": detectors.speed_unit} if "speed" in variant.include else {}
        )

    def set_content(self, content: Content, digest: int) -> None:
        """`digest` covers everything that a response can contain, but the numbers of the steps."""
        changed_indexes = list(compress(count(), map(ne, content.blocks, self._blocks)))
        self.content, self._blocks, summary = content, content.blocks, content.summary
        if changed_indexes:
            self._read_blocks(changed_indexes)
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
        rows = self._detectors.block_rows[index]
        rows = rows[self._is_stale[rows]]
        fields = {name: values.take(rows, 0) for name, values in self._fields.items()}
        self._encode_entries(index, rows.tolist(), fields)
        self._is_stale[rows] = False
        self.stale_blocks.remove(index)

    def encode_rows(self, keys: Collection[bytes] | None) -> list[bytes]:
        """Return the part of the body that does not depend on the steps. None selects all keys."""
        return list(_select_entries(self.entries, keys))

    @abstractmethod
    def build_frame(self, forecast: ServedForecast, tags: bytes) -> Frame:
        """`tags` is an unclosed JSON object."""

    def _read_blocks(self, indexes: list[int]) -> None:
        """Compare all blocks in one pass, since a post changes a few detectors in most of them."""
        blocks = [decode_block(self._blocks[index]) for index in indexes]
        block_rows, is_changed = self._detectors.block_rows, np.zeros_like(self._is_stale)
        rows = np.concatenate([block_rows[index] for index in indexes])
        fields = _select_fields(blocks, self.content.summary.target, self._variant)
        for name, values in fields.items():
            if name not in self._fields:
                self._fields[name] = np.zeros((len(is_changed), values.shape[1]), np.float32)
            # The bits are compared, because NaN differs from itself.
            differs = self._fields[name].take(rows, 0).view(np.uint32) != values.view(np.uint32)
            changed_indexes = np.flatnonzero(differs) // values.shape[1]
            self._fields[name][rows[changed_indexes]] = values.take(changed_indexes, 0)
            is_changed[rows[changed_indexes]] = True
        for index, block in zip(indexes, blocks, strict=True):
            if block.flags != self.block_flags[index]:
                self.block_flags[index], is_changed[block_rows[index]] = block.flags, True
        self._discard_rows(np.flatnonzero(is_changed & ~self._is_stale))

    def _discard_rows(self, rows: Integers) -> None:
        self._is_stale[rows] = True
        self.stale_blocks.update(self._detectors.blocks_by_row[rows].tolist())

    @abstractmethod
    def _encode_entries(self, index: int, rows: list[int], fields: Fields) -> None:
        """Update `entries` for `rows` of the site, which are in block `index` and have `fields`."""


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
        self._prefixes = [b"],%b:[" % orjson.dumps(each) for each in detectors.ids]  # by row
        self._rendered_flags = self.block_flags.copy()  # those that `_flags` has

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

    def _discard_rows(self, rows: Integers) -> None:
        super()._discard_rows(rows)
        keys = map(self._detectors.keys.__getitem__, rows.tolist())
        self.plain_entries.update(zip(keys, repeat(None), strict=False))

    def _encode_entries(self, index: int, rows: list[int], fields: Fields) -> None:
        keys = [self._detectors.keys[row] for row in rows]
        if (flags := self.block_flags[index]) is not self._rendered_flags[index]:
            flags_by_id = _group_flags(flags)
            for key, row in zip(keys, rows, strict=True):  # all of the block
                names = flags_by_id.get(detector_id := self._detectors.ids[row])
                self._flags[key] = (detector_id, names) if names else None
            self._rendered_flags[index] = flags
            self._site_flags, self._has_flags = b"", any(self.block_flags)
        prefixes = [self._prefixes[row] for row in rows]
        for name, values in fields.items():
            entries = zip(keys, map(add, prefixes, _format_rows(values)), strict=True)
            if name == "forecast":
                for key, entry in entries:
                    self.entries[key] = entry
                    self.plain_entries[key] = None if self._flags[key] else entry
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

    def _encode_entries(self, index: int, rows: list[int], fields: Fields) -> None:
        keys, ids = self._detectors.select_rows(rows)
        flags = _group_flags(self.block_flags[index])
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

    def _encode_entries(self, index: int, rows: list[int], fields: Fields) -> None:
        keys, ids = self._detectors.select_rows(rows)
        flags = _group_flags(self.block_flags[index])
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


def _encode_keys(detector_ids: Sequence[str]) -> list[bytes]:
    """One call is faster than one for each id. An id is printable, so it has no newline."""
    return quote("\n".join(detector_ids), safe="/\n").encode().splitlines()


def _list_labels(manifest: Manifest, detector_ids: Iterable[str]) -> list[object]:
    """Return everything that a response takes from `manifest`."""
    units = manifest.parameters.unit, manifest.parameters.get_speed_unit()
    return [*units, *map(manifest.coordinates.get, detector_ids)]


def _select_entries(entries: dict[bytes, bytes], keys: Collection[bytes] | None) -> Iterable[bytes]:
    if keys is None:
        return entries.values()
    return itemgetter(*keys)(entries) if len(keys) > 1 else map(entries.__getitem__, keys)


def _group_flags(ids_by_flag: Flags) -> dict[str, list[str]]:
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


def _select_fields(blocks: list[Block], target: Quantity, variant: Variant) -> Fields:
    """Return the rounded [detector, horizon] values of the forecast and of each included field."""
    forecast = join_arrays(blocks, "values")
    assert forecast is not None
    arrays = {"forecast": forecast}
    for inclusion in variant.include:
        for name in INCLUDED_FIELDS[inclusion]:
            values = forecast if name == target else join_arrays(blocks, name)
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
