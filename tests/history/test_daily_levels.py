"""A lasting change of one detector stays flagged, although the typical values adapt to it."""

import numpy as np
import pytest

from splitcast.history.annotation_request import AnnotationRequest, plan_annotation
from tests.history.support import DAY_S, HOUR_S, MONDAY, Road
from tests.history.test_shift_evidence import Feed, compute_commuter_rates


@pytest.mark.parametrize(
    ("target", "factor", "onset_day"),
    [
        ("flow", 0.7, 21),
        ("flow", 1.35, 23),
        ("flow", 0.5, 3),
        ("flow", 2, 4),
        ("flow", 0.5, 5),
        ("speed", 0.85, 33),
        ("speed", 0.7, 3),
    ],
)
def test_lasting_factor_is_flagged_from_its_third_day_on(target, factor, onset_day):
    onset = MONDAY + onset_day * DAY_S + 7 * HOUR_S
    end = onset + 25 * DAY_S
    feed = Feed(MONDAY, end, 8, compute_commuter_rates, interval_s=900, target=target)
    values = getattr(feed, target)
    values[feed.select_rows(onset), 0] = np.rint(values[feed.select_rows(onset), 0] * factor)
    assert feed.compute_flagged_share(onset + 2 * DAY_S, 20 * HOUR_S) == 1 / 8
    assert feed.compute_flags() == {"undecided": ["d0"]}


def test_holidays_a_season_and_a_detector_with_quiet_weekends_are_not_flagged():
    feed = Feed(MONDAY, MONDAY + 50 * DAY_S, 8, compute_commuter_rates, interval_s=900)
    days = (feed.times - MONDAY) / DAY_S
    feed.flow *= np.interp(days, [20, 30, 45], [1, 0.72, 1.35])[:, None]
    feed.flow[(days >= 15) & (days < 18)] *= 0.7
    feed.flow[days % 7 >= 5, 0] *= 0.75
    assert feed.compute_flagged_share(MONDAY, 20 * HOUR_S) == 0


@pytest.mark.parametrize(("friday", "saturday", "sunday"), [(1, 2.5, 1), (1.5, 1, 1), (1.5, 2, 1)])
def test_road_with_its_own_weekly_pattern_is_not_flagged_after_two_weeks(friday, saturday, sunday):
    feed = Feed(MONDAY, MONDAY + 29 * DAY_S, 8, compute_commuter_rates, interval_s=900)
    factors = np.array([1, 1, 1, 1, friday, saturday, sunday])[(feed.times - MONDAY) // DAY_S % 7]
    feed.flow[:, 0] = feed.generator.poisson(compute_commuter_rates(feed.times) * factors)
    assert feed.compute_flagged_share(MONDAY + 15 * DAY_S, 20 * HOUR_S) == 0


def test_commuter_road_of_a_site_that_begins_on_a_holiday_is_not_flagged():
    feed = Feed(MONDAY, MONDAY + 12 * DAY_S, 8, interval_s=900)
    hours = feed.times % DAY_S // HOUR_S
    feed.flow[(feed.times > MONDAY + DAY_S) & (hours >= 6) & (hours < 12), 0] *= 2
    feed.flow[(feed.times < MONDAY + DAY_S) & (hours >= 6) & (hours < 12), 0] //= 1.2
    feed.flow[(hours < 6) | (hours >= 12), 0] //= 8
    assert feed.compute_flags() == {}


@pytest.mark.parametrize("remedy", ["repair", "confirmation"])
def test_repair_or_confirmation_ends_the_flag(remedy):
    road = Road(900, day_count=14)
    road.feed(5 * DAY_S, columns=[3], factor=0.7)
    assert road.get_flags() == {"undecided": ["d3"]}
    if remedy == "confirmation":
        annotation, _ = plan_annotation(AnnotationRequest(kind="confirmed_level"), road.history)
        road.history.set_annotations([annotation])
        assert road.get_flags() == {}
    for _ in range(4):
        road.feed(2 * DAY_S, columns=[3], factor=1 if remedy == "repair" else 0.7)
        assert road.get_flags() == {}
