"""A forecast as JSON, CSV or GeoJSON.

A layout holds one encoded entry per detector and none of the steps, so a response for any subset
only joins entries. An entry is stale once its detector's values or its block's flags have changed.
A block's stale entries are rendered when a request needs that block.

Entries are in the order of the blocks. A block's detectors are scattered over the site's order, in
which rendering a hub would miss the CPU's caches several times for each entry.
"""

import copy
import csv
import io
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Sequence
from functools import cache, lru_cache
from itertools import accumulate, compress, count
from operator import itemgetter, ne
from time import gmtime, strftime
from typing import cast
from urllib.parse import quote

import numpy as np
import orjson
from msgspec import msgpack
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from splitcast.http.large_response import CHUNK_BYTES
from splitcast.http.responses import JSON_CONTENT_TYPE, build_response_template
from splitcast.ipc.forecast_content import (
    Block,
    BlockView,
    Content,
    decode_detector_table,
    decode_flags,
    join_arrays,
    view_block,
)
from splitcast.ipc.shared_publication import ServedForecast
from splitcast.region.manifest import Manifest
from splitcast.region.table import escape_formula
from splitcast.schema.forecast import get_decimal_count
from splitcast.schema.forecast_query import Variant
from splitcast.schema.forecast_schema import INCLUDED_FIELDS
from splitcast.schema.quantities import HORIZONS_MIN, Quantity

MAX_JOINED_COUNT = 256  # of the entries in one string; more are joined in chunks
MAX_INDEXED_BLOCK_COUNT = 512  # whose flags stay decoded for temporary layouts
ROW_BYTES = np.dtype(np.float32).itemsize * len(HORIZONS_MIN)  # in an array of a block

SelectEntries = Callable[[list[bytes]], Sequence[bytes]]
Fields = dict[str, NDArray[np.float32]]
Flags = dict[str, list[str]]  # detector ids by flag
Frame = tuple[bytes, bytes, bytes]  # a body is `prefix + separator.join(rows) + suffix`
_DetectorFlags = tuple[str, list[str]]  # an id and its flags


class Detectors:
    """A content's detectors by position, which is their index in the concatenated blocks.

    A detector's key is its percent-encoded id.
    """

    def __init__(self, manifest: Manifest, encoded_table: bytes) -> None:
        table = decode_detector_table(encoded_table)
        self.encoded_table = encoded_table
        self.unit = manifest.parameters.unit
        self.speed_unit = manifest.parameters.get_speed_unit()
        self.coordinates = manifest.coordinates
        self._site_ids, self._labels = table.ids, _list_labels(manifest, table.ids)
        self.digest = xxh3_64_intdigest(encoded_table + orjson.dumps(self._labels))
        rows = np.concatenate(block_rows := table.list_block_rows())
        sizes = list(map(len, block_rows))
        self.ids = list(map(table.ids.__getitem__, rows.tolist()))
        self.positions = dict(zip(_encode_keys(self.ids), count(), strict=False))  # by key
        self.site_positions: list[int] = np.argsort(rows).tolist()  # in the site's order
        self.block_positions = np.split(np.arange(len(rows)), np.cumsum(sizes[:-1], dtype=int))
        self.blocks_by_position: list[int] = np.repeat(np.arange(len(sizes)), sizes).tolist()
        self._block_starts = list(accumulate(sizes, initial=0))  # positions

    def extract_subset(
        self, content: Content, positions: Sequence[int]
    ) -> tuple["Detectors", Content]:
        """Return a site of one block that has only the detectors at `positions`, in that order.

        It is for a temporary layout, and costs only as much as `positions` is long.
        """
        subset = copy.copy(self)
        subset.ids = [self.ids[position] for position in positions]
        subset.site_positions = list(range(len(positions)))
        subset.block_positions = [np.arange(len(positions))]
        subset.blocks_by_position = [0] * len(positions)
        indexes = [self.blocks_by_position[position] for position in positions]
        blocks = {index: view_block(content.blocks[index]) for index in dict.fromkeys(indexes)}
        rows = [
            (blocks[index].arrays, (position - self._block_starts[index]) * ROW_BYTES)
            for position, index in zip(positions, indexes, strict=True)
        ]
        arrays = {
            name: b"".join([block[name][start : start + ROW_BYTES] for block, start in rows])
            for name in rows[0][0]
        }
        flags: Flags = {}
        flags_by_block = {key: _index_flags(bytes(block.flags)) for key, block in blocks.items()}
        for detector_id, index in zip(subset.ids, indexes, strict=True):
            for flag in flags_by_block[index].get(detector_id, ()):
                flags.setdefault(flag, []).append(detector_id)
        return subset, Content((*content.parts[:2], msgpack.encode(Block(arrays, flags))))

    def has_same_labels(self, manifest: Manifest) -> bool:
        return _list_labels(manifest, self._site_ids) == self._labels


