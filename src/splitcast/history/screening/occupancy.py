"""Readings of an occupancy site that only look like faults: queues, and a quiet road's zeros."""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from splitcast.compiler.row_loops import (
    sum_runs,
)
from splitcast.history.congestion import CONGESTED_RATIO
from splitcast.history.ring import Ring
from splitcast.history.screening.reference import TOLERANCES, Reference
from splitcast.history.screening.shifts import MIN_DETECTORS
from splitcast.history.screening.speeds import (
    MAX_DENSE_QUEUE_S,
    MAX_SHARED_QUEUE_S,
    QUEUE_OCCUPANCY,
)
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    Integers,
    average_present,
    compute_quantiles,
)
from splitcast.schema.time_grid import DAY_S, HOUR_S

MAX_ZERO_RATE = 0.3  # of a site's occupancies; above it, most of a row may be 0 by chance
MIN_RUN_PROBABILITY = 0.01  # of a detector's routine zeros
STANDSTILL_OCCUPANCY = 0.95  # as a fraction; only such a queue repeats one value
MAX_USUAL_FRACTION = 0.5  # of a site's median detector; one in percent does not change the unit
USUAL_PERIOD_S = 4 * HOUR_S  # a quiet road's mean is mostly noise in a shorter period
MAX_USUAL_FACTOR = 2.0  # times the typical values
MAX_SITE_FACTOR = 4.0  # times the typical values, in the last hour at most detectors


def find_queues(
    occupancies: Ring,
    speeds: Floats,
    rows: range,
    reference: Reference,
    full_value: int,
    nearby: Integers,
    interval_s: int,
) -> tuple[Booleans, Booleans]:
    """Return [row, D] twice: the readings of a queue, and those of them where it stands still.

    A high occupancy is a queue if the usable speeds [row, D] are low or, without a speed, if a
    nearby one is high too. After MAX_SHARED_QUEUE_S, only a varying one with a low speed is.
    Either needs usual readings within MAX_DENSE_QUEUE_S, which a failed detector does not send.
    """
    age_limit = MAX_SHARED_QUEUE_S // interval_s
    extended = occupancies.read_rows(range(rows.start - age_limit, rows.stop)) / full_value
    fractions = extended[age_limit:]
    is_queue = (fractions >= QUEUE_OCCUPANCY) & (fractions <= 1)
    if is_queue.any():
        for column in np.flatnonzero(is_queue.any(axis=0)).tolist():
            is_queue[:, column] &= _find_usual_history(
                occupancies, rows, column, reference, full_value, interval_s
            )
        low_counts = np.cumsum(extended < QUEUE_OCCUPANCY, axis=0)
        is_recent = is_queue & (low_counts[age_limit:] > low_counts[:-age_limit])
        is_shared = is_recent & np.pad(is_recent, ((0, 0), (0, 1)))[:, nearby].any(axis=2)
        is_varying = np.abs(fractions - extended[age_limit - 1 : -1]) > 0
        is_slow = (speeds < CONGESTED_RATIO * reference.free_speed) & (is_recent | is_varying)
        is_queue &= is_slow | (is_shared & np.isnan(speeds))
    return is_queue, is_queue & (fractions >= STANDSTILL_OCCUPANCY)


