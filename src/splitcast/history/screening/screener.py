"""Applies the rules to a window of readings, and again from a checkpoint when a reading changes."""

import math
from collections.abc import Mapping
from dataclasses import replace

import numpy as np
import xxhash

from splitcast.history.arrays import Booleans, Floats, Integers, compute_quantiles, fill_forward
from splitcast.history.periods import Period, mark_periods
from splitcast.history.ring import NO_ROW, Ring
from splitcast.history.screening.causes import FIRST_SUSPECT, Cause, Causes
from splitcast.history.screening.closures import BLOCKED_OCCUPANCY, Traffic, find_closures
from splitcast.history.screening.reference import (
    HOURS,
    REFERENCE_DAYS,
    TOLERANCES,
    Statistics,
    build_reference,
    interpolate_typical,
    summarize_day,
)
from splitcast.history.screening.rules import RECENT_ROWS, STOPPED_EVIDENCE, DetectorRules
from splitcast.history.screening.shifts import LevelState, ShiftFinder, ShiftMasks
from splitcast.history.screening.snapshot import Day, Snapshot
from splitcast.history.screening.state import ScreeningState, create_empty_state
from splitcast.history.time_grid import DAY_S, HOUR_S, SATURDAY, TimeGrid
from splitcast.region.manifest import Quantity

CHECKPOINT_ROWS = 16  # a reading that is later than this is screened from the start of its day
BLOCK_SIZE = 1 << 17  # readings that are screened at once, so that temporaries stay in the cache
EVENT_SHARE = 0.1  # of the typical traffic, to which a declared event may reduce a road
EVENT_CEILING_FACTOR = 2.0  # times the site's highest ceiling, which a declared event may reach
MIN_DECLARED_SHARE = 1 / 3  # of the detectors, for a declared event to explain a shift


