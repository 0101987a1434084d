"""The readings of the window, their causes, and the bin means of the usable ones."""

import math
from collections.abc import Callable, Mapping

import numpy as np

from splitcast.compiler.row_loops import convert_values, select_values
from splitcast.history.periods import Period, find_newest_starts, find_period_starts, mark_periods
from splitcast.history.ring import MISSING_CODE, NO_ROW, Ring
from splitcast.history.screening.causes import CAUSE_NAMES, FIRST_SUSPECT, Cause, Causes
from splitcast.history.screening.faults import count_run_rows
from splitcast.history.screening.rules import ERROR_CODES
from splitcast.history.screening.screener import BLOCK_SIZE, Screener
from splitcast.history.screening.shifts import LevelState, Shift
from splitcast.history.screening.snapshot import Snapshot
from splitcast.history.screening.speeds import find_empty_intervals
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    Integers,
    average_present,
    average_trailing_rows,
)
from splitcast.schema.quantities import Quantity
from splitcast.schema.region_parameters import RegionParameters
from splitcast.schema.time_grid import DAY_S, HOUR_S, TimeGrid
from splitcast.system.foreground import yield_to_foreground

MAX_COVARIATE = 250.0  # above any speed or occupancy; 255 is a common error code
MAX_COVARIATE_FLOW = 30_000.0  # above any hourly count, and within the range of float16
IS_RUN_CAUSE = np.isin(list(CAUSE_NAMES), (Cause.STUCK, Cause.DEAD, Cause.CLOSED, Cause.IMPROBABLE))
PAST_AGE_S = DAY_S // 2  # before the newest reading; a live feed changes no mean that is older
ONSET_BIN_COUNT = 2  # before the first improbable reading, in which its fault may have begun


