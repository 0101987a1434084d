"""Applies one operation to a reading store's records. It reads no clock and refuses nothing."""

from itertools import chain, count

import xxhash
from msgspec import msgpack
from msgspec.structs import replace

from splitcast.storage.chunk_write import ChunkWrite, mark_layers, split_into_layers
from splitcast.storage.chunks import Chunk, create_tombstones
from splitcast.storage.layers import BARRIERS, Layer, can_expire, rename_layers
from splitcast.storage.migration import find_legacy_stamp
from splitcast.storage.operations import (
    LOST_CHANGE_DESCRIPTION,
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
    RequestRecord,
    RestoreValues,
    RevertChange,
    ShiftStamps,
    StoreReadings,
)
from splitcast.storage.records import EXPIRY_PREFIX, LAYERS_PREFIX, Records
from splitcast.storage.restore_selection import (
    remove_salvaged_cells,
    select_restored_cells,
    shift_concurrent_cells,
)
from splitcast.storage.selection import (
    remove_overwriting_cells,
    remove_overwriting_parts,
    remove_repeated_cells,
)
from splitcast.storage.stamps import (
    POST_BIT,
    STAMP_STEP,
    StampShift,
    compute_next_stamp,
    find_newest_stamp,
    set_stamp,
)

# Overwriting posts form one change while they are this close, in arrival and in reading time.
MAX_POST_GAP_INTERVALS = 15
MAX_POST_CHANGE_DURATION_S = 86_400
MAX_OPEN_POST_CHANGE_COUNT = 8


