"""Intervals without a vehicle are normal on a quiet road, and evidence on a busy one."""

import numpy as np
import pytest

from splitcast.history.adjustments import Estimates, adjust_forecasts
from splitcast.history.history import History
from splitcast.schema.readings import ReadingBlock
from tests.history.support import DAY_S, HOUR_S, NOON, Road, create_parameters
from tests.history.test_disruptions import Region


@pytest.mark.parametrize(
    ("columns", "mean"), [(slice(None), 1.5), (slice(5), 1.5), (slice(None), 0.5)]
)
def test_zeros_between_counts_in_a_wrong_unit_are_no_closure(columns, mean):
    road = Road(mean=mean)
    for _ in range(4):
        road.feed(HOUR_S, columns, factor=60)
        assert "closed" not in road.get_flags()
        assert road.adjust_constant(2).values.min() == 2


def test_closure_in_a_wrong_unit_is_found_and_ends():
    road = Road()
    road.feed(HOUR_S, factor=60)
    road.feed(900, factor=60 * (np.arange(16) > 3))
    assert road.get_flags()["closed"] == road.ids[:4]
    road.feed(120, factor=60)
    assert road.get_flags() == {"implausible": road.ids}


@pytest.mark.parametrize("interval_s", [30, 60])
def test_zero_occupancies_of_a_quiet_night_are_no_shift(interval_s):
    times, ids = np.arange(NOON - 6 * DAY_S, NOON, interval_s), tuple("abcdefghijklmnop")
    rates = np.interp(np.abs(times % DAY_S / HOUR_S - 12), [4, 8], [900, 15]) * interval_s / HOUR_S
    generator, shape = np.random.default_rng(0), (len(times), len(ids))
    values = generator.poisson(rates[:, None], shape) * generator.normal(0.3, 0.03, shape)
    values[-10:] = 0
    history = History(create_parameters(target="occupancy", interval_s=interval_s), ids)
    history.add_readings(ReadingBlock(times, ids, {"occupancy": np.float32(values / interval_s)}))
    is_hidden = np.isnan(history.read_usable_rows(times // interval_s, "occupancy"))
    assert is_hidden[:-10].mean() < 0.001
    assert is_hidden[-10:].all()


@pytest.mark.parametrize("target", ["speed", "occupancy"])
@pytest.mark.parametrize(("mean", "is_closed"), [(10, True), (0.1, False)])
def test_flows_beside_another_target_show_a_closure_in_one_hour(target, mean, is_closed):
    site = Region(target, HOUR_S, mean=mean).site
    site.feed(HOUR_S, columns=slice(4), speed=0, flow=0, occupancy=0)
    flags = site.history.get_detector_flags(site.now)
    assert flags == ({"closed": list(site.ids[:4])} if is_closed else {})


def test_one_empty_interval_of_a_whole_speed_site_is_no_closure():
    site = Region("speed").site
    site.feed(300, speed=0, flow=0)
    assert site.history.get_detector_flags(site.now) == {}


@pytest.mark.parametrize("factor", [0, 0.01, 100])
def test_wrong_unit_of_occupancies_with_frequent_zeros_is_masked(factor):
    times, ids = np.arange(NOON - 4 * DAY_S, NOON, 60), tuple("abcdefghijklmnop")
    generator, shape = np.random.default_rng(0), (len(times), len(ids))
    values = np.float32(generator.poisson(1.15, shape) * generator.normal(0.002, 2e-4, shape))
    values[-60:] *= factor
    history = History(create_parameters(target="occupancy", interval_s=60), ids)
    history.add_readings(ReadingBlock(times, ids, {"occupancy": values}))
    assert history.get_detector_flags(NOON) == {"implausible": list(ids)}


@pytest.mark.parametrize("earlier_value", [0, np.nan])
def test_flows_show_a_closure_whatever_the_previous_day_had(earlier_value):
    site = Region("speed", HOUR_S).site
    block = site.generate_readings(DAY_S + HOUR_S)
    for values in block.values.values():
        values[0, :4], values[-1, :4] = earlier_value, 0
    site.history.add_readings(block)
    assert site.history.get_detector_flags(NOON + DAY_S + HOUR_S) == {"closed": list(site.ids[:4])}


@pytest.mark.parametrize("has_codes", [False, True])
def test_error_codes_or_an_earlier_surge_hide_no_closure(has_codes):
    road = Road(mean=4)
    road.feed(600, slice(4), factor=1 if has_codes else 20)
    for _ in range(3):
        road.feed(60, slice(4), value=255 * has_codes)
        road.feed(600, slice(4), value=0)
    assert road.get_flags()["closed"] == road.ids[:4]


@pytest.mark.parametrize("columns", [slice(None), slice(4)])
def test_empty_intervals_in_a_drop_of_all_flows_close_no_road_of_a_speed_site(columns):
    site = Region("speed").site
    block = site.generate_readings(2 * HOUR_S, columns, flow=0.007)
    block.values["flow"][0] += 1
    block.values["speed"] *= block.values["flow"] > 0
    for index in range(len(block.timestamps)):
        values = {key: item[[index]] for key, item in block.values.items()}
        site.history.add_readings(ReadingBlock(block.timestamps[[index]], site.ids, values))
        assert "closed" not in site.history.get_detector_flags(NOON + 300 * (index + 1))


def test_quiet_night_ends_no_wrong_unit_of_occupancies():
    times, ids = np.arange(NOON - 10 * DAY_S, NOON, 60), tuple("abcdefghijklmnop")
    rates = np.interp(np.abs(times % DAY_S / HOUR_S - 12), [4, 8], [15, 0.8])
    generator, shape = np.random.default_rng(0), (len(times), len(ids))
    values = generator.poisson(rates[:, None], shape) * generator.normal(0.003, 3e-4, shape)
    values[-26 * 60 :] *= 11
    history = History(create_parameters(target="occupancy", interval_s=60), ids)
    history.add_readings(ReadingBlock(times, ids, {"occupancy": np.float32(values)}))
    assert np.isnan(history.read_means(times[-25 * 60 :])).all()


def create_tenfold_history(fault_s=11 * HOUR_S, duration_s=14 * DAY_S):
    """Return a site whose occupancies have been 10 times too high for fault_s."""
    times, ids = np.arange(NOON - duration_s, NOON, 60), tuple("abcdefghijklmnop")
    rates = np.interp(np.abs(times % DAY_S / HOUR_S - 12), [4, 8], [15, 0.1])
    generator, shape = np.random.default_rng(0), (len(times), len(ids))
    values = generator.poisson(rates[:, None], shape) * generator.normal(0.005, 5e-4, shape)
    values[-fault_s // 60 :] *= 10
    history = History(create_parameters(target="occupancy", interval_s=60), ids)
    history.add_readings(ReadingBlock(times, ids, {"occupancy": np.float32(values)}))
    return history


def test_tenfold_occupancies_that_are_followed_are_undecided_and_covered():
    history = create_tenfold_history()
    model = Estimates(*np.full((3, 16, 3), 0.75, np.float32), None)
    served = adjust_forecasts(history, NOON, model, is_shared=False)
    assert served.detector_flags == {"undecided": list(history.detector_ids)}
    assert not served.estimates.lower.any()


def test_tenfold_occupancies_stay_undecided_after_they_are_learned():
    history = create_tenfold_history(fault_s=7 * DAY_S + 11 * HOUR_S, duration_s=21 * DAY_S)
    flags = history.get_detector_flags(NOON)
    assert {*flags.get("undecided", ()), *flags.get("implausible", ())} == {*history.detector_ids}


def test_flows_show_a_closure_after_missing_readings():
    site = Region("speed", HOUR_S).site
    site.now += 2 * HOUR_S
    site.feed(HOUR_S, columns=slice(4), speed=0, flow=0, occupancy=0)
    assert site.history.get_detector_flags(site.now) == {"closed": list(site.ids[:4])}


def test_spikes_in_a_quarter_of_the_intervals_hide_no_closure():
    road = Road(interval_s=300, mean=4)
    for _ in range(4):
        road.feed(900, slice(4), value=0)
        road.feed(300, slice(4), value=254)
    assert road.get_flags().get("closed") == road.ids[:4]


@pytest.mark.parametrize(("interval_s", "mean"), [(60, 0.6), (300, 0.3), (300, 4), (900, 4)])
def test_closure_with_spikes_stays_flagged_and_its_interval_reaches_zero(interval_s, mean):
    road, generator, is_flagged = Road(interval_s, mean=mean), np.random.default_rng(0), []
    for _ in range(5 * HOUR_S // interval_s):
        is_spike = generator.random() < min(4 * interval_s / HOUR_S, 0.4)
        road.feed(interval_s, slice(4), value=2540 * is_spike)
        flags = road.get_flags()
        is_flagged.append("d1" in flags.get("closed", []) + flags.get("undecided", []))
        assert not is_flagged[-1] or road.adjust_constant(5).lower[1].max() == 0
    assert all(is_flagged[is_flagged.index(True) :])


def test_spikes_that_are_no_error_codes_hide_no_closure():
    road = Road(mean=4)
    for _ in range(4):
        road.feed(60, slice(4), value=254)
        road.feed(600, slice(4), value=0)
    assert road.get_flags().get("closed") == road.ids[:4]
