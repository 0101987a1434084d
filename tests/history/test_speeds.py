"""Speeds that no vehicle had: those of empty intervals, of failed sensors, and followed ones."""

from itertools import product

import numpy as np
import pytest
from numpy.testing import assert_allclose

from splitcast.history.adjustments import Estimates, adjust_forecasts
from splitcast.history.annotation_request import AnnotationRequest, plan_annotation
from splitcast.history.congestion import compute_free_flow_speeds
from splitcast.history.history import History
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.annotations import decode_annotations
from tests.history.support import DAY_S, HOUR_S, MONDAY, NOON, create_parameters
from tests.history.test_disruptions import Region
from tests.history.test_shift_evidence import Feed


@pytest.mark.parametrize("placeholder", [0, 50, np.nan])
@pytest.mark.parametrize("target", ["flow", "speed"])
def test_speed_of_an_empty_interval_is_missing(target, placeholder):
    def compute_rates(times):
        return np.interp(np.abs(times % DAY_S / HOUR_S - 12), [2, 6], [0.6, 20])

    feed = Feed(NOON - 4 * DAY_S, NOON, 12, compute_rates, interval_s=60, target=target)
    feed.speed[feed.flow == 0] = placeholder
    history = feed.load_history()
    speeds = history.read_means(feed.times, "speed")
    assert (np.nanmin(speeds) > 85, np.isnan(speeds).mean() < 0.02) == (True, True)
    assert history.get_detector_flags(NOON) == {}
    assert target == "flow" or np.nanmin(history.read_actuals(feed.times)) > 85


@pytest.mark.parametrize("speed", [0, np.nan])
def test_empty_intervals_show_a_closure_at_a_speed_site(speed):
    region = Region("speed")
    region.feed(2700, is_shared=False, columns=slice(4), speed=speed, flow=0)
    assert region.predict().detector_flags == {"closed": list(region.site.ids[:4])}


@pytest.mark.parametrize(("speed", "flags"), [(0, []), (240, ["implausible"]), (12, ["stuck"])])
def test_failed_speed_sensor_beside_flow_is_not_followed(speed, flags):
    region = Region(interval_s=60)
    block = region.site.generate_readings(1800)
    block.values["speed"][:, 3] = speed
    region.site.history.add_readings(block)
    region.site.now += 1800
    served = region.predict(uses_neighbor=False)
    assert served.detector_flags == {flag: ["a3"] for flag in flags}
    assert_allclose(served.speed[3], 100, rtol=0.05)
    assert not np.isnan(region.site.history.read_means(np.array([region.site.now]))).any()


@pytest.mark.parametrize("target", ["flow", "speed"])
@pytest.mark.parametrize("jam_hours", [(9, 9.5, 12, 12.5), (12, 12.5, 15, 15.5)])
def test_followed_speed_stays_between_the_present_and_the_typical_one(target, jam_hours):
    feed = Feed(MONDAY, NOON, target=target)
    factors = np.interp(feed.times % DAY_S / HOUR_S, jam_hours, [1, 0.4, 0.4, 1])
    feed.speed[:-100, [0, 15]] *= factors[:-100, None]
    feed.speed[-4:, 1:] *= 0.4
    model = Estimates(*np.full((4, 16, 3), 7, np.float32))
    speeds = adjust_forecasts(feed.load_history(), NOON, model, is_shared=True).estimates.speed
    assert 35 < speeds.min() < speeds.max() < 106


@pytest.mark.parametrize("occupancy", [2, np.nan])
def test_steady_speed_in_a_queue_is_followed(occupancy):
    site = Region().site
    block = site.generate_readings(3000, columns=slice(2, 5), speed=0.1, occupancy=occupancy)
    block.values["speed"][:, 3] = 10
    site.history.add_readings(block)
    assert site.history.get_detector_flags(NOON + 3000) == {"undecided": ["a3"]}
    assert site.history.read_means(np.array([NOON + 3000]), "speed")[0, 3] == 10


