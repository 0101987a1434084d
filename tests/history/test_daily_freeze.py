"""A count or a speed that freezes at the same hours of each day stays masked."""

import numpy as np
import pytest

from splitcast.history.history import History
from splitcast.schema.readings import ReadingBlock
from tests.history.support import DAY_S, HOUR_S, MONDAY, create_parameters
from tests.history.test_faults import Corridor


@pytest.mark.parametrize("day_count", [3, 35])
def test_count_that_freezes_every_morning_stays_stuck(day_count):
    end = MONDAY + (14 + day_count) * DAY_S
    corridor = Corridor(end=end, detector_count=8)
    for start in range(MONDAY + 14 * DAY_S + 5 * HOUR_S, end, DAY_S):
        rows = corridor.select_rows(start, start + 5 * HOUR_S)
        corridor.flow[rows, 3] = corridor.flow[rows.start, 3]
    for time in range(MONDAY + DAY_S, end, DAY_S):
        corridor.advance_to(time)
    origin = end - DAY_S + 6 * HOUR_S
    assert corridor.advance_to(origin) == {"stuck": ["d3"]}
    assert np.isnan(corridor.history.read_means(np.array([origin]))[0, 3])


@pytest.mark.parametrize(
    ("lead_s", "duration_s"), [(6300, 5 * HOUR_S), (6300, 6000), (1800, 5 * HOUR_S), (900, 6000)]
)
def test_count_that_freezes_before_midnight_stays_stuck(lead_s, duration_s):
    end = MONDAY + 50 * DAY_S
    corridor = Corridor(end=end, detector_count=8)
    for start in range(MONDAY + 14 * DAY_S - lead_s, end - DAY_S, DAY_S):
        rows = corridor.select_rows(start, start + duration_s)
        corridor.flow[rows, 3] = corridor.flow[rows.start, 3]
    assert corridor.advance_to(start + HOUR_S) == {"stuck": ["d3"]}


@pytest.mark.parametrize("kind", ["fractions", "rounded", "peak_only"])
def test_divided_hourly_totals_of_a_short_peak_are_no_freeze(kind):
    distances = np.arange(21 * 24)[:, None] % 24 - 8
    rates = 2 + np.linspace(9, 13, 8) * np.exp(-((distances / 2.2) ** 2))
    flows = np.random.default_rng(1).poisson(60 * rates) / 60
    if kind == "rounded":
        flows = np.rint(flows)
    elif kind == "peak_only":
        flows = np.where(np.abs(distances) <= 1, flows, np.nan)
    flows, ids = flows.repeat(60, axis=0).astype(np.float32), tuple("abcdefgh")
    times = MONDAY + 60 * np.arange(len(flows))
    history = History(create_parameters(interval_s=60, history_days=28), ids)
    history.add_readings(ReadingBlock(times, ids, {"flow": flows}))
    rows = slice(14 * 1440, None)
    is_masked = np.isnan(history.read_usable_rows(times[rows] // 60, "flow"))
    assert is_masked[flows[rows] >= 10].mean() < 0.02


@pytest.mark.parametrize("interval_s", [60, 300])
def test_one_divided_hourly_total_has_no_flag_but_a_longer_run_has(interval_s):
    ids, row_count = tuple("abcdefgh"), HOUR_S // interval_s
    totals = np.random.default_rng(1).poisson(3000, (14 * 24, len(ids)))
    totals[-1, 1:] = totals[-2, 1:] + 1
    totals[-1, 0] = totals[-2, 0]
    flows = (totals / row_count).repeat(row_count, axis=0).astype(np.float32)
    times = MONDAY + interval_s * np.arange(len(flows))
    history = History(create_parameters(interval_s=interval_s, history_days=28), ids)
    history.add_readings(ReadingBlock(times, ids, {"flow": flows}))
    assert history.get_detector_flags(MONDAY + 14 * DAY_S) == {"stuck": ["a"]}


@pytest.mark.parametrize("duration_s", [5 * HOUR_S, 6000])
def test_speed_that_freezes_every_morning_stays_stuck(duration_s):
    end = MONDAY + 50 * DAY_S
    corridor = Corridor(end, "speed", 8)
    for start in range(MONDAY + 14 * DAY_S + 5 * HOUR_S, end, DAY_S):
        rows = corridor.select_rows(start, start + duration_s)
        corridor.speed[rows, 3] = corridor.speed[rows.start, 3]
    corridor.advance_to(start + HOUR_S)
    assert np.isnan(corridor.history.read_means(np.array([start + HOUR_S]))[0, 3])
