"""What the screening rules carry from one row to the next."""

from dataclasses import dataclass, fields, replace
from typing import Any

import numpy as np

from splitcast.history.ring import NO_ROW
from splitcast.history.screening.envelope import Envelope, create_envelope
from splitcast.history.screening.faults import Faults, create_faults
from splitcast.history.screening.reference import Reference
from splitcast.history.screening.reliability.doubts import Doubts
from splitcast.history.screening.shifts import LevelState
from splitcast.schema.arrays import Booleans, Floats, Integers, select_columns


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
    envelope: Envelope
    faults: Faults
    learned_factors: tuple[float, ...] = ()  # between units; the usual counts are their multiples
    doubts: Doubts | None = None  # None before the first judged row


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
        envelope=create_envelope(width),
        faults=create_faults(width),
    )


def select_state_columns(
    state: ScreeningState, sources: Integers, speed_sources: Integers
) -> ScreeningState:
    """Return the state of the detectors in the columns `sources`. -1 is one without a past."""
    empty, changes = create_empty_state(1), dict[str, Any]()
    for name in (field.name for field in fields(state)):
        value = getattr(state, name)
        if isinstance(value, np.ndarray):
            changes[name] = select_columns(value, sources, getattr(empty, name).item())
        elif isinstance(value, Envelope):
            changes[name] = value.select_columns(sources, speed_sources)
        elif isinstance(value, Doubts | Faults):
            changes[name] = value.select_columns(sources)
        elif isinstance(value, LevelState):
            changes[name] = _select_level_columns(value, sources)
        elif isinstance(value, Reference):
            arrays = {field.name: getattr(value, field.name) for field in fields(value)}
            for key, array in arrays.items():
                arrays[key] = select_columns(
                    array,
                    speed_sources if key == "free_speed" else sources,
                    False if array.dtype == np.bool_ else np.nan,
                )
            changes[name] = Reference(**arrays)
    return replace(state, **changes)


def _select_level_columns(level: LevelState, sources: Integers) -> LevelState:
    if (shift := level.shift) is None:
        return level
    columns = tuple(np.flatnonzero(np.isin(sources, shift.confirmed_columns)).tolist())
    inner = shift.confirmed_state and _select_level_columns(shift.confirmed_state, sources)
    return level._replace(shift=shift._replace(confirmed_columns=columns, confirmed_state=inner))
