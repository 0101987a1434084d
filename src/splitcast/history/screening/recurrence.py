"""Finds hours that were masked without proof, and recur: a weekend's closure, or a rush hour.

Masked readings are not learned, so the reference would otherwise never expect them. A fault that
lasts does not recur, because no usual hours lie between its days.
"""

import numpy as np

from splitcast.history.arrays import Booleans, Floats, Integers

RECURRING_DAYS = 3  # of one type, in a row
WEEK_AGES = (7, 14)
MIN_USUAL_HOURS = 3  # between two occurrences
LOW_RATIO, HIGH_RATIO = 0.08, 1.5  # to the typical value


def find_recurring_levels(
    means: Floats, rejected: Floats, typical: Floats, is_same_type: Booleans, ages: Integers
) -> tuple[Floats, Booleans]:
    """Return [hour, D]: the recurring level or NaN, and where zeros are to be expected.

    means and rejected are Statistics [day, hour, D], oldest first; ages [day] ends with today's 0.
    """
    is_candidate = (rejected >= 0).any(axis=0)
    levels, is_empty = np.full_like(typical, np.nan), np.zeros(typical.shape, np.bool_)
    if not is_candidate.any():
        return levels, is_empty
    seen = np.where(rejected >= 0, rejected, means)
    is_low, is_high = seen <= LOW_RATIO * typical, seen > HIGH_RATIO * np.fmax(typical, 0)
    is_usual = (means > 0) & np.isnan(rejected)
    usual_counts = is_usual.reshape(-1, typical.shape[1]).cumsum(axis=0).reshape(seen.shape)
    is_earlier = is_same_type & (ages[:, None] > 0)
    is_recent = is_earlier & (is_earlier[::-1].cumsum(axis=0)[::-1] <= RECURRING_DAYS)
    is_same_weekday = np.isin(ages, WEEK_AGES)[:, None]
    for is_selected, day_count in ((is_recent, RECURRING_DAYS), (is_same_weekday, len(WEEK_AGES))):
        is_used = is_selected[:, :, None] & (seen >= 0) & is_candidate
        previous_counts = np.maximum.accumulate(np.where(is_used, usual_counts, -MIN_USUAL_HOURS))
        is_continued = is_used[1:] & (usual_counts[1:] - previous_counts[:-1] < MIN_USUAL_HOURS)
        is_separate = ~is_continued.any(axis=0)
        # Two rises a week apart may as well be a weekly fault of the feed.
        for is_unusual in (is_low, is_high) if day_count == RECURRING_DAYS else (is_low,):
            is_recurring = is_separate & ((is_used & is_unusual).sum(axis=0) == day_count)
            np.copyto(levels, np.fmin.reduce(np.where(is_used, seen, np.nan)), where=is_recurring)
    # Nothing is due at an hour that has had no traffic on this weekday, but has had some since.
    is_used = ((ages % WEEK_AGES[0] == 0)[:, None, None]) & (seen >= 0) & is_candidate
    has_reopened = usual_counts[-1] - (usual_counts * is_used).max(axis=0) >= MIN_USUAL_HOURS
    is_empty = is_used.any(axis=0) & ~(is_used & ~is_low).any(axis=0) & has_reopened
    return levels, is_empty | (levels <= LOW_RATIO * typical)
