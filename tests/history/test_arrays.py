"""The array helpers of the screening equal their plain definitions."""

from unittest.mock import Mock

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from splitcast.compiler.row_loops import accumulate_rows, fill_forward, select_values, sum_runs
from splitcast.history.screening.levels import LevelMeter, measure_levels
from splitcast.history.screening.pass_cache import PassCache
from splitcast.schema.arrays import count_columns, mask_values


@pytest.mark.parametrize("width", [1, 5, 16, 37, 300])
@pytest.mark.parametrize("row_count", [1, 17, 255, 256, 257, 1000])
def test_rows_accumulate_and_fill_in_any_number(row_count, width):
    random = np.random.default_rng(row_count)
    values = random.integers(-99, 1000, (row_count, width), np.int32)
    for function, items in ((np.add, values * np.int64(1 << 40)), (np.maximum, values)):
        assert_array_equal(accumulate_rows(function, items.copy()), function.accumulate(items))
    is_set = random.random(values.shape) < np.resize((0, 0.01, 0.5, 0.9, 1), width)
    for items in (values.astype(np.float32), values.astype(np.uint8), values > 400):
        expected = [items[-1]]
        for row, mask in zip(items, is_set, strict=True):
            expected.append(np.where(mask, row, expected[-1]))
        assert_array_equal(fill_forward(items, is_set, items[-1]), expected, strict=True)
    for terms in (values, values > 400):
        expected = [np.arange(width)]
        for row, mask in zip(terms, is_set, strict=True):
            expected.append(np.where(mask, 0, expected[-1]) + row)
        assert_array_equal(sum_runs(terms, is_set, expected[0]), expected[1:])
        assert_array_equal(sum_runs(terms, np.False_), terms.cumsum(axis=0))
    floats = values.astype(np.float32)[::-1]
    for others in (np.nan, 0, -floats):
        expected = np.where(is_set, floats, others)
        assert select_values(is_set, floats, others).tobytes() == expected.tobytes()
    assert_array_equal(count_columns(values > -99), (values > -99).sum(axis=1), strict=True)


def test_a_further_pass_repeats_only_the_calls_with_other_inputs():
    function, cache, values = Mock(), PassCache(), np.float32([np.nan, 0])
    for arguments, expected_count in [
        ((values, (range(2), 1)), 1),
        ((values.copy(), (range(2), 1)), 1),
        ((np.float32([np.nan, -0.0]), (range(2), 1)), 2),
        ((values, (range(2), 1)), 3),
        ((values, (range(3), 1)), 4),
        ((values[None], (range(3), 1)), 5),
    ]:
        cache.call(function, *arguments)
        assert function.call_count == expected_count


@pytest.mark.parametrize("is_count", [False, True])
def test_levels_of_changed_rows_equal_a_new_measurement(is_count):
    random = np.random.default_rng(0)
    typical = random.uniform(0, 9, (200, 6)).astype(np.float32)
    values, meter = random.poisson(typical).astype(np.float32), LevelMeter(typical, is_count)
    typical[:20] = np.nan
    for _ in range(4):
        values = select_values(random.random(values.shape) < 0.9, values)
        assert_array_equal(meter.measure_values(values), measure_levels(values, typical, is_count))


@pytest.mark.parametrize("count", [1, 1000])
def test_a_masked_value_has_the_bytes_of_nan(count):
    values = np.float32([-0.0, 0, -1e-30, 7.5, 3e38, -3e38, -np.nan] * count)
    is_masked = np.array([1, 0, 1, 0, 1, 0, 0] * count, np.bool_)
    expected = np.where(is_masked, np.float32(np.nan), values)
    assert mask_values(values, is_masked).tobytes() == expected.tobytes()
