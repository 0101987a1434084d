import pytest

from splitcast.engine.checkpoint import Provenance, SavedState
from splitcast.protocol.clock import Instant
from tests.support.engine import FIRST, SECOND, START_WALL, EngineDriver
from tests.support.frames import LIVE, create_message


def test_replayed_and_reordered_frames_are_rejected(driver):
    older, newer = driver.create_frame(), driver.create_frame()
    frames = (newer, newer, older, driver.create_frame(incarnation=8, monotonic=0.0), newer)
    results = [driver.engine.receive_frame(FIRST, frame, driver.now) for frame in frames]
    assert results == [True, False, False, True, False]


def test_new_session_recovers_from_an_absurd_send_time(driver):
    driver.deliver_frame(FIRST, monotonic=1e12)
    assert not driver.deliver_frame(FIRST)
    driver.engine.open_edge(FIRST, driver.now)
    assert driver.deliver_frame(FIRST)


@pytest.mark.parametrize(
    ("fields", "reason"),
    [
        ({"value": 1e30}, "invalid_values"),
        ({"origin": 2**63}, "invalid_values"),
        ({"step": 2**63}, "future_step"),
    ],
)
def test_invalid_message_is_dropped_and_counted(driver, fields, reason):
    message = create_message(LIVE, **{"step": driver.step, "origin": START_WALL} | fields)
    driver.deliver_frame(FIRST, message)
    driver.run_steps()
    assert driver.engine.drop_counts == {reason: 1}
    assert driver.get_forecast().mode == "local_only"


def test_large_jump_needs_a_second_frame(driver):
    region_time = driver.get_region_time()
    for expected in (region_time, region_time + 3600):
        driver.deliver_frame(FIRST, region_time=region_time + 3600)
        assert driver.get_region_time() == pytest.approx(expected, abs=0.01)


@pytest.mark.parametrize("region_time", [-1.0, 1e9])
def test_out_of_range_time_is_rejected(driver, region_time):
    assert not driver.deliver_frame(FIRST, region_time=region_time)
    assert driver.engine.drop_counts == {"frame_time_out_of_range": 1}


def test_repeated_jumps_cannot_exclude_a_site_that_lost_its_state(driver):
    for region_time in (2e7, 2e7, 4e7, 4e7, 6e7, 6e7):
        driver.deliver_frame(FIRST, region_time=region_time)
    lost = EngineDriver(SavedState(Provenance.LOST))
    for _ in range(2):
        lost.deliver_frame(FIRST, region_time=driver.get_region_time())
    assert lost.start_serving().step > 2 * driver.get_region_time()


def test_wall_clock_ahead_does_not_widen_the_range_of_region_times(driver):
    true_wall = driver.now.wall
    driver.now = Instant(driver.now.monotonic, true_wall + 10 * 365 * 86400)
    assert not driver.deliver_frame(FIRST, region_time=400 * 86400, wall=true_wall)
    assert driver.deliver_frame(FIRST, region_time=400 * 86400)


def test_two_neighbors_confirm_a_large_jump_with_one_frame_each(driver):
    driver.deliver_frame(FIRST, region_time=9000)
    driver.deliver_frame(SECOND, region_time=5000)
    assert driver.get_region_time() < 1000
    driver.deliver_frame(SECOND, region_time=9000)
    assert driver.get_region_time() == pytest.approx(9000)
