"""Readings that wait outside a block's rings, because their screening is deferred.

Screening one row costs a block as much for one detector as for all, and a large site's feed may
send each minute in many posts. A reading may therefore wait for the block's next screening if it
resembles its detector's last hour, so that screening is very likely to treat it like those.
In a ring, it would count as screened and found valid. journal/scattered-posts.md has the
measurements.
"""

from collections.abc import Mapping
from itertools import product
from typing import NamedTuple

import numpy as np

from splitcast.history.screened_readings import ScreenedReadings
from splitcast.history.screening.causes import FIRST_SUSPECT, Cause
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import HOUR_S

# From the newest screened row. Screening resumes from a recent checkpoint for any row in between.
DEFERRABLE_ROW_OFFSETS = range(-15, 9)
MAX_DEFERRED_VALUE_COUNT = 600  # of one write to a block; more cost as much as their screening
MAX_LIMIT_AGE = 1  # in rows
MIN_SAMPLE_ROW_COUNT, MIN_SAMPLE_COUNT = 12, 6  # from which a detector's limits are computed
# Beyond the extremes of the samples' square roots: a share of their range, and one of the highest.
RANGE_MARGIN, LEVEL_MARGIN = 0.5, 0.05
MIN_OBSERVED_DAYS = 1.5  # the forecast of a newer detector is computed from rounded readings

_Cell = tuple[int, int, int]  # the indexes of a row, a quantity and a detector


class DeferredReadings(NamedTuple):
    """The newest rows of one version of a block, with the readings that were deferred since.

    Only `change_counts` is a snapshot. The arrays of rows may already have later deferred writes.
    """

    version: int
    screened_row: int  # the newest one
    latest_row: int  # with a screened or a deferred reading
    rows: range  # which cover every bin that has a deferrable row
    quantities: list[Quantity]
    limits: Floats  # [2, quantity, D] the lowest and highest deferrable reading, or NaN
    is_usable: Booleans  # [quantity, D] the detector's newest screened reading is
    posted: Floats  # [row, quantity, D] the deferred readings, and otherwise NaN
    stored: Floats  # [row, quantity, D] as the rings are expected to store them, with the others
    usable: Floats  # [row, quantity, D] as `read_usable_values` is expected to return them
    change_counts: Integers  # [D] of the writes that have changed `usable`

    def add_rows(
        self,
        readings: ScreenedReadings,
        rows: list[int],
        columns: list[int],
        values: Mapping[Quantity, Floats],
    ) -> "DeferredReadings | None":
        """Add `values` [rows, columns]. Return the new state, or None if they need screening now.

        A scattered post has about 5 values per block, for which NumPy's calls would cost more.
        """
        posted: dict[_Cell, float] = {}
        written: dict[_Cell, float] = {}
        for quantity, array in values.items():
            if quantity not in self.quantities:
                if (array >= 0).any():
                    return None
                continue
            index = self.quantities.index(quantity)
            cells = product([row - self.rows.start for row in rows], [index], columns)
            converted = readings.convert_values(array, quantity).ravel().tolist()
            for cell, value, stored in zip(cells, array.ravel().tolist(), converted, strict=True):
                if value >= 0:
                    posted[cell], written[cell] = value, stored
        if not posted:
            return None
        first_row, last_row = self.rows.start + min(posted)[0], self.rows.start + max(posted)[0]
        if first_row - self.screened_row not in DEFERRABLE_ROW_OFFSETS:
            return None
        if last_row - self.screened_row not in DEFERRABLE_ROW_OFFSETS:
            return None
        if readings.target == "speed" and not self._add_empty_intervals(written):
            return None
        usable: dict[_Cell, float] = {}
        for cell, value in written.items():
            if value >= 0 and value != self.stored.item(cell):
                series = cell[1:]
                if not self.limits.item(0, *series) <= value <= self.limits.item(1, *series):
                    return None
                if self.is_usable.item(series):
                    usable[cell] = value
        for array, update in ((self.posted, posted), (self.stored, written), (self.usable, usable)):
            for cell, value in update.items():
                array[cell] = value
        change_counts = self.change_counts.copy()
        for column in {cell[2] for cell in usable}:
            change_counts[column] += 1
        return self._replace(latest_row=max(self.latest_row, last_row), change_counts=change_counts)

    def _add_empty_intervals(self, written: dict[_Cell, float]) -> bool:
        """Give each flow of 0 a speed of 0, as `write_rows` does. Return false if one is replaced.

        `compare_rows` would ignore the speed of that interval while the ring's flow is 0.
        """
        if "flow" in self.quantities:
            flow_index, speed_index = self.quantities.index("flow"), self.quantities.index("speed")
            for row, _, column in list(written):
                previous = self.stored.item(row, flow_index, column)
                if written.get((row, flow_index, column), previous) == 0:
                    written[row, speed_index, column] = 0
                elif previous == 0:
                    return False
        return True

    def get_posted_rows(self) -> tuple[Integers, dict[Quantity, Floats]]:
        """Return the rows that have a deferred reading, and their values [row, D]."""
        indexes = np.flatnonzero((self.posted >= 0).any(axis=(1, 2)))
        values = dict(zip(self.quantities, self.posted[indexes].swapaxes(0, 1), strict=True))
        return indexes + self.rows.start, values

    def find_readings(
        self, rows: Integers | range, columns: int | Integers, quantity: Quantity
    ) -> Booleans:
        """Return where `self.rows` have a reading. Array arguments are broadcast."""
        indexes = np.asarray(rows, np.int64) - self.rows.start
        inner_indexes = indexes.clip(0, len(self.rows) - 1)
        values = self.stored[inner_indexes, self.quantities.index(quantity), columns]
        return np.asarray((values >= 0) & (indexes == inner_indexes))

    def compare_rows(
        self, readings: ScreenedReadings, rows: Integers, values: Mapping[Quantity, Floats]
    ) -> Booleans:
        """Return the `rows` that would change a reading, whether it is deferred or not."""
        indexes = rows - self.rows.start
        inner_indexes = indexes.clip(0, len(self.rows) - 1)
        is_inside, others = (indexes == inner_indexes)[:, None], dict(values)
        is_changed, has_other = np.zeros((2, len(rows)), np.bool_)
        for quantity, array in values.items():
            if quantity in self.quantities:
                posted = self.posted[inner_indexes, self.quantities.index(quantity)]
                is_deferred = is_inside & (posted >= 0)
                is_changed |= (is_deferred & (array >= 0) & (array != posted)).any(axis=1)
                others[quantity] = np.where(is_deferred, np.float32(np.nan), array)
            has_other |= (others[quantity] >= 0).any(axis=1)
        return np.asarray(is_changed | has_other & readings.compare_rows(rows, others, range(0))[0])

    def restart_deferral(
        self, readings: ScreenedReadings, version: int
    ) -> "DeferredReadings | None":
        """Return the state after a confirming screening, if the limits are still recent."""
        if readings.targets.latest_row > self.screened_row + MAX_LIMIT_AGE:
            return None
        return self._replace(
            version=version,
            posted=np.full_like(self.posted, np.nan),
            stored=self.stored.copy(),
            usable=self.usable.copy(),
            change_counts=np.zeros_like(self.change_counts),
        )

    def is_confirmed(self, readings: ScreenedReadings) -> bool:
        """Return whether the screened `readings` have the usable values that were expected."""
        usable = readings.read_usable_values(self.rows, self.quantities)
        return not readings.get_shifts() and np.array_equal(usable, self.usable, equal_nan=True)


