"""The learned check of plausible wrong readings, on a fleet with few or many of them."""

from datetime import UTC, datetime
from itertools import pairwise, product

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from splitcast.history.adjustments import Estimates, adjust_forecasts
from splitcast.history.history import History
from splitcast.history.screening.reliability.features import compute_peer_medians
from splitcast.history.screening.reliability.profile import PEER_COUNT
from splitcast.history.suspects import rank_suspects
from splitcast.region.manifest import Link
from splitcast.schema.arrays import compute_quantiles, replace_nan
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.annotations import Annotation
from tests.history.support import DAY_S, HOUR_S, MONDAY, NOON, create_parameters

IDS = tuple(f"d{index}" for index in range(16))
ONSET, END = NOON - 2 * HOUR_S, NOON


class Fleet:
    """One road from MONDAY to end. If is_faulty, d8 to d15 have often been wrong."""

    def __init__(self, is_faulty, end=END, interval_s=300):
        self.parameters = create_parameters(interval_s=interval_s, history_days=14)
        self.times, self.end = np.arange(MONDAY, end, interval_s), end
        generator, shape = np.random.default_rng(0), (len(self.times), len(IDS))
        rates = (0.7 - 0.5 * np.cos(2 * np.pi * self.times / DAY_S)) * interval_s
        self.values = {
            "flow": generator.poisson(rates[:, None], shape).astype(np.float32),
            "speed": generator.normal(100, 2, shape).astype(np.float32),
        }
        self.true_flows = self.values["flow"].copy()
        for index, start in enumerate(range(MONDAY + 4 * DAY_S, ONSET - DAY_S // 2, 3 * HOUR_S)):
            if is_faulty:
                self.scale_readings(8 + index % 8, (0.5, 2)[index % 2], start, start + 6 * HOUR_S)

    def scale_readings(self, columns, factor, start=ONSET, end=np.inf, quantity="flow"):
        rows = (self.times >= start) & (self.times < end)
        self.values[quantity][rows, columns] = np.rint(
            self.values[quantity][rows, columns] * factor
        )

    def get_block(self, rows=slice(None)):
        return ReadingBlock(self.times[rows], IDS, {x: y[rows] for x, y in self.values.items()})

    def create_history(self):
        return History(self.parameters, IDS, [Link(*pair, 500.0) for pair in pairwise(IDS)])

    def load_history(self):
        history = self.create_history()
        history.add_readings(self.get_block())
        return history


def list_suspects(history, origin=END):
    return rank_suspects([history], origin, history.find_flag_starts(origin, {}))


def read_all_means(fleet, history):
    return history.read_means(fleet.times + fleet.parameters.interval_s)


@pytest.mark.parametrize("interval_s", [60, 300, 900])
@pytest.mark.parametrize("factor", [0.5, 2])
def test_wrong_level_in_a_faulty_fleet_is_masked_flagged_and_dated(interval_s, factor):
    fleet = Fleet(is_faulty=True, interval_s=interval_s)
    fleet.scale_readings(2, factor)
    history = fleet.load_history()
    is_masked = np.isnan(read_all_means(fleet, history)[fleet.times >= ONSET])
    assert is_masked[:, 2].mean() > 0.8
    assert not np.delete(is_masked, 2, axis=1).any()
    assert "d2" in history.get_detector_flags(END)["undecided"]
    (suspect,) = list_suspects(history)
    assert suspect[:2] == ("d2", "improbable")
    assert suspect.probability > 0.5
    assert abs(suspect.start_time - ONSET) <= 1800


def test_healthy_fleet_has_no_masked_reading_and_no_flag():
    fleet = Fleet(is_faulty=False)
    history = fleet.load_history()
    assert np.isfinite(read_all_means(fleet, history)).all()
    assert history.get_detector_flags(END) == {}


@pytest.mark.parametrize("is_faulty", [False, True])
def test_interval_of_a_doubted_detector_covers_both_outcomes(is_faulty):
    fleet = Fleet(is_faulty)
    fleet.scale_readings(2, 0.5)
    model = Estimates(*np.full((4, len(IDS), 3), 270, np.float32))
    served = adjust_forecasts(fleet.load_history(), END, model, is_shared=False).estimates
    assert served.lower[2, 0] < fleet.values["flow"][-3:, 2].mean()
    assert served.upper[2, 0] > fleet.true_flows[-3:, 2].mean()
    assert served.lower[3, 0] == served.upper[3, 0]


@pytest.mark.parametrize("is_faulty", [False, True])
def test_both_of_two_swapped_detectors_are_flagged(is_faulty):
    """Their speeds and occupancies are swapped too, and the swap begins in a gap of the feed."""
    fleet = Fleet(is_faulty)
    fleet.scale_readings(5, 0.2, MONDAY)
    fleet.values["occupancy"] = fleet.values["flow"] / fleet.values["speed"] / 40
    for values in fleet.values.values():
        values[fleet.times >= ONSET, 2:6:3] = values[fleet.times >= ONSET, 5:1:-3]
        values[np.abs(fleet.times - ONSET) <= 600, 5] = np.nan
    flags = fleet.load_history().get_detector_flags(END)
    assert {*flags.get("undecided", ()), *flags.get("implausible", ())} == {"d2", "d5"}


def test_fleet_with_one_earlier_fault_follows_a_change_however_improbable():
    fleet, start = Fleet(is_faulty=False), MONDAY + 6 * DAY_S + 8 * HOUR_S
    fleet.values["occupancy"] = fleet.values["flow"] / fleet.values["speed"] / 40
    fleet.scale_readings(9, 0.5, start, start + 10 * HOUR_S)
    fleet.scale_readings(2, 0.3)
    history = fleet.load_history()
    assert np.isfinite(read_all_means(fleet, history)[fleet.times >= ONSET]).all()
    assert history.get_detector_flags(END) == {"undecided": ["d2"]}


def test_queue_in_a_faulty_fleet_is_followed():
    fleet = Fleet(is_faulty=True)
    for column, delay_s in zip((5, 4, 3, 2), range(0, 2400, 600), strict=True):
        fleet.scale_readings(column, 0.5, ONSET + delay_s)
        fleet.scale_readings(column, 0.3, ONSET + delay_s, quantity="speed")
    history = fleet.load_history()
    assert np.isfinite(read_all_means(fleet, history)[fleet.times >= ONSET]).all()
    assert list_suspects(history) == []


def test_real_event_does_not_make_its_healthy_fleet_count_as_faulty():
    onset = MONDAY + 3 * DAY_S + 8 * HOUR_S
    fleet = Fleet(is_faulty=False, end=onset + 20 * HOUR_S)
    fleet.scale_readings(slice(2, 5), 0, onset)  # a closure
    fleet.scale_readings(slice(10, 14), 1.8, onset)  # its detour
    history = fleet.load_history()
    # The first reading may be a spike.
    assert np.isfinite(read_all_means(fleet, history)[fleet.times > onset, 10:14]).all()
    assert history.get_detector_flags(fleet.end)["closed"] == ["d2", "d3", "d4"]


def test_level_that_lasts_a_day_is_followed_and_stays_flagged():
    fleet = Fleet(is_faulty=True, end=END + DAY_S)
    fleet.scale_readings(2, 0.5)
    history = fleet.load_history()
    is_masked = np.isnan(read_all_means(fleet, history)[:, 2])
    assert is_masked[(fleet.times >= ONSET) & (fleet.times < ONSET + DAY_S)].mean() > 0.95
    assert not is_masked[fleet.times >= ONSET + DAY_S + HOUR_S].any()
    assert [item.detector_id for item in list_suspects(history, fleet.end)] == ["d2"]


def test_change_that_recurs_daily_is_followed_from_its_second_day():
    fleet = Fleet(is_faulty=True, end=END + DAY_S)
    for start in (ONSET, ONSET + DAY_S):
        fleet.scale_readings(2, 0.5, start, start + 6 * HOUR_S)  # a work zone
    is_masked = np.isnan(read_all_means(fleet, fleet.load_history())[:, 2])
    assert is_masked[fleet.times >= ONSET].any()
    # The first reading may be a spike.
    assert not is_masked[fleet.times > ONSET + DAY_S].any()


@pytest.mark.parametrize("kind", ["confirmed_level", "event"])
def test_annotation_ends_the_doubt(kind):
    fleet = Fleet(is_faulty=True)
    fleet.scale_readings(2, 0.5)
    history = fleet.load_history()
    start, end = (datetime.fromtimestamp(time, UTC) for time in (ONSET, END + HOUR_S))
    end = end if kind == "event" else None
    history.set_annotations([Annotation(id="", kind=kind, detectors=("d2",), start=start, end=end)])
    assert np.isfinite(read_all_means(fleet, history)[fleet.times >= ONSET, 2]).all()
    assert list_suspects(history) == []


@pytest.mark.parametrize("interval_s", [60, 300])
def test_verdicts_are_the_same_for_any_arrival_order_and_after_a_restart(interval_s):
    fleet = Fleet(is_faulty=True, interval_s=interval_s)
    fleet.scale_readings(2, 0.5)
    expected, history = fleet.load_history(), fleet.create_history()
    generator, row_count = np.random.default_rng(1), len(fleet.times)
    edges = {0, *generator.integers(row_count, size=12).tolist(), *range(row_count - 40, row_count)}
    spans = [slice(*pair) for pair in pairwise([*sorted(edges), row_count])]
    for index in generator.integers(1, len(spans), 10):
        spans[index - 1], spans[index] = spans[index], spans[index - 1]
    for span in spans:
        history.add_readings(fleet.get_block(span))
    restarted = fleet.create_history()
    restarted.import_snapshot(history.export_snapshot())
    restarted.add_readings(fleet.get_block())
    for other in (history, restarted):
        assert_array_equal(read_all_means(fleet, other), read_all_means(fleet, expected))
        for pair in zip(other.get_health(END).doubts, expected.get_health(END).doubts, strict=True):
            assert_array_equal(*pair)


def test_faults_that_a_rule_has_found_rank_before_doubts():
    fleet = Fleet(is_faulty=False)
    fleet.scale_readings(2, 0.5)
    fleet.values["flow"][fleet.times >= ONSET - HOUR_S, 6] = 300
    ranking = [(item.detector_id, item.reason) for item in list_suspects(fleet.load_history())]
    assert ranking == [("d6", "stuck"), ("d2", "improbable")]


def test_peer_medians_equal_the_quantile_for_any_order_and_any_missing_peers():
    values = np.float32(list(product((-2, -1, 1, 2, 3, np.nan), repeat=PEER_COUNT))).T
    (expected,) = compute_quantiles(values, (0.5,))
    assert_array_equal(compute_peer_medians(values[None])[0], replace_nan(expected))


def test_detector_that_returns_after_weeks_has_no_earlier_doubt():
    repair_time = END + 25 * DAY_S
    fleet = Fleet(is_faulty=True, end=repair_time + DAY_S)
    fleet.scale_readings(2, 0.5, end=END)
    fleet.scale_readings(2, np.nan, END, repair_time)
    history = fleet.load_history()
    assert np.isfinite(read_all_means(fleet, history)[fleet.times > repair_time, 2]).all()
    assert list_suspects(history, fleet.end) == []


def test_late_reading_keeps_the_verdicts_if_the_window_begins_in_a_doubt():
    fleet = Fleet(is_faulty=True, end=ONSET + HOUR_S + 14 * DAY_S)
    fleet.scale_readings(2, 0.5, end=END + 4 * HOUR_S)
    history = fleet.load_history()
    expected = read_all_means(fleet, history)
    assert np.isnan(expected[(fleet.times >= END) & (fleet.times < END + HOUR_S), 2]).all()
    history.add_readings(fleet.get_block(slice(-200, -199)))
    assert_array_equal(read_all_means(fleet, history), expected)
