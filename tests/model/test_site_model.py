import msgspec
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitcast.errors import InputError, StorageError
from splitcast.history.baselines import predict_persistence
from splitcast.model.batches import BatchCache
from splitcast.model.config import ModelConfig
from splitcast.model.parameters import ParameterLayout, load_pretrained_weights
from splitcast.model.saved_state import Description, get_block_prefix
from splitcast.model.trainable import build_term_layout
from splitcast.protocol.batch_schedule import LIVE_CYCLE_COUNT
from splitcast.region.blocks import compute_block_id
from splitcast.schema.readings import ReadingBlock
from splitcast.simulation.traffic import generate_site_readings
from tests.history.support import MONDAY
from tests.model.support import DAY_S, NOON, LockstepRegion, add_flows, generate_flows

CONFIG = ModelConfig(annealing_updates=100, average_interval=16, learning_rate=1e-3)
SITES = {"a": 6, "b": 9}


@pytest.fixture(scope="module")
def trained_states():
    region = LockstepRegion(SITES, CONFIG)
    region.train_steps(800)
    return {site_id: model.get_state() for site_id, model in region.models.items()}


@pytest.fixture
def region(trained_states):
    region = LockstepRegion(SITES, CONFIG)
    for site_id, state in trained_states.items():
        region.models[site_id].load_state(state)
    return region


def get_tensors(model):
    state = model.get_state()
    description = msgspec.json.decode(state["description"].tobytes(), type=Description)
    tensors = ParameterLayout(description.shapes).create_views(state["weights"])
    (block,) = description.blocks
    layout = build_term_layout(
        len(tensors["online.input"]), len(block.detector_ids), len(block.slot_ids)
    )
    terms = state[get_block_prefix(compute_block_id(block.detector_ids)) + "weights"]
    return tensors | {f"online.{x}": y for x, y in layout.create_views(terms).items()}, description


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
    assert measure_next_day_error(region, "ab") < 0.97 * untrained_error


def test_neighbor_lowers_the_error_during_a_feed_outage(region):
    fallback_error = measure_next_day_error(region, "b", use_neighbors=False)
    assert measure_next_day_error(region, "b") < 0.85 * fallback_error


def test_local_control_has_the_same_tensors_but_other_weights():
    """Otherwise part of the gain over the local control would come from extra capacity."""
    joint, local = map(load_pretrained_weights, ("joint", "local"))
    assert {x: joint[x].shape for x in joint} == {x: local[x].shape for x in local}
    assert not np.allclose(joint["frozen.input"], local["frozen.input"])


def test_only_returned_gradients_train_the_encoder():
    region = LockstepRegion(SITES, CONFIG)
    model = region.models["a"]
    initial, _ = get_tensors(model)
    for step in range(48):
        batch, received = (region.encode_batch(name, step) for name in "ab")
        model.train_batch(batch, received.embeddings, received.embeddings[..., 2] != 0, [])
    trained, _ = get_tensors(model)
    unchanged = {name for name in trained if (trained[name] == initial[name]).all()}
    assert unchanged == {"encoder.hidden", "encoder.output", "online.congestion"}  # no speeds
    region.train_steps(16)
    assert (get_tensors(model)[0]["encoder.output"] != initial["encoder.output"]).any()


def test_new_member_gains_from_its_neighbor_before_any_update():
    region = LockstepRegion({"a": 9, "b": 9})
    hours = np.arange(0, 8 * DAY_S, 300) / 3600 % 24
    rates = 30 + 300 * sum(np.exp(-(((hours - hour) / 1.5) ** 2)) for hour in (9, 15))
    flows = np.random.default_rng(0).poisson(rates[:, None], (2, len(hours), 9))
    add_flows(region.clear_history("a"), MONDAY + 9 * DAY_S, flows[0, -288:])
    add_flows(region.clear_history("b"), MONDAY + 9 * DAY_S, flows[1])
    errors = [
        np.abs(
            region.predict_site("a", MONDAY + 8 * DAY_S + 300 * row, use_neighbors).T
            - flows[0, -288:][row + np.array([2, 5, 11])]
        ).mean()
        for use_neighbors in (True, False)
        for row in range(60, 240, 6)
    ]
    joint_error, fallback_error = np.reshape(errors, (2, -1)).mean(axis=1)
    assert joint_error < 0.85 * fallback_error


