import numpy as np
import pytest

from splitcast.model.replay import Replay, Workspace


def compute_outputs(weights, total, first, second):
    hidden = np.maximum(weights @ first, 0) + 0.5 * second[:, :1]
    joined = np.concatenate([hidden, np.tanh(hidden), np.ones((3, 2), np.float32)], 1)
    total += joined.sum(1, keepdims=True)
    return [joined.mT.reshape(2, -1), hidden.sum(0, keepdims=True).repeat(2, 0)]


def test_replay_equals_the_function_on_new_inputs_and_changed_weights():
    generator = np.random.default_rng(0)
    weights, total, expected_total = np.ones((3, 4), np.float32), *np.zeros((2, 3, 1), np.float32)
    examples = [np.zeros((4, 5), np.float32), np.zeros((3, 5), np.float32)]
    replay = Replay(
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
        Replay(lambda _, values: [function(values)], Workspace()).run(np.ones((2, 2), np.float32))
