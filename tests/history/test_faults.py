"""A faulty detector stays faulty until its own readings change, and counts as silent meanwhile."""

from dataclasses import dataclass
from datetime import UTC, datetime
from itertools import combinations, pairwise

import msgspec
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitcast.history.adjustments import Estimates, adjust_forecasts
from splitcast.history.annotation_request import AnnotationRequest, plan_annotation
from splitcast.history.baselines import predict_profile, predict_typical
from splitcast.history.history import History
from splitcast.history.screening.snapshot import add_faults
from splitcast.region.manifest import Link
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.annotations import Annotation, decode_annotations
from tests.history.support import DAY_S, HOUR_S, MONDAY, NOON, Road, create_parameters

INTERVAL_S = 300
FAILURE_TIME = NOON - 3 * DAY_S


@dataclass
class Corridor:
    """The readings of linked detectors, which a test edits and then adds to `history`."""

    end: int = NOON + DAY_S
    target: str = "flow"
    detector_count: int = 24
    seed: int = 0

    def __post_init__(self):
        self.ids = tuple(f"d{index}" for index in range(self.detector_count))
        self.times = np.arange(MONDAY, self.end, INTERVAL_S)
        self.generator = np.random.default_rng(self.seed)
        rates = 200 - 150 * np.cos(2 * np.pi * self.times / DAY_S)
        self.rates = rates[:, None].repeat(self.detector_count, axis=1)
        self.speed = self.generator.normal(100, 2, self.rates.shape).astype(np.float32)
        self.flow = self.generator.poisson(self.rates).astype(np.float32)
        self.values = {"speed": self.speed} | ({"flow": self.flow} if self.target == "flow" else {})
        parameters = create_parameters(history_days=28, target=self.target)
        links = [Link(*pair, 500.0) for pair in pairwise(self.ids)]
        self.history, self.now = History(parameters, self.ids, links), MONDAY

    def select_rows(self, start, end=np.inf):
        return slice(*np.searchsorted(self.times, [start, end]))

    def scale_traffic(self, factor, start, end=np.inf, columns=slice(None)):
        rows = self.select_rows(start, end)
        self.flow[rows, columns] = self.generator.poisson(factor * self.rates[rows, columns])

    def set_failure(self, kind, columns, start=FAILURE_TIME, end=np.inf):
        rows = self.select_rows(start, end)
        for values in self.values.values():
            constants = values[rows.start, columns]
            values[rows, columns] = {"zero": 0, "constant": constants, "silent": np.nan}[kind]

    def advance_to(self, time):
        """Add the readings before time, and return the flags."""
        rows, self.now = self.select_rows(self.now, time), time
        values = {quantity: array[rows] for quantity, array in self.values.items()}
        self.history.add_readings(ReadingBlock(self.times[rows], self.ids, values))
        return self.history.get_detector_flags(time)

    def declare_event(self, start, end, columns=slice(None)):
        start, end = (datetime.fromtimestamp(time, UTC) for time in (start, end))
        event = Annotation(id="", kind="event", detectors=self.ids[columns], start=start, end=end)
        self.history.set_annotations([event])

    def confirm_level(self, **fields):
        request = AnnotationRequest(kind="confirmed_level", **fields)
        _, transform = plan_annotation(request, self.history)
        self.history.set_annotations(decode_annotations(transform(b"")))

    def predict_served(self):
        return self.adjust_profile().estimates

    def adjust_profile(self):
        """Return what is served in place of a model that forecasts the profile."""
        values = predict_profile(self.history, self.now)
        model = Estimates(values, 0.9 * values, 1.1 * values, np.full_like(values, 100))
        return adjust_forecasts(self.history, self.now, model, is_shared=False)


def apply_change(corridor, change):
    """Change the traffic or the feed from NOON on."""
    rows = corridor.select_rows(NOON, NOON + 2 * HOUR_S)
    if change in ("storm", "event"):
        corridor.scale_traffic(0.2, NOON, NOON + 2 * HOUR_S)
        corridor.speed[rows] *= 0.5
    elif change == "unit":
        corridor.values[corridor.target][rows] *= 12 if corridor.target == "flow" else 1.609
    elif change == "closure":
        for values in corridor.values.values():
            values[rows, 6:14] = 0
    elif change == "jam":
        corridor.speed[rows, 4:12] *= 0.3
        corridor.scale_traffic(0.4, NOON, NOON + 2 * HOUR_S, slice(4, 12))
    if change == "event":
        corridor.declare_event(NOON, NOON + 2 * HOUR_S)


