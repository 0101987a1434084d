"""Causal inputs of the reliability classifier. Arrays are [row, detector], in whole days.

Scales and correlations come from the first CALIBRATION_DAYS, which are never scored or trained on.
"""

import warnings
from typing import NamedTuple

import numpy as np
from scipy.ndimage import uniform_filter1d
from scipy.signal import lfilter

CALIBRATION_DAYS = 14
PEER_COUNT, SLOT_COUNT = 3, 2
COVARIATES, SLOTS = slice(30, 39), slice(39, 45)  # after 13 own features and 17 of the peers
FEATURE_COUNT = SLOTS.stop + 8
warnings.simplefilter("ignore", RuntimeWarning)  # statistics of columns without readings


class Residuals(NamedTuple):
    """In logarithms of (reading + offset)."""

    offset: np.ndarray  # [detector]
    high: np.ndarray  # [detector] the 85th percentile
    profile: np.ndarray  # the median of earlier days of the same type
    residual: np.ndarray
    change: np.ndarray  # of the residual, since the previous reading
    lower: np.ndarray  # residuals of the 20th and 80th percentiles
    upper: np.ndarray
    spread: np.ndarray
    noise: np.ndarray


def smooth_rows(values, width):
    is_present = np.isfinite(values)
    counts = uniform_filter1d(is_present.astype("f4"), width, 0)
    return uniform_filter1d(np.nan_to_num(values), width, 0) / np.where(
        counts > 1e-3, counts, np.nan
    )


def average_past(values, row_count):
    """An exponential moving average that skips NaN."""
    totals, counts = (
        lfilter([1], [1, 1 / row_count - 1], x, 0)
        for x in (np.nan_to_num(values), np.isfinite(values))
    )
    return totals / (counts + 1)


def read_previous(values):
    """Return the newest present value before each row."""
    rows = np.maximum.accumulate(np.isfinite(values) * np.arange(len(values))[:, None], 0)
    return np.vstack([values[:1], np.take_along_axis(values, rows, 0)[:-1]])


def compute_quantiles(values, fractions):
    """Along the last axis, ignoring NaN."""
    ordered, last = np.sort(values, -1), np.isfinite(values).sum(-1, keepdims=True) - 1
    indices = np.rint(last.clip(0) * np.array(fractions)).astype(int)
    return np.moveaxis(np.take_along_axis(ordered, indices, -1), -1, 0)


def compute_day_quantiles(values, day_rows, first_weekday, fractions):
    by_day = np.ascontiguousarray(values.reshape(-1, day_rows, values.shape[1]).transpose(1, 2, 0))
    kinds = np.maximum((first_weekday + np.arange(by_day.shape[2])) % 7, 4)
    result = np.full((len(fractions), len(kinds), day_rows, values.shape[1]), np.nan, "f4")
    for day in range(1, len(kinds)):
        earlier = np.arange(max(day - 28, 0), day)
        sources = earlier[kinds[earlier] == kinds[day]][-9:]
        if kinds[day] > 4:
            others = earlier[kinds[earlier] == 11 - kinds[day]][-1:]
            sources = np.append(sources, others)
        if len(sources) >= 3:
            result[:, day] = compute_quantiles(by_day[..., sources], fractions)
    return result.reshape(len(fractions), *values.shape)


