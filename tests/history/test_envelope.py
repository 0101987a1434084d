"""A detector whose hourly mean leaves its frozen envelope is undecided for a day."""

from datetime import UTC, datetime

import numpy as np
import pytest

from splitcast.history.annotation_request import AnnotationRequest, plan_annotation
from splitcast.history.history import History
from splitcast.history.screening.snapshot import add_envelopes
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.annotations import Annotation
from tests.history.support import (
    DAY_S,
    HOUR_S,
    MONDAY,
    NOON,
    Road,
    adjust_constant,
    create_parameters,
)
from tests.history.test_carryover import DAY_ROWS, IDS, Site
from tests.history.test_disruptions import Region
from tests.history.test_shift_evidence import Feed, compute_commuter_rates

FACTORS = {"flow": 1.5, "speed": 1.2}


@pytest.mark.parametrize("seed", range(16))
def test_followed_hour_outside_the_envelope_is_flagged_for_a_day(seed):
    """Faults of any size, onset and extent, with restarts. Clean detectors are not deviating."""
    generator = np.random.default_rng(seed)
    interval_s, target = int(generator.choice([300, 900, 3600])), str(generator.choice([*FACTORS]))
    start, end = MONDAY + 23 * DAY_S, MONDAY + 53 * DAY_S
    feed = Feed(MONDAY, end, 6, compute_commuter_rates, interval_s=interval_s, target=target)
    values, hour_rows = {"flow": feed.flow, "speed": feed.speed}, HOUR_S // interval_s
    # Above the limit of every hour, with a margin for noise.
    limits = {
        quantity: 1.08 * FACTORS[quantity] * values[quantity][feed.select_rows(0, start)].max(0)
        for quantity in dict.fromkeys([target, "speed"])  # only those are forecast
    }
    drift = np.interp(feed.times, [start, end], [1, 1.3 * FACTORS[target]])
    values[target][:, 4] *= drift
    for _ in range(4):
        quantity, onset = generator.choice([*values]), generator.integers(start, end)
        ramp = [onset, onset + generator.choice([1, 6 * HOUR_S, 10 * DAY_S])]
        factor = generator.uniform(1.1, 6 if quantity == "flow" else 1.7)
        rows = feed.select_rows(0, ramp[1] + generator.choice([3 * HOUR_S, 30 * DAY_S]))
        scaled = np.interp(feed.times[rows], ramp, [1, factor])[:, None]
        values[quantity][rows, : generator.integers(1, 5)] *= scaled
    parameters = create_parameters(interval_s=interval_s, target=target, history_days=4)
    history, snapshot, flag_ends = History(parameters, feed.ids), None, np.zeros(6)

    def add_readings(first_time, stop_time):
        rows = feed.select_rows(first_time, stop_time)
        block = {quantity: item[rows] for quantity, item in values.items()}
        history.add_readings(ReadingBlock(feed.times[rows], tuple(feed.ids), block))

    add_readings(0, start)
    for origin in range(start + 3 * HOUR_S, end + 1, 3 * HOUR_S):
        snapshot = history.export_snapshot() or snapshot
        if is_restarted := generator.random() < 0.05:
            history = History(parameters, feed.ids)
            history.import_snapshot(snapshot)
        add_readings(origin - (5 * DAY_S if is_restarted else 3 * HOUR_S), origin)
        rows = origin // interval_s - 1 - np.arange(hour_rows)
        for quantity, limit in limits.items():
            flag_ends[history.read_usable_rows(rows, quantity).mean(axis=0) > limit] = (
                origin + DAY_S
            )
        flags = history.get_detector_flags(origin)
        flagged_ids = {*flags.get("undecided", ()), *flags.get("implausible", ())}
        assert flagged_ids >= set(np.array(feed.ids)[origin < flag_ends])
        assert not history.get_health(origin).is_deviating[:, 5].any()
    assert "d4" in flagged_ids


@pytest.mark.parametrize("interval_s", [60, 300, 3600])
def test_single_detector_that_triples_is_undecided_until_a_day_afterwards(interval_s):
    road = Road(interval_s)
    road.feed(8 * HOUR_S)
    road.feed(HOUR_S, columns=[3], factor=3)
    assert road.get_flags() == {"undecided": ["d3"]}
    road.feed(23 * HOUR_S)
    assert road.get_flags() == {"undecided": ["d3"]}
    road.feed(2 * HOUR_S)
    assert road.get_flags() == {}