class ScreenedReadings:
    """Holds the window's readings, screens them, and keeps the bin means of the usable ones.

    Call write_rows, then update_means. Other threads may read meanwhile.
    """

    def __init__(self, parameters: RegionParameters, grid: TimeGrid, nearby: Integers) -> None:
        self.grid, self.target, self._width = grid, parameters.target, len(nearby)
        self._rows_per_day = DAY_S // grid.interval_s
        self.window_days = parameters.history_days
        self.window_rows = parameters.history_days * self._rows_per_day
        self._run_rows = count_run_rows(grid.interval_s)
        # One more day, because screening can resume only at the start of the window's first day.
        capacity = self.window_rows + self._rows_per_day
        self.targets = Ring(capacity, self._width, np.float32, denominator=1)
        self._readings: dict[Quantity, Ring] = {self.target: self.targets}
        self.means: dict[Quantity, Ring] = {}  # of the bin that ends with each row
        self._hour_bins = max(1, HOUR_S // grid.bin_s)
        bin_count = self.window_rows // grid.rows_per_bin + self._hour_bins
        self.hour_means = Ring(bin_count, self._width, np.float32)  # that end with each bin
        self.screener = Screener(grid, self.target, parameters.unit, self._readings, nearby)
        self.snapshot: Snapshot | None = None  # for the first update_means, after all write_rows
        self.has_past_change = False  # of a mean older than PAST_AGE_S; the owner resets it
        self.first_rewritten_row = NO_ROW  # of the means; the owner resets it too
        self._changed_row: int | None = None
        self._first_row = NO_ROW
        self._ongoing_rows = np.full(self._width, NO_ROW)
        self._closure_rows = np.zeros(self._width, np.int64)  # a new shift is hidden before them
        # The rows from which a shift of the target, and one of speed, is visible.
        self._shift_rows = NO_ROW, NO_ROW

    def write_rows(
        self, rows: Integers, values: Mapping[Quantity, Floats], is_deferred: bool = False
    ) -> bool:
        """Merge values [len(rows), D] of at most one day. Return false if all have expired.

        With is_deferred, earlier rows are not screened first, although they may expire.
        """
        latest_row = self.targets.latest_row
        if rows[-1] <= latest_row - self.targets.capacity:
            return False
        if rows[-1] > latest_row and self.snapshot is None and not is_deferred:
            self.update_means()  # before rows that wait for screening expire
        first_row, last_row = int(rows[0]), int(rows[-1])
        span = range(first_row, last_row + 1) if last_row - first_row == len(rows) - 1 else rows
        was_empty = find_empty_intervals(self._readings, span) if self.target == "speed" else None
        for quantity, update in values.items():
            is_present = update >= 0
            if quantity not in self.means and is_present.any():
                self._add_quantity(quantity)
            if quantity not in self._readings:
                continue
            ring = self._readings[quantity]
            update = self._remove_invalid_values(update, quantity)
            if first_row <= ring.latest_row or not is_present.all():
                previous = ring.read_floats(span) if first_row <= ring.latest_row else np.nan
                update = select_values(is_present, update, previous)
            ring.advance_to(last_row)
            ring.write_rows(span, update)
        for ring in self._readings.values():
            ring.advance_to(last_row)
        if was_empty is not None:  # the rules expect a speed of 0 in an empty interval, sent or not
            speeds = self.targets.read_rows(span)
            speeds[was_empty & (speeds == 0) & ~np.equal(values.get("speed", np.nan), 0)] = np.nan
            speeds[find_empty_intervals(self._readings, span)] = 0
            self.targets.write_rows(span, speeds)
        self._first_row = min(self._first_row, first_row)
        self._invalidate_from(first_row)
        return True

    def convert_values(self, values: Floats, quantity: Quantity) -> Floats:
        """Return values as the ring of quantity, which must exist, stores them."""
        values = self._remove_invalid_values(values, quantity)
        return convert_values(values, self._readings[quantity].dtype)

    def _remove_invalid_values(self, values: Floats, quantity: Quantity) -> Floats:
        if quantity == self.target:
            return values
        return select_values(~_find_invalid_covariates(values, quantity), values)

    def compare_rows(
        self, rows: Integers, values: Mapping[Quantity, Floats], span: range
    ) -> tuple[Booleans, bool]:
        """Return the rows that write_rows would change, and if span has a reading not in values.

        values are [len(rows), D], and span is empty or contains all rows.
        """
        latest_row = self.targets.latest_row
        is_changed, has_extra = rows > latest_row, False
        for quantity in values.keys() - self._readings.keys():
            is_changed |= (values[quantity] >= 0).any(axis=1)
        for quantity, ring in list(self._readings.items()):
            is_derived = quantity == self.target == "speed"  # see the end of write_rows
            common_count = 0
            if (update := values.get(quantity)) is not None:
                is_present, stored = update >= 0, ring.read_rows(rows)
                if is_derived:
                    is_present &= ~find_empty_intervals(self._readings, rows)
                update, is_stored = self.convert_values(update, quantity), ~np.isnan(stored)
                is_equal = np.where(is_stored, stored == update, update != update)
                is_changed |= (is_present & ~is_equal).any(axis=1)
                common_count = int(np.count_nonzero(is_present & is_stored))
            if span:
                is_stored = ~np.isnan(ring.read_rows(span))
                if is_derived:
                    is_stored &= ~find_empty_intervals(self._readings, span)
                has_extra |= bool(np.count_nonzero(is_stored) > common_count)
        return is_changed & (rows > latest_row - self.targets.capacity), has_extra

    def set_periods(self, periods: frozenset[Period]) -> None:
        for period in periods ^ self.screener.periods:
            self._invalidate_from(min(period.first_row, self.targets.latest_row))
            self.has_past_change |= period.kind == "confirmed_level"  # it hides typical values
        self.screener.periods = periods

    def set_nearby(self, nearby: Integers) -> None:
        if not np.array_equal(nearby, self.screener.nearby):
            self.screener.nearby = nearby
            self._invalidate_from(0)

    def update_means(self) -> None:
        """Screen the rows that changed, and recompute the means that depend on them."""
        if self._changed_row is None:
            return
        changed_row = self._changed_row
        if self.snapshot is not None:
            self._restore_snapshot(self.snapshot)
        # Only a cause from changed_row on can change the marks of earlier rows.
        new_rows = range(changed_row, self.targets.latest_row + 1)
        had_cause = self._has_causes(new_rows)
        if self.screener.screen_from(self._changed_row):
            changed_row = 0
        self.snapshot = self._changed_row = None
        # A closure, an event or a shift is visible while it lasts, and hidden afterwards.
        latest_row = self.targets.latest_row
        ongoing_rows = self.screener.state.closed_rows - self._run_rows
        if periods := self.screener.periods:
            next_rows = latest_row + 1 + np.arange(self._run_rows)
            ongoing_rows[mark_periods(periods, "closure", next_rows, self._width).any(0)] = NO_ROW
            event_rows = find_period_starts(periods, "event", latest_row, self._width)
            np.minimum(ongoing_rows, event_rows, out=ongoing_rows)
        toggled = np.minimum(ongoing_rows, self._ongoing_rows)[ongoing_rows != self._ongoing_rows]
        self._ongoing_rows = ongoing_rows
        if had_cause or self._has_causes(new_rows):
            changed_row -= self._run_rows  # a run that is proven includes its first rows
        start = int(toggled.min(initial=changed_row))
        state = self.screener.state
        target_row, speed_row = (
            min(
                (x.first_row for x in self._list_shifts(level) if not x.is_wrong_unit),
                default=NO_ROW,
            )
            if level.shift
            else level.visible_row
            for level in (state.level, state.speed_level)
        )
        shift_rows = target_row, speed_row
        for row, previous_row in zip(shift_rows, self._shift_rows, strict=True):
            start = start if row == previous_row else min(start, row, previous_row)
        closure_rows = np.zeros(self._width, np.int64)
        if state.level.shift and latest_row - target_row < self._rows_per_day:
            # Only detectors that were closed when the others began the shift may not belong to it.
            was_closed = mark_periods(periods, "closure", np.array(target_row), self._width)
            closure_rows = find_newest_starts(periods, "closure", latest_row, self._width)
            closure_rows *= was_closed
        if (closure_rows != self._closure_rows).any():
            start = min(start, target_row, self._shift_rows[0])
        self._shift_rows, self._closure_rows = shift_rows, closure_rows
        self.has_past_change |= start < latest_row - PAST_AGE_S // self.grid.interval_s
        self.first_rewritten_row = min(self.first_rewritten_row, start)
        stop = latest_row + self.grid.rows_per_bin
        for ring in self.means.values():
            ring.advance_to(stop - 1)
        self.hour_means.advance_to(latest_row // self.grid.rows_per_bin + self._hour_bins - 1)
        block_rows = max(2 * self._run_rows, BLOCK_SIZE // self._width)
        for row in range(max(start, latest_row + 1 - self.window_rows), stop, block_rows):
            if stop - row > 2 * block_rows:
                yield_to_foreground()
            self._write_means(row, min(row + block_rows, stop))
            if self.target in self.means:
                self._write_hour_means(row, min(row + block_rows, stop))
        edge_row = latest_row - self.window_rows + (self._hour_bins + 1) * self.grid.rows_per_bin
        if start <= edge_row and self.target in self.means:
            self._write_oldest_hour_means()

    def read_causes(self, start: int, stop: int, column: int | None = None) -> Causes:
        """Return [stop - start, D]. A proven run of one value includes its first rows."""
        return self._read_run_causes(self.targets, self.screener.causes, start, stop, column)

    def read_speed_causes(self, rows: range, column: int | None = None) -> tuple[Causes, Booleans]:
        """Return [row, D] twice: the causes of speeds beside another target, and their presence."""
        speeds = self._readings["speed"]
        causes = self._read_run_causes(
            speeds, self.screener.speed_causes, rows.start, rows.stop, column
        )
        return causes, speeds.read_rows(rows, column) >= 0

    def _read_run_causes(
        self, readings: Ring, cause_ring: Ring, start: int, stop: int, column: int | None = None
    ) -> Causes:
        rows = range(start, max(stop, min(stop + self._run_rows, self.targets.latest_row + 1)))
        causes: Causes = cause_ring.read_rows(rows, column)
        if not causes.any():
            return causes[: stop - start]
        is_onset = causes[1:] != causes[:-1]
        onsets, columns = np.divmod(np.flatnonzero(is_onset), causes.shape[1])
        is_run = IS_RUN_CAUSE[causes[onsets + 1, columns]]
        if is_run.any():
            onsets, columns = onsets[is_run, None] + 1, columns[is_run, None]
            earlier = onsets - np.arange(self._run_rows + 1)
            sources = columns if column is None else column
            values = readings.read_rows(rows.start + earlier.clip(0), sources)[..., 0]
            is_same = values == values[:, :1]
            is_same &= np.logical_and.accumulate(is_same | np.isnan(values), axis=1)
            is_recent = np.arange(self._run_rows + 1) <= ONSET_BIN_COUNT * self.grid.rows_per_bin
            is_same |= (causes[onsets, columns] == Cause.IMPROBABLE) & is_recent & (values >= 0)
            is_same &= earlier >= 0
            is_same &= causes[earlier.clip(0), columns] == Cause.NONE
            runs, ages = np.nonzero(is_same)
            # Reversed, so that the nearest onset wins, whichever range is read.
            marks = causes[onsets, columns][runs, 0]
            causes[earlier[runs, ages][::-1], columns[runs, 0][::-1]] = marks[::-1]
        return causes[: stop - start]

    def read_usable_values(self, span: range, quantities: list[Quantity]) -> Floats:
        """Return [row, quantity, D]: the readings that the model may see, and otherwise NaN."""
        rows, causes = np.arange(span.start, span.stop), self.read_causes(span.start, span.stop)
        is_hidden = causes.astype(np.bool_)
        if self._ongoing_rows.min() < span.stop:
            is_hidden &= (causes >= Cause.SHIFTED) | (rows[:, None] < self._ongoing_rows)
            # A declared closure says nothing about the traffic after its end.
            is_hidden |= mark_periods(self.screener.periods, "closure", rows, self._width)
        if self._shift_rows[0] < span.stop:
            first_rows = np.maximum(self._closure_rows, self._shift_rows[0])
            is_hidden &= (causes != Cause.SHIFTED) | (rows[:, None] < first_rows)
        values = np.stack([self._readings[x].read_floats(span) for x in quantities], 1)
        np.copyto(values, np.nan, where=is_hidden[:, None])
        if "speed" not in quantities:
            return values
        speeds = values[:, quantities.index("speed")]
        speeds[find_empty_intervals(self._readings, span) | (speeds == 0)] = np.nan
        if self.screener.speed_causes.read_rows(span).any():
            speed_causes, _ = self.read_speed_causes(span)
            is_visible = (speed_causes == Cause.SHIFTED) & (rows[:, None] >= self._shift_rows[1])
            is_visible |= speed_causes == Cause.PLANNED  # the target's causes hide a past one
            speeds[(speed_causes != Cause.NONE) & ~is_visible] = np.nan
        return values

    def read_actual_values(self, last_rows: Integers, column: int | None = None) -> Floats:
        """Return [*last_rows.shape, D or 1]: the bin means of the readings that are not suspect."""
        rows = np.add.outer(-np.arange(self.grid.rows_per_bin), last_rows)
        values = self.targets.read_rows(rows, column)
        values[rows <= self.targets.latest_row - self.window_rows] = np.nan
        if self.target == "speed":
            values[find_empty_intervals(self._readings, rows, column) | (values == 0)] = np.nan
        if rows.size:
            causes = self._gather_rows(rows, lambda x: self.read_causes(x.start, x.stop, column))
            values[causes >= FIRST_SUSPECT] = np.nan
        return average_present(values)

    def read_usable_rows(self, rows: Integers, quantity: Quantity) -> Floats:
        """Return [*rows.shape, D]: like read_usable_values, for one or more scattered rows."""
        return self._gather_rows(rows, lambda span: self.read_usable_values(span, [quantity])[:, 0])

    def _gather_rows(self, rows: Integers, read_span: Callable[[range], Floats]) -> Floats:
        """Return [*rows.shape, D], with one call of read_span for each group of nearby rows."""
        distinct = np.unique(rows)
        groups = np.split(distinct, np.flatnonzero(np.diff(distinct) > self._rows_per_day) + 1)
        parts = [read_span(range(x.item(0), x.item(-1) + 1))[x - x[0]] for x in groups]
        return np.concatenate(parts)[distinct.searchsorted(rows)]

    def get_shifts(self) -> dict[Quantity, Shift]:
        """Return the newest ongoing shift of the target, and of speed."""
        state = self.screener.state
        levels: dict[Quantity, LevelState] = {"speed": state.speed_level}
        levels[self.target] = state.level
        shifts = {quantity: self._list_shifts(level) for quantity, level in levels.items()}
        return {quantity: items[-1] for quantity, items in shifts.items() if items}

    def read_unscreened_rows(self, span: range) -> dict[Quantity, Floats]:
        """Return values [row, D] with which write_rows would store the same readings."""
        rings = list(self._readings.items())
        return {quantity: ring.read_rows(span).astype(np.float32) for quantity, ring in rings}

    def read_outside_closures(self, quantity: Quantity, span: range) -> Floats:
        """Return [row, D]: the unscreened readings, and NaN in a declared closure."""
        rows, values = np.arange(span.start, span.stop), self._readings[quantity].read_rows(span)
        values[mark_periods(self.screener.periods, "closure", rows, self._width)] = np.nan
        return values

    def find_followed_columns(self) -> Booleans:
        """Return [D]: the detectors in a followed shift that get_shifts omits for a newer one."""
        state, is_followed = self.screener.state, np.zeros(self._width, np.bool_)
        for level in (state.level, state.speed_level):
            for shift in self._list_shifts(level)[:-1]:
                is_followed |= shift.mark_columns(self._width) & (not shift.is_wrong)
        return is_followed

    def find_level_starts(self) -> Integers:
        """Return [D]: the Unix time from which each detector's level is confirmed, or 0."""
        periods, row = self.screener.periods, self.targets.latest_row
        return (
            find_newest_starts(periods, "confirmed_level", row, self._width) * self.grid.interval_s
        )

    def get_observed_days(self) -> Floats:
        """Return [D]: the days of usable readings in the window."""
        counts = self.screener.state.usable_counts - self.screener.first_state.usable_counts
        return np.minimum(counts / self._rows_per_day, self.window_days)

    def get_mean_values(self) -> Floats:
        """Return [D]: the mean usable reading in the window, NaN if there is none."""
        first, last = self.screener.first_state, self.screener.state
        counts = last.usable_counts - first.usable_counts
        totals = last.usable_totals - first.usable_totals
        means: Floats = totals / np.where(counts > 0, counts, np.nan)
        return means.astype(np.float32)

    def _has_causes(self, rows: range) -> bool:
        rings = self.screener.causes, self.screener.speed_causes
        return any(np.count_nonzero(ring.read_rows(rows)) for ring in rings)

    def _list_shifts(self, level: LevelState) -> list[Shift]:
        """Return the shifts of level, except one whose readings have stopped while others go on."""
        first_row = self.screener.stop_row - self._run_rows
        return [shift for shift in level.list_shifts(self._width) if shift.reading_row >= first_row]

    def _restore_snapshot(self, snapshot: Snapshot) -> None:
        periods, nearby = self.screener.periods, self.screener.nearby
        self._changed_row = self.screener.restore_snapshot(snapshot, self._first_row)
        self.set_periods(periods)
        self.set_nearby(nearby)

    def _invalidate_from(self, row: int) -> None:
        latest_row = self.targets.latest_row
        row = max(row, latest_row + 1 - self.targets.capacity)
        # A change before the first reading, such as a confirmation, can affect only a carryover.
        if row < self._first_row and self.screener.get_carryover() is None:
            row = self._first_row
        if row <= latest_row:
            self._changed_row = row if self._changed_row is None else min(row, self._changed_row)

    def _add_quantity(self, quantity: Quantity) -> None:
        dtype = np.float32 if quantity == self.target else np.float16
        if quantity == "speed" != self.target:
            self.screener.add_speed_columns()
        self._readings.setdefault(quantity, Ring(self.targets.capacity, self._width, dtype))
        row_count = self.grid.rows_per_bin
        # A mean of whole counts is a multiple of 1 / denominator, whichever of them are missing.
        denominator = math.lcm(*range(1, row_count + 1)) if quantity == self.target else 0
        self.means[quantity] = Ring(
            self.window_rows + row_count - 1,
            self._width,
            dtype,
            denominator=denominator if denominator < MISSING_CODE else 1,
        )

    def _write_means(self, start: int, stop: int) -> None:
        margin, quantities = self.grid.rows_per_bin - 1, list(self.means)
        values = self.read_usable_values(range(start - margin, stop), quantities)
        means = average_trailing_rows(values, margin + 1, 1)
        for index, quantity in enumerate(quantities):
            self.means[quantity].write_rows(range(start, stop), means[:, index])

    def _write_hour_means(self, start: int, stop: int) -> None:
        """Rewrite the hours that contain the means of rows start to stop."""
        rows_per_bin, margin = self.grid.rows_per_bin, self._hour_bins - 1
        bins = np.arange(start // rows_per_bin - margin, (stop - 1) // rows_per_bin + 1 + margin)
        means = self.means[self.target].read_rows((bins + 1) * rows_per_bin - 1)
        hour_means = average_trailing_rows(means, self._hour_bins, self._hour_bins / 2)
        self.hour_means.write_rows(range(int(bins[margin]), int(bins[-1]) + 1), hour_means)

    def _write_oldest_hour_means(self) -> None:
        """Those hours contain bins that have left the ring of the means, but not the readings'."""
        rows_per_bin, hour_bins = self.grid.rows_per_bin, self._hour_bins
        first_bin = self.hour_means.latest_row + 1 - self.hour_means.capacity
        bins = range(first_bin, first_bin + hour_bins + 1)
        rows = range((first_bin + 1 - hour_bins) * rows_per_bin, bins.stop * rows_per_bin)
        values = self.read_usable_values(rows, [self.target])[:, 0]
        means = average_trailing_rows(values, rows_per_bin, 1)[::rows_per_bin]
        self.hour_means.write_rows(bins, average_trailing_rows(means, hour_bins, hour_bins / 2))


def _find_invalid_covariates(values: Floats, quantity: Quantity) -> Booleans:
    """Return where values of a quantity beside the target count as missing."""
    if quantity == "flow":
        return (values > MAX_COVARIATE_FLOW) | np.isin(values, ERROR_CODES)
    is_invalid: Booleans = values > MAX_COVARIATE
    if quantity == "speed":  # 0 means that no vehicle passed, or that none was measured
        is_invalid |= values == 0
    return is_invalid
