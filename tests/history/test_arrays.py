"""The array helpers of the screening equal their plain definitions."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from splitcast.schema.arrays import accumulate_rows, fill_forward, mask_values


@pytest.mark.parametrize("row_count", [1, 17, 255, 256, 257, 1000])
def test_rows_accumulate_and_fill_in_any_number(row_count):
    random = np.random.default_rng(row_count)
    values = random.integers(0, 1000, (row_count, 5), np.int32)
    for function in (np.add, np.maximum):
        assert_array_equal(accumulate_rows(function, values.copy()), function.accumulate(values))
    is_set, expected = random.random(values.shape) < (0, 0.01, 0.5, 0.9, 1), [np.arange(5)]
    for row, mask in zip(values, is_set, strict=True):
        expected.append(np.where(mask, row, expected[-1]))
    assert_array_equal(fill_forward(values, is_set, expected[0]), expected)


@pytest.mark.parametrize("count", [1, 1000])
def test_a_masked_value_has_the_bytes_of_nan(count):
    values = np.float32([-0.0, 0, -1e-30, 7.5, 3e38, -3e38, -np.nan] * count)
    is_masked = np.array([1, 0, 1, 0, 1, 0, 0] * count, np.bool_)
    expected = np.where(is_masked, np.float32(np.nan), values)
    assert mask_values(values, is_masked).tobytes() == expected.tobytes()
