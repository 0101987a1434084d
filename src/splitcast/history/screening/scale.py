"""Finds a wrong unit or period: all detectors of a site step by one factor at once.

Real traffic changes gradually, or on a few roads. The site's level is the logarithm of the median
ratio of its readings to their typical values, and a step of that level starts an episode.
"""

import math
from typing import NamedTuple

import numpy as np

from splitcast.history.arrays import Floats, compute_quantiles
from splitcast.history.screening.reference import Tolerances

MIN_DETECTORS = 3
MIN_DETECTORS_FOR_DROP = 12  # fewer may all lie on one closed road
MIN_TYPICAL_COUNT = 2.0  # the ratio of a smaller count is mostly noise
# Divided by the root of the expected count: 6 deviations of the step between two Poisson medians.
NOISE_STEP = 10.0
MIN_RATIO = 1e-3
DROP_QUANTILE = 0.8  # a drop must include this fraction of the detectors
MIN_BASELINE = -0.6  # times the step; a rise from a lower level may be a return to normal
MAX_GAP_S = 3600
BRIEF_EPISODE_S = 12 * 3600


class ScaleState(NamedTuple):
    row: int = 0  # of the last level
    level: float = math.nan
    has_reference: bool = False  # if not, level is relative to 1 instead of the typical values
    baseline: float = 0.0  # the level before the episode
    episode_length: int = 0
    episode_total: float = 0.0  # of the levels

    def get_offset(self) -> float:
        """Return the episode's mean level above its baseline, or 0 outside an episode."""
        return self.episode_total / max(self.episode_length, 1) - self.baseline

    def get_factor(self) -> float | None:
        """Return the ratio of the readings to the expected ones, or None outside an episode."""
        return math.exp(self.get_offset()) if self.episode_length else None


class _Sample(NamedTuple):
    row: int
    level: float
    upper_level: float  # that DROP_QUANTILE of the detectors do not exceed
    detector_count: int
    noise_step: float  # that chance can explain
    has_reference: bool


def find_wrong_scale(
    values: Floats,
    typical: Floats,
    first_row: int,
    interval_s: int,
    tolerances: Tolerances,
    state: ScaleState,
    is_confirmed: bool,
) -> tuple[Floats, ScaleState]:
    """Return each row's direction of error (-1, 0 or 1), and the state after the last row.

    If is_confirmed, an operator has vouched for the site, so rows without a reference are accepted.
    """
    has_reference = np.asarray((typical >= 0).any(axis=1))
    minimum = MIN_TYPICAL_COUNT if tolerances.is_count else 1e-6
    ratios = values / np.where(typical >= minimum, typical, np.float32(np.nan))
    if not (is_confirmed or has_reference.all()):
        # Raw medians are comparable only between rows with nearly the same detectors.
        is_raw = ~has_reference & ((values > 0).mean(axis=1) >= DROP_QUANTILE)
        ratios[is_raw] = values[is_raw]
    counts = (ratios >= 0).sum(axis=1, dtype=np.int32)
    quantiles = np.array(compute_quantiles(ratios.T, (0.5, DROP_QUANTILE)), np.float64)
    levels, upper_levels = np.log(np.maximum(quantiles, MIN_RATIO))
    up, down = math.log(tolerances.scale_up), math.log(tolerances.scale_down)
    indices = np.flatnonzero(counts >= MIN_DETECTORS)
    directions = np.full(len(values), np.sign(state.get_offset()), np.float32)
    if not state.episode_length and len(indices) > 1:
        # Up to the first step or gap, only the last row affects the state.
        is_quiet = np.abs(np.diff(levels[indices], prepend=state.level)) < min(up, down)
        is_quiet &= np.diff(indices, prepend=state.row - first_row) * interval_s <= MAX_GAP_S
        is_quiet &= has_reference[indices] == state.has_reference
        if quiet_count := int(np.logical_and.accumulate(is_quiet).sum()):
            last, indices = int(indices[quiet_count - 1]), indices[quiet_count:]
            state = ScaleState(first_row + last, float(levels[last]), state.has_reference)
    if not len(indices):
        return directions, state
    totals = np.where(has_reference[:, None], typical, values).sum(axis=1, where=ratios >= 0)
    noise_steps = NOISE_STEP * tolerances.is_count / np.sqrt(np.maximum(totals, 1))
    rows = first_row + np.arange(len(values))
    columns = (rows, levels, upper_levels, counts, noise_steps, has_reference)
    for sample in map(_Sample, *(column[indices].tolist() for column in columns)):
        was_wrong = state.episode_length > 0
        if was_wrong:
            is_brief = state.episode_length * interval_s < BRIEF_EPISODE_S
            state = _continue_episode(state, sample, is_brief, up, down)
        else:
            has_gap = (sample.row - state.row) * interval_s > MAX_GAP_S
            state = _start_episode(state, sample, has_gap, up, down)
        if was_wrong != (state.episode_length > 0):
            directions[sample.row - first_row :] = np.sign(state.get_offset())
    return directions, state


def _start_episode(
    state: ScaleState, sample: _Sample, has_gap: bool, up: float, down: float
) -> ScaleState:
    """Return the state after sample, which is in an episode if sample is a step."""
    normal = ScaleState(sample.row, sample.level, sample.has_reference)
    before = state.level
    if has_gap or sample.has_reference != state.has_reference:
        if not sample.has_reference:
            return normal
        before, down = 0.0, 2 * down  # the day may be a holiday
    baseline = before
    if sample.has_reference:
        baseline = min(max(before, MIN_BASELINE * up), 0) if before > -2 * up else 0.0
    up, down = max(up, sample.noise_step), max(down, sample.noise_step)
    is_rise = sample.level > max(before, baseline) + up
    is_drop = (
        sample.detector_count >= MIN_DETECTORS_FOR_DROP
        and sample.level < min(before, baseline) - down
        and sample.upper_level < before - down / 2
    )
    if is_rise or is_drop:
        return normal._replace(baseline=baseline, episode_length=1, episode_total=sample.level)
    return normal


def _continue_episode(
    state: ScaleState, sample: _Sample, is_brief: bool, up: float, down: float
) -> ScaleState:
    """An episode ends with a step back, or if its mean no longer proves it.

    A brief one also ends at a normal level. A long one does not, as that may be a quiet holiday;
    instead its baseline becomes the typical level.
    """
    normal = ScaleState(sample.row, sample.level, sample.has_reference)
    sign, step = (1, up) if state.get_offset() > 0 else (-1, down)
    offset = sign * (sample.level - state.baseline) / step
    min_step = step / 2 if is_brief else min(0.6 * abs(state.get_offset()), step)
    has_stepped_back = sign * (state.level - sample.level) > min_step and offset < 3 / 4
    is_unproven = (
        abs(state.get_offset()) < 0.85 * step or sample.has_reference != state.has_reference
    )
    if has_stepped_back or (is_brief and offset < 1 / 3) or is_unproven:
        return normal
    return normal._replace(
        baseline=0.0 if sample.has_reference and not is_brief else state.baseline,
        episode_length=state.episode_length + 1,
        episode_total=state.episode_total + sample.level,
    )
