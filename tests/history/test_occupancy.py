"""At an occupancy site, a high reading is a queue if the speed or a nearby detector agrees."""

import numpy as np
import pytest

from splitcast.history.history import History
from splitcast.schema.readings import ReadingBlock
from tests.history.support import DAY_S, HOUR_S, MONDAY, NOON, adjust_constant, create_parameters
from tests.history.test_disruptions import Region
from tests.history.test_shift_evidence import compute_commuter_rates


def compute_masked_share(duration_s, detector_count, occupancy, speed_factor, start=NOON):
    """Return that of the last hour, on a road whose usual occupancy is 2%."""
    site, columns = Region("occupancy", start=start, mean=6).site, slice(detector_count)
    block = site.generate_readings(duration_s, columns, speed=speed_factor)
    noise = np.random.default_rng(0).normal(1, 0.05, (len(block.timestamps), detector_count))
    block.values["occupancy"][:, columns] = occupancy * (noise if occupancy != 1 else 1)
    site.history.add_readings(block)
    end_times = start + duration_s - 300 * np.arange(12)
    return np.isnan(site.history.read_means(end_times)[:, columns]).mean()


@pytest.mark.parametrize(
    ("detector_count", "occupancy", "speed_factor"), [(1, 0.7, 0.03), (3, 0.7, np.nan), (3, 1, 0)]
)
def test_queue_on_a_quiet_road_is_followed(detector_count, occupancy, speed_factor):
    assert compute_masked_share(HOUR_S, detector_count, occupancy, speed_factor) == 0


@pytest.mark.parametrize(
    ("duration_s", "detector_count", "occupancy", "speed_factor"),
    [
        (HOUR_S, 3, 0.7, 1),
        (HOUR_S, 1, 1, 0),
        (HOUR_S, 3, 2, np.nan),
        (8 * HOUR_S, 3, 1, 0),
        (8 * HOUR_S, 1, 1, 0.03),
    ],
)
def test_high_occupancy_without_a_queue_is_masked(
    duration_s, detector_count, occupancy, speed_factor
):
    assert compute_masked_share(duration_s, detector_count, occupancy, speed_factor) == 1


def test_standstill_without_speeds_has_no_speed_forecast():
    region = Region("occupancy")
    block = region.site.generate_readings(HOUR_S, slice(3), flow=0, speed=0)
    block.values["occupancy"][:, :3] = 1
    region.site.history.add_readings(block)
    region.site.now += HOUR_S
    served = region.predict(uses_neighbor=False)
    assert served.values[:3, 0].min() > 0.8
    for values in (served.speed, served.congestion):
        assert np.flatnonzero(np.isnan(values[:, 0])).tolist() == [0, 1, 2]


def test_loop_that_has_been_stuck_for_hours_shows_no_queue_nearby():
    site = Region("occupancy", mean=6).site
    block = site.generate_readings(8 * HOUR_S, speed=np.nan)
    block.values["occupancy"][:, 5] = block.values["occupancy"][-6:, 7] = 1
    site.history.add_readings(block)
    assert np.isnan(site.history.read_means(block.timestamps[-6:] + 300)[:, 7]).all()


def test_long_queue_whose_readings_vary_is_followed():
    assert compute_masked_share(8 * HOUR_S, 3, 0.7, 0.03) == 0


def test_adjacent_detectors_in_a_wrong_scale_are_no_daily_queue():
    site = Region("occupancy", mean=12).site
    site.feed(3 * DAY_S - 4 * HOUR_S, columns=slice(3), occupancy=20, speed=np.nan)
    assert np.isnan(site.history.read_means(np.array([site.now]))[0, :3]).all()


def test_varying_high_occupancy_with_a_low_speed_is_masked_from_the_next_day_on():
    assert compute_masked_share(DAY_S, 1, 0.7, 0.03) == 1


def test_queue_on_the_day_after_a_long_queue_is_followed():
    site = Region("occupancy", mean=6).site
    block = site.generate_readings(DAY_S + HOUR_S, speed=np.nan)
    queue = np.random.default_rng(0).normal(0.7, 0.03, (48, 3))
    block.values["occupancy"][[*range(36), *range(-12, 0)], :3] = queue
    site.history.add_readings(block)
    assert (site.history.read_means(block.timestamps[-1:]) >= 0).all()


@pytest.mark.parametrize(("duration_s", "masked_share"), [(12 * HOUR_S, 0), (13 * HOUR_S, 1)])
@pytest.mark.parametrize("start_s", [9 * HOUR_S, 13 * HOUR_S])
def test_queue_is_followed_for_12_hours_at_any_time_of_day(start_s, duration_s, masked_share):
    assert compute_masked_share(duration_s, 1, 0.7, 0.03, NOON + start_s) == masked_share


