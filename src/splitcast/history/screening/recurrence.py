"""Finds hours that were masked without proof, and recur: a weekend's closure, or a rush hour.

Masked readings are not learned, so the reference would otherwise never expect them. A fault that
lasts does not recur, because no usual hours lie between its days. Zeros that recur on several days
of a week, while a nearby detector counts, are the dropouts of a failing detector.
"""

import numpy as np

from splitcast.compiler.row_loops import (
    accumulate_rows,
    select_values,
    sum_runs,
)
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    Integers,
    average_present,
)

RECURRING_DAYS = 3  # of one type, in a row
WEEK_AGES = (7, 14)
MAX_ZERO_DAYS = 2  # of a week, beside a counting detector: a weekend
MIN_USUAL_HOURS = 3  # between two occurrences
LOW_RATIO, HIGH_RATIO = 0.08, 1.5  # to the typical value
MIN_NOISE_SAMPLES = 16  # whole hours of detectors on one day
MAX_NOISE_EXPONENT = 0.17  # of the rise's factor


def find_recurring_levels(
    means: Floats,
    rejected: Floats,
    noise: Floats,
    typical: Floats,
    is_same_type: Booleans,
    ages: Integers,
    nearby: Integers,
) -> tuple[Floats, Booleans]:
    """Return [hour, D]: the recurring level or NaN, and where zeros are to be expected.

    The first three are Statistics [day, hour, D], oldest first; ages [day] ends with today's 0.
    """
    is_candidate = (rejected >= 0).any(axis=0)
    levels, is_empty = np.full_like(typical, np.nan), np.zeros(typical.shape, np.bool_)
    if not is_candidate.any():
        return levels, is_empty
    seen = select_values(rejected >= 0, rejected, means)
    is_low, is_high = seen <= LOW_RATIO * typical, seen > HIGH_RATIO * np.fmax(typical, 0)
    is_last_week = ages < WEEK_AGES[0]
    is_counting = np.pad(means[is_last_week] > LOW_RATIO * typical, ((0, 0), (0, 0), (0, 1)))
    is_dropout = (is_low & (rejected >= 0))[is_last_week] & is_counting[:, :, nearby].any(axis=3)
    is_low &= is_dropout.sum(axis=0) < MAX_ZERO_DAYS  # without today
    is_traffic = _find_added_traffic(means, rejected, noise, typical, ages)[:, None, None]
    is_traffic = is_traffic | np.isnan(rejected)
    is_usual = (means > 0) & np.isnan(rejected)
    usual_counts = sum_runs(is_usual.reshape(-1, typical.shape[1]), np.False_).reshape(seen.shape)
    is_earlier = is_same_type & (ages[:, None] > 0)
    is_recent = is_earlier & (is_earlier[::-1].cumsum(axis=0)[::-1] <= RECURRING_DAYS)
    is_same_weekday = np.isin(ages, WEEK_AGES)[:, None]
    for is_selected, day_count in ((is_recent, RECURRING_DAYS), (is_same_weekday, len(WEEK_AGES))):
        is_used = is_selected[:, :, None] & (seen >= 0) & is_candidate
        used_counts = (usual_counts + MIN_USUAL_HOURS) * is_used - MIN_USUAL_HOURS
        previous_counts = accumulate_rows(np.maximum, used_counts)
        is_continued = is_used[1:] & (usual_counts[1:] - previous_counts[:-1] < MIN_USUAL_HOURS)
        is_separate = ~is_continued.any(axis=0)
        # Two rises a week apart may as well be a weekly fault of the feed.
        is_rise = is_high if day_count == RECURRING_DAYS else is_high & is_traffic
        for is_unusual in (is_low, is_rise):
            is_recurring = is_separate & ((is_used & is_unusual).sum(axis=0) == day_count)
            np.copyto(levels, np.fmin.reduce(select_values(is_used, seen)), where=is_recurring)
    # Nothing is due at an hour that has had no traffic on this weekday, but has had some since.
    is_used = ((ages % WEEK_AGES[0] == 0)[:, None, None]) & (seen >= 0) & is_candidate
    has_reopened = usual_counts[-1] - (usual_counts * is_used).max(axis=0) >= MIN_USUAL_HOURS
    is_empty = is_used.any(axis=0) & ~(is_used & ~is_low).any(axis=0) & has_reopened
    return levels, is_empty | (levels <= LOW_RATIO * typical)


def _find_added_traffic(
    means: Floats, rejected: Floats, noise: Floats, typical: Floats, ages: Integers
) -> Booleans:
    """Return [day]: the noise of its rejected rises is that of more vehicles.

    More vehicles leave the noise of square roots unchanged. A factor multiplies it by its own root,
    and an offset divides it by that root. Only WEEK_AGES are tested, pooled if they are short.
    """
    usual = np.sqrt(average_present(select_values(means >= 0, np.square(noise))))
    is_sample = (rejected > HIGH_RATIO * typical) & (typical > 0) & (usual > 0) & (noise >= 0)
    is_traffic = np.zeros(len(rejected), np.bool_)
    days = np.flatnonzero(np.isin(ages, WEEK_AGES))
    counts = is_sample[days].sum(axis=(1, 2))
    is_pooled = counts.max(initial=0) < MIN_NOISE_SAMPLES
    for group in [days] if is_pooled else days[:, None]:
        indices, hours, columns = np.nonzero(is_sample[group])
        if len(indices) >= MIN_NOISE_SAMPLES:
            samples = group[indices], hours, columns
            ratio = np.sqrt(np.square(noise[samples] / usual[hours, columns]).mean())
            factor = np.median(rejected[samples] / typical[hours, columns])
            is_traffic[group] = factor**-MAX_NOISE_EXPONENT < ratio < factor**MAX_NOISE_EXPONENT
    return is_traffic
