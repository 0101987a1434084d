"""Combines the readings of a backup with those of a site.

The backup's values win, except over readings that were posted and acknowledged after it (P9).
"""

import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from splitcast.errors import CorruptStoreError
from splitcast.region.readings import ReadingBlock
from splitcast.storage.changes import (
    ChangePlanner,
    OperationWriter,
    is_past_undo_period,
    run_operations,
)
from splitcast.storage.chunks import expand_block, find_readings, remove_empty_rows, unite_axes
from splitcast.storage.operations import OperationResult
from splitcast.storage.readings import ReadingStore
from splitcast.storage.records import CHUNK_PREFIX, LAYERS_PREFIX, Change, Records


@dataclass(frozen=True)
class RestoredReadings:
    reverted_changes: list[Change]  # as they were before the restore
    kept_changes: list[Change]  # later posts that overwrote readings
    result: OperationResult  # of importing the values that still differed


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
            yield _remove_readings(block, posted)

    differing = (
        operation
        for operation in planner.plan_import(read_restored_blocks(), f"restore {backup_path.name}")
        if planner.store.preview_operation(operation) != OperationResult()
    )
    kept = [item for item in posts if not (item.is_undone or item.change_id in saved_changes)]
    return RestoredReadings(reverted, kept, run_operations(writer, differing))


def salvage_readings(damaged: ReadingStore, planner: ChangePlanner) -> int:
    """Import from intact chunks what the planner's store never held. Count the corrupt chunks."""
    corrupt_count, post_ids, is_newer = 0, set(), False
    with suppress(CorruptStoreError), damaged.open_records() as records:
        is_newer = records.metadata.version > planner.store.get_version()
        post_ids = {change.change_id for change in records.list_changes() if change.kind == "post"}

    def read_new_blocks() -> Iterator[ReadingBlock]:
        nonlocal corrupt_count
        with damaged.open_records() as records:
            indexes = records.list_indexes(CHUNK_PREFIX, None, None)
        for index in indexes:
            try:
                with damaged.open_records() as records:
                    chunk = records.read_chunk(index)
                    posted = _read_posts(records, index, post_ids) if is_newer else []
            except CorruptStoreError:
                corrupt_count += 1
                continue
            with planner.store.open_records() as records:
                layers = records.read_layers(index, records.read_chunk(index))
            if chunk:
                known = [layer.content.get_block() for layer in layers]
                if posted:
                    known = [_remove_readings(block, posted) for block in known]
                yield _remove_readings(chunk.get_block(), known)

    operations = planner.plan_import(read_new_blocks(), "readings of the replaced store")
    run_operations(planner.store.apply_operation, operations)
    return corrupt_count


def _read_posts(records: Records, index: int, post_ids: set[str]) -> list[ReadingBlock]:
    """Return what was posted over a chunk's first layer, whose origin is not recorded."""
    return [
        layer.content.get_block()
        for layer in records.read_layers(index, records.read_chunk(index))[1:]
        if not layer.is_undone and (layer.change_id in post_ids or not layer.change_id)
    ]


def _remove_readings(block: ReadingBlock, others: list[ReadingBlock]) -> ReadingBlock:
    """Return `block` without the readings that one of `others` has."""
    if not others:
        return block
    axes = unite_axes([block, *others])
    is_removed = np.zeros((len(axes[0]), len(axes[1])), np.bool_)
    for other in others:
        is_removed |= find_readings(expand_block(other, *axes))
    values = {
        quantity: np.where(is_removed, np.float32(np.nan), array)
        for quantity, array in expand_block(block, *axes).values.items()
    }
    return remove_empty_rows(ReadingBlock(*axes, values))
