"""A site's level: the logarithm of the median ratio of its readings to their typical values."""

import math
from typing import NamedTuple

import numpy as np

from splitcast.compiler.row_loops import (
    select_values,
)
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    Integers,
    compute_quantiles,
    count_columns,
)

MIN_TYPICAL_COUNT = 2.0  # the ratio of a smaller count is mostly noise
# Divided by the root of the expected count: 6 deviations of the step between two Poisson medians.
NOISE_STEP = 10.0
MIN_RATIO = 1e-3
MIN_REFUTATION_NATS = 2.0
DROP_QUANTILE = 0.8  # a drop must include this fraction of the detectors


class Levels(NamedTuple):
    """Each is [row]."""

    levels: Floats
    upper_levels: Floats  # that DROP_QUANTILE of the detectors do not exceed
    detector_counts: Integers
    volumes: Floats  # logarithm of the mean typical count
    noise_steps: Floats  # that chance can explain
    has_reference: Booleans  # if not, levels are relative to 1 instead of the typical values
    is_majority: Booleans  # most of the detectors that could have a ratio have one


def measure_levels(values: Floats, typical: Floats, is_count: bool) -> Levels:
    """Both arrays are [row, D]."""
    has_reference = count_columns(typical >= 0) > 0
    is_eligible = typical >= (MIN_TYPICAL_COUNT if is_count else 1e-6)
    ratios = values / select_values(is_eligible, typical)
    eligible_counts = count_columns(is_eligible)
    if not has_reference.all():
        # Raw medians are comparable only between rows with nearly the same detectors.
        is_raw = ~has_reference & ((values > 0).mean(axis=1) >= DROP_QUANTILE)
        ratios[is_raw] = values[is_raw]
        typical = np.where(is_raw[:, None], values, typical)
    is_known = ratios >= 0
    counts = count_columns(is_known)
    quantiles = np.array(compute_quantiles(ratios.T, (0.5, DROP_QUANTILE)), np.float64)
    if (is_pair := counts == 2).any():  # whose median would be the higher one, which may be a spike
        quantiles[0, is_pair] = np.fmin.reduce(ratios[is_pair], axis=1)
    volumes = noise_steps = np.zeros(len(values))
    if is_count:
        divisors = np.maximum(counts, 1)
        totals = np.maximum(select_values(is_known, typical, 0).sum(axis=1), divisors)
        volumes, noise_steps = np.log(totals / divisors), NOISE_STEP / np.sqrt(totals)
        if not quantiles[0].all():  # the median of small counts says nothing about their level
            means = np.where(is_known, np.minimum(ratios, 1), 0).sum(axis=1) / divisors
            np.copyto(quantiles, means, where=quantiles == 0)
    levels, upper_levels = np.log(np.maximum(quantiles, MIN_RATIO))
    is_majority = 2 * counts > eligible_counts
    return Levels(levels, upper_levels, counts, volumes, noise_steps, has_reference, is_majority)


class LevelMeter:
    """Measures the same rows repeatedly, each only if its values have changed."""

    def __init__(self, typical: Floats, is_count: bool) -> None:
        self._typical, self._is_count = typical, is_count
        self._last: tuple[Floats, Levels] | None = None

    def measure_values(self, values: Floats) -> Levels:
        """Nothing may overwrite the float32 `values` [row, D] afterward."""
        if self._last is None:
            levels = measure_levels(values, self._typical, self._is_count)
        else:
            previous, levels = self._last
            is_changed = values.view(np.uint32) != previous.view(np.uint32)
            if len(rows := np.flatnonzero(count_columns(is_changed))):
                changes = measure_levels(values[rows], self._typical[rows], self._is_count)
                levels = Levels._make(array.copy() for array in levels)
                for array, change in zip(levels, changes, strict=True):
                    array[rows] = change
        self._last = values, levels
        return levels


def is_refuted_by_small_counts(values: Floats, typical: Floats, level: float) -> bool:
    """Return whether most detectors [D] count too little for a ratio, and their sum is usual."""
    is_small = (values >= 0) & (typical > 0) & (typical < MIN_TYPICAL_COUNT)
    if is_small.sum() <= (typical >= MIN_TYPICAL_COUNT).sum():
        return False
    count, expected = float(values[is_small].sum()), float(typical[is_small].sum())
    # The log likelihood ratio of a Poisson count at the typical level and at `level`.
    return expected * math.expm1(level) - count * level > MIN_REFUTATION_NATS
