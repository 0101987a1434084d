"""What screening tells the operator: flags, counts and spans. None of it contains a reading."""

from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from splitcast.history.arrays import Booleans, Floats, average_present
from splitcast.history.periods import mark_periods
from splitcast.history.screened_readings import ScreenedReadings
from splitcast.history.screening.causes import FIRST_SUSPECT, Cause
from splitcast.history.time_grid import DAY_S, HOUR_S

STALE_AFTER_S = 900
WARM_UP_DAYS = 1.5
MIN_CONSTANT_ROWS = 16
MIN_PERIOD_ROWS = 4  # rows with readings that prove a period


class Span(NamedTuple):
    start: int  # Unix seconds
    end: int
    cause: str


@dataclass(frozen=True, slots=True)
class ScreeningReport:
    masked_counts: dict[str, int]  # readings of the last 24 hours, by cause
    scale_factor: float | None  # by which the whole feed is wrong now
    last_wrong_scale_time: int | None  # of the last 24 hours
    reading_period_s: int | None  # the spacing of the newest readings, if above the interval


class FeedHealth:
    """The state of each detector at one origin."""

    def __init__(self, readings: ScreenedReadings, origin: int) -> None:
        self.origin, self._readings = origin, readings
        interval_s, screener = readings.grid.interval_s, readings.screener
        self._stop_row = origin // interval_s
        hour_rows = max(2, HOUR_S // interval_s)
        rows = self._stop_row - 1 - np.arange(hour_rows)
        screened_stop_row = screener.stop_row
        values, causes = readings.targets.read_rows(rows), screener.causes.read_rows(rows)
        is_present = (values >= 0) & (rows < screened_stop_row)[:, None]
        # A lone spike is counted, but does not change what is known about its detector.
        is_known = is_present & (causes != Cause.SPIKE)
        is_excess = causes == Cause.EXCESS
        is_known[:-1] &= ~is_excess[:-1] | is_excess[1:] | ~is_present[1:]
        columns = np.arange(values.shape[1])
        newest = causes[is_known.argmax(axis=0), columns] * is_known.any(axis=0)
        is_closed = is_present.any(axis=0) & (screener.state.closed_rows < self._stop_row)
        # A constant that is usual for its detector is not masked, but still deserves a look.
        run = readings.targets.read_rows(
            self._stop_row - 1 - np.arange(max(MIN_CONSTANT_ROWS, hour_rows))
        )
        is_constant = (run[0] > 0) & (run == run[0]).all(axis=0)
        observed_days = readings.get_observed_days()
        next_hour = self._stop_row + np.arange(hour_rows)
        is_planned = np.zeros(len(columns), np.bool_)
        if screener.periods:
            for kind in ("closure", "event"):
                is_planned |= mark_periods(screener.periods, kind, next_hour, len(columns)).any(0)
        self.flags: dict[str, Booleans] = {
            "stale": is_present[: max(2, STALE_AFTER_S // interval_s)].sum(axis=0) == 0,
            "stuck": (newest == Cause.STUCK) | (newest == Cause.DEAD) | is_constant,
            "implausible": (newest == Cause.EXCESS) | (newest == Cause.WRONG_SCALE),
            "closed": is_closed,
            "planned": is_planned,
            "warming_up": observed_days < min(WARM_UP_DAYS, readings.window_days / 2),
            "no_readings": observed_days == 0,
        }
        # The highest forecast of each detector; NaN for none.
        self.limits: Floats = np.where(observed_days > 0, np.inf, np.nan).astype(np.float32)
        if is_closed.any():
            levels = average_present(np.where(causes == Cause.CLOSED, values, np.nan))
            np.minimum(self.limits, np.fmax(levels, 0), out=self.limits, where=is_closed)

    @cached_property
    def report(self) -> ScreeningReport:
        readings, interval_s = self._readings, self._readings.grid.interval_s
        rows = np.arange(self._stop_row - DAY_S // interval_s, self._stop_row)
        causes = readings.read_causes(int(rows[0]), self._stop_row)
        counts = np.bincount(causes[causes >= FIRST_SUSPECT], minlength=len(Cause)).tolist()
        wrong_rows = rows[(causes == Cause.WRONG_SCALE).any(axis=1)]
        present_rows = rows[(readings.targets.read_rows(rows) >= 0).any(axis=1)]
        spacings = np.diff(present_rows[-MIN_PERIOD_ROWS:])
        is_periodic = len(spacings) == MIN_PERIOD_ROWS - 1 and 1 < spacings.min() == spacings.max()
        return ScreeningReport(
            masked_counts={
                cause.name.lower(): counts[cause] for cause in Cause if cause >= FIRST_SUSPECT
            },
            scale_factor=readings.screener.state.scale.get_factor(),
            last_wrong_scale_time=int(wrong_rows[-1]) * interval_s if len(wrong_rows) else None,
            reading_period_s=int(spacings[0]) * interval_s if is_periodic else None,
        )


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
        Span(times[first], times[stop - 1] + interval_s, Cause(causes[first]).name.lower())
        for first, stop in pairwise(changes)
        if causes[first] >= FIRST_SUSPECT
    ]
