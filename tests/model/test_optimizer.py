import numpy as np
from autograd.misc.optimizers import adam
from numpy.testing import assert_allclose

from splitcast.model.config import ModelConfig
from splitcast.model.optimizer import MOMENTUM_DECAY, VARIANCE_DECAY, Optimizer, ParameterGroup

CONFIG = ModelConfig(learning_rate=0.1)


def test_updates_match_the_adam_of_autograd():
    initial = np.array([1.0, -2.0, 3.0])
    optimizer = Optimizer(initial.copy(), [ParameterGroup(slice(3), 0.0)], CONFIG)
    for _ in range(20):
        optimizer.apply_gradient(optimizer.weights**3, [1.0])
    expected = adam(lambda x, _: x**3, initial, None, 20, 0.1, MOMENTUM_DECAY, VARIANCE_DECAY)
    assert_allclose(optimizer.weights, expected, atol=1e-5)


def test_each_group_decays_at_its_own_rate_and_nan_is_skipped():
    groups = [ParameterGroup(slice(0, 1), 0.5), ParameterGroup(slice(1, 2), 0.5)]
    optimizer = Optimizer(np.ones(2), groups, CONFIG)
    optimizer.apply_gradient(np.zeros(2), [1.0, 0.0])
    optimizer.apply_gradient(np.array([np.nan, 1.0]), [1.0, 1.0])
    assert_allclose(optimizer.weights, [0.95, 1.0])
