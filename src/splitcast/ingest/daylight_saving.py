"""Assigns the rows of a repeated daylight-saving hour to its two passes."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples import QUANTITIES, Samples

UNDETERMINED = -1
MIN_LIVE_DELAY_S, MAX_LIVE_DELAY_S = -60, 1800  # from the end of a reading to its arrival
MAX_SERIES_GAP_S = 900  # unless the period is longer; a longer gap may hide the clock change


class RepeatedRows(NamedTuple):
    """Samples whose timestamps are those of the first pass."""

    samples: Samples
    periods_s: NDArray[np.int64]
    delays_s: NDArray[np.float64]  # [pass, sample]
    # [pass, sample]: to the detector's last row before the hour, or to its first row after it.
    distances_s: NDArray[np.float64]
    may_be_late: NDArray[np.bool_]  # by earlier requests, so the arrival proves no second pass
    was_oldest_first: NDArray[np.bool_]  # in the detector's previous request
    was_newest_first: NDArray[np.bool_]  # in its previous live requests

    def select_rows(self, indexes: NDArray[np.intp]) -> "RepeatedRows":
        return RepeatedRows._make(array[..., indexes] for array in self)

    def stack_values(self) -> NDArray[np.float32]:
        """Return [sample, quantity], with -1 for a missing value."""
        return np.nan_to_num([self.samples[quantity] for quantity in QUANTITIES], nan=-1).T

    def get_shift_s(self) -> int:
        """Return the seconds from the first pass to the second."""
        return round(float(self.delays_s[0, 0] - self.delays_s[1, 0]))

    def find_live_rows(self) -> NDArray[np.bool_]:
        return (self.delays_s >= MIN_LIVE_DELAY_S) & (self.delays_s < MAX_LIVE_DELAY_S)


def assign_passes(
    rows: RepeatedRows, direction: int, has_duplicates: Callable[[], bool]
) -> NDArray[np.int8]:
    """Return 0, 1 or UNDETERMINED for each sample, from the order of rows or else their arrival.

    The other rows of the input are oldest first if `direction` is positive, and newest first if it
    is negative.
    """
    samples = rows.samples
    passes = np.full(len(samples), UNDETERMINED, np.int8)
    values = rows.stack_values()
    order = np.lexsort((samples["timestamp"] // 86_400 // 30, samples["detector"]))
    detectors, timestamps = samples["detector"][order], samples["timestamp"][order]
    is_boundary = (np.diff(detectors) != 0) | (np.abs(np.diff(timestamps)) > 86_400)
    for group in np.split(order, np.flatnonzero(is_boundary) + 1):
        sign = np.sign(np.sign(np.diff(samples["timestamp"][group])).sum()) or np.sign(direction)
        sign = sign or _infer_direction(rows.select_rows(group))
        is_reversed = not sign and len(group) == 2 and _has_reversed_hours(rows.select_rows(group))
        indexes = group[::-1] if sign < 0 or is_reversed else group
        selected = rows.select_rows(indexes)
        if not (sign and (restart := _find_restart(selected))):
            passes[indexes] = _assign_by_arrival(
                selected, bool(sign or is_reversed or selected.was_oldest_first[0])
            )
            continue
        first, second = np.split(values[indexes], [restart])
        if not (np.array_equal(first, second) and has_duplicates()):
            passes[indexes] = np.arange(len(indexes)) >= restart
    return passes


def _infer_direction(rows: RepeatedRows) -> int:
    """Return 1 or -1 if only that order makes one detector's rows consecutive, or else 0."""
    steps, shift_s = np.diff(rows.samples["timestamp"]), rows.get_shift_s()
    return sum(sign for sign in (1, -1) if (sign * steps % shift_s == rows.periods_s[1:]).all())


def _has_reversed_hours(rows: RepeatedRows) -> bool:
    """Return whether one detector's rows are hourly, and come from a newest-first feed."""
    return bool(rows.was_newest_first[0] and rows.periods_s[0] >= rows.get_shift_s())


def _find_restart(rows: RepeatedRows) -> int:
    """Return the index at which one detector's ascending rows begin the second pass, or 0."""
    times = rows.samples["timestamp"]
    restarts = np.flatnonzero(np.diff(times) <= 0) + 1
    if len(restarts) != 1:
        return 0
    restart, is_live = int(restarts[0]), rows.find_live_rows()[1]
    shift_s = rows.get_shift_s()
    max_gap_s = max(MAX_SERIES_GAP_S, rows.periods_s[restart])
    distances_s = rows.distances_s[[0, 1], [0, -1]]
    gap_s = times[restart] + shift_s - times[restart - 1]
    is_continuous = gap_s <= max_gap_s
    if is_live[restart - 1] and not (is_continuous and is_live[-1]):
        return 0  # live rows, and then corrections
    if is_continuous and (np.isinf(distances_s) | (distances_s <= max_gap_s)).all():
        return restart
    # Where rows are missing, each pass must have a third of the others. Fewer are corrections.
    is_balanced = len(times) <= 3 * restart <= 2 * len(times)
    return restart if is_balanced and np.isfinite(distances_s).any() else 0


def _assign_by_arrival(rows: RepeatedRows, is_ascending: bool) -> NDArray[np.int8]:
    """Return the passes of one detector's live rows. Among older rows, they may be late ones."""
    is_live, steps = rows.find_live_rows(), np.diff(rows.samples["timestamp"])
    is_live[1] &= ~rows.may_be_late
    has_earlier_rows = np.isfinite(rows.distances_s[0, 0])
    if is_live.any(axis=0).all() and (is_live[0, 0] or not has_earlier_rows):
        passes, values = np.asarray(is_live[1], np.int8), rows.stack_values()
        if passes.all() and rows.periods_s[0] >= rows.get_shift_s() and (values != values[0]).any():
            # Hourly rows with one local time may be both passes, and only the newest is live.
            passes[:] = UNDETERMINED
            if is_ascending:
                passes[-1] = 1
        return passes
    passes = np.where(is_live[0], 0, UNDETERMINED).astype(np.int8)
    if is_live[0, -1] and (steps > 0).all():
        passes[rows.delays_s[1] < 0] = 0
    adjoins_later_rows = rows.distances_s[1, -1] <= rows.periods_s[-1]
    if adjoins_later_rows and (steps > 0).all() and not has_earlier_rows:
        passes[is_live[1]] = 1
    return passes
