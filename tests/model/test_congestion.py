"""Speed and congestion beside flow. A queue reaches site b 15 minutes before site a."""

from itertools import pairwise

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from splitcast.model.config import ModelConfig
from tests.model.support import DAY_S, NOON, LockstepRegion, add_speeds, generate_speeds

CONFIG = ModelConfig(annealing_updates=100, average_interval=16, learning_rate=1e-3)
SITES = {"a": 9, "b": 9, "c": 6}  # c has no speeds
SPEEDS = {"a": generate_speeds(9, 9), "b": generate_speeds(9, 9, lead_rows=3, seed=1)}
# The probability after one step is chaotic: a change in the last bit of a weight redraws it with a
# standard deviation of 0.035. Its mean over these steps has one of 0.012.
SAVED_STEPS = range(1000, 2001, 250)


def create_region(day_count):
    """Training sees the first 7 days of the speeds."""
    region = LockstepRegion(SITES, CONFIG)
    for site_id, speeds in SPEEDS.items():
        end = NOON + (day_count - 7) * DAY_S
        add_speeds(region.histories[site_id], end, speeds[: day_count * 288])
    return region


@pytest.fixture(scope="module")
def training():
    """The trained region, and its models' states after each of SAVED_STEPS."""
    region, states = create_region(7), []
    for start, stop in pairwise([0, *SAVED_STEPS]):
        region.train_steps(stop - start, start)
        states.append({site_id: model.get_state() for site_id, model in region.models.items()})
    return region, states


@pytest.fixture
def region(training):
    return training[0]


def get_mean_probability(region, is_selected, use_neighbors):
    """Return site a's mean 15-minute probability at the unseen origins after the selected rows."""
    rows = np.flatnonzero(is_selected[7 * 288 :])[:20] + 1
    predictions = [region.get_prediction("a", NOON + 300 * row, use_neighbors) for row in rows]
    return np.mean([prediction.congestion[:3, 0] for prediction in predictions])


def test_queue_at_a_neighbor_raises_the_probability_before_it_arrives(training):
    is_flowing, is_approaching = SPEEDS["a"][:, 0] > 80, SPEEDS["b"][:, 0] < 60
    region, probabilities = create_region(9), []
    for states in training[1]:
        for site_id, state in states.items():
            region.models[site_id].load_state(state)
        probabilities.append(get_mean_probability(region, is_flowing & is_approaching, True))
        assert get_mean_probability(region, is_flowing & is_approaching, False) < 0.1
        assert get_mean_probability(region, is_flowing & ~is_approaching, True) < 0.05
    assert np.mean(probabilities) > 0.45


def test_sites_with_and_without_speeds_train_together_only_on_flow(region):
    for step, quantity in ((0, "flow"), (8, "speed")):
        has_gradient = np.zeros(2, bool)
        for offset in range(8):
            batches = {x: region.encode_batch(x, 2400 + step + offset) for x in SITES}
            assert [x.samples.quantity for x in batches.values()] == [quantity, quantity, "flow"]
            received = region.route_messages({x: y.embeddings for x, y in batches.items()}, "a")
            result = region.models["a"].train_batch(
                batches["a"], received, np.ones((2, 2), bool), []
            )
            has_gradient |= result.gradients.any(axis=(1, 2))
        assert has_gradient.tolist() == [True, quantity == "flow"]
    assert region.get_prediction("c").congestion is None


def test_only_a_site_with_speeds_saves_their_weights_and_it_restores_them(region):
    states = {site_id: model.get_state() for site_id, model in region.models.items()}
    assert "speed.weights" in states["a"] and "speed.weights" not in states["c"]
    restored = LockstepRegion(SITES, CONFIG)
    restored.histories = region.histories
    for site_id, state in states.items():
        restored.models[site_id].load_state(state)
    assert_array_equal(*(x.get_prediction("a").congestion for x in (restored, region)))
