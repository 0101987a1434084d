"""The generated loops against NumPy, for each instruction set that this processor has."""

from functools import partial

import numpy as np
import pytest

from splitcast.compiler.executor import CompiledFunction
from splitcast.compiler.gather import gather_rows
from splitcast.compiler.loops import list_supported_targets
from splitcast.compiler.row_loops import run_loop

pytestmark = pytest.mark.parametrize(
    "target", list_supported_targets(), ids=lambda target: target.features
)

SPECIAL_VALUES = [0, -0.0, 1, -1, 0.5, 1.5, 2.5, 1e-30, 1e-42, 88.7, 89, -103, 3e38, -3e38]
SPECIAL_VALUES += [np.inf, -np.inf, np.nan]
UNARY_FUNCTIONS = [np.negative, np.absolute, np.sqrt, np.rint]
BINARY_FUNCTIONS = [np.add, np.subtract, np.multiply, np.divide, np.copysign]
BINARY_FUNCTIONS += [np.maximum, np.minimum, np.fmax, np.fmin]
COMPARISONS = [np.less, np.less_equal, np.greater, np.greater_equal, np.equal, np.not_equal]


def run_compiled(function, target, *inputs):
    return CompiledFunction(lambda *items: [function(*items)], target).run(*inputs)[0]


@np.errstate(all="ignore")
def test_exact_operations_equal_numpy_on_all_pairs_of_special_values(target):
    values = np.array(SPECIAL_VALUES, np.float32)
    for function in [*UNARY_FUNCTIONS, *BINARY_FUNCTIONS, *COMPARISONS]:
        inputs = (values[:, None], values)[-function.nin :]
        actual = run_compiled(function, target, *inputs)
        np.testing.assert_array_equal(actual, function(*inputs), function.__name__, strict=True)


@pytest.mark.parametrize("function", [np.add, np.maximum, np.minimum, np.fmax, np.fmin])
def test_reductions_treat_nan_as_numpy_does(target, function):
    values = np.random.default_rng(0).integers(-99, 99, (3, 37, 70)).astype(np.float32)
    values[0, 0], values[1, ::9, ::23] = np.nan, np.nan
    for axis in (0, 1, -1, (0, 2), None):
        reduce = partial(function.reduce, axis=axis)
        np.testing.assert_array_equal(run_compiled(reduce, target, values), reduce(values))


@pytest.mark.parametrize("function", [np.exp, np.tanh, np.log])
@np.errstate(all="ignore")
def test_approximated_functions_are_within_four_roundings(target, function):
    magnitudes = np.geomspace(1e-8, 120, 50_000)
    values = np.concatenate([magnitudes, -magnitudes, SPECIAL_VALUES]).astype(np.float32)
    expected = function(values.astype(np.float64)).astype(np.float32)
    actual = run_compiled(function, target, values)
    np.testing.assert_allclose(actual, expected, rtol=4 * 2**-23, atol=2**-148)
    assert function is not np.tanh or np.nanmax(np.abs(actual)) == 1


@np.errstate(all="ignore")
def test_rounding_to_float16_has_the_bits_of_numpy(target):
    """The values are at and beside each float16, and each tie between two."""
    bits = (np.arange(1 << 20, dtype=np.uint32) << 12) + np.array([[-1], [0], [1]])
    values = bits.astype(np.uint32).view(np.float32)[:, 1:]
    values[np.isnan(values)] = np.nan  # some processors change the payload of a signaling one
    run_loop("copy", halves := np.empty(values.shape, np.float16), values, target=target)
    assert halves.tobytes() == values.astype(np.float16).tobytes()


@pytest.mark.parametrize("width", [3, 37])
def test_a_row_may_depend_on_the_previous_output_row(target, width):
    totals, terms = np.ones((51, width), np.int32), np.ones((50, width), np.bool_)
    is_start = np.tile(np.arange(50)[:, None] % 7 == 6, width)
    run_loop("add_to_run", totals[1:], is_start, terms, totals[:-1], target=target)
    np.testing.assert_array_equal(totals, np.tile(np.arange(51)[:, None] % 7 + 1, width))


