import threading
from itertools import pairwise

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitcast.history.baselines import predict_persistence, predict_profile
from splitcast.history.screening.screener import Screener
from tests.history.support import DAY_S, HOUR_S, MONDAY, NOON, Road, get_labels


def test_clean_readings_are_not_masked():
    road = Road()
    road.feed(DAY_S)
    assert road.get_flags() == {}
    assert sum(road.get_report().masked_counts.values()) == 0
    assert not np.isnan(road.history.read_means(road.now - 300 * np.arange(8 * 288))).any()


@pytest.mark.parametrize("start_s", [0, 12 * HOUR_S])
@pytest.mark.parametrize(
    ("interval_s", "factor"), [(60, 60), (60, 5), (300, 12), (300, 1 / 5), (900, 4)]
)
def test_hour_in_a_wrong_unit_is_flagged_at_once_and_equals_an_outage(interval_s, factor, start_s):
    dirty, missing = (Road(interval_s) for _ in range(2))
    for road, value in ((dirty, factor), (missing, np.nan)):
        road.feed(start_s)
        road.feed(interval_s, factor=value)
    assert dirty.get_flags() == {"implausible": dirty.ids}
    assert dirty.get_report().scale_factors == {"flow": pytest.approx(factor, rel=0.25)}
    for road, value in ((dirty, factor), (missing, np.nan)):
        road.feed(HOUR_S - interval_s, factor=value)
        road.feed(interval_s)
    assert dirty.get_flags() == {}
    assert dirty.get_report().last_wrong_scale_time == dirty.now - 2 * interval_s
    for road in (dirty, missing):
        road.feed(2 * DAY_S)
    assert_array_equal(dirty.read_all_means(), missing.read_all_means())


def test_wrong_unit_is_found_on_the_first_day():
    road = Road(day_count=0)
    road.feed(2 * HOUR_S)
    road.feed(HOUR_S, factor=60)
    assert road.get_flags()["implausible"] == road.ids
    road.feed(60)
    assert "implausible" not in road.get_flags()


@pytest.mark.parametrize("day_count", [0, 8])
@pytest.mark.parametrize("value", [255, 999, 4095])
def test_spike_is_masked_and_counted(value, day_count):
    road = Road(day_count=day_count, mean=14)
    road.feed(HOUR_S)
    road.feed(60, columns=[0], value=value)
    road.feed(60)
    assert predict_persistence(road.history, road.now)[0, 0] < 40
    assert sum(road.get_report().masked_counts.values()) == 1
    ((start, end, _),) = road.history.get_suspect_spans("d0", NOON, road.now)
    assert (start, end) == (road.now - 120, road.now - 60)


@pytest.mark.parametrize(
    ("columns", "value", "duration_s"),
    [([0], 4095, 1500), (slice(None), 255, 5400), ([0], 17, 5400), (slice(None), 0, 5400)],
)
def test_constant_error_value_equals_an_outage(columns, value, duration_s):
    dirty, missing = Road(), Road()
    dirty.feed(duration_s, columns=columns, value=value)
    missing.feed(duration_s, columns=columns, value=np.nan)
    flags = dirty.get_flags()
    assert {*flags.get("stuck", []), *flags.get("implausible", [])} == {
        *np.array(dirty.ids)[columns]
    }
    assert "closed" not in flags
    for road in (dirty, missing):
        road.feed(DAY_S)
    assert_array_equal(dirty.read_all_means(), missing.read_all_means())


def test_correction_removes_the_mask():
    road, clean = Road(), Road()
    road.feed(HOUR_S, columns=[0], value=17)
    road.now -= HOUR_S
    road.feed(HOUR_S)
    clean.feed(HOUR_S)
    assert road.get_flags() == {}
    assert_array_equal(road.read_all_means(), clean.read_all_means())


def test_readers_do_not_wait_for_screening(monkeypatch):
    road, barrier = Road(), threading.Barrier(2, timeout=30)
    expected = road.read_all_means()
    monkeypatch.setattr(Screener, "screen_from", lambda *_: (barrier.wait(), barrier.wait()))
    writer = threading.Thread(target=road.feed, args=(60,), kwargs={"value": 999})
    writer.start()
    barrier.wait()
    assert_array_equal(road.read_all_means(), expected)
    assert road.history.get_detector_flags(NOON + 60) == {}
    barrier.wait()
    writer.join()


