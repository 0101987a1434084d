"""The content of a forecast, which is everything but its steps, as a tuple of byte strings.

    summary      the origin, the mode and the other fields of the whole site
    detectors    their ids, and the rows of each block
    blocks...    one part per block, with the values and the flags of its detectors

The encoder returns the same object for a part that has not changed. So shared memory, replicas and
the servers' rendering all cost only as much as the change. journal/publication.md has the figures.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np
from msgspec import Raw, Struct, msgpack
from numpy.typing import NDArray

from splitcast.schema.arrays import Integers
from splitcast.schema.forecast import Forecast
from splitcast.schema.forecast_schema import Mode
from splitcast.schema.quantities import HORIZONS_MIN, Quantity

DEFAULT_BLOCK_SIZE = 128  # for a forecast that names no blocks
ARRAY_NAMES = ("values", "typical", "lower", "upper", "speed", "congestion", "closed")
_SUMMARY_NAMES = (
    "site_id",
    "mode",
    "missing_neighbors",
    "origin",
    "latest_reading",
    "target",
    "interval_s",
)
_get_summary_fields, _get_arrays = attrgetter(*_SUMMARY_NAMES), attrgetter(*ARRAY_NAMES)
_get_objects = attrgetter(*ARRAY_NAMES, "detector_flags", "detector_ids", "block_rows")

Parts = tuple[bytes, ...]


class Summary(Struct, frozen=True, array_like=True):
    site_id: str
    mode: Mode
    missing_neighbors: tuple[str, ...]
    origin: int
    latest_reading: int | None
    target: Quantity
    interval_s: int
    has_values: bool  # False if all of them are NaN


class DetectorTable(Struct, frozen=True, array_like=True):
    ids: tuple[str, ...]
    block_rows: list[bytes]  # for each block, its indexes in `ids` as 32-bit integers

    def list_block_rows(self) -> list[NDArray[np.int32]]:
        return [np.frombuffer(rows, "<i4") for rows in self.block_rows]


class Block(Struct, frozen=True, array_like=True):
    arrays: dict[str, bytes]  # by name in ARRAY_NAMES, without those that are None
    flags: dict[str, list[str]]  # detector ids by flag

    def get_array(self, name: str) -> NDArray[np.float32] | None:
        return join_arrays([self], name)


class BlockView(Struct, frozen=True, array_like=True):
    """A `Block` whose flags are still encoded, since they seldom change and have many strings."""

    arrays: dict[str, bytes]
    flags: Raw  # for `decode_flags`


def join_arrays(blocks: Sequence[Block | BlockView], name: str) -> NDArray[np.float32] | None:
    """Return the [detector, horizon] values of `blocks`, which are of one content."""
    if name not in blocks[0].arrays:
        return None
    data = b"".join([block.arrays[name] for block in blocks])
    return np.frombuffer(data, "<f4").reshape(-1, len(HORIZONS_MIN))


decode_block = msgpack.Decoder(Block).decode
view_block = msgpack.Decoder(BlockView).decode
decode_flags = msgpack.Decoder(dict[str, list[str]]).decode
decode_detector_table = msgpack.Decoder(DetectorTable).decode
_decode_summary = msgpack.Decoder(Summary).decode


class Content:
    """Decodes only the summary, so that creating it does not depend on the site's size."""

    __slots__ = ("__weakref__", "blocks", "detectors", "parts", "summary")

    def __init__(self, parts: Parts) -> None:
        self.parts = parts
        self.summary = _decode_summary(parts[0])
        self.detectors, self.blocks = parts[1], parts[2:]

    def decode_forecast(self, step: int, neighbor_steps: dict[str, int]) -> Forecast:
        table = decode_detector_table(self.detectors)
        arrays: dict[str, Any] = {}
        flags: dict[str, list[str]] = {}
        blocks = map(decode_block, self.blocks)
        for rows, block in zip(table.list_block_rows(), blocks, strict=True):
            for name in block.arrays:
                if name not in arrays:
                    arrays[name] = np.empty((len(table.ids), len(HORIZONS_MIN)), np.float32)
                arrays[name][rows] = block.get_array(name)
            for flag, detector_ids in block.flags.items():
                flags.setdefault(flag, []).extend(detector_ids)
        rows_by_id = {detector_id: row for row, detector_id in enumerate(table.ids)}
        for detector_ids in flags.values():
            detector_ids.sort(key=rows_by_id.__getitem__)
        return Forecast(
            **dict(zip(_SUMMARY_NAMES, _get_summary_fields(self.summary), strict=True)),
            step=step,
            neighbor_steps=neighbor_steps,
            detector_ids=table.ids,
            detector_flags=flags,
            **arrays,
        )


class _EncodedBlock(NamedTuple):
    """The fields of a `Block`, each of which is encoded again only if it changes."""

    rows: Integers
    arrays: list[bytes | None]  # in the order of ARRAY_NAMES
    flagged_ids: dict[str, set[str]]
    flags: dict[str, Raw]  # the sorted `flagged_ids`


