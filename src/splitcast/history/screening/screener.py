"""Applies the rules to a window of readings, and again from a checkpoint when a reading changes."""

import math
from collections.abc import Mapping
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import xxhash

from splitcast.compiler.row_loops import (
    accumulate_rows,
    fill_forward,
    select_values,
    sum_runs,
)
from splitcast.history.periods import Period, mark_periods
from splitcast.history.ring import NO_ROW, Ring
from splitcast.history.screening.carryover import (
    MEAN_FIELD,
    SPEED_FIELD,
    Carryover,
    clear_columns,
    find_masked_columns,
    find_replaced_columns,
    rewind_carryover,
)
from splitcast.history.screening.causes import FIRST_SUSPECT, Cause, Causes
from splitcast.history.screening.closures import (
    BLOCKED_OCCUPANCY,
    EXAMINED_WORKDAYS,
    MAX_STOP_LAG_S,
    UNDECIDED_ZEROS_S,
    Traffic,
    estimate_due_counts,
    find_closures,
    find_frequent_zeros,
    find_refuted_closures,
)
from splitcast.history.screening.daily_levels import check_daily_levels, compute_daily_levels
from splitcast.history.screening.envelope import Envelope, EnvelopeChecker
from splitcast.history.screening.evidence import find_learned_factors
from splitcast.history.screening.faults import (
    Faults,
    count_run_rows,
    extend_faults,
    find_hourly_rates,
    find_initial_faults,
    mark_run_starts,
)
from splitcast.history.screening.levels import LevelMeter
from splitcast.history.screening.occupancy import find_queues, get_full_value, replace_routine_zeros
from splitcast.history.screening.pass_cache import PassCache
from splitcast.history.screening.reference import (
    HOURS,
    MAX_SHIFT_HOURS,
    REFERENCE_DAYS,
    TOLERANCES,
    Reference,
    Statistics,
    build_reference,
    interpolate_typical,
    summarize_day,
)
from splitcast.history.screening.reliability.checker import JUDGED_TARGETS, ReliabilityChecker
from splitcast.history.screening.reliability.doubts import create_doubts
from splitcast.history.screening.reliability.profile import MIN_DAY_COUNT, Profile, build_profile
from splitcast.history.screening.rules import (
    ERROR_CODES,
    RECENT_ROWS,
    STOPPED_EVIDENCE,
    DetectorRules,
    find_shared_repeats,
)
from splitcast.history.screening.shifts import (
    MAX_GAP_S,
    LevelState,
    ShiftFinder,
    ShiftInputs,
    ShiftMasks,
)
from splitcast.history.screening.snapshot import (
    Day,
    PackedState,
    Snapshot,
    pack_state,
    unpack_state,
)
from splitcast.history.screening.speeds import (
    find_empty_intervals,
    find_speed_faults,
    find_stuck_speeds,
)
from splitcast.history.screening.state import ScreeningState, create_empty_state
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    Integers,
    compute_quantiles,
    zero_missing,
)
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S, SATURDAY, TimeGrid
from splitcast.system.foreground import yield_to_foreground

CHECKPOINT_ROWS = 16  # a reading that is later than this is screened from the start of its day
BLOCK_SIZE = 1 << 17  # readings that are screened at once, so that temporaries stay in the cache
EVENT_SHARE = 0.1  # of the typical traffic, to which a declared event may reduce a road
EVENT_CEILING_FACTOR = 2.0  # times the site's highest ceiling, which a declared event may reach
MIN_TRAFFIC_READINGS = 3  # masked as too high within an hour; zeros between them are no closure
MIN_UNLEARNED_DOUBT_S = 3 * HOUR_S  # of evidence at a day's end, so that its level is not learned
MIN_DECLARED_SHARE = 1 / 3  # of the detectors, for a declared event to explain a shift


class _Batch(NamedTuple):
    """The inputs of the rules that all passes over `rows` share. Arrays are [row, D]."""

    rows: range
    extended: Floats  # `values`, after RECENT_ROWS earlier rows
    values: Floats  # of the target; NaN in a declared closure and in an empty interval
    filled: Floats  # [1 + row, D] from `fill_forward`
    previous: Floats  # the last reading before each row
    hours: Integers  # [row]
    typical: Floats
    is_planned: Booleans | None  # for the rows of `extended`; this and the next need an annotation
    is_event: Booleans | None
    is_empty: Booleans | None  # if the target is speed


