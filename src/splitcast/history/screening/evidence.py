"""What the readings of a shift say about its cause. An offset is the logarithm of its factor."""

import math
from collections.abc import Mapping

import numpy as np

from splitcast.history.ring import Ring
from splitcast.history.screening.causes import Cause
from splitcast.schema.arrays import Booleans, Floats, Integers, average_present, compute_quantiles
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S

Factors = tuple[float, ...]
COUNTING_PERIODS_S = (30, 60, 300, 900, 3600)  # that feeds state counts or rates for
# Between a shift and the unit factor that explains it. Multiples of a larger factor are rarer.
MAX_RISE_ERROR, MAX_DROP_ERROR = math.log(2), math.log(1.4)
MIN_MULTIPLE_SHARE = 0.85
MAX_WHOLE_SHARE = 0.7  # of counts that have been divided
MIN_MULTIPLE_NATS = 12.0  # negative log probability that so many counts are multiples by chance
MAX_PROOF_ROWS = 16
MIN_LEARNED_HOURS = 12  # of multiples that are normal for a feed
MIN_WINDOW_DAYS = 7  # a shorter window soon loses the counts from before a fault
SPEED_FACTORS = np.array([1.609, 2.237, 3.6])  # between m/s, mph and km/h
STEADY_S, MAX_SPEED_ERROR = 7200, 0.07
MIN_STEADY_ROWS = 6  # fewer long intervals of a jam often have the same mean
# Flow is proportional to occupancy times speed.
FLOW_EXPONENTS: dict[Quantity, int] = {"flow": 1, "occupancy": -1, "speed": -1}


def find_rescaling(
    flows: Ring, row: int, offset: float, interval_s: int, learned: Factors, is_faulty: Booleans
) -> bool:
    """Return whether the counts of row are whole counts times a unit factor near the offset.

    If row has too few counts to prove it, the distinct counts of the preceding rows are added.
    A factor in learned is normal for the feed, and proves nothing. is_faulty [D] do not count.
    """
    for factor in {*_list_unit_factors(offset, interval_s)} - {*learned}:
        recent = flows.read_rows(range(row + 1 - MAX_PROOF_ROWS, row + 1))[:, ~is_faulty]
        if factor < 1 and not (np.rint(recent) != recent)[recent > 0].any():
            continue  # only fractions prove a smaller unit
        counts = recent[-1][recent[-1] > 0]
        for row_count in range(2, MAX_PROOF_ROWS + 2):
            if not has_whole_values(counts / factor):
                break
            if _is_proof(counts, factor):
                return True
            counts = np.unique(recent[-row_count:][recent[-row_count:] > 0])
    return False