def test_steady_feed_is_flagged_but_usable():
    road = Road(day_count=0)
    road.feed(4 * DAY_S, value=24)
    road.feed(HOUR_S, value=24 * 60)
    road.feed(DAY_S, value=24)
    assert road.get_flags() == {"stuck": road.ids}
    assert_allclose(predict_profile(road.history, road.now - HOUR_S), 24, rtol=1e-5)


@pytest.mark.parametrize("interval_s", [60, 300, 900])
def test_quiet_detector_that_reads_zero_is_flagged_for_days(interval_s):
    road = Road(interval_s, mean=1.55)
    for duration_s, flags in ((2 * HOUR_S, ["stuck", "undecided"]), (3 * DAY_S, ["stuck"])):
        road.feed(duration_s, columns=[3], value=0)
        assert road.get_flags() == {flag: ["d3"] for flag in flags}
    assert predict_profile(road.history, road.now)[3].min() > interval_s / 60


def test_zeros_of_low_counts_and_of_a_nightly_closure_are_usable():
    road = Road(day_count=0, mean=0.2)
    for _ in range(8):
        road.feed(20 * HOUR_S)
        road.feed(4 * HOUR_S, columns=[0], value=0)
    assert not np.isnan(road.read_all_means()[: 8 * 1440]).any()


@pytest.mark.parametrize("interval_s", [60, 120, 300])
def test_closure_is_served_while_it_lasts_and_then_leaves_no_trace(interval_s):
    closed, missing = Road(interval_s, mean=77), Road(interval_s, mean=77)
    columns = slice(2, 8)
    for duration_s in (600, 3 * HOUR_S):
        closed.feed(duration_s, columns=columns, value=0)
        missing.feed(duration_s, columns=columns, value=np.nan)
        assert closed.get_flags() == {"closed": closed.ids[columns]}
        assert_array_equal(
            closed.history.read_means(closed.now - np.array([0, 240]))[:, columns], 0
        )
        served = closed.adjust_constant(50).values
        assert served[:, 0].tolist() == [50] * 2 + [0] * 6 + [50] * 8
    for road in (closed, missing):
        road.feed(interval_s)
    assert closed.get_flags() == {}
    assert_array_equal(closed.adjust_constant(50).values, 50)
    assert_array_equal(closed.read_all_means(), missing.read_all_means())
    assert_array_equal(get_labels(closed.history, np.array([NOON]))[0, columns], 0)


def test_closure_in_the_morning_rise_is_found_from_its_first_reading():
    road = Road(300, day_count=0)
    hours = np.arange(0, 8 * DAY_S, 300) % DAY_S / HOUR_S
    rates = np.interp(hours, [5.5, 6.5, 20, 23], [10, 300, 300, 10])
    road.add_flows(
        MONDAY, np.random.default_rng(0).poisson(rates, (16, len(rates))).T[: 7 * 288 + 78]
    )
    road.now = MONDAY + 7 * DAY_S + 78 * 300
    road.add_flows(road.now, np.array([[0] * 4 + [300] * 12]))
    assert road.history.get_detector_flags(road.now + 300) == {"closed": road.ids[:4]}


@pytest.mark.parametrize("mean", [0.1, 0.8, 1.3, 2, 4])
def test_low_counts_are_not_biased(mean):
    road = Road(day_count=0, mean=mean)
    road.feed(8 * DAY_S)
    expected = road.generate_flows(NOON, 8 * DAY_S).mean()
    assert np.nanmean(road.read_all_means()[: 8 * 1440 : 5]) == pytest.approx(expected, rel=0.002)
    spans = [
        span for name in road.ids for span in road.history.get_suspect_spans(name, 0, road.now)
    ]
    assert "wrong_scale" not in {span.cause for span in spans}
    assert sum(span.end - span.start for span in spans) < 0.001 * 16 * 8 * DAY_S


def test_daily_step_of_the_whole_site_is_usable_once_confirmed():
    road = Road(300, day_count=0)
    rates = np.where(np.arange(0, 6 * DAY_S, 300) % DAY_S < 6 * HOUR_S, 10, 300)
    road.annotate("confirmed_level", slice(None), MONDAY)
    road.add_flows(MONDAY, np.random.default_rng(0).poisson(rates, (16, len(rates))).T)
    spans = road.history.get_suspect_spans("d0", 0, NOON)
    assert sum(span.end - span.start for span in spans) <= 6 * 300


