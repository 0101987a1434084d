"""Which detectors, and which reference, suffice to start, mask and end a shift."""

from datetime import UTC, datetime

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitcast.history.adjustments import Estimates, adjust_forecasts
from splitcast.history.history import History
from splitcast.schema.readings import ReadingBlock
from splitcast.settings.annotations import Annotation
from tests.history.support import DAY_S, HOUR_S, MONDAY, NOON, create_parameters


class Feed:
    """Poisson counts and speeds near 100 from start to end, which a test edits and then loads."""

    def __init__(self, start, end, detector_count=16, compute_rates=None, **fields):
        self.parameters, self.end = create_parameters(history_days=28, **fields), end
        self.times = np.arange(start, end, self.parameters.interval_s)
        self.ids = [f"d{index}" for index in range(detector_count)]
        rates = 200 - 150 * np.cos(2 * np.pi * self.times / DAY_S)
        rates = compute_rates(self.times) if compute_rates else rates
        self.generator, shape = np.random.default_rng(0), (len(rates), detector_count)
        self.flow = self.generator.poisson(rates[:, None], shape).astype(np.float32)
        self.speed = self.generator.normal(100, 2, shape).astype(np.float32)

    def select_rows(self, start, end=np.inf):
        return (self.times >= start) & (self.times < end)

    def load_history(self, confirmed_ids=(), confirmed_time=NOON):
        history, start = (
            History(self.parameters, self.ids),
            datetime.fromtimestamp(confirmed_time, UTC),
        )
        history.set_annotations(
            [Annotation(id="", kind="confirmed_level", detectors=tuple(confirmed_ids), start=start)]
        )
        values = {"flow": self.flow, "speed": self.speed}
        history.add_readings(ReadingBlock(self.times, tuple(self.ids), values))
        return history

    def compute_flags(self, *confirmation):
        return self.load_history(*confirmation).get_detector_flags(self.end)

    def compute_flagged_share(self, start, step_s=HOUR_S):
        """Return the share of the detectors and origins after start with a flag for their level."""
        values, history = (
            {"flow": self.flow, "speed": self.speed},
            History(self.parameters, self.ids),
        )
        counts, previous = [], -np.inf
        for origin in range(start + step_s, self.end + 1, step_s):
            rows, previous = self.select_rows(previous, origin), origin
            block = {quantity: item[rows] for quantity, item in values.items()}
            history.add_readings(ReadingBlock(self.times[rows], tuple(self.ids), block))
            flags = history.get_detector_flags(origin)
            counts.append(len({*flags.get("undecided", ()), *flags.get("implausible", ())}))
        return np.mean(counts) / len(self.ids)

    def compute_masked_share(self, start, quantity="flow"):
        end_times = self.times[self.select_rows(start)] + self.parameters.interval_s
        return np.isnan(self.load_history().read_means(end_times, quantity)).mean()


