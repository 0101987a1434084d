import numpy as np

from splitcast.evaluation.inversion import invert_encoder

GENERATOR_SEED = 0


def measure_error(encode):
    readings = np.random.default_rng(GENERATOR_SEED).normal(0, 1, (3000, 2))
    estimates = invert_encoder(encode(readings), readings, np.zeros_like(readings), 2500)
    return np.abs(estimates - readings[2500:]).mean()


def test_nonlinear_channels_of_a_group_reveal_more_than_its_mean():
    def encode(readings):
        first, second = readings.T
        return np.column_stack([first + second, np.abs(first + 1) + np.abs(second - 1)])

    mean_error = measure_error(lambda readings: readings.mean(axis=1, keepdims=True))
    assert mean_error > 0.5  # theory: 0.56
    assert measure_error(encode) < 0.6 * mean_error


def test_unrelated_columns_reveal_nothing():
    assert measure_error(lambda readings: np.roll(readings, 7, axis=0)) > 0.75  # theory: 0.80
