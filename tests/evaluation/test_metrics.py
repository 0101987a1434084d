import numpy as np
import pytest

from splitcast.evaluation.metrics import (
    ErrorTotals,
    choose_block_rows,
    compute_gain,
    compute_interval,
    sum_errors,
)


def create_totals(block_errors):
    sums = np.repeat(np.asarray(block_errors, float)[:, None], 3, axis=1)
    return ErrorTotals(sums, np.ones_like(sums))


def test_mae_weights_every_scored_label_equally():
    errors = np.float32([1, 3, np.nan, 5, 11]).reshape(5, 1, 1)
    totals = sum_errors(errors, np.isfinite(errors), block_rows=2)
    assert totals.error_sums.ravel().tolist() == [4, 5, 11]
    assert totals.compute_mae().tolist() == [5]


def test_interval_matches_the_standard_error_of_the_blocks():
    block_errors = np.random.default_rng(1).normal(10, 2, 400)
    low, high = compute_interval(create_totals(block_errors).resample_mae()[:, 0])
    assert (high - low) / 2 == pytest.approx(1.96 * block_errors.std() / 20, rel=0.1)


def test_gain_is_paired_so_shared_variation_cancels():
    block_errors = np.array([5, 50, 8, 20, 13.0])
    gain = compute_gain(create_totals(0.99 * block_errors), create_totals(block_errors))
    assert [gain.percent, *gain.interval] == pytest.approx([1, 1, 1])


def test_blocks_are_days_unless_the_span_is_short():
    assert choose_block_rows(12 * 288, 300) == 288
    assert choose_block_rows(100, 300) == 20
