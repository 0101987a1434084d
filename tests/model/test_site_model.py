from pathlib import Path

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitcast.errors import StorageError
from splitcast.history.baselines import predict_persistence
from splitcast.history.history import History
from splitcast.model.config import ModelConfig
from splitcast.model.network import Network
from tests.model.support import DAY_S, MONDAY, NOON, LockstepRegion, add_flows, generate_flows

CONFIG = ModelConfig(annealing_updates=100, neighbor_ramp_updates=16)
SITES = {"a": 6, "b": 9}


@pytest.fixture(scope="module")
def trained_states():
    region = LockstepRegion(SITES, CONFIG)
    region.train_steps(1600)
    return {site_id: model.get_state() for site_id, model in region.models.items()}


@pytest.fixture
def region(trained_states):
    region = LockstepRegion(SITES, CONFIG)
    for site_id, state in trained_states.items():
        region.models[site_id].load_state(state)
    return region


def clear_history(region, site_id):
    history = History(region.manifest.parameters, region.manifest.sites[site_id].detectors)
    region.histories[site_id] = history
    return history


def measure_next_day_error(region, fed_sites, use_neighbors=True):
    """Return the MAE of site a on an unseen day whose readings reach only fed_sites."""
    flows = {name: generate_flows(count, 8, seed=count)[-288:] for name, count in SITES.items()}
    for site_id in fed_sites:
        add_flows(region.histories[site_id], NOON + DAY_S, flows[site_id])
    rows = np.arange(12, 276, 6)
    forecasts = [region.predict_site("a", NOON + 300 * row, use_neighbors).T for row in rows]
    return np.abs(forecasts - flows["a"][rows[:, None] + [2, 5, 11]]).mean()


def test_training_lowers_the_error_on_an_unseen_day(region):
    untrained_error = measure_next_day_error(LockstepRegion(SITES), "ab")
    assert measure_next_day_error(region, "ab") < 0.9 * untrained_error


def test_neighbor_lowers_the_error_during_a_feed_outage(region):
    fallback_error = measure_next_day_error(region, "b", use_neighbors=False)
    assert measure_next_day_error(region, "b") < 0.85 * fallback_error


def test_isolated_site_trains_every_layer_that_the_joint_forecast_uses():
    """Otherwise part of the gain over the local control would come from extra capacity."""
    region = LockstepRegion(SITES, CONFIG)
    model, network = region.models["a"], Network(region.manifest, "a", CONFIG)
    initial = network.layout.create_views(model.get_state()["weights"].copy())
    for step in range(24):
        batch = region.encode_batch("a", step)
        model.train_batch(batch, batch.embeddings, np.zeros(batch.embeddings.shape[:2], bool), [])
    trained = network.layout.create_views(model.get_state()["weights"])
    assert {name for name in trained if (trained[name] != initial[name]).any()} == {
        *network.head.specs
    }
    assert not trained["fusion_offsets"].any() and not trained["fusion_output"].any()


def test_neighbor_that_arrives_after_the_budget_is_spent_is_still_learned():
    region = LockstepRegion(SITES, ModelConfig(annealing_updates=10, updates_per_data_day=200))
    model = region.models["a"]
    for step in range(800):
        batch = region.encode_batch("a", step)
        model.train_batch(batch, batch.embeddings, np.zeros(batch.embeddings.shape[:2], bool), [])
    region.train_steps(800)
    fallback_error = measure_next_day_error(region, "b", use_neighbors=False)
    assert measure_next_day_error(region, "b") < 0.9 * fallback_error


def test_reset_neighbor_gives_the_fallback_until_it_has_trained(region):
    region.models["a"].reset_neighbor("b")
    assert_array_equal(region.predict_site("a"), region.predict_site("a", use_neighbors=False))
    region.train_steps(16)
    assert (region.predict_site("a") != region.predict_site("a", use_neighbors=False)).all()


@pytest.mark.parametrize("row_count", [1, 100])
def test_neighbor_without_a_profile_gives_the_fallback(region, row_count):
    add_flows(clear_history(region, "b"), NOON, generate_flows(9)[-row_count:])
    assert_array_equal(region.predict_site("a"), region.predict_site("a", use_neighbors=False))


def test_neighbor_with_a_much_shorter_history_has_a_lower_weight(region):
    add_flows(clear_history(region, "b"), NOON, generate_flows(9)[-400:])
    region.train_steps(96)
    assert (region.predict_site("a") != region.predict_site("a", use_neighbors=False)).all()
    assert 0.1 < region.models["a"].get_state()["neighbor_weights"][0] < 0.4
    assert region.models["b"].get_state()["neighbor_weights"].tolist() == [1]


def test_neighbor_that_sends_one_batch_in_ten_reaches_full_weight(region):
    region.models["a"].reset_neighbor("b")
    for step in range(32):
        embeddings = region.encode_batch("b", step).embeddings
        mask = np.full(embeddings.shape[:2], step % 10 == 0)
        region.models["a"].train_batch(region.encode_batch("a", step), embeddings, mask, [])
    assert region.models["a"].get_state()["neighbor_weights"].tolist() == [1]