@pytest.mark.parametrize(
    ("target", "factor"), [("flow", 2.2), ("flow", 0.35), ("speed", 1.3), ("speed", 0.62)]
)
def test_interval_covers_both_levels_after_the_wrong_one_is_learned(target, factor):
    region, coverages = Region(target), []
    site, change = region.site, {"columns": slice(3), target: factor}
    site.feed(25 * DAY_S, **change)
    for _ in range(24):
        site.feed(HOUR_S, **change)
        served = region.predict(uses_neighbor=False)
        assert served.detector_flags == {"undecided": list(site.ids[:3])}
        labels = np.array([site.generate_labels(target, **x) for x in (change, {})])[:, :3]
        coverages.append((served.lower[:3, 0] <= labels) & (labels <= served.upper[:3, 0]))
    assert np.mean(coverages, axis=(0, 2)).min() >= 0.8


@pytest.mark.parametrize("factor", [2.2, 0.35])
def test_confirmed_level_renews_the_envelope(factor):
    road = Road(300)
    road.feed(3 * DAY_S, columns=[3], factor=factor)
    annotation, _ = plan_annotation(AnnotationRequest(kind="confirmed_level"), road.history)
    assert annotation.detectors == ("d3",)
    assert abs(annotation.start.timestamp() - NOON) <= HOUR_S
    road.history.set_annotations([annotation])
    for _ in range(9):
        assert road.get_flags() == {}
        road.feed(DAY_S, columns=[3], factor=factor)
    road.feed(2 * HOUR_S, columns=[3], factor=2 * factor)
    assert road.get_flags() == {"undecided": ["d3"]}


def test_level_that_began_before_the_window_can_be_confirmed():
    road = Road(300, history_days=3)
    road.feed(20 * DAY_S, columns=[3], factor=2.2)
    annotation, _ = plan_annotation(AnnotationRequest(kind="confirmed_level"), road.history)
    road.history.set_annotations([annotation])
    road.feed(10 * DAY_S, columns=[3], factor=2.2)
    assert (annotation.detectors, road.get_flags()) == (("d3",), {})


def test_confirmation_after_a_corrected_unit_accepts_no_masked_reading():
    road = Road(300)
    road.feed(6 * HOUR_S, factor=12)
    road.feed(HOUR_S)
    assert road.get_flags() == {"undecided": road.ids}
    annotation, _ = plan_annotation(AnnotationRequest(kind="confirmed_level"), road.history)
    assert annotation.start.timestamp() >= NOON + 6 * HOUR_S


@pytest.mark.parametrize("remedy", ["event", "correction"])
def test_event_or_correction_ends_the_flag_and_keeps_the_envelope(remedy):
    road = Road(300)
    road.feed(2 * HOUR_S, columns=[3], factor=2)
    assert road.get_flags() == {"undecided": ["d3"]}
    if remedy == "event":
        road.annotate("event", [3], NOON, road.now)
    else:
        road.add_flows(NOON, road.generate_flows(NOON, 2 * HOUR_S))
    road.feed(22 * HOUR_S)
    assert road.get_flags() == {}
    road.feed(2 * HOUR_S, columns=[3], factor=2)
    assert road.get_flags() == {"undecided": ["d3"]}


@pytest.mark.parametrize("change", ["repost", "detectors", "longer", "shorter"])
def test_envelope_outlasts_its_readings(change):
    site = Site(60, 5)
    site.source[0, 22 * DAY_ROWS :, :2] *= 2
    site.post_rows(0, 59 * DAY_ROWS + 50)
    match change:
        case "repost":
            site.post_rows(54 * DAY_ROWS + 55, 54 * DAY_ROWS + 56)
        case "detectors":
            site.ids = (*IDS[-2::-1], "new")
        case "longer" | "shorter":
            site.history_days = 35 if change == "longer" else 2
    for _ in range(2):
        site.rebuild_history()
        assert {*site.get_flags()["undecided"]} == {*IDS[:2]}