@pytest.mark.parametrize("row_count", [1, 100])
def test_neighbor_without_a_profile_gives_the_fallback(region, row_count):
    add_flows(region.clear_history("b"), NOON, generate_flows(9)[-row_count:])
    assert_array_equal(region.predict_site("a"), region.predict_site("a", use_neighbors=False))


@pytest.mark.parametrize("interval_s", [300, 900])
def test_new_site_beats_persistence_on_a_sunday_and_on_the_monday_after_it(interval_s):
    region = LockstepRegion({"a": 6}, interval_s=interval_s)
    history = region.clear_history("a")
    readings = generate_site_readings(region.manifest, "a", MONDAY - DAY_S, MONDAY + DAY_S)
    flows = readings.values["flow"]
    errors = []
    for row in range(4, len(flows) - 12, 4):
        origin = MONDAY - DAY_S + row * interval_s
        add_flows(history, origin, flows[row - 4 : row])
        labels = flows[row + history.grid.label_rows[0]].T
        forecasts = [region.predict_site("a", origin), predict_persistence(history, origin)]
        errors.append(np.nanmean(np.abs(forecasts - labels), axis=(1, 2)))
    for day_errors in np.array_split(errors, 2):
        served_error, persistence_error = day_errors.mean(axis=0)
        assert served_error < persistence_error


@pytest.mark.parametrize(("interval_s", "rows_per_label"), [(60, 5), (300, 1)])
def test_low_counts_are_forecast_as_whole_vehicles_per_label(interval_s, rows_per_label):
    region = LockstepRegion({"a": 6}, interval_s=interval_s)
    flows = generate_flows(6, interval_s=interval_s, mean=4 / rows_per_label)
    add_flows(region.clear_history("a"), NOON, flows)
    counts = region.predict_site("a") * rows_per_label
    assert_allclose(counts, counts.round(), atol=1e-5)
    assert counts.mean() == pytest.approx(flows[-12:].mean() * rows_per_label, rel=0.3)


def test_site_without_history_serves_no_value_and_then_its_recent_readings():
    region = LockstepRegion({"a": 2})
    history = region.clear_history("a")
    region.train_steps(16)
    assert np.isnan(region.predict_site("a")).all()
    add_flows(history, NOON, [[50, 2], [51, 0], [49, 1]])
    region.train_steps(16)
    assert_allclose(region.predict_site("a"), [[50] * 3, [1] * 3], rtol=0.1, atol=1)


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
    batches = ([region.encode_batch(name, step) for name in "ab"] for step in range(100))
    batch, other = next(
        x for x in batches if x[0].samples.blocks[0].uses_neighbors.all() and x[1].embeddings.any()
    )
    embeddings = other.embeddings
    gradients = []
    for target in (100, 200):
        batch.samples.blocks[0].targets[:] = target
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
    (old, old_ids), (new, new_ids) = (get_tensors(x.models["a"]) for x in (region, changed))
    assert_array_equal(new["online.input"], old["online.input"])
    assert_array_equal(new["online.detector_bias"][..., :6], old["online.detector_bias"])
    assert not new["online.detector_bias"][..., 6:].any()
    old_index, slot_index = (
        x.blocks[0].slot_ids.index("b000,b001,b002") for x in (old_ids, new_ids)
    )
    assert slot_index > old_index
    assert_array_equal(
        new["online.slot_keys"][..., slot_index], old["online.slot_keys"][..., old_index]
    )


@pytest.mark.parametrize("version", [3.0, 4.0])
def test_state_of_a_replaced_network_restarts_from_the_pretrained_weights(region, version):
    region.models["a"].load_state({"counters": np.array([version, 400, 7, 0, 1, 1, 1])})
    expected = LockstepRegion(SITES, CONFIG).predict_site("a", use_neighbors=False)
    assert_array_equal(region.predict_site("a", use_neighbors=False), expected)


def test_state_with_another_shape_is_rejected(region):
    state, (tensors, description) = region.models["a"].get_state(), get_tensors(region.models["a"])
    description.shapes["online.input"] = tensors["online.input"].shape[::-1]
    state["description"] = np.frombuffer(msgspec.json.encode(description), np.uint8)
    with pytest.raises(StorageError, match=r"online\.input has shape"):
        region.models["a"].load_state(state)