class ContentEncoder:
    """Encodes successive forecasts. Their arrays and flags must not be modified afterwards."""

    def __init__(self) -> None:
        self._forecast: Forecast | None = None
        self._summary_fields: tuple[Any, ...] = ()
        self._object_ids: list[int] = []  # valid, since `_forecast` keeps the objects alive
        self._parts: Parts = ()
        self._blocks: list[_EncodedBlock] = []

    def encode_content(self, forecast: Forecast) -> Parts:
        """Return the previous result itself if only the steps have changed."""
        summary_fields = _get_summary_fields(forecast)
        object_ids = list(map(id, _get_objects(forecast)))
        if object_ids != self._object_ids or summary_fields != self._summary_fields:
            self._encode_changes(forecast)
            self._summary_fields, self._object_ids = summary_fields, object_ids
        self._forecast = forecast
        return self._parts

    def _encode_changes(self, forecast: Forecast) -> None:
        previous, parts = self._forecast, list(self._parts)
        if not (previous and _has_same_blocks(previous, forecast)):
            table = self._set_blocks(forecast)
            previous, parts = None, [b"", table, *[b""] * len(self._blocks)]
        old_flags = previous.detector_flags if previous else {}
        changed_blocks = self._update_flags(old_flags, forecast.detector_flags)
        old_arrays = _get_arrays(previous) if previous else [None] * len(ARRAY_NAMES)
        for index, (old, new) in enumerate(zip(old_arrays, _get_arrays(forecast), strict=True)):
            if old is not new:
                changed_blocks.update(self._update_array(index, old, new))
        has_values = not np.isnan(forecast.values).all()
        parts[0] = msgpack.encode((*_get_summary_fields(forecast), has_values))
        for index in changed_blocks:
            _, arrays, flagged_ids, flags = self._blocks[index]
            named = {x: y for x, y in zip(ARRAY_NAMES, arrays, strict=True) if y is not None}
            ordered = {x: flags[x] for x in forecast.detector_flags if flagged_ids.get(x)}
            parts[2 + index] = msgpack.encode((named, ordered))  # a `Block`
        if tuple(parts) != self._parts:
            self._parts = tuple(parts)

    def _set_blocks(self, forecast: Forecast) -> bytes:
        """Return the encoded DetectorTable."""
        detector_ids, all_rows = forecast.detector_ids, np.arange(len(forecast.detector_ids))
        block_rows = forecast.block_rows or tuple(
            np.split(all_rows, all_rows[DEFAULT_BLOCK_SIZE::DEFAULT_BLOCK_SIZE])
        )
        self._blocks_by_row = np.empty_like(all_rows)
        for index, rows in enumerate(block_rows):
            self._blocks_by_row[rows] = index
        self._blocks_by_id = dict(zip(detector_ids, self._blocks_by_row.tolist(), strict=True))
        self._blocks = [_EncodedBlock(x, [None] * len(ARRAY_NAMES), {}, {}) for x in block_rows]
        encoded_rows = [rows.astype("<i4").tobytes() for rows in block_rows]
        return msgpack.encode(DetectorTable(detector_ids, encoded_rows))

    def _update_array(
        self, name_index: int, old: NDArray[np.float32] | None, new: NDArray[np.float32] | None
    ) -> Iterator[int]:
        """Encode the blocks in which `new` differs from `old`, and yield their indexes."""
        indexes: Iterable[int] = range(len(self._blocks))
        if old is not None and new is not None and len(self._blocks) > 1:
            # The bits are compared, because NaN differs from itself.
            rows = np.flatnonzero(_get_bits(old) != _get_bits(new)) // len(HORIZONS_MIN)
            indexes = np.flatnonzero(np.bincount(self._blocks_by_row[rows])).tolist()
        values = None if new is None else new.astype("<f4", copy=False)
        for index in indexes:
            block = self._blocks[index]
            data = None if values is None else values.take(block.rows, 0).tobytes()
            if data != block.arrays[name_index]:
                block.arrays[name_index] = data
                yield index

    def _update_flags(self, old: dict[str, list[str]], new: dict[str, list[str]]) -> set[int]:
        """Return the indexes of the blocks whose flags have changed."""
        changed_blocks = set[int]()
        for flag in old.keys() | new.keys():
            old_ids, new_ids = old.get(flag, []), new.get(flag, [])
            if old_ids is new_ids or old_ids == new_ids:
                continue
            changes = defaultdict(set)
            for detector_id in set(old_ids).symmetric_difference(new_ids):
                changes[self._blocks_by_id[detector_id]].add(detector_id)
            for index, detector_ids in changes.items():
                _, _, flagged_ids, flags = self._blocks[index]
                detector_ids ^= flagged_ids.get(flag, set())
                flagged_ids[flag] = detector_ids
                flags[flag] = Raw(msgpack.encode(sorted(detector_ids)))
            changed_blocks.update(changes)
        return changed_blocks


def _has_same_blocks(first: Forecast, second: Forecast) -> bool:
    return first.block_rows is second.block_rows and (
        first.detector_ids is second.detector_ids or first.detector_ids == second.detector_ids
    )


def _get_bits(values: NDArray[np.float32]) -> NDArray[np.uint32]:
    return np.asarray(values, np.float32).view(np.uint32)