def find_learned_factors(
    flows: Ring, causes: Ring, first_rows: Integers, day: int, previous: Factors, interval_s: int
) -> Factors:
    """Return the unit factors of most days before day, if those are mostly unmasked.

    A factor that neither the first day nor previous has needs MIN_MULTIPLE_SHARE of the days.
    Readings before first_rows [D] do not count. With too few left, the result is previous.
    """
    day_rows = DAY_S // interval_s
    hour_rows = np.arange(0, day_rows, max(HOUR_S // interval_s, 1))
    newest = flows.read_rows((day - 1) * day_rows + hour_rows)
    factors = [period_s / interval_s for period_s in COUNTING_PERIODS_S if period_s > interval_s]
    factors = [x for x in factors if x in previous or has_whole_values(newest / x)]
    if not factors or flows.capacity // day_rows <= MIN_WINDOW_DAYS:
        return ()
    rows = np.arange(day - flows.capacity // day_rows, day)[:, None] * day_rows + hour_rows
    # A snapshot restores no causes for the window's partial oldest day.
    oldest_day = (flows.latest_row - flows.capacity) // day_rows + 1
    first_rows = np.maximum(first_rows, oldest_day * day_rows)
    counts = np.where(rows[..., None] >= first_rows, flows.read_rows(rows), np.float32(np.nan))
    is_wrong = (causes.read_rows(rows) == Cause.WRONG_SCALE) & (counts >= 0)
    has_count = (counts > 0).sum(axis=2) > 0  # [day, hour]
    if has_count.sum() < MIN_LEARNED_HOURS:
        return previous
    if (2 * is_wrong.sum(axis=(0, 1)) > (counts >= 0).sum(axis=(0, 1))).any():
        return ()
    days = counts[has_count.any(axis=1)]
    learned = []
    for factor in factors:
        has_multiples = [has_whole_values(item / factor) for item in days]
        min_share = 0.5 if factor in previous or has_multiples[0] else MIN_MULTIPLE_SHARE
        if sum(has_multiples) >= min_share * len(days):
            learned.append(factor)
    return tuple(learned)


def refutes_rescaling(counts: Floats, offset: float, interval_s: int) -> bool:
    """Return whether most counts > 0 are no multiples of any unit factor near the offset."""
    factors = _list_unit_factors(offset, interval_s)
    return bool(factors) and all(_compute_whole_share(counts / x) < 0.5 for x in factors)


def has_unit_factor(values: Floats, interval_s: int) -> bool:
    """Return whether values are provably whole counts times any unit factor."""
    counts = values[values > 0]
    factors = [period_s / interval_s for period_s in COUNTING_PERIODS_S if period_s != interval_s]
    return any(has_whole_values(counts / x) and _is_proof(counts, x) for x in factors)


def is_multiplied(
    flows: Ring, rows: range, offset: float, is_selected: Booleans, gap_rows: int
) -> bool:
    """Return whether the counts of is_selected [D] are multiplied in rows, which are of a shift.

    Whole counts have then become fractions, or multiples of a whole factor near the offset. Up to
    gap_rows without readings may precede rows.
    """
    spans = range(rows.start - gap_rows - MAX_PROOF_ROWS, rows.start), rows[-MAX_PROOF_ROWS:]
    before, counts = (flows.read_rows(span)[:, is_selected] for span in spans)
    before = before[(before > 0).any(axis=1)][-MAX_PROOF_ROWS:]
    if not (len(counts := counts[counts > 0]) and has_whole_values(before)):
        return False
    factors = range(2, round(math.exp(offset)) + 2)
    return _compute_whole_share(counts) < MAX_WHOLE_SHARE or any(
        has_whole_values(counts / x) and _is_proof(counts, x) and not has_whole_values(before / x)
        for x in factors
    )


def has_whole_values(values: Floats) -> bool:
    """Return whether some values are above 0, and nearly all of those are integers."""
    values = values[values > 0]
    return len(values) > 0 and _compute_whole_share(values) >= MIN_MULTIPLE_SHARE


def is_speed_rescaled(speeds: Ring, row: int, interval_s: int) -> bool:
    """Return whether the speeds of row are a unit factor above a level that was steady for hours.

    Without a free-flow speed, only that tells a wrong unit from the end of a jam.
    """
    row_count = max(STEADY_S // interval_s, MIN_STEADY_ROWS)
    values = speeds.read_rows(range(row - row_count, row + 1)).astype(np.float32)
    usual = average_present(values[:-1])
    (ratios,) = compute_quantiles((values / np.where(usual > 0, usual, np.nan)).T, (0.5,))
    is_steady = (np.abs(ratios[:-1] - 1) < MAX_SPEED_ERROR).mean() >= MIN_MULTIPLE_SHARE
    return bool(is_steady and (np.abs(ratios[-1] / SPEED_FACTORS - 1) < MAX_SPEED_ERROR).any())


def is_explained_by_others(
    readings: Mapping[Quantity, Ring],
    quantity: Quantity,
    row: int,
    prior_rows: range,
    offset: float,
    is_faulty: Booleans,
) -> bool:
    """Return whether the other quantities have changed since prior_rows as the offset requires."""
    residual = FLOW_EXPONENTS[quantity] * offset
    for other, ring in list(readings.items()):
        if other != quantity:
            values = ring.read_rows(np.array([row, *prior_rows])).astype(np.float32)
            prior = average_present(values[1:])
            ratios = values[0] / np.where((prior > 0) & ~is_faulty, prior, np.nan)
            if (ratio := compute_quantiles(ratios[:, None], (0.5,))[0].item()) > 0:
                residual += FLOW_EXPONENTS[other] * math.log(ratio)
    return abs(residual) < abs(offset) / 3


def _list_unit_factors(offset: float, interval_s: int) -> list[float]:
    return [
        factor
        for factor in (period_s / interval_s for period_s in COUNTING_PERIODS_S)
        if factor != 1
        and abs(math.log(factor) - offset) <= (MAX_RISE_ERROR if factor > 1 else MAX_DROP_ERROR)
    ]


def _is_proof(multiples: Floats, factor: float) -> bool:
    """Return whether whole counts are unlikely to be these multiples of factor by chance."""
    if factor > 1:
        return len(multiples) * MIN_MULTIPLE_SHARE * math.log(factor) >= MIN_MULTIPLE_NATS
    return _compute_whole_share(multiples) < MAX_WHOLE_SHARE


def _compute_whole_share(values: Floats) -> float:
    return float((np.abs(values - np.rint(values)) < 0.01).mean())
