"""The stored form of consecutive readings, and how readings are merged and compared."""

from collections.abc import Collection, Iterator, Sequence
from functools import lru_cache, reduce
from itertools import chain, pairwise

import numpy as np
from msgspec import Raw, Struct, msgpack
from numpy.typing import NDArray

from splitcast.schema.quantities import Quantity
from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.operations import OperationResult

CHUNK_INTERVALS = 32
TIMESTAMP_SIZE = 8
TOMBSTONE = -np.inf  # in a merge, it replaces an earlier value, whereas NaN keeps it
EMPTY_BLOCK = ReadingBlock(np.empty(0, np.int64), (), {})


class Chunk(Struct, array_like=True):
    """A decoded chunk refers to the bytes of its record, without copying them."""

    version: int
    imported: bool
    timestamps: memoryview  # little-endian int64 [time]
    detector_ids: Raw  # an array of strings
    values: dict[Quantity, memoryview]  # little-endian float32 [time, detector]
    stamps: list[bytes] = []  # runs of stamps.py for each quantity, or one list that all share

    def get_first_timestamp(self) -> int:
        return int.from_bytes(self.timestamps[:TIMESTAMP_SIZE], "little", signed=True)

    def get_last_timestamp(self) -> int:
        return int.from_bytes(self.timestamps[-TIMESTAMP_SIZE:], "little", signed=True)

    def count_value_bytes(self) -> int:
        return sum(map(len, self.values.values()))

    def get_block(self) -> ReadingBlock:
        timestamps = np.frombuffer(self.timestamps, "<i8")
        values = {
            quantity: np.frombuffer(data, "<f4").reshape(len(timestamps), -1)
            for quantity, data in self.values.items()
        }
        return ReadingBlock(timestamps, _decode_detector_ids(bytes(self.detector_ids)), values)


def create_chunk(block: ReadingBlock, version: int = 0, imported: bool = False) -> Chunk:
    timestamps = memoryview(np.asarray(block.timestamps, "<i8").tobytes())
    values = {
        quantity: memoryview(np.asarray(array, "<f4").tobytes())
        for quantity, array in block.values.items()
    }
    return Chunk(version, imported, timestamps, Raw(msgpack.encode(block.detector_ids)), values)


def merge_chunks(chunks: Sequence[Chunk]) -> Chunk:
    """Return the union of `chunks` without stamps. The last one decides all conflicts."""
    last = chunks[-1]
    imported = any(chunk.imported for chunk in chunks)
    if not are_consecutive(chunks):
        block = merge_blocks([chunk.get_block() for chunk in chunks])
        return create_chunk(block, last.version, imported)
    timestamps = memoryview(b"".join([chunk.timestamps for chunk in chunks]))
    values = {
        quantity: memoryview(b"".join([chunk.values[quantity] for chunk in chunks]))
        for quantity in last.values
    }
    return Chunk(last.version, imported, timestamps, last.detector_ids, values)


def are_consecutive(chunks: Sequence[Chunk]) -> bool:
    """Return whether `chunks` can be merged by concatenating their rows."""
    return all(
        earlier.get_last_timestamp() < later.get_first_timestamp()
        and earlier.detector_ids == later.detector_ids
        and list(earlier.values) == list(later.values)
        for earlier, later in pairwise(chunks)
    )


def merge_blocks(blocks: Sequence[ReadingBlock]) -> ReadingBlock:
    if len(blocks) == 1:
        return blocks[0]
    timestamps, detector_ids = unite_axes(blocks)
    values: dict[Quantity, NDArray[np.float32]] = {}
    for block in blocks:
        for quantity, array in expand_block(block, timestamps, detector_ids).values.items():
            earlier = values.get(quantity)
            values[quantity] = (
                array if earlier is None else np.where(np.isnan(array), earlier, array)
            )
    return ReadingBlock(timestamps, detector_ids, values)


def expand_block(
    block: ReadingBlock, timestamps: NDArray[np.int64], detector_ids: tuple[str, ...]
) -> ReadingBlock:
    """Return `block` on axes that contain its own, with NaN in the new cells."""
    has_same_detectors = block.detector_ids == detector_ids
    if has_same_detectors and len(block.timestamps) == len(timestamps):
        return block
    cells: tuple[NDArray[np.intp], ...] = (np.searchsorted(timestamps, block.timestamps),)
    if not has_same_detectors:
        column_by_id = {detector_id: column for column, detector_id in enumerate(detector_ids)}
        cells = np.ix_(cells[0], np.array([column_by_id[name] for name in block.detector_ids]))
    values = {}
    for quantity, array in block.values.items():
        values[quantity] = np.full((len(timestamps), len(detector_ids)), np.nan, np.float32)
        values[quantity][cells] = array
    return ReadingBlock(timestamps, detector_ids, values)


