"""Applies one operation to the records of a reading store. It reads no clock and refuses nothing.

The current readings of a chunk always equal the merge, in order, of its layers that are not undone.
So an undo gives what the store would hold had the change never been made, whatever came after it.
See journal/reversible-data.md.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import xxhash
from msgspec.structs import replace

from splitcast.region.readings import ReadingBlock, ReadingParts
from splitcast.storage.chunks import (
    Chunk,
    count_differences,
    create_chunk,
    create_tombstones,
    expand_block,
    merge_blocks,
    merge_chunks,
    remove_empty_rows,
    remove_readings,
    remove_tombstones,
    split_block,
    unite_axes,
)
from splitcast.storage.operations import (
    DeleteReadings,
    ExpireReadings,
    FinalizeChange,
    ImportReadings,
    Operation,
    OperationResult,
    RevertChange,
    StoreReadings,
)
from splitcast.storage.parts import delete_parts, expire_parts, store_parts
from splitcast.storage.records import (
    CHUNK_PREFIX,
    EXPIRY_PREFIX,
    LAYERS_PREFIX,
    Change,
    Layer,
    Records,
)

# Overwriting posts form one change while they are this close, in arrival and in reading time.
MAX_POST_GAP_INTERVALS = 15
MAX_POST_CHANGE_DURATION_S = 86_400
MAX_OPEN_POST_CHANGE_COUNT = 8


class _Write(NamedTuple):
    chunk_index: int
    content: Chunk
    previous: Chunk | None
    merged: Chunk | None


class StateMachine:
    def __init__(self, records: Records) -> None:
        self._records = records
        self._next_version = records.metadata.version + 1
        self.posted_chunks: list[Chunk] = []  # what a StoreReadings wrote

    def apply_operation(self, operation: Operation) -> OperationResult:
        request_id = operation.request_id
        if request_id and (result := self._records.read_result(request_id)):
            if isinstance(operation, StoreReadings):
                self._store_readings(self._remove_known_readings(operation))
            return result
        match operation:
            case StoreReadings():
                result = self._store_readings(operation)
            case ImportReadings():
                result = self._import_readings(operation)
            case DeleteReadings():
                result = self._delete_readings(operation)
            case RevertChange():
                result = self._revert_change(operation)
            case FinalizeChange():
                result = self._finalize_change(operation)
            case ExpireReadings():
                result = self._expire_readings(operation)
        if request_id:
            self._records.write_result(request_id, result)
        return result

    def _store_readings(self, operation: StoreReadings) -> OperationResult:
        sums, pending_count = store_parts(self._records, operation.parts, operation.time)
        writes = self._prepare_writes([*sums, operation.block], operation.imported)
        result = sum(map(_count_write, writes), OperationResult(pending_intervals=pending_count))
        self.posted_chunks = [write.content for write in writes]
        change = self._select_post_change(operation, writes) if result.overwritten else None
        return self._commit_writes(writes, change, result, operation.time)

    def _remove_known_readings(self, operation: StoreReadings) -> StoreReadings:
        """Keep what a repeated post adds, such as rows that were in the future the first time."""
        records = self._records

        def select_new_blocks(block: ReadingBlock, period_s: int = 0) -> Iterator[ReadingBlock]:
            for part in split_block(block, records.chunk_span_s):
                index = part.timestamps.item(0) // records.chunk_span_s
                known = records.read_known_blocks(index)
                if period_s:
                    known = [_repeat_rows(each, records.interval_s, period_s) for each in known]
                    if stored := records.read_parts(index, period_s):
                        known.append(stored.content.get_block())
                yield remove_readings(part, known)

        blocks = list(select_new_blocks(operation.block))
        parts = tuple(
            ReadingParts(each.period_s, block)
            for each in operation.parts
            for block in select_new_blocks(each.block, each.period_s)
        )
        block = merge_blocks(blocks) if blocks else operation.block
        return replace(operation, block=block, parts=parts)

    def _import_readings(self, operation: ImportReadings) -> OperationResult:
        blocks = [operation.block]
        if operation.expected:
            parts = split_block(operation.block, self._records.chunk_span_s)
            blocks = [self._select_unchanged(part, operation.expected) for part in parts]
        return self._extend_change(operation, self._prepare_writes(blocks, operation.imported))

    def _select_unchanged(self, block: ReadingBlock, expected: ReadingBlock) -> ReadingBlock:
        """Return the cells of one chunk's `block` whose stored values are those of `expected`."""
        stored = self._records.read_chunk(block.timestamps.item(0) // self._records.chunk_span_s)
        blocks = [block, expected, *([stored.get_block()] if stored else [])]
        axes = unite_axes(blocks)
        new, old, *current = (expand_block(each, *axes).values for each in blocks)
        values = {}
        for quantity, array in new.items():
            present = current[0].get(quantity, np.nan) if current else np.nan
            is_unchanged = np.isclose(old[quantity], present, rtol=0, atol=0, equal_nan=True)
            values[quantity] = np.where(is_unchanged, array, np.float32(np.nan))
        return remove_empty_rows(ReadingBlock(*axes, values))

    def _delete_readings(self, operation: DeleteReadings) -> OperationResult:
        records, start, end = self._records, operation.start, operation.end
        delete_parts(records, start, end, operation.detector_ids)
        indexes = {
            index
            for prefix in (CHUNK_PREFIX, LAYERS_PREFIX)
            for index in records.list_indexes(prefix, start, end)
        }
        writes = []
        for index in sorted(indexes):
            previous = records.read_chunk(index)
            # Hidden readings get tombstones too, or undoing another change would reveal them.
            extent = merge_chunks([layer.content for layer in records.read_layers(index, previous)])
            if content := create_tombstones(extent.get_block(), start, end, operation.detector_ids):
                merged = previous and remove_tombstones(merge_chunks([previous, content]))
                writes.append(_Write(index, content, previous, merged))
        return self._extend_change(operation, writes)

    def _revert_change(self, operation: RevertChange) -> OperationResult:
        records, result = self._records, OperationResult(change_id=operation.change_id)
        for index, previous, layers, own_layers in self._read_change_layers(operation):
            if all(layer.is_undone == operation.is_undone for layer in own_layers):
                continue
            for layer in own_layers:
                layer.is_undone = operation.is_undone
                block = layer.content.get_block()
                end = layer.content.get_last_timestamp() + records.interval_s
                delete_parts(records, block.timestamps.item(0), end, block.detector_ids)
            merged = _merge_layers(layers)
            result += count_differences(previous, merged)
            self._write_chunk(index, previous, merged, layers)
            records.metadata.rewrite_version = self._next_version
        change = records.read_change(operation.change_id)
        if change and operation.end >= change.end:  # the last operation of the sequence
            records.write_change(change.change_id, replace(change, is_undone=operation.is_undone))
        return result

    def _finalize_change(self, operation: FinalizeChange) -> OperationResult:
        for index, current, layers, own_layers in self._read_change_layers(operation):
            for layer in own_layers:
                layer.change_id = ""
            remaining: list[Layer] = []
            for layer in layers:
                if layer.change_id or not layer.is_undone:
                    _append_layer(remaining, layer)
            self._records.write_layers(index, remaining, current)
        change = self._records.read_change(operation.change_id)
        if change and operation.end >= change.end:
            self._records.write_change(change.change_id, None)
        return OperationResult()

    def _expire_readings(self, operation: ExpireReadings) -> OperationResult:
        records, span = self._records, (operation.start, operation.end)
        expire_parts(records, operation.time)
        layered_indexes = set(records.list_indexes(LAYERS_PREFIX, *span))
        for index in records.list_indexes(EXPIRY_PREFIX, *span):
            if index not in layered_indexes:
                records.replace_chunk(index, records.read_chunk(index), None)
        return OperationResult()

    def _prepare_writes(self, blocks: list[ReadingBlock], imported: bool) -> list[_Write]:
        span_s = self._records.chunk_span_s
        contents: dict[int, Chunk] = {}
        for block in blocks:
            for part in split_block(block, span_s):
                index, content = part.timestamps.item(0) // span_s, create_chunk(part, 0, imported)
                earlier = contents.get(index)
                contents[index] = merge_chunks([earlier, content]) if earlier else content
        writes = []
        for index, content in sorted(contents.items()):
            previous = self._records.read_chunk(index)
            merged = merge_chunks([previous, content]) if previous else content
            writes.append(_Write(index, content, previous, merged))
        return writes

    def _extend_change(
        self, operation: ImportReadings | DeleteReadings, writes: list[_Write]
    ) -> OperationResult:
        if not writes:
            return OperationResult()
        result = sum(map(_count_write, writes), OperationResult())
        start, end = self._get_span(writes)
        change = self._records.read_change(operation.change_id) or Change(
            change_id=operation.change_id,
            kind="import" if isinstance(operation, ImportReadings) else "delete",
            description=operation.description,
            created_at=operation.time,
            updated_at=operation.time,
            start=start,
            end=end,
        )
        if result.overwritten or result.deleted:
            self._records.metadata.rewrite_version = self._next_version
        return self._commit_writes(writes, change, result, operation.time)

    def _select_post_change(self, operation: StoreReadings, writes: list[_Write]) -> Change:
        metadata, (start, end), now = self._records.metadata, self._get_span(writes), operation.time
        max_gap_s = MAX_POST_GAP_INTERVALS * metadata.interval_s
        for change in map(self._records.read_change, metadata.post_change_ids):
            if (
                change
                and not change.is_undone
                and abs(now - change.updated_at) <= max_gap_s
                and now - change.created_at < MAX_POST_CHANGE_DURATION_S
                and max(start - change.end, change.start - end) <= max_gap_s
            ):
                return change
        change_id = xxhash.xxh32_hexdigest(f"{self._next_version} {now:.6f}".encode())
        metadata.post_change_ids.insert(0, change_id)
        del metadata.post_change_ids[MAX_OPEN_POST_CHANGE_COUNT:]
        return Change(
            change_id=change_id,
            kind="post",
            description="POST /v1/readings",
            created_at=now,
            updated_at=now,
            start=start,
            end=end,
        )

    def _commit_writes(
        self, writes: list[_Write], change: Change | None, result: OperationResult, now: float
    ) -> OperationResult:
        if self._records.is_read_only:
            return result
        for index, content, previous, merged in writes:
            layers = self._records.read_layers(index, previous)
            if change or any(layer.change_id for layer in layers):
                _append_layer(layers, Layer(change.change_id if change else "", content))
            self._write_chunk(index, previous, merged, layers)
        if change is None:
            return result
        start, end = self._get_span(writes)
        change.start, change.end = min(change.start, start), max(change.end, end)
        change.added += result.added
        change.overwritten += result.overwritten
        change.deleted += result.deleted
        change.updated_at, change.is_undone = now, False
        self._records.write_change(change.change_id, change)
        return replace(result, change_id=change.change_id)

    def _write_chunk(
        self, index: int, previous: Chunk | None, merged: Chunk | None, layers: list[Layer]
    ) -> None:
        self._records.metadata.version = self._next_version
        self._records.replace_chunk(index, previous, merged)
        self._records.write_layers(index, layers, merged)

    def _read_change_layers(
        self, operation: RevertChange | FinalizeChange
    ) -> list[tuple[int, Chunk | None, list[Layer], list[Layer]]]:
        """Return, per chunk of the change: its index, readings, layers and the change's layers."""
        entries = []
        for index in self._records.list_indexes(LAYERS_PREFIX, operation.start, operation.end):
            current = self._records.read_chunk(index)
            layers = self._records.read_layers(index, current)
            if own_layers := [item for item in layers if item.change_id == operation.change_id]:
                entries.append((index, current, layers, own_layers))
        return entries

    def _get_span(self, writes: list[_Write]) -> tuple[int, int]:
        end = writes[-1].content.get_last_timestamp() + self._records.interval_s
        return writes[0].content.get_first_timestamp(), end


def _repeat_rows(block: ReadingBlock, interval_s: int, period_s: int) -> ReadingBlock:
    """Return `block` with a row for each part of its intervals."""
    offsets = np.arange(0, interval_s, period_s)
    values = {key: array.repeat(len(offsets), axis=0) for key, array in block.values.items()}
    return ReadingBlock((block.timestamps[:, None] + offsets).ravel(), block.detector_ids, values)


def _merge_layers(layers: list[Layer]) -> Chunk | None:
    contents = [layer.content for layer in layers if not layer.is_undone]
    return remove_tombstones(merge_chunks(contents)) if contents else None


def _append_layer(layers: list[Layer], layer: Layer) -> None:
    if layers and (layers[-1].change_id, layers[-1].is_undone) == (
        layer.change_id,
        layer.is_undone,
    ):
        layers[-1].content = merge_chunks([layers[-1].content, layer.content])
    else:
        layers.append(layer)


def _count_write(write: _Write) -> OperationResult:
    previous = write.previous
    if previous and previous.get_last_timestamp() < write.content.get_first_timestamp():
        return count_differences(None, write.content)  # the live feed's case needs no comparison
    return count_differences(previous, write.merged)
