"""What an operator knows about some detectors that their readings cannot show."""

from collections.abc import Mapping, Sequence
from typing import Literal, NamedTuple

import numpy as np
from msgspec import Struct

from splitcast.history.arrays import Booleans, Integers

Kind = Literal["confirmed_level", "closure", "event"]


class Annotation(Struct, frozen=True, kw_only=True):
    id: str
    kind: Kind
    detectors: tuple[str, ...]
    start: int  # Unix seconds
    end: int | None = None  # None for a confirmed_level
    note: str = ""


class Period(NamedTuple):
    """An annotation in terms of one history: the rows that it overlaps, and its columns."""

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
            annotation.start // interval_s,
            -(-(annotation.end or annotation.start) // interval_s),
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
