"""Readings that several files of one import give different values."""

from collections.abc import Sequence

import numpy as np

from splitcast.errors import InputError
from splitcast.ingest.samples.report import ParsedReadings
from splitcast.ingest.samples.source import format_option
from splitcast.ingest.samples.spool import SpooledBlock
from splitcast.schema.quantities import Quantity


def count_overlaps(results: Sequence[ParsedReadings]) -> None:
    """Count them as duplicates of the later file. Raise InputError if they are most of both."""
    entries = [(entry, index) for index, result in enumerate(results) for entry in result.blocks]
    active: list[tuple[SpooledBlock, int]] = []
    conflict_counts: dict[tuple[int, int], int] = {}
    for entry, index in sorted(entries, key=lambda item: item[0].first_timestamp):
        active = [item for item in active if item[0].last_timestamp >= entry.first_timestamp]
        detector_ids = set(entry.detector_ids)
        for other, other_index in active:
            if other_index != index and not detector_ids.isdisjoint(other.detector_ids):
                repeated_count, conflict_count = _compare_blocks(
                    entry, other, results[index].target
                )
                pair = min(index, other_index), max(index, other_index)
                results[pair[1]].duplicate_count += repeated_count
                conflict_counts[pair] = conflict_counts.get(pair, 0) + conflict_count
        active.append((entry, index))
    for (first, second), count in conflict_counts.items():
        if count > 1 and all(2 * count > _count_readings(results[x]) for x in (first, second)):
            raise InputError(
                f"{results[first].source} and {results[second].source} give other values for the "
                f"same {count:,} readings; if they are different detectors, make the ids distinct "
                f"with {format_option('detector_column')}, or else import one file at a time"
            )


def _count_readings(result: ParsedReadings) -> int:
    """Unlike `accepted_count`, it counts the lanes or parts of a reading as one."""
    blocks = (block for block in result.blocks.load_blocks() if result.target in block.values)
    return sum(int(np.count_nonzero(~np.isnan(block.values[result.target]))) for block in blocks)


def _compare_blocks(first: SpooledBlock, second: SpooledBlock, target: Quantity) -> tuple[int, int]:
    """Return the number of readings that both blocks have, and of those that differ."""
    if target not in first.quantities or target not in second.quantities:
        return 0, 0
    left, right = first.load_block(), second.load_block()
    _, left_rows, right_rows = np.intersect1d(
        left.timestamps, right.timestamps, return_indices=True
    )
    _, left_columns, right_columns = np.intersect1d(
        left.detector_ids, right.detector_ids, return_indices=True
    )
    differences = np.abs(
        left.values[target][np.ix_(left_rows, left_columns)]
        - right.values[target][np.ix_(right_rows, right_columns)]
    )
    return int(np.count_nonzero(differences >= 0)), int(np.count_nonzero(differences > 0))