def test_spike_does_not_reopen_a_closed_road():
    road = Road()
    road.feed(600, columns=slice(2, 8), value=0)
    road.feed(60, columns=slice(2, 8), value=[0, 0, 999, 0, 0, 0])
    assert road.get_flags() == {"closed": road.ids[2:8]}


@pytest.mark.parametrize(("occupancy", "flags"), [(0.0, ["stuck", "undecided"]), (0.9, ["closed"])])
def test_occupancy_tells_a_blocked_road_from_dead_detectors(occupancy, flags):
    road = Road()
    road.feed(600, columns=[4, 5], value=0, occupancy=occupancy)
    assert road.get_flags() == {flag: ["d4", "d5"] for flag in flags}


@pytest.mark.parametrize("columns", [[0], slice(None)])
@pytest.mark.parametrize("factor", [0.4, 1.5, 2])
def test_plausible_change_of_level_is_accepted(factor, columns):
    road = Road()
    road.feed(3 * DAY_S, columns=columns, factor=factor)
    assert not np.isnan(road.read_all_means()[: 3 * 1440 - 10]).any()


@pytest.mark.parametrize(
    ("columns", "factor"), [([0], 5), ([0], 60), (slice(None), 4), (slice(None), 0.2)]
)
def test_lasting_wrong_unit_outlives_the_window_until_it_is_confirmed(columns, factor):
    road = Road(300, history_days=10)
    road.feed(40 * DAY_S, columns=columns, factor=factor)
    ids = np.array(road.ids)[columns].tolist()
    assert road.get_flags()["implausible"] == ids
    assert np.isnan(road.read_all_means()[:, columns]).mean() > 0.99
    road.annotate("confirmed_level", columns, road.now - 3 * DAY_S)
    road.feed(9 * DAY_S, columns=columns, factor=factor)
    assert road.get_flags() == {}
    assert not np.isnan(road.read_all_means()).any()
    road.feed(HOUR_S, columns=columns, factor=12 * factor)
    assert road.get_flags() == {"implausible": ids}


def test_replacing_the_whole_history_forgets_its_wrong_unit():
    road = Road(300, day_count=0, history_days=10)
    road.feed(20 * DAY_S, factor=12)
    road.now = NOON
    road.feed(20 * DAY_S)
    assert not np.isnan(road.read_all_means()).any()


def restart_road(road, flows, start, annotations=()):
    restarted = Road(road.interval_s, day_count=0, history_days=6)
    restarted.history.import_snapshot(road.snapshot)
    restarted.history.set_annotations(annotations)
    window_rows = 7 * DAY_S // road.interval_s
    restarted.now = start + len(flows) * road.interval_s
    restarted.add_flows(restarted.now - 7 * DAY_S, flows[-window_rows:])
    return restarted


@pytest.mark.parametrize("change", ["none", "newer", "correction", "annotation", "replacement"])
def test_restart_from_a_snapshot_equals_a_site_that_kept_running(change):
    road = Road(300, day_count=0, history_days=6)
    flows = road.generate_flows(NOON, 22 * DAY_S)
    flows[9 * 288 :, 0] *= 12
    flows[np.random.default_rng(0).random(flows.shape) < 0.01] = 999
    flows[17 * 288 : 18 * 288, 5] = 0
    road.add_flows(NOON, flows[: 20 * 288])
    road.snapshot = road.history.export_snapshot()
    assert road.history.export_snapshot() is None
    if change != "newer":
        flows = flows[: 20 * 288]
    if change == "correction":
        flows[17 * 288 : 18 * 288, 5] = flows[17 * 288 : 18 * 288, 6]
    if change == "annotation":
        road.annotate("confirmed_level", [0], NOON + 18 * DAY_S)
    if change == "replacement":
        flows = flows / 12
    first_row = {"newer": 20, "replacement": 0}.get(change, 17) * 288
    road.add_flows(NOON + first_row * 300, flows[first_row:])
    restarted = restart_road(road, flows, NOON, road.annotations)
    road.now = restarted.now
    if change != "replacement":  # after which both learn anew, from their own first rows
        assert_array_equal(restarted.read_all_means(), road.read_all_means())
        assert restarted.history.get_observed_days() == road.history.get_observed_days()
    assert restarted.get_flags() == road.get_flags()
    assert ("implausible" in road.get_flags()) == (change not in ("annotation", "replacement"))
    assert (restarted.history.export_snapshot() is None) == (change == "none")