def compute_residuals(values, day_rows, first_weekday):
    sample = values[: CALIBRATION_DAYS * day_rows : 5].T
    high = np.fmax(compute_quantiles(sample, [0.85])[0], 1e-3)
    offset = 0.05 * high
    logs = np.log(values + offset)
    # Smoothing reads a few rows after each time of an earlier day, all of which have arrived.
    lower, profile, upper = compute_day_quantiles(
        smooth_rows(logs, 3), day_rows, first_weekday, [0.2, 0.5, 0.8]
    )
    residual = logs - profile
    steps = smooth_rows(np.abs(logs - read_previous(logs)), max(day_rows // 24, 5))
    noise = compute_day_quantiles(steps, day_rows, first_weekday, [0.5])[0] + 0.01
    spread = np.hypot(np.hypot(0.6 * (upper - lower), noise), 0.02)
    change = residual - read_previous(residual)
    return Residuals(
        offset,
        np.log(high + offset),
        profile,
        residual,
        change,
        lower - profile,
        upper - profile,
        spread,
        noise,
    )


def compute_slots(residual, groups):
    """A stand-in for the first learned channel: rounded as in the product, NaN if withheld."""
    channels = 2 * np.tanh(residual / 0.6)
    slots = np.stack([channels[:, group].mean(1) for group in groups], 1)
    return np.rint(slots * 4) / 4 * 0.3


def select_peers(residual, candidates, day_rows, count, is_own):
    """Return the indices and correlations [detector, count] of the most similar candidates."""

    def standardize_signal(values):
        values = values[3 * day_rows : CALIBRATION_DAYS * day_rows]
        values = np.nan_to_num(values - smooth_rows(values, day_rows // 8))
        values = np.tanh(values / (4 * np.abs(values).mean(0) + 1e-6))
        return values / (np.linalg.norm(values, axis=0) + 1e-6)

    correlations = standardize_signal(residual).T @ standardize_signal(candidates)
    if is_own:
        np.fill_diagonal(correlations, -1)
    indices = np.argsort(-correlations, 1)[:, :count]
    return indices, np.take_along_axis(correlations, indices, 1)


def measure_swaps(readings, own):
    """Return how much better a detector and its best partner fit each other's profiles.

    The first result is for the newest reading, and the second for about the last 8.
    """
    expected = np.sqrt(np.fmax(np.exp(own.profile) - own.offset, 0) + 0 * own.profile)
    scales = 2 / (own.spread * np.exp(own.profile / 2))
    results, average = np.zeros((2, *readings.shape), "f4"), 0
    for row, roots in enumerate(np.sqrt(readings)):
        misfits = np.minimum(np.abs(roots[:, None] - expected[row]) * scales[row], 6)
        gains = misfits.diagonal()[:, None] - misfits
        gains = np.fmax(np.minimum(gains, gains.T), -2)
        average = 0.875 * average + 0.125 * gains
        results[:, row] = gains.max(1), average.max(1)
    return results / 2


def build_features(values, target, day_rows, first_weekday, slots, own=None):
    """Return features [row, detector, feature], the target's residuals and the peers' median."""
    own = own or compute_residuals(values[target], day_rows, first_weekday)
    readings, residual, spread, noise = values[target], own.residual, own.spread, own.noise
    indices, correlations = select_peers(residual, residual, day_rows, 5, True)
    peer_median = np.nan_to_num(compute_quantiles(residual[:, indices], [0.5])[0])
    peer_change = np.nan_to_num(compute_quantiles(own.change[:, indices], [0.5])[0])
    site_median = compute_quantiles(residual, [0.5])[0][:, None]
    difference = residual - peer_median
    calibration = np.abs(difference / spread)[: CALIBRATION_DAYS * day_rows : 3].T
    difference_spread = spread * (1.5 * compute_quantiles(calibration, [0.5])[0] + 0.05)
    level = residual + own.profile - own.high
    columns = [
        np.isfinite(residual),
        np.arcsinh(residual / spread),
        np.arcsinh(own.change / noise),
        np.abs(np.arcsinh(own.change / noise)),
        readings == read_previous(readings),
        readings == 0,
        np.arcsinh(4 * level),
        np.arcsinh(4 * (own.profile - own.high)),
        np.arcsinh((residual - own.lower).clip(max=0) / noise),
        np.arcsinh((residual - own.upper).clip(min=0) / noise),
        np.log(noise) / 2 + 1.5,
        target == "speed",
        np.log(288 / day_rows),
        np.arcsinh(difference / difference_spread),
        np.arcsinh((own.change - peer_change) / noise),
        np.arcsinh(peer_median / spread),
        np.arcsinh(site_median / spread),
        np.arcsinh(4 * np.fmin.reduce(level[:, indices], 2)),
    ]
    for rank in range(PEER_COUNT):
        peers = indices[:, rank]
        columns += [
            np.arcsinh(residual[:, peers] / spread),
            np.arcsinh(own.change[:, peers] / noise),
            np.arcsinh((residual - residual[:, peers]) / difference_spread),
            2 * correlations[:, rank] * np.isfinite(residual[:, peers]),
        ]
    parts = {target: own} | {
        name: compute_residuals(array, day_rows, first_weekday)
        for name, array in values.items()
        if name != target
    }
    if other := parts.get("flow" if target == "speed" else "speed"):
        columns += [
            np.isfinite(other.residual),
            np.arcsinh(other.residual / other.spread),
            np.arcsinh(other.change / other.noise),
            np.arcsinh(4 * (other.residual + other.profile - other.high)),
        ]
    else:
        columns += [0] * 4
    if len(parts) == 3:
        occupancy, products = parts["occupancy"], values["speed"] * values["occupancy"]
        ratios = values["flow"] / np.where(products > 0, products, np.nan)
        ratio = compute_residuals(ratios, day_rows, first_weekday)
        columns += [
            np.isfinite(ratio.residual),
            np.arcsinh(occupancy.residual / spread),
            np.arcsinh(occupancy.change / noise),
            np.arcsinh(ratio.residual / ratio.spread),
            np.arcsinh(ratio.change / ratio.noise),
        ]
    else:
        columns += [0] * 5
    indices, correlations = select_peers(residual, slots, day_rows, SLOT_COUNT, False)
    slot_changes = slots - read_previous(slots)
    for rank in range(SLOT_COUNT):
        nearest = slots[:, indices[:, rank]]
        columns += [
            np.arcsinh(nearest / spread),
            np.arcsinh(slot_changes[:, indices[:, rank]] / noise),
            2 * correlations[:, rank] * np.isfinite(nearest),
        ]
    # Long-term statistics: real detectors have recurring and lasting deviations.
    size = np.tanh(np.square(residual / spread / 4))
    columns += [
        3 * np.sqrt(average_past(size, 7 * day_rows)),
        3 * np.sqrt(average_past(size, day_rows)),
        average_past(np.arcsinh(residual / spread), day_rows // 2),
        np.roll(np.arcsinh(smooth_rows(residual, 5) / spread), day_rows, 0),
        3 * np.sqrt(np.nanmean(size, 1, keepdims=True)),
        3 * np.sqrt(average_past(np.tanh(np.square(own.change / noise / 6)), 3 * day_rows)),
        *measure_swaps(readings, own),
    ]
    features = np.empty((FEATURE_COUNT, *readings.shape), "f4")
    for index, column in enumerate(columns):
        features[index] = column
    np.copyto(features, 0, where=~np.isfinite(features))
    return features.transpose(1, 2, 0), own, peer_median
