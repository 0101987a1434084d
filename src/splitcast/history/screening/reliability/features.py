"""The inputs of the reliability network. Arrays are [bin, D] unless noted, and NaN if missing.

A residual is the logarithm of a bin's mean over its usual value, and a jump is the change of the
residual since the detector's previous bin with readings.
"""

import math
from typing import NamedTuple

import numpy as np

from splitcast.compiler.row_loops import (
    fill_forward,
)
from splitcast.compiler.shared_functions import compile_function
from splitcast.history.screening.reliability.groups import run_groups
from splitcast.history.screening.reliability.network import FEATURE_COUNT, run_recurrence
from splitcast.history.screening.reliability.profile import PEER_COUNT, Hours, Profile
from splitcast.schema.arrays import Booleans, Floats, compute_quantiles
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
    """The readings of consecutive bins."""

    means: Floats  # [bin, 3, D] the target; speed beside flow, or flow beside speed; occupancy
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


def describe_bins(bins: Bins, profile: Profile, averages: Floats) -> Description:
    """averages is the Description.averages of the bins before these, or zeros.

    This part gathers what each detector needs of the others. The compiled one does the arithmetic.
    """
    hours = profile.read_hours(bins.fractional_hours)
    width = len(profile.offset)
    # The residuals, the levels and the jumps. The last column stands for a missing peer.
    shared = np.empty((len(hours), 3, width + 1), np.float32)
    residuals, levels, jumps = shared[..., :width].swapaxes(0, 1)
    logs = np.log(bins.means[:, 0] + profile.offset)
    np.subtract(logs, hours[:, 0], residuals)
    np.subtract(logs, profile.high, levels)
    last_residuals = np.where(averages[1, 0, 0] > 0, averages[0, 0, 0], np.float32(np.nan))
    previous = fill_forward(residuals, residuals == residuals, last_residuals)[:-1]
    np.subtract(residuals, previous, jumps)
    shared[..., width] = np.nan
    peers = shared.take(profile.peers.ravel(), axis=2).reshape(len(hours), -1, width)
    site_medians = compute_quantiles(residuals.T, (0.5,))[0].repeat(width).reshape(-1, 1, width)
    (features, outcomes, masks), averages = run_groups(
        compile_function(_trace_description, bins.duration_s, bins.row_count, bins.is_speed),
        [bins.means, logs[:, None], shared[..., :width], site_medians, hours, peers],
        averages,
        profile.offset,
        profile.high,
        profile.correlations,
    )
    is_judged, is_exempt, is_distant, is_recurring = masks.swapaxes(0, 1)
    return Description(features, is_judged, outcomes, is_exempt, is_distant, is_recurring, averages)


def _trace_description(
    duration_s: int,
    row_count: int,
    is_speed: bool,
    rows: Floats,
    averages: Floats,
    offset: Floats,
    high: Floats,
    correlations: Floats,
) -> list[Floats]:
    """Return the averages after each bin, the features, the outcomes and the masks."""
    fields = list(rows.transpose(1, 0, 2))
    target, other, occupancy, logs, residuals, levels, jumps, site_median = fields[:8]
    hours = Hours(*fields[8 : 8 + len(Hours._fields)])
    peers = rows[:, -3 * PEER_COUNT :].reshape(len(rows), 3, PEER_COUNT, -1).transpose(1, 0, 2, 3)
    peer_residuals, peer_levels, peer_jumps = peers
    peer_median, peer_jump = compute_peer_medians(peers[::2].transpose(1, 2, 0, 3)).transpose(
        1, 0, 2
    )
    differences = residuals - peer_median
    scaled_differences = differences / hours.spread / 4
    sizes = np.tanh(scaled_differences * scaled_differences)
    positive_logs = np.log(np.where(rows[:, :3] > 0, rows[:, :3], np.nan))
    ratios, other, occupancy = positive_logs.transpose(1, 0, 2)
    # Flow equals occupancy times speed, up to a constant.
    ratios = ratios - other + occupancy if is_speed else ratios - other - occupancy
    series = _stack_rows([residuals, differences, other, occupancy, ratios, sizes, logs])
    means, averages = _average_series(series + 0 * residuals[:, None], averages, duration_s)
    changes = series[:, None, :5] - means[:, :, :5]  # [bin, duration, series, D]

    described = slice(DESCRIBED_PEER_COUNT)
    by_spread = [
        residuals,
        differences,
        peer_median,
        site_median,
        residuals - hours.weekday,
        residuals - hours.yesterday,
        peer_residuals[:, described],
    ]
    by_noise = [
        jumps,
        np.abs(jumps),
        peer_jump,
        jumps - peer_jump,
        np.minimum(residuals - hours.lower, 0),
        np.maximum(residuals - hours.upper, 0),
        peer_jumps[:, described],
    ]
    relative = [
        residuals,
        differences,
        levels,
        hours.level - high,
        hours.slope,
        np.fmin.reduce(peer_levels, axis=1),
        peer_levels[:, described],
        changes.reshape(len(rows), -1, len(offset)),
    ]
    scaled = [
        _stack_rows(by_spread) / hours.spread[:, None],
        _stack_rows(by_noise) / hours.noise[:, None],
        _stack_rows(relative) / 0.15,
    ]
    is_present, zeros = series == series, np.zeros(logs.shape, np.float32, like=logs)
    present_counts = is_present[:, 0].astype(np.float32).sum(axis=1, keepdims=True)
    unscaled = [
        zeros + 1,
        zeros + float(is_speed),
        zeros + math.log(duration_s / LABEL_S),
        is_present[:, :5:2],
        logs == means[:, 0, 6],  # a repeated value
        target == 0,
        np.log(hours.noise) / 2 + 1.5,
        np.log(hours.spread) / 2 + 1.5,
        hours.coverage,
        3 * np.sqrt(means[:, 1:, 5]),
        zeros + 3 * np.sqrt(np.fmax(sizes, 0).sum(axis=1, keepdims=True) / present_counts),
        (2 * correlations * (peer_residuals == peer_residuals))[:, described],
        *_describe_swaps(logs, jumps, hours.noise, offset),
    ]
    features = _zero_nan(_stack_rows([_compute_arcsinh(_stack_rows(scaled)), *unscaled]))
    assert features.shape[1] == FEATURE_COUNT
    expected = np.maximum(np.exp(hours.level + peer_median / 2) - offset, 0)
    is_exempt = (changes[:, -1, 2] < math.log(QUEUE_SPEED_RATIO)) & (residuals < 0)
    is_exempt |= np.maximum(target, expected) * row_count < MIN_VEHICLE_COUNT
    is_exempt &= np.bool_(not is_speed)
    limits = np.inf if is_speed else np.maximum(DISTANT_SPREADS * hours.spread, MIN_DISTANCE)
    distances = np.abs(_stack_rows([residuals, differences, residuals - site_median]))
    is_distant = distances.min(axis=1) > limits
    recurrence_errors = np.abs(residuals - hours.yesterday)
    is_recurring = recurrence_errors < MAX_RECURRENCE_ERROR * np.abs(hours.yesterday)
    masks = [is_present[:, 0], is_exempt, is_distant, is_recurring]
    return [averages, features, _stack_rows([target, expected]), _stack_rows(masks)]