def _find_usual_history(
    occupancies: Ring,
    rows: range,
    column: int,
    reference: Reference,
    full_value: int,
    interval_s: int,
) -> Booleans:
    """Return [row]: a period of USUAL_PERIOD_S with a usual mean ended within MAX_DENSE_QUEUE_S.

    Unless the detector was excessive on the last days, any period without QUEUE_OCCUPANCY counts
    too, and so does one in which most rows have no reading or no typical value.
    """
    period_rows, age_limit = USUAL_PERIOD_S // interval_s, MAX_DENSE_QUEUE_S // interval_s
    span = np.arange(rows.start - age_limit - period_rows + 1, rows.stop - 1)
    typical = reference.typical[span * interval_s % DAY_S // HOUR_S, column]
    values = occupancies.read_rows(span, column)[:, 0]
    periods = sliding_window_view(values - MAX_USUAL_FACTOR * typical, period_rows)
    is_known = 2 * np.isfinite(periods).sum(axis=1) > period_rows
    is_usual = is_known & (np.nansum(periods, axis=1) <= 0)
    if not reference.was_excessive[column]:
        is_high = values >= QUEUE_OCCUPANCY * full_value
        is_usual |= ~is_known | ~sliding_window_view(is_high, period_rows).any(axis=1)
    return np.asarray(sliding_window_view(is_usual, age_limit).any(axis=1))


def find_undecided_columns(
    values: Floats, hours: Integers, reference: Reference, full_value: int
) -> Booleans:
    """Return [D]: the detectors whose followed occupancies may as well be a fault.

    values [row, D] are those of the last hour at hours [row], newest first, and NaN unless they
    have no cause. Either a detector's newest one passes only as a queue, or most detectors are
    far above their typical values although noise has hidden the step of a shift.
    """
    is_present, typical = values >= 0, reference.typical[hours]
    limits = compute_undecided_limits(reference, full_value)[hours]
    is_undecided = (values >= limits)[is_present.argmax(axis=0), np.arange(values.shape[1])]
    is_supported = (typical > 0) & reference.is_supported[hours]
    surpluses = values - MAX_SITE_FACTOR * np.where(is_supported, typical, np.float32(np.nan))
    is_known = np.isfinite(surpluses).any(axis=0)
    high_count = (np.nansum(surpluses, axis=0) > 0).sum()
    if high_count >= MIN_DETECTORS and 2 * high_count > is_known.sum():
        is_undecided |= is_present.any(axis=0)
    return np.asarray(is_undecided)


def compute_undecided_limits(reference: Reference, full_value: int) -> Floats:
    """Return [hour, D]: the occupancy from which only find_queues may keep a reading unmasked."""
    typical = reference.typical
    excess = np.fmin(TOLERANCES["occupancy"].level_factor * typical, reference.ceiling)
    standstill = np.maximum(MAX_USUAL_FACTOR * typical, STANDSTILL_OCCUPANCY * full_value)
    return np.asarray(np.fmin(np.maximum(excess, QUEUE_OCCUPANCY * full_value), standstill))


def get_full_value(unit: str, reference: Reference) -> int:
    """Return the occupancy of a standstill in the region's unit: 1 or 100."""
    if unit == "percent":
        return 100
    highest = np.fmax.reduce(reference.high)
    (median,) = compute_quantiles(np.where(highest > 0, highest, np.nan)[:, None], (0.5,))
    return 100 if (highest > 1).any() and median.item() > MAX_USUAL_FRACTION else 1


def replace_routine_zeros(
    values: Floats, earlier: Floats, typical: Floats, reference: Reference, hours: Integers
) -> tuple[Floats, Floats]:
    """Return values and typical [row, D] for measuring the site's level at hours [row].

    earlier is the hour before values. In an hour with over MAX_ZERO_RATE, zeros are routine unless
    most detectors have an improbable run of them. They take the level of the row's other readings,
    up to the typical one. typical is 0, so the row has no level, with under MIN_DETECTORS others,
    or if it is mostly 0 although its mean is above the typical one.
    """
    zero_rates = average_present(np.where(reference.typical > 0, reference.zero_rate, np.nan).T)
    is_quiet = zero_rates[hours] > MAX_ZERO_RATE
    if not is_quiet.any():
        return values, typical
    extended = np.vstack([earlier, values])
    zeros, hour_rows = (extended == 0).astype(np.int32), len(earlier)
    lengths = sum_runs(zeros, extended > 0)[hour_rows:]
    totals = zeros.cumsum(axis=0)
    lengths = np.minimum(lengths, totals[hour_rows:] - totals[:-hour_rows])
    is_improbable = (reference.zero_rate[hours] ** lengths < MIN_RUN_PROBABILITY) & (values == 0)
    is_quiet &= 2 * is_improbable.sum(axis=1) <= ((values >= 0) & (typical > 0)).sum(axis=1)
    ratios = values / np.where((values > 0) & (typical > 0), typical, np.float32(np.nan))
    (levels,) = compute_quantiles(ratios.T, (0.5,))
    is_routine = is_quiet[:, None] & (values == 0) & (typical > 0)
    counts, zero_counts = (ratios > 0).sum(axis=1), is_routine.sum(axis=1)
    hides_rise = (zero_counts >= counts) & (np.nansum(ratios, axis=1) > counts + zero_counts)
    has_level = ~is_quiet | ((counts >= MIN_DETECTORS) & ~hides_rise)
    values = np.where(is_routine, typical * np.fmin(levels[:, None], 1), values)
    return values, typical * has_level[:, None]
