"""The inputs of the reliability network. Arrays are [bin, D] unless noted, and NaN if missing.

A residual is the logarithm of a bin's mean over its usual value, and a jump is the change of the
residual since the detector's previous bin with readings.
"""

from typing import NamedTuple

import numpy as np

from splitcast.history.screening.reliability.network import FEATURE_COUNT, run_recurrence
from splitcast.history.screening.reliability.profile import Hours, Profile
from splitcast.schema.arrays import Booleans, Floats, compute_quantiles, replace_nan
from splitcast.schema.time_grid import DAY_S, HOUR_S, LABEL_S

# Seven series have a moving average over each of these durations. The first is the previous value.
AVERAGE_DURATIONS_S = np.array([0, HOUR_S, 4 * DAY_S])
AVERAGES_SHAPE = (2, len(AVERAGE_DURATIONS_S), 7)  # the totals, then their weights
DESCRIBED_PEER_COUNT = 3
# The comparisons of a sorting network for PEER_COUNT values
SORTING_PAIRS = ((0, 3), (1, 4), (0, 2), (1, 3), (0, 1), (2, 4), (1, 2), (3, 4), (2, 3))
MIN_VEHICLE_COUNT = 10  # per bin, counted or expected
QUEUE_SPEED_RATIO = 0.7  # to the average speed of the last days, which includes their jams
MIN_DISTANCE, DISTANT_SPREADS = 0.5, 3  # 0.5 is a factor of 1.65
MAX_RECURRENCE_ERROR = 0.5  # between a residual and yesterday's, as a share of yesterday's


class Bins(NamedTuple):
    """The means of the readings."""

    target: Floats
    other: Floats  # speed beside flow, or flow beside speed
    occupancy: Floats
    fractional_hours: Floats  # [bin] of the day
    duration_s: int
    row_count: int  # per bin
    is_speed: bool


class Description(NamedTuple):
    features: Floats  # [bin, FEATURE_COUNT, D], finite
    is_judged: Booleans  # there is a reading, and a profile for it
    outcomes: Floats  # [bin, 2, D] the target's mean, and its value by the profile and the peers
    is_exempt: Booleans  # from doubt: a flow in a queue, or one too small to tell from chance
    is_distant: Booleans  # a flow far from its profile, also beside its peers and the site
    is_recurring: Booleans  # yesterday had about the same residual at this hour
    averages: Floats  # [*AVERAGES_SHAPE, D] after the last bin


@np.errstate(invalid="ignore", divide="ignore")
def describe_bins(bins: Bins, profile: Profile, averages: Floats) -> Description:
    """averages is the Description.averages of the bins before these, or zeros."""
    hours = profile.read_hours(bins.fractional_hours)
    logs = np.log(bins.target + profile.offset)
    residuals, levels = logs - hours.level, logs - profile.high
    peer_residuals = _read_peers(residuals, profile)
    peer_median = compute_peer_medians(peer_residuals)
    differences = residuals - peer_median
    sizes = np.tanh(np.square(differences / hours.spread / 4))
    other, occupancy = (np.log(np.where(x > 0, x, np.nan)) for x in (bins.other, bins.occupancy))
    # Flow equals occupancy times speed, up to a constant.
    ratios = np.log(np.where(bins.target > 0, bins.target, np.nan)) - other
    ratios += occupancy if bins.is_speed else -occupancy
    series = np.stack([residuals, differences, other, occupancy, ratios, sizes, logs], axis=1)
    means, averages = _average_series(series + 0 * residuals[:, None], averages, bins.duration_s)
    changes = series[:, None, :5] - means[:, :, :5]  # [bin, duration, series, D]
    jumps = changes[:, 0, 0]
    peer_jumps, peer_levels = _read_peers(jumps, profile), _read_peers(levels, profile)
    peer_jump = compute_peer_medians(peer_jumps)
    site_median = compute_quantiles(residuals.T, (0.5,))[0][:, None]

    features = np.empty((len(logs), FEATURE_COUNT, len(profile.offset)), np.float32)
    described = slice(DESCRIBED_PEER_COUNT)
    by_spread = [
        residuals,
        differences,
        peer_median,
        site_median,
        residuals - hours.weekday,
        residuals - hours.yesterday,
        *peer_residuals[:, described].swapaxes(0, 1),
    ]
    by_noise = [
        jumps,
        np.abs(jumps),
        peer_jump,
        jumps - peer_jump,
        np.minimum(residuals - hours.lower, 0),
        np.maximum(residuals - hours.upper, 0),
        *peer_jumps[:, described].swapaxes(0, 1),
    ]
    relative = [
        residuals,
        differences,
        levels,
        hours.level - profile.high,
        hours.slope,
        np.fmin.reduce(peer_levels, axis=1),
        *peer_levels[:, described].swapaxes(0, 1),
        *changes.reshape(len(logs), -1, logs.shape[1]).swapaxes(0, 1),
    ]
    index = 0
    for columns, unit in ((by_spread, hours.spread), (by_noise, hours.noise), (relative, 0.15)):
        for column in columns:
            np.divide(column, unit, features[:, index])
            index += 1
    np.arcsinh(_zero_nan(features[:, :index]), features[:, :index])
    scaled_count = index
    is_present = np.isfinite(series)
    unscaled = [
        1,
        bins.is_speed,
        np.log(bins.duration_s / LABEL_S),
        *is_present[:, [0, 2, 4]].swapaxes(0, 1),
        logs == means[:, 0, 6],  # a repeated value
        bins.target == 0,
        np.log(hours.noise) / 2 + 1.5,
        np.log(hours.spread) / 2 + 1.5,
        hours.coverage,
        *(3 * np.sqrt(means[:, 1:, 5])).swapaxes(0, 1),
        3 * np.sqrt(np.fmax(sizes, 0).sum(axis=1) / is_present[:, 0].sum(axis=1))[:, None],
        *(2 * profile.correlations * np.isfinite(peer_residuals))[:, described].swapaxes(0, 1),
        *_describe_swaps(logs, jumps, hours, profile),
        2 * np.tanh(2 * hours.yesterday),
        # 2 if the residual equals yesterday's, and 0 if their difference is as large as that
        np.fmax(2 - 2 * np.abs(residuals - hours.yesterday) / (np.abs(hours.yesterday) + 0.02), 0),
    ]
    for index, column in enumerate(unscaled, scaled_count):
        features[:, index] = column
    assert index == FEATURE_COUNT - 1
    _zero_nan(features[:, scaled_count:])
    expected = np.exp(hours.level + peer_median / 2) - profile.offset
    outcomes = np.stack([bins.target, np.maximum(expected, 0)], axis=1)
    is_exempt = (changes[:, -1, 2] < np.log(QUEUE_SPEED_RATIO)) & (residuals < 0)
    is_exempt |= outcomes.max(axis=1) * bins.row_count < MIN_VEHICLE_COUNT
    is_exempt &= not bins.is_speed
    limits = np.inf if bins.is_speed else np.maximum(DISTANT_SPREADS * hours.spread, MIN_DISTANCE)
    is_distant = np.abs([residuals, differences, residuals - site_median]).min(axis=0) > limits
    recurrence_errors = np.abs(residuals - hours.yesterday)
    is_recurring = recurrence_errors < MAX_RECURRENCE_ERROR * np.abs(hours.yesterday)
    return Description(
        features, is_present[:, 0], outcomes, is_exempt, is_distant, is_recurring, averages
    )


