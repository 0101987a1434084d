"""Recognizes a feed that posts parts of an interval without stating their period.

One such row cannot be told from a whole reading or a misaligned one, so a site keeps the rows of
its latest requests. Once they prove a period, the earlier ones are stored again as parts.
"""

from collections.abc import Hashable
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.periods import TIMESTAMP_BITS
from splitcast.ingest.samples import Samples

MIN_EVEN_GAP_COUNT = 3  # a stray row between two whole readings makes only 2
ROWS_PER_DETECTOR = 8
MAX_LAYOUT_COUNT = 4


@dataclass(frozen=True)
class RecentSamples:
    """Rows as they were parsed, oldest first. period_s is 0 unless a row was stored as a part."""

    by_layout: dict[Hashable, Samples] = field(default_factory=dict)

    def replace_samples(self, layout: Hashable, samples: Samples) -> "RecentSamples":
        others = [item for item in self.by_layout.items() if item[0] != layout]
        return RecentSamples(dict([*others, (layout, samples)][-MAX_LAYOUT_COUNT:]))


def assign_part_periods(
    samples: Samples, recent: RecentSamples, layout: Hashable, interval_s: int
) -> tuple[Samples, RecentSamples]:
    """Set period_s of the `samples` that are parts, none of which states a period.

    Only rows of an equal `layout` are compared, since it defines their indexes and units.
    Returns the earlier rows that have turned out to be parts, and the rows to keep.
    """
    earlier = recent.by_layout.get(layout, samples[:0])
    earlier = earlier[~np.isin(_get_keys(earlier), _get_keys(samples))]
    merged = np.concatenate([earlier, samples])
    is_new_part = np.zeros(len(merged), np.bool_)
    if (merged["timestamp"] % interval_s).any():
        may_be_repeat = np.arange(len(merged)) >= len(earlier)
        may_be_repeat &= np.ptp(samples["timestamp"]) < interval_s  # a longer span is a backfill
        periods = _find_part_periods(merged, may_be_repeat, interval_s)
        is_new_part = (periods > 0) & (merged["period_s"] == 0)
        merged["period_s"][is_new_part] = periods[is_new_part]
        samples["period_s"] = merged["period_s"][len(earlier) :]
    kept = merged[np.argsort(merged["detector"], kind="stable")]
    later_counts = np.searchsorted(kept["detector"], kept["detector"], "right") - np.arange(
        len(kept)
    )
    new_parts = merged[: len(earlier)][is_new_part[: len(earlier)]]
    return new_parts, recent.replace_samples(layout, kept[later_counts <= ROWS_PER_DETECTOR])


def _find_part_periods(
    samples: Samples, may_be_repeat: NDArray[np.bool_], interval_s: int
) -> Samples:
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
    is_on_grid = (periods < interval_s) & (timestamps % periods == 0)
    is_inner_part = is_on_grid & (timestamps % interval_s > 0)
    latest_parts = np.zeros(len(detector_periods), np.int64)
    np.maximum.at(latest_parts, detectors[is_inner_part], timestamps[is_inner_part])
    # A row at an interval's boundary may be whole, as after a change of the feed. It is a part if
    # it adjoins one, or if it is a late retry.
    is_part = (is_inner_part | (gaps == periods) | (np.roll(gaps, 1) == periods))[indexes]
    is_part |= may_be_repeat & (timestamps < latest_parts[detectors])[indexes]
    return np.where(is_part & is_on_grid[indexes], periods[indexes], 0)


def _get_keys(samples: Samples) -> Samples:
    keys: Samples = samples["detector"].astype(np.int64) << TIMESTAMP_BITS | samples["timestamp"]
    return keys
