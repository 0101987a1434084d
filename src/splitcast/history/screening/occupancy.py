"""Readings of an occupancy site that only look like faults: queues, and a quiet road's zeros."""

import numpy as np

from splitcast.history.arrays import Booleans, Floats, Integers, average_present, compute_quantiles
from splitcast.history.congestion import CONGESTED_RATIO
from splitcast.history.ring import Ring
from splitcast.history.screening.reference import Reference
from splitcast.history.screening.shifts import MIN_DETECTORS
from splitcast.history.screening.speeds import MAX_SHARED_QUEUE_S, QUEUE_OCCUPANCY

MAX_ZERO_RATE = 0.3  # of a site's occupancies; above it, most of a row may be 0 by chance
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


def replace_routine_zeros(
    values: Floats, typical: Floats, reference: Reference, hours: Integers
) -> tuple[Floats, Floats]:
    """Return values and typical [row, D] for measuring the site's level at hours [row].

    In an hour with over MAX_ZERO_RATE, a zero takes the level of the row's other readings, up to
    its typical value. With under MIN_DETECTORS others, typical is 0, so the row has no level.
    """
    zero_rates = average_present(np.where(reference.typical > 0, reference.zero_rate, np.nan).T)
    is_quiet = zero_rates[hours, None] > MAX_ZERO_RATE
    if not is_quiet.any():
        return values, typical
    ratios = values / np.where((values > 0) & (typical > 0), typical, np.float32(np.nan))
    (levels,) = compute_quantiles(ratios.T, (0.5,))
    is_routine = is_quiet & (values == 0) & (typical > 0)
    has_level = ~is_quiet | ((ratios > 0).sum(axis=1, keepdims=True) >= MIN_DETECTORS)
    return np.where(is_routine, typical * np.fmin(levels[:, None], 1), values), typical * has_level
