"""An operator's annotations in terms of one history's rows and columns."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from splitcast.history.arrays import Booleans, Integers
from splitcast.history.ring import NO_ROW
from splitcast.region.annotations import Annotation, Kind


class Period(NamedTuple):
    """It has the rows that the annotation overlaps."""

    kind: Kind
    first_row: int
    stop_row: int
    columns: tuple[int, ...]


def resolve_annotations(
    annotations: Sequence[Annotation], columns: Mapping[str, int], interval_s: int
) -> frozenset[Period]:
    return frozenset(
        Period(
            annotation.kind,
            int(annotation.start.timestamp()) // interval_s,
            -(-int((annotation.end or annotation.start).timestamp()) // interval_s),
            tuple(columns[name] for name in annotation.detectors if name in columns),
        )
        for annotation in annotations
        if not columns.keys().isdisjoint(annotation.detectors)
    )


def mark_periods(periods: frozenset[Period], kind: Kind, rows: Integers, width: int) -> Booleans:
    """Return [*rows.shape, width]: where a period of that kind applies."""
    mask = np.zeros((rows.size, width), np.bool_)
    first, last = (int(rows.min()), int(rows.max())) if periods else (0, 0)
    for period in periods:
        if period.kind == kind and period.first_row <= last and period.stop_row > first:
            indices = np.flatnonzero((rows >= period.first_row) & (rows < period.stop_row))
            mask[indices[:, None], list(period.columns)] = True
    return mask.reshape(*rows.shape, width)


def find_period_starts(periods: frozenset[Period], kind: Kind, row: int, width: int) -> Integers:
    """Return [width]: the first row of the periods of that kind that contain row, or NO_ROW."""
    first_rows = np.full(width, NO_ROW)
    for period in periods:
        if period.kind == kind and period.first_row <= row < period.stop_row:
            np.minimum.at(first_rows, list(period.columns), period.first_row)
    return first_rows
