"""Flags a lasting change of one detector that is too small or too early for the hourly envelope.

A daily level is the logarithm of a detector's mean over a day. A holiday or a season moves those of
all detectors, so a level must also be outside its range once the site's median change is removed.
Arrays are [2, D] unless noted: the target, and speed beside another target.
"""

import numpy as np

from splitcast.history.screening.envelope import MIN_DAY_COUNT, Envelope
from splitcast.history.screening.reference import Reference
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    average_present,
    compute_quantiles,
    replace_nan,
)
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S

FACTORS: dict[Quantity, float] = {"flow": 1.1, "speed": 1.1, "occupancy": 2.0}
# Workdays; weekend days. The first of each is not learned, and a Saturday can be unlike a Sunday.
COMPLETE_RANGE_DAYS = (2, 3)
MAX_RANGE_DAYS = 11  # of a day type, after which its range is frozen
MIN_OUTSIDE_DAYS = 2  # in a row, for a flag
FLAG_END_S = 2 * DAY_S + HOUR_S  # after a flagged day's start; the next day is checked before then
MIN_HOUR_COUNT = 8  # with readings, for a daily level
MAX_SHAPE_ERROR = 0.2  # between the logarithms of the median ratio and of the ratio of the totals
MIN_HOURLY_FLOW = 30  # typical vehicles, for an hour to count


@np.errstate(invalid="ignore", divide="ignore")
def compute_daily_levels(
    means: Floats, reference: Reference, target: Quantity, rows_per_hour: int
) -> Floats:
    """Return the levels of a day's hourly means [2, hour, D]. reference is that of the day.

    The median over the hours ignores a jam or a closure. The typical values fill missing hours.
    A day whose course is unlike theirs, as after a first day that was a holiday, has no level.
    """
    typical = np.stack(np.broadcast_arrays(reference.typical, reference.free_speed))
    ratios = np.where(means > 0, means / replace_nan(typical, means), np.float32(np.nan))
    ratios[0, typical[0] * rows_per_hour <= MIN_HOURLY_FLOW * (target == "flow")] = np.nan
    (medians,) = compute_quantiles(ratios.swapaxes(0, 1), (0.5,))
    medians[(ratios > 0).sum(axis=1) < MIN_HOUR_COUNT] = np.nan
    totals = [np.where(ratios > 0, item, 0).sum(axis=1) for item in (means, typical)]
    medians[np.abs(np.log(medians * totals[1] / totals[0])) > MAX_SHAPE_ERROR] = np.nan
    levels: Floats = np.log(medians * average_present(typical.swapaxes(0, 1)))
    return levels


def check_daily_levels(
    envelope: Envelope,
    levels: Floats,
    target: Quantity,
    start_time: int,
    day_type: int,
    is_doubted: Booleans,
    has_readings: Booleans,
) -> Envelope:
    """Return envelope after the day from start_time. It learns the levels that are not in doubt."""
    ranges, day_counts = envelope.level_ranges.copy(), envelope.level_day_counts.copy()
    low, high, counts = ranges[:, day_type, 0], ranges[:, day_type, 1], day_counts[:, day_type]
    (site_changes,) = compute_quantiles((levels - (low + high) / 2).T, (0.5,))
    own_levels = levels - replace_nan(site_changes)[:, None]
    excess = np.maximum(np.minimum(levels, own_levels) - high, low - np.maximum(levels, own_levels))
    # A range of few days is too narrow. A detector that is outside must return well inside.
    margins = np.log([[FACTORS[target]], [FACTORS["speed"]]]) * (
        1 + 3 / np.maximum(counts - 1.0, 1)
    )
    was_flagged = envelope.outside_day_counts >= MIN_OUTSIDE_DAYS
    is_inside = excess <= margins / np.where(was_flagged, 2, 1)
    # An incomplete range only continues a doubt or a flag, and only if some range can end that.
    # One outside day suffices only in the first week, or a busy Friday would block every weekend.
    is_first_week = envelope.day_counts.max(axis=1) <= MIN_DAY_COUNT
    is_continued = is_doubted | was_flagged | is_first_week & (envelope.outside_day_counts > 0)
    is_continued &= np.isfinite(ranges).any(axis=(1, 2))
    has_level, complete_count = np.isfinite(levels), COMPLETE_RANGE_DAYS[day_type]
    is_outside = has_level & ~is_inside & (is_continued | (counts >= complete_count))
    outside_counts = (envelope.outside_day_counts + is_outside) * (is_outside | ~has_level)
    is_flagged = has_readings & (outside_counts >= MIN_OUTSIDE_DAYS)
    is_new = is_flagged & (envelope.deviation_ends < start_time + DAY_S)
    first_times = start_time - (outside_counts - 1) * DAY_S
    is_learned = has_level & ~(is_outside | is_doubted) & (envelope.deviation_ends <= start_time)
    is_near = (counts < MAX_RANGE_DAYS) & (excess <= margins / 2)
    is_learned &= is_near | (counts <= complete_count)
    # The first day of a type only counts, since its level rests on other typical values.
    np.fmin(low, own_levels, out=low, where=is_learned & (counts > 0))
    np.fmax(high, own_levels, out=high, where=is_learned & (counts > 0))
    counts += is_learned
    return envelope._replace(
        level_ranges=ranges,
        level_day_counts=day_counts,
        outside_day_counts=outside_counts,
        deviation_starts=np.where(is_new, first_times, envelope.deviation_starts),
        deviation_ends=np.maximum(envelope.deviation_ends, is_flagged * (start_time + FLAG_END_S)),
    )
