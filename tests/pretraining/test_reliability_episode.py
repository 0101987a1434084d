import numpy as np
import pytest

from pretraining import motorway
from pretraining.reliability.episode import FACTOR_RANGES, FAULT_KINDS, Labels, build_episode
from pretraining.reliability.training import compute_chunk_gradient
from splitcast.evaluation.input_faults import UNSEEN_KINDS
from splitcast.history.screening.reliability import network


def test_shipped_weights_find_the_faults_of_a_new_episode(monkeypatch):
    """So the features that the product computes are those that the weights were trained on."""
    monkeypatch.setattr(motorway, "ROAD_COUNT", 1)
    monkeypatch.setattr(motorway, "DAY_COUNT", 14)
    cells = build_episode(np.random.default_rng(3), motorway.simulate_motorways(99), "speed")
    cells = cells.astype(np.float32)[:, :, None]
    labels = Labels(*cells[:, network.FEATURE_COUNT :, 0].T)
    states = np.zeros((network.LAYER_COUNT, network.WIDTH, 1), np.float32)
    features = cells[:, : network.FEATURE_COUNT]
    logits = network.run_network(network.load_weights(), features, states)[0]
    is_judged, is_wrong = labels.fault_weight > 0, labels.is_wrong > 0
    is_doubted = logits[:, network.FAULT_OUTPUT, 0] > 0
    assert is_doubted[is_judged & is_wrong].mean() > 0.5
    assert is_doubted[is_judged & ~is_wrong].mean() < 0.02


@pytest.mark.parametrize("factor", [2 / 3, 1.6])
def test_pretraining_has_no_fault_of_the_case_distorted(factor):
    assert not {*FAULT_KINDS} & {*UNSEEN_KINDS}
    assert not any(low / 1.15 < factor < high * 1.15 for low, high in FACTOR_RANGES.values())


def test_gradient_through_the_recurrence_matches_finite_differences():
    random, weights = np.random.default_rng(0), network.load_weights()
    weights = {name: tensor.astype(np.float64) for name, tensor in weights.items()}
    cells = random.random((20, network.FEATURE_COUNT + len(Labels._fields), 3))
    states = random.random((network.LAYER_COUNT, network.WIDTH, 3))
    steps = {name: 1e-6 * random.standard_normal(x.shape) for name, x in weights.items()}
    gradient, losses, _ = compute_chunk_gradient(weights, cells, states)
    moved = {name: tensor + steps[name] for name, tensor in weights.items()}
    change = (compute_chunk_gradient(moved, cells, states)[1] - losses).sum()
    assert change == pytest.approx(gradient @ np.concatenate([*steps.values()], None), rel=1e-3)
