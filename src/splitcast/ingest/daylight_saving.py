"""Assigns the rows of a repeated daylight-saving hour to its two passes, by their order."""

import numpy as np
from numpy.typing import NDArray

from splitcast.ingest.samples import Samples

UNDETERMINED = -1


def assign_passes(samples: Samples, direction: int) -> NDArray[np.int8]:
    """Return 0, 1 or UNDETERMINED for each sample, whose timestamp is that of the first pass.

    `direction` is positive if the other rows of the input are oldest first, negative if they are
    newest first, and 0 if they do not tell.
    """
    passes = np.full(len(samples), UNDETERMINED, np.int8)
    order = np.lexsort((samples["timestamp"] // 86_400 // 30, samples["detector"]))
    detectors, timestamps = samples["detector"][order], samples["timestamp"][order]
    is_boundary = (np.diff(detectors) != 0) | (np.abs(np.diff(timestamps)) > 86_400)
    for indexes in np.split(order, np.flatnonzero(is_boundary) + 1):
        steps = np.diff(samples["timestamp"][indexes])
        sign = np.sign(np.sign(steps).sum()) or np.sign(direction)
        restarts = np.flatnonzero(steps * sign <= 0) + 1
        # A single repeated row is a correction. Each pass must have a third of the rows.
        if sign and len(restarts) == 1 and len(indexes) <= 3 * restarts[0] <= 2 * len(indexes):
            passes[indexes] = (np.arange(len(indexes)) >= restarts[0]) == (sign > 0)
    return passes