class ResponseLayout(ABC):
    """The entries of one variant. Call `set_content` first, and render the blocks that are used."""

    content_type: bytes
    content: Content
    head_template: bytes  # its arguments are the body's length and the body

    def __init__(self, detectors: Detectors, variant: Variant) -> None:
        self.entries = [b""] * len(detectors.ids)  # by position
        block_count = len(detectors.block_positions)
        self.use_time = 0.0  # monotonic; the cache sets it
        self.stale_blocks = set(range(block_count))  # that have a stale entry
        self.block_flags: list[Flags] = [{} for _ in range(block_count)]
        self._encoded_flags = [b""] * block_count
        self._detectors, self._variant = detectors, variant
        self._blocks: Sequence[bytes] = [b""] * block_count
        self._fields: Fields = {}  # of the whole site
        self._is_stale = np.ones(len(detectors.ids), np.bool_)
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
        header = b"ETag: W/%b\r\n" % compute_entity_tag(self._variant, digest)
        self.head_template = build_response_template(content_type=self.content_type, headers=header)

    def render_blocks(self, indexes: Iterable[int]) -> None:
        if self.stale_blocks:
            for index in self.stale_blocks.intersection(indexes):
                self.render_block(index)

    def render_block(self, index: int) -> None:
        positions = self._detectors.block_positions[index]
        positions, fields = positions[self._is_stale[positions]], self._fields
        if len(positions) < len(self.entries):
            fields = {name: values.take(positions, 0) for name, values in fields.items()}
        self._encode_entries(index, positions.tolist(), fields)
        self._is_stale[positions] = False
        self.stale_blocks.remove(index)

    def encode_rows(self, positions: Sequence[int] | None) -> list[bytes]:
        """Return the part of the body that does not depend on the steps. None selects the site."""
        return list(build_selector(positions or self._detectors.site_positions)(self.entries))

    @abstractmethod
    def build_frame(self, forecast: ServedForecast, tags: bytes) -> Frame:
        """`tags` is an unclosed JSON object."""

    def _read_blocks(self, indexes: list[int]) -> None:
        """Compare all blocks in one pass, since a post changes a few detectors in most of them."""
        blocks = [view_block(self._blocks[index]) for index in indexes]
        fields = _select_fields(blocks, self.content.summary.target, self._variant)
        if not self._fields:  # the first content, of which every entry is stale
            self._fields = fields
            self._encoded_flags = [bytes(block.flags) for block in blocks]
            self.block_flags[:] = map(decode_flags, self._encoded_flags)
            return
        block_positions, is_changed = self._detectors.block_positions, np.zeros_like(self._is_stale)
        positions = np.concatenate([block_positions[index] for index in indexes])
        for name, values in fields.items():
            # The bits are compared, because NaN differs from itself.
            previous = self._fields[name].take(positions, 0)
            changed_indexes = np.flatnonzero(previous.view(np.uint32) != values.view(np.uint32))
            changed_indexes //= values.shape[1]
            self._fields[name][positions[changed_indexes]] = values.take(changed_indexes, 0)
            is_changed[positions[changed_indexes]] = True
        for index, block in zip(indexes, blocks, strict=True):
            if (encoded_flags := bytes(block.flags)) != self._encoded_flags[index]:
                self._encoded_flags[index], flags = encoded_flags, decode_flags(encoded_flags)
                if list(flags.items()) != list(self.block_flags[index].items()):
                    self.block_flags[index], is_changed[block_positions[index]] = flags, True
        self._discard_entries(np.flatnonzero(is_changed & ~self._is_stale).tolist())

    def _discard_entries(self, positions: list[int]) -> None:
        self._is_stale[positions] = True
        self.stale_blocks.update(map(self._detectors.blocks_by_position.__getitem__, positions))

    @abstractmethod
    def _encode_entries(self, index: int, positions: list[int], fields: Fields) -> None:
        """Update `entries` at `positions`, which are in block `index` and have `fields`."""