def compute_peer_medians(values: Floats) -> Floats:
    """[bin, PEER_COUNT, D] -> [bin, D]: the median of compute_quantiles, and 0 in place of NaN.

    NumPy's sort of such short rows takes several times as long.
    """
    ordered = list(values.swapaxes(0, 1).copy())
    for low, high in SORTING_PAIRS:  # NaN sorts last
        pair = ordered[low], ordered[high]
        ordered[low], ordered[high] = np.fmin(*pair), np.maximum(*pair)
    # Adding 0 times a NaN removes a rank that lies above the median.
    medians = np.fmax(ordered[1], ordered[2] + 0 * ordered[3])
    return replace_nan(np.fmax(ordered[0], medians))


def _zero_nan(values: Floats) -> Floats:
    """Return replace_nan(values), without its branches, which scattered gaps make slow."""
    zeros = np.zeros_like(values[0])
    positive = np.fmax(values, zeros)
    np.fmin(values, zeros, values)
    values += positive
    return values


def _read_peers(values: Floats, profile: Profile) -> Floats:
    """[bin, D] -> [bin, PEER_COUNT, D]"""
    padding = np.full((len(values), 1), np.nan, np.float32)
    return np.concatenate([values, padding], axis=1).take(profile.peers, axis=1)


def _average_series(series: Floats, averages: Floats, bin_s: int) -> tuple[Floats, Floats]:
    """Return the means before each bin [bin, duration, series, D], and the last averages."""
    rates = (bin_s / (AVERAGE_DURATIONS_S + bin_s)).astype(np.float32)[:, None, None]
    sums = np.empty((1 + len(series), *averages.shape), np.float32)
    sums[0] = averages
    weights = np.multiply(np.isfinite(series).astype(np.float32)[:, None], rates, sums[1:, 1])
    np.multiply(weights, _zero_nan(series)[:, None], sums[1:, 0])
    run_recurrence((1 - weights)[:, None], sums[1:], averages)
    return sums[:-1, 0] / sums[:-1, 1], sums[-1].copy()


def _describe_swaps(logs: Floats, jumps: Floats, hours: Hours, profile: Profile) -> list[Floats]:
    """Compare each detector with its partner: the one with the largest jump the opposite way.

    Return the partner's jump, and how much better the two continue each other than themselves.
    """
    scores = replace_nan(jumps / hours.noise)
    partners = np.where(scores < 0, scores.argmax(axis=1)[:, None], scores.argmin(axis=1)[:, None])
    partners += np.arange(0, scores.size, scores.shape[1])[:, None]
    after, before = np.sqrt(np.fmax(np.exp([logs, logs - jumps]) - profile.offset, 0))
    own, crossed = np.abs(after - before), np.abs(after - before.take(partners))
    crossed += np.abs(after.take(partners) - before)
    margins = hours.noise * (after + before) / 2 + 1e-6
    gains = np.log((2 * np.minimum(own, own.take(partners)) + margins) / (crossed + margins))
    return [np.arcsinh(np.abs(scores.take(partners))) - 2, np.maximum(gains, -1)]
