"""Finds a shift: all detectors of a site step by one factor within minutes.

A step of the site's level starts a shift. It is traffic unless there is evidence of a fault:

- the counts have become multiples of a unit factor;
- nearly every detector reads next to nothing;
- it is a rise as large as a unit factor, and no other quantity or declared event explains it.

A minority of the detectors starts a shift only with the first kind. The last kind needs a reference
that supports it, because masked readings are not learned, and so could never correct the reference.
"""

import math
from bisect import bisect_left
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import numpy as np

from splitcast.compiler.row_loops import (
    fill_forward,
    sum_runs,
)
from splitcast.history.ring import NO_ROW, Ring
from splitcast.history.screening.evidence import (
    Factors,
    find_rescaling,
    has_whole_values,
    is_explained_by_others,
    is_speed_rescaled,
    refutes_rescaling,
)
from splitcast.history.screening.levels import (
    LevelMeter,
    Levels,
    is_refuted_by_small_counts,
    measure_levels,
)
from splitcast.history.screening.reference import TOLERANCES
from splitcast.schema.arrays import Booleans, Floats, compute_quantiles, count_columns
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S

MIN_DETECTORS = 3
MIN_NETWORK_DETECTORS = 12  # fewer may all lie on one road that is closed or jammed
DEAD_LEVEL = math.log(0.04)  # a lower level is that of a dead feed or a closed road
MIN_BASELINE = -0.6  # times the unit step; a rise from a lower level may be a return to normal
MIN_RISE = 0.75  # times the step, above the typical level
STEP_S = 600  # time constant of the level that a step is measured from
MAX_GAP_S = HOUR_S
EXAMINED_ROWS = 8  # at the start of a shift, for evidence
BRIEF_S = 12 * HOUR_S
ACCEPTANCE_S = DAY_S  # after which a shift smaller than a unit factor is the new level
MAX_READING_AGE_S = 900  # for which a detector's newest reading stands in for a missing one
MAX_UNMEASURED_S = 3 * DAY_S  # a shift ends after readings that have no level for so long
MAX_USUAL_DEVIATION, MIN_USUAL_SHARE = 0.12, 0.8  # from the typical speed; of the detectors
FAST_QUANTILE = 0.9  # of the detectors' speeds, which few jams reach
FREE_FLOW_S, MAX_FREE_FLOW_DEVIATION = 1800, 0.2  # of that quantile from the highest usual speeds
# A step of EXTREME_STEP is a fault even without a supporting reference. So is one of EXTREME_RISE
# that ends a unit factor above all known levels.
EXTREME_STEP, EXTREME_RISE = math.log(20), math.log(8)


class Shift(NamedTuple):
    first_row: int
    baseline: float  # the level before it
    head_start: float = 0.0  # how far the level before it was above the baseline
    row_count: int = 0
    level_total: float = 0.0
    is_unit_sized: bool = False  # as large as a wrong unit would make it
    is_rescaled: bool = False
    explanation_votes: int = 0  # examined rows that the other quantities explain, minus the rest
    is_wrong: bool = False
    is_supported: bool = True  # the reference suffices to call a rise impossible
    had_whole_counts: bool = True  # before it
    reading_row: int = 0  # the last row with a reading
    quorum_row: int = 0  # the last row with the readings of most detectors
    confirmed_columns: tuple[int, ...] = ()  # which have left the shift by a confirmed_level
    confirmed_state: "LevelState | None" = None  # of those columns, which may shift again

    @property
    def is_explained(self) -> bool:
        return self.explanation_votes > 0

    @property
    def is_wrong_unit(self) -> bool:
        """Whether even the rows before the verdict are wrong, unlike those before a dead feed."""
        return self.is_wrong and (self.is_rescaled or self.get_offset() > 0)

    def mark_columns(self, width: int) -> Booleans:
        """Return [width]: the detectors that it applies to."""
        is_shifted = np.ones(width, np.bool_)
        is_shifted[list(self.confirmed_columns)] = False
        return is_shifted

    def get_offset(self) -> float:
        """Return the mean level above the baseline."""
        return self.level_total / self.row_count - self.baseline


