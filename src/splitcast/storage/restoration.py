"""Combines the readings of a backup with those of a site. The backup's values always win."""

import time
from collections.abc import Iterator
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
from splitcast.storage.chunks import expand_block, find_readings, merge_blocks, remove_empty_rows
from splitcast.storage.operations import OperationResult
from splitcast.storage.readings import ReadingStore
from splitcast.storage.records import CHUNK_PREFIX, Change


@dataclass(frozen=True)
class RestoredReadings:
    reverted_changes: list[Change]  # as they were before the restore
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
    suspect. Later posts and harmless imports keep what the backup lacks.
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
    differing = (
        operation
        for operation in planner.plan_import(backup.read_blocks(), f"restore {backup_path.name}")
        if planner.store.preview_operation(operation) != OperationResult()
    )
    return RestoredReadings(reverted, run_operations(writer, differing))


def salvage_readings(damaged: ReadingStore, planner: ChangePlanner) -> int:
    """Import from intact chunks what the planner's store never held. Count the corrupt chunks."""
    corrupt_count = 0

    def read_new_blocks() -> Iterator[ReadingBlock]:
        nonlocal corrupt_count
        with damaged.open_records() as records:
            indexes = records.list_indexes(CHUNK_PREFIX, None, None)
        for index in indexes:
            try:
                with damaged.open_records() as records:
                    chunk = records.read_chunk(index)
            except CorruptStoreError:
                corrupt_count += 1
                continue
            with planner.store.open_records() as records:
                layers = records.read_layers(index, records.read_chunk(index))
            if chunk:
                known_blocks = [layer.content.get_block() for layer in layers]
                yield _remove_known_readings(chunk.get_block(), known_blocks)

    operations = planner.plan_import(read_new_blocks(), "readings of the replaced store")
    run_operations(planner.store.apply_operation, operations)
    return corrupt_count


def _remove_known_readings(block: ReadingBlock, known_blocks: list[ReadingBlock]) -> ReadingBlock:
    union = merge_blocks([block, *known_blocks])
    axes = union.timestamps, union.detector_ids
    is_new = find_readings(expand_block(block, *axes))
    for known_block in known_blocks:
        is_new &= ~find_readings(expand_block(known_block, *axes))
    values = {
        quantity: np.where(is_new, union.values[quantity], np.float32(np.nan))
        for quantity in block.values
    }
    return remove_empty_rows(ReadingBlock(*axes, values))
