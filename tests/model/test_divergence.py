"""Settings at which training diverges must not reach the served forecasts."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

from splitcast.model.config import ModelConfig
from splitcast.model.correlations import KIND_COUNT, CorrelationMeter, create_sums
from splitcast.model.network import CHANNEL_LIMIT
from splitcast.model.update_budget import UpdateBudget
from tests.model.support import NOON, LockstepRegion

SITES = {"a": 6, "b": 6}


@pytest.mark.parametrize("use_count", [1, 8])
def test_rate_of_one_update_is_bounded_whatever_the_uses_per_batch(use_count):
    config = ModelConfig(learning_rate=0.03)
    budget = UpdateBudget(1, config)
    budget.add_data(28, NOON)
    assert 0.003 < config.learning_rate * budget.spend_update(0, use_count) <= 0.0041


@pytest.mark.parametrize("deviation", [1.0, 100.0, np.nan])
def test_online_member_that_has_diverged_is_not_served(deviation):
    region = LockstepRegion(SITES)
    expected = region.get_prediction("a", use_neighbors=False)
    state = region.models["a"].get_state()
    noise = np.random.default_rng(0).standard_normal(len(state["serving_weights"]), np.float32)
    region.models["a"].load_state(state | {"serving_weights": noise * np.float32(deviation)})
    assert_allclose(
        region.get_prediction("a", use_neighbors=False).values, expected.values, rtol=0.1
    )


def test_correlation_sums_fit_their_saved_type_at_any_average_interval():
    meter = CorrelationMeter(create_sums(1, 1, 1))
    signals, slots = np.ones((2, KIND_COUNT, 1), "f4"), np.full((2, 1, 6), CHANNEL_LIMIT, "f4")
    for _ in range(50_000):
        meter.add_rows(signals, signals, slots)
    meter.sum_rows()
    assert meter.sums.max() < np.finfo(np.float16).max
