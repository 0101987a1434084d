"""Assigns the rows of a repeated daylight-saving hour to its two passes."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples import QUANTITIES, Samples

UNDETERMINED = -1
MIN_LIVE_DELAY_S, MAX_LIVE_DELAY_S = -60, 1800  # from the end of a reading to its arrival


def assign_passes(
    samples: Samples,
    delays_s: NDArray[np.float64],
    direction: int,
    has_duplicates: Callable[[], bool],
) -> NDArray[np.int8]:
    """Return 0, 1 or UNDETERMINED for each sample, from the order of rows or else their arrival.

    Timestamps are those of the first pass. `delays_s` is [pass, sample]. The other rows of the
    input are oldest first if `direction` is positive, and newest first if it is negative.
    """
    is_live = (delays_s >= MIN_LIVE_DELAY_S) & (delays_s < MAX_LIVE_DELAY_S)
    passes = np.where(is_live[0], 0, UNDETERMINED).astype(np.int8)
    values = np.nan_to_num([samples[quantity] for quantity in QUANTITIES], nan=-1).T
    order = np.lexsort((samples["timestamp"] // 86_400 // 30, samples["detector"]))
    detectors, timestamps = samples["detector"][order], samples["timestamp"][order]
    is_boundary = (np.diff(detectors) != 0) | (np.abs(np.diff(timestamps)) > 86_400)
    for indexes in np.split(order, np.flatnonzero(is_boundary) + 1):
        steps = np.diff(samples["timestamp"][indexes])
        sign = np.sign(np.sign(steps).sum()) or np.sign(direction)
        restarts = np.flatnonzero(steps * sign <= 0) + 1
        # A single repeated row is a correction. Each pass must have a third of the rows.
        if sign and len(restarts) == 1 and len(indexes) <= 3 * restarts[0] <= 2 * len(indexes):
            first, second = np.split(values[indexes], restarts)
            if not (np.array_equal(first, second) and has_duplicates()):
                passes[indexes] = (np.arange(len(indexes)) >= restarts[0]) == (sign > 0)
        elif is_live[:, indexes].any(axis=0).all():  # not among older rows, as in a backfill
            passes[indexes] = is_live[1, indexes]
    return passes