class StateMachine:
    def __init__(self, records: Records) -> None:
        self._records = records
        self._metadata = records.metadata
        self.posted_chunks: list[Chunk] = []  # the readings that a StoreReadings may have changed
        self.post_writes: list[ChunkWrite] = []  # of that operation

    def apply_operation(self, operation: Operation) -> OperationResult:
        stamp = compute_next_stamp(self._metadata.stamp, operation.time)
        if not self._metadata.stamp:
            self._metadata.history_id = stamp
        self._metadata.stamp = stamp
        request = self._records.read_request(operation.request_id) if operation.request_id else None
        if isinstance(operation, StoreReadings):
            return self._store_readings(operation, request)
        if isinstance(operation, JoinRepetition):
            return self._join_repetition(operation)
        if request:
            return request.get_result()
        match operation:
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
            case ShiftStamps():
                result = self._shift_stamps(operation)
            case MergeRecords():
                result = self._merge_records(operation)
            case RestoreValues():
                result = self._restore_values(operation)
        if isinstance(operation, ImportReadings | DeleteReadings):
            change = self._records.read_change(operation.change_id)
            if change and change.is_unfinished == operation.is_last:
                self._records.write_change(replace(change, is_unfinished=not operation.is_last))
        if result.overwritten or result.deleted:
            self._metadata.rewrite_version = self._metadata.version
        if operation.request_id:
            self._records.write_request(operation.request_id, RequestRecord().add_result(result))
        return result

    def _store_readings(
        self, operation: StoreReadings, earlier: RequestRecord | None
    ) -> OperationResult:
        """All operations and attempts of a request write with the stamp of the first."""
        records, position = self._records, operation.legacy_position
        is_legacy = earlier and not earlier.stamp and position
        if is_legacy and not records.read_request(f"{operation.request_id}-{position}"):
            operation = replace(operation, request_id=f"{operation.request_id}-rest")
            earlier = records.read_request(operation.request_id)
        request = earlier or RequestRecord(
            stamp=(operation.stamp or self._metadata.stamp) | POST_BIT
        )
        stamp, writes = request.stamp | POST_BIT, []
        for index, new_layers in self._split_operation(operation, stamp).items():
            if earlier and not earlier.stamp and operation.imported:  # format 2 let parts expire
                ChunkWrite(records, index, operation.aliases).exempt_from_retention()
            write = ChunkWrite(records, index, operation.aliases)
            if operation.is_split:
                write.merge_complete_posts()
            if earlier:
                new_layers = remove_repeated_cells(
                    new_layers, write.layers, earlier, records.interval_s
                )
            if new_layers:
                write.set_new_layers(new_layers, stamp)
                writes.append(write)
        pending_count = sum(write.count_pending_intervals() for write in writes)
        result = _count_writes(writes) + OperationResult(pending_intervals=pending_count)
        if records.is_read_only:
            return result
        self.post_writes = writes
        self.posted_chunks = list(filter(None, map(ChunkWrite.select_written_readings, writes)))
        change = self._select_post_change(operation, request, writes, result) if writes else None
        if change and change.change_id not in request.change_ids:
            request = replace(request, change_ids=(*request.change_ids, change.change_id))
        if operation.is_split and change and not change.is_listed:
            may_repeat = request.may_repeat or any(map(self._read_post_changes, writes))
            result = replace(result, may_repeat=may_repeat)
            change.is_complete = operation.is_last and not may_repeat
        elif not (change and change.is_listed):
            request = self._join_repeated_changes(writes, request, operation.time)
            result = replace(result, change_id=request.change_id)
        result = self._commit_writes(writes, change, result, operation.time)
        if operation.request_id:
            records.write_request(operation.request_id, request := request.add_result(result))
            result = request.get_result()
        return result if earlier or operation.stamp is None else replace(result, stamp=stamp)

    def _import_readings(self, operation: ImportReadings) -> OperationResult:
        stamp, writes, kept_count = self._metadata.stamp, [], 0
        for index, new_layers in self._split_operation(operation, stamp).items():
            write = ChunkWrite(self._records, index, operation.aliases)
            if not operation.overwrite:
                others = [item for item in write.layers if item.change_id != operation.change_id]
                new_layers, conflict_count = remove_overwriting_cells(
                    new_layers, others, self._records.interval_s
                )
                kept_count += 0 if operation.parts else conflict_count  # their sums are counted
                if operation.parts and others:
                    new_layers, conflict_count = remove_overwriting_parts(
                        new_layers, others, self._records.interval_s
                    )
                    kept_count += conflict_count
            if new_layers:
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
                # A retry or a restore may add older parts to a chunk that has none yet.
                new_layers.append(replace(new_layers[0], period_s=BARRIERS))
                if any(layer.period_s > 0 for layer in write.layers):
                    pending_count += write.count_unsummed_intervals(content.get_block())
                write.set_new_layers(new_layers, stamp)
                writes.append(write)
        pending = OperationResult(pending_intervals=pending_count)
        return self._extend_change(operation, writes) + pending

    def _revert_change(self, operation: RevertChange) -> OperationResult:
        change_id, is_undone = operation.change_id, operation.is_undone
        result = OperationResult(change_id=change_id)
        for write in self._read_change_chunks(operation):
            result += write.replace_layers(
                replace(layer, is_undone=is_undone) if layer.change_id == change_id else layer
                for layer in write.layers
            )
        if change := self._records.read_change(change_id):
            change.direction_count += change.direction_count % 2 != is_undone
            # Until its last operation, a copied reversal must count as older than the backup's.
            change.reversal_stamp = operation.stamp - 1 if operation.stamp else self._metadata.stamp
            if operation.end >= change.end:  # the last operation of the sequence
                change.reversal_stamp = operation.stamp or self._metadata.stamp
                change.is_undone = is_undone
            self._records.write_change(change)
        return result

    def _finalize_change(self, operation: FinalizeChange) -> OperationResult:
        change_id = operation.change_id
        for write in self._read_change_chunks(operation):
            write.replace_layers(
                replace(layer, change_id="") if layer.change_id == change_id else layer
                for layer in write.layers
                if not (layer.change_id == change_id and layer.is_undone)
            )
        change = self._records.read_change(change_id)
        if change and operation.end >= change.end:
            self._records.write_final_change(FinalChange(change_id, change.is_undone))
        return OperationResult()

    def _expire_readings(self, operation: ExpireReadings) -> OperationResult:
        self._metadata.expiry_end = operation.expiry_end
        for index in self._records.list_indexes(EXPIRY_PREFIX, operation.start, operation.end):
            chunk = self._records.read_chunk(index)
            if can_expire(self._records.read_layers(index, chunk)):
                self._records.delete_chunk(index, chunk)
        return OperationResult()

    def _merge_records(self, operation: MergeRecords) -> OperationResult:
        records, result = self._records, OperationResult()
        if operation.stamp:
            self._metadata.stamp = max(self._metadata.stamp, compute_next_stamp(operation.stamp, 0))
            self._metadata.is_restoring |= self._metadata.history_id != operation.history_id
            self._metadata.history_id = operation.history_id
            records.add_sessions(operation.sessions)
        if operation.screening is not None:
            self._metadata.is_restoring = False
            self._metadata.version += 1
            self._metadata.rewrite_version = self._metadata.version
        for final in operation.final_changes:
            if not (
                records.read_change(final.change_id) or records.read_final_change(final.change_id)
            ):
                records.write_final_change(final)
        for saved in operation.changes:
            if not records.read_final_change(saved.change_id):
                records.write_change(
                    _merge_changes(records.read_change(saved.change_id) or saved, saved)
                )
        records.merge_requests(operation.requests)
        for index, data in operation.layers.items():
            write = ChunkWrite(records, index, operation.aliases)
            saved_layers = rename_layers(msgpack.decode(data, type=list[Layer]), operation.aliases)
            adopted = [
                each for item in saved_layers if (each := records.adopt_layer(item, write.layers))
            ]
            layers = write.layers
            if operation.fork and layers:
                layers = shift_concurrent_cells(
                    layers, adopted, operation.fork, operation.stamp, records.interval_s
                )
                stamps = (find_newest_stamp(layer.content) for layer in layers)
                self._metadata.stamp = max(self._metadata.stamp, *stamps)
            layers = remove_salvaged_cells(layers, adopted, records.interval_s)
            sides = sorted((layers, adopted), key=find_legacy_stamp, reverse=True)
            result += write.replace_layers(chain(*sides))
        return result

    def _shift_stamps(self, operation: ShiftStamps) -> OperationResult:
        if not (self._metadata.pending_shift or operation.first_stamp):
            return OperationResult()
        shift = self._metadata.pending_shift or self._begin_shift(operation)
        for index in self._records.list_chunk_indexes(operation.start, operation.end):
            write = ChunkWrite(self._records, index, operation.aliases)
            layers = [
                replace(item, content=shift.shift_chunk(item.content)) for item in write.layers
            ]
            if layers != write.layers:
                write.replace_layers(layers)
        self._metadata.pending_shift = None if operation.is_last else shift
        return OperationResult()

    def _begin_shift(self, operation: ShiftStamps) -> StampShift:
        """Shift all stamps but those of the chunks."""
        records, metadata, first = self._records, self._metadata, operation.first_stamp
        offset = compute_next_stamp(max(operation.saved_stamp, metadata.stamp) - first, 0)
        shift = StampShift(first, metadata.stamp, offset + STAMP_STEP)
        metadata.stamp += shift.offset
        metadata.sessions = [
            item._replace(stamp=shift.shift_stamp(item.stamp)) for item in metadata.sessions
        ]
        for change in records.list_changes():
            if (stamp := shift.shift_stamp(change.reversal_stamp)) != change.reversal_stamp:
                records.write_change(replace(change, reversal_stamp=stamp))
        for request_id, request in list(records.read_requests()):
            if (stamp := shift.shift_stamp(request.stamp)) != request.stamp:
                records.write_request(request_id, replace(request, stamp=stamp))
        return shift

    def _restore_values(self, operation: RestoreValues) -> OperationResult:
        stamp, writes, result = self._metadata.stamp, [], OperationResult()
        for index, data in operation.layers.items():
            write = ChunkWrite(self._records, index, operation.aliases)
            saved_layers = rename_layers(msgpack.decode(data, type=list[Layer]), operation.aliases)
            content, kept_count = select_restored_cells(
                saved_layers, write.layers, write.previous, self._records.interval_s
            )
            result += OperationResult(kept=kept_count)
            if content:
                write.set_new_layers([Layer("", set_stamp(content, stamp))], stamp)
                writes.append(write)
        return result + self._extend_change(operation, writes)

    def _split_operation(
        self, operation: StoreReadings | ImportReadings, stamp: int
    ) -> dict[int, list[Layer]]:
        return split_into_layers(
            operation.block, operation.parts, operation.imported, stamp, self._records.chunk_span_s
        )

    def _extend_change(
        self, operation: ImportReadings | DeleteReadings | RestoreValues, writes: list[ChunkWrite]
    ) -> OperationResult:
        if not writes:
            return OperationResult()
        start, end = _get_span(writes)
        change = self._records.read_change(operation.change_id) or Change(
            change_id=operation.change_id,
            kind="delete" if isinstance(operation, DeleteReadings) else "import",
            description=operation.description,
            selection_digest=getattr(operation, "selection_digest", ""),
            created_at=operation.time,
            updated_at=operation.time,
            start=start,
            end=end,
        )
        return self._commit_writes(writes, change, _count_writes(writes), operation.time)

    def _select_post_change(
        self,
        operation: StoreReadings,
        request: RequestRecord,
        writes: list[ChunkWrite],
        result: OperationResult,
    ) -> Change | None:
        """A post joins no change that was ever reverted, since a reversal may be in progress."""
        is_listed = bool(result.overwritten)
        own_id = request.change_id if request.overwritten else None
        for change in map(self._records.read_change, request.change_ids):
            if not change or change.reversal_stamp or change.is_complete:
                continue
            if change.change_id == own_id or not change.is_listed:
                change.is_listed |= is_listed
                return change
        if not (is_listed or operation.is_split):
            return None
        (start, end), now = _get_span(writes), operation.time
        open_ids = [] if operation.is_split else self._metadata.post_change_ids
        max_gap_s = MAX_POST_GAP_INTERVALS * self._records.interval_s
        for change in map(self._records.read_change, open_ids):
            if (
                change
                and not (change.is_undone or change.reversal_stamp)
                and abs(now - change.updated_at) <= max_gap_s
                and now - change.created_at < MAX_POST_CHANGE_DURATION_S
                and max(start - change.end, change.start - end) <= max_gap_s
            ):
                return change
        open_ids.insert(0, change_id := self._create_change_id(now))
        del open_ids[MAX_OPEN_POST_CHANGE_COUNT:]
        return Change(
            change_id=change_id,
            kind="post",
            description="POST /v1/readings",
            created_at=now,
            updated_at=now,
            start=start,
            end=end,
            is_listed=is_listed,
        )

    def _join_repetition(self, operation: JoinRepetition) -> OperationResult:
        records = self._records
        request = records.read_request(operation.post_id) or RequestRecord()
        for change in map(records.read_change, request.change_ids):
            if not change or change.is_listed or change.is_complete:
                continue
            indexes = records.list_indexes(LAYERS_PREFIX, operation.start, operation.end)
            writes = [ChunkWrite(records, index, operation.aliases) for index in indexes]
            for write in writes:
                write.reopen_layers(change.change_id)
            request = self._join_repeated_changes(writes, request, operation.time)
            for write in writes:
                if any(layer.change_id for layer in write.new_layers):
                    write.commit_layers(change.change_id)
            records.write_change(replace(change, is_complete=operation.is_last))
            records.write_request(operation.post_id, request)
        return request.get_result()

    def _join_repeated_changes(
        self, writes: list[ChunkWrite], request: RequestRecord, now: float
    ) -> RequestRecord:
        """Keep repeated values in their post changes, or no undo would remove them."""
        joined = {}
        for write in writes:
            changes = self._read_post_changes(write)
            for change_id in write.assign_repeated_cells(list(changes)):
                joined[change_id] = changes[change_id]
        for change in sorted(joined.values(), key=lambda item: item.created_at):
            change.mark_updated(now)
            self._records.write_change(change)
            request = replace(
                request,
                change_id=request.change_id if request.overwritten else change.change_id,
                joined_ids=tuple(sorted({*request.joined_ids, change.change_id})),
            )
        return request

    def _read_post_changes(self, write: ChunkWrite) -> dict[str, Change]:
        """Return those of a chunk that are listed and not undone."""
        return {
            change.change_id: change
            for layer in write.layers
            if layer.change_id and not layer.is_undone
            if (change := self._records.read_change(layer.change_id))
            if change.kind == "post" and change.is_listed
        }

    def _create_change_id(self, now: float) -> str:
        """Diverged copies repeat each other's stamps while those are ahead of `now`."""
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
        if change:
            latest_start = self._records.find_latest_chunk_start()
            change.latest_chunk_start = max(change.latest_chunk_start, latest_start)
        for write in writes:
            write.commit_layers(change.change_id if change else "")
        if change is None:
            return result
        start, end = _get_span(writes)
        change.start, change.end = min(change.start, start), max(change.end, end)
        change.added += result.added
        change.overwritten += result.overwritten
        change.deleted += result.deleted
        change.is_undone = False
        change.mark_updated(now)
        self._records.write_change(change)
        return replace(result, change_id=change.change_id) if change.is_listed else result

    def _read_change_chunks(self, operation: RevertChange | FinalizeChange) -> list[ChunkWrite]:
        indexes = self._records.list_indexes(LAYERS_PREFIX, operation.start, operation.end)
        writes = (ChunkWrite(self._records, index, operation.aliases) for index in indexes)
        return [
            write
            for write in writes
            if any(layer.change_id == operation.change_id for layer in write.layers)
        ]


def _merge_changes(own: Change, saved: Change) -> Change:
    """The result keeps own.is_undone, which the store's layers have too."""
    newer = max(
        own, saved, key=lambda item: (item.description != LOST_CHANGE_DESCRIPTION, item.updated_at)
    )
    saved_stamp = saved.reversal_stamp if saved.is_undone == own.is_undone else 0
    return replace(
        newer,
        updated_at=max(own.updated_at, saved.updated_at),
        start=min(own.start, saved.start),
        end=max(own.end, saved.end),
        is_undone=own.is_undone,
        reversal_stamp=max(own.reversal_stamp, saved_stamp),
    )


def _get_span(writes: list[ChunkWrite]) -> tuple[int, int]:
    return writes[0].get_span()[0], writes[-1].get_span()[1]


def _count_writes(writes: list[ChunkWrite]) -> OperationResult:
    return sum(map(ChunkWrite.count_readings, writes), OperationResult())
