"""A ring buffer of per-detector values, addressed by row number (timestamp // interval_s)."""

import threading
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from splitcast.history.arrays import Integers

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
        # The extra last row is never written, and is read for every row outside the window.
        self._values = np.full((capacity + 1, width), fill_value, dtype)

    def advance_to(self, row: int) -> None:
        """Make row the latest row, unless a later one is."""
        with self._lock:
            if row > self.latest_row:
                reused = np.arange(max(self.latest_row, row - self.capacity) + 1, row + 1)
                self._values[reused % self.capacity] = self._fill_value
                self.latest_row = row

    def read_rows(self, rows: Integers, column: int | None = None) -> NDArray[Any]:
        """Return a new array [*rows.shape, width], or [*rows.shape, 1] for one column."""
        with self._lock:
            is_inside = (self.latest_row - rows).view(np.uint64) < self.capacity
            indices = np.where(is_inside, rows % self.capacity, self.capacity)
            if column is not None:
                return self._values[indices, column, None]
            return self._values.take(indices, axis=0)

    def write_rows(self, rows: Integers, values: NDArray[Any]) -> None:
        """Store values [len(rows), width]. Rows outside the window are ignored."""
        is_inside = (self.latest_row - rows).view(np.uint64) < self.capacity
        if not is_inside.all():
            rows, values = rows[is_inside], values[is_inside]
        with self._lock:
            self._values[rows % self.capacity] = values