def start_deferral(readings: ScreenedReadings, version: int) -> DeferredReadings | None:
    """Return the state of screened `readings`, or None if no reading of them may be deferred."""
    if readings.target not in readings.means or readings.get_shifts():
        return None
    grid, latest_row, quantities = readings.grid, readings.targets.latest_row, list(readings.means)
    margin = grid.rows_per_bin - 1
    offsets = DEFERRABLE_ROW_OFFSETS
    rows = range(latest_row + offsets.start - margin, latest_row + offsets.stop + margin)
    sample_row_count = max(MIN_SAMPLE_ROW_COUNT, HOUR_S // grid.interval_s)
    all_rows = range(min(rows.start, latest_row + 1 - sample_row_count), rows.stop)
    stored = _read_stored_values(readings, all_rows, quantities)
    usable = readings.read_usable_values(all_rows, quantities)
    is_present = stored >= 0
    newest_indexes = len(stored) - 1 - is_present[::-1].argmax(axis=0)
    is_usable = np.take_along_axis(usable, newest_indexes[None], 0)[0] >= 0
    is_sample = is_present & ((usable >= 0) == is_usable)
    samples = np.where(is_sample, stored, np.float32(np.nan))
    extremes = np.array([np.fmin.reduce(samples), np.fmax.reduce(samples)])
    lowest, highest = np.sqrt(extremes)
    margins = RANGE_MARGIN * (highest - lowest) + LEVEL_MARGIN * highest
    widened = np.square([np.maximum(lowest - margins, 0), highest + margins])
    # A masked detector, such as one that sends only zeros, has recovered with any new value.
    limits = np.where(is_usable, widened, extremes)
    # The forecast of a closed road or of an event follows its readings by rules of its own.
    causes = readings.screener.causes.read_rows(all_rows)
    causes = causes[newest_indexes[quantities.index(readings.target)], np.arange(causes.shape[1])]
    is_excluded = (causes != Cause.NONE) & (causes < FIRST_SUSPECT)
    is_excluded = is_excluded | (is_usable & (readings.get_observed_days() < MIN_OBSERVED_DAYS))
    limits[:, is_excluded | (is_sample.sum(axis=0) < MIN_SAMPLE_COUNT)] = np.nan
    stored, usable = (item[-len(rows) :].copy() for item in (stored, usable))
    posted, counts = np.full_like(stored, np.nan), np.zeros(len(causes), np.int64)
    arrays = limits, is_usable, posted, stored, usable, counts
    return DeferredReadings(version, latest_row, latest_row, rows, quantities, *arrays)


def _read_stored_values(
    readings: ScreenedReadings, rows: range, quantities: list[Quantity]
) -> Floats:
    """Return [row, quantity, D]."""
    values = readings.read_unscreened_rows(rows)
    return np.array([values[quantity] for quantity in quantities]).swapaxes(0, 1)