class Screener:
    """Writes `causes` for the target in `readings`. Other threads may read its attributes."""

    def __init__(
        self,
        grid: TimeGrid,
        target: Quantity,
        readings: Mapping[Quantity, Ring],
        nearby: Integers,
    ) -> None:
        self._grid, self._readings, self.nearby = grid, readings, nearby
        self._targets, self._tolerances = readings[target], TOLERANCES[target]
        self._width = width = len(nearby)
        self._rows_per_day = DAY_S // grid.interval_s
        self.causes = Ring(self._targets.capacity, width, np.uint8, Cause.NONE)
        # Of the whole site's speeds, if they are present beside another target.
        self.speed_causes = Ring(self._targets.capacity, 1, np.uint8, Cause.NONE)
        self._target = target
        self._target_shifts = ShiftFinder(target, readings, grid.interval_s)
        self._speed_shifts = ShiftFinder("speed", readings, grid.interval_s)
        self.periods: frozenset[Period] = frozenset()
        self._empty_state = self.state = create_empty_state(width)
        self.first_state = self._empty_state  # at the start of the window's first day
        self.stop_row = 0  # of state
        self.has_unsaved_days = False
        self._checkpoints: dict[int, ScreeningState] = {}  # row -> the state before it; ascending
        self._summaries: dict[int, Floats] = {}  # day -> Statistics
        self._rules: DetectorRules | None = None

    def screen_from(self, changed_row: int) -> None:
        """Screen the rows from changed_row to the latest one."""
        day_rows, stop = self._rows_per_day, self._targets.latest_row + 1
        oldest_row = stop - self._targets.capacity
        start = max((row for row in self._checkpoints if row <= changed_row), default=None)
        state = self._empty_state if start is None else self._checkpoints[start]
        start = max(changed_row // day_rows * day_rows if start is None else start, oldest_row)
        recent_row = (stop // CHECKPOINT_ROWS - 1) * CHECKPOINT_ROWS
        self._checkpoints = {
            row: checkpoint
            for row, checkpoint in self._checkpoints.items()
            if oldest_row <= row < start and (row % day_rows == 0 or row >= recent_row)
        } | {start: state}
        self._summaries = {
            day: summary
            for day, summary in self._summaries.items()
            if oldest_row // day_rows - REFERENCE_DAYS <= day < start // day_rows
        }
        self.causes.advance_to(stop - 1)
        self.speed_causes.advance_to(stop - 1)
        confirmations = [period for period in self.periods if period.kind == "confirmed_level"]
        boundaries = {recent_row, stop, *(period.first_row for period in confirmations)}
        boundaries.update(range(start // day_rows * day_rows, stop, day_rows))
        boundaries.update(range(start, stop, max(CHECKPOINT_ROWS, BLOCK_SIZE // self._width)))
        for end in sorted(row for row in boundaries if start < row <= stop):
            state = self._begin_rows(start, state, confirmations)
            state = self._screen_rows(start, end, state)
            if end % day_rows == 0 or end >= recent_row:
                self._checkpoints[end] = state
            if end % day_rows == 0 and state.reference is not None:
                rows = np.arange(end - day_rows, end)
                summary = self._summarize_rows(rows, state.reference.ceiling)
                self._summaries[end // day_rows - 1] = summary
                self.has_unsaved_days = True
            start = end
        self.first_state, self.state = next(iter(self._checkpoints.values())), state
        self.stop_row = stop

    def discard_checkpoints(self) -> None:
        """Forget what expired readings taught. The next screen_from must cover every row."""
        self._checkpoints, self._summaries = {}, {}

    def create_snapshot(self) -> Snapshot:
        day_rows, days = self._rows_per_day, {}
        checkpoints = {row: item for row, item in self._checkpoints.items() if row % day_rows == 0}
        for row in list(checkpoints)[:-1]:
            rows = np.arange(row, row + day_rows)
            causes = self.causes.read_rows(rows).ravel()
            indices, speed_causes = np.flatnonzero(causes), self.speed_causes.read_rows(rows)
            checksum = self._compute_checksum(row)
            days[row // day_rows] = Day(checksum, indices, causes[indices], speed_causes)
        self.has_unsaved_days = False
        return Snapshot(self.periods, self.nearby, checkpoints, self._summaries, days)

    def restore_snapshot(self, snapshot: Snapshot) -> int | None:
        """Adopt snapshot up to the first day whose readings differ from it.

        Return the row from which to screen, or None if the history has been replaced.
        """
        day_rows, latest_row = self._rows_per_day, self._targets.latest_row
        stop = max((row for row in snapshot.checkpoints if row <= latest_row + 1), default=None)
        self.causes.advance_to(latest_row)
        self.speed_causes.advance_to(latest_row)
        first_day = (latest_row - self._targets.capacity) // day_rows + 1
        for index, number in enumerate(number for number in snapshot.days if number >= first_day):
            day, row = snapshot.days[number], number * day_rows
            if day.checksum != self._compute_checksum(row):
                stop = row if index else None
                break
            causes = np.zeros((day_rows, self._width), np.uint8)
            causes.flat[day.indices] = day.causes
            self.causes.write_rows(range(row, row + day_rows), causes)
            self.speed_causes.write_rows(range(row, row + day_rows), day.speed_causes)
        if stop is not None:
            self.periods, self.nearby = snapshot.periods, snapshot.nearby
            self._checkpoints, self._summaries = snapshot.checkpoints, snapshot.summaries
        return stop

    def _compute_checksum(self, first_row: int) -> int:
        rows, digest = range(first_row, first_row + self._rows_per_day), xxhash.xxh3_64()
        for quantity in sorted(self._readings):
            digest.update(self._readings[quantity].read_rows(rows).data)
        return digest.intdigest()

    def _read_speeds(self, rows: Integers | range) -> Floats | None:
        """Return the speeds, if they are present beside another target."""
        ring = None if self._target == "speed" else self._readings.get("speed")
        return None if ring is None else ring.read_rows(rows).astype(np.float32)

    def _summarize_rows(self, rows: Integers, ceiling: Floats) -> Floats:
        values, causes = self._targets.read_rows(rows), self.causes.read_rows(rows)
        if (speeds := self._read_speeds(rows)) is None:
            speeds = np.full_like(values, np.nan)
        speeds[self.speed_causes.read_rows(rows)[:, 0] != Cause.NONE] = np.nan
        return summarize_day(values, causes, speeds, ceiling)

    def _begin_rows(
        self, row: int, state: ScreeningState, confirmations: list[Period]
    ) -> ScreeningState:
        """Return state with the reference that applies from row on."""
        is_reset = np.zeros(self._width, np.bool_)
        for period in confirmations:
            is_reset[list(period.columns)] |= period.first_row == row
        if is_reset.any():
            state = replace(
                state,
                level=LevelState(),
                speed_level=LevelState(),
                is_excess=state.is_excess & ~is_reset,
                zero_evidence=state.zero_evidence * ~is_reset,
            )
        elif state.reference is not None and row % self._rows_per_day:
            return state
        today = row // self._rows_per_day
        days = [day for day in self._summaries if day >= today - REFERENCE_DAYS]
        # The empty last summary stands for today.
        empty = np.full((len(Statistics._fields), HOURS, self._width), np.nan, np.float32)
        summaries = np.array([*(self._summaries[day] for day in days), empty])
        times = np.array([*days, today])[:, None] * DAY_S + np.arange(HOURS) * HOUR_S
        for period in confirmations:
            if period.first_row <= row:
                day_indices, hours = np.nonzero(times < period.first_row * self._grid.interval_s)
                summaries[day_indices[:, None], :, hours[:, None], list(period.columns)] = np.nan
        offset_s = self._grid.convert_to_local(times[-1, :1]) - times[-1, 0]
        is_weekend = self._grid.get_weekdays((times + offset_s) // DAY_S) >= SATURDAY
        reference = build_reference(
            summaries,
            is_weekend == is_weekend[-1],
            state.reference,
            is_reset,
            self._tolerances,
            self._rows_per_day // HOURS,
        )
        level = state.level
        if state.reference is not None:
            # A change of the reference is no step of the readings.
            hour = row % self._rows_per_day * HOURS // self._rows_per_day
            with np.errstate(invalid="ignore", divide="ignore"):
                (ratio,) = compute_quantiles(
                    (state.reference.typical[hour - 1] / reference.typical[hour])[:, None], (0.5,)
                )
            if 0 < ratio[0] < np.inf:
                change = math.log(ratio[0])
                level = level._replace(
                    level=level.level + change, recent_level=level.recent_level + change
                )
        return replace(state, reference=reference, level=level)

    def _screen_rows(self, start: int, stop: int, state: ScreeningState) -> ScreeningState:
        assert state.reference is not None
        if self._rules is None or self._rules.reference is not state.reference:
            self._rules = DetectorRules(state.reference, self._tolerances, self._grid.interval_s)
        rules, rows = self._rules, np.arange(start - RECENT_ROWS, stop)
        extended = self._targets.read_rows(range(start - RECENT_ROWS, stop))
        is_planned = is_event = None
        if self.periods:
            is_planned = mark_periods(self.periods, "closure", rows, self._width)
            extended[is_planned] = np.nan
            is_event = mark_periods(self.periods, "event", rows[RECENT_ROWS:], self._width)
        values, rows = extended[RECENT_ROWS:], rows[RECENT_ROWS:]
        fractional_hours = (rows % self._rows_per_day + 0.5) * (HOURS / self._rows_per_day)
        hours, is_present = fractional_hours.astype(np.int64), values >= 0
        typical = interpolate_typical(state.reference, fractional_hours)
        shifts, level, speed_level = self._find_shifts(
            range(start, stop), values, typical, is_event, state
        )

        # Each detector is judged against the traffic that the site has now.
        factors = shifts.factors[:, None]
        typical *= factors
        shares = np.minimum(factors, np.ones_like(values))
        is_spike, is_code, jumps = rules.find_spikes(extended, hours, typical)
        if shifts.is_shifted.any():
            is_spike &= is_code | ~(shifts.is_shifted[:, None] & (values < 2 * typical))
        judged = values
        if is_event is not None:
            shares[is_event] = EVENT_SHARE
            limit = EVENT_CEILING_FACTOR * np.fmax.reduce(state.reference.ceiling)
            is_exempt = is_event & ~(is_code | (values > limit))
            is_spike &= ~is_exempt
            judged = values * ~is_exempt
        filled = fill_forward(values, is_present, state.last_values)
        is_excess = rules.find_excess(judged, filled[:-1], hours, is_spike, state.is_excess)
        is_stuck, repeat_evidence = rules.sum_repeat_evidence(
            values, filled[:-1], hours, jumps, shares, state.repeat_evidence
        )
        causes: Causes = np.zeros(values.shape, np.uint8)
        causes[is_spike] = Cause.SPIKE
        causes[is_excess] = Cause.EXCESS
        causes[is_stuck & is_present] = Cause.STUCK
        # A suspect reading does not end a run of zeros, and a zero is a zero in any larger unit.
        is_ignored = (causes != Cause.NONE) & (values > 0)
        if shifts.is_wrong.any():
            causes[shifts.is_wrong] = Cause.WRONG_SCALE
            is_ignored |= shifts.is_wrong[:, None] & ((values > 0) | shifts.is_drop[:, None])
        trusted = np.where(is_ignored, np.float32(np.nan), values)
        if is_planned is not None:  # a declared closure replaces a detected one
            trusted[is_planned[RECENT_ROWS:]] = np.inf
        is_stopped, zero_evidence = rules.sum_zero_evidence(
            trusted, np.minimum(typical, filled[:-1]), hours, shares, state.zero_evidence
        )
        closed_rows, stop_times = self._empty_state.closed_rows, state.stop_times
        if is_stopped.any():
            was_stopped = np.vstack([state.zero_evidence >= STOPPED_EVIDENCE, is_stopped[:-1]])
            onset_times = (is_stopped & ~was_stopped) * rows[:, None] * self._grid.interval_s
            all_stop_times = np.maximum(np.maximum.accumulate(onset_times), stop_times)
            stop_times = all_stop_times[-1].copy()
            is_low = trusted < state.reference.low[hours] * shares / 2
            is_reduced = ~is_stopped & (trusted > 0) & is_low
            if is_planned is not None:
                is_reduced |= is_planned[RECENT_ROWS:]
            is_flowing = (filled[1:] > 0) & ~(is_stopped | is_reduced | is_stuck)
            is_blocked = np.zeros_like(is_stopped)
            if occupancies := self._readings.get("occupancy"):
                is_blocked = occupancies.read_rows(rows) >= BLOCKED_OCCUPANCY
            traffic = Traffic(
                is_stopped, all_stop_times, is_reduced, is_flowing, is_stuck, is_blocked
            )
            is_closed = find_closures(traffic, self.nearby)
            causes[is_stopped & (trusted == 0)] = Cause.DEAD
            causes[is_closed & ~is_ignored] = Cause.CLOSED
            closed_rows = np.where(
                is_closed.all(axis=0),
                np.minimum(state.closed_rows, start),
                stop - is_closed[::-1].argmin(axis=0),
            )
            closed_rows[~is_closed[-1]] = NO_ROW
        if is_event is not None:
            causes[is_event & ((causes < FIRST_SUSPECT) | (causes == Cause.DEAD))] = Cause.PLANNED
        if shifts.is_shifted.any():
            causes[shifts.is_shifted[:, None] & (causes == Cause.NONE)] = Cause.SHIFTED
        causes *= is_present
        if is_planned is not None:
            causes[is_planned[RECENT_ROWS:]] = Cause.PLANNED
        self.causes.write_rows(range(start, stop), causes)
        is_usable = is_present & (causes < FIRST_SUSPECT)
        return ScreeningState(
            reference=state.reference,
            level=level,
            speed_level=speed_level,
            last_values=filled[-1].copy(),
            is_excess=is_excess[-1].copy(),
            repeat_evidence=repeat_evidence,
            zero_evidence=zero_evidence,
            stop_times=stop_times,
            closed_rows=closed_rows,
            usable_counts=state.usable_counts + is_usable.sum(axis=0, dtype=np.int32),
            usable_totals=state.usable_totals + (np.fmax(values, 0) * is_usable).sum(axis=0),
        )

    def _find_shifts(
        self,
        rows: range,
        values: Floats,
        typical: Floats,
        is_event: Booleans | None,
        state: ScreeningState,
    ) -> tuple[ShiftMasks, LevelState, LevelState]:
        """Return the target's shifts, and the levels after rows. Writes speed_causes."""
        assert state.reference is not None
        start, is_declared = rows.start, [False] * len(rows)
        if is_event is not None:
            is_declared = (is_event.mean(axis=1) >= MIN_DECLARED_SHARE).tolist()
        is_confirmed = any(
            period.kind == "confirmed_level" and period.first_row <= start
            for period in self.periods
        )
        speed_level = state.speed_level
        if (speeds := self._read_speeds(rows)) is not None:
            free_speeds = state.reference.free_speed.repeat(len(rows), axis=0)
            shifts, speed_level = self._speed_shifts.find_shifts(
                speeds, free_speeds, start, is_declared, speed_level, is_confirmed
            )
            causes = shifts.is_shifted * Cause.SHIFTED + shifts.is_wrong * Cause.WRONG_SCALE
            self.speed_causes.write_rows(rows, causes[:, None])
        shifts, level = self._target_shifts.find_shifts(
            values, typical, start, is_declared, state.level, is_confirmed
        )
        return shifts, level, speed_level