class LevelState(NamedTuple):
    row: int = 0  # of the last level
    level: float = math.nan
    recent_level: float = math.nan  # averaged over STEP_S
    recent_volume: float = 0.0
    has_reference: bool = False
    shift: Shift | None = None
    visible_row: int = NO_ROW  # the first row of an ongoing or accepted shift

    def list_shifts(self, width: int) -> list[Shift]:
        """Return the shift, then those of its confirmed columns, each limited to its own ones."""
        if self.shift is None:
            return []
        inner = self.shift.confirmed_state
        others = self.shift.mark_columns(width).nonzero()[0].tolist()
        return [self.shift] + [
            item._replace(confirmed_columns=(*item.confirmed_columns, *others))
            for item in (inner.list_shifts(width) if inner else [])
        ]


class ShiftInputs(NamedTuple):
    """Consecutive rows of one quantity, and what is known about them."""

    rows: range
    values: Floats  # [row, D] NaN where is_faulty
    typical: Floats  # [row, D]
    read_rows: Callable[[range], tuple[Floats, Floats]]  # returns those two for earlier rows
    meter: LevelMeter | None  # with `typical`, if the rows may be measured again
    is_faulty: Booleans  # [row, D] such a detector counts as silent, also in the earlier rows
    last_values: Floats  # [D] before rows, however old
    highest: Floats  # [D] the highest usual value of any hour
    is_supported: Booleans  # [row] by enough earlier days, at most detectors
    is_declared: list[bool]  # [row]
    is_confirmed: bool  # an operator has vouched for the site's readings

    def get_faulty_columns(self, row: int) -> Booleans:
        return np.asarray(self.is_faulty[row - self.rows.start])


class ShiftMasks(NamedTuple):
    """Each is [row, 1], or [row, D] if some detectors are confirmed."""

    is_shifted: Booleans  # and followed
    is_wrong: Booleans
    is_drop: Booleans
    factors: Floats  # of the typical values, that the site's traffic is at


class _Sample(NamedTuple):
    """One row of Levels."""

    inputs: ShiftInputs
    row: int
    level: float
    upper_level: float
    detector_count: int
    volume: float
    noise_step: float
    has_reference: bool
    is_majority: bool

    @property
    def row_index(self) -> int:
        return self.row - self.inputs.rows.start

    @property
    def has_quorum(self) -> bool:
        return self.is_majority and self.detector_count >= MIN_DETECTORS

    def measure_excess(self, fraction: float = 0.5) -> float:
        """Return a quantile's level relative to the highest usual values, or NaN without those."""
        highest = self.inputs.highest
        ratios = self.inputs.values[self.row_index] / np.where(highest > 0, highest, np.nan)
        ratio = compute_quantiles(ratios[:, None], (fraction,))[0].item()
        return -math.inf if ratio == 0 else math.log(ratio)


