"""Flags a detector whose hourly mean leaves the range of its own first days.

The other rules compare readings with a reference that adapts, so a wrong level that passes them
becomes normal. The envelope is frozen, and only a confirmed_level renews it. It masks nothing, and
no other rule reads or clears its result.

Arrays start with an axis of 2: the target, and speed beside another target. Hours are local.
"""

from functools import reduce
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitcast.compiler.row_loops import (
    sum_runs,
)
from splitcast.history.ring import Ring
from splitcast.history.screening.causes import Cause, Causes
from splitcast.history.screening.reference import HOURS, combine_adjacent_hours
from splitcast.schema.arrays import (
    Booleans,
    Floats,
    Integers,
    select_columns,
    zero_missing,
)
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S, TimeGrid

MIN_DAY_COUNT, MAX_DAY_COUNT = 7, 21  # after which an hour's range applies, and is frozen
FACTORS: dict[Quantity, float] = {"flow": 1.5, "speed": 1.2, "occupancy": 4.0}
# The share of the highest hour that any hour may reach: a night can be busy, and a jam absent.
PEAK_SHARES: dict[Quantity, float] = {"flow": 0.5, "speed": 1.0, "occupancy": 0.33}
COUNT_MARGIN = 1.5  # in square roots of an hour's count: 3 deviations of Poisson noise
MAX_CHECKS_PER_HOUR = 4
MIN_READING_COUNT = 2  # for an hour's mean; 1 suffices if the hour has at most 2 intervals
# How long a masked level must exceed the envelope, so that the end of its masking is in doubt.
MAX_MASKED_HOURS = 3
MAX_FLOAT16 = float(np.finfo(np.float16).max)


class Envelope(NamedTuple):
    """The range of the hourly means, and the deviations from it."""

    low: Floats  # [2, hour, D] float16, NaN without a day
    high: Floats
    day_counts: NDArray[np.uint8]  # [2, hour, D]
    level_ranges: Floats  # [2, day type, 2, D] the lowest and the highest daily level, or NaN
    level_day_counts: NDArray[np.uint8]  # [2, day type, D]
    # The others are [2, D]. Times are Unix seconds, and 0 if there is none.
    learning_starts: Integers
    deviation_starts: Integers
    deviation_ends: Integers  # a day after the last hour outside the envelope
    low_counts: Integers  # consecutive checks under the lower limit
    masked_counts: Integers  # consecutive checks above the upper limit, of masked readings
    outside_day_counts: Integers  # consecutive days outside level_ranges

    def select_columns(self, sources: Integers, speed_sources: Integers) -> "Envelope":
        """Return the envelope of the detectors in the columns `sources`. -1 is a new one."""
        arrays: list[Any] = []
        for array in self:
            fill_value = np.nan if array.dtype.kind == "f" else 0
            parts = zip(array, (sources, speed_sources), strict=True)
            arrays.append(np.stack([select_columns(x, y, fill_value) for x, y in parts]))
        return Envelope(*arrays)

    def clear_columns(self, is_cleared: Booleans) -> "Envelope":
        """Return the envelope without is_cleared, which is [D] or [2, D]."""
        sources = np.where(is_cleared, -1, np.indices(self.low_counts.shape)[1])
        return self.select_columns(*sources)

    def clear_deviations(self) -> "Envelope":
        return Envelope(*self[:6], *create_envelope(self.low.shape[-1])[6:])

    def learn_day(self, means: Floats, start_time: int) -> "Envelope":
        """Add the hourly means [2, hour, D] of the day from start_time, unless it deviates."""
        is_learned = (means >= 0) & (self.day_counts < MAX_DAY_COUNT)
        is_learned &= (self.deviation_ends <= start_time)[:, None]
        if not is_learned.any():
            return self
        means = np.where(is_learned, np.minimum(means, MAX_FLOAT16), np.nan).astype(np.float16)
        is_first = is_learned.any(axis=1) & (self.learning_starts == 0)
        return self._replace(
            # A low level takes a day to detect, which would be learned meanwhile.
            low=np.where(self.day_counts < MIN_DAY_COUNT, np.fmin(self.low, means), self.low),
            high=np.fmax(self.high, means),
            day_counts=self.day_counts + is_learned,
            learning_starts=np.where(is_first, start_time, self.learning_starts),
        )

    def get_target_range(self, hours: Integers) -> tuple[Floats, Floats]:
        """Return [D, len(hours)] twice: the target's lowest and highest means around hours."""
        indices = np.add.outer((-1, 0, 1), hours) % HOURS
        low, high = (array[0, indices].astype(np.float32) for array in (self.low, self.high))
        return np.fmin.reduce(low).T, np.fmax.reduce(high).T


