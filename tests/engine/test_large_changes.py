"""A change of more blocks than one publication refreshes stalls no step, and mixes no origins."""

import numpy as np
import pytest

from splitcast.engine import publisher
from splitcast.history.site_history import SiteHistory
from splitcast.model.block_network import BlockNetwork
from splitcast.simulation.traffic import generate_site_readings
from tests.support import engine
from tests.support.engine import START_WALL, EngineDriver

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


def test_forecast_that_is_saved_with_the_first_step_has_every_block(driver):
    new_driver = EngineDriver()
    while not new_driver.begin_step():
        pass
    assert not np.isnan(new_driver.engine.get_pending_fallback().values).any()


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
