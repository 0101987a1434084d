import numpy as np
import pytest

from splitcast.engine.report import build_status
from splitcast.site.neighbor_problems import list_neighbor_problems
from tests.support.engine import FIRST, SECOND, START_WALL, EngineDriver


@pytest.mark.parametrize("strict", [False, True])
def test_inputs_expire_one_by_one_while_no_step_runs(strict):
    driver = EngineDriver(strict_fallback=strict).start_serving()
    step = driver.step
    driver.deliver_live_embedding(FIRST, step - 2)
    driver.deliver_live_embedding(SECOND, step - 1)
    driver.run_steps()
    local = ("local_only", {}, (FIRST, SECOND))
    for expected in (
        ("joint", {FIRST: step - 2, SECOND: step - 1}, ()),
        local if strict else ("partial", {SECOND: step - 1}, (FIRST,)),
        local,
    ):
        forecast = driver.get_forecast()
        assert (forecast.mode, forecast.neighbor_steps, forecast.missing_neighbors) == expected
        assert forecast.step == step + 1
        driver.advance_time(0.5)
    assert np.array_equal(forecast.values, driver.engine.publisher.predict_fallback())


def test_forecast_is_cached_until_a_reading_or_the_origin_changes(driver):
    first = driver.get_forecast()
    assert driver.get_forecast() is first
    driver.add_readings(START_WALL - 600, START_WALL)
    assert driver.get_forecast() is first  # left to the next step, for at most 1 s
    driver.advance_time(1.0)
    second = driver.get_forecast()
    assert (second.step, second.latest_reading) == (first.step, START_WALL - 60)
    assert not np.array_equal(first.values, second.values)
    driver.advance_time(60)
    assert driver.get_forecast().origin == START_WALL + 60


def test_origin_must_be_within_one_interval(driver):
    driver.deliver_live_embedding(FIRST, driver.step, START_WALL - 60)
    driver.deliver_live_embedding(SECOND, driver.step, START_WALL - 120)
    driver.run_steps()
    assert driver.get_forecast().missing_neighbors == (SECOND,)


def test_wall_clock_skew_excludes_the_neighbor_and_is_reported(driver):
    driver.deliver_live_embedding(FIRST, driver.step, wall=driver.now.wall + 90)
    driver.run_steps()
    status = build_status(driver.engine, driver.now)
    assert status.mode == "local_only"
    assert [item.state for item in status.neighbors.values()] == ["wall_clock_skew", "silent"]
    assert "90.0 s" in next(list_neighbor_problems(status)).message


def test_replay_origin_is_the_newest_known_in_the_region():
    driver = EngineDriver(replay=True).start_serving()
    assert driver.get_forecast().origin == START_WALL - 600
    for origin in (START_WALL - 300, START_WALL - 900, START_WALL + 86400):
        driver.deliver_live_embedding(FIRST, driver.step, origin)
        driver.run_steps()
        assert driver.get_forecast().origin == START_WALL - 300


def test_input_expires_200_ms_before_it_is_four_steps_old(driver):
    tag = driver.step
    driver.deliver_live_embedding(FIRST, tag)
    driver.run_steps()
    driver.advance_time((tag + 4) * 0.5 - 0.201 - driver.get_region_time())
    assert driver.get_forecast().neighbor_steps == {FIRST: tag}
    driver.advance_time(0.002)
    assert driver.get_forecast().neighbor_steps == {}


@pytest.mark.parametrize("has_reading", [True, False])
def test_new_origin_waits_briefly_for_its_readings(driver, has_reading):
    driver.advance_time(START_WALL + 59 - driver.now.wall)
    driver.run_steps(4)
    assert driver.now.wall > START_WALL + 60 and driver.get_forecast().origin == START_WALL
    if has_reading:
        driver.add_readings(START_WALL, START_WALL + 60)
    driver.run_steps(1 if has_reading else 10)
    assert driver.get_forecast().origin == START_WALL + 60
