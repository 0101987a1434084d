"""Adds the readings of a diverged copy of a store to the store, without changing a later value.

A chunk's layers show which of two values is the later one: a store that has replaced the other's
value still has that in an earlier layer. Deletions and undos of the copy are not repeated.
"""

import secrets
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.errors import CorruptStoreError
from splitcast.region.manifest import Quantity
from splitcast.region.readings import ReadingBlock, ReadingParts
from splitcast.storage.changes import CHANGE_ID_SIZE, OperationWriter, is_past_undo_period
from splitcast.storage.chunks import (
    TOMBSTONE,
    expand_block,
    remove_empty_rows,
    remove_readings,
    unite_axes,
)
from splitcast.storage.operations import ImportReadings, OperationResult, StoreReadings
from splitcast.storage.parts import PARTS_RETENTION_S
from splitcast.storage.readings import ReadingStore
from splitcast.storage.records import CHUNK_PREFIX


class Merge(NamedTuple):
    result: OperationResult
    conflicts: list[ReadingBlock]  # of the copy, where the store has an unrelated value
    unrepeated: list[str]  # describes the other changes that are lost


class _ChunkState(NamedTuple):
    current: list[ReadingBlock]  # empty if it has no readings
    layers: list[ReadingBlock]
    imported: bool


def merge_readings(
    copy: ReadingStore, store: ReadingStore, writer: OperationWriter, expiry: int
) -> Merge:
    """`writer` changes `store`. Posted readings before `expiry` may have expired in it."""
    result, conflicts, unrepeated = OperationResult(), [], _list_unrepeated_changes(copy, store)
    change_id = secrets.token_hex(CHANGE_ID_SIZE)
    with copy.open_records() as records:
        indexes = records.list_indexes(CHUNK_PREFIX, None, None)
    for index in indexes:
        try:
            lost = _read_chunk(copy, index, expiry)
        except CorruptStoreError:
            unrepeated.append(f"corrupt readings from Unix time {index * copy.chunk_span_s}")
            continue
        if not lost.current:
            continue
        block, expected, conflict = _compare_chunks(lost, _read_chunk(store, index, 0))
        conflicts += [conflict] if len(conflict.timestamps) else []
        if len(block.timestamps):
            result += writer(
                ImportReadings(
                    time=time.time(),
                    change_id=change_id,
                    description="readings that a rollback had removed",
                    block=block,
                    expected=expected,
                    imported=lost.imported,
                )
            )
    for parts in _list_missing_parts(copy, store):
        empty_block = ReadingBlock(np.empty(0, np.int64), (), {})
        result += writer(StoreReadings(time=time.time(), block=empty_block, parts=(parts,)))
    return Merge(result, conflicts, unrepeated)


def _list_missing_parts(copy: ReadingStore, store: ReadingStore) -> Iterator[ReadingParts]:
    """Yield the posted parts of intervals for which `store` has never had a reading."""
    with copy.open_records() as records:
        keys = records.list_parts(None, None)
    for index, period_s in keys:
        lost = None
        with suppress(CorruptStoreError), copy.open_records() as records:
            lost = records.read_parts(index, period_s)
        if lost is None or time.time() - lost.updated_at >= PARTS_RETENTION_S:
            continue
        with store.open_records() as records:
            kept = records.read_parts(index, period_s)
        known = [kept.content.get_block()] if kept else []
        for layer in _read_chunk(store, index, 0).layers:
            # This makes a tombstone count as a reading.
            values = {key: np.abs(array).clip(max=1) for key, array in layer.values.items()}
            known += [
                ReadingBlock(layer.timestamps + offset_s, layer.detector_ids, values)
                for offset_s in range(0, store.interval_s, period_s)
            ]
        if len((block := remove_readings(lost.content.get_block(), known)).timestamps):
            yield ReadingParts(period_s, block)


def _list_unrepeated_changes(copy: ReadingStore, store: ReadingStore) -> list[str]:
    changes = {change.change_id: change for change in store.list_changes()}
    lines = []
    for change in copy.list_changes():
        name = f"{change.kind} {change.change_id} ({change.description!r})"
        if (present := changes.get(change.change_id)) is None:
            is_final = change.is_undone or is_past_undo_period(change, time.time())
            if change.kind == "delete" and not is_final:
                lines.append(f"{name} from Unix time {change.start} to {change.end}")
        elif change.is_undone and not present.is_undone:
            lines.append(f"the undo of {name}")
    return lines


def _read_chunk(store: ReadingStore, index: int, expiry: int) -> _ChunkState:
    with store.open_records() as records:
        chunk = records.read_chunk(index)
        layers = [layer.content.get_block() for layer in records.read_layers(index, chunk)]
    is_kept = chunk is not None and (chunk.imported or chunk.get_last_timestamp() >= expiry)
    return _ChunkState(
        [chunk.get_block()] if chunk and is_kept else [], layers, bool(chunk and chunk.imported)
    )


def _compare_chunks(lost: _ChunkState, kept: _ChunkState) -> tuple[ReadingBlock, ...]:
    """Return the readings to store, the values that they replace, and the conflicts."""
    axes = unite_axes([*lost.current, *lost.layers, *kept.layers])
    missing = np.full((len(axes[0]), len(axes[1])), np.nan, np.float32)

    def stack_values(blocks: list[ReadingBlock], quantity: Quantity) -> NDArray[np.float32]:
        arrays = [expand_block(block, *axes).values.get(quantity, missing) for block in blocks]
        return np.stack(arrays or [missing])

    stored, expected, conflicts = {}, {}, {}
    for quantity in lost.current[0].values:
        (value,), (present,) = (stack_values(each.current, quantity) for each in (lost, kept))
        lost_layers, kept_layers = (stack_values(each.layers, quantity) for each in (lost, kept))
        is_new = (lost_layers == value).sum(axis=0) > (kept_layers == value).sum(axis=0)
        is_new &= value != present
        # A deletion that the copy has too precedes the copy's value.
        is_deleted = (kept_layers == TOMBSTONE).sum(axis=0) > (lost_layers == TOMBSTONE).sum(axis=0)
        # The store may have returned to a value that the copy has replaced.
        is_replaced = (lost_layers == present).sum(axis=0) >= (kept_layers == present).sum(axis=0)
        is_later = np.where(np.isnan(present), ~is_deleted, is_replaced)
        stored[quantity] = np.where(is_new & is_later, value, missing)
        conflicts[quantity] = np.where(is_new & ~is_later & np.isfinite(present), value, missing)
        expected[quantity] = present
    block, conflict = (remove_empty_rows(ReadingBlock(*axes, each)) for each in (stored, conflicts))
    return block, ReadingBlock(*axes, expected), conflict
