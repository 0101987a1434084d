"""A site of several blocks: what a change recomputes, and what each step trains."""

from collections import Counter, defaultdict
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import asdict, replace
from numpy.testing import assert_allclose, assert_array_equal

from splitcast.compiler.executor import CompiledFunction
from splitcast.history.site_history import SiteHistory
from splitcast.model import batches, quantity_model, site_layout
from splitcast.model import forecaster as forecaster_module
from splitcast.model.block_network import BlockNetwork
from splitcast.model.block_schedule import BlockSchedule
from splitcast.model.config import ModelConfig
from splitcast.model.disclosure import DisclosureRules
from splitcast.model.site_model import SiteModel
from splitcast.protocol.batch_schedule import CYCLE_LENGTH, LIVE_CYCLE_COUNT
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT
from splitcast.region import blocks
from splitcast.region.manifest import LocalManifest
from splitcast.schema.readings import ReadingBlock
from tests.model.support import NOON, LockstepRegion, add_flows, create_hub_manifest

CONFIG = ModelConfig(annealing_updates=100, average_interval=1, learning_rate=1e-3)
SET_LENGTH = CYCLE_LENGTH * LIVE_CYCLE_COUNT
LEAF_COUNT = 20


@pytest.fixture
def region(monkeypatch):
    monkeypatch.setattr(blocks, "MAX_BLOCK_SIZE", 24)
    manifest = create_hub_manifest(300, LEAF_COUNT, history_days=7, replay=False)
    region = LockstepRegion({}, CONFIG, manifest)
    assert len(region.histories["hub"].blocks) > 12
    return region


@pytest.fixture
def calls(monkeypatch):
    """Counts the blocks whose readings were read, and those that were forecast."""
    counts, read, predict = (
        Counter(),
        BlockNetwork.read_live_inputs,
        forecaster_module.predict_block,
    )
    monkeypatch.setattr(
        BlockNetwork, "read_live_inputs", lambda *x: counts.update(["read"]) or read(*x)
    )
    monkeypatch.setattr(
        forecaster_module, "predict_block", lambda *x: counts.update(["predict"]) or predict(*x)
    )
    return counts


def create_embeddings(seed=0):
    shape = LEAF_COUNT, LIVE_ROW_COUNT, EMBEDDING_SIZE
    return np.random.default_rng(seed).uniform(0.1, 1, shape).astype(np.float32)


def predict_hub(model, history, origin=NOON, embeddings=None, mask=None, block_limit=None):
    forecaster = model.create_forecaster()
    encoding = forecaster.encode_live(history, origin, block_limit)
    embeddings = create_embeddings() if embeddings is None else embeddings
    mask = np.ones(LEAF_COUNT, bool) if mask is None else mask
    return encoding, forecaster.predict(encoding, embeddings, mask)


def restore_model(manifest, history, state):
    model = SiteModel(manifest, "hub", CONFIG, tuple(x.detector_ids for x in history.blocks))
    model.load_state(state)
    return model


def post_flows(history, detector_ids, timestamp, flow):
    values = {"flow": np.full((1, len(detector_ids)), flow, np.float32)}
    history.add_readings(ReadingBlock(np.array([timestamp]), tuple(detector_ids), values))


def train_hub(region, steps):
    model, results = region.models["hub"], []
    for step in steps:
        batch = region.encode_batch("hub", step)
        mask = np.ones(batch.embeddings.shape[:2], bool)
        results.append(model.train_batch(batch, batch.embeddings, mask, []))
        model.prepare_batches(step)
    return results


@pytest.mark.parametrize("block_count", [1, 2, 3, 7, 8, 9, 65, 300])
def test_each_block_trains_on_each_batch_of_a_set_at_the_same_total_rate(block_count):
    schedule = BlockSchedule(block_count, LIVE_CYCLE_COUNT)
    first_uses, rates = defaultdict(list), Counter()
    for step in range(SET_LENGTH):
        assert 1 <= len(schedule.get_turns(step)) <= block_count / LIVE_CYCLE_COUNT + 1
        for turn in schedule.get_turns(step):
            first_uses[turn.block_index] += [step % CYCLE_LENGTH] * turn.is_first_use
            rates[turn.block_index] += turn.rate_factor
    for index in range(block_count):
        assert sorted(first_uses[index]) == list(range(CYCLE_LENGTH))
        assert rates[index] == pytest.approx(SET_LENGTH)