@pytest.mark.parametrize(("mean", "occupancy"), [(6, 0.7), (60, 1)])
def test_possible_fault_that_passes_as_a_queue_is_undecided_and_covered(mean, occupancy):
    region = Region("occupancy", mean=mean)
    site, block = region.site, region.site.generate_readings(HOUR_S, slice(1), speed=0.03)
    usual = block.values["occupancy"][-1, 0].item()
    block.values["occupancy"][:, 0] = occupancy
    block.values["occupancy"][::2, 0] -= 0.01
    site.history.add_readings(block)
    site.now += HOUR_S
    served = region.predict(uses_neighbor=False)
    assert served.detector_flags == {"undecided": ["a0"]}
    assert served.lower[0, 0] < usual < served.values[0, 0] / 2
    assert served.lower[1:].min() > 0
    assert NOON - HOUR_S < site.history.find_flag_starts(site.now, {})["undecided"]["a0"] <= NOON
    site.feed(DAY_S + HOUR_S)
    assert site.history.get_detector_flags(site.now) == {}


@pytest.mark.parametrize("is_daily", [False, True])
@pytest.mark.parametrize(("occupancy", "mean"), [(0.7, 6), (0.25, 6), (0.7, 24)])
def test_failed_loop_that_passes_as_a_queue_is_always_flagged(occupancy, mean, is_daily):
    site, generator = Region("occupancy", mean=mean).site, np.random.default_rng(0)
    for hour in range(4 * 24):
        block = site.generate_readings(HOUR_S)
        if is_faulty := hour % 24 < 8 or not is_daily:
            block.values["occupancy"][:, 0] = occupancy * generator.normal(1, 0.05, 12)
            block.values["speed"][:, 0] *= 0.03
        site.history.add_readings(block)
        site.now += HOUR_S
        served = adjust_constant(site.history, site.now, occupancy)
        flags = served.detector_flags
        assert not is_faulty or ["a0"] in (flags.get("undecided"), flags.get("implausible"))
        if is_faulty and "undecided" in flags:
            assert served.estimates.lower[0, 0] <= site.generate_labels("occupancy")[0]


def test_queue_after_a_day_of_diverted_traffic_is_followed():
    site = Region("occupancy", mean=6).site
    block = site.generate_readings(DAY_S, slice(3), occupancy=3, speed=np.nan)
    block.values["occupancy"][-6:, :3] = np.random.default_rng(0).normal(0.7, 0.03, (6, 3))
    site.history.add_readings(block)
    assert (site.history.read_means(block.timestamps[-5:]) >= 0).all()


def test_first_workday_of_a_new_site_is_not_undecided():
    times, ids = np.arange(MONDAY - 2 * DAY_S, MONDAY + 8 * HOUR_S, 300), tuple("abcd")
    rates = np.interp(times, times[::24], compute_commuter_rates(times[::24]))
    values = np.random.default_rng(0).poisson(rates[:, None], (len(times), 4)) / 10_000
    history = History(create_parameters(target="occupancy"), ids)
    history.add_readings(ReadingBlock(times, ids, {"occupancy": np.float32(values)}))
    assert history.get_detector_flags(MONDAY + 8 * HOUR_S) == {}


@pytest.mark.parametrize(("unit", "factor"), [("percent", 1), ("unspecified", 0.01)])
def test_queue_on_a_quiet_road_is_followed_whatever_the_unit_of_one_detector(unit, factor):
    times, ids = np.arange(NOON - 9 * DAY_S, NOON, 300), tuple("abcdefgh")
    generator, shape = np.random.default_rng(0), (len(times), len(ids))
    occupancies, speeds = generator.uniform(0.5, 0.9, shape), generator.normal(85, 3, shape)
    occupancies[-5:, 3], speeds[-5:, 3] = generator.uniform(30, 45, 5), generator.uniform(6, 12, 5)
    occupancies *= factor
    occupancies[:, 7] *= 1 if unit == "percent" else 500
    history = History(create_parameters(target="occupancy", unit=unit), ids)
    values = {"occupancy": np.float32(occupancies), "speed": np.float32(speeds)}
    history.add_readings(ReadingBlock(times, ids, values))
    assert history.get_detector_flags(NOON) == {"undecided": ["d"]}
    assert history.read_means(np.array([NOON]))[0, 3] >= 30 * factor
