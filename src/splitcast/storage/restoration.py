"""Combines the readings of a backup with those of a site.

By default the backup only fills gaps. With the operator's consent its values win, except over
readings that were posted and acknowledged after it (P9).
"""

import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from splitcast.errors import CorruptStoreError
from splitcast.region.readings import ReadingBlock
from splitcast.storage.changes import (
    ChangePlanner,
    OperationWriter,
    is_past_undo_period,
    run_operations,
)
from splitcast.storage.chunks import remove_readings
from splitcast.storage.operations import Operation, OperationResult
from splitcast.storage.readings import ReadingStore
from splitcast.storage.records import CHUNK_PREFIX, LAYERS_PREFIX, Change, Records


@dataclass(frozen=True)
class RestoredReadings:
    reverted_changes: list[Change]  # as they were before the restore
    kept_changes: list[Change]  # later posts that overwrote readings
    result: OperationResult  # of importing the values that still differed

    @property
    def changes_stored_values(self) -> bool:
        return bool(self.reverted_changes or self.result.overwritten)


class IntactChunk(NamedTuple):
    chunk_index: int
    block: ReadingBlock
    posted: list[ReadingBlock]  # see _read_posts


class IntactChunks:
    """Iterates over the readable chunks of a store that may be corrupt."""

    def __init__(self, store: ReadingStore) -> None:
        self._store = store
        self._post_ids: set[str] = set()
        self.corrupt_indexes: set[int] = set()
        self.version = 0
        with suppress(CorruptStoreError), store.open_records() as records:
            self.version = records.metadata.version
            changes = records.list_changes()
            self._post_ids = {change.change_id for change in changes if change.kind == "post"}

    def __iter__(self) -> Iterator[IntactChunk]:
        with self._store.open_records() as records:
            indexes = records.list_indexes(CHUNK_PREFIX, None, None)
        for index in indexes:
            try:
                with self._store.open_records() as records:
                    chunk = records.read_chunk(index)
                    posted = _read_posts(records, index, self._post_ids)
            except CorruptStoreError:
                self.corrupt_indexes.add(index)
                continue
            if chunk:
                yield IntactChunk(index, chunk.get_block(), posted)


def has_all_changes(store: ReadingStore, backup: ReadingStore) -> bool:
    """Return whether `store` continues the history of `backup`, rather than being an older copy."""
    change_ids = {change.change_id for change in store.list_changes()}
    return store.get_version() >= backup.get_version() and all(
        change.change_id in change_ids or is_past_undo_period(change, time.time())
        for change in backup.list_changes()
    )


def restore_readings(
    planner: ChangePlanner, writer: OperationWriter, backup: ReadingStore, backup_path: Path
) -> RestoredReadings:
    """Give a store the values of `backup`, by changes that can be undone.

    A later import that overwrote readings is undone as a whole, since its other rows are as
    suspect. Later imports that only added readings stay.
    """
    saved_changes = {change.change_id: change for change in backup.list_changes()}
    reverted = []
    for change in reversed(planner.store.list_changes()):
        if saved_change := saved_changes.get(change.change_id):
            is_undone = saved_change.is_undone
        else:
            is_destructive = change.kind != "post" and bool(change.overwritten or change.deleted)
            is_undone = change.is_undone or is_destructive
        if is_undone != change.is_undone:
            run_operations(writer, planner.plan_reversal(change, is_undone))
            reverted.append(change)
    posts = [change for change in planner.store.list_changes() if change.kind == "post"]
    post_ids = {change.change_id for change in posts}

    def read_restored_blocks() -> Iterator[ReadingBlock]:
        for block in backup.read_blocks():
            span = block.timestamps.item(0), block.timestamps.item(-1) + 1
            with planner.store.open_records() as records:
                indexes = records.list_indexes(LAYERS_PREFIX, *span)
                posted = [
                    item for index in indexes for item in _read_posts(records, index, post_ids)
                ]
            yield remove_readings(block, posted)

    differing = _plan_differences(planner, read_restored_blocks(), f"restore {backup_path.name}")
    kept = [item for item in posts if not (item.is_undone or item.change_id in saved_changes)]
    return RestoredReadings(reverted, kept, run_operations(writer, differing))


def fill_gaps(
    planner: ChangePlanner, writer: OperationWriter, backup: ReadingStore, backup_path: Path
) -> OperationResult:
    """Import the readings of `backup` that the planner's store never held."""
    blocks = (
        remove_readings(chunk.block, _read_known_blocks(planner.store, chunk.chunk_index))
        for chunk in IntactChunks(backup)
    )
    return run_operations(writer, planner.plan_import(blocks, f"restore {backup_path.name}"))


def salvage_readings(
    chunks: IntactChunks, planner: ChangePlanner, overwrite: bool
) -> OperationResult:
    """Add the `chunks` of a store that is being replaced to the planner's copy of a backup.

    Their values win if their store is the newer one; with `overwrite`, only the posted ones do.
    Return the counts of the readings that the copy still lacks, or has with another value.
    """
    store = planner.store
    is_newer = chunks.version > store.get_version()

    def read_new_blocks() -> Iterator[ReadingBlock]:
        for index, block, posted in chunks:
            known = [] if is_newer and not overwrite else _read_known_blocks(store, index)
            yield remove_readings(
                block, [remove_readings(item, posted if is_newer else []) for item in known]
            )

    description = "readings of the replaced store"
    run_operations(
        store.apply_operation, _plan_differences(planner, read_new_blocks(), description)
    )
    operations = planner.plan_import((chunk.block for chunk in chunks), "")
    return run_operations(store.preview_operation, operations)


def _plan_differences(
    planner: ChangePlanner, blocks: Iterable[ReadingBlock], description: str
) -> Iterator[Operation]:
    for operation in planner.plan_import(blocks, description):
        if planner.store.preview_operation(operation) != OperationResult():
            yield operation


def _read_known_blocks(store: ReadingStore, index: int) -> list[ReadingBlock]:
    with store.open_records() as records:
        return records.read_known_blocks(index)


def _read_posts(records: Records, index: int, post_ids: set[str]) -> list[ReadingBlock]:
    """Return what was posted over a chunk's first layer, whose origin is not recorded."""
    return [
        layer.content.get_block()
        for layer in records.read_layers(index, records.read_chunk(index))[1:]
        if not layer.is_undone and (layer.change_id in post_ids or not layer.change_id)
    ]
