"""Which detectors are faulty, so that no rule of the whole site counts their readings.

A detector is faulty from a reading that is masked as its own failure until its own readings end
that run. Arrays are [row, D] unless noted.
"""

from typing import Any, NamedTuple

import numpy as np

from splitcast.history.screening.causes import Cause, Causes
from splitcast.schema.arrays import Booleans, Floats, Integers, fill_forward, select_columns


class Faults(NamedTuple):
    """What is carried from one row to the next. Arrays are [D]; all are 0 for a new detector."""

    is_faulty: Booleans
    closed_times: Integers  # Unix seconds of the last row in which its road was closed
    # The others are of speeds beside another target.
    is_speed_stuck: Booleans
    last_speeds: Floats
    speed_run_lengths: Integers  # the readings in the ongoing run of last_speeds
    max_speed_run_lengths: Integers  # of the runs that have ended

    def select_columns(self, sources: Integers) -> "Faults":
        """Return the faults of the detectors in the columns `sources`. -1 is a new one."""
        arrays: list[Any] = [select_columns(array, sources, 0) for array in self]
        return Faults(*arrays)

    def clear_columns(self, is_cleared: Booleans) -> "Faults":
        return self._replace(is_faulty=self.is_faulty & ~is_cleared)


def create_faults(width: int) -> Faults:
    flags, counts = np.zeros(width, np.bool_), np.zeros(width, np.int64)
    return Faults(flags, counts, flags, np.zeros(width, np.float32), counts, counts)


def extend_faults(is_proven: Booleans, is_continued: Booleans, initial: Booleans) -> Booleans:
    """Return [1 + row, D]: initial [D], then true from is_proven for as long as is_continued."""
    if not is_proven.any() and not initial.any():
        return np.zeros((1 + len(is_proven), len(initial)), np.bool_)
    return fill_forward(is_proven, is_proven | ~is_continued, initial)


def mark_run_starts(values: Floats, causes: Causes) -> Causes:
    """Return causes, in which a stuck or dead run includes the equal readings before its proof."""
    is_proven = (causes == Cause.STUCK) | (causes == Cause.DEAD)
    if not len(columns := np.flatnonzero(is_proven.any(axis=0))):
        return causes
    values, own, is_proven = (item[::-1, columns] for item in (values, causes, is_proven))
    is_present = values >= 0
    following = fill_forward(values, is_present, np.full(len(columns), np.nan, values.dtype))[:-1]
    is_end = is_present & ((values != following) | (own != Cause.NONE))
    marks = fill_forward(own * is_proven, is_proven | is_end, np.zeros(len(columns), np.uint8))[1:]
    causes = causes.copy()
    causes[::-1, columns] = np.where(is_present & (own == Cause.NONE), marks, own)
    return causes
