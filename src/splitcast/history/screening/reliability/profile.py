"""What earlier days say about each hour of this day. Levels are logarithms of (value + offset)."""

from typing import NamedTuple

import numpy as np

from splitcast.history.screening.reference import HOURS, Statistics
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    Integers,
    compute_quantiles,
    replace_nan,
)

MIN_DAY_COUNT = 3  # with readings at an hour, before the readings of that hour are judged
PEER_COUNT = 5
OFFSET_SHARE = 0.05  # of the high level, so that a count of 0 has a logarithm
NEARBY_BONUS = 0.15  # added to the correlation of detectors within two links, to select the peers


class Hours(NamedTuple):
    """Each is [half hour, D], or [bin, D] once it is read for some bins."""

    level: Floats  # the median of the days of the same type; NaN with under MIN_DAY_COUNT days
    slope: Floats  # of level, per hour
    lower: Floats  # This and the next three are differences from level: the 20th percentile,
    upper: Floats  # the 80th,
    weekday: Floats  # the median of the same weekday,
    yesterday: Floats  # and the day before.
    noise: Floats  # the usual change between consecutive bins
    spread: Floats  # the usual distance from level
    coverage: Floats  # falls to 0 as the days of the same type grow in number


class Profile(NamedTuple):
    hours: Floats  # [half hour, field of Hours, D]
    offset: Floats  # [D]
    high: Floats  # [D] the 85th percentile of the hourly levels
    peers: Integers  # [PEER_COUNT, D] the most similar detectors first; D if there is none
    correlations: Floats  # [PEER_COUNT, D]

    def read_hours(self, fractional_hours: Floats) -> Floats:
        """Return [bin, field of Hours, D] at hours of the day [bin], with an interpolated level."""
        values = self.hours.take((2 * fractional_hours).astype(np.int64), axis=0)
        level, slope = values[:, 0], values[:, 1]
        level += (fractional_hours % 1 - 0.5).astype(np.float32)[:, None] * slope
        return values


def build_profile(
    days: Statistics, is_same_type: Booleans, ages: Integers, nearby: Integers, rows_per_bin: int
) -> Profile:
    """Each of days is [day, hour, D]. is_same_type and ages are as in build_reference."""
    (high,) = compute_quantiles(days.mean.reshape(-1, len(nearby)), (0.85,))
    offset = OFFSET_SHARE * np.fmax(high, 1e-3)
    levels = np.log(days.mean + offset)
    same_type, other_type = (
        np.where(mask[:, :, None], levels, np.float32(np.nan))
        for mask in (is_same_type, ~is_same_type)
    )
    lower, level, upper = compute_quantiles(same_type, (0.2, 0.5, 0.8))
    (other_level,) = compute_quantiles(other_type, (0.5,))
    residuals = levels - np.where(is_same_type[:, :, None], level, other_level)
    replace_nan(level, other_level)
    level[np.isfinite(levels).sum(axis=0) < MIN_DAY_COUNT] = np.nan
    (weekday,) = compute_quantiles(levels[ages % 7 == 0], (0.5,))
    yesterday = np.fmax.reduce(levels[ages <= 1])
    # Statistics.noise is between the square roots of consecutive rows.
    (noise,) = compute_quantiles(days.noise * np.sqrt(days.mean) / (days.mean + offset), (0.5,))
    noise = replace_nan(noise * (2 / rows_per_bin**0.5), 0.1) + 0.01
    lower, upper, weekday, yesterday = replace_nan(
        np.array([lower, upper, weekday, yesterday]) - level
    )
    spread = np.sqrt(np.square(0.6 * (upper - lower)) + np.square(0.7 * noise) + 0.02**2)
    coverage = 2 / (1 + np.isfinite(same_type).sum(axis=0, dtype=np.float32))
    hourly = Hours(level, level, lower, upper, weekday, yesterday, noise, spread, coverage)
    hours = np.stack(hourly, axis=1).repeat(2, axis=0)
    hours[:, Hours._fields.index("slope")] = _compute_slopes(level)
    peers, correlations = _select_peers(residuals / spread, nearby)
    return Profile(hours, offset, np.log(high + offset), peers, correlations)


def _compute_slopes(level: Floats) -> Floats:
    """[hour, D] -> [half hour, D]: toward the adjacent hour, or else away from the other one."""
    slopes = np.full((HOURS, 2, level.shape[1]), np.nan, np.float32)
    slopes[1:, 0] = slopes[:-1, 1] = np.diff(level, axis=0)
    return replace_nan(np.where(np.isnan(slopes), slopes[:, ::-1], slopes)).reshape(2 * HOURS, -1)


def _select_peers(deviations: Floats, nearby: Integers) -> tuple[Integers, Floats]:
    """Return Profile.peers and Profile.correlations, from deviations [day, hour, D]."""
    width = len(nearby)
    signals = replace_nan(np.tanh(deviations / 2)).reshape(-1, width)
    signals /= np.sqrt(np.square(signals).sum(axis=0) + 1)
    correlations = np.zeros((width, width + PEER_COUNT), np.float32)
    correlations[:, :width] = signals.T @ signals
    columns = np.arange(width)[:, None]
    correlations[columns, nearby] += NEARBY_BONUS
    correlations[:, width:] = 1e-3  # a detector without any correlation is no peer
    correlations[columns, columns] = 0
    remaining, peers = correlations.copy(), np.empty((width, PEER_COUNT), np.int64)
    for rank in range(PEER_COUNT):  # of equal correlations, the first column is selected
        peers[:, rank] = remaining.argmax(axis=1)
        remaining[columns[:, 0], peers[:, rank]] = -np.inf
    return np.minimum(peers, width).T, correlations[columns, peers].T
