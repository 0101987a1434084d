"""Applies one operation to a reading store's records. It reads no clock and refuses nothing."""

from itertools import count

import xxhash
from msgspec.structs import replace

from splitcast.storage.readings.appendices import (
    MAX_POSTED_CHUNK_COUNT,
    ChunkCache,
    merge_oldest_appendices,
    select_covered_layers,
)
from splitcast.storage.readings.chunk_write import ChunkWrite, split_into_layers
from splitcast.storage.readings.chunks import (
    Chunk,
    count_differences,
    create_chunk,
    create_tombstones,
    find_readings,
)
from splitcast.storage.readings.layers import BARRIERS, Layer, compute_readings, mark_layers
from splitcast.storage.readings.migration import read_former_request
from splitcast.storage.readings.operations import (
    SOURCE_DESCRIPTION_PREFIX,
    Change,
    DeleteReadings,
    ExpireReadings,
    FinalChange,
    FinalizeChange,
    ImportReadings,
    JoinRepetition,
    MergeRecords,
    Operation,
    OperationResult,
    PackLayers,
    RequestRecord,
    RestoreDeletions,
    RestorePulledValues,
    RestoreRecords,
    RestoreSourceRecord,
    RevertChange,
    RevertRepetitions,
    StorePulledReadings,
    StoreReadings,
)
from splitcast.storage.readings.pulled import record_pulled_values, restore_pulled_values
from splitcast.storage.readings.records import (
    EXPIRY_PREFIX,
    LAYERS_PREFIX,
    Records,
    create_revision_id,
)
from splitcast.storage.readings.repetitions import find_replaced_values
from splitcast.storage.readings.retention import expire_chunk
from splitcast.storage.readings.selection import (
    is_superseded,
    remove_overwriting_cells,
    remove_overwriting_parts,
    remove_written_cells,
)
from splitcast.storage.readings.source_state import apply_source_update, restore_source_record
from splitcast.storage.readings.stamps import (
    NO_STAMP,
    POST_BIT,
    compute_next_stamp,
    decode_chunk,
    encode_chunk,
    set_stamp,
)


