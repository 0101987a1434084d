"""Missing or masked readings are no evidence for or against a closure or a wrong unit."""

from datetime import UTC, datetime
from itertools import combinations

import pytest

from splitcast.history.history import History
from splitcast.region.manifest import Link
from splitcast.settings.annotations import Annotation
from tests.history.support import DAY_S, HOUR_S, MONDAY, NOON, Road
from tests.history.test_faults import Corridor

TUESDAY_MORNING = MONDAY + 15 * DAY_S + 10 * HOUR_S


def test_dead_loops_in_a_dense_network_are_stuck_after_a_gap_of_the_others():
    corridor = Corridor(NOON + 2 * DAY_S, "speed", 12)
    links = [Link(*pair, 100.0) for pair in combinations(corridor.ids, 2)]
    corridor.history = History(corridor.history.parameters, corridor.ids, links)
    corridor.set_failure("zero", slice(3), NOON)
    corridor.set_failure("silent", slice(3, 12), NOON + HOUR_S, NOON + HOUR_S + 4500)
    assert corridor.advance_to(corridor.end) == {"stuck": ["d0", "d1", "d2"]}


def test_closure_with_a_masked_detour_stays_closed():
    corridor = Corridor(TUESDAY_MORNING + 3 * DAY_S)
    corridor.set_failure("zero", slice(4, 7), TUESDAY_MORNING)
    corridor.scale_traffic(4, TUESDAY_MORNING, columns=3)
    assert corridor.advance_to(corridor.end).get("closed") == ["d4", "d5", "d6"]


def test_counts_that_return_doubled_from_a_gap_are_multiplied():
    road = Road(60)
    road.now += 1200
    road.feed(1800, factor=2)
    assert road.history.get_health(road.now).find_multiplied_columns() is not None


def test_closure_is_refuted_after_an_outage_on_its_first_workday():
    corridor, wednesday = Corridor(TUESDAY_MORNING + 4 * DAY_S), MONDAY + 16 * DAY_S
    corridor.set_failure("zero", slice(4, 7), TUESDAY_MORNING)
    corridor.set_failure("silent", slice(None), wednesday, wednesday + DAY_S)
    assert corridor.advance_to(corridor.end) == {"stuck": ["d4", "d5", "d6"]}


def test_closure_that_outlasts_its_declaration_stays_closed():
    times = TUESDAY_MORNING, TUESDAY_MORNING + 15 * DAY_S
    corridor = Corridor(times[1] + 3 * DAY_S)
    corridor.set_failure("zero", slice(4, 7), TUESDAY_MORNING)
    corridor.scale_traffic(0.5, TUESDAY_MORNING, columns=[2, 3, 7, 8])
    start, end = (datetime.fromtimestamp(time, UTC) for time in times)
    closure = Annotation(id="", kind="closure", detectors=corridor.ids[4:7], start=start, end=end)
    corridor.history.set_annotations([closure])
    assert corridor.advance_to(corridor.end).get("closed") == ["d4", "d5", "d6"]


@pytest.mark.parametrize(("detour_factor", "flag"), [(1.4, "closed"), (1, "stuck")])
def test_closure_on_a_second_day_is_compared_with_the_hours_before_it(detour_factor, flag):
    start = MONDAY + DAY_S + 10 * HOUR_S
    corridor = Corridor(start + 2 * DAY_S)
    corridor.set_failure("zero", slice(4, 7), start)
    corridor.scale_traffic(detour_factor, start, columns=3)
    assert corridor.advance_to(corridor.end).get(flag) == ["d4", "d5", "d6"]
