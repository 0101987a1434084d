"""Finds a shift: all detectors of a site step by one factor within minutes.

A step of the site's level starts a shift. It is traffic unless there is evidence of a fault:

- the counts have become multiples of a unit factor;
- nearly every detector reads next to nothing;
- it is a rise as large as a unit factor, and no other quantity or declared event explains it.
"""

import math
from bisect import bisect_left
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from splitcast.history.arrays import Booleans, Floats
from splitcast.history.ring import NO_ROW, Ring
from splitcast.history.screening.evidence import find_rescaling, is_explained_by_others
from splitcast.history.screening.levels import measure_levels
from splitcast.history.screening.reference import TOLERANCES
from splitcast.history.time_grid import DAY_S, HOUR_S
from splitcast.region.manifest import Quantity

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


class Shift(NamedTuple):
    first_row: int
    baseline: float  # the level before it
    head_start: float = 0.0  # of a rise: how far the level already was above the baseline
    row_count: int = 0
    level_total: float = 0.0
    is_unit_sized: bool = False  # as large as a wrong unit would make it
    is_rescaled: bool = False
    explanation_votes: int = 0  # examined rows that the other quantities explain, minus the rest
    is_wrong: bool = False

    @property
    def is_explained(self) -> bool:
        return self.explanation_votes > 0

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


class ShiftMasks(NamedTuple):
    """Each is [row]."""

    is_shifted: Booleans  # and followed
    is_wrong: Booleans
    is_drop: Booleans
    factors: Floats  # of the typical values, that the site's traffic is at


class _Sample(NamedTuple):
    """One row of Levels."""

    row: int
    is_declared: bool
    level: float
    upper_level: float
    detector_count: int
    volume: float
    noise_step: float
    has_reference: bool


