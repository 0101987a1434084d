import numpy as np
import pytest

from splitcast.model.compiler.executor import CompiledFunction, Workspace


def compute_outputs(weights, total, first, second):
    hidden = np.maximum(weights @ first, 0) + 0.5 * second[:, :1]
    joined = np.concatenate([hidden, np.tanh(hidden), np.ones((3, 2), np.float32)], 1)
    total += joined.sum(1, keepdims=True)
    return [joined.mT.reshape(2, -1), hidden.sum(0, keepdims=True).repeat(2, 0)]


def test_replay_equals_the_function_on_new_inputs_and_changed_weights():
    generator = np.random.default_rng(0)
    weights, total, expected_total = np.ones((3, 4), np.float32), *np.zeros((2, 3, 1), np.float32)
    examples = [np.zeros((4, 5), np.float32), np.zeros((3, 5), np.float32)]
    replay = CompiledFunction(
        lambda trace, *inputs: compute_outputs(*map(trace.bind_array, (weights, total)), *inputs),
        Workspace(),
    )
    for _ in range(3):
        weights[:] = generator.normal(size=weights.shape)
        inputs = [generator.standard_normal(item.shape, np.float32) for item in examples]
        expected = compute_outputs(weights, expected_total, *inputs)
        for output, expected_output in zip(replay.run(*inputs), expected, strict=True):
            assert np.array_equal(output, expected_output)
        assert np.array_equal(total, expected_total)


@pytest.mark.parametrize(
    "function", [bool, np.asarray, np.sort, np.add.reduce, lambda values: values[[0, 1]]]
)
def test_code_that_a_replay_would_not_repeat_is_rejected(function):
    with pytest.raises(TypeError):
        CompiledFunction(lambda _, values: [function(values)], Workspace()).run(
            np.ones((2, 2), np.float32)
        )


def run_random_program(seed, state, *inputs):
    """Mix the operations whose copies and buffers a replay may remove or share."""
    generator, arrays = np.random.default_rng(seed), [state, *inputs]
    for _ in range(12):
        first, second = (arrays[i] for i in generator.integers(len(arrays), size=2))
        match generator.integers(7):
            case 0:
                first[...] = second
            case 1:
                first += second
            case 2:
                arrays.append(first - second)
            case 3:
                arrays.append(first.mT + second)
            case 4:
                arrays.append(first @ second.mT % 7)
            case 5:
                arrays.append(np.concatenate([first, second], 0)[2:6])
            case 6:
                arrays.append(np.where(first > second[:1], first, 1))
    return [arrays[i] for i in generator.integers(len(arrays), size=2)]


def test_random_programs_replay_exactly_in_a_shared_workspace():
    generator, workspace = np.random.default_rng(0), Workspace()
    for seed in range(400):
        state, *inputs = map(np.copy, generator.integers(9, size=(3, 4, 4)))
        expected_state = state.copy()
        replay = CompiledFunction(
            lambda trace, *inputs, seed=seed, state=state: run_random_program(
                seed, trace.bind_array(state), *inputs
            ),
            workspace,
        )
        for _ in range(2):
            expected = run_random_program(seed, expected_state, *map(np.copy, inputs))
            assert np.array_equal(replay.run(*inputs), expected), seed
            assert np.array_equal(state, expected_state), seed


def test_outputs_stay_valid_after_a_larger_replay_uses_the_workspace():
    workspace = Workspace()
    small, large = (CompiledFunction(lambda _, values: [values * 2], workspace) for _ in range(2))
    (first,) = small.run(np.ones(2))
    assert large.run(np.full(500, 5.0))[0].tolist() == [10] * 500
    (second,) = small.run(np.full(2, 3.0))
    assert (first.tolist(), second.tolist()) == ([2, 2], [6, 6])
