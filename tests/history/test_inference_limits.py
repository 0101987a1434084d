"""Forecasts that the available readings leave open, and that are known to be wrong."""

import numpy as np
import pytest

from splitcast.history.history import History
from tests.history.support import DAY_S, HOUR_S, MONDAY, NOON, adjust_constant
from tests.history.test_disruptions import Region
from tests.history.test_shift_evidence import Feed, compute_commuter_rates


def restart_history(site, duration_s, **change):
    """Leave site with only the last duration_s of readings."""
    site.history = History(site.history.parameters, site.ids)
    site.now -= duration_s
    site.feed(duration_s, **change)


def test_interval_of_a_new_site_covers_an_outage():
    region, coverages = Region(), []
    restart_history(region.site, 3 * HOUR_S)
    for _ in range(12):
        region.site.now += 1800
        served, labels = region.predict(uses_neighbor=False), region.site.generate_labels("flow")
        coverages.append((served.lower[:, 0] <= labels) & (labels <= served.upper[:, 0]))
    assert np.mean(coverages) >= 0.75


@pytest.mark.parametrize(
    "change",
    [
        {"unit": 0.5},
        {"unit": 2},
        pytest.param(
            {"flow": 0.5},  # its loops miss every second vehicle
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="FC22: undercounts look like a storm"
            ),
        ),
    ],
)
def test_site_in_an_outage_ignores_neighbors_in_a_wrong_unit(change):
    region = Region()
    region.neighbor.feed(2 * HOUR_S, **change)
    region.site.now += 2 * HOUR_S
    expected = region.site.generate_labels("flow").mean()
    assert region.predict().values[:, 0].mean() == pytest.approx(expected, rel=0.1)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="FC26: a slot does not show that its queue will spread",
)
def test_site_in_an_outage_follows_a_queue_across_its_boundary():
    region = Region()
    region.neighbor.feed(HOUR_S)
    region.neighbor.feed(900, columns=slice(1), speed=0.05, flow=0.4)
    region.site.now = region.neighbor.now
    assert region.predict().congestion[-1, 0] > 0.5


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="FC28: a new site takes its first jam for free flow"
)
def test_new_site_in_a_jam_forecasts_congestion():
    region = Region()
    restart_history(region.site, HOUR_S, speed=0.3)
    assert region.predict().congestion[:, 0].mean() > 0.5


@pytest.mark.parametrize(
    ("changes", "is_congested"),
    [([0.3] * 3 + [-0.3] * 6 + [0.3] * 3, True), ([0] * 12, False), ([0.12, -0.12] * 6, False)],
)
def test_new_detectors_with_low_varying_speeds_beside_fast_ones_are_congested(
    changes, is_congested
):
    """Steady or merely noisy low speeds are those of a slower road."""
    region = Region()
    site = region.site
    site.history, site.now = History(site.history.parameters, site.ids), site.now - HOUR_S
    for change in changes:
        site.feed(300, columns=slice(5, 9), speed=0.3 * (1 + change))
    congestion = region.predict().congestion[:, 0]
    assert (congestion > 0.7).tolist() == [False] * 5 + [is_congested] * 4 + [False] * 6
    assert is_congested or congestion.max() < 0.2


@pytest.mark.parametrize("age_s", [6 * HOUR_S, 3 * DAY_S])
def test_single_detector_at_a_third_of_its_flow_is_flagged(age_s):
    onset = MONDAY + 21 * DAY_S + 6 * HOUR_S
    feed = Feed(MONDAY, onset + age_s, 16, compute_commuter_rates, interval_s=900)
    feed.flow[feed.select_rows(onset), 0] //= 3
    assert feed.compute_flags()


def test_single_detector_that_doubles_in_its_first_week_is_flagged():
    feed = Feed(MONDAY, MONDAY + 12 * DAY_S, interval_s=900)
    feed.flow[feed.select_rows(MONDAY + 5 * DAY_S), 0] *= 2
    assert feed.compute_flags()


def test_wrong_unit_of_speeds_is_flagged_in_the_jam_in_which_it_begins():
    feed = Feed(MONDAY, NOON + 6 * HOUR_S, target="speed")
    factors = np.interp(np.abs(feed.times - NOON), [2 * HOUR_S, 4 * HOUR_S], [0.5, 1])
    feed.speed[:, :12] *= factors[:, None]
    feed.speed[feed.select_rows(NOON)] *= 1.609
    assert feed.compute_flagged_share(NOON) == 1


def test_interval_of_a_jam_in_a_wrong_unit_covers_both_speeds():
    feed = Feed(MONDAY, NOON + HOUR_S, target="speed")
    feed.speed[:, :12] *= np.interp(NOON - feed.times, [2 * HOUR_S, 4 * HOUR_S], [0.5, 1])[:, None]
    feed.speed[feed.select_rows(NOON)] *= 1.609
    served = adjust_constant(feed.load_history(), feed.end, 80).estimates
    assert served.lower[:12].max() < 50 < 80 < served.upper[:12].min()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="VA8: a pool needs an earlier day of today's type"
)
def test_neighbor_helps_on_the_first_saturday():
    region = Region(start=NOON + 2 * DAY_S)
    for site in (region.site, region.neighbor):
        restart_history(site, 4 * DAY_S)
    region.neighbor.feed(2 * HOUR_S, flow=0.5)
    region.site.now += 2 * HOUR_S
    joint, alone = (region.predict(uses_neighbor).values.mean() for uses_neighbor in (True, False))
    assert joint < 0.95 * alone


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="VA14: two adjacent stops are no proof of a closure"
)
def test_closure_of_two_detectors_between_open_roads_is_followed():
    site = Region(interval_s=900).site
    site.feed(1800, columns=slice(4, 6), flow=0, occupancy=0, speed=np.nan)
    assert site.history.get_detector_flags(site.now).get("closed") == ["a4", "a5"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="VA15: only nearby traffic refutes a closure"
)
def test_dead_detectors_without_counting_ones_nearby_are_not_closed():
    site = Region().site
    for _ in range(3):
        block = site.generate_readings(DAY_S, columns=slice(3), flow=0, occupancy=0, speed=np.nan)
        block.values["flow"][:, 3:5] = np.nan
        site.history.add_readings(block)
        site.now += DAY_S
    assert "closed" not in site.history.get_detector_flags(site.now)


def test_adjacent_detectors_that_have_been_dead_for_days_are_not_closed():
    site = Region().site
    site.feed(3 * DAY_S, columns=slice(4, 7), flow=0, occupancy=0, speed=np.nan)
    assert site.history.get_detector_flags(site.now) == {"stuck": ["a4", "a5", "a6"]}


@pytest.mark.parametrize(
    "missed_share",
    [
        0.15,
        pytest.param(
            0.08,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="VA16: it looks like less traffic"
            ),
        ),
    ],
)
def test_detector_that_misses_some_vehicles_is_flagged(missed_share):
    onset = MONDAY + 21 * DAY_S
    feed = Feed(MONDAY, onset + 4 * DAY_S, 16, compute_commuter_rates, interval_s=900)
    rows = feed.select_rows(onset)
    feed.flow[rows, 0] = np.rint(feed.flow[rows, 0] * (1 - missed_share))
    assert feed.compute_flags()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="VA17: a jam in an event is forecast to last"
)
def test_jam_of_an_hour_in_a_declared_event_may_clear():
    region = Region()
    region.site.declare("event", slice(4), NOON, NOON + DAY_S)
    region.site.feed(HOUR_S, columns=slice(4), speed=0.35)
    assert region.predict(uses_neighbor=False).congestion[:4, 2].max() < 0.9
