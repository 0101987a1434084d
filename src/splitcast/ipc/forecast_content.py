"""The content of a forecast, which is everything but its steps, as a tuple of byte strings.

    summary      the origin, the mode and the other fields of the whole site
    detectors    their ids, and the rows of each block
    blocks...    one part per block, with the values and the flags of its detectors

The encoder returns the same object for a part that has not changed. So shared memory, replicas and
the servers' rendering all cost only as much as the change. journal/publication.md has the figures.
"""

from collections.abc import Sequence
from operator import attrgetter
from typing import Any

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


class ContentEncoder:
    """Encodes successive forecasts. Their arrays and flags must not be modified afterwards."""

    def __init__(self) -> None:
        self._forecast: Forecast | None = None
        self._summary_fields: tuple[Any, ...] = ()
        self._object_ids: list[int] = []  # valid, since `_forecast` keeps the objects alive
        self._parts: Parts = ()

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
        if previous and _has_same_blocks(previous, forecast):
            changed_blocks = self._find_changed_values(previous, forecast)
            changed_blocks |= self._update_flags(previous.detector_flags, forecast.detector_flags)
        else:
            parts = [b"", self._set_blocks(forecast), *(b"" for _ in self._block_rows)]
            self._update_flags({}, forecast.detector_flags)
            changed_blocks = set(range(len(self._block_rows)))
        has_values = not np.isnan(forecast.values).all()
        parts[0] = msgpack.encode((*_get_summary_fields(forecast), has_values))
        for index in changed_blocks:
            parts[2 + index] = self._encode_block(forecast, index)
        if tuple(parts) != self._parts:
            self._parts = tuple(parts)

    def _set_blocks(self, forecast: Forecast) -> bytes:
        """Return the encoded DetectorTable."""
        detector_ids, all_rows = forecast.detector_ids, np.arange(len(forecast.detector_ids))
        self._block_rows: tuple[Integers, ...] = forecast.block_rows or tuple(
            np.split(all_rows, all_rows[DEFAULT_BLOCK_SIZE::DEFAULT_BLOCK_SIZE])
        )
        self._rows_by_id = {detector_id: row for row, detector_id in enumerate(detector_ids)}
        self._blocks_by_row = np.empty_like(all_rows)
        for index, rows in enumerate(self._block_rows):
            self._blocks_by_row[rows] = index
        self._block_flags: list[dict[str, set[str]]] = [{} for _ in self._block_rows]
        block_rows = [rows.astype("<i4").tobytes() for rows in self._block_rows]
        return msgpack.encode(DetectorTable(detector_ids, block_rows))

    def _find_changed_values(self, previous: Forecast, forecast: Forecast) -> set[int]:
        """Compare the bits, because NaN differs from itself."""
        differs = np.zeros(forecast.values.shape, np.bool_)
        for old, new in zip(_get_arrays(previous), _get_arrays(forecast), strict=True):
            if old is not new:
                if old is None or new is None:
                    return set(range(len(self._block_rows)))
                differs |= _get_bits(old) != _get_bits(new)
        rows = np.flatnonzero(differs) // len(HORIZONS_MIN)
        return set(np.flatnonzero(np.bincount(self._blocks_by_row[rows])).tolist())

    def _update_flags(self, old: dict[str, list[str]], new: dict[str, list[str]]) -> set[int]:
        """Return the indexes of the blocks whose flags have changed."""
        changed_blocks = set()
        for flag in old.keys() | new.keys():
            if (old_ids := old.get(flag, [])) != (new_ids := new.get(flag, [])):
                for detector_id in set(old_ids).symmetric_difference(new_ids):
                    index = int(self._blocks_by_row[self._rows_by_id[detector_id]])
                    flagged_ids = self._block_flags[index].setdefault(flag, set())
                    flagged_ids ^= {detector_id}
                    changed_blocks.add(index)
        return changed_blocks

    def _encode_block(self, forecast: Forecast, index: int) -> bytes:
        rows, block_flags = self._block_rows[index], self._block_flags[index]
        arrays = {
            name: values.take(rows, 0).astype("<f4", copy=False).tobytes()
            for name, values in zip(ARRAY_NAMES, _get_arrays(forecast), strict=True)
            if values is not None
        }
        flags = {
            flag: sorted(flagged_ids)
            for flag in forecast.detector_flags
            if (flagged_ids := block_flags.get(flag))
        }
        return msgpack.encode(Block(arrays, flags))


def _has_same_blocks(first: Forecast, second: Forecast) -> bool:
    return first.block_rows is second.block_rows and (
        first.detector_ids is second.detector_ids or first.detector_ids == second.detector_ids
    )


def _get_bits(values: NDArray[np.float32]) -> NDArray[np.uint32]:
    return np.asarray(values, np.float32).view(np.uint32)
