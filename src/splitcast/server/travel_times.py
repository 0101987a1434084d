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
    is_closed: NDArray[np.bool_]  # the vehicle meets a closed segment, so `seconds` is NaN

    def compute_bound(self, coefficients: tuple[float, float]) -> NDArray[np.float64]:
        return self.seconds * np.exp(coefficients[0] + coefficients[1] * self.risks)


def compute_travel_times(
    lengths_m: NDArray[np.float64],
    speeds: Values,
    speed_unit: str,
    congestion: Values,
    horizon_times_s: list[float],
    is_closed: NDArray[np.bool_] | None = None,
) -> TravelTimes:
    """Follow a vehicle that departs at each of `horizon_times_s`, for which the forecasts hold.

    It gets each segment's pace (seconds per meter) at the time at which it enters that segment.
    Between two horizons that is interpolated, and after the last it is constant. A segment without
    a speed gets the pace of those before and after it at that horizon. A segment is closed to the
    vehicle if `is_closed` [segment, horizon] holds at the horizon nearest to its arrival.
    """
    speeds_m_s = speeds * METERS_PER_SECOND.get(speed_unit, math.nan)
    paces = 1 / np.maximum(speeds_m_s, MIN_SPEED_M_S, dtype=np.float64)
    is_closed = np.zeros(paces.shape, np.bool_) if is_closed is None else is_closed
    centers_m = lengths_m.cumsum() - lengths_m / 2
    is_known = ~np.isnan(paces)
    has_times = lengths_m @ ~(is_known | is_closed) <= MAX_MISSING_SHARE * lengths_m.sum()
    has_times &= is_known.any(axis=0)
    for index in np.flatnonzero(has_times & ~is_known.all(axis=0)):
        rows = is_known[:, index]
        paces[:, index] = np.interp(centers_m, centers_m[rows], paces[rows, index])
    departures_s = times_s = np.array(horizon_times_s)
    boundaries_s = (departures_s[1:] + departures_s[:-1]) / 2
    meets_closure = np.zeros(len(departures_s), np.bool_)
    for durations_s, closures in zip(paces * lengths_m[:, None], is_closed, strict=True):
        meets_closure |= closures[boundaries_s.searchsorted(times_s)]
        if (is_used := has_times & ~closures).any():
            times_s = times_s + np.interp(times_s, departures_s[is_used], durations_s[is_used])
        else:
            has_times = np.zeros_like(has_times)
    seconds = np.where(has_times & ~meets_closure, times_s - departures_s, np.nan)
    deviations = np.nan_to_num(np.sqrt(congestion * (1 - congestion)), nan=0.25)
    return TravelTimes(seconds, lengths_m @ deviations / lengths_m.sum(), meets_closure)
