import numpy as np
import pytest

from splitcast.evaluation.reconstruction import (
    find_max_correlation,
    reconstruct_blind,
    reconstruct_from_known_rows,
)

GENERATOR = np.random.default_rng(0)
OWN = GENERATOR.normal(size=(600, 5))
READINGS = GENERATOR.poisson(100, (600, 3)) + np.rint(10 * OWN[:, :3])
NOISE = GENERATOR.normal(size=(600, 20))
KNOWN_ROWS = slice(200, 400)


def test_rescaled_reading_is_detected_and_recovered_without_known_rows():
    received = np.column_stack([NOISE, 3 - 0.01 * READINGS[:, 1]])
    assert find_max_correlation(received, READINGS) == pytest.approx(1)
    estimates = reconstruct_blind(OWN, received, READINGS)
    np.testing.assert_array_equal(np.rint(estimates[:, 1]), READINGS[:, 1])


def test_invertible_mixture_is_recovered_from_known_rows():
    received = np.column_stack([NOISE, READINGS @ [[1, 1, 0], [0, 1, 1], [1, 0, 1]]])
    attempts = reconstruct_from_known_rows(OWN, received, READINGS[KNOWN_ROWS, 0], KNOWN_ROWS)
    np.testing.assert_array_equal(np.rint(attempts[-1]), READINGS[:, 0])


def test_unrelated_messages_reveal_nothing():
    attempts = reconstruct_from_known_rows(OWN, NOISE, READINGS[KNOWN_ROWS, 0], KNOWN_ROWS)
    errors = np.abs(attempts - READINGS[:, 0])[:, :200].mean(axis=1)
    assert errors.min() == pytest.approx(8, rel=0.1)  # the Poisson noise alone
    assert find_max_correlation(NOISE, READINGS) < 0.2
