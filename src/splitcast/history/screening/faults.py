"""Which detectors are faulty, so that no rule of the whole site counts their readings.

A detector is faulty from a reading that is masked as its own failure until its own readings end
that run. Arrays are [row, D] unless noted.
"""

import math
from typing import Any, NamedTuple

import numpy as np

from splitcast.compiler.row_loops import (
    fill_forward,
    select_values,
    sum_runs,
)
from splitcast.history.screening.causes import Cause, Causes
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    Integers,
    count_columns,
    select_columns,
)
from splitcast.schema.time_grid import HOUR_S

MIN_CHANGE_COUNT = 4  # for a detector to have varied; a failed one may change its constant
MIN_STUCK_COUNT = 10  # vehicles; smaller counts repeat by chance
MAX_DAILY_FREEZE_COUNT = 3  # of one detector
MIN_UNIT_FACTOR = 4  # a smaller one is a plausible change of the traffic
MIN_UNIT_NATS = 20.0  # negative log probability that so many counts are multiples by chance


class Faults(NamedTuple):
    """What is carried from one row to the next. Arrays are [D]; all are 0 for a new detector."""

    is_faulty: Booleans
    # Unix seconds of the last row in which its road was closed, or of the first if that is refuted
    closed_times: Integers
    change_counts: Integers  # between its readings, up to MIN_CHANGE_COUNT
    run_lengths: Integers  # the readings in its ongoing run of one value
    has_remainder: Booleans  # it has sent a flow that is no multiple of the rows per hour
    multiple_counts: Integers  # of high flows since then that are
    is_rate: Booleans  # it sends vehicles per hour
    # The others are of speeds beside another target.
    is_speed_stuck: Booleans
    last_speeds: Floats
    speed_run_lengths: Integers  # the readings in the ongoing run of last_speeds
    max_speed_run_lengths: Integers  # of the runs that have ended, without single stuck ones
    last_stuck_speeds: Floats  # of the last stuck run that has ended

    @property
    def has_varied(self) -> Booleans:
        return self.change_counts >= MIN_CHANGE_COUNT

    def select_columns(self, sources: Integers) -> "Faults":
        """Return the faults of the detectors in the columns `sources`. -1 is a new one."""
        arrays: list[Any] = [select_columns(array, sources, 0) for array in self]
        return Faults(*arrays)

    def confirm_columns(self, is_confirmed: Booleans) -> "Faults":
        return self._replace(
            is_faulty=self.is_faulty & ~is_confirmed,
            change_counts=np.where(is_confirmed, MIN_CHANGE_COUNT, self.change_counts),
            has_remainder=self.has_remainder & ~is_confirmed,
            multiple_counts=self.multiple_counts * ~is_confirmed,
            is_rate=self.is_rate & ~is_confirmed,
        )


def create_faults(width: int) -> Faults:
    flags, counts = np.zeros(width, np.bool_), np.zeros(width, np.int64)
    values = np.zeros(width, np.float32)
    return Faults(
        flags, counts, counts, counts, flags, counts, flags, flags, values, counts, counts, values
    )