def compute_peer_medians(values: Floats) -> Floats:
    """[bin, PEER_COUNT, ...] -> [bin, ...]: compute_quantiles's median, and 0 in place of NaN."""
    ordered = [values[:, index] for index in range(PEER_COUNT)]
    for low, high in SORTING_PAIRS:  # NaN sorts last
        pair = ordered[low], ordered[high]
        ordered[low], ordered[high] = np.fmin(*pair), np.maximum(*pair)
    # Adding 0 times a NaN removes a rank that lies above the median.
    medians = np.fmax(ordered[1], ordered[2] + 0 * ordered[3])
    return _zero_nan(np.fmax(ordered[0], medians))


def _stack_rows(items: list[Floats]) -> Floats:
    """Each is [bin, D] or [bin, any, D] -> [bin, all, D]"""
    return np.concatenate([item if item.ndim == 3 else item[:, None] for item in items], 1)


def _zero_nan(values: Floats) -> Floats:
    return np.where(values == values, values, 0)


def _compute_arcsinh(values: Floats) -> Floats:
    magnitudes = np.log(np.abs(values) + np.sqrt(values * values + 1))
    signed: Floats = np.copysign(magnitudes, values)
    return signed


def _average_series(series: Floats, averages: Floats, bin_s: int) -> tuple[Floats, Floats]:
    """Return the means before each bin [bin, duration, series, D], and the averages after it."""
    rates = (bin_s / (AVERAGE_DURATIONS_S + bin_s)).astype(np.float32)[:, None, None]
    sums = np.empty((1 + len(series), *averages.shape), np.float32, like=series)
    weights = (series == series)[:, None] * rates
    sums[0], sums[1:, 0], sums[1:, 1] = averages, weights * _zero_nan(series)[:, None], weights
    run_recurrence((1 - weights)[:, None], sums[1:], averages)
    return sums[:-1, 0] / sums[:-1, 1], sums[1:]


def _describe_swaps(logs: Floats, jumps: Floats, noise: Floats, offset: Floats) -> list[Floats]:
    """Compare each detector with its partner: the one with the largest jump the opposite way.

    Return the partner's jump, and how much better the two continue each other than themselves.
    """
    scores = _zero_nan(jumps / noise) + 0 * offset  # NaN in a padded column
    after, before = (np.sqrt(np.fmax(np.exp(x) - offset, 0)) for x in (logs, logs - jumps))
    own = np.abs(after - before)
    # The first column with the highest score, and the first with the lowest.
    signed, columns = _stack_rows([scores, -scores]), np.arange(len(offset), dtype=np.float32)
    is_extreme = signed == np.fmax.reduce(signed, axis=2, keepdims=True)
    is_first = columns == np.where(is_extreme, columns, np.inf).min(axis=2, keepdims=True)
    candidates = _stack_rows([scores, after, before, own])[:, None]
    extremes = np.where(is_first[:, :, None], candidates, 0).sum(axis=3, keepdims=True)
    partners = np.where(scores[:, None] < 0, extremes[:, 0], extremes[:, 1])
    partner_scores, partner_after, partner_before, partner_own = partners.transpose(1, 0, 2)
    crossed = np.abs(after - partner_before) + np.abs(partner_after - before)
    margins = noise * (after + before) / 2 + 1e-6
    gains = np.log((2 * np.minimum(own, partner_own) + margins) / (crossed + margins))
    return [_compute_arcsinh(np.abs(partner_scores)) - 2, np.maximum(gains, -1)]
