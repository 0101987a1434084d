import pytest

from splitcast.engine.shedding import (
    ALLOWANCE_GROWTH,
    MAX_ALLOWANCE_COUNT,
    MAX_RESERVE_COUNT,
    RANK_COUNT,
    UpdateShedder,
)
from splitcast.protocol.messages import MAX_STALENESS, MessageKind
from tests.support.engine import FIRST


def list_kept_batches(kept_count):
    shedder = UpdateShedder()
    shedder.kept_count = kept_count
    return {step for step in range(RANK_COUNT) if shedder.keeps_batch(step)}


@pytest.fixture
def driver(driver):
    """A site that has spent its reserve."""
    driver.engine.shedder.reserve_count = 0
    return driver


def earn_reserve(driver):
    driver.run_steps(round(MAX_ALLOWANCE_COUNT / ALLOWANCE_GROWTH) + 1)


def run_late_step(driver, lateness_s):
    driver.advance_time(driver.engine.get_next_step_time() - driver.now.monotonic + lateness_s)
    *_, pending = driver.engine.run_steps(driver.now)
    driver.engine.confirm_steps(driver.now)
    kinds = {message.kind for message in driver.take_frames()[FIRST].messages}
    driver.engine.publish_step()
    return pending.checkpoint, kinds


def test_schedules_are_nested_and_a_third_leaves_no_gradient_stale():
    for count in range(1, RANK_COUNT):
        assert len(list_kept_batches(count)) == count
        assert list_kept_batches(count) < list_kept_batches(count + 1)
    assert list_kept_batches(RANK_COUNT // 3) == set(range(0, RANK_COUNT, MAX_STALENESS))


def test_late_site_saves_and_serves_every_step_but_trains_on_every_third(driver):
    previous = driver.engine.checkpoint
    for _ in range(9):
        checkpoint, kinds = run_late_step(driver, 0.1)
        is_kept = checkpoint.step % 3 == 0
        assert driver.get_forecast().step == checkpoint.step == previous.step + 1
        assert checkpoint.update_count == previous.update_count + is_kept
        assert checkpoint.shed_count == previous.shed_count + (not is_kept)
        assert (checkpoint.model_state is previous.model_state) != is_kept
        assert MessageKind.LIVE_EMBEDDING in kinds
        assert (MessageKind.TRAINING_EMBEDDING in kinds) == (checkpoint.step % 3 == 1)
        previous = checkpoint


def test_all_updates_resume_within_5_s_of_the_worst_overload(driver):
    for _ in range(20):
        run_late_step(driver, 0.8)
    assert driver.engine.shedder.kept_count == 1
    driver.run_steps(10)
    shed_count = driver.engine.checkpoint.shed_count
    driver.run_steps(RANK_COUNT)
    assert driver.engine.checkpoint.shed_count == shed_count


def test_jump_of_the_region_clock_sheds_nothing(driver):
    for _ in range(6):
        driver.deliver_frame(FIRST, region_time=driver.get_region_time() + 1.3)
        driver.run_steps()
    assert driver.engine.checkpoint.shed_count == 0


def test_overrun_site_computes_no_forecast_that_would_expire_unpublished(driver):
    modes = []
    for lateness_s in (0.8, 0.8, 0.8, 0.0):
        driver.advance_time(driver.engine.get_next_step_time() - driver.now.monotonic + lateness_s)
        driver.deliver_live_embedding(FIRST, driver.engine.clock.get_step(driver.now.monotonic) - 1)
        driver.run_steps()
        modes.append(driver.get_forecast().mode)
    assert modes == ["partial", "local_only", "local_only", "partial"]


@pytest.mark.parametrize(
    ("latenesses_s", "expected_count"),
    [([0.4] * 3, 3), ([0.4] * 14, 4), ([0.3, 0.7, 1.2, 0.7, 0.4, 1.2], 4)],
)
def test_each_burst_costs_only_its_first_updates(driver, latenesses_s, expected_count):
    earn_reserve(driver)
    for _ in range(2):
        previous = driver.engine.checkpoint
        for lateness_s in latenesses_s:
            run_late_step(driver, lateness_s)
        earn_reserve(driver)
        checkpoint = driver.engine.checkpoint
        update_count = checkpoint.update_count - previous.update_count
        assert checkpoint.step - previous.step - update_count == expected_count


def test_burst_postpones_the_preparation_of_batches(driver, monkeypatch):
    earn_reserve(driver)
    steps = []
    monkeypatch.setattr(driver.engine.model, "prepare_batches", lambda step, _: steps.append(step))
    run_late_step(driver, 0.2)
    driver.run_steps()
    assert steps == [driver.step]


def test_lasting_overload_spends_the_reserve_and_then_runs_no_missed_slot(driver):
    earn_reserve(driver)
    for _ in range(MAX_RESERVE_COUNT):
        previous, _ = run_late_step(driver, 0.8)
    for _ in range(RANK_COUNT):
        checkpoint, _ = run_late_step(driver, 0.8)
    update_count = checkpoint.update_count - previous.update_count
    assert update_count + checkpoint.shed_count - previous.shed_count == RANK_COUNT
    assert update_count <= 2


@pytest.mark.parametrize("cause", ["pause", "clock_jump"])
def test_reserve_runs_no_slot_that_a_long_pause_or_a_clock_jump_has_skipped(driver, cause):
    earn_reserve(driver)
    if cause == "pause":
        driver.advance_time(10)
    else:
        driver.deliver_frame(FIRST, region_time=driver.get_region_time() + 1.1)
    assert len(driver.engine.run_steps(driver.now)) == 1


@pytest.mark.parametrize(("duration_s", "is_shed"), [(0.2, False), (0.43, False), (0.49, True)])
def test_slow_step_that_starts_promptly_is_shed_only_if_it_fills_the_period(
    driver, duration_s, is_shed
):
    for _ in range(150):
        assert driver.begin_step()
        driver.advance_time(duration_s)
        driver.engine.confirm_steps(driver.now)
    assert (driver.engine.checkpoint.shed_count > 0) == is_shed
