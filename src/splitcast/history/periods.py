"""An operator's annotations in terms of one history's rows and columns."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from splitcast.history.ring import NO_ROW
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.settings.annotations import Annotation, Kind


class Period(NamedTuple):
    """An annotation, with the rows that it overlaps and the columns of its detectors."""

    kind: Kind
    first_row: int
    stop_row: int
    columns: tuple[int, ...]
    start: int = 0  # Unix seconds
    end: int = 0


def resolve_annotations(
    annotations: Sequence[Annotation], columns: Mapping[str, int], interval_s: int
) -> tuple[frozenset[Period], frozenset[Period]]:
    """Return the periods that screening uses, and those whose readings the history omits."""
    periods, exclusions = set(), set()
    for item in annotations:
        if not (indexes := tuple(columns[name] for name in item.detectors if name in columns)):
            continue
        start, end = int(item.start.timestamp()), int((item.end or item.start).timestamp())
        first_row, stop_row = start // interval_s, -(-end // interval_s)
        if item.kind == "unknown_period":
            exclusions.add(Period(item.kind, first_row, stop_row if item.end else NO_ROW, indexes))
        else:
            periods.add(Period(item.kind, first_row, stop_row, indexes, start, end))
    return frozenset(periods), frozenset(exclusions)


def mark_periods(periods: frozenset[Period], kind: Kind, rows: Integers, width: int) -> Booleans:
    """Return [*rows.shape, width]: where a period of that kind applies."""
    mask = np.zeros((rows.size, width), np.bool_)
    first, last = (int(rows.min()), int(rows.max())) if periods else (0, 0)
    for period in periods:
        if period.kind == kind and period.first_row <= last and period.stop_row > first:
            indices = np.flatnonzero((rows >= period.first_row) & (rows < period.stop_row))
            mask[indices[:, None], list(period.columns)] = True
    return mask.reshape(*rows.shape, width)


def compute_closed_shares(
    periods: frozenset[Period], end_times: Integers, duration_s: int, width: int
) -> Floats:
    """Return [width, len(end_times)]: the share of duration_s before each time in a closure."""
    closed_s = np.zeros((width, len(end_times)), np.int64)
    counted_ends = closed_s + end_times - duration_s  # overlapping closures count once
    first_time = int(end_times.min()) - duration_s
    closures = [item for item in periods if item.kind == "closure" and item.end > first_time]
    for period in sorted(closures, key=lambda item: item.start):
        columns, ends = list(period.columns), np.minimum(end_times, period.end)
        closed_s[columns] += np.maximum(ends - np.maximum(counted_ends[columns], period.start), 0)
        counted_ends[columns] = np.maximum(counted_ends[columns], ends)
    return (closed_s / duration_s).astype(np.float32)


def find_period_starts(periods: frozenset[Period], kind: Kind, row: int, width: int) -> Integers:
    """Return [width]: the first row of the periods of that kind that contain row, or NO_ROW."""
    first_rows = np.full(width, NO_ROW)
    for period in periods:
        if period.kind == kind and period.first_row <= row < period.stop_row:
            np.minimum.at(first_rows, list(period.columns), period.first_row)
    return first_rows


def find_newest_starts(periods: frozenset[Period], kind: Kind, row: int, width: int) -> Integers:
    """Return [width]: the first row of the newest period of that kind up to row, or 0."""
    first_rows = np.zeros(width, np.int64)
    for period in periods:
        if period.kind == kind and period.first_row <= row:
            np.maximum.at(first_rows, list(period.columns), period.first_row)
    return first_rows
