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
MIN_RATIO = 1e-3
DROP_QUANTILE = 0.8  # a drop must include this fraction of the detectors
MAX_GAP_S = 3600


class ScaleState(NamedTuple):
    row: int = 0  # of the last level
    level: float = math.nan
    has_reference: bool = False  # if not, level is relative to 1 instead of the typical values
    baseline: float = 0.0  # the level before the episode
    episode_length: int = 0
    episode_total: float = 0.0  # of the levels

    def get_factor(self) -> float | None:
        """Return the ratio of the readings to the expected ones, or None outside an episode."""
        if not self.episode_length:
            return None
        return math.exp(self.episode_total / self.episode_length - self.baseline)


def find_wrong_scale(
    values: Floats,
    typical: Floats,
    first_row: int,
    interval_s: int,
    tolerances: Tolerances,
    state: ScaleState,
) -> tuple[Floats, ScaleState]:
    """Return each row's direction of error (-1, 0 or 1), and the state after the last row."""
    has_reference = np.asarray((typical >= 0).any(axis=1))
    minimum = MIN_TYPICAL_COUNT if tolerances.is_count else 1e-6
    ratios = values / np.where(typical >= minimum, typical, np.float32(np.nan))
    if not has_reference.all():
        # Raw medians are comparable only between rows with nearly the same detectors.
        is_complete = (values > 0).mean(axis=1) >= DROP_QUANTILE
        ratios[~has_reference & is_complete] = values[~has_reference & is_complete]
    counts = (ratios >= 0).sum(axis=1, dtype=np.int32)
    quantiles = np.array(compute_quantiles(ratios.T, (0.5, DROP_QUANTILE)), np.float64)
    medians, uppers = np.log(np.maximum(quantiles, MIN_RATIO)).tolist()
    up, down = math.log(tolerances.scale_up), math.log(tolerances.scale_down)
    directions = np.zeros(len(values), np.float32)
    row, level, had_reference, baseline, length, total = state
    samples = zip(medians, uppers, counts.tolist(), has_reference.tolist(), strict=True)
    for index, (median, upper, count, is_relative) in enumerate(samples):
        if count >= MIN_DETECTORS:
            is_continuous = (
                is_relative == had_reference and (first_row + index - row) * interval_s <= MAX_GAP_S
            )
            if length:
                mean = total / length - baseline
                sign, limit = (1, up) if mean > 0 else (-1, down)
                offset = sign * (median - baseline)
                has_returned = sign * (level - median) > limit / 2 and offset < 0.75 * limit
                if has_returned or offset < limit / 3 or abs(mean) < 0.85 * limit:
                    length = 0
                elif is_relative != had_reference:
                    length = length if is_relative and baseline == 0 else 0
            elif is_continuous or is_relative:
                # After a gap the day may be a holiday, so only twice the usual drop counts.
                before, drop = (level, down) if is_continuous else (0.0, 2 * down)
                baseline, total = 0.0 if is_relative else level, 0.0
                is_rise = median > max(before, baseline - 0.15 * up) + up
                is_drop = count >= MIN_DETECTORS_FOR_DROP and (
                    median < min(before, baseline) - drop and upper < before - drop / 2
                )
                length = -1 if is_rise or is_drop else 0
            if length:
                length, total = max(length, 0) + 1, total + median
            row, level, had_reference = first_row + index, median, is_relative
        if length:
            directions[index] = math.copysign(1, total / length - baseline)
    return directions, ScaleState(row, level, had_reference, baseline, length, total)
