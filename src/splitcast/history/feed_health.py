"""What screening concludes at an origin: each detector's flags, and the ongoing disruptions."""

import math
from collections.abc import Sequence
from functools import cached_property, partial
from typing import NamedTuple

import numpy as np

from splitcast.history.periods import compute_closed_shares, find_period_starts, mark_periods
from splitcast.history.reports import ScreeningReport, build_report
from splitcast.history.ring import NO_ROW
from splitcast.history.screened_readings import ScreenedReadings
from splitcast.history.screening.causes import CAUSE_NAMES, Cause, Causes
from splitcast.history.screening.closures import UNDECIDED_ZEROS_S
from splitcast.history.screening.evidence import is_multiplied
from splitcast.history.screening.faults import MIN_STUCK_COUNT
from splitcast.history.screening.occupancy import find_undecided_columns
from splitcast.history.screening.rules import (
    MIN_DIVIDED_REPEAT_RATE,
    STOPPED_EVIDENCE,
    UNKNOWN_NOISE,
    UNUSUAL_ZERO_EVIDENCE,
)
from splitcast.history.screening.shifts import MAX_GAP_S, Shift
from splitcast.history.screening.speeds import count_stuck_rows, find_steady_queues
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S

STALE_AFTER_S = 900
WARM_UP_DAYS = 1.5
MIN_CONSTANT_ROWS = 16
MIN_ZERO_DAYS = 1  # of nothing but zeros, for a detector to count as dead without a reference
MIN_SHIFT_DURATION_S = 1800  # for which a majority that is now silent must have shown a shift
MIN_TRAFFIC_SHARE = 1 / 3  # of a detector's low reference at the shift's level, to show it
# A masked reading can make a closure doubtful, but does not end its run of zeros.
IS_STOP_CAUSE = np.isin(list(CAUSE_NAMES), (Cause.DEAD, Cause.CLOSED, Cause.EXCESS, Cause.STUCK))


class Disruption(NamedTuple):
    """An ongoing shift of the site, or declared events, or both."""

    first_rows: Integers  # [D]
    is_site_wide: bool
    is_shifted: Booleans  # [D] in the shift of the site, and not confirmed
    is_declared: Booleans  # [D]
    may_be_wrong: Booleans  # [D, 1] a wrong unit would look the same, unless the neighbors share it
    may_have_ended: Booleans  # [D, 3] the horizon is after the declared end


