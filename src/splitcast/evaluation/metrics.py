"""Mean absolute errors and their block-bootstrap confidence intervals."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from splitcast.schema.time_grid import DAY_S

CONFIDENCE_LEVEL = 0.95
RESAMPLE_COUNT = 2000
MIN_BLOCK_COUNT = 5

Float64s = NDArray[np.float64]


@dataclass(frozen=True)
class ErrorTotals:
    """Absolute errors summed over blocks of time; both arrays are [block, horizon]."""

    error_sums: Float64s
    label_counts: Float64s

    def __add__(self, other: "ErrorTotals") -> "ErrorTotals":
        return ErrorTotals(
            self.error_sums + other.error_sums, self.label_counts + other.label_counts
        )

    def compute_mae(self, block_weights: Float64s | None = None) -> Float64s:
        """Return [..., horizon] for `block_weights` [..., block]; NaN where there is no label."""
        weights = np.ones(len(self.error_sums)) if block_weights is None else block_weights
        with np.errstate(invalid="ignore"):
            return (weights @ self.error_sums) / (weights @ self.label_counts)

    def resample_mae(self) -> Float64s:
        """Return [resample, horizon]. The fixed seed pairs the resamples of all predictors."""
        block_count = len(self.error_sums)
        probabilities = np.full(block_count, 1 / block_count)
        weights = np.random.default_rng(0).multinomial(block_count, probabilities, RESAMPLE_COUNT)
        return self.compute_mae(weights.astype(np.float64))


@dataclass(frozen=True)
class Gain:
    """Percent by which a variant's MAE is below a control's. Positive is better."""

    percent: float  # of the mean MAE over horizons
    interval: list[float]
    percent_by_horizon: list[float]


def choose_block_rows(origin_count: int, interval_s: int) -> int:
    """Return the origins per bootstrap block: one day, or fewer when few days are scored."""
    return min(DAY_S // interval_s, -(-origin_count // MIN_BLOCK_COUNT))


def sum_errors(
    errors: NDArray[np.float32], is_scored: NDArray[np.bool_], block_rows: int
) -> ErrorTotals:
    """Reduce the [origin, detector, horizon] absolute errors that `is_scored` selects."""
    block_starts = np.arange(0, len(errors), block_rows)
    return ErrorTotals(
        np.add.reduceat(np.where(is_scored, errors, 0).sum(axis=1, dtype=float), block_starts),
        np.add.reduceat(is_scored.sum(axis=1, dtype=float), block_starts),
    )


def compute_interval(resamples: Float64s) -> list[float]:
    """Return the percentile interval of the finite `resamples`."""
    finite = resamples[np.isfinite(resamples)]
    if not len(finite):
        return [np.nan, np.nan]
    tail = (1 - CONFIDENCE_LEVEL) / 2
    return [float(bound) for bound in np.quantile(finite, [tail, 1 - tail])]


def compute_gain(variant: ErrorTotals, control: ErrorTotals) -> Gain:
    """Compare two predictors on the same resampled blocks."""
    variant_mae, control_mae = variant.compute_mae(), control.compute_mae()
    with np.errstate(invalid="ignore", divide="ignore"):
        ratios = variant.resample_mae().mean(axis=1) / control.resample_mae().mean(axis=1)
        return Gain(
            percent=float(100 * (1 - variant_mae.mean() / control_mae.mean())),
            interval=compute_interval(100 * (1 - ratios)),
            percent_by_horizon=(100 * (1 - variant_mae / control_mae)).tolist(),
        )
