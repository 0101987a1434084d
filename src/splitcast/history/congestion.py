"""The definition of congestion, in fractions of a detector's free-flow speed."""

from splitcast.history.arrays import Floats, compute_quantiles

FREE_FLOW_QUANTILE = 0.85  # of a detector's speeds
CONGESTED_RATIO = 0.6  # a speed below it is congested
FLOWING_RATIO = 0.8  # a speed above it flows freely, so congestion after it is an onset


def compute_free_flow_speeds(speeds: Floats) -> Floats:
    """[time, D] -> [D], NaN for a detector without a speed."""
    return compute_quantiles(speeds, (FREE_FLOW_QUANTILE,))[0]
