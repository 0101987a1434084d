import numpy as np
import pytest

from pretraining import episode, motorway, training
from pretraining.augmentation import find_copies, reorder_rows
from pretraining.episode import Conditions, Episode
from splitcast.model.parameters import load_pretrained_weights
from splitcast.model.window import TRAINING_LAGS


@pytest.fixture(scope="module")
def motorways():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(motorway, "ROAD_COUNT", 1)
        patch.setattr(motorway, "DAY_COUNT", 8)
        return motorway.simulate_motorways(0)


def measure_errors(motorways, weights):
    random, gradients = np.random.default_rng(1), {x: np.zeros_like(weights[x]) for x in weights}
    region = Episode(random, motorways, "flow", weights, Conditions(is_augmented=False), (2, 6))
    errors = [
        training.compute_episode_gradient(region, TRAINING_LAGS, weights, True, gradients)
        for _ in range(100)
    ]
    return np.mean(errors, axis=0)


def test_pretraining_lowers_the_error_and_writes_weights_that_a_site_loads(
    motorways, monkeypatch, tmp_path
):
    monkeypatch.setattr(episode, "SITE_SHAPES", ((2, 6),))
    monkeypatch.setattr(episode, "CORRELATION_ROW_COUNT", 16)
    monkeypatch.setattr(training, "EPISODE_POOL_SIZE", 6)
    monkeypatch.setattr(training, "WARM_UP_STEPS", 5)
    errors = []
    for step_count in (0, 200):
        options = training.TrainingOptions(True, step_count, 2, 4e-3, 24, 12, seed=0)
        path = tmp_path / f"{step_count}.npz"
        np.savez(path, **training.train_weights([(motorways, "flow", 1)], options))
        errors.append(measure_errors(motorways, load_pretrained_weights(str(path))))
    assert (errors[1] < 0.95 * errors[0]).all()


def test_undeclared_holidays_move_whole_days_and_copy_none():
    orders = [reorder_rows(np.random.default_rng(seed), 0, 24 * 56, 3600) for seed in range(10)]
    assert any((order != np.arange(24 * 56)).any() for order in orders)
    assert all(sorted(order) == list(range(24 * 56)) for order in orders)


def test_only_runs_that_repeat_the_previous_week_are_copies():
    values = np.random.default_rng(0).random((24 * 14, 1))
    values[200:210], values[300] = values[32:42], values[132]
    assert np.flatnonzero(find_copies(values, 3600)[168:]).tolist() == list(range(32, 42))
