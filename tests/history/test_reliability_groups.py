import numpy as np
import pytest
from numpy.testing import assert_array_equal

from splitcast.compiler.executor import CompiledFunction
from splitcast.history.screening.reliability.groups import run_groups
from splitcast.history.screening.reliability.network import run_recurrence


def trace_totals(rows, totals, factors):
    terms = rows[:, 0] * rows[:, 1] * factors
    return [run_recurrence(np.ones(terms.shape, np.float32), terms.copy(), totals), terms]


@pytest.mark.parametrize("width", [3, 70])
@pytest.mark.parametrize("bin_count", [1, 6, 7, 20])
def test_padding_reaches_neither_the_outputs_nor_the_state(bin_count, width):
    random = np.random.default_rng(bin_count)
    first, second = random.integers(0, 9, (2, bin_count, 1, width)).astype(np.float32)
    initial, factors = random.integers(0, 9, (2, width)).astype(np.float32)
    function = CompiledFunction(trace_totals)
    (terms,), totals = run_groups(function, [first, second], initial, factors)
    assert_array_equal(terms, (first * second)[:, 0] * factors)
    assert_array_equal(totals, initial + terms.sum(axis=0))
