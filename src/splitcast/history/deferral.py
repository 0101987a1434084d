"""Readings that are in a block's rings, but whose screening is deferred.

Screening one row costs a block as much for one detector as for all, and a large site's feed may
send each minute in many posts. A reading may therefore wait for the block's next screening if it
resembles its detector's last hour, so that screening is very likely to treat it like those.
journal/scattered-posts.md has the measurements.
"""

from dataclasses import dataclass, replace

import numpy as np

from splitcast.history.screened_readings import ScreenedReadings
from splitcast.history.screening.causes import FIRST_SUSPECT, Cause
from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import HOUR_S

# From the newest screened row. Screening resumes from a recent checkpoint for any row in between.
DEFERRABLE_ROW_OFFSETS = range(-15, 9)
MAX_LIMIT_AGE = 1  # in rows
MIN_SAMPLE_ROW_COUNT, MIN_SAMPLE_COUNT = 12, 6  # from which a detector's limits are computed
# Beyond the extremes of the samples' square roots: a share of their range, and one of the highest.
RANGE_MARGIN, LEVEL_MARGIN = 0.5, 0.05
MIN_OBSERVED_DAYS = 1.5  # the forecast of a newer detector is computed from rounded readings


@dataclass(frozen=True, slots=True, eq=False)
class DeferredReadings:
    """The newest rows of one version of a block, with the readings that were deferred since."""

    version: int
    screened_row: int  # the newest one
    rows: range  # which cover every bin that has a deferrable row
    quantities: list[Quantity]
    limits: Floats  # [2, quantity, D] the lowest and highest deferrable reading, or NaN
    is_usable: Booleans  # [quantity, D] the detector's newest screened reading is
    stored: Floats  # [row, quantity, D]
    usable: Floats  # [row, quantity, D] as `read_usable_values` is expected to return them
    change_counts: Integers  # [D] of the writes that have changed `usable`

    def can_defer_rows(self, rows: Integers) -> bool:
        offsets = rows.item(0) - self.screened_row, rows.item(-1) - self.screened_row
        return all(offset in DEFERRABLE_ROW_OFFSETS for offset in offsets)

    def add_rows(self, readings: ScreenedReadings, rows: range) -> "DeferredReadings | None":
        """Return a copy with the `rows` just written, or None if they must be screened now."""
        if len(readings.means) != len(self.quantities):
            return None
        span = slice(rows.start - self.rows.start, rows.stop - self.rows.start)
        written = _read_stored_values(readings, rows, self.quantities)
        is_changed = (written != self.stored[span]) & (written >= 0)
        if (is_changed & ~((written >= self.limits[0]) & (written <= self.limits[1]))).any():
            return None
        stored, usable = self.stored.copy(), self.usable.copy()
        stored[span] = written
        is_changed &= self.is_usable
        np.copyto(usable[span], written, where=is_changed)
        change_counts = self.change_counts + is_changed.any(axis=(0, 1))
        return replace(self, stored=stored, usable=usable, change_counts=change_counts)

    def restart_deferral(
        self, readings: ScreenedReadings, version: int
    ) -> "DeferredReadings | None":
        """Return the state after a confirming screening, if the limits are still recent."""
        if readings.targets.latest_row > self.screened_row + MAX_LIMIT_AGE:
            return None
        return replace(self, version=version, change_counts=np.zeros_like(self.change_counts))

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
    change_counts = np.zeros(len(causes), np.int64)
    return DeferredReadings(
        version, latest_row, rows, quantities, limits, is_usable, stored, usable, change_counts
    )


def _read_stored_values(
    readings: ScreenedReadings, rows: range, quantities: list[Quantity]
) -> Floats:
    """Return [row, quantity, D]."""
    values = readings.read_unscreened_rows(rows)
    return np.array([values[quantity] for quantity in quantities]).swapaxes(0, 1)