@pytest.mark.parametrize("interval_s", [300, 900])
def test_new_site_beats_persistence_on_a_sunday_and_on_the_monday_after_it(interval_s):
    region = LockstepRegion({"a": 6}, interval_s=interval_s)
    history = clear_history(region, "a")
    hours = np.arange(0, 2 * DAY_S, interval_s) / 3600
    peaks = sum(np.exp(-(((hours - hour) / 3) ** 2)) for hour in (14, 24 + 8, 24 + 18))
    flows = np.random.default_rng(0).poisson(30 + 200 * peaks[:, None], (len(hours), 6))
    errors = []
    for row in range(4, len(flows) - 12, 4):
        origin = MONDAY - DAY_S + row * interval_s
        add_flows(history, origin, flows[row - 4 : row])
        labels = flows[row + history.grid.label_bins].T
        forecasts = [region.predict_site("a", origin), predict_persistence(history, origin)]
        errors.append(np.abs(forecasts - labels).mean(axis=(1, 2)))
    for day_errors in np.array_split(errors, 2):
        served_error, persistence_error = day_errors.mean(axis=0)
        assert served_error < persistence_error


@pytest.mark.parametrize(("interval_s", "rows_per_label"), [(60, 5), (300, 1)])
def test_low_counts_are_forecast_as_whole_vehicles_per_label(interval_s, rows_per_label):
    region = LockstepRegion({"a": 6}, interval_s=interval_s)
    flows = generate_flows(6, interval_s=interval_s, mean=4 / rows_per_label)
    add_flows(clear_history(region, "a"), NOON, flows)
    counts = region.predict_site("a") * rows_per_label
    assert_allclose(counts, counts.round(), atol=1e-5)
    assert counts.mean() == pytest.approx(flows[-12:].mean() * rows_per_label, rel=0.3)


def test_site_without_history_serves_no_value_and_then_its_recent_readings():
    region = LockstepRegion({"a": 2})
    history = clear_history(region, "a")
    region.train_steps(16)
    assert np.isnan(region.predict_site("a")).all()
    add_flows(history, NOON, [[50, 0], [51, 0], [49, 0]])
    region.train_steps(16)
    assert_allclose(region.predict_site("a"), [[50] * 3, [0] * 3], atol=0.5)


@pytest.mark.parametrize(
    ("detector_count", "neighbor_count", "interval_s"),
    [(1, 0, 60), (1, 25, 900), (300, 1, 300), (4, 1, 30), (4, 1, 120), (4, 1, 3600)],
)
def test_any_site_shape_trains_and_forecasts(detector_count, neighbor_count, interval_s):
    sites = {"a": detector_count} | {f"n{index}-": 3 for index in range(neighbor_count)}
    region = LockstepRegion(sites, CONFIG, interval_s=interval_s)
    region.train_steps(16)
    forecasts = region.predict_site("a")
    assert (forecasts.shape, forecasts.dtype) == ((detector_count, 3), np.float32)
    recent_mean = generate_flows(detector_count, 7, interval_s)[-3600 // interval_s :].mean()
    assert_allclose(forecasts, recent_mean, rtol=0.35)


@pytest.mark.parametrize("value", [2.0, 3e38])
def test_extreme_neighbor_values_leave_the_fallback_accurate(region, value):
    expected = region.predict_site("a", use_neighbors=False)
    for step in range(24):
        batch = region.encode_batch("a", step)
        values = np.full_like(batch.embeddings, value)
        region.models["a"].train_batch(batch, values, values[..., 0] > 0, [(batch, values)])
    assert all(np.isfinite(array).all() for array in region.models["a"].get_state().values())
    assert_allclose(region.predict_site("a", use_neighbors=False), expected, rtol=0.03)


def test_returned_gradient_depends_only_on_the_sign_of_the_errors(region, trained_states):
    batch, embeddings = region.encode_batch("a"), region.encode_batch("b").embeddings
    gradients = []
    for target in (100, 200):
        batch.samples.targets[:] = target
        region.models["a"].load_state(trained_states["a"])
        mask = np.ones(embeddings.shape[:2], bool)
        gradients.append(region.models["a"].train_batch(batch, embeddings, mask, []).gradients)
    assert gradients[0].any()
    assert_array_equal(*gradients)


def test_restored_model_serves_the_same_forecast(region):
    region.train_steps(13)
    restored = LockstepRegion(SITES, CONFIG)
    for site_id, model in region.models.items():
        restored.models[site_id].load_state(model.get_state())
    assert_array_equal(restored.predict_site("a"), region.predict_site("a"))


def test_parameters_follow_their_ids_when_detectors_and_neighbors_change(region, trained_states):
    changed = LockstepRegion({"a": 8, "c": 3, "b": 9}, CONFIG)
    changed.models["a"].load_state(trained_states["a"])
    old, new = (
        Network(x.manifest, "a", CONFIG).layout.create_views(x.models["a"].get_state()["weights"])
        for x in (region, changed)
    )
    assert_array_equal(new["mix"], old["mix"])
    assert_array_equal(new["detector_bias"][..., :6], old["detector_bias"])
    assert_array_equal(new["slot_keys"][1], old["slot_keys"][0])
    assert changed.models["a"].get_state()["neighbor_weights"].tolist() == [0, 1]


def test_state_of_version_1_keeps_its_forecasts():
    """The file holds what release 0.1.0 saved and forecast after 400 steps of this region."""
    saved = np.load(Path(__file__).with_name("state_version_1.npz"))
    region = LockstepRegion(SITES, CONFIG)
    assert not np.allclose(region.predict_site("a"), saved["forecasts"], rtol=0.01)
    for site_id, model in region.models.items():
        model.load_state({name: saved[f"{site_id}.{name}"] for name in model.get_state()})
    assert_allclose(region.predict_site("a"), saved["forecasts"], rtol=0.005)
    assert region.models["a"].get_state()["counters"][:2].tolist() == [3, 400]


def test_state_of_another_version_is_rejected(region):
    state = region.models["a"].get_state()
    state["counters"][0] = 99
    with pytest.raises(StorageError, match="version 99"):
        region.models["a"].load_state(state)
