"""A ring buffer of per-detector values, addressed by row number (timestamp // interval_s)."""

import threading
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from splitcast.schema.arrays import Integers

NO_ROW = np.iinfo(np.int64).max  # later than every row


class Ring:
    """The capacity rows that end with latest_row. Every other row reads as fill_value.

    One thread may write while others read.
    """

    def __init__(
        self, capacity: int, width: int, dtype: DTypeLike, fill_value: float = np.nan
    ) -> None:
        self.capacity = capacity
        self.latest_row = -1
        self._fill_value = fill_value
        self._lock = threading.Lock()
        # The extra last row stands for every row outside the window.
        self._values = np.full((capacity + 1, width), fill_value, dtype)

    def advance_to(self, row: int) -> None:
        """Make row the latest row, unless a later one is."""
        if row > self.latest_row:
            with self._lock:
                reused = range(max(self.latest_row, row - self.capacity) + 1, row + 1)
                was_empty, self.latest_row = self.latest_row < 0, row
                if not was_empty:
                    self._values[self._find_indices(reused)] = self._fill_value

    def read_rows(
        self, rows: Integers | range, column: int | Integers | None = None
    ) -> NDArray[Any]:
        """Return a new array [*rows.shape, width], or [*rows.shape, 1] for a column per row."""
        with self._lock:
            indices = self._find_indices(rows)
            if column is not None:
                return self._values[indices, column, None].copy()
            if isinstance(indices, slice):
                return self._values[indices].copy()
            return self._values.take(indices, axis=0)

    def write_rows(self, rows: Integers | range, values: NDArray[Any]) -> None:
        """Store values [len(rows), width]. Rows outside the window are ignored."""
        with self._lock:
            self._values[self._find_indices(rows)] = values
            self._values[self.capacity] = self._fill_value

    def _find_indices(self, rows: Integers | range) -> Integers | slice:
        """A range of consecutive rows is usually a slice, which is several times faster."""
        if isinstance(rows, range):
            start = rows.start % self.capacity
            is_inside = (
                self.latest_row - self.capacity < rows.start <= rows.stop <= self.latest_row + 1
            )
            if is_inside and start + len(rows) <= self.capacity:
                return slice(start, start + len(rows))
            rows = np.arange(rows.start, rows.stop)
        ages = (self.latest_row - rows).view(np.uint64)
        return np.where(ages < self.capacity, rows % self.capacity, self.capacity)
