import pytest

from splitcast.engine.checkpoint import Provenance, SavedState
from splitcast.schema.instant import Instant
from tests.support.engine import FIRST, INCARNATION, SECOND, START_WALL, EngineDriver
from tests.support.frames import GRADIENT, LIVE, TRAINING, create_message


def test_replayed_and_reordered_frames_are_rejected(driver):
    older, newer = driver.create_frame(), driver.create_frame()
    frames = (newer, newer, older, driver.create_frame(incarnation=8, monotonic=0.0), newer)
    results = [driver.exchange.receive_frame(FIRST, frame, driver.now) for frame in frames]
    assert results == [True, False, False, True, False]


def test_new_session_recovers_from_an_absurd_send_time(driver):
    driver.deliver_frame(FIRST, monotonic=1e12)
    assert not driver.deliver_frame(FIRST)
    driver.exchange.open_edge(FIRST)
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
    assert driver.exchange.drop_counts == {reason: 1}
    assert driver.get_forecast().mode == "local_only"


def test_large_jump_needs_a_second_frame(driver):
    region_time = driver.get_region_time()
    for expected in (region_time, region_time + 3600):
        driver.deliver_frame(FIRST, region_time=region_time + 3600)
        assert driver.get_region_time() == pytest.approx(expected, abs=0.01)


@pytest.mark.parametrize("region_time", [-1.0, 400 * 86400, 1e9])
def test_out_of_range_time_is_rejected(driver, region_time):
    assert not driver.deliver_frame(FIRST, region_time=region_time)
    assert driver.exchange.drop_counts == {"frame_time_out_of_range": 1}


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


@pytest.mark.parametrize(("delay_s", "is_used"), [(0.2, True), (2.0, False)])
def test_delay_that_the_echo_reveals_counts_as_age(driver, delay_s, is_used):
    echo = driver.now.monotonic - delay_s
    driver.deliver_live_embedding(FIRST, driver.step, receiver_monotonic=echo)
    driver.run_steps()
    assert (FIRST in driver.get_forecast().neighbor_steps) == is_used


def test_embedding_without_an_echo_of_this_incarnation_is_not_used(driver):
    driver.deliver_live_embedding(FIRST, driver.step, receiver_incarnation=1)
    driver.run_steps()
    assert driver.get_forecast().mode == "local_only"


def test_embedding_of_a_fast_clock_expires_four_steps_after_its_arrival(driver):
    start, start_region_time = driver.now.monotonic, driver.get_region_time()
    arrivals, ages_s = {}, []
    for _ in range(120):
        elapsed_s = 1.05 * (driver.now.monotonic - start)
        times = {"monotonic": start + elapsed_s, "region_time": start_region_time + elapsed_s}
        arrivals[step := int(2 * times["region_time"])] = driver.now.monotonic
        driver.deliver_frame(SECOND)
        driver.deliver_live_embedding(FIRST, step, driver.get_forecast().origin, **times)
        driver.run_steps()
        if tag := driver.get_forecast().neighbor_steps.get(FIRST):
            ages_s.append(driver.now.monotonic - arrivals[tag])
    assert driver.engine.neighbors[FIRST].is_clock_ignored
    assert max(ages_s) < 2.0


def test_fast_clock_of_the_only_neighbor_is_ignored():
    driver = EngineDriver(site_count=2).start_serving()
    for _ in range(20):
        driver.deliver_frame(FIRST, monotonic=1.5 * driver.now.monotonic)
        driver.run_steps()
    assert driver.engine.neighbors[FIRST].is_clock_ignored


@pytest.mark.parametrize(("skew_s", "is_used"), [(30, True), (-600, False), (600, False)])
def test_neighbor_with_a_wall_clock_skew_takes_no_part_in_training(driver, skew_s, is_used):
    sent_kinds = set()
    for _ in range(8):
        gradient = create_message(GRADIENT, driver.step, incarnation=INCARNATION)
        embedding = create_message(TRAINING, driver.step, START_WALL)
        driver.deliver_frame(FIRST, gradient, embedding, wall=driver.now.wall + skew_s)
        sent_kinds |= {message.kind for message in driver.run_steps()[FIRST].messages}
    assert bool(driver.engine.checkpoint.gradient_counts) == (GRADIENT in sent_kinds) == is_used
