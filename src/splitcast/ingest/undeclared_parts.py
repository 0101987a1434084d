"""Recognizes a feed that posts parts of an interval without stating their period.

One such row cannot be told from a whole reading or a misaligned one, so a site keeps the rows of
its latest requests. Once they prove a period, the earlier ones are stored again as parts.
"""

from dataclasses import dataclass, field

import numpy as np

from splitcast.ingest.periods import TIMESTAMP_BITS
from splitcast.ingest.samples import Samples, create_samples

MIN_EVEN_GAP_COUNT = 3  # a stray row between two whole readings makes only 2
RECENT_INTERVAL_COUNT = 3
MAX_RECENT_SAMPLE_COUNT = 1 << 16


@dataclass(frozen=True)
class RecentSamples:
    """Rows as they were parsed. period_s is 0 unless a row was stored as a part."""

    layout: object = None  # rows of two layouts are not comparable
    samples: Samples = field(default_factory=lambda: create_samples(np.empty(0, np.int32)))


def assign_part_periods(
    samples: Samples, recent: RecentSamples, layout: object, interval_s: int
) -> tuple[Samples, RecentSamples]:
    """Set period_s of the `samples` that are parts, none of which states a period.

    Returns the earlier rows that have turned out to be parts, and the rows to keep.
    """
    earlier = recent.samples if recent.layout == layout else samples[:0]
    earlier = earlier[~np.isin(_get_keys(earlier), _get_keys(samples))]
    merged = np.concatenate([earlier, samples])
    is_new_part = np.zeros(len(merged), np.bool_)
    if (merged["timestamp"] % interval_s).any():
        periods = _find_part_periods(merged, interval_s)
        is_new_part = (periods > 0) & (merged["period_s"] == 0)
        merged["period_s"][is_new_part] = periods[is_new_part]
        samples["period_s"] = merged["period_s"][len(earlier) :]
    ages_s = np.abs(merged["timestamp"] - samples["timestamp"].max())
    kept = merged[ages_s <= RECENT_INTERVAL_COUNT * interval_s][-MAX_RECENT_SAMPLE_COUNT:]
    return merged[: len(earlier)][is_new_part[: len(earlier)]], RecentSamples(layout, kept)


def _find_part_periods(samples: Samples, interval_s: int) -> Samples:
    """Return the period of each sample that is a part, and 0 for the others."""
    keys, indexes = np.unique(_get_keys(samples), return_inverse=True)
    detectors, timestamps = keys >> TIMESTAMP_BITS, keys & (1 << TIMESTAMP_BITS) - 1
    gaps = np.diff(keys, append=keys[-1] + interval_s)  # to the next row
    is_run_start = (gaps < interval_s) & (interval_s % gaps == 0) & (timestamps % gaps == 0)
    for shift in range(1, MIN_EVEN_GAP_COUNT):
        is_run_start &= np.roll(gaps, -shift) == gaps
    detector_periods = np.full(detectors[-1] + 1, interval_s)
    np.minimum.at(detector_periods, detectors[is_run_start], gaps[is_run_start])
    periods = detector_periods[detectors]
    # A row at an interval's boundary is whole unless a part adjoins it, as after a change of feed.
    has_adjacent_part = (gaps == periods) | (np.roll(gaps, 1) == periods)
    is_part = (timestamps % periods == 0) & (has_adjacent_part | (timestamps % interval_s > 0))
    return np.where(is_part & (periods < interval_s), periods, 0)[indexes]


def _get_keys(samples: Samples) -> Samples:
    keys: Samples = samples["detector"].astype(np.int64) << TIMESTAMP_BITS | samples["timestamp"]
    return keys