class ShiftFinder:
    """Tracks the level of one quantity. Steps are logarithms, in pairs of down and up."""

    def __init__(self, quantity: Quantity, readings: Mapping[Quantity, Ring], interval_s: int):
        self._quantity, self._readings, self._interval_s = quantity, readings, interval_s
        tolerances = TOLERANCES[quantity]
        self._is_count = tolerances.is_count
        self._steps = math.log(tolerances.shift_down), math.log(tolerances.shift_up)
        self._unit_steps = math.log(tolerances.unit_down), math.log(tolerances.unit_up)

    def find_shifts(
        self,
        values: Floats,
        typical: Floats,
        first_row: int,
        is_declared: list[bool],
        state: LevelState,
        is_confirmed: bool,
    ) -> tuple[ShiftMasks, LevelState]:
        """Return the classification of values [row, D], and the state after the last row.

        If is_confirmed, an operator has vouched for the site, so rows without a reference pass.
        """
        samples = measure_levels(values, typical, self._is_count, is_confirmed)
        levels, upper_levels, counts, volumes, _, has_reference = samples
        is_sample = counts >= MIN_DETECTORS
        is_lower = is_sample & has_reference & (upper_levels > DEAD_LEVEL)
        factors = np.exp(np.minimum(upper_levels, 0), where=is_lower, out=np.ones(len(values)))
        masks = np.zeros((3, len(values)), np.bool_)
        shifts = ShiftMasks(masks[0], masks[1], masks[2], factors.astype(np.float32))
        # No shift can start at a normal level, which nearly every row has.
        is_normal = is_sample & has_reference & (levels > -self._steps[0])
        is_normal &= levels < MIN_RISE * self._steps[1]
        unusual_indices, index = [*(~is_normal).nonzero()[0].tolist(), len(values)], 0
        while index < len(values):
            row, stop = first_row + index, unusual_indices[bisect_left(unusual_indices, index)]
            if index < stop and state.row == row - 1 and state.has_reference and not state.shift:
                state = self._skip_rows(state, levels[index:stop], volumes[index:stop])
                index = stop
                continue
            if is_sample[index]:
                fields: list[Any] = [column.item(index) for column in samples]
                state = self._observe_sample(state, _Sample(row, is_declared[index], *fields))
            if shift := state.shift:
                shifts.is_shifted[index] = not shift.is_wrong
                shifts.is_wrong[index] = shift.is_wrong
                shifts.is_drop[index] = shift.get_offset() < 0
                has_factor = state.has_reference and not shift.is_wrong
                shifts.factors[index] = math.exp(state.recent_level) if has_factor else 1
            index += 1
        return shifts, state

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
        if shift is not None:
            age_s = (sample.row - shift.first_row) * self._interval_s
            is_further_step = sample.level > state.recent_level + self._unit_steps[1]
            is_further_step &= shift.get_offset() > 0 and not shift.is_wrong
            if is_further_step or self._has_ended(state, shift, sample):
                # Without a reference, the step back would look like another shift.
                shift, visible_row = None, NO_ROW
                is_comparable &= sample.has_reference
            elif age_s >= ACCEPTANCE_S and not (shift.is_unit_sized or shift.is_wrong):
                shift = None
        if shift is None:
            shift = self._start_shift(state if is_comparable else None, sample)
        if shift is not None:
            shift, visible_row = self._extend_shift(shift, sample), shift.first_row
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

    def _start_shift(self, state: LevelState | None, sample: _Sample) -> Shift | None:
        """state is None after a gap."""
        level, (down, up), unit_up = sample.level, self._steps, self._unit_steps[1]
        if not sample.has_reference:
            if state is None:
                return None
            (down, up), before, baseline = self._unit_steps, state.level, state.level
        elif state is None:  # the day may be a holiday
            down, up, before, baseline = 2 * self._unit_steps[0], unit_up, 0.0, 0.0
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
            return Shift(sample.row, baseline, is_rise * max(before - baseline, 0))
        # Noise hides the step of a few vehicles, but not their common factor.
        is_high &= sample.has_reference and level > baseline + self._steps[1]
        if is_high and self._is_rescaled(sample.row, sample.row, level - baseline):
            return Shift(sample.row, baseline, is_rescaled=True)
        return None

    def _extend_shift(self, shift: Shift, sample: _Sample) -> Shift:
        """Return shift with sample added, and classified again."""
        first_row, baseline, head_start, row_count, level_total, _, is_rescaled, votes, _ = shift
        if sample.has_reference and row_count * self._interval_s >= BRIEF_S:
            baseline = 0.0  # a long shift is measured from the typical level
        row_count, level_total = row_count + 1, level_total + sample.level
        offset, mean_offset = sample.level - baseline, level_total / row_count - baseline
        unit_step = self._unit_steps[mean_offset > 0]
        min_size = (0.85 if mean_offset > 0 else 0.95) * unit_step
        is_unit_sized = shift.is_unit_sized and abs(mean_offset) >= min_size
        if (sample.row - first_row) * self._interval_s <= STEP_S:
            is_unit_sized |= abs(offset) - head_start >= unit_step
        elif row_count <= 3 and abs(shift.get_offset()) > 0.8 * unit_step:  # it fell short by noise
            is_unit_sized |= abs(mean_offset) - head_start >= unit_step
        if row_count <= EXAMINED_ROWS and not is_rescaled:
            is_rescaled = self._is_rescaled(sample.row, first_row, offset)
            is_explained = is_explained_by_others(
                self._readings, self._quantity, sample.row, self._find_prior_rows(first_row), offset
            )
            votes += 1 if is_explained else -1
        if offset > 0:
            is_impossible = is_unit_sized and votes <= 0
        else:
            is_impossible = sample.upper_level - baseline < DEAD_LEVEL
            is_impossible &= mean_offset < 0.85 * DEAD_LEVEL
            is_impossible &= sample.detector_count >= MIN_NETWORK_DETECTORS
        is_wrong = is_rescaled or (is_impossible and not sample.is_declared)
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
            return is_back or highest_offset < step / 2 or size < 0.85 * step
        step = self._unit_steps[is_rise]
        if shift.row_count * self._interval_s < BRIEF_S:
            has_ended = (step_back > step / 2 and offset < 0.75 * step) or offset < step / 3
        else:
            has_ended = step_back > min(0.6 * size, step) and offset < 0.75 * step
        is_proven = has_ended and shift.is_rescaled and is_rise
        return has_ended and not (is_proven and self._is_rescaled(sample.row, sample.row, size))

    def _is_rescaled(self, row: int, first_row: int, offset: float) -> bool:
        flows, prior_rows = self._readings[self._quantity], self._find_prior_rows(first_row)
        return self._is_count and find_rescaling(flows, row, prior_rows, offset, self._interval_s)

    def _find_prior_rows(self, first_row: int) -> range:
        """Return rows that precede a step, which may have taken STEP_S."""
        count = -(-STEP_S // self._interval_s)
        return range(first_row - 2 * count, first_row - count + 1)
