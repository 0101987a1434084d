from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from pretraining import episode, motorway, training
from pretraining.augmentation import find_copies, reorder_rows
from pretraining.disruptions import add_queue
from pretraining.episode import Conditions, Episode
from pretraining.loss import compute_episode_gradient
from pretraining.networks import read_corpus, write_corpus
from pretraining.peers import Peers
from splitcast.model.parameters import load_pretrained_weights
from splitcast.model.window import TRAINING_LAGS, read_window
from tests.support.cluster import reserve_ports


@pytest.fixture(scope="module")
def motorways():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(motorway, "ROAD_COUNT", 1)
        patch.setattr(motorway, "DAY_COUNT", 8)
        return motorway.simulate_motorways(0)


def measure_losses(motorways, weights):
    random, gradients = np.random.default_rng(1), {x: np.zeros_like(weights[x]) for x in weights}
    region = Episode(random, motorways, "speed", weights, Conditions(is_augmented=False), (2, 6))
    batches = (region.draw_inputs(4, TRAINING_LAGS) for _ in range(100))
    return np.mean(
        [compute_episode_gradient(region, x, weights, True, gradients) for x in batches], 0
    )


def test_pretraining_lowers_the_losses_and_writes_weights_that_a_site_loads(
    motorways, monkeypatch, tmp_path_factory
):
    monkeypatch.setattr(episode, "SITE_SHAPES", ((2, 6),))
    monkeypatch.setattr(episode, "CORRELATION_ROW_COUNT", 16)
    monkeypatch.setattr(training, "WARM_UP_STEPS", 5)
    losses = []
    for step_count in (0, 300):
        options = training.TrainingOptions(step_count, 2, 4e-3, 24, 18, 12, seed=0)
        output = tmp_path_factory.mktemp("weights")
        with Peers(["127.0.0.1"], 0, 0) as peers:
            training.train_weights([(motorways, "speed", 1)], options, peers, output)
        losses.append(measure_losses(motorways, load_pretrained_weights(str(output / "joint.npz"))))
    assert (losses[1] < 0.95 * losses[0]).all()


def test_dead_detectors_keep_their_labels_except_for_the_correlations(motorways, monkeypatch):
    monkeypatch.setattr(episode, "CORRELATION_ROW_COUNT", 4)
    monkeypatch.setattr(episode, "hide_dead_detectors", lambda *arguments: None)
    monkeypatch.setattr(episode.augmentation, "add_gaps", lambda *arguments: None)
    conditions = Conditions(short_history=0, outage=0, faulty=1, faulty_late=0, queue=0)
    weights = load_pretrained_weights("joint")
    region = Episode(np.random.default_rng(2), motorways, "speed", weights, conditions, (2, 12))
    shares = []
    for has_faults in (True, False):
        inputs = region.draw_inputs(64, TRAINING_LAGS, has_faults)
        is_dead = ~inputs.has_reading.any(axis=1) & inputs.day_priors.any(axis=1)
        shares.append(inputs.has_label[:, 0][is_dead].mean())
    assert shares[0] == 1 and shares[1] < 0.2


def test_added_queue_reaches_nearer_detectors_first_and_no_others(motorways, monkeypatch):
    monkeypatch.setattr(episode, "CORRELATION_ROW_COUNT", 4)
    random, weights = np.random.default_rng(0), load_pretrained_weights("joint")
    region = Episode(random, motorways, "speed", weights, Conditions(is_augmented=False), (1, 3))
    region.draw_inputs(50, TRAINING_LAGS)
    window = read_window(region, "speed", region._origins, TRAINING_LAGS)
    window.today[:] = window.labels[:] = 100
    for row in range(50):
        add_queue(random, window, row, np.array([0, 1000, np.inf]))
    assert (window.today[:, 0, 0] < 51).all() and (window.today[..., 2] == 100).all()
    assert (window.today[..., 0] <= window.today[..., 1]).all()
    assert ((window.today[:, 0, 1] == 100) & (window.labels[:, 0, 1] < 100)).any()


def test_each_machine_receives_its_array_from_every_other():
    first_port = reserve_ports(3)

    def exchange_arrays(index):
        received = np.zeros((3, 500_000), np.float32)  # more than a socket buffers
        with Peers(["127.0.0.1"] * 3, index, first_port) as peers:
            peers.exchange_arrays(received + np.float32([[0], [10], [20]]) + index, received)
        return [*received[:, -1]]

    with ThreadPoolExecutor(3) as executor:
        assert list(executor.map(exchange_arrays, range(3))) == [
            [0, 1, 2],
            [10, 0, 12],
            [20, 21, 0],
        ]


def test_corpus_keeps_counts_within_a_fraction_of_their_noise(motorways, tmp_path):
    motorways.values["flow"][5, 3] = np.nan
    write_corpus(tmp_path / "corpus.zip", {"road": motorways})
    restored, flow = read_corpus(tmp_path / "corpus.zip")["road"], motorways.values["flow"]
    assert restored.links == motorways.links
    assert (np.isnan(restored.values["flow"]) == np.isnan(flow)).all()
    assert np.nanmean(np.abs(restored.values["flow"] - flow) / np.sqrt(flow + 1)) < 0.05


def test_undeclared_holidays_move_whole_days_and_copy_none():
    orders = [reorder_rows(np.random.default_rng(seed), 0, 24 * 56, 3600) for seed in range(10)]
    assert any((order != np.arange(24 * 56)).any() for order in orders)
    assert all(sorted(order) == list(range(24 * 56)) for order in orders)


def test_only_runs_that_repeat_the_previous_week_are_copies():
    values = np.random.default_rng(0).random((24 * 14, 1))
    values[200:210], values[300] = values[32:42], values[132]
    assert np.flatnonzero(find_copies(values, 3600)[168:]).tolist() == list(range(32, 42))