def test_corrected_flow_leaves_no_speed_of_0():
    history, times = History(create_parameters(target="speed"), "a"), np.array([NOON])
    for values in ({"flow": 0, "speed": 0}, {"flow": 5}):
        block = ReadingBlock(times, ("a",), {x: np.float32([[y]]) for x, y in values.items()})
        history.add_readings(block)
        assert np.isnan(history.read_means(times + 300)).all()


def test_masked_speed_is_confirmed_from_its_start():
    site = Region().site
    site.feed(2 * HOUR_S, columns=slice(1), speed=1.8)
    annotation, _ = plan_annotation(AnnotationRequest(kind="confirmed_level"), site.history)
    assert (annotation.detectors, annotation.start.timestamp()) == (("a0",), NOON)


def test_queue_with_one_steady_speed_at_adjacent_detectors_is_followed():
    site = Region("occupancy").site
    block = site.generate_readings(3000)
    block.values["occupancy"][:, 2:5] = np.random.default_rng(0).uniform(0.5, 0.6, (10, 3))
    block.values["speed"][:, 2:5] = 10
    site.history.add_readings(block)
    assert_allclose(site.history.read_means(np.array([NOON + 3000]), "speed")[0, 2:5], 10)


@pytest.mark.parametrize("delay_s", [0, 900])
@pytest.mark.parametrize("duration_s", [3000, 5 * HOUR_S])
def test_adjacent_stuck_speeds_that_pass_as_a_queue_are_undecided(duration_s, delay_s):
    site = Region().site
    block = site.generate_readings(duration_s, occupancy=np.nan)
    block.values["speed"][:, 3:5] = 10
    site.history.add_readings(block)
    flags = site.history.get_detector_flags(NOON + duration_s + delay_s)
    assert (flags["undecided"], flags.keys() - {"stale"}) == (["a3", "a4"], {"undecided"})


@pytest.mark.parametrize(
    ("target", "occupancy", "duration_s"),
    [
        *product(["flow", "occupancy"], [1], [3000, 2 * DAY_S, 30 * DAY_S]),
        *product(["flow"], [np.nan], [7 * HOUR_S, 2 * DAY_S, 30 * DAY_S]),
    ],
)
def test_adjacent_stuck_speeds_are_no_queue(target, occupancy, duration_s):
    site = Region(target).site
    block = site.generate_readings(duration_s, occupancy=occupancy)
    block.values["speed"][:, 3:5] = 10
    site.history.add_readings(block)
    assert site.history.get_detector_flags(NOON + duration_s) == {"stuck": ["a3", "a4"]}


@pytest.mark.parametrize(
    ("occupancy", "first_speed", "flag"),
    [(2, 65, "undecided"), (np.nan, 65, "undecided"), (2, 50, "undecided"), (np.nan, 50, "stuck")],
)
def test_steady_speed_at_one_detector_is_followed_only_in_a_queue(occupancy, first_speed, flag):
    site = Region().site
    block = site.generate_readings(3000, columns=[3], occupancy=occupancy)
    block.values["speed"][:, 3] = 2 * [first_speed] + 8 * [50]
    site.history.add_readings(block)
    assert site.history.get_detector_flags(NOON + 3000) == {flag: ["a3"]}
    speed = site.history.read_means(np.array([NOON + 3000]), "speed")[0, 3]
    assert np.isnan(speed) if flag == "stuck" else speed == 50


def test_shift_of_speed_omits_a_majority_without_speeds():
    feed = Feed(MONDAY, NOON + 900, 40)
    feed.speed[feed.select_rows(NOON - 2 * HOUR_S), 12:] = np.nan
    feed.speed[-3:] *= 0.3
    assert feed.compute_flags() == {"undecided": feed.ids[:12]}


def test_flow_is_confirmed_from_its_own_start_beside_an_older_speed_fault():
    site = Region().site
    site.feed(3 * DAY_S, columns=slice(1), speed=1.8)
    site.feed(HOUR_S, columns=slice(1), speed=1.8, flow=9)
    _, transform = plan_annotation(AnnotationRequest(kind="confirmed_level"), site.history)
    site.history.set_annotations(decode_annotations(transform(b"")))
    assert site.history.get_detector_flags(site.now) == {}


