"""The features of a detector do not depend on the rows and columns that are computed with it."""

from dataclasses import fields, replace

import numpy as np
from numpy.testing import assert_allclose, assert_array_equal

from splitcast.model.features import build_inputs
from splitcast.model.window import COLUMN_COUNT, PAST_COUNT, Levels, Window
from splitcast.schema.time_grid import TimeGrid
from tests.history.support import create_parameters

DAY_COUNT = 15


def create_window(row_count, width):
    random = np.random.default_rng(0)

    def draw_values(*shape):
        values = random.gamma(20, 2, (row_count, *shape, width)).astype(np.float32)
        return np.where(random.random(values.shape) < 0.1, np.float32(np.nan), values)

    return Window(
        "speed",
        TimeGrid(create_parameters()),
        draw_values(PAST_COUNT),
        draw_values(3),
        draw_values(COLUMN_COUNT, DAY_COUNT),
        [draw_values(7, 5), None],
        np.arange(1, DAY_COUNT + 1),
        random.integers(0, 7, (row_count, DAY_COUNT + 1)),
        random.random(row_count, np.float32),
    )


def create_levels(width):
    return Levels(np.full(width, 40, np.float32), np.full(width, 50, np.float32))


def test_padded_blocks_equal_one_of_them_alone():
    window = create_window(2, 70)
    part = replace(
        window,
        today=window.today[1:, ..., 35:],
        labels=window.labels[1:, ..., 35:],
        days=window.days[1:, ..., 35:],
        covariates=[window.covariates[0][1:, ..., 35:], None],
        weekdays=window.weekdays[1:],
        day_fractions=window.day_fractions[1:],
    )
    both = build_inputs(window, create_levels(70), 2)
    alone = build_inputs(part, create_levels(35), 1)
    for name in (field.name for field in fields(both)):
        assert_allclose(getattr(both, name)[1:, ..., 35:], getattr(alone, name), 1e-4, 1e-4)


def test_a_day_far_above_the_median_day_is_ignored():
    window = create_window(1, 35)
    for column in range(DAY_COUNT + 1):
        window.days[0, :, :column, column] *= 10
    is_ignored = build_inputs(window, create_levels(35), 1).day_priors[0] == 0
    counts = np.arange(35) * (np.arange(35) <= DAY_COUNT // 2)  # more are the median themselves
    assert_array_equal(is_ignored, np.arange(DAY_COUNT)[:, None] < counts)
