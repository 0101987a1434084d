from datetime import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from numpy.testing import assert_allclose

from splitcast.history.adjustments import Estimates, adjust_forecasts
from splitcast.history.baselines import (
    compute_typical,
    predict_persistence,
    predict_profile,
    predict_typical,
)
from splitcast.history.history import History
from splitcast.schema.readings import ReadingBlock
from tests.history.support import DAY_S, MONDAY, NOON, add_flows, create_parameters


def add_jitter(flows):
    """Alternate around flows, so that constant stretches do not count as stuck."""
    return flows + 0.01 * (np.arange(len(flows)) % 2)


def test_without_a_profile_both_baselines_repeat_the_newest_reading():
    history = History(create_parameters(), "a")
    add_flows(history, NOON - 600, [10, 30])
    assert predict_persistence(history, NOON).tolist() == [[30, 30, 30]]
    assert predict_profile(history, NOON).tolist() == [[30, 30, 30]]


@pytest.mark.parametrize("stride", [3, 6])
@pytest.mark.parametrize("day_count", [1, 3])  # 3: one weekday, and two days of the other type
def test_typical_flow_of_sparse_readings_is_none_of_them(stride, day_count):
    end = MONDAY + 8 * DAY_S
    flows = np.random.default_rng(0).poisson(300, 288 * day_count).astype(np.float32)
    flows[np.arange(len(flows)) % stride > 0] = np.nan
    history = History(create_parameters(), "a")
    add_flows(history, end, flows)
    typical = [predict_typical(history, end + 300 * index)[0, 0] for index in range(100, 160)]
    assert np.isnan(typical).all()
    assert predict_profile(history, end + 30_000)[0, 0] == pytest.approx(300, abs=60)


def test_typical_flow_of_one_day_cannot_be_inverted_to_its_readings():
    history = History(create_parameters(), "a")
    flows = np.random.default_rng(0).poisson(50, 288)
    add_flows(history, NOON, flows)
    typical = [predict_typical(history, NOON + 300 * index)[0, 0] for index in range(40)]
    assert_allclose(np.mean(typical), 50, atol=3)
    estimates = flows[:4].tolist()  # known, as zeros at night are
    for value in typical:
        estimates.append(round(9 * value - np.dot(estimates[-4:], [1, 2, 3, 2])))
    assert np.mean(estimates[4:] == flows[4:44]) < 0.2


@pytest.mark.parametrize(
    ("holidays", "days_ahead", "expected"),
    [((), 0, 100), (("2024-01-11",), 0, 20), ((), 31, 20), ((), 32, 100)],
)
def test_profile_follows_the_day_type(holidays, days_ahead, expected):
    history = History(create_parameters(holidays=holidays, history_days=28), "a")
    weekdays = (np.arange(MONDAY, NOON, 300) - MONDAY) // DAY_S % 7
    add_flows(history, NOON, add_jitter(np.where(weekdays < 5, 100, 20)))
    assert_allclose(predict_profile(history, NOON + days_ahead * DAY_S), expected, atol=12)


def test_profile_follows_local_time_across_a_daylight_saving_change():
    zone = ZoneInfo("Europe/Amsterdam")
    origin = int(datetime(2024, 4, 2, 8, tzinfo=zone).timestamp())
    times = [datetime.fromtimestamp(t, zone) for t in range(origin - 7 * DAY_S, origin, 300)]
    history = History(create_parameters(time_zone=zone.key), "a")
    add_flows(history, origin, [60 * time.hour + time.minute for time in times])
    assert_allclose(predict_profile(history, origin), [[490, 505, 535]], rtol=1e-5)


