"""The travel time of a route, from the forecast speeds of its detectors.

journal/route-travel-times.md has the errors, and the fit of the interval.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.schema.quantities import METERS_PER_SECOND

MIN_SPEED_M_S = 1.0  # a standing queue still moves eventually
MAX_MISSING_SHARE = 0.5  # of the length
# The logarithm of each bound's ratio to the travel time is a + b * risk, as (a, b).
LOWER_COEFFICIENTS, UPPER_COEFFICIENTS = (-0.004, -0.49), (0.017, 0.94)

Values = NDArray[np.floating]  # [segment, horizon], with NaN where a value is unknown


class TravelTimes(NamedTuple):
    """Each has a value per horizon, which is NaN if it is unknown."""

    seconds: NDArray[np.float64]
    risks: NDArray[np.float64]  # 0 if congestion is certain or impossible everywhere; at most 0.5

    def compute_bound(self, coefficients: tuple[float, float]) -> NDArray[np.float64]:
        return self.seconds * np.exp(coefficients[0] + coefficients[1] * self.risks)


def compute_travel_times(
    lengths_m: NDArray[np.float64],
    speeds: Values,
    speed_unit: str,
    congestion: Values,
    horizon_times_s: list[float],
) -> TravelTimes:
    """Follow a vehicle that departs at each of `horizon_times_s`, for which the forecasts hold.

    It gets each segment's pace (seconds per meter) at the time at which it enters that segment.
    Between two horizons that is interpolated, and after the last it is constant. A segment without
    a speed gets the pace of those before and after it.
    """
    speeds_m_s = speeds * METERS_PER_SECOND.get(speed_unit, math.nan)
    paces = 1 / np.maximum(speeds_m_s, MIN_SPEED_M_S, dtype=np.float64)
    is_known = ~np.isnan(paces).any(axis=1)
    if lengths_m[~is_known].sum() > MAX_MISSING_SHARE * lengths_m.sum():
        return TravelTimes(*np.full((2, len(horizon_times_s)), np.nan))
    if not is_known.all():
        centers_m = lengths_m.cumsum() - lengths_m / 2
        for column in paces.T:
            column[:] = np.interp(centers_m, centers_m[is_known], column[is_known])
    times_s = np.array(horizon_times_s)
    for durations_s in paces * lengths_m[:, None]:
        times_s = times_s + np.interp(times_s, horizon_times_s, durations_s)
    deviations = np.nan_to_num(np.sqrt(congestion * (1 - congestion)), nan=0.25)
    return TravelTimes(times_s - horizon_times_s, lengths_m @ deviations / lengths_m.sum())