def count_run_rows(interval_s: int) -> int:
    """Return the rows before the proof of a run that forecasts and labels omit too."""
    return max(6, HOUR_S // interval_s)


def extend_faults(is_proven: Booleans, is_continued: Booleans, initial: Booleans) -> Booleans:
    """Return [1 + row, D]: initial [D], then true from is_proven for as long as is_continued."""
    if not is_proven.any() and not initial.any():
        return np.zeros((1 + len(is_proven), len(initial)), np.bool_)
    return fill_forward(is_proven, is_proven | ~is_continued, initial)


def find_initial_faults(
    values: Floats, previous: Floats, is_unknown: Booleans, faults: Faults, max_length: int
) -> tuple[Booleans, Faults]:
    """Return the runs of over max_length readings that no reference can prove, and the new faults.

    Such a run would be learned as traffic. It is a fault if its detector has hardly ever varied, or
    if it repeats a large count where is_unknown [D]. That does not apply to a steady feed, in which
    most detectors have not varied. previous holds the last reading before each row.
    """
    is_change = np.abs(values - previous) > 0
    lengths = sum_runs(values >= 0, is_change, faults.run_lengths)
    counts = faults.change_counts[None]
    if counts.min() < MIN_CHANGE_COUNT:
        counts = sum_runs(is_change, np.False_, faults.change_counts)
    is_fault = lengths > max_length
    if is_fault.any():
        has_varied = counts >= MIN_CHANGE_COUNT
        is_measured = count_columns(has_varied) > count_columns(is_fault & ~has_varied)
        is_large = select_values(values >= 0, values, previous) >= MIN_STUCK_COUNT
        is_fault &= is_measured[:, None] & (~has_varied | (is_unknown & is_large))
    return is_fault, faults._replace(
        change_counts=np.minimum(counts[-1], MIN_CHANGE_COUNT, dtype=np.int64),
        run_lengths=lengths[-1].astype(np.int64),
    )


def find_hourly_rates(
    flows: Floats,
    previous: Floats,
    typical: Floats,
    is_reset: Booleans,
    faults: Faults,
    interval_s: int,
) -> tuple[Booleans, Faults]:
    """Return where one detector has switched to vehicles per hour, and faults after the rows.

    Its whole flows are high multiples of the rows per hour, which they were not before. A flow that
    is neither high nor a multiple is no rate. It may be an estimate, as are those with fractions,
    so the fault ends only if the next flow is not high either. is_reset ends it too.
    """
    if (factor := HOUR_S // interval_s) < MIN_UNIT_FACTOR:
        return np.zeros(flows.shape, np.bool_), faults
    quotients, is_high = flows / factor, flows > math.sqrt(factor) * typical
    is_other = np.abs(quotients - np.rint(quotients)) > 1e-3
    has_remainder = faults.has_remainder[None]
    if not has_remainder.all():
        has_remainder = fill_forward(is_other, is_other, faults.has_remainder)[1:]
    is_whole = flows == np.rint(flows)
    is_end = (is_other & ~((is_whole & is_high) | (~is_whole & (flows > typical)))) | is_reset
    is_counted = is_high & has_remainder & ~(is_other | is_reset)
    is_start = is_end | (is_other & is_whole)
    counts = sum_runs(is_counted, is_start, faults.multiple_counts)
    min_count = math.ceil(MIN_UNIT_NATS / math.log(factor))
    is_continued = ~is_reset
    if faults.is_rate.any() or counts.max() >= min_count:
        was_low = (previous % factor > 0) & (previous <= math.sqrt(factor) * typical)
        is_continued &= ~(was_low & (flows >= 0) & ~is_high)
    is_rate = extend_faults(counts >= min_count, is_continued, faults.is_rate)
    return is_rate[1:] & ~is_end, faults._replace(
        has_remainder=has_remainder[-1].copy(),
        multiple_counts=counts[-1].astype(np.int64),
        is_rate=is_rate[-1].copy(),
    )


def find_freezes(counts: Floats, is_repeat: Booleans, max_length: int) -> tuple[Integers, Integers]:
    """Return the rows and columns of the repeats in a day's exceptional runs of up to max_length.

    Those have at least 4 large counts, and are over twice as long as the detector's other runs of
    any count above 0. So a feed of evenly divided totals has none, even if two totals are equal.
    is_repeat is true where a count equals the previous one.
    """
    rows, columns = np.divmod(
        np.flatnonzero(is_repeat[:-2] & is_repeat[1:-1] & is_repeat[2:]), counts.shape[1]
    )
    keys = np.sort((columns * len(counts) + rows)[counts[rows, columns] > 0])
    firsts = np.flatnonzero(np.diff(keys, prepend=-2) != 1)
    lengths = np.diff(firsts, append=len(keys)) + 3
    columns, starts = np.divmod(keys[firsts], len(counts))
    order = np.lexsort((-lengths, columns))
    lengths, starts = lengths[order], starts[order]
    usual = columns.searchsorted(columns) + MAX_DAILY_FREEZE_COUNT  # the next longest run
    has_usual = usual < columns.searchsorted(columns, "right")
    is_freeze = lengths > 2 * lengths.take(usual, mode="clip") * has_usual
    is_freeze &= (lengths <= max_length) & (counts[starts, columns] >= MIN_STUCK_COUNT)
    indexes = np.flatnonzero(is_freeze)  # a detector that counts for a few hours has no other runs
    is_first = (counts[:, columns[indexes]] > 0) & ~is_repeat[:, columns[indexes]]
    is_freeze[indexes] = is_first.sum(axis=0) > MAX_DAILY_FREEZE_COUNT
    offsets, runs = np.nonzero(np.arange(max_length)[:, None] < lengths[is_freeze] - 1)
    return starts[is_freeze][runs] + offsets, columns[is_freeze][runs]


def mark_run_starts(values: Floats, causes: Causes, cause: np.uint8, max_length: int = 0) -> Causes:
    """Return causes, in which a run of cause includes the equal readings before its proof.

    A run of up to max_length readings stays as it is, except the last, which may continue.
    """
    is_proven = causes == cause
    if not len(columns := np.flatnonzero(is_proven.any(axis=0))):
        return causes
    values, own, is_proven = (item.take(columns, axis=1) for item in (values, causes, is_proven))
    no_values = np.full(len(columns), np.nan)
    if max_length:
        is_present = values >= 0
        is_start = is_present & (values != fill_forward(values, is_present, no_values)[:-1])
        run_counts = sum_runs(is_start, np.False_)
        is_proven &= (sum_runs(is_present, is_start) > max_length) | (run_counts == run_counts[-1])
    values, own, is_proven = values[::-1], own[::-1], is_proven[::-1]
    is_present = values >= 0
    following = fill_forward(values, is_present, no_values)[:-1]
    is_end = is_present & ((values != following) | ((own != Cause.NONE) & (own != cause)))
    marks = fill_forward(own * is_proven, is_proven | is_end, np.zeros(len(columns), np.uint8))[1:]
    causes = causes.copy()
    causes[::-1, columns] = np.where(is_present & (own == Cause.NONE), marks, own)
    return causes
