"""Combines the readings of a backup with those of a site, by operations that can be repeated.

A merge gives the store the writes of both, in the order of their stamps. With the operator's
consent the backup's values then win, except over readings that were posted after it (P9).
"""

import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from msgspec import msgpack
from msgspec.structs import replace

from splitcast.storage.changes import (
    ChangePlanner,
    OperationWriter,
    create_change_id,
    limit_text,
    run_operations,
)
from splitcast.storage.chunks import Chunk, count_differences
from splitcast.storage.layers import Layer, compute_readings, has_imported_content
from splitcast.storage.migration import MAX_LEGACY_STAMP
from splitcast.storage.operations import (
    UNDO_PERIOD_DAYS,
    Change,
    LegacyFork,
    MergeRecords,
    OperationResult,
    RestoreValues,
    Session,
)
from splitcast.storage.readings import MAX_CHUNKS_PER_TRANSACTION, ReadingStore
from splitcast.storage.records import LAYERS_PREFIX, MAX_SESSION_COUNT, Metadata
from splitcast.storage.stamps import NO_STAMP, POST_BIT, STAMP_STEP, decode_chunk

MAX_BATCH_BYTES = 2 << 20
MAX_BATCH_RECORD_COUNT = 1000

_Content = tuple[Chunk | None, list[Layer]]


@dataclass(frozen=True)
class RestoredReadings:
    reverted_changes: list[Change]  # as they were before the restore
    kept_changes: list[Change]  # later posts that overwrote readings
    result: OperationResult  # of importing the values that still differed

    @property
    def changes_stored_values(self) -> bool:
        return bool(self.reverted_changes or self.result.change_id)


class Restoration:
    """Restores the planner's store through `writer`. Readings before `expiry_end` have expired."""

    def __init__(
        self,
        planner: ChangePlanner,
        writer: OperationWriter,
        backup: ReadingStore,
        backup_time: float,
        expiry_end: int,
    ) -> None:
        self._planner, self._store, self._writer = planner, planner.store, writer
        self._backup, self._backup_time, self._expiry_end = backup, backup_time, expiry_end
        self._fork = _find_legacy_fork(self._store, backup, backup_time)
        with backup.open_records() as records:
            self._metadata = saved = records.metadata
            self._create_merge = partial(
                MergeRecords,
                stamp=saved.stamp,
                history_id=saved.history_id,
                fork=self._fork,
            )
            self._indexes = set(records.list_chunk_indexes())
            self._changes = {item.change_id: item for item in records.list_changes()}
            self._final_changes = {item.change_id: item for item in records.list_final_changes()}

    def is_unfinished(self) -> bool:
        return _read_metadata(self._store).is_restoring

    def merge_backup(self, lost_spans: Sequence[tuple[int, int]] = ()) -> OperationResult:
        """Add the writes that the store lacks. They replace values only if those are older.

        The store's values in `lost_spans` are outdated, so their replacement is not counted.
        """
        self._shift_later_writes()
        result = self._writer(
            self._create_merge(time=time.time(), sessions=self._metadata.sessions)
        )
        with self._store.open_records() as records:
            changes = {item.change_id: item for item in records.list_changes()}
            final_ids = {item.change_id for item in records.list_final_changes()}
            request_ids = dict(records.read_requests()).keys()
        for change_id, change in changes.items():
            saved = self._changes.get(change_id)
            newer = saved if saved and saved.reversal_stamp > change.reversal_stamp else None
            state = newer or self._final_changes.get(change_id)
            if state and state.is_undone != change.is_undone:
                result += self._revert_change(change, newer.reversal_stamp if newer else 0)
            if change_id in self._final_changes:  # no undo could remove the backup's copy of it
                run_operations(self._writer, self._planner.plan_finalization(change, time.time()))
        with self._backup.open_records() as records:
            requests = [item for item in records.read_requests() if item[0] not in request_ids]
        requests.reverse()
        new_finals = [item for key, item in self._final_changes.items() if key not in final_ids]
        new_changes = [
            item
            for key, item in self._changes.items()
            if key not in final_ids
            if key not in changes or replace(item, stamp=0) != replace(changes[key], stamp=0)
        ]
        record_count = max(len(requests), len(new_finals), len(new_changes))
        for offset in range(0, record_count, MAX_BATCH_RECORD_COUNT):
            batch = slice(offset, offset + MAX_BATCH_RECORD_COUNT)
            self._writer(
                self._create_merge(
                    time=time.time(),
                    changes=new_changes[batch],
                    final_changes=new_finals[batch],
                    requests=requests[batch],
                )
            )
        with self._backup.open_records() as records:
            lost = {index for span in lost_spans for index in records.list_chunk_indexes(*span)}
        for indexes in (lost, self._indexes - lost):
            for layers in self._batch_layers(indexes, _has_other_layers):
                counts = self._writer(self._create_merge(time=time.time(), layers=layers))
                result += OperationResult(added=counts.added) if indexes is lost else counts
        return result

    def revert_to_backup(self, backup_path: Path) -> RestoredReadings:
        """After a merge, give the store the backup's values, by changes that can be undone.

        A later import that overwrote readings is undone as a whole, since its other rows are as
        suspect. Later imports that only added readings stay.
        """
        reverted, kept, later_imports = [], [], []
        for change in self._store.list_changes():
            saved = self._changes.get(change.change_id)
            if change.change_id in self._final_changes:
                continue
            if saved and (change.kind != "post" or change.updated_at == saved.updated_at):
                reverted += [change] * (saved.is_undone != change.is_undone)
            elif change.is_undone:
                continue
            elif change.kind == "post":
                kept.append(change)
            elif change.kind == "delete" or change.overwritten:
                reverted.append(change)
            else:
                later_imports.append(change)
        for change in reversed(reverted):
            self._revert_change(change)
        for position, change in enumerate(later_imports):
            if self._covers_other_values(change, later_imports[position + 1 :]):
                self._revert_change(change)
                reverted.append(change)
        create_operation = partial(
            RestoreValues,
            change_id=create_change_id(),
            description=limit_text(f"restore {backup_path.name}"),
        )
        operations = (
            create_operation(time=time.time(), layers=layers)
            for layers in self._batch_layers(self._indexes, _has_other_values)
        )
        return RestoredReadings(reverted, kept, run_operations(self._writer, operations))

    def _shift_later_writes(self) -> None:
        """Stamps stay ahead after a clock was, so the backup's may exceed those of later writes."""
        if _read_metadata(self._store).pending_shift:
            run_operations(self._writer, self._planner.plan_shift(0, 0))
        own, saved, now = _read_metadata(self._store), self._metadata, time.time()
        is_truncated = len(saved.sessions) == MAX_SESSION_COUNT
        saved_times = {session.time for session in saved.sessions}  # a shift changes their stamps
        sessions = [
            session
            for session in own.sessions
            if session.time not in saved_times
            if not is_truncated or session.stamp > saved.sessions[0].stamp
        ]
        if own.history_id not in (0, saved.history_id):
            sessions.append(Session(own.history_id, own.history_id / 1e9))
        stamps = [item.stamp for item in sessions if not item.time < self._backup_time <= now]
        if stamps and min(stamps) <= saved.stamp:
            first_stamp = min(stamps) - STAMP_STEP + 2 * POST_BIT  # a late post's may be that low
            run_operations(self._writer, self._planner.plan_shift(first_stamp, saved.stamp))

    def _revert_change(self, change: Change, stamp: int = 0) -> OperationResult:
        operations = self._planner.plan_reversal(change, not change.is_undone, stamp)
        return run_operations(self._writer, operations)

    def _covers_other_values(self, change: Change, later_changes: list[Change]) -> bool:
        """An import overwrote nothing if a deletion or an equal import had done so before it."""
        ignored_ids, interval_s = {item.change_id for item in later_changes}, self._store.interval_s
        with self._store.open_records() as records:
            indexes = records.list_indexes(LAYERS_PREFIX, change.start, change.end)
        for index in indexes:
            _, layers = _read_content(self._store, index)
            layers = [layer for layer in layers if layer.change_id not in ignored_ids]
            others = [layer for layer in layers if layer.change_id != change.change_id]
            if 0 < len(others) < len(layers):
                before, after = (compute_readings(each, interval_s) for each in (others, layers))
                if count_differences(before, after).overwritten:
                    return True
        return False

    def _batch_layers(
        self, indexes: set[int], is_selected: Callable[[_Content, _Content], bool]
    ) -> Iterator[dict[int, bytes]]:
        """Yield the backup's layers of the chunks for which is_selected(saved, stored) holds."""
        batch: dict[int, bytes] = {}
        for index in sorted(indexes):
            saved, stored = (_read_content(each, index) for each in (self._backup, self._store))
            is_old = self._expiry_end and index * self._store.chunk_span_s < self._expiry_end
            if is_old and not (stored[1] or has_imported_content(saved[1])):
                continue
            if is_selected(saved, stored):
                data = msgpack.encode(saved[1])
                byte_count = sum(map(len, batch.values())) + len(data)
                if batch and (
                    len(batch) == MAX_CHUNKS_PER_TRANSACTION or byte_count > MAX_BATCH_BYTES
                ):
                    yield batch
                    batch = {}
                batch[index] = data
        if batch:
            yield batch