def test_envelope_follows_a_clock_change():
    """Its hours are local. 2024-03-31 is the first day of summer time."""
    start, change = MONDAY + 60 * DAY_S, MONDAY + 90 * DAY_S

    def compute_rates(times):
        hours = (times + HOUR_S * (1 + (times >= change))) % DAY_S // HOUR_S
        return np.where(hours == 7, 600, 300)

    feed = Feed(start, change + 3 * DAY_S, 2, compute_rates, time_zone="Europe/Zurich")
    envelope = feed.load_history().get_health(feed.end).envelope
    assert np.flatnonzero(envelope.high[0, :, 0] > 400).tolist() == [7]
    assert feed.compute_flagged_share(change) == 0


@pytest.mark.parametrize("interval_s", [60, 300, 3600])
def test_interval_does_not_identify_the_newest_reading(interval_s):
    road, bounds = Road(interval_s, mean=60 / interval_s * 40), []
    road.feed(5 * HOUR_S, columns=[3], factor=3)
    flows = road.generate_flows(road.now - interval_s, interval_s)
    for reading in range(120, 150):
        flows[0, 3] = reading
        road.add_flows(road.now - interval_s, flows)
        assert road.get_flags() == {"undecided": ["d3"]}
        served = adjust_constant(road.history, road.now, 60).estimates
        bounds.append((served.lower[3].tobytes(), served.upper[3].tobytes()))
    assert 2 <= len(set(bounds)) <= 7


def test_interval_does_not_identify_a_reading_of_the_envelope():
    """At an hourly site, the lowest hourly mean is a reading."""
    feed, bounds = Feed(MONDAY, NOON, 4, lambda times: 0 * times + 100, interval_s=HOUR_S), set()
    feed.flow[-3:, 0] *= 2
    for reading in range(40, 64):
        feed.flow[12, 0] = reading
        bounds.add(adjust_constant(feed.load_history(), NOON, 200).estimates.lower[0].tobytes())
    assert 2 <= len(bounds) <= 7


@pytest.mark.parametrize("history_days", [5, 28])
@pytest.mark.parametrize("change", ["delete", "correct", "unknown_period", "outage"])
def test_flag_outlasts_a_change_of_the_oldest_readings(change, history_days):
    site = Site(95, history_days)
    site.source[0, 22 * DAY_ROWS :, :2] *= 2
    site.post_rows(0, 59 * DAY_ROWS)
    stop, next_row = (62 - history_days) * DAY_ROWS, 59 * DAY_ROWS
    match change:
        case "delete":
            site.stored[:, :stop] = np.nan
        case "correct":
            site.stored[0, 22 * DAY_ROWS : stop, :2] /= 2
        case "unknown_period":
            start, end = (datetime.fromtimestamp(site.times[x], UTC) for x in (0, stop))
            site.annotations = [Annotation(id="", kind=change, detectors=IDS, start=start, end=end)]
        case "outage":  # for longer than the window, so that the snapshot precedes it
            next_row = 92 * DAY_ROWS
            site.stored[:, next_row - DAY_ROWS] = site.source[:, next_row - DAY_ROWS]
    site.rebuild_history()
    site.post_rows(next_row, next_row + 2 * DAY_ROWS)
    assert site.get_flags()["undecided"] == list(IDS[:2])


@pytest.mark.parametrize(
    ("interval_s", "period_s"), [(60, 300), (60, 900), (300, 900), (300, 1800)]
)
def test_detector_with_sparse_readings_is_flagged(interval_s, period_s):
    onset = MONDAY + 9 * DAY_S
    feed = Feed(MONDAY, onset + 2 * DAY_S, 8, interval_s=interval_s)
    feed.flow[feed.select_rows(onset), 0] *= 3
    feed.flow[feed.times % period_s > 0, :4] = np.nan
    assert feed.load_history().get_detector_flags(feed.end).get("undecided") == ["d0"]


@pytest.mark.parametrize("onset_day", [42, 50, 53, 57])
def test_migration_learns_no_fault_that_began_before_the_window(onset_day):
    """The snapshot has summaries from day 33 on, and the window starts on day 54."""
    site = Site(60, 5)
    site.source[0, onset_day * DAY_ROWS :, :2] *= 2
    site.post_rows(0, 59 * DAY_ROWS + 50)
    site.snapshot = add_envelopes(site.snapshot, site.history.grid)
    site.rebuild_history()
    assert site.get_flags() == {"undecided": list(IDS[:2])}