def test_profile_is_interpolated_for_an_origin_inside_a_bin():
    history = History(create_parameters(interval_s=60), "a")
    add_flows(history, NOON, np.arange(NOON - 3 * DAY_S, NOON, 60) % DAY_S // 60)
    assert_allclose(predict_profile(history, NOON + 120), [[734, 749, 779]], rtol=1e-5)


def test_profile_uses_the_bins_that_exist_next_to_a_daily_gap():
    history = History(create_parameters(), "a")
    hours = np.arange(NOON - 7 * DAY_S, NOON - 5 * 3600, 300) % DAY_S / 3600
    add_flows(
        history,
        NOON - 5 * 3600,
        add_jitter(np.where((hours >= 7) & (hours < 11), 10 * hours, np.nan)),
    )
    assert_allclose(predict_profile(history, NOON - 5 * 3600), [[71.7, 74.2, 79.2]], atol=0.1)


def test_one_day_has_a_bounded_influence_on_the_profile():
    flows = add_jitter(np.full(14 * 288, 100.0))
    flows[-7 * 288 - 24 : -7 * 288 + 24] += np.bartlett(48) * 140  # plausible, so it is not masked
    history = History(create_parameters(history_days=14), "a")
    add_flows(history, NOON, flows)
    assert history.read_means(np.array([NOON - 7 * DAY_S + 900])) > 200
    assert_allclose(predict_profile(history, NOON), 100, atol=0.1)


@pytest.mark.parametrize(
    ("target", "mean", "resolution"),
    [
        ("speed", 95, 0.1),
        ("speed", 95, 1),
        ("occupancy", 0.12, 0.001),
        ("occupancy", 40, 1),
        ("flow", 900, 12),
    ],
)
def test_typical_values_of_any_target_cannot_be_inverted(target, mean, resolution):
    history = History(create_parameters(target=target, unit="unspecified"), "a")
    units = np.rint(np.random.default_rng(0).normal(mean, mean / 20, 288) / resolution)
    values = {target: (resolution * units[:, None]).astype(np.float32)}
    history.add_readings(ReadingBlock(NOON + 300 * np.arange(-288, 0), ("a",), values))
    typical = [predict_typical(history, NOON + 300 * index)[0, 0] for index in range(40)]
    assert_allclose(np.mean(typical), mean, rtol=0.02)
    estimates = units[:4].tolist()
    for value in typical:
        estimates.append(round(9 * value / resolution - np.dot(estimates[-4:], [1, 2, 3, 2])))
    assert np.mean(estimates[4:] == units[4:44]) < 0.2


@pytest.mark.parametrize("interval_s", [1800, 3600])
def test_typical_flow_of_long_intervals_keeps_the_morning_rise(interval_s):
    def compute_rates(times):
        return np.interp(times % DAY_S / 3600, [4, 8, 10, 24], [200, 1500, 900, 200])

    history = History(create_parameters(interval_s=interval_s), "a")
    times = np.arange(NOON - 7 * DAY_S, NOON, interval_s)
    add_flows(history, NOON, np.random.default_rng(0).poisson(compute_rates(times)))
    origins = NOON + np.arange(15 * 3600, 22 * 3600, interval_s)
    typical = [predict_typical(history, origin)[0, 0] for origin in origins]
    assert_allclose(typical, compute_rates(origins), rtol=0.1)


@pytest.mark.parametrize(
    ("unit", "limit"), [("fraction", 1), ("percent", 100), ("unspecified", 100)]
)
def test_served_occupancy_is_at_most_full(unit, limit):
    history = History(create_parameters(target="occupancy", unit=unit), "a")
    values = np.random.default_rng(0).uniform(0.9 * limit, limit, (288, 1)).astype(np.float32)
    history.add_readings(
        ReadingBlock(NOON + 300 * np.arange(-288, 0), ("a",), {"occupancy": values})
    )
    model = Estimates(*(np.full((1, 3), x * limit, np.float32) for x in (1.01, 0.9, 1.1)), None)
    served = adjust_forecasts(history, NOON, model, is_shared=False).estimates
    assert_allclose([item[0, 0] for item in served[:3]], [limit, 0.9 * limit, limit], rtol=1e-6)


@pytest.mark.parametrize("day_count", [7, 3])
def test_small_typical_occupancy_of_many_days_is_precise(day_count):
    history = History(create_parameters(target="occupancy", unit="fraction", interval_s=3600), "a")
    values = {
        "occupancy": np.random.default_rng(0).normal(0.005, 5e-5, (24 * day_count, 1)).astype("f4")
    }
    history.add_readings(ReadingBlock(NOON + 3600 * np.arange(-24 * day_count, 0), ("a",), values))
    assert_allclose(predict_typical(history, NOON), 0.005, rtol=0.04)


def test_small_typical_occupancy_of_a_single_weekend_day_is_null():
    history, end = History(create_parameters(target="occupancy"), "a"), MONDAY + 6 * DAY_S + 7200
    times = np.arange(MONDAY, end, 300)
    values = np.random.default_rng(0).integers(2, 5, (len(times), 1)).astype(np.float32) / 100
    history.add_readings(ReadingBlock(times, ("a",), {"occupancy": values}))
    typical = np.unique([predict_typical(history, end + 300 * index) for index in range(60)])
    assert (
        np.diff(typical[typical >= 0]) > 2 * 0.01 / 9
    ).all()  # twice the smoothed readings' step
    assert np.isnan(typical).any()


@pytest.mark.parametrize(("interval_s", "resolution"), [(60, 0.01), (300, 0.001), (300, 1 / 255)])
def test_typical_occupancy_of_few_digits_is_coarse_at_any_resolution(interval_s, resolution):
    history = History(create_parameters(target="occupancy", interval_s=interval_s), "a")
    generator, times = np.random.default_rng(0), np.arange(NOON - DAY_S, NOON, interval_s)
    values = (generator.integers(2, 5, (len(times), 1)) * resolution).astype(np.float32)
    values[generator.random(values.shape) < 0.1] = np.nan
    history.add_readings(ReadingBlock(times, ("a",), {"occupancy": values}))
    typical = np.unique([predict_typical(history, NOON + 300 * index) for index in range(60)])
    assert (np.diff(typical[typical >= 0]) > 2 * resolution / 9).all()
    assert np.isnan(typical).any()


@pytest.mark.parametrize("seed", range(20))
def test_typical_occupancy_is_precise_or_null(seed):
    generator = np.random.default_rng(seed)
    interval_s, day_count = int(generator.choice([60, 300, 900, 3600])), generator.integers(1, 10)
    parameters = create_parameters(target="occupancy", unit="fraction", interval_s=interval_s)
    history, ids = History(parameters, "abcdefgh"), tuple("abcdefgh")
    times = np.arange(NOON - day_count * DAY_S, NOON, interval_s)
    counts = generator.poisson(np.geomspace(0.5, 60, 8), (len(times), 8))
    history.add_readings(ReadingBlock(times, ids, {"occupancy": np.float32(counts / 100)}))
    typical = predict_typical(history, NOON)
    exact = compute_typical(history, NOON + history.grid.label_ends_s).T
    is_served = typical >= 0
    assert_allclose(typical[is_served], exact[is_served], rtol=0.053)
    assert day_count < 8 or is_served.all()


def test_small_typical_occupancy_of_few_digits_and_days_is_null():
    history = History(create_parameters(target="occupancy", unit="fraction", interval_s=3600), "a")
    values = {"occupancy": np.full((72, 1), 0.01, np.float32)}
    history.add_readings(ReadingBlock(NOON + 3600 * np.arange(-72, 0), ("a",), values))
    assert np.isnan(predict_typical(history, NOON)).all()


@pytest.mark.parametrize(("weekday", "expected"), [(3, 200), (4, 45), (5, 45), (6, 200)])
def test_typical_flow_follows_a_weekend_of_friday_and_saturday(weekday, expected):
    history, end = History(create_parameters(history_days=28), "a"), MONDAY + weekday * DAY_S
    times = np.arange(end - 28 * DAY_S, end + DAY_S // 2, 300)
    peaks = np.where(np.isin((times - MONDAY) // DAY_S % 7, [4, 5]), 45, 200)
    rates = 20 + (peaks - 20) * np.sin(np.pi * times / DAY_S) ** 2
    add_flows(history, end + DAY_S // 2, np.random.default_rng(0).poisson(rates))
    assert_allclose(predict_typical(history, end + DAY_S // 2)[0, 0], expected, rtol=0.08)


def test_distinct_weekday_with_one_recent_day_has_the_pooled_typical_value():
    history = History(create_parameters(history_days=56, interval_s=3600), "a")
    end = NOON + 3 * DAY_S  # a Sunday
    times = np.arange(end - 56 * DAY_S, end, 3600)
    rates = np.where((times - MONDAY) // DAY_S % 7 == 6, 500, 800)
    flows = np.random.default_rng(0).poisson(rates).astype(np.float32)
    flows[-29 * 24 : -13 * 24] = np.nan
    add_flows(history, end, flows)
    assert_allclose(predict_typical(history, end), 500, rtol=0.15)
