"""A change of more blocks than one publication refreshes stalls no step, and mixes no origins."""

import dataclasses
import random
from unittest.mock import create_autospec

import numpy as np
import pytest

from splitcast.engine import publisher
from splitcast.engine.checkpoint import Provenance, SavedState
from splitcast.history.site_history import SiteHistory
from splitcast.model.block_network import BlockNetwork
from splitcast.model.site_model import SiteModel
from splitcast.model.split_network import SplitNetwork
from splitcast.protocol.messages import EMBEDDING_SIZE, LIVE_ROW_COUNT, MAX_STALENESS
from splitcast.simulation.traffic import generate_site_readings
from tests.support import engine
from tests.support.engine import FIRST, START_WALL, EngineDriver

BLOCK_COUNT, BLOCK_LIMIT = 6, 2


@pytest.fixture
def read_origins(monkeypatch):
    """The origin of each refresh of a block."""
    origins, read = [], BlockNetwork.read_live_inputs
    monkeypatch.setattr(
        BlockNetwork, "read_live_inputs", lambda *x: origins.append(x[2]) or read(*x)
    )
    return origins


@pytest.fixture
def driver(monkeypatch, read_origins):
    monkeypatch.setattr(publisher, "MAX_REFRESHED_BLOCK_COUNT", BLOCK_LIMIT)
    monkeypatch.setattr(
        engine, "History", lambda x, ids: SiteHistory(x, ids, partition=[(key,) for key in ids])
    )
    driver = EngineDriver().start_serving()
    read_origins.clear()
    return driver


def test_step_that_was_committed_late_takes_no_origin_back(driver):
    checkpoint = driver.engine.checkpoint
    new_driver = EngineDriver(SavedState(Provenance.SAVED, checkpoint))
    new_driver.advance_time(30)
    while not new_driver.begin_step():
        pass
    new_driver.advance_time(180)
    new_engine = new_driver.engine
    new_engine.resume_served_step(checkpoint, new_driver.now)
    origin = new_driver.get_forecast().origin
    new_engine.confirm_steps(new_driver.now)
    new_engine.publish_step()
    for _ in range(10):
        now = new_driver.now
        forecast = new_engine.serving_publisher.get_forecast(now.monotonic, now.wall, True)
        assert forecast.origin >= origin
        new_driver.run_steps()
    assert new_driver.get_forecast().step == new_driver.step


def test_forecast_that_is_saved_with_the_first_step_has_every_block(driver):
    new_driver = EngineDriver()
    while not new_driver.begin_step():
        pass
    assert not np.isnan(new_driver.engine.get_pending_fallback().values).any()


def test_no_forecast_lacks_a_block_after_an_edit_of_the_model_settings(driver):
    site_engine, step = driver.engine, driver.step
    model = dataclasses.replace(site_engine.options.model, uses_per_batch=1)
    options = dataclasses.replace(site_engine.options, model=model)
    site_engine.reconfigure(site_engine.manifest, driver.history, options, driver.now)
    while site_engine.checkpoint.step < step + 3:
        forecast = site_engine.serving_publisher.get_forecast(driver.now.monotonic, driver.now.wall)
        assert not np.isnan(forecast.values).any()
        driver.run_steps()
    assert site_engine.serving_publisher is site_engine.publisher


def test_site_that_grows_large_gets_the_schedule_of_a_large_site(monkeypatch):
    monkeypatch.setattr(publisher, "MAX_REFRESHED_BLOCK_COUNT", BLOCK_LIMIT)
    driver = EngineDriver().start_serving()
    site_engine, keys, step = driver.engine, driver.history.detector_ids, driver.step
    history = SiteHistory(site_engine.parameters, keys, partition=[(key,) for key in keys])
    site_engine.reconfigure(driver.manifest, history, site_engine.options, driver.now)
    assert (site_engine.exchange.phase, site_engine.shedder.allowance_count) == (0, 0)
    driver.run_steps(5)
    assert driver.step > step


