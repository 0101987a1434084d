"""What screening tells the operator about the past: counts and spans, without any reading."""

import math
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from splitcast.history.screened_readings import ScreenedReadings
from splitcast.history.screening.causes import CAUSE_NAMES, FIRST_SUSPECT, Cause
from splitcast.history.screening.occupancy import compute_undecided_limits
from splitcast.schema.arrays import Integers
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S

FIRST_SEARCH_ROWS = 256


class Span(NamedTuple):
    start: int  # Unix seconds
    end: int
    cause: str


@dataclass(frozen=True, slots=True)
class ScreeningReport:
    masked_counts: dict[str, int]  # readings of the last 24 hours, by cause
    scale_factors: dict[Quantity, float]  # by which the whole feed is wrong now
    last_wrong_scale_time: int | None  # of the last 24 hours


def build_report(readings: ScreenedReadings, origin: int) -> ScreeningReport:
    interval_s = readings.grid.interval_s
    stop_row = origin // interval_s
    start = stop_row - DAY_S // interval_s
    causes = readings.read_causes(start, stop_row)
    indices = (causes.ravel() >= FIRST_SUSPECT).nonzero()[0]
    suspects = causes.take(indices)
    counts = np.bincount(suspects, minlength=len(CAUSE_NAMES)).tolist()
    wrong_rows = start + indices[suspects == Cause.WRONG_SCALE] // causes.shape[1]
    return ScreeningReport(
        masked_counts={
            name: counts[cause] for cause, name in CAUSE_NAMES.items() if cause >= FIRST_SUSPECT
        },
        scale_factors={
            quantity: math.exp(shift.get_offset())
            for quantity, shift in readings.get_shifts().items()
            if shift.is_wrong
        },
        last_wrong_scale_time=int(wrong_rows[-1]) * interval_s if len(wrong_rows) else None,
    )


def find_stale_starts(readings: ScreenedReadings, columns: Integers, origin: int) -> Integers:
    """Return the end of each column's newest reading before origin, or 0 if it has none."""
    interval_s, window_stop = readings.grid.interval_s, readings.targets.latest_row + 1
    rows = range(window_stop - readings.window_rows, min(origin // interval_s, window_stop))
    return (readings.targets.find_last_rows(rows, columns) + 1) * interval_s


def find_flag_start(readings: ScreenedReadings, column: int, origin: int, flag: str) -> int | None:
    """Return the end of the column's newest normal reading before origin.

    Without one, it is the time of its oldest reading in the window, or None if it has none.
    A normal reading has no cause. For stuck it must also differ from the newest one, since not
    every repetition is masked. For undecided, an occupancy must also be under its limit.
    """
    interval_s, window_stop = readings.grid.interval_s, readings.targets.latest_row + 1
    stop, row_count = min(origin // interval_s, window_stop), FIRST_SEARCH_ROWS
    stuck_value = (
        readings.targets.read_rows(range(stop - 1, stop), column) if flag == "stuck" else np.nan
    )
    oldest_time = None
    while (start := max(stop - row_count, window_stop - readings.window_rows)) < stop:
        values = readings.targets.read_rows(range(start, stop), column)
        is_normal = (values >= 0) & (values != stuck_value)
        is_normal &= readings.read_causes(start, stop, column) == Cause.NONE
        reference = readings.screener.state.reference
        if flag == "undecided" and readings.target == "occupancy" and reference:
            hours = np.arange(start, stop) * interval_s % DAY_S // HOUR_S
            full_value = readings.screener.get_full_occupancy(reference)
            limits = compute_undecided_limits(reference, full_value)
            is_normal &= ~(values >= limits[hours, column, None])
        if is_normal.any():
            return (start + int(np.flatnonzero(is_normal)[-1]) + 1) * interval_s
        if (values >= 0).any():
            oldest_time = (start + int((values >= 0).argmax())) * interval_s
        stop, row_count = start, 4 * row_count
    return oldest_time


def find_suspect_spans(readings: ScreenedReadings, column: int, start: int, end: int) -> list[Span]:
    """Return the runs of one suspect cause in a column. A missing reading does not end a run."""
    interval_s, stop = readings.grid.interval_s, readings.targets.latest_row + 1
    first_row = max(start // interval_s, stop - readings.window_rows)
    rows = np.arange(first_row, min(-(-end // interval_s), stop))
    if not len(rows):
        return []
    is_present = readings.targets.read_rows(rows, column)[:, 0] >= 0
    causes = readings.read_causes(first_row, first_row + len(rows), column)[is_present, 0]
    times = (rows[is_present] * interval_s).tolist()
    changes = np.flatnonzero(np.diff(causes.astype(np.int64), prepend=-1, append=-1)).tolist()
    return [
        Span(times[first], times[stop - 1] + interval_s, CAUSE_NAMES[causes[first]])
        for first, stop in pairwise(changes)
        if causes[first] >= FIRST_SUSPECT
    ]