def test_five_minute_totals_at_a_minute_site_are_masked_and_reported():
    road = Road()
    for _ in range(4):
        road.feed(60, factor=5)
        road.now += 240
    report = road.get_report()
    assert round(report.scale_factors["flow"]) == 5
    assert np.isnan(road.history.read_means(road.now - 60 * np.arange(15))).all()


def test_evenly_divided_totals_are_usable_but_a_frozen_feed_is_not():
    road = Road()
    totals = road.generate_flows(NOON, 4 * HOUR_S).reshape(16, 15, -1).mean(axis=1)
    totals[::2] += 0.01  # two equal totals in a row would be a run of 30 minutes
    road.add_flows(NOON, totals.repeat(15, axis=0))
    road.now += 4 * HOUR_S
    assert not np.isnan(road.read_all_means()[:240]).any()
    road.feed(600, value=totals[-1])
    assert road.get_flags() == {"stuck": road.ids}


@pytest.mark.parametrize("interval_s", [60, 120, 900, 3600])
def test_hour_mean_needs_half_of_its_bins(interval_s):
    road = Road(interval_s)
    road.feed(HOUR_S)
    expected = road.generate_flows(NOON, HOUR_S).mean(axis=0)
    means = road.history.read_hour_means(
        road.now + np.array([0, 60, 3000 // interval_s * interval_s or HOUR_S])
    )
    assert_allclose(means[:2], [expected, expected], rtol=1e-5)
    assert np.isnan(means[2]).all()


def test_detector_without_readings_gets_no_forecast():
    road = Road(day_count=0)
    assert np.isnan(road.adjust_constant(50).values).all()
    road.feed(60, columns=[0], value=np.nan)
    assert np.isnan(road.adjust_constant(50).values[:, 0]).tolist() == [True] + [False] * 15
    assert road.get_flags()["no_readings"] == ["d0"]


def test_planned_closure_is_forecast_ahead_and_stays_out_of_the_history():
    road = Road()
    road.annotate("closure", [1], NOON + 1200, NOON + 2700)
    assert road.get_flags() == {"planned": ["d1"]}
    assert road.adjust_constant(50).values[:2].tolist() == [[50, 50, 50], [50, 0, 50]]
    road.feed(1200)
    road.feed(1500, columns=[1], value=0)
    assert road.get_flags() == {}
    assert np.isnan(road.read_all_means()[:20, 1]).all()


def test_event_is_followed_while_it_lasts_and_hidden_afterwards():
    road = Road()
    road.annotate("event", [1], NOON, NOON + HOUR_S)
    road.feed(HOUR_S - 60, columns=[1], factor=0.5)
    assert road.get_flags() == {"planned": ["d1"]}
    assert not np.isnan(road.read_all_means()[:55]).any()
    is_planned = road.history.find_unlearned_bins(NOON + np.array([0, 60, HOUR_S, HOUR_S + 60]))
    assert np.argwhere(is_planned).tolist() == [[1, 1], [2, 1]]
    road.feed(120)
    assert np.isnan(road.read_all_means()[1:55, 1]).all()
    road.history.set_annotations([])
    assert not np.isnan(road.read_all_means()[:55]).any()


@pytest.mark.parametrize(("seed", "interval_s"), [(0, 60), (1, 300), (2, 120), (3, 3600)])
def test_result_does_not_depend_on_the_order_or_size_of_blocks(seed, interval_s):
    generator = np.random.default_rng(seed)
    bulk, live, shuffled = roads = [Road(interval_s, day_count=0) for _ in range(3)]
    hour = HOUR_S // interval_s
    flows = bulk.generate_flows(NOON, 4 * DAY_S)
    for start in generator.integers(0, len(flows) - 3 * hour, 40):
        column, rows = generator.integers(16), slice(start, start + generator.integers(1, 3 * hour))
        columns = [[column], slice(column, column + 5), slice(None)][generator.integers(3)]
        flows[rows, columns] = flows[rows, columns] * generator.choice(
            [0, 0, 12, 0.25, 2, np.nan]
        ) + generator.choice([0, 0, 9])
    flows[-2 * hour :, 3:8] = 0
    flows[generator.random(flows.shape) < 0.01] = 255
    flows[generator.random(flows.shape) < 0.02] = np.nan
    for road in roads:
        road.annotate("confirmed_level", [1], NOON + 2 * DAY_S)
        road.annotate("event", [2], NOON + DAY_S, NOON + DAY_S + 2 * HOUR_S)
        road.now = NOON + 4 * DAY_S
    bulk.add_flows(NOON, flows)
    first_live_row = len(flows) - 14 * hour
    live.add_flows(NOON, flows[:first_live_row])
    arrivals = np.arange(len(flows))[:, None] + generator.integers(0, 5, flows.shape)
    for row in range(first_live_row, len(flows) + 4):
        arrived = np.where(arrivals == row, flows, np.nan)[row - 4 : row + 1]
        live.add_flows(NOON + (row - 4) * interval_s, arrived)
    blocks = list(pairwise(np.unique([0, *generator.integers(0, len(flows), 30), len(flows)])))
    for start, stop in generator.permutation(blocks):
        shuffled.add_flows(NOON + start * interval_s, 3 * flows[start:stop])
        shuffled.add_flows(NOON + start * interval_s, flows[start:stop])
    assert sum(bulk.get_report().masked_counts.values()) > 0
    times = np.arange(NOON, bulk.now + HOUR_S, interval_s)
    for road in (live, shuffled):
        assert_array_equal(road.read_all_means(), bulk.read_all_means())
        assert_array_equal(*(item.history.read_hour_means(times) for item in (road, bulk)))
        assert (road.get_flags(), road.get_report()) == (bulk.get_flags(), bulk.get_report())


@pytest.mark.parametrize("gap_s", [0, 2 * HOUR_S])
def test_wrong_unit_soon_after_a_confirmation_is_masked(gap_s):
    road = Road()
    road.feed(2 * HOUR_S, factor=2)
    road.annotate("confirmed_level", slice(None), NOON)
    road.now += gap_s
    for duration_s in (60, 2 * DAY_S):
        road.feed(duration_s, factor=120)
        assert road.get_flags() == {"implausible": road.ids}
    assert np.isnan(road.read_all_means()[: 2 * 1440 - 5]).all()
    road.feed(60, factor=2)
    assert road.get_flags() == {}


def test_closure_lowers_an_interval_by_its_share_of_it():
    road = Road(3600)
    road.annotate("closure", [0, 1], NOON, NOON + 360)
    road.annotate("closure", [1], NOON + 180, NOON + 2700)
    served = road.adjust_constant(100)
    assert_allclose(served.values[:3, 0], [90, 25, 100], rtol=1e-5)
    assert not np.isnan(served.speed).any()
    assert road.get_flags() == {"closed": ["d1"], "planned": ["d0", "d1"]}


def test_closure_that_outlasts_the_window_has_no_flow():
    road = Road(300, history_days=3)
    road.annotate("closure", [0], NOON, NOON + 9 * DAY_S)
    road.feed(6 * DAY_S, columns=[0], value=0)
    assert_array_equal(road.adjust_constant(50).values[0], 0)


def test_detected_closure_goes_on_after_a_declared_part_of_it():
    road = Road(300)
    road.annotate("closure", [3], NOON + HOUR_S, NOON + 2 * HOUR_S)
    road.feed(4 * HOUR_S, columns=slice(2, 5), value=0)
    assert road.get_flags() == {"closed": road.ids[2:5]}


def test_detected_closure_is_undeclared_unless_a_declared_one_is_in_force():
    road = Road(300)
    road.annotate("event", [1, 2], NOON + HOUR_S, NOON + 3 * HOUR_S)
    road.annotate("closure", [3], NOON + HOUR_S, NOON + 3 * HOUR_S)
    road.annotate("closure", [4], NOON + 2 * HOUR_S + 1800, NOON + 3 * HOUR_S)
    road.feed(2 * HOUR_S, columns=slice(2, 6), value=0)
    flags = road.get_flags()
    assert (flags["closed"], flags["undeclared"]) == (road.ids[2:6], ["d2", "d4"])


def test_shift_omits_a_majority_in_a_declared_closure():
    road = Road(300)
    road.annotate("closure", slice(3, None), NOON, NOON + 2 * HOUR_S + 900)
    road.feed(2 * HOUR_S)
    road.feed(600, factor=0.31)
    assert road.get_flags()["undecided"] == road.ids[:3]


def test_shift_includes_a_majority_that_showed_it_before_a_declared_closure():
    road = Road(300)
    road.annotate("closure", slice(3, None), NOON + HOUR_S, NOON + 3 * HOUR_S + 300)
    road.feed(3 * HOUR_S, factor=0.31)
    assert road.get_flags()["undecided"] == road.ids
    expected = 0.31 * road.generate_flows(road.now, 900).mean()
    assert road.adjust_constant(500).values[3:, 0].mean() == pytest.approx(expected, rel=0.15)


def test_shift_omits_a_majority_whose_declared_closure_began_early():
    road = Road(300)
    road.annotate("closure", slice(3, None), NOON + 300, NOON + 3 * HOUR_S + 300)
    road.feed(3 * HOUR_S, factor=0.31)
    assert road.get_flags()["undecided"] == road.ids[:3]


def test_shift_includes_a_closed_majority_that_showed_it_after_a_gap():
    road = Road(300)
    road.annotate("closure", slice(3, None), NOON + 1200, NOON + 2 * HOUR_S)
    road.annotate("closure", slice(3, None), NOON + 3 * HOUR_S, NOON + 5 * HOUR_S + 300)
    road.feed(5 * HOUR_S, factor=0.31)
    assert road.get_flags()["undecided"] == road.ids


@pytest.mark.parametrize("gap_start_s", [2 * HOUR_S + 900, 4 * HOUR_S])
@pytest.mark.parametrize(("gap_s", "count"), [(HOUR_S, 0), (300, 2), (HOUR_S, 2), (HOUR_S, 6)])
def test_shift_omits_a_majority_that_stayed_closed_between_declarations(gap_start_s, gap_s, count):
    road = Road(300)
    road.annotate("closure", slice(3, None), NOON, NOON + gap_start_s)
    road.annotate("closure", slice(3, None), NOON + gap_start_s + gap_s, NOON + 7 * HOUR_S + 300)
    flows = road.generate_flows(NOON, 7 * HOUR_S)
    flows[18:], flows[:, 3:] = np.rint(0.31 * flows[18:]), count
    for index in range(len(flows)):
        road.add_flows(NOON + 300 * index, flows[index : index + 1])
    road.now += 7 * HOUR_S
    assert road.get_flags()["undecided"] == road.ids[:3]
    assert np.isnan(road.read_all_means()[:84, 3:]).all()


def test_shift_omits_a_majority_with_one_zero_between_two_declared_closures():
    road = Road(300)
    road.annotate("closure", slice(3, None), NOON, NOON + 4 * HOUR_S)
    road.annotate("closure", slice(3, None), NOON + 4 * HOUR_S + 300, NOON + 6 * HOUR_S + 300)
    flows = road.generate_flows(NOON, 6 * HOUR_S)
    flows[18:], flows[:, 3:] = np.rint(0.31 * flows[18:]), 0
    road.add_flows(NOON, flows)
    road.now += 6 * HOUR_S
    assert road.get_flags()["undecided"] == road.ids[:3]


def test_closure_hides_no_readings_of_a_shift_of_several_days():
    road = Road(300)
    road.annotate("closure", [3], NOON + 2 * DAY_S, NOON + 2 * DAY_S + HOUR_S)
    road.feed(3 * DAY_S, factor=0.13)
    assert not np.isnan(road.history.read_means(np.array([NOON + DAY_S]))).any()


@pytest.mark.parametrize("age_s", [900, 4 * HOUR_S])
def test_shift_is_followed_through_a_brief_closure_of_the_whole_site(age_s):
    road = Road(300)
    road.annotate("closure", slice(None), NOON + age_s, NOON + age_s + 900)
    road.feed(age_s + 600, factor=0.31)
    expected = 0.31 * road.generate_flows(road.now, 900).mean()
    assert road.adjust_constant(500).values[:, 0].mean() == pytest.approx(expected, rel=0.15)