def test_post_of_all_blocks_is_spread_over_renewals_and_only_then_tagged(driver, read_origins):
    before, step = driver.get_forecast(), driver.step
    driver.add_readings(START_WALL - 600, START_WALL)
    for _ in range(3):
        assert driver.get_forecast().latest_reading == before.latest_reading
    assert len(read_origins) == BLOCK_LIMIT
    for _ in range(BLOCK_COUNT // BLOCK_LIMIT - 1):
        assert driver.engine.get_next_step_time() <= driver.now.monotonic
        driver.engine.run_steps(driver.now)
    after = driver.get_forecast()
    assert (after.step, after.latest_reading) == (step, START_WALL - 60)
    assert len(read_origins) == BLOCK_COUNT
    assert (after.upper != before.upper).any(axis=1).all()
    assert driver.engine.get_next_step_time() > driver.now.monotonic


def test_next_origin_is_forecast_once_and_before_it_is_due(driver, read_origins):
    while driver.now.wall < START_WALL + 59.5:
        driver.run_steps()
        assert driver.get_forecast().origin == START_WALL
    assert read_origins == [START_WALL + 60] * BLOCK_COUNT
    driver.run_steps(14)
    assert driver.get_forecast().origin == START_WALL + 60
    assert len(read_origins) == BLOCK_COUNT


def test_origin_after_a_pause_moves_once_all_blocks_have_it(driver, read_origins):
    driver.advance_time(600)
    assert driver.get_forecast().origin == START_WALL
    driver.run_steps(2)
    assert driver.get_forecast().origin == START_WALL + 600
    assert read_origins == [START_WALL + 600] * BLOCK_COUNT


@pytest.mark.parametrize(("delay_s", "is_shed"), [(0.12, False), (0.4, True)])
def test_step_that_waited_for_one_publication_keeps_its_update(driver, delay_s, is_shed):
    shed_count = driver.engine.checkpoint.shed_count
    for _ in range(12):
        driver.advance_time(driver.engine.get_next_step_time() - driver.now.monotonic + delay_s)
        driver.run_steps()
    assert (driver.engine.checkpoint.shed_count > shed_count) == is_shed


def test_inputs_that_could_expire_during_a_step_are_renewed_before_it(driver):
    engine, neighbor_id = driver.engine, next(iter(driver.engine.neighbors))
    driver.exchange.phase = 0.3  # so the step starts before the usual renewal
    driver.run_steps()
    driver.deliver_live_embedding(neighbor_id, driver.step - 1)
    driver.run_steps()
    step = driver.step
    assert driver.get_forecast().neighbor_steps == {neighbor_id: step - 2}
    driver.deliver_live_embedding(neighbor_id, step)
    while engine.get_next_step_time() <= driver.now.monotonic:
        engine.run_steps(driver.now)
    assert driver.begin_step() is None
    assert driver.get_forecast().neighbor_steps == {neighbor_id: step}
    assert driver.begin_step().checkpoint.step == step + 1


def test_deferred_blocks_are_screened_in_turn_between_steps(driver):
    history, row_time = driver.history, START_WALL - 600
    readings = generate_site_readings(driver.manifest, "s000", row_time, row_time + 60)
    driver.add_readings(START_WALL - 2 * 86400, START_WALL - 86400)
    driver.run_steps(BLOCK_COUNT)
    screened_counts = np.zeros(BLOCK_COUNT)
    for _ in range(BLOCK_COUNT // BLOCK_LIMIT):
        for block, part in history.split_readings(readings):
            block.try_add_readings(part, may_defer=True)
        driver.engine.publisher.schedule_slices(driver.now.wall)
        while driver.engine.get_next_step_time() <= driver.now.monotonic:
            driver.engine.run_steps(driver.now)
        screened_counts += [block.deferred is None for block in history.blocks]
    assert screened_counts.tolist() == [1] * BLOCK_COUNT


def get_served_forecast(driver):
    """Return what the worker's loop publishes."""
    now = driver.now
    return driver.engine.publisher.get_forecast(now.monotonic, now.wall, keeps_readings=True)


def run_idle_work(driver):
    while driver.engine.run_idle_work(driver.now):
        pass


def run_due_step(driver):
    """Run the next step, without leaving any time for idle work."""
    engine, pending = driver.engine, None
    while not pending:
        driver.advance_time(max(engine.get_due_time() - driver.now.monotonic, 0))
        pending = engine.run_steps(driver.now)
    engine.confirm_steps(driver.now)
    driver.take_frames()
    engine.publish_step()
    return pending


def test_step_and_renewal_leave_new_readings_to_the_idle_work(driver, read_origins):
    driver.add_readings(START_WALL - 600, START_WALL)
    run_due_step(driver)
    driver.engine.renew_inputs(driver.now)
    assert get_served_forecast(driver).latest_reading == START_WALL - 660
    assert not read_origins
    run_idle_work(driver)
    assert get_served_forecast(driver).latest_reading == START_WALL - 60


def test_steps_follow_new_readings_if_no_time_is_left_between_them(driver):
    driver.add_readings(START_WALL - 600, START_WALL)
    for _ in range((publisher.MAX_KEPT_COUNT + 1) * BLOCK_COUNT // BLOCK_LIMIT):
        run_due_step(driver)
    assert get_served_forecast(driver).latest_reading == START_WALL - 60


def test_step_does_not_take_back_the_readings_that_were_served_during_its_commit(driver):
    while not driver.begin_step():
        pass
    timestamp, detector_id = START_WALL - 60, driver.history.detector_ids[0]
    readings = generate_site_readings(driver.manifest, "s000", timestamp, START_WALL)
    driver.history.get_block(detector_id).add_readings(readings)
    assert driver.get_forecast().latest_reading == timestamp
    driver.engine.confirm_steps(driver.now)
    driver.engine.publish_step()
    assert get_served_forecast(driver).latest_reading == timestamp


def test_early_renewal_lets_inputs_of_every_other_step_outlast_a_pause(driver):
    """The neighbor's frames arrive as late as its phase allows."""
    engine, slacks_s = driver.engine, []
    for _ in range(8):
        run_due_step(driver)
        run_idle_work(driver)
        driver.advance_time(0.3)
        if driver.step % 2:
            driver.deliver_live_embedding(FIRST, driver.step)
        if engine.get_due_time() < driver.now.monotonic + 0.19:
            driver.advance_time(max(engine.get_due_time() - driver.now.monotonic, 0))
            slacks_s.append(engine.publisher.get_expiry_time() - driver.now.monotonic)
            assert not engine.run_steps(driver.now)
    assert len(slacks_s) >= 3
    assert min(slacks_s) > 0.4


def test_pause_costs_a_large_site_no_update(driver):
    driver.run_steps(40)
    before = driver.engine.checkpoint
    driver.advance_time(1.6)
    assert len(run_due_step(driver)) == MAX_STALENESS
    driver.run_steps(4)
    after = driver.engine.checkpoint
    assert after.update_count - before.update_count == after.step - before.step


@pytest.mark.parametrize("seed", range(4))
def test_any_order_of_work_serves_fresh_inputs_and_ends_in_the_exact_forecast(driver, seed):
    generator, engine, end = random.Random(seed), driver.engine, START_WALL - 600
    served = get_served_forecast(driver)
    for _ in range(150):
        action = generator.choice(["step", "idle", "idle", "post", "frame", "renewal", "pause"])
        if action == "step":
            run_due_step(driver)
        elif action == "idle":
            engine.run_idle_work(driver.now)
        elif action == "post" and end < START_WALL:
            driver.add_readings(end, end := end + 60)
        elif action == "frame":
            driver.deliver_live_embedding(FIRST, driver.step, served.origin)
        elif action == "renewal":
            engine.renew_inputs(driver.now)
        elif action == "pause":
            driver.advance_time(generator.choice([0.1, 0.4, 9]))
        previous, served = served, get_served_forecast(driver)
        for name in ("step", "origin", "latest_reading"):
            assert getattr(served, name) >= getattr(previous, name)
        clock_step = engine.clock.get_step(driver.now.monotonic)
        assert all(clock_step - x <= MAX_STALENESS for x in served.neighbor_steps.values())
    driver.advance_time(10)
    for _ in range(3):
        run_due_step(driver)
        run_idle_work(driver)
    served = get_served_forecast(driver)
    assert served.latest_reading == end - 60
    partition = tuple(block.detector_ids for block in driver.history.blocks)
    restored = SiteModel(driver.manifest, "s000", engine.options.model, partition)
    restored.load_state(engine.model.get_state())
    forecaster = restored.create_forecaster()
    encoding = forecaster.encode_live(driver.history, served.origin)
    embeddings = np.zeros((len(engine.neighbors), LIVE_ROW_COUNT, EMBEDDING_SIZE), np.float32)
    expected = forecaster.predict(encoding, embeddings, np.zeros(len(embeddings), bool))
    np.testing.assert_array_equal(served.values, expected.values)


def test_first_blocks_are_forecast_while_the_recovery_listens(driver, read_origins, monkeypatch):
    gather = create_autospec(SplitNetwork.gather_chunk, side_effect=SplitNetwork.gather_chunk)
    monkeypatch.setattr(SplitNetwork, "gather_chunk", gather)
    early, late = EngineDriver(), EngineDriver()
    late.engine._prepares_first_blocks = False
    early.begin_step()
    run_idle_work(early)
    assert not (early.engine.recovery.is_complete or gather.called)
    assert read_origins == [START_WALL] * len(early.history.blocks)
    forecast = early.start_serving().get_forecast()
    assert len(read_origins) == len(early.history.blocks) and gather.called
    np.testing.assert_array_equal(forecast.values, late.start_serving().get_forecast().values)