class ShiftFinder:
    """Tracks the site's level of one quantity, and starts, classifies and ends its shifts.

    Levels and steps are logarithms. Each pair of step limits is (down, up).
    """

    def __init__(self, quantity: Quantity, readings: Mapping[Quantity, Ring], interval_s: int):
        self.learned_factors: Factors = ()  # those of the ScreeningState, for find_shifts
        self._quantity, self._readings, self._interval_s = quantity, readings, interval_s
        tolerances = TOLERANCES[quantity]
        self._is_count = tolerances.is_count
        self._steps = math.log(tolerances.shift_down), math.log(tolerances.shift_up)
        self._unit_steps = math.log(tolerances.unit_down), math.log(tolerances.unit_up)

    def find_shifts(self, inputs: ShiftInputs, state: LevelState) -> tuple[ShiftMasks, LevelState]:
        """Return the classification of the rows, and the state after the last one."""
        columns = list(state.shift.confirmed_columns) if state.shift else []
        shape = inputs.values.shape if columns else (len(inputs.rows), 1)
        masks, index = np.zeros((3, *shape), np.bool_), 0
        shifts = ShiftMasks(masks[0], masks[1], masks[2], np.ones(shape, np.float32))
        if columns:
            assert state.shift is not None
            is_shifted = state.shift.mark_columns(shape[1])
            inner = state.shift.confirmed_state or LevelState()
            outer_inputs = _select_inputs(inputs, len(inputs.rows), is_shifted)
            index, state = self._classify_rows(outer_inputs, 0, state, shifts)
            inner_shifts, inner = self.find_shifts(
                _select_inputs(inputs, index, ~is_shifted), inner
            )
            for array, inner_array in zip(shifts, inner_shifts, strict=True):
                np.copyto(array[:index], inner_array, where=~is_shifted)
            if state.shift and state.shift.confirmed_columns:
                state = state._replace(shift=state.shift._replace(confirmed_state=inner))
            elif inner.shift:
                state = inner
        if index < len(inputs.rows):
            _, state = self._classify_rows(inputs, index, state, shifts)
        return shifts, state

    def _classify_rows(
        self, inputs: ShiftInputs, index: int, state: LevelState, shifts: ShiftMasks
    ) -> tuple[int, LevelState]:
        """Write shifts from index on, until a shift with confirmed columns ends.

        Return the next index and the state before it.
        """
        samples, row_count = self._measure_levels(inputs), len(inputs.rows)
        levels, upper_levels, counts, volumes, _, has_reference, is_majority = samples
        reading_counts = count_columns(inputs.values >= 0)
        is_sample = counts >= np.minimum(np.maximum(reading_counts, 1), MIN_DETECTORS)
        is_lower = is_majority & (counts >= MIN_DETECTORS) & has_reference
        is_lower &= upper_levels > DEAD_LEVEL
        factors = np.exp(np.minimum(upper_levels, 0), where=is_lower, out=np.ones(row_count))
        shifts.factors[index:] = factors[index:, None]
        # No shift can start at a normal level, which nearly every row has.
        is_normal = is_sample & has_reference & (levels > -self._steps[0])
        is_normal &= levels < MIN_RISE * self._steps[1]
        unusual_indices = [*(~is_normal).nonzero()[0].tolist(), row_count]
        is_partial = bool(state.shift and state.shift.confirmed_columns)
        while index < row_count:
            row, stop = inputs.rows[index], unusual_indices[bisect_left(unusual_indices, index)]
            if index < stop and state.row == row - 1 and state.has_reference and not state.shift:
                state = self._skip_rows(state, levels[index:stop], volumes[index:stop])
                index = stop
                continue
            if is_sample[index]:
                fields: list[Any] = [column.item(index) for column in samples]
                state = self._observe_sample(state, _Sample(inputs, row, *fields))
            elif self._has_ended_without_level(state, inputs, row):
                state = LevelState()
            if shift := state.shift:
                if reading_counts[index]:
                    state = state._replace(shift=shift._replace(reading_row=row))
                shifts.is_shifted[index] = not shift.is_wrong
                shifts.is_wrong[index] = shift.is_wrong
                shifts.is_drop[index] = shift.get_offset() < 0
                has_factor = state.has_reference and not shift.is_wrong
                shifts.factors[index] = math.exp(state.recent_level) if has_factor else 1
            index += 1
            if is_partial and not (shift and shift.confirmed_columns):
                break
        return index, state

    def _measure_levels(self, inputs: ShiftInputs) -> Levels:
        """Complete a row that lacks most detectors with their newest readings.

        A detector that has none within MAX_GAP_S is not late but silent, and does not count.
        """
        rows, values, typical = inputs.rows, inputs.values, inputs.typical
        samples = (inputs.meter or LevelMeter(typical, self._is_count)).measure_values(values)
        is_partial = ~samples.is_majority & (samples.detector_counts > 0)
        if not is_partial.any():
            return samples
        for index in (is_partial & (np.abs(samples.levels) > self._steps[1])).nonzero()[0].tolist():
            is_partial[index] = not self._is_rescaled(
                inputs, rows[index], samples.levels.item(index)
            )
        age_limit = -(-MAX_READING_AGE_S // self._interval_s)
        gap_rows = MAX_GAP_S // self._interval_s + 1
        earlier_values, earlier_typical = inputs.read_rows(range(rows.start - gap_rows, rows.stop))
        totals = sum_runs(earlier_values >= 0, np.False_)
        is_silent = is_partial[:, None] & (
            (totals[gap_rows:] == totals[:-gap_rows]) | inputs.is_faulty
        )
        values, typical = values.copy(), np.where(is_silent, np.float32(np.nan), typical)
        is_late = totals[gap_rows - 1 : -1] > totals[gap_rows - 1 - age_limit : -1 - age_limit]
        indices, columns = np.nonzero(is_late & is_partial[:, None] & np.isnan(values) & ~is_silent)
        # [late cell, age] The rows before each, newest first.
        sources = indices[:, None] + (gap_rows - 1 - np.arange(age_limit))
        ages = (earlier_values[sources, columns[:, None]] >= 0).argmax(axis=1)
        values[indices, columns] = earlier_values[sources[:, 0] - ages, columns]
        typical[indices, columns] = earlier_typical[sources[:, 0] - ages, columns]
        return measure_levels(values, typical, self._is_count)

    def _skip_rows(self, state: LevelState, levels: Floats, volumes: Floats) -> LevelState:
        """Return what _observe_sample would after consecutive rows at a normal level."""
        recent_level, recent_volume = state.recent_level, state.recent_volume
        decay = math.exp(-self._interval_s / STEP_S)
        for level, volume in zip(levels.tolist(), volumes.tolist(), strict=True):
            recent_level = level + (recent_level - level) * decay
            recent_volume = volume + (recent_volume - volume) * decay
        row = state.row + len(levels)
        return LevelState(
            row, levels.item(-1), recent_level, recent_volume, True, None, state.visible_row
        )

    def _observe_sample(self, state: LevelState, sample: _Sample) -> LevelState:
        shift, visible_row = state.shift, state.visible_row
        elapsed_s = (sample.row - state.row) * self._interval_s
        is_comparable = elapsed_s <= MAX_GAP_S and sample.has_reference == state.has_reference
        if shift and not (shift.is_wrong or sample.has_quorum):
            # The missing detectors may only be late, so the sample changes nothing.
            if (sample.row - shift.quorum_row) * self._interval_s <= MAX_GAP_S:
                return state
        elif (
            shift
            and shift.is_rescaled
            and sample.has_reference != state.has_reference
            and self._is_rescaled(sample.inputs, sample.row, offset := shift.get_offset())
        ):
            # The proof needs no reference, but the level is now measured from another one.
            total = sample.level * shift.row_count
            shift = shift._replace(baseline=sample.level - offset, level_total=total)
            state = state._replace(level=sample.level, has_reference=sample.has_reference)
        if shift is not None:
            age_s = (sample.row - shift.first_row) * self._interval_s
            is_further_step = sample.level > state.recent_level + self._unit_steps[1]
            is_further_step &= shift.get_offset() > 0 and not shift.is_wrong
            if is_further_step or self._has_ended(state, shift, sample):
                if shift.get_offset() < 0 < sample.level - shift.baseline:
                    # A return to the level before a drop is no rise.
                    state = state._replace(recent_level=shift.baseline + shift.head_start)
                # Without a reference, the step back would look like another shift.
                shift, visible_row = None, NO_ROW
                is_comparable &= sample.has_reference
            elif age_s >= ACCEPTANCE_S and not (shift.is_unit_sized or shift.is_wrong):
                is_deep = shift.get_offset() < -self._unit_steps[0]  # after a further drop
                shift = shift._replace(is_unit_sized=True) if is_deep else None
        if shift is None:
            shift = self._find_new_shift(state, is_comparable, sample)
        else:
            shift = self._extend_shift(shift, sample)
        if shift is not None:
            visible_row = shift.first_row
        recent_level, recent_volume = sample.level, sample.volume
        is_same_shift = (shift and shift.first_row) == (state.shift and state.shift.first_row)
        if is_comparable and is_same_shift and sample.has_reference:
            decay = math.exp(-elapsed_s / STEP_S)
            recent_level += (state.recent_level - recent_level) * decay
            recent_volume += (state.recent_volume - recent_volume) * decay
        return LevelState(
            sample.row,
            sample.level,
            recent_level,
            recent_volume,
            sample.has_reference,
            shift,
            visible_row,
        )

    def _find_new_shift(
        self, state: LevelState, is_comparable: bool, sample: _Sample
    ) -> Shift | None:
        """Return the classified shift that starts with sample, if enough detectors show it."""
        inputs, index = sample.inputs, sample.row_index
        needs_proof = not sample.has_reference and (inputs.is_confirmed or not is_comparable)
        is_comparable |= not (sample.has_reference or state.has_reference)
        if (shift := self._start_shift(state if is_comparable else None, sample)) is None:
            return None
        is_supported = sample.has_reference and inputs.is_supported.item(index)
        if self._quantity == "speed" and sample.level > shift.baseline:
            # A rise up to the free-flow speed is the end of a jam.
            if is_supported:
                is_supported = sample.measure_excess() >= MIN_RISE * self._steps[1]
            else:
                speeds = self._readings["speed"]
                is_supported = is_speed_rescaled(speeds, sample.row, self._interval_s)
            if not is_supported:
                return None
        had_whole_counts = self._is_count and self._had_whole_counts(sample)
        shift = shift._replace(is_supported=is_supported, had_whole_counts=had_whole_counts)
        shift = self._extend_shift(shift, sample)
        if shift.is_rescaled:
            return shift
        if needs_proof and not is_supported:
            return None
        if not sample.is_majority or sample.detector_count < MIN_DETECTORS - shift.is_wrong:
            return None
        is_refuted = self._is_count and is_refuted_by_small_counts(
            inputs.values[index], inputs.typical[index], sample.level
        )
        return None if is_refuted else shift

    def _start_shift(self, state: LevelState | None, sample: _Sample) -> Shift | None:
        """Return an unclassified shift if sample steps away from state (None after a gap)."""
        level, (down, up), unit_up = sample.level, self._steps, self._unit_steps[1]
        if not sample.has_reference:
            if state is None:
                return None
            (down, up), before, baseline = self._unit_steps, state.level, state.level
        elif state is None:  # the day may be a holiday
            down, up, before, baseline = self._unit_steps[0], unit_up, 0.0, 0.0
        else:
            # Readings that only fail to follow the typical values have not stepped.
            before, trend = state.recent_level, sample.volume - state.recent_volume
            down, up = max(down, down / 2 + trend), min(max(up, up / 2 - trend), unit_up)
            baseline = min(max(before, MIN_BASELINE * unit_up), 0) if before > -2 * unit_up else 0.0
        down, up = max(down, sample.noise_step), max(up, sample.noise_step)
        is_high = level >= MIN_RISE * self._steps[1] or not sample.has_reference
        is_rise = is_high and level > max(before, baseline) + up
        is_drop = (
            level < min(before, baseline) - down
            and sample.upper_level < before - down / 2
            and (
                sample.detector_count >= MIN_NETWORK_DETECTORS
                or (self._is_count and level > baseline + DEAD_LEVEL)
            )
        )
        if is_rise or is_drop:
            return Shift(sample.row, baseline, max(before - baseline, 0))
        # Noise hides the step of a few vehicles, but not their common factor.
        is_high &= sample.has_reference and level > baseline + self._steps[1]
        is_low = sample.has_reference and level < baseline - self._steps[0]
        is_rescaled = (is_high or is_low) and self._is_rescaled(
            sample.inputs, sample.row, level - baseline
        )
        if is_rescaled and (is_high or self._had_whole_counts(sample)):
            return Shift(sample.row, baseline, is_rescaled=True)
        return None

    def _extend_shift(self, shift: Shift, sample: _Sample) -> Shift:
        """Return shift with sample added, and classified again."""
        first_row, baseline, head_start, row_count, level_total, _, is_rescaled, votes, *_ = shift
        if sample.has_reference and row_count * self._interval_s >= BRIEF_S:
            baseline = 0.0  # a long shift is measured from the typical level
        row_count, level_total = row_count + 1, level_total + sample.level
        offset, mean_offset = sample.level - baseline, level_total / row_count - baseline
        unit_step = self._unit_steps[mean_offset > 0]
        prior_offset = head_start * (mean_offset > 0)
        min_size = (0.85 if mean_offset > 0 else 0.95) * unit_step
        is_unit_sized = shift.is_unit_sized and abs(mean_offset) >= min_size
        if (sample.row - first_row) * self._interval_s <= STEP_S:
            is_unit_sized |= abs(offset) - prior_offset >= unit_step
        elif row_count <= 3 and abs(shift.get_offset()) > 0.8 * unit_step:  # it fell short by noise
            is_unit_sized |= abs(mean_offset) - prior_offset >= unit_step
        if row_count <= EXAMINED_ROWS and not is_rescaled:
            is_rescaled = self._is_rescaled(sample.inputs, sample.row, offset)
            is_rescaled &= offset > 0 or shift.had_whole_counts
            is_explained = is_explained_by_others(
                self._readings,
                self._quantity,
                sample.row,
                self._find_prior_rows(first_row),
                offset,
                sample.inputs.get_faulty_columns(sample.row),
            )
            votes += 1 if is_explained else -1
        is_supported = shift.is_supported
        if offset > 0:
            if not is_supported and offset >= EXTREME_RISE:
                is_supported = row_count == 1 and offset >= EXTREME_STEP
                is_supported |= not sample.measure_excess() < unit_step  # NaN without a reference
            is_impossible = is_unit_sized and votes <= 0 and is_supported
        else:
            is_impossible = sample.upper_level - baseline < DEAD_LEVEL
            is_impossible &= mean_offset < 0.85 * DEAD_LEVEL
            is_impossible &= sample.detector_count >= MIN_NETWORK_DETECTORS
        if self._quantity == "speed" and shift.is_wrong and mean_offset > 0:
            is_impossible = votes <= 0  # even while a jam lowers the level
        if shift.is_wrong and not sample.has_quorum:
            is_impossible = True
        is_declared = sample.inputs.is_declared[sample.row_index]
        is_wrong = is_rescaled or (is_impossible and not is_declared)
        return Shift(
            first_row,
            baseline,
            head_start,
            row_count,
            level_total,
            is_unit_sized,
            is_rescaled,
            votes,
            is_wrong,
            is_supported,
            shift.had_whole_counts,
            sample.row,
            sample.row if sample.has_quorum else shift.quorum_row,
            shift.confirmed_columns,
        )

    def _has_ended(self, state: LevelState, shift: Shift, sample: _Sample) -> bool:
        """A shift ends with a step back, or if its mean no longer proves it.

        A brief or followed one also ends at a normal level. A long wrong one does not, as that may
        be a quiet holiday.
        """
        size, is_rise = abs(shift.get_offset()), shift.get_offset() > 0
        sign, step = 2 * is_rise - 1, self._steps[is_rise]
        offset = sign * (sample.level - shift.baseline)
        step_back = sign * (state.level - sample.level)
        if sample.has_reference != state.has_reference:
            return True
        if not shift.is_wrong:
            is_back = step_back > max(0.6 * size, sample.noise_step) and offset < 1.25 * step
            recent_offset = sign * (state.recent_level - shift.baseline)
            highest_offset = min(offset + sample.noise_step / 4, max(offset, recent_offset))
            is_normal = highest_offset < step / 2
            if is_normal and shift.is_unit_sized and not is_rise:
                # A festival's night can reach its typical level within a lasting drop.
                is_brief = (sample.row - shift.first_row) * self._interval_s < ACCEPTANCE_S
                is_normal = is_brief or not sample.measure_excess() < -self._unit_steps[0]
            return is_back or is_normal or size < 0.85 * step
        if is_rise and sample.detector_count < MIN_DETECTORS and offset < DEAD_LEVEL:
            return False  # a zero is a zero in any unit
        step = self._unit_steps[is_rise]
        if shift.row_count * self._interval_s < BRIEF_S:
            has_ended = (step_back > step / 2 and offset < 0.75 * step) or offset < step / 3
        else:
            has_ended = step_back > min(0.6 * size, step) and offset < 0.75 * step
        if is_rise and self._quantity == "speed" and sample.has_reference:
            return self._has_speed_unit_ended(state.row, sample, has_ended)
        # Totals that are divided evenly have the fractions of a smaller unit, at a normal level.
        is_proven = has_ended and shift.is_rescaled and (is_rise or offset > size / 2)
        return has_ended and not (
            is_proven and self._is_rescaled(sample.inputs, sample.row, sign * size)
        )

    def _has_speed_unit_ended(self, previous_row: int, sample: _Sample, is_lower: bool) -> bool:
        """Return whether a wrong rise of speed ends. is_lower: the site's level suggests so.

        A jam lowers that level too, but neither at most detectors at once, nor to typical speeds.
        """
        inputs, step = sample.inputs, self._unit_steps[1]
        speeds, typical = inputs.values[sample.row_index], inputs.typical[sample.row_index]
        usual_count = (np.abs(speeds - typical) < MAX_USUAL_DEVIATION * typical).sum()
        usual_share = usual_count.item() / sample.detector_count
        is_fast = sample.measure_excess(FAST_QUANTILE) > MIN_RISE * step
        if usual_share >= MIN_USUAL_SHARE or (not is_fast and self._has_lost_fast_speeds(sample)):
            return True
        if not is_lower:
            return False
        (previous,), _ = inputs.read_rows(range(previous_row, previous_row + 1))
        ratios = speeds / np.where(previous > 0, previous, np.nan)
        is_step = compute_quantiles(ratios[:, None], (0.5,))[0].item() < math.exp(-step)
        return bool(is_step and (usual_share > 0.5 or not is_fast))

    def _has_lost_fast_speeds(self, sample: _Sample) -> bool:
        """Return whether the fastest detectors have had their free-flow speeds for FREE_FLOW_S.

        In a wrong unit, that takes a jam at all of them, whose speeds are lower or vary.
        """
        row_count = max(FREE_FLOW_S // self._interval_s, 2)
        speeds, _ = sample.inputs.read_rows(range(sample.row + 1 - row_count, sample.row + 1))
        highest = np.where(sample.inputs.highest > 0, sample.inputs.highest, np.nan)
        highest[sample.inputs.get_faulty_columns(sample.row)] = np.nan
        (ratios,) = compute_quantiles((speeds / highest).T, (FAST_QUANTILE,))
        ratios = ratios[ratios > 0]
        is_free_flow = np.abs(ratios - 1) < MAX_FREE_FLOW_DEVIATION
        return bool(2 * len(ratios) > row_count and is_free_flow.all())

    def _has_ended_without_level(self, state: LevelState, inputs: ShiftInputs, row: int) -> bool:
        """Return whether a shift ends at row, whose values are too few or small for a level."""
        values = inputs.values[row - inputs.rows.start]
        if (shift := state.shift) is None or not len(values := values[values > 0]):
            return False
        offset = shift.get_offset()
        if shift.is_rescaled and refutes_rescaling(values, offset, self._interval_s):
            return True
        is_expired = (row - state.row) * self._interval_s > MAX_UNMEASURED_S
        return is_expired and not (shift.is_rescaled and self._is_rescaled(inputs, row, offset))

    def _is_rescaled(self, inputs: ShiftInputs, row: int, offset: float) -> bool:
        flows, learned = self._readings[self._quantity], self.learned_factors
        return self._is_count and find_rescaling(
            flows, row, offset, self._interval_s, learned, inputs.get_faulty_columns(row)
        )

    def _had_whole_counts(self, sample: _Sample) -> bool:
        """Return whether the counts before a step at sample, or before a gap, were integers."""
        counts = self._readings[self._quantity].read_rows(self._find_prior_rows(sample.row))
        counts[:, sample.inputs.get_faulty_columns(sample.row)] = np.nan
        if not (counts > 0).any():
            values = sample.inputs.values[: sample.row_index]
            counts = fill_forward(values, values >= 0, sample.inputs.last_values)[-1]
        return has_whole_values(counts)

    def _find_prior_rows(self, first_row: int) -> range:
        """Return rows that precede a step, which may have taken STEP_S."""
        count = -(-STEP_S // self._interval_s)
        return range(first_row - 2 * count, first_row - count + 1)


def _select_inputs(inputs: ShiftInputs, row_count: int, is_selected: Booleans) -> ShiftInputs:
    """Return the first row_count rows, with NaN outside the columns of is_selected [D]."""
    factors = np.where(is_selected, np.float32(1), np.float32(np.nan))

    def read_rows(rows: range) -> tuple[Floats, Floats]:
        values, typical = inputs.read_rows(rows)
        return values * factors, typical * factors

    values, typical = inputs.values[:row_count] * factors, inputs.typical[:row_count] * factors
    return inputs._replace(
        rows=inputs.rows[:row_count],
        values=values,
        typical=typical,
        read_rows=read_rows,
        meter=None,
    )
