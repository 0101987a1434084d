import pytest

from splitcast.engine.checkpoint import Provenance, SavedState, pack_arrays
from splitcast.engine.recovery import POLL_INTERVAL_S
from splitcast.protocol.messages import decode_frames
from tests.support.engine import FIRST, SECOND, EngineDriver


def test_saved_site_resumes_alone_above_its_saved_step(driver):
    driver.advance_time(500)  # the restarted site's wall clock is behind by this much
    driver.run_steps()
    saved = driver.engine.checkpoint
    restarted = EngineDriver(SavedState(Provenance.SAVED, saved))
    assert pack_arrays(restarted.engine.model.get_state()) == saved.model_state
    assert restarted.get_forecast() is None
    assert saved.step < restarted.start_serving().step <= saved.step + 10


@pytest.mark.parametrize("provenance", [Provenance.LOST, Provenance.RESTORED])
def test_site_without_current_state_needs_a_fresh_frame_of_a_serving_neighbor(provenance):
    driver = EngineDriver(SavedState(provenance))
    for fields in ({"serving": False}, {"receiver_incarnation": 1}, {}):
        assert driver.get_forecast() is None
        for _ in range(8):
            driver.deliver_frame(FIRST, region_time=driver.now.monotonic + 9000, **fields)
            driver.run_steps()
    assert driver.get_forecast().step > 20_000


def test_site_without_neighbors_serves_after_losing_its_state():
    driver = EngineDriver(SavedState(Provenance.LOST), site_count=1).start_serving()
    assert driver.get_forecast().step > 200


def test_lost_site_resumes_above_the_step_that_its_neighbor_remembers():
    driver = EngineDriver(SavedState(Provenance.LOST))
    driver.deliver_frame(FIRST, receiver_step=5000)
    assert 5000 < driver.start_serving().step <= 5010


def test_echoed_step_extrapolates_earlier_incarnations_only(driver):
    region_time = driver.get_region_time()
    driver.deliver_frame(FIRST, incarnation=1, region_time=region_time)
    assert driver.run_steps()[FIRST].receiver_step == 0
    driver.advance_time(9.5)
    driver.deliver_frame(FIRST, incarnation=2, region_time=region_time + 50)
    assert driver.run_steps()[FIRST].receiver_step == int(2 * region_time) + 20


def test_remembered_step_counts_although_the_neighbor_clock_is_out_of_range():
    driver = EngineDriver()
    assert not driver.deliver_frame(FIRST, region_time=1e9, receiver_step=5000)
    assert 5000 < driver.start_serving().step <= 5010


def test_listening_ends_once_every_neighbor_has_answered():
    driver = EngineDriver()
    driver.deliver_frame(FIRST, serving=False)
    assert driver.begin_step() is None
    driver.deliver_frame(SECOND, serving=False)
    answer_time = driver.now.monotonic
    assert driver.begin_step().checkpoint.step == pytest.approx(202, abs=2)  # by the wall clock
    assert driver.now.monotonic - answer_time <= POLL_INTERVAL_S


def test_pause_does_not_use_up_the_listening_time():
    driver = EngineDriver()
    driver.advance_time(60)
    assert driver.begin_step() is None
    driver.deliver_frame(FIRST, receiver_step=5000, receiver_incarnation=1)
    driver.advance_time(60)
    assert driver.begin_step().checkpoint.step > 5000


def test_first_step_is_not_below_the_remembered_one_at_any_phase():
    driver = EngineDriver()
    for neighbor_id in (FIRST, SECOND):
        driver.deliver_frame(neighbor_id, receiver_step=5000)
    assert driver.begin_step() is None
    assert driver.begin_step().checkpoint.step == 5000


def test_single_frame_is_remembered_across_a_restart_and_returned_at_once(driver):
    driver.deliver_frame(FIRST, region_time=9000)
    driver.run_steps()
    assert driver.step < 300
    restarted = EngineDriver(SavedState(Provenance.SAVED, driver.engine.checkpoint))
    [frame], _ = decode_frames(restarted.engine.open_edge(FIRST, restarted.now))
    assert frame.receiver_step == 18_000


@pytest.mark.parametrize(("lag_s", "expected_time"), [(3, 100), (45, 55)])
def test_wall_clock_corrects_a_plausible_delay_of_the_answers(lag_s, expected_time):
    driver = EngineDriver()
    for neighbor_id in (FIRST, SECOND) * 2:
        driver.deliver_frame(neighbor_id, region_time=100 - lag_s)
    driver.begin_step()
    assert driver.get_region_time() == pytest.approx(expected_time, abs=0.01)


def test_first_step_runs_when_listening_ends_instead_of_in_the_next_slot():
    driver = EngineDriver()
    start = driver.now.monotonic
    while driver.begin_step() is None:
        driver.deliver_frame(FIRST)
    assert driver.now.monotonic - start == pytest.approx(2.0)


def test_short_pause_at_the_end_of_the_listening_time_extends_it():
    driver = EngineDriver()
    start = driver.now.monotonic
    while driver.now.monotonic - start < 1.4:
        assert driver.begin_step() is None
    driver.advance_time(0.7)
    assert driver.begin_step() is None
    driver.deliver_frame(FIRST, receiver_step=5000)
    assert driver.start_serving().step >= 5000


def test_only_a_recovering_neighbor_is_answered_and_only_within_the_budget(driver):
    engine = driver.engine
    driver.deliver_frame(FIRST, serving=True)
    assert engine.answer_neighbor(FIRST, driver.now) == {}
    driver.deliver_frame(FIRST, serving=False, incarnation=12345)
    token_count = engine.bucket.get_tokens(driver.now.monotonic)
    data = engine.answer_neighbor(FIRST, driver.now)[FIRST]
    [frame], _ = decode_frames(data)
    assert (frame.receiver_incarnation, frame.messages) == (12345, ())
    assert engine.bucket.get_tokens(driver.now.monotonic) < token_count - len(data)
    engine.bucket.charge_bytes(token_count)
    assert engine.answer_neighbor(FIRST, driver.now) == {}
