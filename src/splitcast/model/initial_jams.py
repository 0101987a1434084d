"""Corrects the congestion probability of a new detector that may have seen only a jam.

Its free-flow speed is then too low. The detectors on its road suggest a better one, unless it lies
on a slower road. Speeds that drift, as in a jam, make the first case more probable.
"""

from typing import NamedTuple

import numpy as np

from splitcast.history.baselines import read_rounded_means, round_readings
from splitcast.history.congestion import CONGESTED_RATIO, FLOWING_RATIO, estimate_congestion
from splitcast.history.history import History
from splitcast.history.screening.reference import HOURS, MIN_FREE_FLOW_HOURS
from splitcast.schema.arrays import Floats, average_present, compute_quantiles, zero_missing

MIN_CLOSENESS = 0.35  # about 6 links of the median length
ROAD_QUANTILE = 0.75  # of the free-flow speeds within that distance
RECENT_BIN_COUNT = 12
JAM_VARIATION = 0.07  # of the recent speeds over their mean, at which a jam has even odds


class InitialJams(NamedTuple):
    """Each is [D]."""

    probabilities: Floats  # that all speeds so far are those of a jam
    congested_speeds: Floats  # in that case

    def adjust_congestion(self, congestion: Floats, speeds: Floats) -> Floats:
        """Return the probabilities [D, 3], given the model's and the served speeds [D, 3]."""
        increases = zero_missing(estimate_congestion(speeds, self.congested_speeds) - congestion)
        return np.asarray(congestion + self.probabilities[:, None] * increases)


def estimate_initial_jams(
    history: History, origin: int, free_speeds: Floats, closeness: Floats
) -> InitialJams | None:
    """Return None if no detector may be in one. closeness is [source, D], from 0 to 1.

    A read token gets the result, so it is computed only from rounded readings.
    """
    health = history.get_health(origin)
    observed_hours = health.observed_days * HOURS
    is_new = (observed_hours > 0) & (observed_hours < MIN_FREE_FLOW_HOURS)
    if not is_new.any():
        return None
    end_times = health.readings_end - history.grid.bin_s * np.arange(RECENT_BIN_COUNT)
    speeds = read_rounded_means(history, end_times, "speed")
    means = average_present(speeds)
    free_speeds = round_readings(history, np.where(means > 0, free_speeds, np.nan), "speed")
    is_near = (closeness >= MIN_CLOSENESS) | np.eye(len(means), dtype=np.bool_)
    nearby_speeds = np.where(is_near, free_speeds[:, None], np.nan)
    (road_speeds,) = compute_quantiles(nearby_speeds, (ROAD_QUANTILE,))
    is_new &= free_speeds < FLOWING_RATIO * road_speeds
    if not is_new.any():
        return None
    deviations = np.nan_to_num(speeds / means - 1)
    # The covariance of consecutive bins omits the noise of a road with few vehicles.
    odds = zero_missing((deviations[1:] * deviations[:-1]).mean(axis=0)) / JAM_VARIATION**2
    probabilities = odds / (1 + odds) * (1 - observed_hours / MIN_FREE_FLOW_HOURS)
    return InitialJams(
        np.where(is_new, probabilities, 0).astype(np.float32), CONGESTED_RATIO * road_speeds
    )
