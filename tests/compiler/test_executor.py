from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

from splitcast.compiler.executor import CompiledFunction


def compute_outputs(weights, total, first, second):
    hidden = np.maximum(weights @ first, 0) + 0.5 * second[:, :1]
    joined = np.concatenate([hidden, np.rint(hidden), np.ones((3, 2), np.float32)], 1)
    total += joined.sum(1, keepdims=True)
    return [joined.mT.reshape(2, -1), hidden.sum(0, keepdims=True).repeat(2, 0)]


def test_run_equals_the_function_on_new_values_shapes_and_strides():
    generator, compiled = np.random.default_rng(0), CompiledFunction(compute_outputs)
    total, expected_total = np.zeros((2, 3, 1), np.float32)
    for column_count, stride in (5, 1), (5, 2), (40, 1), (5, -1):
        weights, first, second = (
            generator.integers(-9, 9, (rows, 99)).astype(np.float32)[:, ::stride][:, :columns]
            for rows, columns in ((3, 4), (4, column_count), (3, column_count))
        )
        expected = compute_outputs(weights, expected_total, first, second)
        for pair in zip(compiled.run(weights, total, first, second), expected, strict=True):
            assert np.array_equal(*pair)
        assert np.array_equal(total, expected_total)


@pytest.mark.parametrize(
    "function",
    [
        bool,
        np.asarray,
        np.sort,
        np.add.reduce,
        np.sin,
        partial(np.subtract.reduce, axis=0),
        lambda values: values[[0, 1]],
        lambda values: values * np.ones(2, np.float64),
        lambda values: np.negative(values, out=np.ones((2, 2), np.float32)),
    ],
)
def test_code_that_a_run_would_not_repeat_is_rejected(function):
    with pytest.raises(TypeError):
        CompiledFunction(lambda values: [function(values)]).run(np.ones((2, 2), np.float32))


def test_integer_addition_to_the_bits_of_a_product_is_not_fused_with_it():
    def add_bits(values):
        return [(values @ values).view(np.uint32) + values.view(np.uint32)]

    values = np.ones((2, 2), np.float32)
    assert np.array_equal(CompiledFunction(add_bits).run(values), add_bits(values))


def test_written_input_must_be_contiguous_and_writeable():
    compiled = CompiledFunction(lambda values: [np.negative(values, out=values)])
    compiled.run(np.ones(2, np.float32))
    for values in np.ones(4, np.float32)[::2], np.frombuffer(bytes(8), np.float32):
        with pytest.raises(ValueError, match="input 0 is written"):
            compiled.run(values)


def run_random_program(seed, *inputs):
    """Mix the operations whose copies and buffers a plan may remove or share."""
    generator, arrays = np.random.default_rng(seed), list(inputs)
    for _ in range(12):
        first, second = (arrays[i] for i in generator.integers(len(arrays), size=2))
        match generator.integers(9):
            case 0:
                first[...] = second
            case 1:
                first += second
            case 2:
                arrays.append(first - second)
            case 3:
                arrays.append(first.mT + second)
            case 4:
                product = first @ second.mT
                arrays.append(product - np.rint(product / 7) * 7)
            case 5:
                arrays.append(np.concatenate([first, second], 0)[2:6])
            case 6:
                arrays.append(np.where(first > second[:1], first, 1))
            case 7:
                first[2:] = first.take([3, 2], 0) * second[:2]
            case 8:
                first += np.eye(4, dtype=np.float32)[::-1] @ second
    return [arrays[i] for i in generator.integers(len(arrays), size=2)]


def test_random_programs_that_write_their_arrays_run_exactly():
    generator = np.random.default_rng(0)
    for seed in range(400):
        inputs = generator.integers(4, size=(3, 4, 4)).astype(np.float32)
        expected_inputs = inputs.copy()
        compiled = CompiledFunction(partial(run_random_program, seed))
        for _ in range(2):
            expected = run_random_program(seed, *expected_inputs)
            assert np.array_equal(compiled.run(*inputs), expected), seed
            assert np.array_equal(inputs, expected_inputs), seed


def test_outputs_stay_valid_while_threads_run_one_function_and_their_workspaces_grow():
    compiled = CompiledFunction(lambda values: [(values * 2 + 1) * 3])
    inputs = [np.full(100_000 * (1 + index % 8), index, np.float32) for index in range(32)]
    with ThreadPoolExecutor(4) as pool:
        outputs = list(pool.map(compiled.run, inputs))
    for values, [output] in zip(inputs, outputs, strict=True):
        assert np.array_equal(output, values * 6 + 3)


def _create_read_only(values):
    values.flags.writeable = False
    return values


@pytest.mark.parametrize(
    "values",
    [
        np.arange(6, dtype=np.float32).reshape(3, 2),
        np.arange(8, dtype=np.float32).reshape(2, 4),
        np.arange(6, dtype=np.float32).reshape(2, 3, 1),
        np.arange(2, dtype=np.float32),
        np.arange(6, dtype=np.int8).reshape(2, 3),
        np.arange(12, dtype=np.float32).reshape(2, 6)[:, ::2],
        np.arange(6, dtype=np.float32).reshape(3, 2).T,
        np.float32(7),
    ],
)
def test_other_input_after_repeated_runs_gets_its_own_program(values):
    def convert_last(*inputs):
        return [inputs[-1].astype(np.float32) * 2]

    compiled, usual = CompiledFunction(convert_last), np.ones((2, 3), np.float32)
    for inputs in (usual, values), (usual, usual, values), (values,):
        for _ in range(3):
            assert np.array_equal(compiled.run(usual, usual)[0], 2 * usual)
        assert np.array_equal(compiled.run(*inputs)[0], 2 * values)


def test_repeated_run_checks_names_and_written_inputs_without_python(monkeypatch):
    def subtract(first, second):
        return [np.subtract(first, second, out=first)]

    compiled, ones = CompiledFunction(subtract), np.ones(2, np.float32)
    for _ in range(2):
        compiled.run(first=3 * ones, second=ones)
    with monkeypatch.context() as patch:
        patch.setattr(compiled, "_select_program", None)
        assert compiled.run(first=5 * ones, second=_create_read_only(ones))[0].tolist() == [4, 4]
    with pytest.raises(ValueError, match="read-only"):
        compiled.run(first=ones, second=3 * ones)
    assert compiled.run(second=3 * ones, first=ones.copy())[0].tolist() == [-2, -2]