def test_weights_file_without_the_tensors_is_rejected(tmp_path):
    np.savez(tmp_path / "other.npz", values=np.zeros(3))
    with pytest.raises(InputError, match=r"other\.npz"):
        LockstepRegion(SITES, ModelConfig(weights=str(tmp_path / "other.npz")))


def test_interval_covers_most_labels_and_contains_the_forecast(region):
    flows = generate_flows(6, 8, seed=6)[-288:]
    add_flows(region.histories["a"], NOON + DAY_S, flows)
    is_covered = []
    for row in range(12, 276, 6):
        prediction = region.get_prediction("a", NOON + 300 * row, use_neighbors=False)
        labels = flows[row + np.array([2, 5, 11])].T
        assert (
            (prediction.lower < prediction.values) & (prediction.values < prediction.upper)
        ).all()
        is_covered.append((prediction.lower <= labels) & (labels <= prediction.upper))
    assert 0.7 < np.mean(is_covered) < 0.9


def test_speed_is_forecast_only_where_the_readings_have_it(region):
    assert region.get_prediction("a").speed is region.get_prediction("a").congestion is None
    history, timestamps = region.histories["a"], NOON - 300 * np.arange(2000, 0, -1)
    speeds = np.float32(
        np.add([30, 50, 70, 90, 110, np.nan], np.random.default_rng(0).random((2000, 6)))
    )
    history.add_readings(ReadingBlock(timestamps, history.detector_ids, {"speed": speeds}))
    assert_allclose(region.get_prediction("a").speed.T, [speeds[-1]] * 3, rtol=0.08)
    congestion = region.get_prediction("a").congestion
    assert (congestion[:5] < 0.02).all() and np.isnan(congestion[5]).all()


def test_state_of_another_version_is_rejected(region):
    state = region.models["a"].get_state()
    state["counters"][0] = 99
    with pytest.raises(StorageError, match="version 99"):
        region.models["a"].load_state(state)


def test_live_site_learns_as_much_from_a_batch_as_a_replay_does():
    remaining_budgets = []
    for replay, step_count in ((True, 16), (False, 16 * LIVE_CYCLE_COUNT)):
        region = LockstepRegion(SITES, CONFIG, replay=replay)
        region.train_steps(step_count)
        remaining_budgets.append(region.models["a"].get_state()["counters"][-2])
    assert remaining_budgets[0] == pytest.approx(remaining_budgets[1])


def test_live_sites_prepare_their_next_batches_at_different_steps(monkeypatch):
    region, steps = LockstepRegion(dict.fromkeys("abcdef", 3), replay=False), []
    region.train_steps(64)
    prepare = BatchCache._prepare_batches
    monkeypatch.setattr(
        BatchCache, "_prepare_batches", lambda *x: steps.append(step) or prepare(*x)
    )
    for step in range(64, 128):
        region.train_steps(1, step)
    assert len(steps) == 6
    assert len(set(steps)) >= 4


def test_shedding_site_prepares_only_the_batches_that_it_uses_and_each_once(monkeypatch):
    shedding, complete = (LockstepRegion({"a": 6, "b": 6}, replay=False) for _ in range(2))
    expected = {step: complete.encode_batch("a", step).samples for step in range(384, 448)}
    prepare, numbers = BatchCache._prepare_batches, []
    monkeypatch.setattr(
        BatchCache,
        "_prepare_batches",
        lambda *x: numbers.extend(y.number for y in x[3]) or prepare(*x),
    )
    for step in range(0, 384, 12):
        shedding.encode_batch("a", step)
        shedding.models["a"].prepare_batches(step)
    assert [number for number in numbers if 32 <= number < 48] == [32, 36, 40, 44]
    for step, expected_batch in expected.items():
        batch = shedding.encode_batch("a", step).samples
        assert np.array_equal(batch.origins, expected_batch.origins)
        assert np.allclose(batch.chunks[0].features, expected_batch.chunks[0].features, atol=1e-5)
    assert len(numbers) == len(set(numbers))
