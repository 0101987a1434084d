"""What the screening rules carry from one row to the next."""

from dataclasses import dataclass

import numpy as np

from splitcast.history.arrays import Booleans, Floats, Integers
from splitcast.history.ring import NO_ROW
from splitcast.history.screening.reference import Reference
from splitcast.history.screening.shifts import LevelState


@dataclass(frozen=True, slots=True)
class ScreeningState:
    """All that the rules remember of the rows before some row. Arrays are [D]."""

    reference: Reference | None
    level: LevelState  # of the target
    speed_level: LevelState  # if speed is present beside another target
    last_values: Floats
    is_excess: Booleans
    repeat_evidence: Integers
    zero_evidence: Integers
    stop_times: Integers  # when traffic last stopped
    closed_rows: Integers  # the first row of an ongoing closure, or NO_ROW
    usable_counts: Integers  # since the first row
    usable_totals: Floats


def create_empty_state(width: int) -> ScreeningState:
    return ScreeningState(
        reference=None,
        level=LevelState(),
        speed_level=LevelState(),
        last_values=np.full(width, np.nan, np.float32),
        is_excess=np.zeros(width, np.bool_),
        repeat_evidence=np.zeros(width, np.int32),
        zero_evidence=np.zeros(width, np.int32),
        stop_times=np.zeros(width, np.int64),
        closed_rows=np.full(width, NO_ROW),
        usable_counts=np.zeros(width, np.int64),
        usable_totals=np.zeros(width),
    )