def create_envelope(width: int) -> Envelope:
    unknown = np.full((2, HOURS, width), np.nan, np.float16)
    zeros = np.zeros((2, width), np.int64)
    return Envelope(
        unknown,
        unknown,
        np.zeros(unknown.shape, np.uint8),
        np.full((2, 2, 2, width), np.nan, np.float32),
        np.zeros((2, 2, width), np.uint8),
        *[zeros] * 6,
    )


class EnvelopeChecker:
    """Compares one quantity's mean of the last hour with the envelope, up to 4 times an hour."""

    def __init__(self, grid: TimeGrid, quantity: Quantity, index: int) -> None:
        """index is that of quantity on the envelope's first axis."""
        self._grid, self._quantity, self._index = grid, quantity, index
        self._hour_rows = hour_rows = HOUR_S // grid.interval_s
        self._check_count = max(x for x in range(1, MAX_CHECKS_PER_HOUR + 1) if hour_rows % x == 0)
        self._limits: tuple[Floats, Floats, Floats] | None = None  # Envelope.high, lower, upper

    def check_rows(self, envelope: Envelope, rows: range, readings: Ring, causes: Ring) -> Envelope:
        """Return envelope with the deviations of the hours that end within rows."""
        step, index = self._hour_rows // self._check_count, self._index
        stops = np.arange(rows.start // step + 1, rows.stop // step + 1) * step
        if not len(stops):
            return envelope
        span = range(stops[0] - self._hour_rows, stops[-1])
        values = readings.read_floats(span)
        means, row_counts, is_masked = self._average_hours(values, causes.read_rows(span))
        end_times = stops * self._grid.interval_s
        lower, upper = self._get_limits(envelope)
        upper = upper[self._grid.get_local_hours(end_times - HOUR_S // 2)]
        if self._quantity == "flow":
            upper = np.square(np.sqrt(upper) + COUNT_MARGIN / np.sqrt(np.fmax(row_counts, 1)))
        is_high = means > upper
        is_known, is_low = means >= 0, (means < lower) & ~is_masked
        low_counts = _count_runs(is_low, is_known, envelope.low_counts[index])
        masked_counts = _count_runs(is_high & is_masked, is_known, envelope.masked_counts[index])
        is_outside = is_high & (~is_masked | (masked_counts > MAX_MASKED_HOURS * self._check_count))
        is_outside |= is_low & (low_counts >= HOURS * self._check_count)
        if self._quantity == "speed" and is_high.any():
            earlier = range(span.start - self._hour_rows, span.stop - self._hour_rows)
            earlier_values = readings.read_floats(earlier)
            earlier_means, _, _ = self._average_hours(earlier_values, causes.read_rows(earlier))
            has_risen = _find_shared_rises(means, earlier_means, is_high)
            is_outside |= has_risen & ~is_masked & (upper > 0)
        starts, ends = envelope.deviation_starts.copy(), envelope.deviation_ends.copy()
        for check in np.flatnonzero(is_outside.any(axis=1)):
            time, is_selected = end_times[check], is_outside[check]
            # A confirmation from this start must not accept a masked reading.
            first_times = time - np.where(is_low[check], DAY_S, HOUR_S * ~is_masked[check])
            is_new = is_selected & ((ends[index] < time) | is_masked[check])
            starts[index, is_new] = first_times[is_new]
            ends[index] = np.maximum(ends[index], is_selected * (time + DAY_S))
        counts = np.array([envelope.low_counts, envelope.masked_counts])
        counts[:, index] = low_counts[-1], masked_counts[-1]
        return envelope._replace(
            deviation_starts=starts,
            deviation_ends=ends,
            low_counts=counts[0],
            masked_counts=counts[1],
        )

    def _average_hours(self, values: Floats, causes: Causes) -> tuple[Floats, Floats, Booleans]:
        """Return [check, D]: each hour's mean, its number of readings, and whether they are masked.

        It is the mean of the followed readings, or of those whose level is masked if they are more.
        Declared periods and closed roads count for neither.
        """
        is_present = values >= 0
        is_followed = (causes == Cause.NONE) | (causes == Cause.SHIFTED)
        is_followed |= causes == Cause.IMPROBABLE  # which is followed after a day
        is_level = (causes == Cause.EXCESS) | (causes == Cause.WRONG_SCALE)
        sums = self._sum_selected(values, is_followed & is_present)
        is_masked = np.zeros(sums.shape[1:], np.bool_)
        if is_level.any():
            masked_sums = self._sum_selected(values, is_level & is_present)
            is_masked = masked_sums[1] > sums[1]
            sums = np.where(is_masked, masked_sums, sums)
        totals, counts = sums
        is_known = counts >= min(MIN_READING_COUNT, self._hour_rows / 2)
        return totals / np.where(is_known, counts, np.nan), counts, is_masked

    def _sum_selected(self, values: Floats, is_selected: Booleans) -> Floats:
        """Return [2, check, D]: the total and the number of each hour's selected readings."""
        count, shape = self._check_count, (-1, self._hour_rows // self._check_count, len(values.T))
        terms = np.empty((2, *values.shape), np.float32)
        terms[1] = is_selected
        np.multiply(zero_missing(values), terms[1], terms[0])
        parts = np.add.reduce(terms.reshape(2, *shape), 2)
        stop = parts.shape[1] + 1 - count
        sums: Floats = reduce(np.add, [parts[:, index : stop + index] for index in range(count)])
        return sums

    def _get_limits(self, envelope: Envelope) -> tuple[Floats, Floats]:
        """Return the mean [D] that some hour of a day must reach, and the limits [hour, D]."""
        if self._limits is None or self._limits[0] is not envelope.high:
            low, high = (x[self._index].astype(np.float32) for x in (envelope.low, envelope.high))
            factor, minimum = FACTORS[self._quantity], PEAK_SHARES[self._quantity]
            upper = np.fmax(combine_adjacent_hours(np.fmax, high), minimum * np.fmax.reduce(high))
            is_mature = envelope.day_counts[self._index] >= MIN_DAY_COUNT
            upper = np.where(is_mature, upper * factor, np.nan)
            lower = np.fmax.reduce(np.where(is_mature, low / factor, np.nan))
            self._limits = envelope.high, lower, upper
        return self._limits[1:]


def _find_shared_rises(speeds: Floats, earlier_speeds: Floats, is_high: Booleans) -> Booleans:
    """Return [check, D]: the speeds that rose with most others, of which one became too high.

    A unit applies to a whole feed, but a jam keeps its detectors inside their envelopes.
    """
    has_risen = speeds > FACTORS["speed"] * earlier_speeds
    is_shared = 2 * has_risen.sum(axis=1) > (speeds + earlier_speeds >= 0).sum(axis=1)
    return np.asarray(has_risen & (is_shared & (has_risen & is_high).any(axis=1))[:, None])


def _count_runs(is_counted: Booleans, is_known: Booleans, initial: Integers) -> Integers:
    """Return [check, D]: the lengths of the runs of is_counted. A gap does not end a run."""
    return sum_runs(is_counted, is_known & ~is_counted, initial)