class StateMachine:
    """Applies an operation within the transaction of `records`.

    Every operation gets the next stamp, even one without an effect.
    """

    def __init__(self, records: Records, chunk_cache: ChunkCache | None = None) -> None:
        self._records, self._chunk_cache = records, {} if chunk_cache is None else chunk_cache
        self._metadata, self._interval_s = records.metadata, records.interval_s
        self.posted_chunks: list[Chunk] = []  # the readings that a StoreReadings may have changed

    def apply_operation(self, operation: Operation) -> OperationResult:
        self._metadata.stamp = compute_next_stamp(self._metadata.stamp, operation.time)
        request = self._records.read_request(operation.request_id) if operation.request_id else None
        if isinstance(operation, StorePulledReadings) and not request:
            if operation.update and not apply_source_update(
                self._records, operation.source, operation.source_time, operation.update
            ):
                return OperationResult(is_conflict=True)
            operation = record_pulled_values(self._records, operation)
        if isinstance(operation, StoreReadings):
            return self._store_readings(operation, request)
        if request:
            return request.get_result()
        match operation:
            case ImportReadings():
                result = self._import_readings(operation)
            case DeleteReadings():
                result = self._delete_readings(operation)
            case RevertChange():
                result = self._revert_change(operation)
            case RevertRepetitions():
                result = self._revert_repetitions(operation)
            case FinalizeChange():
                result = self._finalize_change(operation)
            case ExpireReadings():
                result = self._expire_readings(operation)
            case MergeRecords():
                result = self._end_restore(operation)
            case RestorePulledValues():
                restore_pulled_values(self._records, operation)
                result = OperationResult()
            case RestoreDeletions():
                result = self._restore_deletions(operation)
            case RestoreRecords():
                result = self._restore_records(operation)
            case PackLayers():
                result = self._pack_layers(operation)
            case RestoreSourceRecord():
                restore_source_record(self._records, operation)
                result = OperationResult()
            case JoinRepetition():
                return OperationResult()
        if isinstance(operation, ImportReadings | DeleteReadings):
            change = self._records.read_change(operation.change_id)
            if change and change.is_unfinished == operation.is_last:
                change.restored_spans = getattr(operation, "restored_spans", ())
                self._records.write_change(replace(change, is_unfinished=not operation.is_last))
        if result.overwritten or result.deleted:
            self._metadata.rewrite_version = self._metadata.version
        if operation.request_id:
            self._records.write_request(operation.request_id, RequestRecord().add_result(result))
        return result

    def _store_readings(
        self, operation: StoreReadings, earlier: RequestRecord | None
    ) -> OperationResult:
        records, request_id = self._records, operation.request_id
        if not earlier and (earlier := read_former_request(operation, records.read_request)):
            request_id = operation.former_request_id
        is_unapplied = bool(earlier and earlier.is_unapplied)
        if earlier and (earlier.operation_count or is_unapplied):
            if operation.rows_digest != earlier.rows_digest:
                return OperationResult(is_conflict=True)
            if operation.position < earlier.operation_count:
                return self._answer_duplicate(operation, earlier)
        # Earlier releases recorded neither the rows of a request, nor which of them were stored.
        is_legacy = not is_unapplied and (
            not earlier.operation_count if earlier else operation.legacy_position is not None
        )
        if earlier and is_legacy and self._is_undone(earlier.change_id):  # its parts left no trace
            return replace(earlier.get_result(), is_superseded=True)
        request = earlier or RequestRecord(
            stamp=(operation.stamp or self._metadata.stamp) | POST_BIT,
            rows_digest=operation.rows_digest,
        )
        stamp, writes = request.stamp | POST_BIT, []
        layers_by_index = self._split_operation(operation, stamp)
        # The change of any other post would be no revision, and so need its chunks' own layers.
        may_append = not (earlier or is_legacy or operation.is_split)
        may_append &= len(layers_by_index) <= MAX_POSTED_CHUNK_COUNT
        for index, new_layers in layers_by_index.items():
            covered_layers = (
                select_covered_layers(
                    records, index, new_layers, operation.aliases, self._chunk_cache
                )
                if may_append
                else None
            )
            write = ChunkWrite(records, index, operation.aliases, covered_layers)
            if earlier and (is_legacy or is_unapplied):
                new_layers = remove_written_cells(new_layers, write.layers, stamp)
            if new_layers:
                first, end = (
                    min(x.content.get_first_timestamp() for x in new_layers),
                    operation.history_end,
                )
                if operation.imported and (end is None or first < end):
                    new_layers = write.exempt_layers(new_layers, stamp)
                write.set_new_layers(new_layers, stamp)
                writes.append(write)
        result = sum(map(ChunkWrite.count_posted_readings, writes), OperationResult())
        if records.is_read_only:
            return result
        self.posted_chunks = list(filter(None, map(ChunkWrite.select_written_readings, writes)))
        change = self._select_post_change(operation, request, writes, result, is_legacy)
        if change and change.change_id not in request.change_ids:
            request = replace(request, change_ids=(*request.change_ids, change.change_id))
        result = self._commit_writes(writes, change, result, operation.time)
        merge_oldest_appendices(records)
        if request_id and (writes or earlier):  # a request without rows leaves its key unused
            request = replace(request, operation_count=0 if is_legacy else operation.position + 1)
            request = replace(request.add_result(result), is_unapplied=False)
            records.write_request(request_id, request)
            result = (
                self._answer_duplicate(operation, request) if is_unapplied else request.get_result()
            )
        return result if earlier or operation.stamp is None else replace(result, stamp=stamp)

    def _is_undone(self, change_id: str | None) -> bool:
        records = self._records
        change = change_id and (
            records.read_change(change_id) or records.read_final_change(change_id)
        )
        return bool(change and change.is_undone)

    def _answer_duplicate(self, operation: StoreReadings, first: RequestRecord) -> OperationResult:
        interval_s = self._interval_s
        for index, layers in self._split_operation(operation, first.stamp).items():
            write = ChunkWrite(self._records, index, operation.aliases)
            if any(
                is_superseded(item, write.layers, write.previous, interval_s) for item in layers
            ):
                return replace(first.get_result(), is_superseded=True)
        return first.get_result()

    def _import_readings(self, operation: ImportReadings) -> OperationResult:
        stamp, writes, kept_count = self._metadata.stamp, [], 0
        for index, new_layers in self._split_operation(operation, stamp).items():
            write = ChunkWrite(self._records, index, operation.aliases)
            if not operation.overwrite:
                others = [item for item in write.layers if item.change_id != operation.change_id]
                new_layers, conflict_count = remove_overwriting_cells(
                    new_layers, others, self._interval_s
                )
                # An import of parts also writes their sums, which count these conflicts.
                kept_count += 0 if operation.parts else conflict_count
                if operation.parts and others:
                    new_layers, conflict_count = remove_overwriting_parts(
                        new_layers, others, self._interval_s
                    )
                    kept_count += conflict_count
            if new_layers:
                if operation.imported:
                    new_layers = write.exempt_layers(new_layers, stamp)
                write.set_new_layers(new_layers, stamp)
                writes.append(write)
        return self._extend_change(operation, writes) + OperationResult(kept=kept_count)

    def _delete_readings(self, operation: DeleteReadings) -> OperationResult:
        records, span, stamp = self._records, (operation.start, operation.end), self._metadata.stamp
        writes, pending_count = [], 0
        for index in records.list_chunk_indexes(*span):
            write = ChunkWrite(records, index, operation.aliases)
            # Hidden readings get tombstones too, or undoing another change would reveal them.
            extent = mark_layers(write.layers, records.interval_s)
            if content := create_tombstones(extent, *span, operation.detector_ids):
                new_layers = [Layer("", set_stamp(content, stamp))]
                # A delayed post may add older parts to a chunk that has none yet.
                new_layers.append(replace(new_layers[0], period_s=BARRIERS))
                if any(layer.period_s > 0 for layer in write.layers):
                    pending_count += write.count_unsummed_intervals(content.get_block())
                write.set_new_layers(new_layers, stamp)
                writes.append(write)
        pending = OperationResult(pending_intervals=pending_count)
        return self._extend_change(operation, writes) + pending

    def _restore_deletions(self, operation: RestoreDeletions) -> OperationResult:
        """In a cell with any stored content, even an undone one, a tombstone gets the stamp 0."""
        records, stamp, writes = self._records, self._metadata.stamp, []
        layers_by_index = split_into_layers(operation.tombstones, (), stamp, records.chunk_span_s)
        for index, (layer,) in layers_by_index.items():
            write, block = (
                ChunkWrite(records, index, operation.aliases),
                decode_chunk(layer.content),
            )
            if layers := write.read_all_layers():
                marks = decode_chunk(
                    set_stamp(create_chunk(mark_layers(layers, self._interval_s)), 0)
                )
                has_content = find_readings(marks.align_cells(block))
                for stamps in block.stamps.values():
                    stamps[has_content & (stamps != NO_STAMP)] = 0
            if content := encode_chunk(block):
                new_layers = [replace(layer, content=content)]
                if operation.imported:
                    new_layers = write.exempt_layers(new_layers, stamp)
                write.set_new_layers(new_layers, stamp)
                writes.append(write)
        return self._extend_change(operation, writes)

    def _restore_records(self, operation: RestoreRecords) -> OperationResult:
        records = self._records
        for request_id, request, later_count in operation.requests:
            records.restore_request(request_id, request, later_count)
        for change_id in operation.undone_ids:
            if not (records.read_change(change_id) or records.read_final_change(change_id)):
                records.write_final_change(FinalChange(change_id, is_undone=True))
        return OperationResult()

    def _pack_layers(self, operation: PackLayers) -> OperationResult:
        records, metadata = self._records, self._metadata
        for index in records.list_indexes(LAYERS_PREFIX, None, None):
            if metadata.packed_index <= index < operation.end_index:
                layers = records.read_layers(index, chunk := records.read_chunk(index))
                records.write_chunk(
                    index, chunk, compute_readings(layers, self._interval_s), layers
                )
        metadata.packed_index = max(metadata.packed_index, operation.end_index)
        return OperationResult()

    def _revert_change(self, operation: RevertChange) -> OperationResult:
        change_ids, is_undone = set(operation.get_change_ids()), operation.is_undone

        def revert_layers(layers: list[Layer]) -> list[Layer]:
            return [
                replace(layer, is_undone=is_undone) if layer.change_id in change_ids else layer
                for layer in layers
            ]

        result = OperationResult(change_id=operation.change_id)
        for write in self._read_change_chunks(operation):
            result += write.transform_layers(revert_layers)
        for change in filter(None, map(self._records.read_change, operation.get_change_ids())):
            change.direction_count += change.direction_count % 2 != is_undone
            change.reversal_stamp = self._metadata.stamp
            if operation.end >= change.end:  # the last operation of the sequence
                change.is_undone = is_undone
            self._records.write_change(change)
        return result

    def _revert_repetitions(self, operation: RevertRepetitions) -> OperationResult:
        change_ids, stamp = set(operation.get_change_ids()), self._metadata.stamp
        writes, repeated_count = [], 0
        for write in self._read_change_chunks(operation):
            layers = write.read_all_layers()
            if content := find_replaced_values(layers, change_ids, self._interval_s):
                write.set_new_layers([Layer("", set_stamp(content, stamp))], stamp)
                writes.append(write)
                repeated_count += count_differences(None, content).added
        result = self._extend_change(operation, writes)
        if writes and (change := self._records.read_change(operation.new_change_id)):
            change.reverted_ids = tuple(sorted({*change.reverted_ids, *change_ids}))
            self._records.write_change(change)
        return replace(result, overwritten=repeated_count)

    def _finalize_change(self, operation: FinalizeChange) -> OperationResult:
        change_ids = set(operation.get_change_ids())

        def finalize_layers(layers: list[Layer]) -> list[Layer]:
            return [
                replace(layer, change_id="") if layer.change_id in change_ids else layer
                for layer in layers
                if not (layer.change_id in change_ids and layer.is_undone)
            ]

        for write in self._read_change_chunks(operation):
            write.transform_layers(finalize_layers)
        for change in filter(None, map(self._records.read_change, operation.get_change_ids())):
            if operation.end >= change.end:
                self._records.write_final_change(FinalChange(change.change_id, change.is_undone))
        return OperationResult()

    def _expire_readings(self, operation: ExpireReadings) -> OperationResult:
        metadata = self._metadata
        metadata.expiry_end = operation.expiry_end
        metadata.deleted_end = min(max(metadata.deleted_end, operation.end), operation.expiry_end)
        for index in self._records.list_indexes(EXPIRY_PREFIX, operation.start, operation.end):
            expire_chunk(self._records, index)
        return OperationResult()

    def _end_restore(self, operation: MergeRecords) -> OperationResult:
        if operation.screening is not None:  # a new rewrite_version reloads the site's history
            self._metadata.version += 1
            self._metadata.rewrite_version = self._metadata.version
        return OperationResult()

    def _split_operation(
        self, operation: StoreReadings | ImportReadings, stamp: int
    ) -> dict[int, list[Layer]]:
        span_s = self._records.chunk_span_s
        return split_into_layers(operation.block, operation.parts, stamp, span_s)

    def _extend_change(
        self,
        operation: ImportReadings | DeleteReadings | RevertRepetitions | RestoreDeletions,
        writes: list[ChunkWrite],
    ) -> OperationResult:
        if not writes:
            return OperationResult()
        start, end = _get_span(writes)
        change_id = getattr(operation, "new_change_id", operation.change_id)
        change = self._records.read_change(change_id) or Change(
            change_id=change_id,
            kind="delete" if isinstance(operation, DeleteReadings) else "import",
            description=operation.description,
            selection_digest=getattr(operation, "selection_digest", ""),
            created_at=operation.time,
            updated_at=operation.time,
            start=start,
            end=end,
            is_unfinished=isinstance(
                operation, RestoreDeletions
            ),  # until the restore's last import
        )
        return self._commit_writes(writes, change, _count_writes(writes), operation.time)

    def _select_post_change(
        self,
        operation: StoreReadings,
        request: RequestRecord,
        writes: list[ChunkWrite],
        result: OperationResult,
        is_legacy: bool,
    ) -> Change | None:
        """Return the change that gets the post's values, or None if they need none.

        A split post needs one from its first addition or part, since the rest may overwrite.
        It extends no change that was ever reverted, since a reversal may be in progress.
        A delayed post may replace a value beneath a later write, which `overwritten` omits.
        """
        if not writes:
            return None
        is_delayed, now = request.stamp < self._metadata.stamp, operation.time
        is_listed = bool(result.overwritten) or (
            is_delayed and any(map(ChunkWrite.is_superseded, writes))
        )
        for change in map(self._records.read_change, request.change_ids):
            if change and not change.reversal_stamp:
                change.is_listed |= is_listed
                return change
        if not (is_listed or (operation.is_split and (result.added or operation.parts))):
            return None
        # A revision holds one operation. Release 0.6.0 may have sent its own id to the client.
        if operation.is_split or is_legacy:
            change_id = self._create_change_id(now)
        else:
            change_id = create_revision_id(self._metadata.stamp)
        start, end = _get_span(writes)
        return Change(
            change_id=change_id,
            kind="post",
            description=(
                SOURCE_DESCRIPTION_PREFIX + operation.source
                if isinstance(operation, StorePulledReadings)
                else "POST /v1/readings"
            ),
            created_at=now,
            updated_at=now,
            start=start,
            end=end,
            is_listed=is_listed,
        )

    def _create_change_id(self, now: float) -> str:
        records, seed = self._records, b"%d %f" % (self._metadata.stamp, now)
        ids = (xxhash.xxh32_hexdigest(seed, number) for number in count())
        return next(
            key for key in ids if not (records.read_change(key) or records.read_final_change(key))
        )

    def _commit_writes(
        self, writes: list[ChunkWrite], change: Change | None, result: OperationResult, now: float
    ) -> OperationResult:
        if self._records.is_read_only:
            return result
        if change is None:
            for write in writes:
                write.commit_layers("")
            return result
        latest_start = self._records.find_latest_chunk_start()
        change.latest_chunk_start = max(change.latest_chunk_start, latest_start)
        for write in writes:
            write.commit_layers(change.change_id, is_post=change.kind == "post")
        start, end = _get_span(writes)
        change.start, change.end = min(change.start, start), max(change.end, end)
        change.added += result.added
        change.overwritten += result.overwritten
        change.deleted += result.deleted
        change.is_undone = False
        change.updated_at = max(change.updated_at, now)
        self._records.write_change(change)
        return replace(result, change_id=change.change_id) if change.is_listed else result

    def _read_change_chunks(
        self, operation: RevertChange | RevertRepetitions | FinalizeChange
    ) -> list[ChunkWrite]:
        indexes = self._records.list_indexes(LAYERS_PREFIX, operation.start, operation.end)
        writes = (ChunkWrite(self._records, index, operation.aliases) for index in indexes)
        change_ids = set(operation.get_change_ids())
        return [write for write in writes if write.has_change(change_ids)]


def _get_span(writes: list[ChunkWrite]) -> tuple[int, int]:
    return writes[0].get_span()[0], writes[-1].get_span()[1]


def _count_writes(writes: list[ChunkWrite]) -> OperationResult:
    return sum(map(ChunkWrite.count_readings, writes), OperationResult())
