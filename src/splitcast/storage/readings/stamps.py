"""Write stamps: each stored value records when it was written, and whether a post wrote it.

A stamp is a hybrid logical clock in Unix nanoseconds. It increases with each operation of a store,
whatever its clock does. Among the values of a cell, that with the highest stamp wins, so writes can
be merged in any order and repeatedly.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import lru_cache, reduce
from itertools import compress, cycle
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitcast.schema.quantities import Quantity
from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.chunks import (
    TOMBSTONE,
    Chunk,
    are_consecutive,
    create_chunk,
    merge_chunks,
    unite_axes,
)

STAMP_STEP = 1 << 18  # leaves room for posts that arrived earlier and are stored later
MAX_TIME_STAMP = 1 << 62
POST_BIT = 1  # release 0.6.0 also set it on an imported value that equaled a posted one
NO_STAMP = -1
RUN = np.dtype([("count", "<u4"), ("stamp", "<i8")])

Mask = NDArray[np.bool_]
Stamps = NDArray[np.int64]


@dataclass(frozen=True, slots=True)
class StampedBlock(ReadingBlock):
    """A block with the stamp of each value. An absent quantity reads as NaN and NO_STAMP."""

    stamps: dict[Quantity, Stamps]  # like `values`; NO_STAMP where those are NaN

    def get_values(self, quantity: Quantity) -> NDArray[np.float32]:
        return self._get_array(self.values, quantity, np.float32(np.nan))

    def get_stamps(self, quantity: Quantity) -> Stamps:
        return self._get_array(self.stamps, quantity, np.int64(NO_STAMP))

    def compute_newest_stamps(self) -> Stamps:
        """Return the maximum over the quantities."""
        return reduce(np.maximum, self.stamps.values())

    def select_cells(self, masks: Mapping[Quantity, Mask]) -> "StampedBlock":
        """Keep the quantities of `masks`, where their mask is true."""
        return StampedBlock(
            self.timestamps,
            self.detector_ids,
            {key: np.where(masks[key], self.get_values(key), np.float32(np.nan)) for key in masks},
            {key: np.where(masks[key], self.get_stamps(key), NO_STAMP) for key in masks},
        )

    def remove_empty_columns(self) -> "StampedBlock":
        """Omit the detectors and the quantities that have no value and no tombstone."""
        has_stamp = {key: (each != NO_STAMP).any(axis=0) for key, each in self.stamps.items()}
        if not (quantities := [key for key, columns in has_stamp.items() if columns.any()]):
            return StampedBlock(self.timestamps, (), {}, {})
        columns = reduce(np.logical_or, has_stamp.values())
        return StampedBlock(
            self.timestamps,
            tuple(compress(self.detector_ids, columns.tolist())),
            {key: self.values[key][:, columns] for key in quantities},
            {key: self.stamps[key][:, columns] for key in quantities},
        )

    def align_cells(self, target: ReadingBlock, interval_s: int = 1) -> "StampedBlock":
        """Return the cells on the axes of `target`, whose times are rounded down to interval_s."""
        times, detector_ids = target.timestamps // interval_s * interval_s, target.detector_ids
        if detector_ids == self.detector_ids and np.array_equal(times, self.timestamps):
            return StampedBlock(target.timestamps, detector_ids, self.values, self.stamps)
        if not self.values:
            return StampedBlock(target.timestamps, detector_ids, {}, {})
        rows = np.minimum(self.timestamps.searchsorted(times), len(self.timestamps) - 1)
        column_by_id = _index_columns(self.detector_ids)
        columns = np.array([column_by_id.get(key, -1) for key in detector_ids], np.intp)
        is_present = (self.timestamps[rows] == times)[:, None] & (columns >= 0)
        gathered = StampedBlock(
            target.timestamps,
            detector_ids,
            {key: array.take(rows, 0).take(columns, 1) for key, array in self.values.items()},
            {key: array.take(rows, 0).take(columns, 1) for key, array in self.stamps.items()},
        )
        return gathered.select_cells(dict.fromkeys(self.values, is_present))

    def _get_array(
        self, arrays: dict[Quantity, NDArray[Any]], quantity: Quantity, default: np.generic
    ) -> NDArray[Any]:
        if quantity in arrays:
            return arrays[quantity]
        return np.full((len(self.timestamps), len(self.detector_ids)), default)


def compute_next_stamp(previous_stamp: int, time_s: float) -> int:
    stamp = max(previous_stamp + STAMP_STEP, min(int(time_s * 1e9), MAX_TIME_STAMP))
    return stamp - stamp % STAMP_STEP


def set_stamp(chunk: Chunk, stamp: int) -> Chunk:
    cell_count = len(next(iter(chunk.values.values()))) // 4
    return replace(chunk, stamps=[np.array((cell_count, stamp), RUN).tobytes()])


def decode_chunk(chunk: Chunk | None) -> StampedBlock:
    if chunk is None:
        return StampedBlock(np.empty(0, np.int64), (), {}, {})
    block, stamps = chunk.get_block(), {}
    for (quantity, values), data in zip(block.values.items(), cycle(chunk.stamps)):
        runs = np.frombuffer(data, RUN)
        stamps[quantity] = runs["stamp"].repeat(runs["count"]).reshape(values.shape)
        stamps[quantity][np.isnan(values)] = NO_STAMP
    return StampedBlock(block.timestamps, block.detector_ids, block.values, stamps)


def encode_chunk(block: StampedBlock, imported: bool = False) -> Chunk | None:
    """Omit the rows without a value or a tombstone. Return None if no row remains."""
    if not block.values:
        return None
    newest = block.compute_newest_stamps()
    if not (row_count := np.count_nonzero(has_cell := np.logical_or.reduce(newest != NO_STAMP, 1))):
        return None
    rows = has_cell if row_count < len(has_cell) else slice(None)
    is_shared = all(
        each is newest or ((each == newest) | (each == NO_STAMP)).all()
        for each in block.stamps.values()
    )
    values = {quantity: array[rows] for quantity, array in block.values.items()}
    chunk = create_chunk(ReadingBlock(block.timestamps[rows], block.detector_ids, values))
    arrays = [newest] if is_shared else block.stamps.values()
    return replace(chunk, imported=imported, stamps=[_encode_runs(each[rows]) for each in arrays])


def merge_newest(chunks: Sequence[Chunk]) -> Chunk:
    """Return the union of `chunks`. In each cell, the first value with the highest stamp wins."""
    if len(chunks) == 1:
        return chunks[0]
    if are_consecutive(chunks):
        list_count = max(len(chunk.stamps) for chunk in chunks)
        runs = [
            b"".join(chunk.stamps[index % len(chunk.stamps)] for chunk in chunks)
            for index in range(list_count)
        ]
        return replace(merge_chunks(chunks), stamps=runs)
    blocks = [decode_chunk(chunk) for chunk in chunks]
    merged = StampedBlock(*unite_axes(blocks), {}, {})
    get_column = _index_columns(merged.detector_ids).__getitem__
    for block in blocks:  # each costs as much as its own cells, since there may be thousands
        cells: Any = merged.timestamps.searchsorted(block.timestamps)
        if block.detector_ids != merged.detector_ids:
            cells = cells[:, None], np.fromiter(map(get_column, block.detector_ids), np.intp)
        for quantity, new_values in block.values.items():
            new_stamps, is_first = block.stamps[quantity], quantity not in merged.values
            values = merged.values[quantity] = merged.get_values(quantity)
            stamps = merged.stamps[quantity] = merged.get_stamps(quantity)
            if not is_first:
                new_values = np.where(
                    new_stamps > (old := stamps[cells]), new_values, values[cells]
                )
                new_stamps = np.maximum(old, new_stamps)
            values[cells], stamps[cells] = new_values, new_stamps
    chunk = encode_chunk(merged, any(each.imported for each in chunks))
    return chunk or chunks[0]


def rename_detectors(chunk: Chunk, aliases: Mapping[str, str]) -> Chunk:
    """Merge the column of each alias into that of its id."""
    if not aliases or aliases.keys().isdisjoint(chunk.get_block().detector_ids):
        return chunk
    block, renamed = decode_chunk(chunk), []
    for is_alias in (False, True):
        ids = tuple(key for key in block.detector_ids if (key in aliases) == is_alias)
        part = block.align_cells(ReadingBlock(block.timestamps, ids, {}))
        new_ids = tuple(aliases.get(key, key) for key in ids)
        part = StampedBlock(part.timestamps, new_ids, part.values, part.stamps)
        renamed.append(encode_chunk(part, chunk.imported))
    return merge_newest(list(filter(None, renamed)) or [chunk])


def list_stamps(chunk: Chunk) -> Stamps:
    return np.frombuffer(b"".join(chunk.stamps), RUN)["stamp"]


def find_newest_stamp(chunk: Chunk) -> int:
    return int(list_stamps(chunk).max())


def has_tombstones(chunk: Chunk) -> bool:
    arrays = (np.frombuffer(data, "<f4") for data in chunk.values.values())
    return any(np.count_nonzero(array == TOMBSTONE) for array in arrays)


def remove_tombstones(chunk: Chunk) -> Chunk | None:
    """Return `chunk` without its deleted cells, or None if no reading remains."""
    if not has_tombstones(chunk):
        return chunk
    block = decode_chunk(chunk)
    masks = {quantity: np.isfinite(values) for quantity, values in block.values.items()}
    return encode_chunk(block.select_cells(masks).remove_empty_columns(), chunk.imported)


@lru_cache(maxsize=2)
def _index_columns(detector_ids: tuple[str, ...]) -> dict[str, int]:
    return {key: column for column, key in enumerate(detector_ids)}


def _encode_runs(stamps: Stamps) -> bytes:
    """A cell without a stamp extends the run before it."""
    indexes = (stamps.ravel() != NO_STAMP).nonzero()[0]
    if not len(indexes):
        return np.array((stamps.size, NO_STAMP), RUN).tobytes()
    present = stamps.take(indexes)
    changes = (present[1:] != present[:-1]).nonzero()[0] + 1
    bounds = np.concatenate([[0], indexes[changes], [stamps.size]])
    runs = np.empty(len(changes) + 1, RUN)
    runs["stamp"] = np.concatenate([present[:1], present[changes]])
    runs["count"] = bounds[1:] - bounds[:-1]
    return runs.tobytes()