def test_updates_name_the_blocks_whose_terms_they_change_and_serve_every_edge(region):
    model, history = region.models["hub"], region.histories["hub"]
    train_hub(region, range(SET_LENGTH))
    positions, edge_positions = defaultdict(set), defaultdict(set)
    for step in range(SET_LENGTH, 2 * SET_LENGTH):
        before, [result] = model.get_state(), train_hub(region, [step])
        changed = {
            int(name.split(".")[1], 16)
            for name, array in model.get_state().items()
            if name.endswith(".weights") and (array != before[name]).any()
        }
        assert changed >= set(result.trained_blocks) and len(changed) <= 3
        assert not result.gradients[~result.has_gradient].any()
        for block_id in result.trained_blocks:
            positions[block_id].add(step % CYCLE_LENGTH)
        for index in result.has_gradient.nonzero()[0]:
            edge_positions[index].add(step % CYCLE_LENGTH)
    expected = set(range(CYCLE_LENGTH))
    assert positions == {blocks.compute_block_id(x.detector_ids): expected for x in history.blocks}
    assert edge_positions == dict.fromkeys(range(LEAF_COUNT), expected)


def test_batch_of_the_next_set_is_complete_before_its_cycle(region):
    train_hub(region, range(SET_LENGTH))
    batches = region.models["hub"]._batches._batches
    for step in range(SET_LENGTH, 2 * SET_LENGTH):
        assert not batches[2 * CYCLE_LENGTH + step % SET_LENGTH // CYCLE_LENGTH].unprepared
        train_hub(region, [step])


def test_group_is_withheld_until_all_of_its_blocks_are_loaded(region):
    model, history = region.models["hub"], region.histories["hub"]
    expected, _ = predict_hub(restore_model(region.manifest, history, {}), history)
    history.blocks[3].is_loaded = False
    encoding, prediction = predict_hub(model, history)
    slots, expected_slots = (
        x.embeddings[..., :-LIVE_ROW_COUNT].reshape(-1, 6) for x in (encoding, expected)
    )
    is_sent = slots.any(axis=1)
    assert is_sent.sum() < expected_slots.any(axis=1).sum()
    assert_array_equal(slots[is_sent], expected_slots[is_sent])
    assert np.isnan(prediction.values[:, 0]).nonzero()[0].tolist() == [*history.block_columns[3]]
    assert prediction.detector_flags["warming_up"] == [*history.blocks[3].detector_ids]


def test_post_and_neighbor_change_only_their_blocks(region, calls):
    model, history = region.models["hub"], region.histories["hub"]
    predict_hub(model, history)
    calls.clear()
    post_flows(history, ["hub0100"], NOON - 300, 20)
    predict_hub(model, history)
    assert calls == {"read": 1, "predict": 1}
    calls.clear()
    predict_hub(model, history, mask=np.arange(LEAF_COUNT) != 7)
    assert calls["read"] == 0 and 1 <= calls["predict"] <= 5


def test_next_origin_that_was_prepared_needs_no_computation(region, calls):
    model, history = region.models["hub"], region.histories["hub"]
    encoding, _ = predict_hub(model, history)
    for _ in history.blocks:
        model.create_forecaster().prepare_origin(encoding, NOON + 300, 2)
    calls.clear()
    encoding, _ = predict_hub(model, history, NOON + 300, block_limit=2)
    assert (encoding.origin, encoding.is_complete, calls) == (NOON + 300, True, {})


def test_live_reading_is_not_delayed_by_a_correction_of_all_blocks(region):
    model, history = region.models["hub"], region.histories["hub"]
    _, before = predict_hub(model, history, NOON + 300)
    post_flows(history, history.detector_ids, NOON - 86400, 90)
    post_flows(history, history.detector_ids[-1:], NOON, 100)
    encoding, after = predict_hub(model, history, NOON + 300, block_limit=1)
    assert (after.values[-1] != before.values[-1]).all()
    assert (encoding.is_complete, encoding.latest_reading) == (False, NOON - 300)


@pytest.mark.parametrize("seed", range(2))
def test_partial_refreshes_have_true_tags_and_the_weights_of_the_state(region, monkeypatch, seed):
    """After each random change, the result equals that of a model restored from the state."""
    monkeypatch.setattr(quantity_model, "SWITCHED_BLOCK_COUNT", 5)
    # Only the running model knows the earlier live versions, for which it would hold features back.
    monkeypatch.setattr(DisclosureRules, "find_exposed_pools", lambda *items: items[-1] & False)
    model, history = region.models["hub"], region.histories["hub"]
    random, origin, served_origin = np.random.default_rng(seed), NOON, NOON
    predict_hub(model, history)
    served_reading, has_two_versions = history.latest_timestamp, False
    for index in range(8):
        train_hub(region, range(5 * index, 5 * index + 5))
        has_two_versions |= "previous_serving_weights" in model.get_state()
        origin += 300 * int(random.integers(2))
        posted_ids = random.choice(history.detector_ids, random.choice([1, 40]), replace=False)
        post_flows(history, posted_ids.tolist(), origin - 300, random.integers(80, 160))
        inputs = create_embeddings(random.integers(2)), random.random(LEAF_COUNT) < 0.9
        restored = restore_model(region.manifest, history, model.get_state())
        expected_encoding, expected = predict_hub(restored, history, origin, *inputs)
        for _ in history.blocks:
            encoding, prediction = predict_hub(model, history, origin, *inputs, block_limit=3)
            assert {block.origin for block in encoding.live.blocks} == {encoding.origin}
            assert encoding.origin in (served_origin, origin)
            served_origin = encoding.origin
            if encoding.latest_reading != served_reading:
                assert all(x.reader.is_current(x.reader.history) for x in encoding.live.blocks)
            served_reading = encoding.latest_reading
        assert (encoding.is_complete, encoding.latest_reading) == (True, history.latest_timestamp)
        assert_array_equal(encoding.embeddings, expected_encoding.embeddings)
        assert_array_equal(prediction.values, expected.values)
        assert_array_equal(prediction.upper, expected.upper)
    assert has_two_versions


def test_new_detector_recomputes_only_its_block_and_the_others_keep_their_forecasts(region, calls):
    train_hub(region, range(SET_LENGTH + 4))
    model, history, manifest = region.models["hub"], region.histories["hub"], region.manifest
    _, before = predict_hub(model, history)
    *kept, last = (block.detector_ids for block in history.blocks)
    site = replace(manifest.sites["hub"], detectors=(*history.detector_ids, "new"))
    partition = (*kept, (*last, "new"))
    changed = SiteHistory(manifest.parameters, site.detectors, (), {}, partition, history.blocks)
    add_flows(changed.blocks[-1], NOON, np.pad(read_block_flows(history), [(0, 0), (0, 1)], "edge"))
    calls.clear()
    model = model.reconfigure(
        replace(manifest, sites=manifest.sites | {"hub": site}), CONFIG, partition
    )
    encoding, after = predict_hub(model, changed, block_limit=1)
    assert encoding.is_complete and calls == {"read": 1, "predict": 1}
    assert_array_equal(after.values[: -len(last) - 1], before.values[: -len(last)])
    assert_allclose(after.values[:-1], before.values, rtol=0.03)
    assert np.isfinite(after.values[-1]).all()


@pytest.mark.parametrize("first_index", [1, 7])
def test_detector_trains_on_each_batch_of_the_set_in_which_the_partition_changes(
    region, first_index
):
    """The last block is split and moves to the front, which also moves all other windows."""
    history, manifest, change_step = region.histories["hub"], region.manifest, 29
    *kept, last = (block.detector_ids for block in history.blocks)
    results = train_hub(region, range(change_step))
    partition = (last[:4], *kept[first_index:], last[4:], *kept[:first_index])
    changed = SiteHistory(
        manifest.parameters, history.detector_ids, (), {}, partition, history.blocks
    )
    flows = read_block_flows(history)
    add_flows(changed.get_block(last[0]), NOON, flows[:, :4])
    add_flows(changed.get_block(last[4]), NOON, flows[:, 4:])
    region.histories["hub"] = changed
    region.models["hub"] = region.models["hub"].reconfigure(manifest, CONFIG, partition)
    results += train_hub(region, range(change_step, 2 * SET_LENGTH))
    members = {blocks.compute_block_id(ids): ids for ids in (*partition, last)}
    batch_counts = Counter(
        key
        for key, _, _ in {
            (key, step // SET_LENGTH, step % CYCLE_LENGTH)
            for step, result in enumerate(results)
            for block_id in result.trained_blocks
            for key in members[block_id]
        }
    )
    assert batch_counts == dict.fromkeys(history.detector_ids, 2 * CYCLE_LENGTH)


def test_new_model_refreshes_a_limited_number_of_its_unchanged_blocks(region, calls):
    model, history = region.models["hub"], region.histories["hub"]
    predict_hub(model, history)
    calls.clear()
    partition = tuple(block.detector_ids for block in history.blocks)
    model = model.reconfigure(region.manifest, CONFIG, partition)
    encoding, _ = predict_hub(model, history, NOON + 300, block_limit=2)
    assert (encoding.origin, encoding.latest_reading, calls["read"]) == (NOON, NOON - 300, 2)


def read_block_flows(history):
    return history.blocks[-1].read_means(NOON - 300 * np.arange(7 * 288 - 1, -1, -1))


def test_late_site_prepares_a_bounded_number_of_blocks_per_call(region, monkeypatch):
    monkeypatch.setattr(batches, "MAX_UNPREPARED_COUNT", 1)
    model, prepare, indexes = region.models["hub"], batches.BatchCache._prepare_batches, []
    monkeypatch.setattr(
        batches.BatchCache, "_prepare_batches", lambda *x: indexes.append(x[2]) or prepare(*x)
    )
    for step in (0, SET_LENGTH - 2):  # the steps between them are missed
        indexes.clear()
        region.encode_batch("hub", step)
        model.prepare_batches(step, 2)
        assert 1 <= len(indexes) <= 3
    assert model.has_waiting_batches
    while model.has_waiting_batches:
        model.prepare_batches(SET_LENGTH - 2, 2)
    assert not region.encode_batch("hub", SET_LENGTH).samples.unprepared


def test_prepared_model_of_an_unlinked_detector_reuses_the_roads_and_the_encoder(region):
    model, history, manifest = region.models["hub"], region.histories["hub"], region.manifest
    expected = region.encode_batch("hub", 0)
    *kept, last = (block.detector_ids for block in history.blocks)
    site = replace(manifest.sites["hub"], detectors=(*history.detector_ids, "new"))
    fields = asdict(replace(manifest, sites=manifest.sites | {"hub": site}))
    changed, partition = LocalManifest(**fields, published=manifest), (*kept, (*last, "new"))
    with patch.object(site_layout, "build_adjacency") as build_adjacency:
        layout = model.prepare_layout(changed, partition)
        model = model.reconfigure(changed, CONFIG, partition)
    assert model._network.layout is layout and build_adjacency.call_count == 0
    with patch.object(CompiledFunction, "_build_program") as build_program:
        batch = model._models["flow"].encode_batch(expected.samples, 0)
    assert build_program.call_count == 0
    assert_array_equal(batch.embeddings, expected.embeddings)


def test_model_with_other_links_equals_a_new_one(region):
    model, history = region.models["hub"], region.histories["hub"]
    region.encode_batch("hub", 0)
    changed = replace(region.manifest, links=region.manifest.links[::2])
    partition = tuple(block.detector_ids for block in history.blocks)
    model.prepare_layout(changed, partition)
    model = model.reconfigure(changed, CONFIG, partition)
    expected = restore_model(changed, history, model.get_state())
    assert model._network.layout.blocks == expected._network.layout.blocks
    assert_array_equal(*(x.encode_batch(history, 0, NOON).embeddings for x in (model, expected)))


def test_late_site_still_prepares_the_batches_of_the_turns_that_it_has_not_missed(region):
    model, start = region.models["hub"], 2 * SET_LENGTH
    train_hub(region, [start - 1])
    for step in range(start, start + 3 * SET_LENGTH + 2 * CYCLE_LENGTH):
        model.prepare_batches(step, 0)
    model.prepare_batches(step)
    last_index = len(region.histories["hub"].blocks) - 2
    cached = model._batches._batches
    numbers = sorted(cached)[:CYCLE_LENGTH]
    assert all(last_index in cached[number].blocks for number in numbers)
    assert 0 not in cached[numbers[-1]].blocks


@pytest.mark.parametrize("seed", range(3))
def test_forecast_after_any_changes_of_neighbors_equals_a_new_one(region, seed):
    model, history = region.models["hub"], region.histories["hub"]
    generator = np.random.default_rng(seed)
    embeddings, mask = create_embeddings(), np.ones(LEAF_COUNT, bool)
    for _ in range(12):
        embeddings, mask = embeddings.copy(), mask.copy()
        embeddings[generator.integers(LEAF_COUNT), :, :8] *= 0.5
        mask[generator.integers(LEAF_COUNT)] ^= True
        _, prediction = predict_hub(model, history, embeddings=embeddings, mask=mask)
    restored = restore_model(region.manifest, history, model.get_state())
    _, expected = predict_hub(restored, history, embeddings=embeddings, mask=mask)
    assert_array_equal(prediction.values, expected.values)
