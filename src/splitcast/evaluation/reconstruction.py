"""Regressions with which a curious neighbor estimates another site's readings.

Every array is [time, column]. `own` columns come from the neighbor's own detectors and the clock,
and `received` columns from the messages that it was sent. Only `readings` may contain NaN.
"""

import numpy as np
from numpy.typing import NDArray

from splitcast.evaluation.metrics import Floats

RIDGE_PENALTIES = (1.0, 10.0, 100.0, 1000.0)
FOLD_COUNT = 6
BLOCKS_PER_FOLD = 4
SELECTED_COLUMN_COUNTS = (1, 2, 4, 8, 16)
BLIND_COLUMN_COUNT = 2
EPSILON = 1e-9


def standardize_columns(values: Floats) -> Floats:
    """Return columns with mean 0 and variance 1. NaN values and constant columns become 0."""
    centered = np.nan_to_num(values - _get_column_means(values))
    standardized: Floats = centered / (centered.std(axis=0) + EPSILON)
    return standardized


def find_max_correlation(received: Floats, readings: Floats) -> float:
    """Return the largest |r| of a received column and a detector; 1 is a rescaled reading."""
    correlations = [0.0]
    for series in readings.T:
        is_known = np.isfinite(series)
        products = standardize_columns(series[is_known]) @ standardize_columns(received[is_known])
        correlations.append(float(np.abs(products).max() / is_known.sum()))
    return max(correlations)


def reconstruct_blind(own: Floats, received: Floats, readings: Floats) -> Floats:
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
        estimates[:, index] = _fit_least_squares(design, series, is_known)
    return estimates


def reconstruct_from_known_rows(
    own: Floats, received: Floats, known_readings: Floats, known_rows: slice
) -> Floats:
    """Return [attempt, time, detector] estimates that are fitted to `known_readings` alone.

    A ridge regression on `own` is the first attempt. The others also explain its residual by the
    residuals of a growing number of `received` columns under the same regression.
    """
    filled = np.where(np.isnan(known_readings), _get_column_means(known_readings), known_readings)
    smoother = min(
        (_build_ridge_smoother(own, known_rows, penalty) for penalty in RIDGE_PENALTIES),
        key=lambda matrix: np.abs(matrix[known_rows] @ filled - filled).mean(),
    )
    unaided = smoother @ filled
    if not received.size:
        return unaided[None]
    received_residuals = received - smoother @ received[known_rows]
    estimates = np.repeat(unaided[None], 1 + len(SELECTED_COLUMN_COUNTS), axis=0)
    for index, series in enumerate(known_readings.T):
        residual = np.full(len(own), np.nan)
        residual[known_rows] = series - unaided[known_rows, index]
        is_known = np.isfinite(residual)
        design = _append_best_columns(
            np.empty((len(own), 0)),
            received_residuals,
            residual,
            is_known,
            max(SELECTED_COLUMN_COUNTS),
        )
        for attempt, count in enumerate(SELECTED_COLUMN_COUNTS, start=1):
            estimates[attempt, :, index] += _fit_least_squares(
                design[:, :count], residual, is_known
            )
    return estimates


def _get_column_means(values: Floats) -> Floats:
    means: Floats = np.nansum(values, axis=0) / np.maximum(np.isfinite(values).sum(axis=0), 1)
    return means


def _build_ridge_smoother(own: Floats, known_rows: slice, penalty: float) -> Floats:
    """Return the [time, known row] matrix that maps known values to their ridge estimates.

    The estimates of the known rows are cross-validated in blocks, so their residuals are not
    shrunk by overfitting.
    """
    kernel = own @ own[known_rows].T + max(RIDGE_PENALTIES) * 100  # the constant is the intercept
    gram = kernel[known_rows] + penalty * np.eye(kernel.shape[1])
    smoother: Floats = kernel @ np.linalg.inv(gram)
    folds = np.arange(len(gram)) * FOLD_COUNT * BLOCKS_PER_FOLD // len(gram) % FOLD_COUNT
    smoother[known_rows] = 0
    for fold in range(FOLD_COUNT):
        held_out, fitted = folds == fold, folds != fold
        weights = np.linalg.solve(gram[np.ix_(fitted, fitted)], gram[np.ix_(fitted, held_out)])
        smoother[known_rows][np.ix_(held_out, fitted)] = weights.T
    return smoother


def _append_best_columns(
    design: Floats, candidates: Floats, series: Floats, is_known: NDArray[np.bool_], count: int
) -> Floats:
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


def _fit_least_squares(design: Floats, series: Floats, is_known: NDArray[np.bool_]) -> Floats:
    estimates: Floats = design @ np.linalg.lstsq(design[is_known], series[is_known], 1e-6)[0]
    return estimates
