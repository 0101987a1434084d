"""Hourly statistics of a day, and the reference that earlier days give for the next one.

Days and hours are UTC. The screener aligns earlier days by local time, across a clock change.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from splitcast.compiler.row_loops import (
    select_values,
)
from splitcast.history.screening.causes import FIRST_SUSPECT, Cause, Causes
from splitcast.history.screening.evidence import has_unit_factor
from splitcast.history.screening.faults import find_freezes
from splitcast.history.screening.recurrence import find_recurring_levels
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    Integers,
    compute_quantiles,
    replace_nan,
    zero_missing,
)
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import HOUR_S

HOURS = 24
REFERENCE_DAYS = 21
MATURE_DAYS = 7  # before a detector has seen each weekday, its peak may be far from the highest
IMMATURE_CEILING_FACTOR = 3
MIN_CEILING_HOURS = 20
MIN_SUPPORTING_DAYS = 2  # of the same type; one may be a holiday
MIN_FREE_FLOW_HOURS = 12  # fewer may all lie in a jam
MAX_EXCESS_HOURS = 2  # nothing is learned from a day with more of them above the ceiling
MAX_SHIFT_HOURS = 18
# Of the logarithm of a site's typical count. A smaller trend is often the approach to an extreme.
MIN_HOURLY_TREND, MAX_HOURLY_TREND = 0.2, 0.7


class Tolerances(NamedTuple):
    spike_factor: float  # a smaller multiple of the preceding readings is no spike
    level_factor: float  # a larger multiple of the detector's peak needs confirmation
    shift_up: float  # a larger site-wide step is a shift
    shift_down: float
    unit_up: float  # a larger shift may be a wrong unit
    unit_down: float
    min_noise: float  # in square roots of the unit
    is_count: bool


TOLERANCES: dict[Quantity, Tolerances] = {
    "flow": Tolerances(1.5, 2.5, 1.6, 1.75, 3.0, 4.5, 0.35, True),
    "speed": Tolerances(1.5, 1.4, 1.4, 1.25, 1.4, 1.5, 0.0, False),
    "occupancy": Tolerances(12.0, 8.0, 8.0, 8.0, 8.0, 8.0, 0.0, False),
}


class Statistics(NamedTuple):
    """Each is [hour, D], and NaN for an hour without a usable reading."""

    mean: Floats
    # The root mean square change between the square roots of consecutive readings. In a rejected
    # hour without a mean, it is that of the masked ones.
    noise: Floats
    repeat_rate: Floats  # of the readings above 0
    zero_rate: Floats
    floor: Floats  # the day's lowest reading, if it repeats
    is_excessive: Floats  # 1 in each hour of a day with over MAX_EXCESS_HOURS, else 0
    speed: Floats  # the mean, if speed is present beside another target
    rejected: Floats  # the median, if most readings are masked without proof of a fault


@dataclass(frozen=True, slots=True)
class Reference:
    """Each is [hour, D] unless noted, and NaN where no earlier day has readings."""

    typical: Floats  # median of the days of the same type; for other targets than flow, high
    low: Floats
    high: Floats
    noise: Floats
    repeat_rate: Floats
    zero_rate: Floats
    peak: Floats  # [D] the highest hourly mean ever reached on two days; NaN until mature
    ceiling: Floats  # [D]
    # [D] The lowest reading, if the detector rests at it on several days. A station that adds a
    # constant for a failed lane reports it whenever the other lanes are empty, for any duration.
    floor: Floats
    was_excessive: Booleans  # [D] on one of the last three days
    free_speed: Floats  # [1, D] if speed is present beside another target
    is_supported: Booleans  # enough days show that a far higher value is no normal traffic


def summarize_day(
    values: Floats,
    causes: Causes,
    speeds: Floats,
    ceiling: Floats,
    may_be_frozen: Booleans,
    max_freeze_length: int,
) -> Floats:
    """Return the Statistics [field, hour, D] of a whole day. Arrays are [row, D].

    The rate of repeats omits freezes of up to max_freeze_length readings among those of
    may_be_frozen. A daily one would otherwise raise it until no run can be proven.
    """
    rows_per_hour = len(values) // HOURS
    ones = np.ones(rows_per_hour, np.float32)
    # A doubted level may be real. The quantiles over the days ignore one that does not recur.
    causes = causes * (causes != Cause.IMPROBABLE)
    is_working = (values >= 0) & (causes != Cause.DEAD)

    def sum_hours(terms: Floats | Booleans) -> Floats:
        totals: Floats = ones @ terms.astype(np.float32, copy=False).reshape(HOURS, len(ones), -1)
        return totals

    is_excessive = sum_hours(values > ceiling).sum(axis=0) > MAX_EXCESS_HOURS * rows_per_hour
    # A brief shift that recurs is normal, and the quantiles over the days ignore one that does not.
    is_learned = causes == Cause.SHIFTED
    is_learned &= is_learned.sum(axis=0) <= MAX_SHIFT_HOURS * rows_per_hour
    is_learned = (is_learned | (causes <= Cause.CLOSED)) & ~is_excessive
    usable = select_values(is_learned, values)
    roots = np.sqrt(usable)
    changes = np.square(roots - np.roll(roots, 1, axis=0))
    counts, pair_counts = sum_hours(usable >= 0), sum_hours(changes >= 0)
    lowest = np.fmin.reduce(usable)
    is_repeat, is_pair = changes == 0, (changes >= 0) & (usable > 0)
    has_floor = sum_hours(is_repeat & (usable == lowest)) > 0
    freezes = find_freezes(usable, is_repeat, max_freeze_length)
    is_pair[freezes] &= ~may_be_frozen[freezes]
    with np.errstate(invalid="ignore", divide="ignore"):
        noise = np.sqrt(sum_hours(zero_missing(changes)) / pair_counts)
        rejected = _summarize_rejected(values, causes * ~is_excessive)
        if (rejected > 0).any():
            roots = np.sqrt(select_values(causes >= FIRST_SUSPECT, values))
            squares = np.square(roots - np.roll(roots, 1, axis=0))
            masked_noise = np.sqrt(sum_hours(zero_missing(squares)) / sum_hours(squares >= 0))
            np.copyto(noise, masked_noise, where=(rejected > 0) & (counts == 0))
        statistics = Statistics(
            mean=sum_hours(zero_missing(usable)) / counts,
            noise=noise,
            repeat_rate=sum_hours(is_repeat & is_pair) / sum_hours(is_pair),
            zero_rate=np.where(
                counts > 0, sum_hours(is_working & (values == 0)) / sum_hours(is_working), np.nan
            ),
            floor=np.where(has_floor, lowest, np.nan),
            is_excessive=np.tile(is_excessive.astype(np.float32), (HOURS, 1)),
            speed=sum_hours(zero_missing(speeds)) / sum_hours(speeds >= 0),
            rejected=rejected,
        )
    return np.array(statistics)


def _summarize_rejected(values: Floats, causes: Causes) -> Floats:
    shape = (HOURS, len(values) // HOURS, -1)
    is_masked = ((causes >= FIRST_SUSPECT) & (causes != Cause.STUCK)).reshape(shape)
    values = values.reshape(shape)
    is_rejected = 2 * is_masked.sum(axis=1) > (values >= 0).sum(axis=1)
    medians = np.full(is_rejected.shape, np.nan, np.float32)
    for hour in np.flatnonzero(is_rejected.any(axis=1)):
        masked = np.where(is_masked[hour] & is_rejected[hour], values[hour], np.float32(np.nan))
        if not has_unit_factor(masked, HOUR_S // shape[1]):
            (medians[hour],) = compute_quantiles(masked, (0.5,))
    return medians


def build_reference(
    summaries: Floats,
    is_same_type: Booleans,
    ages: Integers,
    previous: Reference | None,
    is_reset: Booleans,
    nearby: Integers,
    tolerances: Tolerances,
    rows_per_hour: int,
) -> Reference:
    """Return the reference for a day.

    summaries [day, field, hour, D] are those of earlier days. is_same_type [day, hour] compares
    their day type (weekend or workday) with this day's, and ages [day] counts the days since each.
    Where they have no reading, previous is carried over, except for the detectors in is_reset [D].
    """
    days = Statistics(*summaries.swapaxes(0, 1))  # each [day, hour, D]
    low, median, high = compute_quantiles(days.mean, (0.25, 0.5, 0.9))
    (typical,) = compute_quantiles(np.where(is_same_type[:, :, None], days.mean, np.nan), (0.5,))
    (noise,) = compute_quantiles(select_values(days.mean >= 0, days.noise), (0.75,))
    (zero_rate,) = compute_quantiles(days.zero_rate, (0.75,))
    day_counts = combine_adjacent_hours(np.add, (days.repeat_rate >= 0).sum(0, dtype=np.float32))
    repeats = combine_adjacent_hours(np.add, zero_missing(days.repeat_rate).sum(axis=0))
    repeat_rate = (repeats * rows_per_hour + 1) / (day_counts * rows_per_hour + 2)

    daily_peaks = np.sort(np.fmax(np.fmax.reduce(days.mean, axis=1), 0), axis=0)
    is_mature = (daily_peaks > 0).sum(axis=0) >= MATURE_DAYS
    same_type_counts = (is_same_type[:, :, None] & (days.mean >= 0)).sum(axis=0)
    is_supported = same_type_counts >= MIN_SUPPORTING_DAYS
    is_speed = tolerances is TOLERANCES["speed"]
    if is_speed:
        is_supported[:] = (days.mean > 0).sum(axis=(0, 1)) >= MIN_FREE_FLOW_HOURS
    if not tolerances.is_count:
        typical = high.copy()  # a jam that is typical of an hour may be absent
    recurring, is_empty = find_recurring_levels(
        days.mean,
        days.rejected,
        days.noise,
        replace_nan(typical, median),
        is_same_type,
        ages,
        nearby,
    )
    zero_rate[is_empty] = 1
    if previous is not None:
        recurring[recurring > previous.ceiling] = np.nan
    if not is_speed:
        typical, high = replace_nan(recurring.copy(), typical), np.fmax(high, recurring)
        rises = np.sqrt(recurring) - np.sqrt(np.roll(typical, 1, axis=0))
        np.fmax(noise, rises / rows_per_hour, out=noise, where=noise >= 0)
    hourly = {
        "typical": typical,
        "low": combine_adjacent_hours(np.fmin, low),
        "high": combine_adjacent_hours(np.fmax, high),
        "noise": combine_adjacent_hours(np.fmax, noise),
        "repeat_rate": np.where(day_counts > 0, repeat_rate, np.nan),
        "zero_rate": combine_adjacent_hours(np.fmax, zero_rate),
    }
    peak = np.where(is_mature, daily_peaks[-2:][0], np.nan)
    free_speed = compute_quantiles(days.speed.reshape(-1, 1, len(peak)), (0.75,))[0]
    free_speed[:, (days.speed > 0).sum(axis=(0, 1)) < MIN_FREE_FLOW_HOURS] = np.nan
    if previous is not None:
        np.copyto(free_speed, previous.free_speed, where=np.isnan(free_speed) & ~is_reset)
        for name, values in hourly.items():
            np.copyto(values, getattr(previous, name), where=np.isnan(values) & ~is_reset)
        peak = np.where(is_reset, peak, np.fmax(peak, previous.peak))
    has_ceiling = (days.mean > 0).sum(axis=(0, 1)) >= MIN_CEILING_HOURS
    early_peak = np.maximum(IMMATURE_CEILING_FACTOR * daily_peaks[-1], daily_peaks[-1].mean())
    early_peak[~has_ceiling] = np.nan
    # A weekend says even less about a workday.
    has_day_type = 2 * (same_type_counts > 0).sum(axis=0) > (median >= 0).sum(axis=0)
    early_peak[~has_day_type] *= IMMATURE_CEILING_FACTOR
    min_noise = np.fmax(0.02 * np.sqrt(daily_peaks[-1]), tolerances.min_noise)
    hourly["noise"] = np.maximum(hourly["noise"], min_noise)
    level = tolerances.level_factor * replace_nan(peak.copy(), early_peak)
    (usual_noise,) = compute_quantiles(hourly["noise"], (0.5,))
    ceiling = np.square(np.sqrt(level) + 3 * usual_noise)
    floors = np.fmin.reduce(days.floor, axis=1)
    frequencies = (floors == floors[:, None]).sum(axis=0, dtype=np.uint8)
    floor = floors[frequencies.argmax(axis=0), np.arange(len(peak))]
    floor[frequencies.max(axis=0) < 2] = np.nan
    was_excessive = (days.is_excessive[-4:, 0] > 0).sum(axis=0) > 0
    return Reference(
        **hourly,
        peak=peak,
        ceiling=ceiling,
        floor=floor,
        was_excessive=was_excessive,
        free_speed=free_speed,
        is_supported=is_supported | (peak >= 0),
    )


def interpolate_typical(reference: Reference, hours: Floats, is_count: bool) -> Floats:
    """Return [len(hours), D]: the typical value at fractional hours of the day."""
    # Not across midnight: the other end of this day may be of another day type than its neighbor.
    positions = np.minimum(np.maximum(hours - 0.5, 0), HOURS - 1)
    earlier = positions.astype(np.int64)
    before, after = reference.typical[earlier], reference.typical[(earlier + 1) % HOURS]
    values: Floats = before + (positions - earlier).astype(np.float32)[:, None] * (after - before)
    if np.isnan(reference.typical).any():
        replace_nan(values, reference.typical[hours.astype(np.int64)])
    distances = np.abs(hours - 0.5 - positions).astype(np.float32)
    if is_count and len(indices := np.flatnonzero(distances)):
        # Midnight (UTC) may lie in the morning's rise, so the outer half hours continue a trend.
        inner = reference.typical[earlier[indices].clip(1, HOURS - 2)]
        is_known = (before[indices] >= 0) & (inner >= 0)
        totals = [item.sum(axis=1, where=is_known) + 1e-6 for item in (before[indices], inner)]
        trends = np.log(totals[0] / totals[1]).clip(-MAX_HOURLY_TREND, MAX_HOURLY_TREND)
        trends *= np.abs(trends) > MIN_HOURLY_TREND
        values[indices] *= np.exp(trends * distances[indices])[:, None]
    return values


def combine_adjacent_hours(function: np.ufunc, values: Floats) -> Floats:
    combined: Floats = function(np.roll(values, 1, axis=0), np.roll(values, -1, axis=0))
    function(combined, values, out=combined)
    return combined