def _find_legacy_fork(
    store: ReadingStore, backup: ReadingStore, backup_time: float
) -> LegacyFork | None:
    """An older copy has no reading of format 2 after the backup's newest."""
    start, stamps = (backup.get_latest_timestamp(int(backup_time)) or 0) + 1, []
    with store.open_records() as records:
        indexes = records.list_chunk_indexes(start)
    for index in indexes:
        block = decode_chunk(_read_content(store, index)[0])
        for array in (each[block.timestamps >= start] for each in block.stamps.values()):
            stamps.append(int(array.min(initial=MAX_LEGACY_STAMP, where=array != NO_STAMP)))
    if (stamp := min(stamps, default=MAX_LEGACY_STAMP)) == MAX_LEGACY_STAMP:
        return None
    undo_period_s = UNDO_PERIOD_DAYS * 86_400 if _read_metadata(backup).format_version > 1 else 0
    return LegacyFork(stamp - stamp % STAMP_STEP, backup_time - undo_period_s)


def _read_metadata(store: ReadingStore) -> Metadata:
    with store.open_records() as records:
        return records.metadata


def _read_content(store: ReadingStore, index: int) -> _Content:
    with store.open_records() as records:
        chunk = records.read_chunk(index)
        return chunk, records.read_layers(index, chunk)


def _has_other_layers(saved: _Content, stored: _Content) -> bool:
    def encode_layers(layers: list[Layer]) -> set[bytes]:
        return {
            msgpack.encode((item.change_id, item.period_s, replace(item.content, version=0)))
            for item in layers
        }

    return not encode_layers(saved[1]) <= encode_layers(stored[1])


def _has_other_values(saved: _Content, stored: _Content) -> bool:
    differences = count_differences(stored[0], saved[0])
    return bool(differences.added or differences.overwritten)