def test_speed_that_sticks_within_an_interval_is_no_queue():
    site = Region().site
    block = site.generate_readings(3000, occupancy=np.nan)
    block.values["speed"][:, 3] = [46] + 9 * [10]
    site.history.add_readings(block)
    assert site.history.get_detector_flags(NOON + 3000) == {"stuck": ["a3"]}


def test_moderately_high_occupancy_shows_no_queue_at_a_stuck_speed():
    site = Region().site
    block = site.generate_readings(3000, columns=[3], occupancy=1.8)
    block.values["speed"][:, 3] = 70
    site.history.add_readings(block)
    assert site.history.get_detector_flags(NOON + 3000) == {"stuck": ["a3"]}


@pytest.mark.parametrize("first_occupancy", [1, 2])
def test_speed_is_stuck_unless_the_occupancy_shows_a_queue_throughout(first_occupancy):
    site = Region().site
    block = site.generate_readings(2 * HOUR_S)
    block.values["speed"][:, 3] = 50
    block.values["occupancy"][:, 3] *= np.repeat([first_occupancy, 3 - first_occupancy], 12)
    site.history.add_readings(block)
    assert site.history.get_detector_flags(NOON + 2 * HOUR_S) == {"stuck": ["a3"]}


def test_steady_queue_after_an_outage_is_followed():
    site = Region().site
    site.now += 20 * HOUR_S
    block = site.generate_readings(3000, occupancy=np.nan)
    block.values["speed"][:, 2:5] = 10
    site.history.add_readings(block)
    assert site.history.get_detector_flags(site.now + 3000) == {"undecided": ["a2", "a3", "a4"]}
    assert_allclose(site.history.read_means(np.array([site.now + 3000]), "speed")[0, 2:5], 10)


@pytest.mark.parametrize("other_day_count", [0, 200])
def test_new_detector_in_a_long_window_has_a_free_flow_speed(other_day_count):
    for end in range(NOON, NOON + 18 * HOUR_S, 6 * HOUR_S):
        times = np.arange(end - other_day_count * DAY_S - 6 * HOUR_S, end, 300)
        speeds = np.random.default_rng(0).normal(100, 2, (len(times), 2)).astype(np.float32)
        speeds[:-72, 0] = np.nan
        speeds[-6:, 0] *= 0.3
        history = History(create_parameters(target="speed", history_days=366), "ab")
        history.add_readings(ReadingBlock(times, ("a", "b"), {"speed": speeds}))
        assert_allclose(compute_free_flow_speeds(history.sample_window("speed")), 102, atol=2)


@pytest.mark.parametrize("target", ["flow", "speed"])
@pytest.mark.parametrize("factor", [0.2, 0.5, 0.72])
def test_congestion_follows_the_speed_of_a_declared_event(target, factor):
    region = Region(target)
    region.site.declare("event", slice(4), NOON, NOON + DAY_S)
    region.site.feed(HOUR_S, columns=slice(4), speed=factor)
    served = region.predict(uses_neighbor=False)
    assert_allclose(served.speed[:4, 0], 100 * factor, atol=5)
    assert ((served.congestion[:4] > 0.5) == (factor < 0.6)).all()
    assert factor > 0.2 or served.congestion[:4].min() > 0.99
    assert served.congestion[8:].max() < 0.2


@pytest.mark.parametrize("target", ["flow", "speed"])
def test_brief_jam_in_a_declared_event_may_clear_within_an_hour(target):
    region = Region(target)
    region.site.declare("event", slice(4), NOON, NOON + DAY_S)
    region.site.feed(HOUR_S)
    region.site.feed(900, columns=slice(4), speed=0.2)
    congestion = region.predict(uses_neighbor=False).congestion[:4]
    assert congestion.dtype == np.float32
    assert congestion[:, 0].min() > 0.5
    assert congestion[:, 2].max() < 0.8
