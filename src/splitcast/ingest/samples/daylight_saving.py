"""Assigns the rows of a repeated daylight-saving hour to its two passes, where that is proven.

The proofs are the order of one detector's rows, a second pass that has not begun, and the
max_delay of the source. No earlier input counts (journal/repeated-hour.md).
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples.samples import QUANTITIES, Samples
from splitcast.schema.time_grid import DAY_S

UNDETERMINED = -1
MAX_CLOCK_LEAD_S = 60  # of the source's clock over the site's
MAX_SERIES_GAP_S = 900  # unless the period is longer; a longer gap may hide the clock change


class RepeatedRows(NamedTuple):
    """Samples whose timestamps are those of the first pass."""

    samples: Samples
    periods_s: NDArray[np.int64]
    delays_s: NDArray[np.float64]  # [pass, sample]: from the end of the period to now
    # [pass, sample]: to the detector's last row before the hour, or to its first row after it.
    distances_s: NDArray[np.float64]
    max_delays_s: NDArray[np.float64]  # as the source declares; otherwise infinite

    def select_rows(self, indexes: NDArray[np.intp]) -> "RepeatedRows":
        return RepeatedRows._make(array[..., indexes] for array in self)

    def get_shift_s(self) -> int:
        """Return the seconds from the first pass to the second."""
        return round(float(self.delays_s[0, 0] - self.delays_s[1, 0]))


def assign_passes(
    rows: RepeatedRows, direction: int, has_duplicates: Callable[[], bool]
) -> NDArray[np.int8]:
    """Return 0, 1 or UNDETERMINED for each sample.

    The other rows of the input are oldest first if `direction` is positive, and newest first if it
    is negative. `has_duplicates` returns whether any of them is repeated.
    """
    samples = rows.samples
    passes = np.full(len(samples), UNDETERMINED, np.int8)
    order = np.lexsort((samples["timestamp"] // DAY_S // 30, samples["detector"]))
    detectors, timestamps = samples["detector"][order], samples["timestamp"][order]
    is_boundary = (np.diff(detectors) != 0) | (np.abs(np.diff(timestamps)) > DAY_S)
    for group in np.split(order, np.flatnonzero(is_boundary) + 1):
        sign = np.sign(np.sign(np.diff(samples["timestamp"][group])).sum()) or np.sign(direction)
        sign = sign or _infer_direction(rows.select_rows(group))
        indexes = group[::-1] if sign < 0 else group
        selected = rows.select_rows(indexes)
        by_arrival = passes[indexes] = _assign_by_arrival(selected)
        if sign and (restart := _find_restart(selected, has_duplicates)):
            by_order = np.arange(len(indexes)) >= restart
            if ((by_arrival == by_order) | (by_arrival == UNDETERMINED)).all():
                passes[indexes] = by_order
    return passes


def _assign_by_arrival(rows: RepeatedRows) -> NDArray[np.int8]:
    """Return the passes of one detector's rows that the present time leaves possible."""
    is_timely = (rows.delays_s >= -MAX_CLOCK_LEAD_S) & (rows.delays_s <= rows.max_delays_s)
    is_future = rows.delays_s[1] + rows.periods_s < -MAX_CLOCK_LEAD_S
    passes = np.where(is_future, 0, UNDETERMINED).astype(np.int8)
    # One row that breaks max_delay shows that this input is not what the source declares.
    if np.isfinite(rows.max_delays_s).all() and is_timely.any(axis=0).all():
        is_unique = is_timely[0] != is_timely[1]
        passes[is_unique] = is_timely[1, is_unique]
        keys = rows.samples["timestamp"] * 2 + passes
        values = _stack_values(rows.samples)
        # Two values for one reading may be both passes, of which one is older than max_delay.
        if len(np.unique(np.column_stack([keys, values]), axis=0)) > len(np.unique(keys)):
            passes[~is_future] = UNDETERMINED
    return passes


def _infer_direction(rows: RepeatedRows) -> int:
    """Return 1 or -1 if only that order makes one detector's rows consecutive, or else 0."""
    steps, shift_s = np.diff(rows.samples["timestamp"]), rows.get_shift_s()
    return sum(sign for sign in (1, -1) if (sign * steps % shift_s == rows.periods_s[1:]).all())


def _find_restart(rows: RepeatedRows, has_duplicates: Callable[[], bool]) -> int:
    """Return the index at which one detector's ascending rows begin the second pass, or 0.

    The passes must adjoin. Rows at the change may be missing only if the series also continues on
    both sides of the hour.
    """
    times = rows.samples["timestamp"]
    restarts = np.flatnonzero(np.diff(times) <= 0) + 1
    if len(restarts) != 1:
        return 0
    restart, distances_s = int(restarts[0]), rows.distances_s[[0, 1], [0, -1]]
    period_s, is_enclosed = rows.periods_s[restart], np.isfinite(distances_s).all()
    max_gap_s = max(MAX_SERIES_GAP_S, period_s)
    gap_s = times[restart] + rows.get_shift_s() - times[restart - 1]
    if gap_s > (max_gap_s if is_enclosed else period_s):
        return 0
    if (np.isfinite(distances_s) & (distances_s > max_gap_s)).any():
        return 0
    values = _stack_values(rows.samples)
    is_copy = times[0] == times[restart] and np.array_equal(values[:restart], values[restart:])
    return 0 if is_copy and (not is_enclosed or has_duplicates()) else restart


def _stack_values(samples: Samples) -> NDArray[np.float32]:
    """Return [sample, quantity], with -1 for a missing value."""
    return np.nan_to_num([samples[quantity] for quantity in QUANTITIES], nan=-1).T
