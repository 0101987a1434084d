"""What expired readings have taught: the state at the window's start, and the earlier summaries.

Everything else follows from the window's readings and the annotations. Without the carryover, a
site whose whole window is in a wrong unit would take that for its own history. So a masked detector
keeps it through any change. Another detector loses it if its oldest readings are replaced, because
the expired ones were probably as wrong.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from splitcast.history.ring import NO_ROW, Ring
from splitcast.history.screening.causes import FIRST_SUSPECT, Cause
from splitcast.history.screening.faults import create_faults, mark_run_starts
from splitcast.history.screening.reference import HOURS, Statistics
from splitcast.history.screening.rules import STOPPED_EVIDENCE
from splitcast.history.screening.shifts import LevelState
from splitcast.history.screening.state import ScreeningState, select_state_columns
from splitcast.schema.arrays import Booleans, Floats, average_present
from splitcast.schema.time_grid import DAY_S

MAX_MEAN_CHANGE = 0.25  # of an hour; a larger one means that its readings were replaced
MEAN_FIELD, SPEED_FIELD = (Statistics._fields.index(name) for name in ("mean", "speed"))


class Carryover(NamedTuple):
    row: int
    state: ScreeningState  # before row
    summaries: dict[int, Floats]  # by day


def find_masked_columns(state: ScreeningState) -> Booleans:
    """Return [2, D]: where the target, and speed beside it, are withheld from learning."""
    is_masked = np.zeros((2, len(state.is_excess)), np.bool_)
    for mask, level in zip(is_masked, (state.level, state.speed_level), strict=True):
        for shift in level.list_shifts(len(mask)):
            mask |= shift.mark_columns(len(mask)) & (shift.is_wrong or shift.is_unit_sized)
    is_masked[0] |= (
        state.is_excess | state.faults.is_faulty | (state.zero_evidence >= STOPPED_EVIDENCE)
    )
    if state.reference is not None:
        is_masked[0] |= state.reference.was_excessive
    return is_masked


def find_replaced_columns(
    readings: Ring, causes: Ring, means: dict[int, Floats], first_row: int, rows_per_hour: int
) -> Booleans:
    """Return [D]: the first learned hour from first_row on has lost its readings or its level.

    means has [hour, D] by day. Like causes, it is the result of screening the former readings.
    """
    hours = (np.array(list(means))[:, None] * HOURS + np.arange(HOURS)).ravel()
    values = np.concatenate(list(means.values()))
    is_learned = (values > 0) & (hours * rows_per_hour >= first_row)[:, None]
    indices = np.where(is_learned.any(axis=0), is_learned.argmax(axis=0), -1)
    is_replaced = np.zeros(len(indices), np.bool_)
    for index in np.unique(indices[indices >= 0]):
        hour = int(hours[index])
        rows = range(hour * rows_per_hour, (hour // HOURS + 1) * HOURS * rows_per_hour)
        day_values = readings.read_rows(rows).astype(np.float32)
        hour_causes = mark_run_starts(day_values, causes.read_rows(rows), Cause.DEAD)[
            :rows_per_hour
        ]
        is_omitted = (hour_causes >= FIRST_SUSPECT) & (hour_causes != Cause.IMPROBABLE)
        is_omitted |= hour_causes == Cause.PLANNED
        hour_values = np.where(is_omitted, np.nan, day_values[:rows_per_hour])
        # Only a brief shift is learned, and only the dead zeros of a detector's first day.
        variants = np.stack(
            [
                hour_values,
                np.where(hour_causes == Cause.SHIFTED, np.nan, hour_values),
                np.where(hour_causes == Cause.DEAD, 0, hour_values),
            ],
            1,
        )
        changes = np.abs(average_present(variants) - values[index])
        is_kept = (changes <= MAX_MEAN_CHANGE * values[index]).any(axis=0)
        is_replaced |= (indices == index) & ~is_kept
    return is_replaced


def clear_columns(carryover: Carryover, is_cleared: Booleans) -> Carryover | None:
    """Return carryover without is_cleared [2, D] (target and speed), or None if nothing is left.

    The envelope stays, since a fault that has left it may continue.
    """
    row, state, summaries = carryover
    sources = np.where(is_cleared, -1, np.arange(is_cleared.shape[1]))
    is_masked = find_masked_columns(state) & ~is_cleared
    level, speed_level = (
        LevelState() if cleared.any() and not (item.shift and masked.any()) else item
        for item, cleared, masked in zip(
            (state.level, state.speed_level), is_cleared, is_masked, strict=True
        )
    )
    selected = select_state_columns(state, *sources)
    state = replace(selected, level=level, speed_level=speed_level, envelope=state.envelope)
    is_speed_field = np.arange(len(Statistics._fields))[:, None, None] == SPEED_FIELD
    is_dropped = np.where(is_speed_field, is_cleared[1], is_cleared[0])
    summaries = {day: np.where(is_dropped, np.float32("nan"), x) for day, x in summaries.items()}
    known = [item[[MEAN_FIELD, SPEED_FIELD]] for item in summaries.values()]
    if state.reference is not None:
        known += [state.reference.typical, state.reference.free_speed, state.envelope.high]
    return Carryover(row, state, summaries) if any((x >= 0).any() for x in known) else None


def rewind_carryover(carryover: Carryover, day: int, rows_per_day: int) -> Carryover | None:
    """Return what carryover implies for the start of an earlier day."""
    row, state = day * rows_per_day, carryover.state
    summaries = {number: item for number, item in carryover.summaries.items() if number < day}
    is_kept = find_masked_columns(state)
    for summary in summaries.values():
        is_kept |= (summary[[MEAN_FIELD, SPEED_FIELD]] >= 0).any(axis=1)
    state = replace(
        state,
        level=_rewind_level(state.level, row),
        speed_level=_rewind_level(state.speed_level, row),
        repeat_evidence=np.zeros_like(state.repeat_evidence),
        closed_rows=np.full_like(state.closed_rows, NO_ROW),
        faults=create_faults(len(state.closed_rows))._replace(
            change_counts=state.faults.change_counts
        ),
    )
    # An envelope that was learned from later days is learned from them again.
    is_relearned = ~is_kept & (state.envelope.learning_starts >= day * DAY_S)
    envelope = state.envelope.clear_columns(is_relearned).clear_deviations()
    return clear_columns(Carryover(row, replace(state, envelope=envelope), summaries), ~is_kept)


def _rewind_level(level: LevelState, row: int) -> LevelState:
    if (shift := level.shift) is None or shift.first_row > row:
        return LevelState()
    inner = shift.confirmed_state and _rewind_level(shift.confirmed_state, row)
    return level._replace(
        row=row - 1, shift=shift._replace(quorum_row=row - 1, confirmed_state=inner)
    )
