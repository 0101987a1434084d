"""Regressions with which a curious neighbor estimates another site's readings.

Every array is [time, column]. `own` columns come from the neighbor's own detectors and the clock,
and `received` columns from the messages that it was sent. Only `readings` may contain NaN.
"""

from itertools import product

import numpy as np
from numpy.typing import NDArray

from splitcast.evaluation.metrics import Float64s

CLOSEST_OWN_COLUMN_COUNT = 3
# Ridge penalties of (all own columns, the closest ones)
OWN_PENALTIES = ((100.0, 100.0), (10.0, 10.0), (100.0, 0.1))
# (number of received columns, their ridge penalty)
RECEIVED_PRIORS = ((0, 1.0), (1, 10.0), (3, 10.0), (6, 1.0), (16, 30.0), (16, 0.001))
BLIND_COLUMN_COUNT = 2
EPSILON = 1e-9


def standardize_columns(values: Float64s) -> Float64s:
    """Return columns with mean 0 and variance 1. NaN values and constant columns become 0."""
    means = np.nansum(values, axis=0) / np.maximum(np.isfinite(values).sum(axis=0), 1)
    centered = np.nan_to_num(values - means)
    standardized: Float64s = centered / (centered.std(axis=0) + EPSILON)
    return standardized


def find_max_correlation(received: Float64s, readings: Float64s) -> float:
    """Return the largest |r| of a received column and a detector; 1 is a rescaled reading."""
    correlations = [0.0]
    for series in readings.T:
        is_known = np.isfinite(series)
        products = standardize_columns(series[is_known]) @ standardize_columns(received[is_known])
        correlations.append(float(np.abs(products).max() / max(is_known.sum(), 1)))
    return max(correlations)


def reconstruct_blind(own: Float64s, received: Float64s, readings: Float64s) -> Float64s:
    """Estimate each detector from one own column and BLIND_COLUMN_COUNT received columns.

    A neighbor without known readings has to guess the columns and their coefficients. Here it is
    given the ones that fit the true `readings` best.
    """
    estimates = np.empty_like(readings)
    for index, series in enumerate(readings.T):
        is_known = np.isfinite(series)
        design = np.ones((len(series), 1))
        design = _append_best_columns(design, own, series, is_known, 1)
        design = _append_best_columns(design, received, series, is_known, BLIND_COLUMN_COUNT)
        estimates[:, index] = design @ np.linalg.lstsq(design[is_known], series[is_known])[0]
    return estimates


def reconstruct_from_known_rows(
    own: Float64s, received: Float64s, known_series: Float64s, known_rows: slice
) -> Float64s:
    """Return [attempt, time] ridge estimates of one detector, fitted to `known_series` alone.

    Columns are ranked by the correlation of their changes with the detector's. Ranking by levels
    picks columns that only share its daily pattern.
    """
    is_known = np.isfinite(known_series)
    own_ranking, received_ranking = (
        _rank_columns(columns[known_rows], known_series) for columns in (own, received)
    )
    groups = [
        np.ones((len(own), 1)),
        own,
        own[:, own_ranking[:CLOSEST_OWN_COLUMN_COUNT]],
        received[:, received_ranking[: max(RECEIVED_PRIORS)[0]]],
    ]
    design = np.hstack(groups)
    known_design = design[known_rows][is_known]
    gram, moments = known_design.T @ known_design, known_design.T @ known_series[is_known]
    sizes = [group.shape[1] for group in groups]
    weights = []
    for own_penalties, (count, penalty) in product(OWN_PENALTIES, RECEIVED_PRIORS):
        used = slice(sum(sizes[:-1]) + count)
        penalties = np.repeat([EPSILON, *own_penalties, penalty], sizes)[used]
        weights.append(np.zeros(len(gram)))
        weights[-1][used] = np.linalg.solve(gram[used, used] + np.diag(penalties), moments[used])
    estimates: Float64s = np.array(weights) @ design.T
    return estimates


def _rank_columns(columns: Float64s, series: Float64s) -> NDArray[np.intp]:
    changes = standardize_columns(np.diff(columns, axis=0))
    return np.argsort(-np.abs(standardize_columns(np.diff(series)) @ changes))


def _append_best_columns(
    design: Float64s,
    candidates: Float64s,
    series: Float64s,
    is_known: NDArray[np.bool_],
    count: int,
) -> Float64s:
    """Extend `design` by forward selection of up to `count` columns of `candidates`."""
    stacked = np.column_stack([series, candidates])[is_known]
    stacked -= design[is_known] @ (np.linalg.pinv(design[is_known]) @ stacked)
    selected = []
    for _ in range(min(count, candidates.shape[1])):
        norms = np.einsum("tc,tc->c", stacked, stacked) + EPSILON
        best = int(np.argmax(((stacked[:, 0] @ stacked) ** 2 / norms)[1:]))
        selected.append(best)
        column = stacked[:, 1 + best]
        stacked -= np.outer(column, column @ stacked / norms[1 + best])
    return np.column_stack([design, candidates[:, selected]])