@pytest.mark.parametrize("change", ["storm", "unit", "closure", "jam", "event"])
@pytest.mark.parametrize(
    ("target", "faulty_count", "seed"), [("flow", 7, 0), ("flow", 13, 1), ("speed", 9, 2)]
)
def test_faulty_detectors_affect_the_others_like_silent_ones(target, faulty_count, seed, change):
    faulty, silent = corridors = [Corridor(target=target, seed=seed) for _ in range(2)]
    generator = np.random.default_rng(seed)
    columns = generator.permutation(faulty.detector_count)
    working = np.sort(columns[faulty_count:])
    for corridor in corridors:
        apply_change(corridor, change)
    for index, column in enumerate(columns[:faulty_count]):  # the last ones fail on the same day
        start = NOON - (8 + 5 * index) * HOUR_S
        faulty.set_failure(["zero", "constant"][(index + seed) % 2 * (seed != 1)], column, start)
        silent.set_failure("silent", column, start)
    working_ids = {faulty.ids[column] for column in working}
    for time in NOON + np.array([0, 300, 600, 1800, 7200, 7500, 3 * HOUR_S, DAY_S]):
        all_flags = [corridor.advance_to(int(time)) for corridor in corridors]
        flags, expected = (
            {(flag, name) for flag, ids in item.items() for name in ids if name in working_ids}
            for item in all_flags
        )
        assert flags == expected
        assert {*all_flags[0]["stuck"]} >= {*faulty.ids} - working_ids
        served, expected = (np.array(item.predict_served())[:, working] for item in corridors)
        assert_allclose(served, expected, rtol=1e-5)
    means, expected = (item.history.read_means(faulty.times)[:, working] for item in corridors)
    assert_array_equal(means, expected)


@pytest.mark.parametrize("seed", range(3))
def test_faults_do_not_depend_on_the_size_of_the_posts(seed):
    bulk, live = corridors = [Corridor(NOON - 4 * DAY_S, seed=seed) for _ in range(2)]
    start = bulk.end - 36 * HOUR_S
    for corridor in corridors:
        generator = np.random.default_rng(seed)
        for _ in range(14):
            first, column = start + 300 * generator.integers(380), generator.integers(24)
            end = first + HOUR_S * generator.integers(1, 14)
            kind = generator.choice(["zero", "zero", "constant", "reduced", "frozen"])
            columns = slice(column, column + generator.integers(1, 5))
            if kind == "reduced":
                corridor.scale_traffic(0.3, first, end, slice(max(column - 8, 0), column + 14))
            elif kind == "frozen":
                corridor.speed[corridor.select_rows(first, end), column] = 97
            else:
                corridor.set_failure(kind, columns, first, end)
    for time in range(start, live.end + 1, 5 * INTERVAL_S):
        live.advance_to(time)
    assert bulk.advance_to(bulk.end) == live.advance_to(live.end)
    for quantity in bulk.values:
        assert_array_equal(*(item.history.read_means(bulk.times, quantity) for item in corridors))


@pytest.mark.parametrize("kind", ["zero", "constant"])
@pytest.mark.parametrize("factor", [2, 4.3])
def test_confirmation_of_a_shift_leaves_a_failed_detector_masked(kind, factor):
    corridor = Corridor(NOON + 9 * DAY_S)
    corridor.scale_traffic(factor, NOON)
    corridor.set_failure(kind, 3)
    corridor.advance_to(NOON + 2 * HOUR_S)
    corridor.confirm_level()
    assert corridor.advance_to(corridor.end) == {"stuck": ["d3"]}
    assert corridor.predict_served().values[3].min() > 200


def test_confirmation_of_a_shift_starts_at_the_repair_of_a_failed_detector():
    corridor = Corridor()
    corridor.scale_traffic(2, NOON)
    corridor.set_failure("zero", 3, end=NOON + 5 * HOUR_S)
    corridor.advance_to(NOON + 8 * HOUR_S)
    corridor.confirm_level()
    assert corridor.advance_to(corridor.end) == {}
    assert not (corridor.history.read_means(corridor.times) == 0).any()


