"""Finds queues at an occupancy site. On a quiet road, their readings would look like a fault."""

import numpy as np

from splitcast.history.arrays import Booleans, Floats, Integers
from splitcast.history.congestion import CONGESTED_RATIO
from splitcast.history.ring import Ring
from splitcast.history.screening.reference import Reference
from splitcast.history.screening.speeds import MAX_SHARED_QUEUE_S, QUEUE_OCCUPANCY

STANDSTILL_OCCUPANCY = 0.95  # as a fraction; only such a queue repeats one value


def find_queues(
    occupancies: Ring,
    speeds: Floats,
    rows: range,
    reference: Reference,
    nearby: Integers,
    interval_s: int,
) -> tuple[Booleans, Booleans]:
    """Return [row, D] twice: the readings of a queue, and those of them where it stands still.

    A high occupancy is a queue if the usable speeds [row, D] are low. Without a speed, a nearby
    high one shows it, for MAX_SHARED_QUEUE_S.
    """
    age_limit = MAX_SHARED_QUEUE_S // interval_s
    full_value = 100 if (reference.high > 1).any() else 1
    fractions = occupancies.read_rows(rows) / full_value
    is_dense = (fractions >= QUEUE_OCCUPANCY) & (fractions <= 1)
    is_queue = is_dense & (speeds < CONGESTED_RATIO * reference.free_speed)
    if (is_shared := is_dense & np.isnan(speeds)).any():
        is_shared &= np.pad(is_dense, ((0, 0), (0, 1)))[:, nearby].any(axis=2)
        earlier = occupancies.read_rows(range(rows.start - age_limit, rows.stop)) / full_value
        low_counts = np.cumsum(earlier < QUEUE_OCCUPANCY, axis=0)
        is_queue |= is_shared & (low_counts[age_limit:] > low_counts[:-age_limit])
    return is_queue, is_queue & (fractions >= STANDSTILL_OCCUPANCY)
