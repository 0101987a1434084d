"""A ring buffer of the newest readings, addressed by row number (timestamp // interval_s)."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitcast.history.arrays import Floats, Integers, replace_nan, sum_trailing_rows
from splitcast.history.time_grid import DAY_S
from splitcast.region.manifest import Quantity, RegionParameters

COVARIATES: tuple[Quantity, ...] = ("speed", "occupancy")
STUCK_WINDOW_S = 2400
STUCK_WINDOW_MIN_ROWS = 16
STUCK_REPEAT_FRACTION = 0.75


def encode_covariate(quantity: Quantity, values: Floats) -> NDArray[np.uint8]:
    """Compress readings to one byte each, with 0 for NaN.

    The occupancy scale is logarithmic, so it covers both fractions and percentages.
    """
    codes = values * 1.5 if quantity == "speed" else 22 * np.log(np.maximum(values, 1e-3)) + 153
    codes += 0.5
    return replace_nan(codes.clip(1, 255, out=codes)).astype(np.uint8)


def average_usable(targets: Floats) -> tuple[Floats, Floats]:
    """Return the mean (0 if none) and count of the usable targets along axis 0. Overwrites them."""
    counts = (targets >= 0).view(np.uint8).sum(axis=0, dtype=np.uint16).astype(np.float32)
    totals = np.fmax(targets, np.zeros(counts.shape, np.float32), out=targets).sum(axis=0)
    totals /= counts + 1e-20
    return totals, counts


def average_or_nan(targets: Floats) -> Floats:
    """Return the mean of the usable readings along axis 0, NaN if there is none."""
    means, counts = average_usable(targets)
    means[counts == 0] = np.nan
    return means


class ReadingBuffer:
    """Holds the target quantity exactly, and speed and occupancy as one-byte covariates.

    A missing target is NaN and a stuck one is stored negated, so `value >= 0` means usable.
    """

    def __init__(self, parameters: RegionParameters, detector_count: int) -> None:
        self.capacity = parameters.history_days * DAY_S // parameters.interval_s
        self.latest_row = -1
        self._target = parameters.target
        self._stuck_rows = max(STUCK_WINDOW_MIN_ROWS, STUCK_WINDOW_S // parameters.interval_s)
        # The extra last row stays missing, and is read for every row outside the window.
        self._targets = np.full((self.capacity + 1, detector_count), np.nan, np.float32)
        self._covariates = np.zeros((self.capacity + 1, len(COVARIATES), detector_count), np.uint8)

    def write(self, rows: Integers, values: dict[Quantity, Floats]) -> range:
        """Merge values [len(rows), D] and return the rows whose targets may have changed."""
        is_overwrite = rows.min() <= self.latest_row
        self._advance(int(rows.max()))
        retained = rows > self.latest_row - self.capacity
        if not retained.any():
            return range(0)
        if not retained.all():
            rows, values = rows[retained], {name: item[retained] for name, item in values.items()}
        indices = rows % self.capacity
        for channel, quantity in enumerate(COVARIATES):
            if quantity in values and quantity != self._target:
                codes = encode_covariate(quantity, values[quantity])
                if is_overwrite:
                    codes = np.where(codes > 0, codes, self._covariates[indices, channel])
                self._covariates[indices, channel] = codes
        if (targets := values.get(self._target)) is not None:
            self._targets[indices] = np.where(np.isfinite(targets), targets, self._targets[indices])
        return self._mark_stuck(int(rows.min()), int(rows.max()) + 1)

    def read_targets(self, rows: Integers) -> Floats:
        """Return [*rows.shape, D]: NaN if missing, negated if stuck."""
        return self._read_rows(self._targets, rows)

    def read_covariates(self, rows: Integers) -> NDArray[np.uint8]:
        """Return the codes [*rows.shape, covariate, D]: 0 if missing."""
        return self._read_rows(self._covariates, rows)

    def _read_rows(self, ring: NDArray[Any], rows: Integers) -> NDArray[Any]:
        indices = rows % self.capacity
        indices[(self.latest_row - rows) // self.capacity != 0] = self.capacity
        return ring.take(indices, axis=0)

    def _advance(self, row: int) -> None:
        reused = np.arange(max(self.latest_row, row - self.capacity) + 1, row + 1) % self.capacity
        self._targets[reused] = np.nan
        self._covariates[reused] = 0
        self.latest_row = max(self.latest_row, row)

    def _mark_stuck(self, start: int, stop: int) -> range:
        """Update the stuck marks around rows start to stop; return the rows that were checked.

        A window is stuck if a positive value repeats in most of its rows and never changes.
        """
        length = self._stuck_rows
        start = max(start - length, self.latest_row - self.capacity + 1)
        stop = min(stop + length, self.latest_row + 1)
        values = np.abs(self.read_targets(np.arange(start - length, stop + length)))
        changes = np.abs(values[1:] - values[:-1])
        scores = ((changes == 0) & (values[1:] > 0)) - np.int32(length) * (changes > 0)
        window_ends = sum_trailing_rows(scores, length - 1) >= STUCK_REPEAT_FRACTION * length
        if window_ends.any():
            window_counts = sum_trailing_rows(window_ends[::-1].astype(np.int32), length)[::-1]
            np.negative(values[1:], out=values[1:], where=window_counts > 0)
        self._targets[np.arange(start, stop) % self.capacity] = values[length:-length]
        return range(start, stop)
