import numpy as np
import pytest
from autograd.misc.optimizers import adam
from numpy.testing import assert_allclose

from splitcast.model.config import ModelConfig
from splitcast.model.optimizer import MOMENTUM_DECAY, STRIDE, VARIANCE_DECAY, Optimizer
from splitcast.schema.array_updates import apply_update, find_update

CONFIG = ModelConfig(learning_rate=0.025)


def test_learning_rate_at_which_training_diverges_is_rejected():
    with pytest.raises(ValueError, match=r"expected 0 to 0\.03"):
        ModelConfig(learning_rate=0.1)


def read_iterate(optimizer):
    """Updates at a rate of 0 bring the weights in use to Adam's iterate."""
    for _ in range(3 * STRIDE):
        optimizer.apply_gradient(np.zeros_like(optimizer.weights), [0.0] * len(optimizer._spans))
    return optimizer.weights


def test_updates_match_the_adam_of_autograd():
    initial, gradients = np.array([1.0, -2.0, 3.0]), np.random.default_rng(0).normal(1, 1, (20, 3))
    optimizer = Optimizer(initial.copy(), [slice(3)], CONFIG)
    for gradient in gradients:
        optimizer.apply_gradient(gradient.astype(np.float32), [4.0])
    expected = adam(
        lambda _, index: gradients[index], initial, None, 20, 0.1, MOMENTUM_DECAY, VARIANCE_DECAY
    )
    assert_allclose(read_iterate(optimizer), expected, atol=1e-5)


def test_each_span_decays_toward_its_initial_weights_at_its_own_rate_and_nan_is_skipped():
    config = ModelConfig(learning_rate=0.025, weight_decay=2, average_interval=1)
    optimizer = Optimizer(np.ones(2), [slice(0, 1), slice(1, 2)], config)
    optimizer.resume(np.full(2, 3.0), np.ones(2), 0)
    assert optimizer.apply_gradient(np.zeros(2, np.float32), [1.0, 0.0])
    optimizer.update_average(optimizer.update_count)
    assert not optimizer.apply_gradient(np.float32([np.nan, 1]), [1.0, 1.0])
    assert_allclose(read_iterate(optimizer), [1 + 2 * np.exp(-0.05), 3.0], rtol=1e-6)


@pytest.mark.parametrize("rate_fraction", [1, 1e-4])
def test_every_update_changes_the_weights_in_use_by_exactly_its_small_record(rate_fraction):
    generator = np.random.default_rng(0)
    initial = generator.normal(0, 0.1, 1601).astype(np.float32)
    optimizer = Optimizer(initial, [slice(None)], ModelConfig(average_interval=8))
    replayed = {"saved_weights": initial.tobytes(), "average": initial.tobytes()}
    for _ in range(50):
        sizes = {"saved_weights": 110}
        if optimizer.apply_gradient(generator.standard_normal(1601, np.float32), [rate_fraction]):
            optimizer.update_average(optimizer.update_count)
            sizes["average"] = 1610
        for name, size in sizes.items():
            previous = replayed[name]
            update = find_update(previous, getattr(optimizer, name).base)
            assert len(update) < size
            replayed[name] = bytes(apply_update(previous, update))
            assert replayed[name] != previous
        assert replayed["saved_weights"] == optimizer.weights.tobytes()
        assert replayed["average"] == optimizer.average.tobytes()


def test_update_is_replayed_with_two_ieee_roundings():
    """A fused multiply-add, which only some CPUs have, would give other results."""
    generator = np.random.default_rng(0)
    values, scale = generator.standard_normal(1000, np.float32), np.float32(0.0123)
    levels = generator.integers(-127, 128, 1000, np.int8)
    products = (levels.astype(float) * float(scale)).astype(np.float32)
    expected = (values.astype(float) + products).astype(np.float32)
    update = b"\0\1" + scale.tobytes() + levels.tobytes()
    assert apply_update(values.tobytes(), update) == expected.tobytes()