class JsonLayout(ResponseLayout):
    """An entry starts with the two bytes `],`, which end the previous one."""

    content_type = JSON_CONTENT_TYPE

    def __init__(self, detectors: Detectors, variant: Variant) -> None:
        super().__init__(detectors, variant)
        # The entries that a response can use as they are: None if stale, or if there is a flag.
        self.plain_entries: list[bytes | None] = [None] * len(self.entries)
        self._included: dict[bytes, list[bytes]] = {}  # entries by field name
        self._flags: list[_DetectorFlags | None] = [None] * len(self.entries)
        self._has_flags = False
        self._site_flags = b""  # encoded; empty if it is outdated
        self._prefixes = [b""] * len(self.entries)  # of the blocks that have been rendered
        self._rendered_flags = self.block_flags.copy()  # those that `_flags` has

    def encode_rows(self, positions: Sequence[int] | None) -> list[bytes]:
        if positions is None:
            positions = self._detectors.site_positions
            flags = self._site_flags = self._site_flags or self.encode_flags(positions)
        else:
            flags = self.encode_flags(positions) if self._has_flags else b"{}"
        if len(positions) <= MAX_JOINED_COUNT:
            return [self.encode_text(build_selector(positions), flags)]
        head = b'%b"detector_flags":%b' % (self.context, flags)
        texts = [head[start : start + CHUNK_BYTES] for start in range(0, len(head), CHUNK_BYTES)]
        for name, entries in ({b"forecasts": self.entries} | self._included).items():
            step = max(CHUNK_BYTES // len(entries[positions[0]]), 1)
            first, *others = (
                b"".join(build_selector(positions[start : start + step])(entries))
                for start in range(0, len(positions), step)
            )
            texts += b',"%b":{%b' % (name, first[2:]), *others
            texts[-1] += b"]}"
        texts[-1] += b"}"
        return texts

    def encode_text(self, select_entries: SelectEntries, flags: bytes) -> bytes:
        """Like `encode_rows` for a few detectors. `flags` is the result of `encode_flags`."""
        text = b"".join(select_entries(self.entries))[2:]
        for name, entries in self._included.items():
            text = b'%b]},"%b":{%b' % (text, name, b"".join(select_entries(entries))[2:])
        return b'%b"detector_flags":%b,"forecasts":{%b]}}' % (self.context, flags, text)

    def build_frame(self, forecast: ServedForecast, tags: bytes) -> Frame:
        return tags, b"", b""

    def get_entry(self, position: int) -> bytes:
        if (index := self._detectors.blocks_by_position[position]) in self.stale_blocks:
            self.render_block(index)
        return self.entries[position]

    def encode_flags(self, positions: Iterable[int]) -> bytes:
        ids_by_flag: dict[str, list[str]] = {}
        for position in positions:
            if detector := self._flags[position]:
                for flag in detector[1]:
                    ids_by_flag.setdefault(flag, []).append(detector[0])
        return orjson.dumps(ids_by_flag)

    def _discard_entries(self, positions: list[int]) -> None:
        super()._discard_entries(positions)
        for position in positions:
            self.plain_entries[position] = None

    def _encode_entries(self, index: int, positions: list[int], fields: Fields) -> None:
        ids, prefixes, detector_flags = self._detectors.ids, self._prefixes, self._flags
        if not prefixes[positions[0]]:
            for position in positions:  # all of the block
                prefixes[position] = b"],%b:[" % orjson.dumps(ids[position])
        if (flags := self.block_flags[index]) is not self._rendered_flags[index]:
            flags_by_id = group_flags(flags)
            for position in positions:  # all of the block
                names = flags_by_id.get(ids[position])
                detector_flags[position] = (ids[position], names) if names else None
            self._rendered_flags[index] = flags
            self._site_flags, self._has_flags = b"", any(self.block_flags)
        for name, values in fields.items():
            rows = zip(positions, _format_rows(values), strict=True)
            if name == "forecast":
                entries, plain_entries = self.entries, self.plain_entries
                for position, row in rows:
                    entries[position] = entry = prefixes[position] + row
                    plain_entries[position] = None if detector_flags[position] else entry
            else:
                if (included := self._included.get(name.encode())) is None:
                    included = self._included[name.encode()] = [b""] * len(ids)
                for position, row in rows:
                    included[position] = prefixes[position] + row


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

    def _encode_entries(self, index: int, positions: list[int], fields: Fields) -> None:
        flags = group_flags(self.block_flags[index])
        names, values = _build_table(fields, self._variant)
        columns = ["detector_id", "flags", *names, *self._TAG_COLUMNS, *self._speed_unit]
        self._header = b"%b\r\n" % _join_cells(columns)
        for position, row in zip(positions, _format_rows(values), strict=True):
            detector_id = self._detectors.ids[position]
            cells = _join_cells([detector_id, " ".join(flags.get(detector_id, ()))])
            self.entries[position] = b"%b,%b" % (cells, row.replace(b"null", b""))


class GeoJsonLayout(ResponseLayout):
    """A FeatureCollection (RFC 7946) with flat properties, and the tags as foreign members."""

    content_type = b"application/geo+json"

    def build_frame(self, forecast: ServedForecast, tags: bytes) -> Frame:
        return tags + self.context + b'"type":"FeatureCollection","features":[', b",", b"]}"

    def _encode_entries(self, index: int, positions: list[int], fields: Fields) -> None:
        flags = group_flags(self.block_flags[index])
        names, values = _build_table(fields, self._variant)
        values_template = "".join(f',"{name}":%b' for name in names).encode() + b"}}"
        for position, row in zip(positions, _format_rows(values), strict=True):
            detector_id = self._detectors.ids[position]
            point = self._detectors.coordinates.get(detector_id)
            feature = {
                "type": "Feature",
                "id": detector_id,
                "geometry": point and {"type": "Point", "coordinates": point[::-1]},
                "properties": {"detector_id": detector_id, "flags": flags.get(detector_id, ())},
            }
            properties = values_template % tuple(row.split(b","))
            self.entries[position] = orjson.dumps(feature)[:-2] + properties


def compute_entity_tag(variant: Variant, digest: int) -> bytes:
    return b'"%016x"' % xxh3_64_intdigest(_encode_variant(variant), digest)


@cache  # variants are interned, and their number is bounded
def _encode_variant(variant: Variant) -> bytes:
    return repr(variant).encode()


def _encode_keys(detector_ids: Sequence[str]) -> list[bytes]:
    """One call is faster than one for each id. An id is printable, so it has no newline."""
    return quote("\n".join(detector_ids), safe="/\n").encode().splitlines()


def _list_labels(manifest: Manifest, detector_ids: Iterable[str]) -> list[object]:
    """Return everything that a response takes from `manifest`."""
    units = manifest.parameters.unit, manifest.parameters.get_speed_unit()
    return [*units, *map(manifest.coordinates.get, detector_ids)]


def build_selector(positions: Sequence[int]) -> SelectEntries:
    if len(positions) == 1:
        return itemgetter(slice(positions[0], positions[0] + 1))
    return cast(SelectEntries, itemgetter(*positions))


def group_flags(ids_by_flag: Flags) -> dict[str, list[str]]:
    """Return the sorted flags of each detector id that has one."""
    flags_by_id: dict[str, list[str]] = {}
    for flag, detector_ids in sorted(ids_by_flag.items()):
        for detector_id in detector_ids:
            flags_by_id.setdefault(detector_id, []).append(flag)
    return flags_by_id


@lru_cache(MAX_INDEXED_BLOCK_COUNT)
def _index_flags(encoded_flags: bytes) -> dict[str, list[str]]:
    return group_flags(decode_flags(encoded_flags))


def _format_time(timestamp: int | None) -> str | None:
    return None if timestamp is None else strftime("%Y-%m-%dT%H:%M:%SZ", gmtime(timestamp))


def _select_fields(blocks: list[BlockView], target: Quantity, variant: Variant) -> Fields:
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
            values = values.take([HORIZONS_MIN.index(horizon) for horizon in variant.horizons], 1)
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