class Screener:
    """Applies the rules to `readings`, and writes the verdicts to `causes` and `speed_causes`.

    It keeps checkpoints of its state, from which it resumes when an earlier reading changes. Other
    threads may read its attributes.
    """

    def __init__(
        self,
        grid: TimeGrid,
        target: Quantity,
        unit: str,
        readings: Mapping[Quantity, Ring],
        nearby: Integers,
    ) -> None:
        self._grid, self._readings, self.nearby = grid, readings, nearby
        self._targets, self._tolerances = readings[target], TOLERANCES[target]
        self._width = width = len(nearby)
        self._rows_per_day = DAY_S // grid.interval_s
        self.causes = Ring(self._targets.capacity, width, np.uint8, int(Cause.NONE))
        # Of speeds beside another target. It has one column until there are any.
        self.speed_causes = Ring(self._targets.capacity, 1, np.uint8, int(Cause.NONE))
        self._target, self._unit = target, unit
        self._target_shifts = ShiftFinder(target, readings, grid.interval_s)
        self._speed_shifts = ShiftFinder("speed", readings, grid.interval_s)
        self._target_checker = EnvelopeChecker(grid, target, 0)
        self._speed_checker = EnvelopeChecker(grid, "speed", 1)
        self._reliability_checker = ReliabilityChecker(grid, target, readings)
        self._profile: tuple[Reference | None, Profile] | None = None  # by its reference
        self.periods: frozenset[Period] = frozenset()
        self._empty_state = self.state = create_empty_state(width)
        self.first_state = self._empty_state  # at the start of the window's first day
        self.stop_row = 0  # of state
        self.has_unsaved_days = False
        # By ascending row: the state before it
        self._checkpoints: dict[int, ScreeningState | PackedState] = {}
        self._summaries: dict[int, Floats] = {}  # day -> Statistics
        self._rules: DetectorRules | None = None

    def __getstate__(self) -> dict[str, Any]:
        """Pack the checkpoints that only a correction needs, so that loading creates few arrays."""
        checkpoints = self._checkpoints.copy()
        for row in [*checkpoints][1:]:
            if row < self.stop_row - self._rows_per_day:
                checkpoints[row] = pack_state(checkpoints[row])
        return vars(self) | {"_checkpoints": checkpoints}

    def add_speed_columns(self) -> None:
        """Call it before the first speeds beside another target are screened."""
        self.speed_causes = Ring(self._targets.capacity, self._width, np.uint8, int(Cause.NONE))

    def screen_from(self, changed_row: int) -> bool:
        """Screen the rows from changed_row on. Return whether earlier ones have changed too."""
        day_rows, stop = self._rows_per_day, self._targets.latest_row + 1
        oldest_row = stop - self._targets.capacity
        is_replaced = changed_row // day_rows in self._summaries and self._clear_replaced_columns()
        if is_replaced:
            changed_row = oldest_row
        if carryover := self.get_carryover():
            changed_row = max(changed_row, carryover.row)
        resumed_row = max((row for row in self._checkpoints if row <= changed_row), default=None)
        state = self._empty_state if resumed_row is None else self._get_checkpoint(resumed_row)
        if resumed_row is None:
            resumed_row = changed_row // day_rows * day_rows
        start = max(resumed_row, oldest_row)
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
        confirmations = [
            period._replace(first_row=start) if resumed_row <= period.first_row < start else period
            for period in self.periods
            if period.kind == "confirmed_level"
        ]
        boundaries = {recent_row, stop, *(period.first_row for period in confirmations)}
        boundaries.update(range(start // day_rows * day_rows, stop, day_rows))
        boundaries.update(range(start, stop, max(CHECKPOINT_ROWS, BLOCK_SIZE // self._width)))
        for end in sorted(row for row in boundaries if start < row <= stop):
            if is_long := stop - end > day_rows:  # never for a recent post
                yield_to_foreground()
            state = self._begin_rows(start, state, confirmations)
            state = self._check_envelope(range(start, end), self._screen_rows(start, end, state))
            if is_long:
                yield_to_foreground()
            state = self._check_reliability(range(start, end), state, confirmations)
            if end % day_rows == 0 or end >= recent_row:
                self._checkpoints[end] = state
            if end % day_rows == 0 and state.reference is not None:
                rows = range(end - day_rows, end)
                has_lasting_drop = self._has_lasting_drop(end - day_rows, state)
                summary = self._summarize_rows(rows, state.reference, has_lasting_drop)
                self._summaries[end // day_rows - 1] = summary
                self.has_unsaved_days = True
            start = end
        self.first_state, self.state = self._get_checkpoint(next(iter(self._checkpoints))), state
        self.stop_row = stop
        return is_replaced

    def create_snapshot(self, detector_ids: tuple[str, ...]) -> Snapshot:
        day_rows, days = self._rows_per_day, {}
        checkpoints = {
            row: unpack_state(item)
            for row, item in self._checkpoints.items()
            if row % day_rows == 0
        }
        for row in list(checkpoints)[:-1]:
            rows = range(row, row + day_rows)
            parts = self.causes.read_rows(rows), self.speed_causes.read_rows(rows)
            causes = np.ravel(np.broadcast_arrays(*parts))
            indices = np.flatnonzero(causes)
            days[row // day_rows] = Day(self._compute_checksum(row), indices, causes[indices])
        self.has_unsaved_days = False
        return Snapshot(self.periods, self.nearby, checkpoints, self._summaries, days, detector_ids)

    def restore_snapshot(self, snapshot: Snapshot, first_row: int) -> int:
        """Adopt snapshot up to the first day whose readings differ from it.

        first_row is that of the oldest reading. Return the row from which to screen.
        """
        day_rows, latest_row = self._rows_per_day, self._targets.latest_row
        first_day = (latest_row - self._targets.capacity) // day_rows + 1
        self.periods, self.nearby = snapshot.periods, snapshot.nearby
        self.causes.advance_to(latest_row)
        self.speed_causes.advance_to(latest_row)
        last_row = max(snapshot.checkpoints)
        start, stop = min(first_day * day_rows, last_row), min(last_row, latest_row + 1)
        self._checkpoints = {row: x for row, x in snapshot.checkpoints.items() if row >= start}
        self._summaries = snapshot.summaries
        for number in (number for number in snapshot.days if number >= first_day):
            day, rows = snapshot.days[number], range(number * day_rows, (number + 1) * day_rows)
            if rows.start < stop and day.checksum != self._compute_checksum(rows.start):
                stop = rows.start
            causes = np.zeros((2, day_rows, self._width), np.uint8)
            causes.flat[day.indices] = day.causes
            self.causes.write_rows(rows, causes[0])
            if self._has_speeds():
                self.speed_causes.write_rows(rows, causes[1])
        if (carryover := self.get_carryover()) is None:
            return first_row if first_row < min(self._checkpoints) else stop
        if carryover.row < first_day * day_rows:  # the snapshot ends before the window
            self._set_carryover(clear_columns(carryover, ~find_masked_columns(carryover.state)))
        elif carryover.row > max(first_row, first_day * day_rows):
            self._clear_replaced_columns()
            if carryover := self.get_carryover():
                self._set_carryover(rewind_carryover(carryover, first_day, day_rows))
            stop = min(first_row, first_day * day_rows)
        return stop

    def get_carryover(self) -> Carryover | None:
        row = next(iter(self._checkpoints), 0)
        if (state := self._get_checkpoint(row)).reference is None:
            return None
        first_day = row // self._rows_per_day
        return Carryover(row, state, {x: y for x, y in self._summaries.items() if x < first_day})

    def get_full_occupancy(self, reference: Reference) -> int:
        """Return the occupancy of a standstill. Beside another target, occupancy is a fraction."""
        return get_full_value(self._unit, reference) if self._target == "occupancy" else 1

    def _get_checkpoint(self, row: int) -> ScreeningState:
        """Return the state before row, or the empty one if row has no checkpoint."""
        checkpoints = self._checkpoints
        state = checkpoints.get(row, self._empty_state)
        if not isinstance(state, ScreeningState):
            state = checkpoints[row] = unpack_state(state)
        return state

    def _set_carryover(self, carryover: Carryover | None) -> None:
        """Discard all other results. The next screen_from must cover every row."""
        self._checkpoints = {carryover.row: carryover.state} if carryover else {}
        self._summaries = carryover.summaries if carryover else {}

    def _clear_replaced_columns(self) -> bool:
        """Clear the carryover of the detectors whose history is replaced. Return whether any is."""
        if not self._summaries or (carryover := self.get_carryover()) is None:
            return False
        day_rows = self._rows_per_day
        window_start = self._targets.latest_row + 1 - self._targets.capacity + day_rows
        sources = [(self._targets, self.causes, MEAN_FIELD)]
        if self._has_speeds():
            sources.append((self._readings["speed"], self.speed_causes, SPEED_FIELD))
        is_replaced = np.zeros((2, self._width), np.bool_)
        for index, (readings, causes, field) in enumerate(sources):
            means = {day: summary[field] for day, summary in self._summaries.items()}
            is_replaced[index] = find_replaced_columns(
                readings, causes, means, max(window_start, carryover.row), day_rows // HOURS
            )
        is_replaced &= ~find_masked_columns(carryover.state)
        if is_replaced.any():
            self._set_carryover(clear_columns(carryover, is_replaced))
        return bool(is_replaced.any())

    def _has_speeds(self) -> bool:
        return self._target != "speed" and "speed" in self._readings

    def _compute_checksum(self, first_row: int) -> int:
        rows, digest = range(first_row, first_row + self._rows_per_day), xxhash.xxh3_64()
        for quantity in sorted(self._readings):
            digest.update(self._readings[quantity].read_rows(rows).data)
        return digest.intdigest()

    def _has_lasting_drop(self, first_row: int, final_state: ScreeningState) -> bool:
        """Return whether the day from first_row has a part of a unit-sized drop that may last.

        One that begins on a day that began in another shift may recur daily, and does not count.
        """
        shift = final_state.level.shift
        if earlier := self._get_checkpoint(first_row).level.shift:
            age_s = (first_row - earlier.first_row) * self._grid.interval_s
            is_ongoing = shift is not None and shift.first_row == earlier.first_row
            shift = earlier if is_ongoing or age_s > MAX_SHIFT_HOURS * HOUR_S else None
        return shift is not None and shift.is_unit_sized and shift.get_offset() < 0

    def _summarize_rows(self, rows: range, reference: Reference, has_lasting_drop: bool) -> Floats:
        values = self._targets.read_rows(rows)
        causes = mark_run_starts(values, self.causes.read_rows(rows), Cause.DEAD)
        # Other stuck runs teach that a speed rests at one value, or that hourly totals are divided.
        may_be_frozen = np.full(values.shape, self._target != "occupancy")
        if self._target == "speed":  # it rests at the same value every day, unlike in a freeze
            previous_day = range(rows.start - len(rows), rows.start)
            may_be_frozen = values != self._targets.read_rows(previous_day)
        max_length = 2 * count_run_rows(self._grid.interval_s)
        marked = mark_run_starts(values, causes, Cause.STUCK, max_length)
        np.copyto(causes, marked, where=may_be_frozen)
        # The first readings of a detector that counts later in the day may be those of its night.
        is_first_day = np.isnan(reference.typical).all(axis=0) & (values > 0).any(axis=0)
        causes[(causes == Cause.DEAD) & is_first_day] = Cause.NONE
        if has_lasting_drop:  # the day would become the whole reference as the others expire
            causes[causes == Cause.SHIFTED] = Cause.PLANNED
        speeds = np.full_like(values, np.nan)
        if self._has_speeds():
            sent = self._readings["speed"].read_floats(rows)
            is_learned = (
                mark_run_starts(sent, self.speed_causes.read_rows(rows), Cause.STUCK) == Cause.NONE
            )
            speeds = select_values(is_learned, sent)
        return summarize_day(values, causes, speeds, reference.ceiling, may_be_frozen, max_length)

    def _begin_rows(
        self, row: int, state: ScreeningState, confirmations: list[Period]
    ) -> ScreeningState:
        """Return state with the reference that applies from row on."""
        is_reset = np.zeros(self._width, np.bool_)
        for period in confirmations:
            is_reset[list(period.columns)] |= period.first_row == row
        if is_reset.any():
            # A shift may begin with this row, which the other detectors alone may not show.
            unconfirmed = self._screen_rows(row, row + 1, self._begin_rows(row, state, []))
            is_settled = is_reset | np.isnan(unconfirmed.last_values) | unconfirmed.faults.is_faulty
            level = speed_level = LevelState()
            if not is_settled.all():
                level = _confirm_columns(state.level, unconfirmed.level, is_reset)
                speed_level = _confirm_columns(state.speed_level, unconfirmed.speed_level, is_reset)
            state = replace(
                state,
                level=level,
                speed_level=speed_level,
                is_excess=state.is_excess & ~is_reset,
                zero_evidence=state.zero_evidence * ~is_reset,
                envelope=state.envelope.clear_columns(is_reset),
                faults=state.faults.confirm_columns(is_reset),
                doubts=state.doubts and state.doubts.clear_columns(is_reset),
            )
        elif state.reference is not None and row % self._rows_per_day:
            return state
        today = row // self._rows_per_day
        summaries, is_same_type, ages, first_rows = self._align_summaries(row, confirmations)
        reference = build_reference(
            summaries,
            is_same_type,
            ages,
            state.reference,
            is_reset,
            self.nearby,
            self._tolerances,
            self._rows_per_day // HOURS,
        )
        level = state.level
        if state.reference is not None:
            # A change of the reference is no step of the readings.
            hour = row % self._rows_per_day * HOURS // self._rows_per_day
            before, after = state.reference.typical[[hour - 1]], reference.typical[[hour]]
            if self._tolerances.is_count and row % self._rows_per_day == 0:
                before = interpolate_typical(state.reference, np.array([HOURS - 1e-6]), True)
                after = interpolate_typical(reference, np.zeros(1), True)
            with np.errstate(invalid="ignore", divide="ignore"):
                (ratio,) = compute_quantiles((before / after).T, (0.5,))
            if 0 < ratio[0] < np.inf:
                change = math.log(ratio[0])
                level = level._replace(
                    level=level.level + change, recent_level=level.recent_level + change
                )
        factors = () if is_reset.all() else state.learned_factors
        if self._tolerances.is_count:
            factors = find_learned_factors(
                self._targets, self.causes, first_rows, today, factors, self._grid.interval_s
            )
        envelope = state.envelope
        if row % self._rows_per_day == 0 and 1 in ages:
            state = self._end_refuted_closures(state, today - 1)
            means = summaries[ages.tolist().index(1), [MEAN_FIELD, SPEED_FIELD]]
            envelope = self._add_day_to_envelope(state, means, (today - 1) * DAY_S)
        return replace(
            state, reference=reference, level=level, envelope=envelope, learned_factors=factors
        )

    def _end_refuted_closures(self, state: ScreeningState, day: int) -> ScreeningState:
        """Return state, in which the closures that day refutes are expired stops.

        Only a closure's first whole workdays are examined, since the typical values adapt to it.
        Those of a detector with under a week of traffic do so after one.
        """
        is_closed = state.closed_rows != NO_ROW
        if not (self._tolerances.is_count and state.reference and is_closed.any()):
            return state
        start_times = (day - np.arange(REFERENCE_DAYS)) * DAY_S
        local_days = self._grid.convert_to_local(start_times + DAY_S // 2) // DAY_S
        is_workday = self._grid.get_weekdays(local_days) < SATURDAY
        # [D] The whole workdays of each stop
        day_counts = (start_times[is_workday, None] >= state.stop_times).sum(axis=0)
        max_counts = np.where(state.reference.peak > 0, EXAMINED_WORKDAYS, 1)
        is_refuted = (day_counts > 0) & (day_counts <= max_counts) & is_workday[0]
        # They have also adapted to a declared closure that a stop continues.
        times = np.arange(start_times[-1], start_times[0] + DAY_S, HOUR_S)
        was_declared = mark_periods(
            self.periods, "closure", times // self._grid.interval_s, self._width
        )
        is_refuted &= ~(was_declared & (times[:, None] >= state.stop_times - DAY_S)).any(axis=0)
        summary = Statistics(*self._summaries[day])
        rows = day * self._rows_per_day + np.arange(self._rows_per_day)
        may_be_detour = np.asarray(mark_periods(self.periods, "event", rows, self._width).any(0))
        may_be_detour |= ((summary.is_excessive > 0) | (summary.rejected > 0)).any(axis=0)
        is_refuted &= find_refuted_closures(
            is_closed, summary.mean, state.reference, may_be_detour, self.nearby
        )
        closed_times = np.where(is_refuted, state.stop_times, state.faults.closed_times)
        return replace(state, faults=state.faults._replace(closed_times=closed_times))

    def _add_day_to_envelope(
        self, state: ScreeningState, means: Floats, start_time: int
    ) -> Envelope:
        """Check and learn the hourly means [2, hour, D] of the day that ends with state."""
        grid, noon = self._grid, np.array([start_time + DAY_S // 2])
        # The hourly range learns a doubted day too: it may be the only weekend of its first week.
        hour_offset = grid.get_local_hours(noon + DAY_S)[0] - HOURS // 2
        envelope = state.envelope.learn_day(np.roll(means, hour_offset, axis=1), start_time)
        if state.reference is None:
            return envelope
        is_doubted = np.zeros((2, self._width), np.bool_)
        if state.doubts is not None:
            is_doubted[0] = state.doubts.evidence * grid.bin_s >= MIN_UNLEARNED_DOUBT_S
        hour_rows = self._rows_per_day // HOURS
        levels = compute_daily_levels(means, state.reference, self._target, hour_rows)
        is_weekend = grid.get_weekdays(grid.convert_to_local(noon) // DAY_S)[0] >= SATURDAY
        has_readings = np.asarray((means >= 0).any(axis=1))
        return check_daily_levels(
            envelope, levels, self._target, start_time, int(is_weekend), is_doubted, has_readings
        )

    def _align_summaries(
        self, row: int, confirmations: list[Period]
    ) -> tuple[Floats, Booleans, Integers, Integers]:
        """Return the first three arguments of build_reference, and each confirmed start [D]."""
        today = row // self._rows_per_day
        days = [day for day in self._summaries if day >= today - REFERENCE_DAYS]
        # The empty last summary stands for today.
        empty = np.full((len(Statistics._fields), HOURS, self._width), np.nan, np.float32)
        summaries = np.array([*(self._summaries[day] for day in days), empty])
        times = np.array([*days, today])[:, None] * DAY_S + np.arange(HOURS) * HOUR_S
        first_rows = np.zeros(self._width, np.int64)
        for period in confirmations:
            if period.first_row <= row:
                np.maximum.at(first_rows, list(period.columns), period.first_row)
                day_indices, hours = np.nonzero(times < period.first_row * self._grid.interval_s)
                summaries[day_indices[:, None], :, hours[:, None], list(period.columns)] = np.nan
        # Each earlier day's hours move to the hours of today that have the same local time.
        local_times = self._grid.convert_to_local(times.ravel()).reshape(times.shape)
        offsets_s = local_times - times
        if (changes := (offsets_s[-1] - offsets_s) // HOUR_S).any():
            sources = (np.arange(HOURS) + changes) % HOURS
            summaries = np.take_along_axis(summaries, sources[:, None, :, None], axis=2)
            local_times = np.take_along_axis(local_times, sources, axis=1)
        is_weekend = self._grid.get_weekdays(local_times // DAY_S) >= SATURDAY
        return summaries, is_weekend == is_weekend[-1], today - np.array([*days, today]), first_rows

    def _check_reliability(
        self, rows: range, state: ScreeningState, confirmations: list[Period]
    ) -> ScreeningState:
        if self._target not in JUDGED_TARGETS or len(self._summaries) < MIN_DAY_COUNT:
            return state
        if self._profile is None or self._profile[0] is not state.reference:
            summaries, is_same_type, ages, _ = self._align_summaries(rows.start, confirmations)
            days, rows_per_bin = Statistics(*summaries.swapaxes(0, 1)), self._grid.rows_per_bin
            profile = build_profile(days, is_same_type, ages, self.nearby, rows_per_bin)
            self._profile = state.reference, profile
        doubts = self._reliability_checker.check_rows(
            state.doubts or create_doubts(self._width), self._profile[1], rows, self.causes
        )
        return state if doubts is state.doubts else replace(state, doubts=doubts)

    def _check_envelope(self, rows: range, state: ScreeningState) -> ScreeningState:
        envelope = self._target_checker.check_rows(state.envelope, rows, self._targets, self.causes)
        if self._has_speeds():
            speeds = self._readings["speed"]
            envelope = self._speed_checker.check_rows(envelope, rows, speeds, self.speed_causes)
        return state if envelope is state.envelope else replace(state, envelope=envelope)

    def _screen_rows(self, start: int, stop: int, state: ScreeningState) -> ScreeningState:
        """The rules need the detectors that are faulty before each row, which is their own result.

        So they run until that is stable, which takes a second pass if a fault begins or ends.
        """
        initial = np.array([state.faults.is_faulty, state.faults.is_speed_stuck])
        assumed, cache = initial[:, None].repeat(stop - start, axis=1), PassCache()
        assert state.reference is not None
        if self._rules is None or self._rules.reference is not state.reference:
            self._rules = DetectorRules(state.reference, self._tolerances, self._grid.interval_s)
        batch = self._read_batch(range(start, stop), state)
        while True:
            found, result = self._apply_rules(batch, state, assumed, cache)
            if np.array_equal(found, assumed):
                return result
            assumed = found

    def _read_batch(self, span: range, state: ScreeningState) -> _Batch:
        assert state.reference is not None
        rows = np.arange(span.start - RECENT_ROWS, span.stop)
        extended = self._targets.read_rows(range(span.start - RECENT_ROWS, span.stop))
        is_planned = is_event = None
        if self.periods:
            is_planned = mark_periods(self.periods, "closure", rows, self._width)
            extended[is_planned] = np.nan
            is_event = mark_periods(self.periods, "event", rows[RECENT_ROWS:], self._width)
        is_empty = None
        if self._target == "speed":  # such a zero is no speed, but a run of them may be a closure
            is_empty = find_empty_intervals(self._readings, rows)
            extended[is_empty] = np.nan
            is_empty = is_empty[RECENT_ROWS:]
        values, rows = extended[RECENT_ROWS:], rows[RECENT_ROWS:]
        fractional_hours = self._convert_to_hours(rows)
        typical = interpolate_typical(state.reference, fractional_hours, self._tolerances.is_count)
        filled = fill_forward(values, values >= 0, state.last_values)
        hours, masks = fractional_hours.astype(np.int64), (is_planned, is_event, is_empty)
        return _Batch(span, extended, values, filled, filled[:-1], hours, typical, *masks)

    def _apply_rules(
        self, batch: _Batch, state: ScreeningState, assumed: Booleans, cache: PassCache
    ) -> tuple[Booleans, ScreeningState]:
        """Return the faults that are found with the assumed ones, and the state after the rows.

        Both are [2, row, D]: the detector is faulty before the row, and its speed is stuck.
        """
        assert state.reference is not None and self._rules is not None
        span, extended, values, filled, previous, hours, typical = batch[:7]
        is_planned, is_event, is_empty = batch[7:]
        start, stop, rules, was_faulty = span.start, span.stop, self._rules, assumed[0]
        rows, is_present = np.arange(start, stop), values >= 0
        is_speed_stuck, faults = self._find_speed_faults(span, assumed, state, cache)
        shifts, level, speed_level = self._find_shifts(batch, assumed, state, cache)
        if is_planned is not None and is_event is not None and self._has_speeds():
            speed_causes = self.speed_causes.read_rows(range(start, stop))
            is_declared = is_event | is_planned[RECENT_ROWS:]
            speed_causes[is_declared & (speed_causes < FIRST_SUSPECT)] = Cause.PLANNED
            self.speed_causes.write_rows(range(start, stop), speed_causes)

        # Each detector is judged against the traffic that the site has now.
        typical, shares = cache.call(_scale_typical, typical, shifts.factors)
        is_spike, is_code, jumps = cache.call(rules.find_spikes, extended, hours, typical)
        is_spike = is_spike.copy()
        if shifts.is_shifted.any():
            is_spike &= is_code | ~(shifts.is_shifted & (values < 2 * typical))
        judged, is_exempt = values, None
        if is_event is not None:  # which does not explain the zeros of a blocked loop
            shares = shares.copy()
            shares[is_event & ~self._find_blocked_loops(span, state.reference)] = EVENT_SHARE
            limit = EVENT_CEILING_FACTOR * np.fmax.reduce(state.reference.ceiling)
            is_exempt = is_event & ~(is_code | (values > limit))
            is_spike &= ~is_exempt
        is_shared = find_shared_repeats(values, previous, was_faulty)
        is_stuck, repeat_evidence = cache.call(
            rules.sum_repeat_evidence,
            values,
            previous,
            hours,
            jumps,
            shares,
            is_shared,
            state.repeat_evidence,
        )
        if self._target == "occupancy":
            is_queue, is_standstill = self._find_queues(range(start, stop), state.reference)
            is_spike &= ~is_queue
            is_stuck = is_stuck & ~is_standstill
            judged = judged * ~is_queue
        run_rows = count_run_rows(self._grid.interval_s)
        is_initial, faults = cache.call(
            find_initial_faults, values, previous, rules.lacks_repeat_rates, faults, run_rows
        )
        is_stuck = is_stuck | is_initial
        is_excess = cache.call(
            rules.find_excess, judged, previous, hours, is_spike, state.is_excess, is_exempt
        )
        causes: Causes = np.zeros(values.shape, np.uint8)
        causes[is_spike] = Cause.SPIKE
        is_rate = np.zeros_like(is_excess)
        if self._tolerances.is_count:
            is_reset, interval_s = (shifts.is_wrong & ~was_faulty) | is_stuck, self._grid.interval_s
            is_rate, faults = cache.call(
                find_hourly_rates, values, previous, typical, is_reset, faults, interval_s
            )
        causes[is_excess | is_rate] = Cause.EXCESS
        causes[is_stuck & is_present] = Cause.STUCK
        # A suspect reading does not end a run of zeros. In a larger unit of the whole site, a zero
        # is still a zero, and any other reading is traffic.
        is_ignored = is_masked = (causes != Cause.NONE) & (values > 0)
        if shifts.is_wrong.any():
            is_wrong = shifts.is_wrong & ~(was_faulty & (values == previous))
            causes[is_wrong & is_present] = Cause.WRONG_SCALE
            is_masked = is_masked | (is_wrong & ((values > 0) | shifts.is_drop))
            is_ignored = np.where(is_wrong, shifts.is_drop | is_code, is_ignored)
        trusted = select_values(~is_ignored, values)
        if is_empty is not None:
            trusted[is_empty], causes[is_empty] = 0, Cause.PLANNED
            is_present |= is_empty
            causes[(values == 0) & (causes == Cause.NONE)] = Cause.PLANNED
        if is_planned is not None:  # traffic ends a run of zeros, but declared zeros prove nothing
            sent = self._targets.read_rows(range(start, stop))
            np.copyto(trusted, sent, where=is_planned[RECENT_ROWS:] & (sent > 0))
        if self._tolerances.is_count:
            due_counts = np.minimum(typical, previous)
        elif flows := self._readings.get("flow"):
            due_counts = estimate_due_counts(flows, rows, self._rows_per_day, was_faulty)
        else:
            due_counts = np.zeros_like(values)
        is_stopped, zero_evidence = cache.call(
            rules.sum_zero_evidence, trusted, due_counts, hours, shares, state.zero_evidence
        )
        closed_rows, stop_times = self._empty_state.closed_rows, state.stop_times
        is_failed = is_stopped
        if is_stopped.any():
            times = rows[:, None] * self._grid.interval_s
            was_stopped = np.vstack([state.zero_evidence >= STOPPED_EVIDENCE, is_stopped[:-1]])
            onset_times = (is_stopped & ~was_stopped) * times
            np.maximum(onset_times[0], stop_times, out=onset_times[0])
            all_stop_times = accumulate_rows(np.maximum, onset_times)
            stop_times = all_stop_times[-1].copy()
            is_low = trusted < np.minimum(state.reference.low[hours] * shares, typical) / 2
            is_reduced = ~is_stopped & (trusted > 0) & is_low
            if is_planned is not None:
                is_reduced |= is_planned[RECENT_ROWS:] & ~is_stopped
            is_flowing = (filled[1:] > 0) & ~(is_stopped | is_reduced | is_stuck)
            is_blocked = cache.call(self._find_blocked_loops, span, state.reference)
            is_recent = times - all_stop_times <= max(MAX_STOP_LAG_S, self._grid.interval_s)
            traffic = Traffic(
                is_stopped,
                all_stop_times,
                is_reduced,
                is_flowing,
                is_stuck | (is_excess & was_faulty),
                is_blocked,
                is_recent,
                has_few_vehicles=(trusted > 0) & is_low & self._tolerances.is_count,
                was_closed=np.zeros_like(is_stopped),
            )
            is_closed, is_expired, closed_times = cache.call(
                self._find_closures, rows, traffic, faults.closed_times
            )
            faults = faults._replace(closed_times=closed_times)
            if is_closed.any():
                high_counts = self._count_high_readings(start, causes * is_present, all_stop_times)
                is_traffic = high_counts >= MIN_TRAFFIC_READINGS
                if is_traffic.any():
                    zero_rates = state.reference.zero_rate[hours]
                    is_traffic &= ~find_frequent_zeros(
                        self._targets, start, zero_rates, self._rows_per_day // HOURS
                    )
                is_closed = is_closed & ~is_traffic
            if is_planned is not None:  # a declared closure replaces a detected one while it lasts
                is_closed = is_closed & ~is_planned[RECENT_ROWS:]
            causes[is_stopped & (trusted == 0)] = Cause.DEAD
            causes[is_closed & ~(is_masked | is_expired)] = Cause.CLOSED
            is_failed = is_stopped & (is_expired | ~is_closed)
            if is_event is not None:  # it explains only a stop that is not older than itself
                is_explained = is_event & is_stopped & (is_recent | ~was_faulty)
                causes[is_explained & (causes == Cause.DEAD)] = Cause.PLANNED
                is_failed &= ~is_explained
            closed_rows = np.where(
                is_closed.all(axis=0),
                np.minimum(state.closed_rows, start),
                stop - is_closed[::-1].argmin(axis=0),
            )
            closed_rows[~is_closed[-1]] = NO_ROW
        causes[is_initial & (values == 0)] = Cause.DEAD
        if is_event is not None:
            causes[is_event & (causes < FIRST_SUSPECT)] = Cause.PLANNED
        if shifts.is_shifted.any():
            causes[shifts.is_shifted & (causes == Cause.NONE)] = Cause.SHIFTED
        causes *= is_present
        if is_planned is not None:
            causes[is_planned[RECENT_ROWS:]] = Cause.PLANNED
        self.causes.write_rows(range(start, stop), causes)
        is_usable = is_present & (causes < FIRST_SUSPECT)
        is_proven = (causes == Cause.STUCK) | (causes == Cause.DEAD)
        # A new excess may be the start of a wrong unit of the whole site.
        is_proven |= (causes == Cause.EXCESS) & (state.reference.was_excessive | is_rate)
        is_faulty = extend_faults(
            is_proven, is_stuck | is_failed | is_excess | is_rate, faults.is_faulty
        )
        return np.array([is_faulty[:-1], is_speed_stuck[:-1]]), ScreeningState(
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
            usable_totals=state.usable_totals + (zero_missing(values) * is_usable).sum(axis=0),
            envelope=state.envelope,
            faults=faults._replace(is_faulty=is_faulty[-1].copy()),
            learned_factors=state.learned_factors,
            doubts=state.doubts,
        )

    def _find_blocked_loops(self, rows: range, reference: Reference) -> Booleans:
        if occupancies := self._readings.get("occupancy"):
            limit = BLOCKED_OCCUPANCY * self.get_full_occupancy(reference)
            return occupancies.read_floats(rows) >= limit
        return np.zeros((len(rows), self._width), np.bool_)

    def _find_closures(
        self, rows: Integers, traffic: Traffic, closed_times: Integers
    ) -> tuple[Booleans, Booleans, Integers]:
        """Return the closed detectors, the stops that have expired, and closed_times after rows.

        A stop expires after UNDECIDED_ZEROS_S without a closure. It is then the detector's failure,
        which neither gives nor gets a vote. Both results depend on earlier rows of each other.
        """
        times, is_stopped = rows[:, None] * self._grid.interval_s, traffic.is_stopped

        def classify_stops(previous_times: Integers) -> Booleans:
            is_expired = times - np.maximum(traffic.stop_times, previous_times) >= UNDECIDED_ZEROS_S
            return np.array([is_expired, previous_times >= traffic.stop_times]) & is_stopped

        assumed = classify_stops(closed_times)
        if np.array_equal(assumed[0], is_stopped):
            return np.zeros_like(is_stopped), is_stopped, closed_times
        gap_rows = MAX_GAP_S // self._grid.interval_s + 1
        is_present = self._targets.read_rows(range(rows[0] - gap_rows, rows[-1] + 1)) >= 0
        counts = sum_runs(is_present, np.False_)
        is_flowing = (
            traffic.is_flowing & ~traffic.is_stuck & (counts[gap_rows:] > counts[:-gap_rows])
        )
        while True:
            is_expired, was_closed = assumed
            current = traffic._replace(
                is_stopped=is_stopped & ~is_expired,
                is_flowing=is_flowing,
                is_stuck=traffic.is_stuck | is_expired,
                is_recent=traffic.is_recent | was_closed,
                was_closed=was_closed,
            )
            is_closed = find_closures(current, self.nearby)
            all_times = np.concatenate(
                [closed_times[None], (is_closed & current.is_stopped) * times]
            )
            all_times = accumulate_rows(np.maximum, all_times)
            if np.array_equal(found := classify_stops(all_times[:-1]), assumed):
                return is_closed, is_expired, all_times[-1].copy()
            assumed = found

    def _find_speed_faults(
        self, rows: range, was_faulty: Booleans, state: ScreeningState, cache: PassCache
    ) -> tuple[Booleans, Faults]:
        """Write speed_causes without those of shifts, and return find_stuck_speeds."""
        if not self._has_speeds():
            return np.zeros((1 + len(rows), self._width), np.bool_), state.faults
        assert state.reference is not None
        readings, free_speeds = self._readings, state.reference.free_speed
        interval_s, is_faulty = self._grid.interval_s, was_faulty[0] | was_faulty[1]
        causes = find_speed_faults(
            readings, self._target, rows, free_speeds, self.nearby, is_faulty, interval_s, cache
        )
        is_stuck, faults = cache.call(
            find_stuck_speeds,
            readings,
            rows,
            causes == Cause.STUCK,
            free_speeds,
            self.get_full_occupancy(state.reference),
            state.faults,
            interval_s,
        )
        if is_stuck.any():
            is_sent = readings["speed"].read_floats(rows) >= 0
            causes[is_stuck[1:] & is_sent & (causes == Cause.NONE)] = Cause.STUCK
        self.speed_causes.write_rows(rows, causes)
        return is_stuck, faults

    def _find_queues(self, rows: range, reference: Reference) -> tuple[Booleans, Booleans]:
        """Return find_queues of rows. Call it after _find_shifts, which screens the speeds."""
        speeds = np.full((len(rows), self._width), np.nan, np.float32)
        if self._has_speeds():
            is_usable = self.speed_causes.read_rows(rows) < FIRST_SUSPECT
            np.copyto(speeds, self._readings["speed"].read_rows(rows), where=is_usable)
        return find_queues(
            self._targets,
            speeds,
            rows,
            reference,
            self.get_full_occupancy(reference),
            self.nearby,
            self._grid.interval_s,
        )

    def _count_high_readings(self, start: int, causes: Causes, stop_times: Integers) -> Integers:
        """Return [row, D]: the spikes and excesses between zeros, in the hour up to each row.

        Those follow a zero or stop_times [row, D], and are no error codes.
        """
        hour_rows, stop = self._rows_per_day // HOURS, start + len(causes)
        causes = np.vstack([self.causes.read_rows(range(start - hour_rows, start)), causes])
        values = self._targets.read_rows(range(start - hour_rows - 1, stop))
        is_high = (causes == Cause.SPIKE) | (causes == Cause.EXCESS)
        is_high &= (values[1:] > 0) & ~np.isin(values[1:], ERROR_CODES)
        totals, after_zeros = (
            sum_runs(is_high, np.False_),
            sum_runs(is_high & (values[:-1] == 0), np.False_),
        )
        stop_indices = stop_times // self._grid.interval_s - (start - hour_rows)
        indices = np.arange(stop - start)[:, None]
        first_indices = stop_indices.clip(indices, indices + hour_rows)
        counts = totals[hour_rows:] - np.take_along_axis(totals, first_indices, axis=0)
        return np.asarray(np.maximum(counts, after_zeros[hour_rows:] - after_zeros[:-hour_rows]))

    def _find_shifts(
        self, batch: _Batch, was_faulty: Booleans, state: ScreeningState, cache: PassCache
    ) -> tuple[ShiftMasks, LevelState, LevelState]:
        """Return the target's shifts, and the levels after rows. Adds to speed_causes."""
        assert state.reference is not None
        rows, values, typical, is_event = batch.rows, batch.values, batch.typical, batch.is_event
        start, is_declared = rows.start, [False] * len(rows)
        if is_event is not None:
            is_declared = (is_event.mean(axis=1) >= MIN_DECLARED_SHARE).tolist()
        is_confirmed = any(
            period.kind == "confirmed_level" and period.first_row <= start
            for period in self.periods
        )
        self._target_shifts.learned_factors = state.learned_factors
        reference, speed_level = state.reference, state.speed_level
        assert self._rules is not None
        hours = np.arange(start, rows.stop) % self._rows_per_day * HOURS // self._rows_per_day
        if self._target == "occupancy":
            values, typical = cache.call(self._read_targets, reference, rows)
        inputs = ShiftInputs(
            rows,
            select_values(~was_faulty[0], values),
            typical,
            partial(self._read_targets, reference),
            cache.call(LevelMeter, typical, self._tolerances.is_count),
            was_faulty[0],
            state.last_values,
            self._rules.highest,
            self._rules.is_site_supported[hours],
            is_declared,
            is_confirmed,
        )
        if self._has_speeds():
            speeds, free_speeds = cache.call(self._read_free_speeds, reference, rows)
            is_faulty = was_faulty[0] | was_faulty[1]
            speed_inputs = inputs._replace(
                values=select_values(~is_faulty, speeds),
                meter=cache.call(_create_speed_meter, free_speeds),
                is_faulty=is_faulty,
                typical=free_speeds,
                read_rows=partial(self._read_free_speeds, reference),
                highest=reference.free_speed[0],
                is_supported=np.ones(len(rows), np.bool_),
            )
            shifts, speed_level = self._speed_shifts.find_shifts(speed_inputs, speed_level)
            if shifts.is_shifted.any() or shifts.is_wrong.any():
                causes = self.speed_causes.read_rows(rows)
                causes[shifts.is_shifted & (causes == Cause.NONE)] = Cause.SHIFTED
                np.copyto(causes, Cause.WRONG_SCALE, where=shifts.is_wrong)
                self.speed_causes.write_rows(rows, causes)
        shifts, level = self._target_shifts.find_shifts(inputs, state.level)
        return shifts, level, speed_level

    def _read_targets(self, reference: Reference, span: range) -> tuple[Floats, Floats]:
        """Return the readings outside declared closures, and the typical values."""
        rows, values = np.arange(span.start, span.stop), self._targets.read_rows(span)
        values[mark_periods(self.periods, "closure", rows, self._width)] = np.nan
        if self._target == "speed":
            values[find_empty_intervals(self._readings, span)] = np.nan
        hours = self._convert_to_hours(rows)
        typical = interpolate_typical(reference, hours, self._tolerances.is_count)
        if self._target != "occupancy":
            return values, typical
        earlier = self._targets.read_rows(
            range(span.start - self._rows_per_day // HOURS, span.start)
        )
        return replace_routine_zeros(values, earlier, typical, reference, hours.astype(np.int64))

    def _read_free_speeds(self, reference: Reference, rows: range) -> tuple[Floats, Floats]:
        """Return the speeds beside another target, and the free-flow speeds."""
        speeds = self._readings["speed"].read_floats(rows)
        return speeds, reference.free_speed.repeat(len(rows), axis=0)

    def _convert_to_hours(self, rows: Integers) -> Floats:
        """Return the fractional hour of the day at the middle of the period that each row shows."""
        hours = (rows % self._rows_per_day + 0.5) * (HOURS / self._rows_per_day)
        if self._rules and (period := self._rules.source_hours):
            return (hours // period + 0.5) * period
        return hours


def _scale_typical(typical: Floats, factors: Floats) -> tuple[Floats, Floats]:
    """Return the typical values at the site's level, and their shares of `typical` up to 1."""
    return typical * factors, np.minimum(factors, np.ones_like(typical))


def _create_speed_meter(free_speeds: Floats) -> LevelMeter:
    return LevelMeter(free_speeds, TOLERANCES["speed"].is_count)


def _confirm_columns(before: LevelState, after: LevelState, is_confirmed: Booleans) -> LevelState:
    """Take the detectors of is_confirmed [D] out of a shift that is in force after their row."""
    if after.shift is None:
        return before
    columns = tuple(sorted({*after.shift.confirmed_columns, *is_confirmed.nonzero()[0].tolist()}))
    inner = after.shift.confirmed_state
    if inner and not is_confirmed[list(after.shift.confirmed_columns)].all():
        inner = _confirm_columns(inner, inner, is_confirmed)
    else:
        inner = None
    return after._replace(
        shift=after.shift._replace(confirmed_columns=columns, confirmed_state=inner)
    )