def split_block(block: ReadingBlock, span_s: int) -> Iterator[ReadingBlock]:
    """Split `block` at the multiples of `span_s`. An empty block yields nothing."""
    timestamps = block.timestamps
    if not (len(timestamps) and block.detector_ids and block.values):
        return
    if timestamps.item(0) // span_s == timestamps.item(-1) // span_s:
        yield block
        return
    _, starts = np.unique(timestamps // span_s, return_index=True)
    for start, end in pairwise([*starts.tolist(), None]):
        yield select_rows(block, slice(start, end))


def select_rows(block: ReadingBlock, rows: slice | NDArray[np.intp]) -> ReadingBlock:
    values = {quantity: array[rows] for quantity, array in block.values.items()}
    return ReadingBlock(block.timestamps[rows], block.detector_ids, values)


def select_times(block: ReadingBlock, start: int, end: int) -> ReadingBlock:
    """Return the rows with start <= timestamp < end."""
    return select_rows(block, slice(*block.timestamps.searchsorted((start, end))))


def find_readings(block: ReadingBlock) -> NDArray[np.bool_]:
    """Return [time, detector]: whether any quantity has a value."""
    has_reading = np.zeros((len(block.timestamps), len(block.detector_ids)), np.bool_)
    for array in block.values.values():
        has_reading |= np.isfinite(array)
    return has_reading


def create_tombstones(
    block: ReadingBlock, start: int, end: int, detector_ids: Collection[str] | None
) -> Chunk | None:
    """Return the chunk that deletes a selection of `block`, or None if the selection is empty."""
    timestamps = block.timestamps[(start <= block.timestamps) & (block.timestamps < end)]
    selected_ids = set(block.detector_ids if detector_ids is None else detector_ids)
    columns = tuple(name for name in block.detector_ids if name in selected_ids)
    if not (len(timestamps) and columns):
        return None
    tombstones = np.full((len(timestamps), len(columns)), TOMBSTONE, np.float32)
    return create_chunk(ReadingBlock(timestamps, columns, dict.fromkeys(block.values, tombstones)))


def count_readings(chunk: Chunk | None) -> int:
    """Return the number of cells in which any quantity has a value."""
    if not (chunk and chunk.values):
        return 0
    masks = [np.isfinite(np.frombuffer(data, "<f4")) for data in chunk.values.values()]
    return int(np.count_nonzero(reduce(np.logical_or, masks)))


def count_differences(old: Chunk | None, new: Chunk | None) -> OperationResult:
    """Count the readings that replacing `old` with `new` adds, overwrites and deletes."""
    if not (old and new):
        return OperationResult(added=count_readings(new), deleted=count_readings(old))
    blocks = old.get_block(), new.get_block()
    axes = unite_axes(blocks)
    before, after = (expand_block(block, *axes) for block in blocks)
    had_reading, has_reading = find_readings(before), find_readings(after)
    is_changed, is_extended = np.zeros_like(had_reading), np.zeros_like(had_reading)
    for quantity, array in before.values.items():
        is_changed |= np.isfinite(array) & (array != after.values.get(quantity, np.nan))
    for quantity, array in after.values.items():
        is_extended |= np.isfinite(array) & np.isnan(before.values.get(quantity, np.nan))
    return OperationResult(
        added=int(np.count_nonzero(is_extended & ~is_changed)),
        overwritten=int(np.count_nonzero(is_changed & has_reading)),
        deleted=int(np.count_nonzero(had_reading & ~has_reading)),
    )


def unite_axes(blocks: Sequence[ReadingBlock]) -> tuple[NDArray[np.int64], tuple[str, ...]]:
    times = set[int]().union(*[block.timestamps.tolist() for block in blocks])
    timestamps = np.array(sorted(times), np.int64)
    detector_ids = blocks[0].detector_ids
    if any(block.detector_ids != detector_ids for block in blocks):
        all_ids = chain.from_iterable(block.detector_ids for block in blocks)
        detector_ids = tuple(dict.fromkeys(all_ids))
    return timestamps, detector_ids


@lru_cache(maxsize=2)  # those of a chunk, and of a post to it
def _decode_detector_ids(data: bytes) -> tuple[str, ...]:
    return msgpack.decode(data, type=tuple[str, ...])