def test_confirmation_that_names_a_detector_accepts_its_zeros():
    corridor = Corridor(NOON + 3 * DAY_S)
    corridor.set_failure("zero", 3)
    corridor.advance_to(NOON)
    corridor.confirm_level(detectors=("d3",))
    assert "stuck" not in corridor.advance_to(corridor.end)


@pytest.mark.parametrize("kind", ["zero", "constant"])
@pytest.mark.parametrize("target", ["flow", "speed"])
def test_detector_that_was_dead_from_its_first_reading_has_no_forecast(target, kind):
    corridor = Corridor(target=target)
    corridor.set_failure(kind, slice(3, 5), MONDAY, NOON)
    expected_flags = "stuck", "no_readings", "warming_up"
    assert corridor.advance_to(NOON) == {flag: ["d3", "d4"] for flag in expected_flags}
    assert np.isnan(corridor.predict_served().values[:, 0]).nonzero()[0].tolist() == [3, 4]
    assert not corridor.advance_to(NOON + HOUR_S).keys() & {"stuck", "no_readings"}
    means = corridor.history.read_means(corridor.times + INTERVAL_S)[:, 3]
    assert np.isnan(means[corridor.select_rows(MONDAY, NOON)]).all()
    assert np.isfinite(means[corridor.select_rows(NOON + INTERVAL_S, corridor.now)]).all()


def test_count_that_sticks_on_the_first_day_is_not_learned():
    corridor = Corridor()
    corridor.set_failure("constant", 3, MONDAY + 2 * HOUR_S, NOON)
    assert corridor.advance_to(NOON)["stuck"] == ["d3"]
    assert np.isfinite(corridor.history.read_means(corridor.times)[:, 3]).sum() <= 24
    assert "implausible" not in corridor.advance_to(NOON + HOUR_S)


@pytest.mark.parametrize("age_s", [2 * HOUR_S, 3 * DAY_S])
@pytest.mark.parametrize("target", ["flow", "speed"])
def test_event_leaves_a_dead_detector_masked(target, age_s):
    corridor = Corridor(target=target)
    corridor.set_failure("zero", 3, NOON - age_s)
    corridor.declare_event(NOON, NOON + 5 * HOUR_S)
    assert corridor.advance_to(NOON + HOUR_S)["stuck"] == ["d3"]
    assert corridor.predict_served().values[3].min() > 90


def test_event_leaves_a_lasting_excess_masked():
    corridor = Corridor()
    corridor.flow[corridor.select_rows(FAILURE_TIME), 3] *= 5
    corridor.declare_event(NOON, NOON + 5 * HOUR_S)
    assert corridor.advance_to(NOON + HOUR_S)["implausible"] == ["d3"]
    assert corridor.predict_served().values[3].max() < 400