class FeedHealth:
    """Each detector's flags, and the ongoing disruptions, at one origin of forecasts."""

    def __init__(self, readings: ScreenedReadings, origin: int) -> None:
        self.origin, self._readings = origin, readings
        interval_s, screener = readings.grid.interval_s, readings.screener
        self._stop_row = origin // interval_s
        hour_rows = max(2, HOUR_S // interval_s)
        screened_stop_row = screener.stop_row
        # From the newest row backward.
        run_rows = range(self._stop_row - max(MIN_CONSTANT_ROWS, hour_rows), self._stop_row)
        run = readings.targets.read_rows(run_rows)[::-1]
        values, causes = run[:hour_rows], screener.causes.read_rows(run_rows[-hour_rows:])[::-1]
        is_present = values >= 0
        is_present[: max(self._stop_row - screened_stop_row, 0)] = False
        newest = _find_newest_causes(causes, is_present)
        is_closed = is_present.any(axis=0) & (screener.state.closed_rows < self._stop_row)
        if screener.periods and is_closed.any():  # a declaration also says when the road reopens
            origin_row = np.array(self._stop_row)
            is_closed &= ~mark_periods(screener.periods, "closure", origin_row, len(is_closed))
        # A constant that is usual for its detector is not masked, but still deserves a look.
        is_constant = (run[0] > 0) & (run == run[0]).all(axis=0)
        if is_constant.any() and (reference := screener.state.reference):
            # One evenly divided hourly total is no constant, so such a feed needs one more row.
            repeat_rates = reference.repeat_rate[(origin - interval_s) % DAY_S // HOUR_S]
            [previous] = readings.targets.read_rows(range(run_rows.start - 1, run_rows.start))
            is_constant &= (previous == run[0]) | ~(repeat_rates > MIN_DIVIDED_REPEAT_RATE)
        self.observed_days = observed_days = readings.get_observed_days()
        is_stopped = IS_STOP_CAUSE[newest] & (screener.state.zero_evidence >= STOPPED_EVIDENCE)
        is_stopped &= screener.state.closed_rows == NO_ROW
        # [D] No reference shows the traffic of a detector that was dead from its first reading.
        self._has_only_zeros: Booleans = (readings.get_mean_values() == 0) & ~is_closed
        if self._has_only_zeros.any():
            self._has_only_zeros &= readings.find_level_starts() == 0
            self._has_only_zeros &= (observed_days >= MIN_ZERO_DAYS) | (readings.target == "speed")
        is_dead = self._has_only_zeros & is_present.any(axis=0) & (observed_days >= MIN_ZERO_DAYS)
        is_dead |= newest == Cause.DEAD
        faults = screener.state.faults
        stop_ages_s = origin - screener.state.stop_times
        self.may_be_closed: Booleans = is_stopped & (stop_ages_s < UNDECIDED_ZEROS_S)
        # [D] Zeros that may be a failure or a closure, such as the first speeds of 0.
        self.may_be_dead: Booleans = (newest == Cause.PLANNED) & (readings.target == "speed")
        if self.may_be_dead.any():
            min_evidence = STOPPED_EVIDENCE if "flow" in readings.means else UNUSUAL_ZERO_EVIDENCE
            self.may_be_dead &= screener.state.zero_evidence >= min_evidence
            self.may_be_dead &= (screener.state.last_values == 0) & ~is_closed
            last_row = np.array(min(self._stop_row, screened_stop_row) - 1)
            self.may_be_dead &= ~mark_periods(screener.periods, "closure", last_row, len(is_closed))
            self.may_be_closed |= self.may_be_dead
        if readings.target == "flow" and (reference := screener.state.reference):
            # No reference can prove or refute zeros at this hour.
            is_unknown = np.isnan(reference.typical[(origin - interval_s) % DAY_S // HOUR_S])
            if is_unknown.any():
                is_unknown &= (newest == Cause.NONE) & (screener.state.last_values == 0)
                is_unknown &= (faults.run_lengths > 1) & is_present.any(axis=0)
                self.may_be_dead |= is_unknown & (readings.get_mean_values() >= MIN_STUCK_COUNT)
                self.may_be_closed |= self.may_be_dead
        # [D] An occupancy is followed, although a fault would send the same.
        self.may_be_too_high = np.zeros_like(is_dead)
        if readings.target == "occupancy" and (reference := screener.state.reference):
            hours = np.array(run_rows[::-1][:hour_rows]) * interval_s % DAY_S // HOUR_S
            is_followed = is_present & (causes == Cause.NONE) & (newest == Cause.NONE)
            followed = np.where(is_followed, values, np.float32(np.nan))
            full_value = screener.get_full_occupancy(reference)
            self.may_be_too_high = find_undecided_columns(followed, hours, reference, full_value)
        self._flags: dict[str, Booleans] = {
            "stale": is_present[: max(2, STALE_AFTER_S // interval_s)].sum(axis=0) == 0,
            "stuck": (newest == Cause.STUCK) | is_dead | is_constant,
            "implausible": (newest == Cause.EXCESS) | (newest == Cause.WRONG_SCALE),
            "undecided": self.may_be_closed | self.may_be_too_high,
            "closed": is_closed,
            "warming_up": observed_days < min(WARM_UP_DAYS, readings.window_days / 2),
            "no_readings": (observed_days == 0)
            | self._has_only_zeros
            | (faults.is_faulty & ~faults.has_varied),
        }
        # A refuted closure is only `stuck`, but its interval still includes a closed road.
        self.may_be_closed |= is_stopped & (faults.closed_times == screener.state.stop_times)
        if screener.speed_causes.read_rows(run_rows[-hour_rows:]).any():
            speed_causes, has_speed = readings.read_speed_causes(run_rows[-hour_rows:])
            newest_speed = _find_newest_causes(speed_causes[::-1], has_speed[::-1])
            self._flags["stuck"] |= newest_speed == Cause.STUCK
            self._flags["implausible"] |= newest_speed == Cause.EXCESS
        self.envelope = screener.state.envelope
        # [2, D] The target, and speed beside it, have left the envelope within a day.
        self.is_deviating: Booleans = origin < self.envelope.deviation_ends
        self._flags["undecided"] |= self._find_steady_queues()
        # [D] The hour before the origin has readings of a disruption, which the model does not see.
        self.is_recovering: Booleans | None = None
        if causes.any():
            is_unlearned = (causes == Cause.PLANNED) | (causes == Cause.SHIFTED)
            self.is_recovering = is_unlearned.any(axis=0) & (newest == Cause.NONE)
        self.readings_end = min(self._stop_row, screened_stop_row) * interval_s
        self.disruptions: dict[Quantity, Disruption] = {}
        # [D, 1 or 3] The share of each label for which the road is open, and NaN for a detector
        # without a usable reading. None if all are 1.
        self.open_shares: Floats | None = None
        self._is_unexplained: Booleans | None = None  # [D] in a shift without evidence of traffic
        self._flag_lists: dict[bool, dict[str, list[str]]] = {}
        shifts = self._readings.get_shifts() if is_present.any() else {}
        if screener.periods or shifts:
            self._add_disruptions(shifts, self._stop_row + np.arange(hour_rows))
            self._flags["undeclared"] = is_closed & self._flags["planned"]
        self._flags["undecided"] |= self.is_deviating.any(axis=0) & ~self._flags["implausible"]
        self.doubts = screener.state.doubts
        # [D] The reliability network doubts the newest readings, to which no other rule applies.
        self.is_doubted = np.zeros_like(is_closed)
        if self.doubts is not None:
            self.is_doubted = is_present.any(axis=0) & (newest == Cause.NONE)
            self.is_doubted &= self.doubts.probabilities > 0
            self.is_doubted &= ~(self._flags["stuck"] | self._flags["implausible"])
            self.is_doubted |= newest == Cause.IMPROBABLE
            self._flags["undecided"] |= self.is_doubted
        self.is_closed: Booleans = is_closed  # [D] by the readings, and without a declaration
        # [D, 1 or 3] The road is closed for any part of the label, even if it has no readings.
        self.is_label_closed: Booleans = is_closed[:, None]
        if self.open_shares is not None:
            self.is_label_closed = self.is_label_closed | (self.open_shares < 1)
        is_restricted = is_closed | self.may_be_closed | self._flags["no_readings"]
        if is_restricted.any() or self.open_shares is not None:
            shares = np.where(self._flags["no_readings"], np.float32(np.nan), ~is_closed)[:, None]
            declared = 1 if self.open_shares is None else self.open_shares
            self.open_shares = np.where(declared == 0, 0, shares * declared)

    @cached_property
    def outage_mask(self) -> Booleans | None:
        """[D]: the stale detectors that have forecasts, if they are the majority of those."""
        has_forecast = ~self._flags["no_readings"]
        is_stale = self._flags["stale"] & has_forecast
        return is_stale if 2 * is_stale.sum() > has_forecast.sum() else None

    def find_multiplied_columns(self) -> Booleans | None:
        """Return [D]: the detectors of a followed shift of flow that is arithmetic, if any."""
        readings, disruption = self._readings, self.disruptions.get("flow")
        if disruption is None or not disruption.is_site_wide:
            return None
        shift, is_shifted = readings.get_shifts()["flow"], disruption.is_shifted
        rows = range(shift.first_row, self.readings_end // readings.grid.interval_s)
        is_counted = is_shifted & ~readings.screener.state.faults.is_faulty
        if shift.is_explained or not rows:
            return None
        gap_rows = MAX_GAP_S // readings.grid.interval_s
        is_proven = is_multiplied(readings.targets, rows, shift.get_offset(), is_counted, gap_rows)
        return is_shifted if is_proven else None

    @property
    def needs_neighbors(self) -> bool:
        """Whether only the neighbors can tell if the site's shift is traffic."""
        return self._is_unexplained is not None

    def get_shift_start(self) -> int | None:
        """Return the Unix time at which the site's ongoing shift began, or None."""
        return min(self.list_shift_starts(), default=None)

    def list_shift_starts(self) -> list[int]:
        """Return the Unix times at which the ongoing shifts of the target and of speed began."""
        interval_s = self._readings.grid.interval_s
        return [shift.first_row * interval_s for shift in self._readings.get_shifts().values()]

    def list_flags(self, detector_ids: Sequence[str], is_shared: bool) -> dict[str, list[str]]:
        """Return the ids under each flag. is_shared: the neighbors' traffic has shifted too."""
        if is_shared not in self._flag_lists:
            masks = dict(self._flags)
            if self._is_unexplained is not None:
                flag = "disrupted" if is_shared else "undecided"
                masks[flag] = masks[flag] | self._is_unexplained
            self._flag_lists[is_shared] = {
                flag: [detector_ids[index] for index in indices]
                for flag, mask in masks.items()
                if (indices := mask.nonzero()[0].tolist())
            }
        return self._flag_lists[is_shared]

    @cached_property
    def noise(self) -> Floats:
        """[D]: the usual change between the square roots of consecutive readings of the target."""
        reference = self._readings.screener.state.reference
        assert reference is not None
        noise = reference.noise[self.origin % DAY_S // HOUR_S]
        return np.where(noise >= 0, noise, np.float32(UNKNOWN_NOISE))

    def get_deviation_starts(self) -> Integers:
        """Return [D]: the Unix time at which a detector left its envelope, or NO_ROW."""
        return np.asarray(
            self.envelope.deviation_starts.min(axis=0, where=self.is_deviating, initial=NO_ROW)
        )

    def find_failed_columns(self) -> Booleans:
        """Return [D]: the detectors that are faulty by their own readings, or count nothing."""
        state = self._readings.screener.state
        is_stopped = state.zero_evidence >= STOPPED_EVIDENCE
        return state.faults.is_faulty | is_stopped | self._has_only_zeros

    def get_doubt_start(self, column: int) -> int | None:
        """Return the Unix time since which the detector's readings are doubted, if they are."""
        if self.doubts is None or not (self.is_doubted[column] and self.doubts.evidence[column]):
            return None
        return int(self.doubts.start_times[column])

    def _find_steady_queues(self) -> Booleans:
        """Return [D]: the speeds beside another target that would be stuck, but for a queue."""
        readings, reference = self._readings, self._readings.screener.state.reference
        if reference is None or readings.target == "speed" or "speed" not in readings.means:
            return np.zeros_like(self.may_be_closed)
        interval_s = readings.grid.interval_s
        rows = range(self._stop_row - 2 * count_stuck_rows(interval_s) - 1, self._stop_row)
        speeds = readings.read_outside_closures("speed", rows)
        is_steady = find_steady_queues(speeds[::-1], reference.free_speed[0], interval_s)
        return is_steady & ~self._flags["stuck"]

    def _add_disruptions(self, shifts: dict[Quantity, Shift], next_rows: Integers) -> None:
        readings, flags, width = self._readings, self._flags, len(self.may_be_closed)
        periods, grid = readings.screener.periods, readings.grid
        label_rows = self._stop_row + grid.label_rows
        is_closure = mark_periods(periods, "closure", next_rows, width)
        is_planned = is_closure | mark_periods(periods, "event", next_rows, width)
        flags["planned"] = is_planned.sum(axis=0) > 0
        if is_closure.any():
            compute_shares = partial(compute_closed_shares, periods, width=width)
            self.open_shares = 1 - compute_shares(self.origin + grid.label_ends_s, grid.bin_s)
            # The current interval is closed at its end, or for most of its duration.
            ends = np.array([self.origin + grid.interval_s])
            shares = np.maximum(compute_shares(ends, 1), compute_shares(ends, grid.interval_s))
            flags["closed"] = flags["closed"] | (shares[:, 0] >= 0.5)
        latest_row = self.readings_end // grid.interval_s - 1
        event_rows = find_period_starts(periods, "event", latest_row, width)
        is_declared = (event_rows <= latest_row) & ~flags["stale"]
        has_ended = ~mark_periods(periods, "event", label_rows[0], width).T & is_declared[:, None]
        flags["disrupted"] = np.zeros(width, np.bool_)
        is_followed = readings.find_followed_columns()
        for quantity in {readings.target, "speed"} & readings.means.keys():
            shift = shifts.get(quantity)
            is_shifted = shift.mark_columns(width) if shift else np.zeros(width, np.bool_)
            if shift:
                is_shifted &= ~self._find_excluded_columns(quantity, shift, len(next_rows))
            if shift and not shift.is_wrong:
                may_be_wrong = ~is_declared[:, None] & (shift.is_unit_sized > shift.is_explained)
                first_rows = np.where(is_shifted, shift.first_row, event_rows)
                self.disruptions[quantity] = Disruption(
                    first_rows, True, is_shifted, is_declared, may_be_wrong, has_ended
                )
                flags["disrupted"] |= (is_declared | shift.is_explained) & is_shifted
                is_followed |= is_shifted
                continue
            if quantity != readings.target:
                flags["implausible"] = flags["implausible"] | is_shifted
            if (is_event := is_declared & ~is_shifted).any():
                self.disruptions[quantity] = Disruption(
                    event_rows, False, is_shifted, is_event, np.zeros_like(has_ended), has_ended
                )
        if is_followed.any():
            self._is_unexplained = is_followed & ~flags["disrupted"]

    def _find_excluded_columns(self, quantity: Quantity, shift: Shift, hour_rows: int) -> Booleans:
        """Return [D]: the silent detectors that have not shown shift, if they are half of the site.

        Showing it takes traffic in STALE_AFTER_S periods that add up to over MIN_SHIFT_DURATION_S.
        """
        read_values = partial(self._readings.read_outside_closures, quantity)
        recent = read_values(range(self._stop_row - hour_rows, self._stop_row))
        is_excluded = np.asarray(~(recent >= 0).any(axis=0))
        if 2 * is_excluded.sum() >= len(is_excluded):
            interval_s = self._readings.grid.interval_s
            period_rows = math.ceil(STALE_AFTER_S / interval_s)
            first_row = max(shift.first_row, self._stop_row - self._readings.window_rows)
            span = range(min(first_row, self._stop_row - 1), self._stop_row)
            values, state = read_values(span), self._readings.screener.state
            if state.reference and quantity == self._readings.target:
                # A closed road still counts a few vehicles.
                share = math.exp(min(state.level.recent_level, 0))
                limits = MIN_TRAFFIC_SHARE * share * state.reference.low
                hours = np.arange(span.start, span.stop) * interval_s % DAY_S // HOUR_S
                values[values < limits[hours]] = 0
            has_traffic = values > 0
            period_starts = np.arange(0, len(has_traffic), period_rows)
            period_counts = np.logical_or.reduceat(has_traffic, period_starts).sum(axis=0)
            is_excluded &= (period_counts - 1) * period_rows * interval_s < MIN_SHIFT_DURATION_S
        return np.asarray(is_excluded & (2 * is_excluded.sum() >= len(is_excluded)))

    @cached_property
    def report(self) -> ScreeningReport:
        return build_report(self._readings, self.origin)


def _find_newest_causes(causes: Causes, is_present: Booleans) -> Causes:
    """[row, D] from the newest row backward -> [D]"""
    if not causes.any():
        return np.zeros(causes.shape[1], np.uint8)
    # A lone spike is counted, but does not change what is known about its detector.
    is_known = is_present & (causes != Cause.SPIKE)
    is_excess = causes == Cause.EXCESS
    is_known[:-1] &= ~is_excess[:-1] | is_excess[1:] | ~is_present[1:]
    newest: Causes = causes[is_known.argmax(axis=0), np.arange(causes.shape[1])]
    newest *= is_known.any(axis=0)
    return newest
