"""An attack on pools that change: it knows the members of every slot in every message.

It conditions a Gaussian model of the single detectors' channels on all versions of the slots of
consecutive rows. That includes every difference of two overlapping pools, in one row or in two.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from splitcast.evaluation.metrics import Float64s
from splitcast.evaluation.reconstruction import standardize_columns
from splitcast.schema.arrays import Booleans, Floats

LAGS = range(-2, 3)  # of the rows around a reading
NOISE_VARIANCES = (0.005, 0.02, 0.08)  # of a slot's channel; the first is that of its rounding
RIDGE_PENALTY = 1e-2  # per known row


class PooledRows(NamedTuple):
    """One version of the live channels of the target."""

    channels: Floats  # [row, channel, column] of each detector, before the pooling
    weights: Floats  # [row, column, group]
    values: Floats  # [row, channel, group] as received
    is_late: Booleans  # [row, column] the detector lacks its newest reading


def attack_pools(
    own: Float64s,
    deviations: Float64s,
    known_channels: Floats,
    versions: Sequence[PooledRows],
    known_count: int,
) -> tuple[Float64s, Float64s]:
    """Estimate `deviations` [row, detector] from row known_count on, without and with `versions`.

    The attacker has its `own` columns, and the earlier rows of `deviations` and `known_channels`.
    It is granted the noise variance that estimates each detector best.
    """
    row_count, channel_count, column_count = known_channels.shape
    lagged = [np.roll(known_channels, -lag, axis=0).reshape(row_count, -1) for lag in LAGS]
    targets = np.hstack([*lagged, np.nan_to_num(deviations)])
    is_known = (np.arange(row_count) < known_count) & np.isfinite(deviations).any(axis=1)
    own = np.hstack([np.ones((row_count, 1)), standardize_columns(own)])
    gram = own[is_known].T @ own[is_known] + RIDGE_PENALTY * is_known.sum() * np.eye(own.shape[1])
    means = own @ np.linalg.solve(gram, own[is_known].T @ targets[is_known])
    size = len(LAGS) * channel_count * column_count
    covariance = np.cov((targets - means)[is_known], rowvar=False)[:size]
    unaided = means[known_count:, size:]
    attempts = np.repeat(unaided[None], len(NOISE_VARIANCES), axis=0)
    for row in range(known_count, row_count - LAGS[-1]):
        mixing, values = _collect_equations(versions, row)
        projected = mixing @ covariance
        gram, errors = projected[:, :size] @ mixing.T, values - mixing @ means[row, :size]
        for attempt, variance in zip(attempts, NOISE_VARIANCES, strict=True):
            factors = np.linalg.solve(gram + variance * np.eye(len(gram)), errors)
            attempt[row - known_count] += factors @ projected[:, size:]
    best = np.nansum(np.abs(attempts - deviations[known_count:]), axis=1).argmin(axis=0)
    return unaided, np.take_along_axis(attempts, best[None, None], axis=0)[0]


def _collect_equations(versions: Sequence[PooledRows], row: int) -> tuple[Float64s, Float64s]:
    """Return [equation, lag * channel * column] and [equation], for each distinct pool and value.

    The channels of a late member count as those of its previous row.
    """
    _, channel_count, column_count = versions[0].channels.shape
    equations: dict[tuple[int, int, bytes], tuple[Floats, float]] = {}
    for index, lag in enumerate(LAGS):
        for version in versions:
            weights, values = version.weights[row + lag].T, version.values[row + lag].T
            is_late = version.is_late[row + lag]
            parts = np.stack([weights * is_late, weights * ~is_late], axis=1)
            for group in np.flatnonzero(weights.any(axis=1)):
                for channel, value in enumerate(values[group].tolist()):
                    equations[index, channel, parts[group].tobytes()] = parts[group], value
    mixing = np.zeros((len(equations), 1 + len(LAGS), channel_count, column_count))
    for equation, ((index, channel, _), (parts, _)) in zip(mixing, equations.items(), strict=True):
        equation[index : index + 2, channel] = parts
    is_covered = ~mixing[:, 0].any(axis=(1, 2))  # by LAGS
    size = len(LAGS) * channel_count * column_count
    values = np.array([value for _, value in equations.values()])
    return mixing[is_covered, 1:].reshape(-1, size), values[is_covered]