@pytest.mark.parametrize("first_time", [NOON, MONDAY])
def test_one_detector_that_switches_to_vehicles_per_hour_is_masked_until_it_returns(first_time):
    road = Road(900, day_count=0, mean=2)
    road.now = MONDAY
    flows = road.generate_flows(MONDAY, NOON + 4 * DAY_S - MONDAY)
    flows[(first_time - MONDAY) // 900 : -2, 3] *= 4
    flows[-2:, 3] = 53, 56
    road.add_flows(MONDAY, flows)
    means = road.history.read_means(NOON + 900 * np.arange(16, 4 * 96 + 1))[:, 3]
    assert np.isnan(means).tolist() == [first_time == NOON] * (len(means) - 2) + [False] * 2


def test_one_low_estimate_does_not_end_the_wrong_unit_of_a_detector():
    road = Road(900, day_count=0, mean=2)
    road.now = MONDAY
    end = NOON + DAY_S + 15 * HOUR_S
    flows = road.generate_flows(MONDAY, end - MONDAY)
    flows[(NOON - MONDAY) // 900 :, 3] *= 4
    flows[-8, 3] = 7
    road.add_flows(MONDAY, flows)
    means = road.history.read_means(end - 900 * np.arange(9))[:, 3]
    assert np.isnan(means).tolist() == [True] * 7 + [False, True]


def test_zeros_that_begin_in_an_event_are_followed_and_undecided():
    corridor = Corridor()
    corridor.set_failure("zero", 3, NOON + HOUR_S)
    corridor.declare_event(NOON, NOON + 10 * HOUR_S)
    corridor.advance_to(NOON + 8 * HOUR_S)
    served, flags, *_ = corridor.adjust_profile()
    assert flags["undecided"] == ["d3"]
    assert (served.values[3, 0], served.lower[3, 0]) == (0, 0)
    assert served.upper[3, 0] > 100
    assert corridor.advance_to(NOON + 11 * HOUR_S) == {"stuck": ["d3"]}


@pytest.mark.parametrize("age_s", [2 * HOUR_S, 3 * DAY_S])
@pytest.mark.parametrize("target", ["flow", "speed"])
def test_later_jam_does_not_close_the_road_of_a_dead_detector(target, age_s):
    corridor = Corridor(target=target)
    apply_change(corridor, "jam")
    corridor.set_failure("zero", 7, NOON - age_s)
    flags = corridor.advance_to(NOON + HOUR_S)
    assert (flags["stuck"], flags.get("closed")) == (["d7"], None)


def test_detector_that_fails_on_a_quiet_weekend_is_not_closed():
    saturday = MONDAY + 12 * DAY_S
    corridor = Corridor(saturday + DAY_S)
    for start in (saturday - 7 * DAY_S, saturday):
        corridor.scale_traffic(0.35, start, start + 2 * DAY_S)
    corridor.set_failure("zero", 7, saturday + 10 * HOUR_S)
    assert corridor.advance_to(saturday + 11 * HOUR_S) == {"stuck": ["d7"], "undecided": ["d7"]}


def test_closure_of_one_detector_between_reduced_ones_lasts_for_days():
    corridor = Corridor(NOON + 2 * DAY_S)
    corridor.scale_traffic(0.15, NOON, columns=slice(5, 10))
    corridor.set_failure("zero", 7, NOON)
    assert corridor.advance_to(corridor.end)["closed"] == ["d7"]


@pytest.mark.parametrize("first_day", [2, 9])
@pytest.mark.parametrize("weekdays", [range(7), range(5), (0, 2, 3, 5)])
def test_daily_dropout_between_counting_detectors_stays_masked(weekdays, first_day):
    corridor = Corridor(MONDAY + 43 * DAY_S, detector_count=8)
    corridor.scale_traffic(0.15, MONDAY, columns=3)  # so that a proof takes several readings
    for day in (day for day in range(first_day, 43) if day % 7 in weekdays):
        start = MONDAY + day * DAY_S
        corridor.set_failure("zero", 3, start + 2 * HOUR_S + 600, start + 9 * HOUR_S)
    for hour in (3, 8):
        assert corridor.advance_to(corridor.end - DAY_S + hour * HOUR_S)["stuck"] == ["d3"]
    assert corridor.predict_served().values[3].min() > 25


@pytest.mark.parametrize("columns", [3, slice(3, 5)])
@pytest.mark.parametrize("opening_s", [6 * HOUR_S, 5 * HOUR_S + 1800])
def test_road_that_has_closed_every_night_since_its_first_reading_is_learned(columns, opening_s):
    corridor = Corridor()
    for midnight in range(MONDAY, corridor.end, DAY_S):
        corridor.set_failure("zero", columns, midnight - 2 * HOUR_S, midnight + opening_s)
    for hour in (11, 14, 17):
        assert corridor.advance_to(NOON + hour * HOUR_S + 1200) == {}
        assert corridor.history.read_means(np.array([corridor.now]))[0, 3] == 0


def test_zeros_after_a_confirmation_are_undecided_up_to_the_earlier_level():
    corridor = Corridor()
    corridor.set_failure("zero", slice(3, 7), NOON)
    corridor.advance_to(NOON)
    corridor.confirm_level(detectors=corridor.ids, start="2024-01-11T06:00:00Z")
    assert corridor.advance_to(NOON + 3 * HOUR_S) == {"undecided": list(corridor.ids[3:7])}
    assert corridor.predict_served().upper[4].min() > 250


def test_speed_site_learns_that_a_sensor_rests_every_night():
    corridor = Corridor(MONDAY + 25 * DAY_S, "speed", 8)
    corridor.speed[corridor.times % DAY_S < 4 * HOUR_S, 3] = 104
    corridor.advance_to(corridor.end)
    assert corridor.history.get_suspect_spans("d3", corridor.end - DAY_S, corridor.end) == []


def test_speed_that_freezes_again_is_stuck_unless_it_rests_at_that_value():
    corridor = Corridor()
    for day, speeds in enumerate([(97, 97), (99, 97), (101, 97)]):
        start = FAILURE_TIME + day * DAY_S
        corridor.speed[corridor.select_rows(start, start + 10 * HOUR_S), 3:5] = speeds
    assert corridor.advance_to(start + 2 * HOUR_S) == {"stuck": ["d3"]}


def test_standstill_in_an_event_is_closed_as_quickly_as_without_it():
    corridor = Corridor()
    corridor.scale_traffic(0.06, MONDAY)
    corridor.values["occupancy"] = corridor.flow / 4000
    corridor.set_failure("zero", slice(3, 6), NOON)
    corridor.values["occupancy"][corridor.select_rows(NOON), 3:6] = 0.97
    corridor.declare_event(NOON - HOUR_S, NOON + HOUR_S)
    assert corridor.advance_to(NOON + 3 * INTERVAL_S)["closed"] == ["d3", "d4", "d5"]


@pytest.mark.parametrize("detector_count", [3, 8])
def test_closure_that_diverts_no_traffic_for_a_workday_is_a_failure(detector_count):
    start, columns = MONDAY + 15 * DAY_S + 10 * HOUR_S, slice(4, 4 + detector_count)
    corridor = Corridor(start + 12 * DAY_S)
    corridor.set_failure("zero", columns, start, start + 11 * DAY_S)
    failed_ids = list(corridor.ids[columns])
    assert corridor.advance_to(start + DAY_S) == {"closed": failed_ids}
    for day_count in (2, 11):
        assert corridor.advance_to(start + day_count * DAY_S) == {"stuck": failed_ids}
        served = corridor.predict_served()
        assert_allclose(served.values[columns], served.values[[0] * detector_count], rtol=0.2)
        assert not served.lower[columns].any()
    assert corridor.advance_to(corridor.now + HOUR_S) == {}


@pytest.mark.parametrize("evidence", ["upstream", "detour", "road", "vehicles", "weekend"])
def test_long_closure_with_evidence_stays_closed(evidence):
    start = MONDAY + 18 * DAY_S + 20 * HOUR_S  # on a Friday
    corridor = Corridor(start + {"weekend": 3, "vehicles": 5}.get(evidence, 25) * DAY_S)
    corridor.set_failure("zero", slice(4, 7), start)
    if evidence == "vehicles":
        corridor.flow[corridor.select_rows(start)][::100, 5] = 1
    elif evidence == "road":
        corridor.scale_traffic(0.7, start, columns=[*range(4), *range(7, 24)])
    elif evidence != "weekend":
        corridor.scale_traffic(0.7 if evidence == "upstream" else 1.4, start, columns=3)
    assert corridor.advance_to(corridor.end)["closed"] == ["d4", "d5", "d6"]


def test_proven_closure_in_a_dense_network_outlasts_some_of_its_votes():
    corridor = Corridor(detector_count=12)
    links = [Link(*pair, 100.0) for pair in combinations(corridor.ids, 2)]
    corridor.history = History(corridor.history.parameters, corridor.ids, links)
    corridor.set_failure("zero", slice(3), NOON)
    corridor.scale_traffic(0.2, NOON, NOON + HOUR_S, 3)
    corridor.scale_traffic(0.2, NOON, columns=4)
    for duration_s in (HOUR_S, 8 * HOUR_S):
        assert corridor.advance_to(NOON + duration_s).get("closed") == ["d0", "d1", "d2"]


def test_closure_extends_along_detectors_that_stop_one_after_another():
    corridor = Corridor()
    corridor.set_failure("zero", slice(3, 7), NOON)
    for index in range(7, 12):
        corridor.set_failure("zero", index, NOON + 1500 * (index - 6))
    assert corridor.advance_to(NOON + 3 * HOUR_S)["closed"] == list(corridor.ids[3:12])


def test_nightly_closure_of_a_road_is_followed():
    corridor = Corridor(NOON + 9 * DAY_S)
    for start in range(NOON - 2 * HOUR_S, corridor.end, DAY_S):
        corridor.set_failure("zero", slice(3, 9), start, start + 5 * HOUR_S)
    assert "stuck" not in corridor.advance_to(corridor.end)
    assert_array_equal(corridor.history.read_means(np.array([corridor.end]))[0, 3:9], 0)


@pytest.mark.parametrize("duration_s", [HOUR_S, 5 * DAY_S])
def test_speed_that_freezes_in_free_flow_is_stuck_until_it_changes(duration_s):
    corridor = Corridor()
    corridor.speed[corridor.select_rows(NOON - duration_s, NOON), 3] = 101
    assert corridor.advance_to(NOON) == {"stuck": ["d3"]}
    assert np.isnan(corridor.history.read_means(np.array([NOON]), "speed")[0, 3])
    assert corridor.advance_to(NOON + INTERVAL_S) == {}


@pytest.mark.parametrize(("target", "full_occupancy"), [("flow", 1), ("occupancy", 100)])
def test_speed_that_rests_in_free_flow_is_stuck_only_in_a_queue(target, full_occupancy):
    corridor = Corridor(target=target)
    corridor.speed[corridor.times % DAY_S < 14 * HOUR_S, 3] = 100
    corridor.values["occupancy"] = occupancies = corridor.flow / 4000 * full_occupancy
    rows = corridor.select_rows(NOON, NOON + 1800)
    occupancies[rows, 3] = corridor.generator.uniform(0.3, 0.4, 6) * full_occupancy
    assert corridor.advance_to(NOON) == {}
    for time in (NOON + 900, NOON + HOUR_S):
        assert corridor.advance_to(time)["stuck"] == ["d3"]


@pytest.mark.parametrize(("columns", "flags"), [([3], {"stuck": ["d3"]}), (slice(None), {})])
def test_speed_that_never_varied_is_stuck_unless_all_are_nominal(columns, flags):
    corridor = Corridor()
    corridor.speed[:, columns] = 100
    assert corridor.advance_to(NOON) == flags


@pytest.mark.parametrize("row_count", [1, 3])
@pytest.mark.parametrize("has_event", [False, True])
def test_speed_of_0_is_no_jam(has_event, row_count):
    corridor = Corridor(target="speed")
    corridor.set_failure("zero", 3, NOON, NOON + row_count * INTERVAL_S)
    if has_event:
        corridor.declare_event(NOON - HOUR_S, NOON + HOUR_S)
    assert corridor.advance_to(NOON + row_count * INTERVAL_S)["undecided"] == ["d3"]
    served, history = corridor.predict_served(), corridor.history
    assert (served.values[3].min() > 90, served.lower[3].max()) == (True, 0)
    for read_values in (history.read_means, history.read_actuals):
        assert np.isnan(read_values(np.array([corridor.now]))[0, 3])
    assert "undecided" not in corridor.advance_to(corridor.now + INTERVAL_S)


def test_speeds_of_an_event_are_neither_flagged_nor_learned():
    corridor = Corridor(NOON + 24 * DAY_S, detector_count=8)
    corridor.speed[corridor.select_rows(NOON, NOON + 21 * DAY_S)] *= 0.6
    corridor.declare_event(NOON, NOON + 21 * DAY_S)
    assert corridor.advance_to(NOON + 4 * DAY_S).keys() == {"planned"}
    assert_allclose(corridor.predict_served().speed[:, 0], 60, atol=5)
    assert corridor.advance_to(corridor.end) == {}


def test_typical_values_are_those_of_the_confirmed_level():
    corridor = Corridor(NOON + 5 * DAY_S)
    corridor.scale_traffic(0.2, MONDAY, NOON, columns=3)
    corridor.advance_to(corridor.end)
    assert predict_typical(corridor.history, corridor.end)[3].max() < 150
    corridor.confirm_level(detectors=("d3",), start="2024-01-11T12:00:00Z")
    assert_allclose(predict_typical(corridor.history, corridor.end)[3], 347, rtol=0.05)


def test_snapshot_of_version_7_keeps_a_closure_and_a_dead_detector():
    corridor, restarted = Corridor(), Corridor()
    for item in (corridor, restarted):
        item.set_failure("zero", 18)
        item.scale_traffic(0.15, NOON - DAY_S, columns=slice(5, 10))
        item.set_failure("zero", 7, NOON - DAY_S)
    flags = corridor.advance_to(NOON)
    snapshot = msgspec.msgpack.decode(corridor.history.export_snapshot())
    for state in snapshot["checkpoints"].values():
        del state["faults"]
    restarted.history.import_snapshot(add_faults(msgspec.msgpack.encode(snapshot), INTERVAL_S))
    assert restarted.advance_to(NOON) == flags
    assert (flags["closed"], flags["stuck"]) == (["d7"], ["d18"])
