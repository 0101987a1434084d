"""An operator's annotations in terms of one history's rows and columns."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from splitcast.history.arrays import Booleans, Integers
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
    )


def mark_periods(periods: frozenset[Period], kind: Kind, rows: Integers, width: int) -> Booleans:
    """Return [len(rows), width]: where a period of that kind applies. rows are ascending."""
    mask = np.zeros((len(rows), width), np.bool_)
    for period in periods:
        if period.kind == kind and period.first_row <= rows[-1] and period.stop_row > rows[0]:
            first, stop = np.searchsorted(rows, (period.first_row, period.stop_row))
            mask[first:stop, list(period.columns)] = True
    return mask
