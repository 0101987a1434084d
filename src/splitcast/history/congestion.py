"""The definition of congestion, in fractions of a detector's free-flow speed."""

import numpy as np

from splitcast.schema.arrays import Floats, compute_quantiles

FREE_FLOW_QUANTILE = 0.85  # of a detector's speeds
CONGESTED_RATIO = 0.6  # a speed below it is congested
FLOWING_RATIO = 0.8  # a speed above it flows freely, so congestion after it is an onset
# By horizon. A speed 10% above the limit is congested with a probability of 24%, 32% and 36%.
ODDS_EXPONENTS = np.array([12, 8, 6], np.float32)


def compute_free_flow_speeds(speeds: Floats) -> Floats:
    """[time, D] -> [D], NaN for a detector without a speed."""
    return compute_quantiles(speeds, (FREE_FLOW_QUANTILE,))[0]


def estimate_congestion(speeds: Floats, limits: Floats) -> Floats:
    """Return [D, 3]: the probability of a speed under limits [D], given its forecasts [D, 3]."""
    with np.errstate(divide="ignore", invalid="ignore", over="ignore"):
        probabilities: Floats = 1 / (1 + (speeds / limits[:, None]) ** ODDS_EXPONENTS)
    return probabilities.astype(np.float32)