def compute_commuter_rates(times, first_workday=MONDAY):
    hours = times % DAY_S / HOUR_S
    workday = np.interp(hours, [4, 5, 6, 7, 10, 17, 23], [30, 90, 500, 900, 500, 800, 60])
    weekend = np.interp(hours, [7, 14, 23], [40, 400, 60])
    return np.where(
        ((times - MONDAY) // DAY_S % 7 < 5) & (times >= first_workday), workday, weekend
    )


def test_drop_beside_a_silent_majority_is_undecided():
    feed = Feed(MONDAY, NOON + HOUR_S)
    feed.flow[feed.select_rows(NOON), :3] //= 3
    feed.flow[feed.select_rows(feed.end - 3 * HOUR_S), 3:] = np.nan
    assert feed.compute_flags() == {"undecided": feed.ids[:3], "stale": feed.ids[3:]}


@pytest.mark.parametrize("delay_s", [600, 1800, 3300])
def test_drop_at_the_detectors_that_report_first_is_no_shift(delay_s):
    feed = Feed(MONDAY, NOON + HOUR_S)
    feed.flow[feed.select_rows(NOON), :3] //= 3
    feed.flow[feed.select_rows(feed.end - delay_s), 3:] = np.nan
    assert feed.compute_flags().keys() <= {"stale"}


def test_recovery_of_the_detectors_that_report_first_ends_no_shift():
    feed = Feed(MONDAY, NOON + HOUR_S)
    feed.flow[feed.select_rows(NOON), 3:] //= 3
    feed.flow[feed.select_rows(NOON + 1800), 3:] = np.nan
    assert feed.compute_flags()["undecided"] == feed.ids


def test_drop_at_the_only_busy_detectors_is_no_shift():
    feed = Feed(MONDAY, NOON + HOUR_S, 40)
    feed.flow[:, 3:] = feed.generator.poisson(1.2, feed.flow[:, 3:].shape)
    feed.flow[feed.select_rows(NOON), :3] //= 3
    assert feed.compute_flags() == {}


def test_drop_is_a_shift_although_no_row_has_most_detectors():
    feed = Feed(NOON - 3 * DAY_S, NOON + 600, interval_s=60)
    feed.flow[feed.select_rows(NOON)] //= 3
    feed.flow[np.add.outer(np.arange(len(feed.times)), np.arange(16)) % 5 > 0] = np.nan
    assert feed.compute_flags()["undecided"] == feed.ids


@pytest.mark.parametrize("duration_s", [HOUR_S, 3 * DAY_S])
@pytest.mark.parametrize("confirmed_count", [1, 15])
@pytest.mark.parametrize(
    ("quantity", "factor", "flag"),
    [("flow", 0.2, "implausible"), ("flow", 0.13, "undecided"), ("speed", 1.6, "implausible")],
)
def test_confirmation_applies_only_to_its_detectors(
    quantity, factor, flag, confirmed_count, duration_s
):
    feed = Feed(MONDAY, NOON + duration_s)
    getattr(feed, quantity)[feed.select_rows(NOON)] *= factor
    history = feed.load_history(feed.ids[:confirmed_count])
    assert history.get_detector_flags(feed.end) == {flag: feed.ids[confirmed_count:]}
    end_times = np.arange(NOON + 900, feed.end, 300)
    assert not np.isnan(history.read_means(end_times, quantity)[:, :confirmed_count]).any()
    assert not history.find_unlearned_bins(end_times)[:, :confirmed_count].any()
    model = Estimates(*np.full((4, 16, 3), 7, np.float32))
    served = adjust_forecasts(history, feed.end, model, is_shared=False).estimates
    assert_array_equal(served.values[:confirmed_count], 7)


def test_rush_hour_is_not_masked_against_a_sunday():
    feed = Feed(MONDAY - DAY_S, MONDAY + 5 * DAY_S, 16, compute_commuter_rates, interval_s=3600)
    assert feed.compute_masked_share(MONDAY + DAY_S) == 0
    assert not np.isnan(feed.load_history().read_actuals(feed.times + HOUR_S)).all(axis=1).any()


def test_rush_hour_that_recurs_after_weeks_of_holidays_is_learned():
    start = MONDAY - 21 * DAY_S
    feed = Feed(start, MONDAY + 19 * DAY_S, 16, compute_commuter_rates, interval_s=3600)
    assert feed.compute_masked_share(MONDAY + 4 * DAY_S) < 0.002


def test_proven_wrong_unit_that_recurs_stays_masked():
    feed = Feed(MONDAY, NOON + 16 * DAY_S)
    is_wrong = feed.select_rows(NOON) & (feed.times % DAY_S // HOUR_S == 1)
    feed.flow[is_wrong] *= 3
    assert np.isnan(feed.load_history().read_actuals(feed.times[is_wrong] + 300)).all()


@pytest.mark.parametrize("target", ["flow", "speed"])
@pytest.mark.parametrize("first_hour", [7, 23])
def test_speeds_are_not_masked_against_a_first_jam(target, first_hour):
    feed = Feed(MONDAY + first_hour * HOUR_S, MONDAY + 4 * DAY_S, 6, target=target)
    feed.speed[:18] *= 0.3
    assert feed.compute_masked_share(MONDAY + 2 * DAY_S, "speed") == 0


@pytest.mark.parametrize(("quantity", "factor"), [("flow", 12), ("speed", 1.609)])
def test_wrong_unit_from_the_first_day_stays_masked(quantity, factor):
    feed = Feed(NOON - 4 * HOUR_S, NOON + 3 * DAY_S)
    getattr(feed, quantity)[feed.select_rows(NOON)] *= factor
    assert feed.compute_masked_share(NOON, quantity) == 1


@pytest.mark.parametrize(("first_week", "learned_week"), [(0, 1), (3, 5)])
def test_closure_on_each_weekend_is_learned(first_week, learned_week):
    feed = Feed(MONDAY, MONDAY + (learned_week + 3) * 7 * DAY_S, 8)
    weeks, weekdays = np.divmod((feed.times - MONDAY) // DAY_S, 7)
    feed.flow[(weeks >= first_week) & (weekdays >= 5), 3] = 0
    assert feed.compute_masked_share(MONDAY + learned_week * 7 * DAY_S) < 0.001


@pytest.mark.parametrize("factor", [12, 7.3, 0.2])
@pytest.mark.parametrize("remaining_count", [1, 2])
def test_wrong_unit_ends_with_fewer_detectors(remaining_count, factor):
    feed = Feed(MONDAY, NOON + 2 * HOUR_S, 3)
    feed.flow[feed.select_rows(NOON, NOON + HOUR_S)] *= factor
    feed.flow[feed.select_rows(NOON + HOUR_S), remaining_count:] = np.nan
    means = feed.load_history().read_means(feed.times[-24:] + 300)
    assert np.isnan(means[:12]).all()
    first_row = 12 if remaining_count == 2 else 15  # a majority may be 15 minutes late
    assert_array_equal(means[first_row:], feed.flow[first_row - 24 :])


def test_wrong_speeds_are_flagged_only_while_they_arrive():
    feed = Feed(MONDAY, NOON + 3 * HOUR_S)
    feed.speed[feed.select_rows(NOON)] *= 1.609
    feed.speed[feed.select_rows(NOON + HOUR_S, feed.end - 300)] = np.nan
    assert feed.compute_flags() == {"implausible": feed.ids}
    feed.speed[-1] = np.nan
    assert feed.compute_flags() == {}
    assert not feed.load_history().find_unlearned_bins(np.array([feed.end])).any()


@pytest.mark.parametrize(("detector_count", "masked_count"), [(2, 20), (1, 5)])
def test_vehicles_per_hour_are_masked_at_the_smallest_sites(detector_count, masked_count):
    feed = Feed(MONDAY, NOON + 15 * HOUR_S, detector_count, interval_s=900)
    feed.flow[-20:] *= 4
    assert feed.compute_flags() == {"implausible": feed.ids}
    assert feed.compute_masked_share(feed.times[-masked_count]) == 1


@pytest.mark.parametrize("gap_s", [2 * HOUR_S, 40 * DAY_S])
@pytest.mark.parametrize(
    ("quantity", "factor", "flag"),
    [("flow", 0.2, "implausible"), ("flow", 1 / 12, "undecided"), ("speed", 0.62, "undecided")],
)
def test_smaller_unit_after_an_outage_is_flagged(quantity, factor, flag, gap_s):
    feed = Feed(MONDAY, NOON + gap_s + HOUR_S)
    getattr(feed, quantity)[feed.select_rows(NOON)] *= factor
    feed.flow[feed.select_rows(NOON, NOON + gap_s)] = np.nan
    feed.speed[feed.select_rows(NOON, NOON + gap_s)] = np.nan
    assert feed.compute_flags()[flag] == feed.ids


@pytest.mark.parametrize(
    ("zone", "date"), [("Europe/Amsterdam", (3, 31)), ("America/Chicago", (3, 10))]
)
def test_clock_change_is_no_shift(zone, date):
    change_time = int(datetime(2024, *date, tzinfo=UTC).timestamp())
    grid = History(create_parameters(time_zone=zone), "a").grid
    feed = Feed(
        change_time - 21 * DAY_S,
        change_time + 6 * DAY_S,
        compute_rates=lambda times: compute_commuter_rates(grid.convert_to_local(times)),
        interval_s=3600,
        time_zone=zone,
    )
    rows = feed.select_rows(change_time)
    assert_allclose(feed.load_history().read_means(feed.times[rows] + HOUR_S), feed.flow[rows])


@pytest.mark.parametrize("interval_s", [300, 900])
def test_hourly_totals_that_are_divided_evenly_are_no_shift(interval_s):
    feed = Feed(MONDAY, NOON, 16, compute_commuter_rates, interval_s=interval_s)
    count = HOUR_S // interval_s
    feed.flow = feed.flow.reshape(-1, count, 16).mean(axis=1).repeat(count, axis=0)
    assert feed.compute_masked_share(MONDAY + 7 * DAY_S) < 0.002


def test_extreme_step_is_masked_on_the_first_weekend():
    feed = Feed(MONDAY, MONDAY + 5 * DAY_S + 4 * HOUR_S, 16, compute_commuter_rates)
    feed.flow[-12:] *= 30.3
    assert feed.compute_flags() == {"implausible": feed.ids}


@pytest.mark.parametrize(
    ("factor", "flag"), [(0.3, "undecided"), (3.57, "implausible"), (0, "implausible")]
)
def test_shift_applies_only_to_the_reporting_detectors_if_most_are_silent(factor, flag):
    feed = Feed(MONDAY, NOON + 300, 40)
    feed.flow[feed.select_rows(NOON - 3 * HOUR_S), 12:] = np.nan
    feed.flow[-1] = np.rint(feed.flow[-1] * factor)
    assert feed.compute_flags() == {flag: feed.ids[:12], "stale": feed.ids[12:]}


@pytest.mark.parametrize(("factor", "flag"), [(0.2, "implausible"), (0.43, "undecided")])
def test_confirmed_detectors_can_shift_again(factor, flag):
    feed = Feed(MONDAY, NOON + 9 * DAY_S)
    feed.flow[feed.select_rows(NOON)] *= 31
    feed.flow[-6:] *= factor
    assert feed.compute_flags(feed.ids[:15])[flag][:15] == feed.ids[:15]


def test_dead_detector_that_worked_once_in_between_is_no_recurring_pattern():
    start = MONDAY + 21 * DAY_S
    feed = Feed(MONDAY, start + 3 * DAY_S + 17 * HOUR_S, 8)
    is_working = feed.select_rows(start + 2 * DAY_S, start + 2 * DAY_S + 4 * HOUR_S)
    is_working |= feed.times == start + 3 * DAY_S + 6 * HOUR_S
    feed.flow[feed.select_rows(start) & ~is_working, 3] = 0
    assert feed.compute_flags()["stuck"] == ["d3"]


def test_impossible_level_that_recurs_does_not_enter_the_reference():
    feed = Feed(MONDAY, NOON + 16 * DAY_S)
    is_wrong = feed.select_rows(NOON) & ((feed.times - NOON) % (7 * DAY_S) < HOUR_S)
    feed.flow[is_wrong] *= 30.337
    means = feed.load_history().read_means(feed.times + 300)
    assert_array_equal(np.isnan(means).all(axis=1), is_wrong)


def test_shift_of_confirmed_detectors_leaves_the_others_flagged():
    feed = Feed(MONDAY, NOON + 3 * DAY_S)
    feed.flow[feed.select_rows(NOON)] //= 7
    feed.flow[-3:, :3] //= 3
    assert feed.compute_flags(feed.ids[:3]) == {"undecided": feed.ids}


def create_weekly_feed(detector_count):
    """Return a feed, and its rows of 3 hours in each of 3 weeks. It ends within the last ones."""
    feed = Feed(MONDAY, NOON + 14 * DAY_S + 14 * HOUR_S, detector_count)
    is_weekly = (feed.times - NOON - 12 * HOUR_S) % (7 * DAY_S) < 3 * HOUR_S
    return feed, feed.select_rows(NOON) & is_weekly


def test_weekly_rise_at_a_small_site_is_implausible():
    feed, is_raised = create_weekly_feed(2)
    feed.flow[is_raised] = feed.generator.poisson(260, feed.flow[is_raised].shape)
    assert feed.compute_flags() == {"implausible": feed.ids}


@pytest.mark.parametrize("detector_count", [16, 4])
def test_moderate_weekly_rise_is_learned(detector_count):
    feed, is_raised = create_weekly_feed(detector_count)
    feed.flow[is_raised] = feed.generator.poisson(260, feed.flow[is_raised].shape)
    assert feed.compute_flags() == {}


@pytest.mark.parametrize(("factor", "constant"), [(4, 0), (4.3, 0), (0, 260), (1, 160)])
@pytest.mark.parametrize("detector_count", [16, 4])
def test_weekly_fault_stays_masked(factor, constant, detector_count):
    feed, is_raised = create_weekly_feed(detector_count)
    feed.flow[is_raised] = np.rint(feed.flow[is_raised] * factor + constant)
    assert feed.compute_masked_share(feed.end - HOUR_S) == 1


@pytest.mark.parametrize(("factor", "flag"), [(2, "undecided"), (12, "implausible")])
def test_multiples_that_a_feed_always_had_prove_no_wrong_unit(factor, flag):
    feed = Feed(MONDAY, NOON + HOUR_S)
    feed.flow[-12:] = feed.generator.poisson(factor * 350, feed.flow[-12:].shape)
    feed.flow *= 3
    assert feed.compute_flags() == {flag: feed.ids}


@pytest.mark.parametrize("is_confirmed", [False, True])
def test_multiples_prove_no_wrong_unit_after_estimates_or_a_confirmation(is_confirmed):
    feed, change = Feed(MONDAY, NOON + HOUR_S), MONDAY + 7 * DAY_S
    feed.flow[-12:] = feed.generator.poisson(700, feed.flow[-12:].shape)
    feed.flow[~feed.select_rows(MONDAY if is_confirmed else change, change)] *= 3
    feed.flow[feed.select_rows(change - 12 * HOUR_S, change)] += 1
    assert feed.compute_flags(feed.ids * is_confirmed, change) == {"undecided": feed.ids}


@pytest.mark.parametrize(
    ("start", "flag"), [(MONDAY, "undecided"), (MONDAY + 7 * DAY_S, "implausible")]
)
def test_estimates_on_the_first_day_let_multiples_prove_a_wrong_unit_for_a_week(start, flag):
    feed = Feed(start, NOON + HOUR_S)
    feed.flow[-12:] = feed.generator.poisson(700, feed.flow[-12:].shape)
    feed.flow *= 3
    feed.flow[:72] += 1
    assert feed.compute_flags() == {flag: feed.ids}


def test_readings_before_the_proof_of_a_wrong_unit_are_hidden_too():
    feed = Feed(MONDAY, NOON + 2 * HOUR_S, interval_s=1800)
    feed.flow[-4:] *= 2
    assert feed.compute_flags() == {"implausible": feed.ids}
    assert feed.compute_masked_share(NOON) == 1


def create_busy_evening(drop_factor):
    """Return a feed that rises gradually to twice its usual level, with a drop in between."""
    feed = Feed(MONDAY, NOON + 2 * HOUR_S)
    feed.flow *= np.interp(feed.times, [NOON - 6 * HOUR_S, NOON - 2 * HOUR_S], [1, 2])[:, None]
    feed.flow[feed.select_rows(NOON - HOUR_S, NOON)] *= drop_factor
    feed.flow = feed.flow.round()
    return feed


def test_return_from_a_drop_to_near_the_typical_level_is_flagged():
    assert create_busy_evening(0.3).compute_flagged_share(NOON, 900) == 1


@pytest.mark.parametrize("drop_factor", [0, 0.1, 0.25])
def test_return_to_the_level_before_a_drop_is_no_shift(drop_factor):
    feed = create_busy_evening(drop_factor)
    assert feed.compute_flags() == {"undecided": feed.ids}  # twice the usual level, by the envelope
    assert feed.load_history().get_health(feed.end).get_shift_start() is None
    assert feed.compute_masked_share(NOON + 600) == 0  # the first readings may be spikes


def test_wrong_unit_at_the_end_of_a_drop_is_masked():
    feed = create_busy_evening(0.1)
    feed.flow[feed.select_rows(NOON)] *= 3.7
    assert feed.compute_masked_share(NOON) == 1


@pytest.mark.parametrize("interval_s", [300, 900])
def test_morning_rise_at_utc_midnight_is_no_shift(interval_s):
    def compute_rates(times):
        hours = (times + 6 * HOUR_S) % DAY_S / HOUR_S
        return np.exp(
            np.interp(hours, [4, 5.5, 6.1, 7, 18, 24], np.log([20, 40, 130, 300, 300, 20]))
        )

    midnight = NOON + DAY_S // 2
    for end in range(midnight - 900, midnight + 1800, interval_s):
        assert Feed(MONDAY, end, 16, compute_rates, interval_s=interval_s).compute_flags() == {}


@pytest.mark.parametrize("day_count", [20, 30])
@pytest.mark.parametrize("has_nights", [True, False])
def test_long_drop_is_not_learned(day_count, has_nights):
    end = NOON + day_count * DAY_S + 3 * HOUR_S
    for feed_end, flags in ((end, {"undecided"}), (end + 2 * DAY_S, set())):
        feed = Feed(MONDAY, feed_end, interval_s=900)
        rows = feed.select_rows(NOON, end)
        feed.flow[rows] = feed.generator.binomial(feed.flow[rows].astype(int), 0.15)
        if not has_nights:
            feed.flow[feed.times % DAY_S < 8 * HOUR_S] = np.nan
        assert feed.compute_flags().keys() == flags
    assert not feed.load_history().get_suspect_spans("d0", end + HOUR_S, feed_end)


def test_nightly_drop_across_utc_midnight_is_learned():
    feed = Feed(MONDAY, NOON + 21 * DAY_S + 11 * HOUR_S, interval_s=900)
    rows = feed.select_rows(NOON) & ((feed.times + 4 * HOUR_S) % DAY_S < 8 * HOUR_S)
    feed.flow[rows] = feed.generator.binomial(feed.flow[rows].astype(int), 0.15)
    assert feed.compute_flags() == {}


def create_long_fault(fault_end, end):
    """Return a commuter feed that is 4.3 times too high from NOON to fault_end."""
    feed = Feed(MONDAY, end, 16, compute_commuter_rates, interval_s=900)
    rows = feed.select_rows(NOON, fault_end)
    feed.flow[rows] = np.round(feed.flow[rows] * 4.3)
    return feed


def test_wrong_level_stays_flagged_after_the_reference_days():
    assert create_long_fault(np.inf, NOON + 40 * DAY_S).compute_flagged_share(NOON) == 1


def test_masked_readings_after_a_long_fault_are_flagged():
    monday = MONDAY + 42 * DAY_S
    feed = create_long_fault(monday - 40 * HOUR_S, monday + 12 * HOUR_S)
    assert feed.compute_flagged_share(monday) >= feed.compute_masked_share(monday) - 0.05


def create_jam_in_a_wrong_unit(target, jam_start, lowest_factors):
    """Return a feed in km/h for mph from NOON on, with a jam of 2 hours that grows and clears."""
    feed = Feed(MONDAY, NOON + 2 * DAY_S, target=target)
    feed.speed[feed.select_rows(NOON)] *= 1.609
    for column, factor in enumerate(lowest_factors):
        times = jam_start + 300 * column + np.array([0, 900, 7200, 9000])
        feed.speed[:, column] *= np.interp(feed.times, times, [1, factor, factor, 1])
    return feed


@pytest.mark.parametrize("target", ["speed", "flow"])
@pytest.mark.parametrize("jam_start", [NOON + 4 * HOUR_S, NOON + DAY_S])
def test_jam_ends_no_wrong_unit_of_speeds(target, jam_start):
    feed = create_jam_in_a_wrong_unit(target, jam_start, np.linspace(0.1, 0.5, 16))
    assert feed.compute_masked_share(NOON, "speed") == 1


@pytest.mark.parametrize("lag_s", [0, 1200])
def test_wrong_unit_of_speeds_that_is_corrected_in_a_jam_ends(lag_s):
    feed = create_jam_in_a_wrong_unit("speed", NOON + DAY_S, np.linspace(0.1, 0.5, 16))
    for column in range(16):
        feed.speed[feed.select_rows(NOON + DAY_S + HOUR_S + lag_s * column), column] /= 1.609
    assert feed.compute_masked_share(NOON + DAY_S + 7 * HOUR_S, "speed") == 0


@pytest.mark.parametrize("target", ["speed", "flow"])
def test_wrong_unit_stays_flagged_in_a_jam_at_the_typical_speeds_of_the_right_unit(target):
    feed = create_jam_in_a_wrong_unit(target, NOON + DAY_S, np.full(16, 0.62))
    assert feed.compute_flagged_share(NOON, 900) == 1


@pytest.mark.parametrize(("slow_hours", "masked_share"), [(2, 0), (6, 1)])
def test_end_of_a_jam_at_a_new_hourly_site_is_no_wrong_unit(slow_hours, masked_share):
    feed = Feed(NOON - 6 * HOUR_S, NOON + 2 * HOUR_S, target="speed", interval_s=HOUR_S)
    feed.speed[feed.select_rows(NOON - slow_hours * HOUR_S, NOON)] /= 1.609
    assert feed.compute_masked_share(NOON, "speed") == masked_share


def test_end_of_a_steady_jam_on_the_first_day_is_flagged_as_a_wrong_unit():
    feed = Feed(NOON - 6 * HOUR_S, NOON + HOUR_S, 2, target="speed", interval_s=900)
    feed.speed[feed.select_rows(NOON - 2 * HOUR_S, NOON)] /= 1.609
    assert feed.compute_flags()["implausible"] == feed.ids


def test_corrected_unit_of_speeds_ends_although_some_detectors_stay_slow():
    feed = Feed(MONDAY, NOON + DAY_S + 3 * HOUR_S, target="speed")
    feed.speed[feed.select_rows(NOON - HOUR_S), :6] *= 0.8
    for column in range(16):
        feed.speed[feed.select_rows(NOON, NOON + DAY_S + 300 * column), column] *= 1.609
    assert feed.compute_masked_share(NOON, "speed") > 0.9
    assert feed.compute_masked_share(feed.end - HOUR_S, "speed") == 0
    assert feed.compute_flags() == {"undecided": feed.ids}  # for a day after a long masking


@pytest.mark.parametrize(("hour", "is_shifted"), [(0, True), (12, False)])
def test_lasting_drop_ends_at_a_normal_level_only_in_busy_hours(hour, is_shifted):
    time = NOON + 3 * DAY_S + (12 + hour) * HOUR_S
    feed = Feed(MONDAY, time + 6 * HOUR_S, 16, compute_commuter_rates, interval_s=900)
    factors = np.exp(np.interp(np.abs(feed.times - time), [0, 3 * HOUR_S], [0, np.log(0.15)]))
    rows = feed.select_rows(NOON)
    feed.flow[rows] = feed.generator.binomial(feed.flow[rows].astype(int), factors[rows, None])
    assert feed.compute_flags().keys() == {"undecided"}
    assert bool(feed.load_history().get_health(feed.end).get_shift_start()) == is_shifted


def test_drop_that_deepens_on_its_first_day_is_not_accepted():
    feed = Feed(MONDAY, NOON + 2 * DAY_S)
    for start, factor in ((NOON, 0.4), (NOON + 6 * HOUR_S, 0.35)):
        rows = feed.select_rows(start)
        feed.flow[rows] = feed.generator.binomial(feed.flow[rows].astype(int), factor)
    assert feed.compute_flags() == {"undecided": feed.ids}


@pytest.mark.parametrize("is_daily", [True, False])
def test_wrong_unit_of_speeds_that_begins_in_a_jam_is_flagged_once_the_jam_clears(is_daily):
    feed = Feed(MONDAY, NOON + 6 * HOUR_S, target="speed")
    ages_s = (feed.times - NOON + DAY_S // 2) % DAY_S - DAY_S // 2
    factors = np.interp(np.abs(ages_s), [2 * HOUR_S, 4 * HOUR_S], [0.5, 1])
    rows = feed.select_rows(MONDAY if is_daily else NOON - 4 * HOUR_S)
    feed.speed[rows, :12] *= factors[rows, None]
    feed.speed[feed.select_rows(NOON)] *= 1.609
    assert feed.compute_flagged_share(NOON + 3 * HOUR_S) == 1
    assert feed.compute_flagged_share(NOON) > 0.6


def test_wrong_scale_under_4_stays_flagged_after_a_brief_drop():
    feed = Feed(MONDAY, NOON + 3 * DAY_S, interval_s=900)
    factors = np.interp(feed.times - NOON - DAY_S, [-900, 0, 6 * HOUR_S], [3.7, 1.5, 3.7])
    rows = feed.select_rows(NOON)
    feed.flow[rows] = np.round(feed.flow[rows] * factors[rows, None])
    assert feed.compute_flagged_share(NOON) == 1


def test_quiet_sunday_night_ends_no_wrong_scale():
    def compute_rates(times):
        hours = (times - MONDAY) % (7 * DAY_S) / HOUR_S
        return 300 * np.exp(np.interp(hours, [0, 8, 160, 168], np.log([0.2, 1, 1, 0.2])))

    feed = Feed(MONDAY, MONDAY + 28 * DAY_S, 16, compute_rates, interval_s=900)
    rows = feed.select_rows(MONDAY + 23 * DAY_S + 12 * HOUR_S)
    feed.flow[rows] = np.round(feed.flow[rows] * 3.7)
    assert feed.compute_flags() == {"implausible": feed.ids}
    assert feed.load_history().get_screening_report(feed.end).scale_factors
