import numpy as np
import pytest
from autograd.misc.optimizers import adam
from numpy.testing import assert_allclose

from splitcast.model.config import ModelConfig
from splitcast.model.optimizer import MOMENTUM_DECAY, VARIANCE_DECAY, Optimizer

CONFIG = ModelConfig(learning_rate=0.025)


def test_learning_rate_at_which_training_diverges_is_rejected():
    with pytest.raises(ValueError, match=r"expected 0 to 0\.03"):
        ModelConfig(learning_rate=0.1)


def test_updates_match_the_adam_of_autograd():
    initial = np.array([1.0, -2.0, 3.0])
    optimizer = Optimizer(initial.copy(), [slice(3)], CONFIG)
    for _ in range(20):
        optimizer.apply_gradient(optimizer.weights**3, [4.0])
    expected = adam(lambda x, _: x**3, initial, None, 20, 0.1, MOMENTUM_DECAY, VARIANCE_DECAY)
    assert_allclose(optimizer.weights, expected, atol=1e-5)


def test_each_span_decays_toward_its_initial_weights_at_its_own_rate_and_nan_is_skipped():
    config = ModelConfig(learning_rate=0.025, weight_decay=2, average_interval=1)
    optimizer = Optimizer(np.ones(2), [slice(0, 1), slice(1, 2)], config)
    optimizer.resume(np.full(2, 3.0), np.ones(2), 0)
    optimizer.apply_gradient(np.zeros(2), [1.0, 0.0])
    optimizer.apply_gradient(np.array([np.nan, 1.0]), [1.0, 1.0])
    assert_allclose(optimizer.weights, [1 + 2 * np.exp(-0.05), 3.0])