def run_random_program(seed, *inputs):
    """Every value stays a small integer, so that any order of a sum gives the same result."""
    generator, arrays = np.random.default_rng(seed), list(inputs)

    def select_view(shape):
        """Return a view of a random array, with a random order and direction of its axes."""
        for index in generator.permutation(len(arrays)):
            array = arrays[index].transpose(generator.permutation(3).tolist())
            if all(size >= needed for size, needed in zip(array.shape, shape, strict=True)):
                array = array[:, ::-1] if generator.random() < 0.1 else array
                starts = generator.integers(np.subtract(array.shape, shape) + 1).tolist()
                return array[tuple(map(slice, starts, np.add(starts, shape).tolist()))]
        return first.copy() if first.shape == shape else np.ones(shape, np.float32)

    for _ in range(14):
        first = arrays[generator.integers(len(arrays))]
        first = first.mT if generator.random() < 0.3 else first
        second = select_view(tuple(1 if generator.random() < 0.2 else x for x in first.shape))
        axis = int(generator.integers(3))
        match generator.integers(11):
            case 0:
                first[...] = second
            case 1:
                np.maximum(first, second, out=first)
            case 2:
                arrays.append(np.where(first > second, first - 1, second))
            case 3 | 4:
                column_count = int(generator.choice([0, 1, 3, 5, 9, 16, 19, 48, 50, 64, 70, 131]))
                matrices = select_view((len(first), first.shape[2], column_count))
                total = first @ matrices[: 1 if axis else None]
                if generator.random() < 0.5:
                    total += first @ matrices
                if generator.random() < 0.5:
                    total = first @ matrices + select_view(total.shape).copy() + total
                arrays.append(np.minimum(np.abs(total), 60))
            case 5:
                arrays.append(np.concatenate([first, first * -1, first], axis)[:3, :140, :140])
            case 6:
                arrays.append(np.minimum(np.abs(first.sum(axis, keepdims=True)), 60))
            case 7 if first.size:
                arrays.append(first.max(axis, keepdims=True) * (second != 0))
            case 8 if first.size:
                arrays.append(first.take(generator.integers(first.shape[axis], size=3), axis))
            case 9:
                arrays.append(first.reshape(first.shape[0], first.shape[2], first.shape[1]).copy())
            case 10:
                products = np.einsum("bik,bjk->bij", first[:, :4], first[:, :9] * 1)
                arrays.append(np.minimum(np.abs(products), 60))
    return [arrays[index] for index in generator.integers(len(arrays), size=3)] + arrays[-2:]


def test_random_programs_equal_numpy_and_write_nothing_outside_their_arrays(target):
    generator = np.random.default_rng(0)
    for seed in range(120):
        shapes = [(3, 140, 140), *generator.integers(1, [4, 40, 100], size=(3, 3)).tolist()]
        padded = [generator.integers(-9, 9, (x + 2, y, z)).astype(np.float32) for x, y, z in shapes]
        expected_padded = [item.copy() for item in padded]
        compiled = CompiledFunction(partial(run_random_program, seed), target)
        for _ in range(2):
            expected = run_random_program(seed, *(item[1:-1] for item in expected_padded))
            actual = compiled.run(*(item[1:-1] for item in padded))
            for pair in zip(actual + padded, expected + expected_padded, strict=True):
                assert np.array_equal(*pair), seed


@pytest.mark.parametrize("width", [1, 3, 4, 7, 16, 21, 133])
def test_gathered_rows_equal_numpy_for_every_16_bit_value(target, width):
    codes = np.resize(np.arange(1 << 16, dtype=np.uint16), (1 + (1 << 16) // width, width))
    indexes = np.random.default_rng(0).permutation(len(codes))[None].repeat(2, axis=0)
    halves = codes.view(np.float16)
    expected = halves[indexes].astype(np.float32)
    np.testing.assert_array_equal(gather_rows(halves, indexes, 1, target), expected, strict=True)
    floats = halves.astype(np.float32)
    np.testing.assert_array_equal(gather_rows(floats, indexes, 1, target), expected, strict=True)
    expected = np.where(codes == 0xFFFF, np.nan, codes / np.float32(60))[indexes]
    np.testing.assert_array_equal(gather_rows(codes, indexes, 60, target), expected, strict=True)
    assert gather_rows(codes, indexes[:, :0], 1, target).shape == (2, 0, width)
