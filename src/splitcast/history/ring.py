"""A ring buffer of per-detector values, addressed by row number (timestamp // interval_s)."""

import threading
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from splitcast.compiler.gather import gather_rows
from splitcast.compiler.row_loops import convert_values
from splitcast.schema.arrays import Floats, Integers, mask_values

NO_ROW = np.iinfo(np.int64).max  # later than every row
MISSING_CODE = np.iinfo(np.uint16).max
SEARCHED_ROW_COUNT = 4096  # at once
MIN_COMPARED_ROW_COUNT = 64  # a longer write that changes nothing leaves mapped pages clean


class Ring:
    """The capacity rows that end with latest_row. Every other row reads as fill_value.

    One thread may write while others read. With a denominator, float32 values take 2 bytes for as
    long as each is exactly a 16-bit integer divided by it. Reads are the same either way.
    """

    def __init__(
        self,
        capacity: int,
        width: int,
        dtype: DTypeLike,
        fill_value: float = np.nan,
        denominator: int = 0,
    ) -> None:
        self.capacity, self.dtype = capacity, np.dtype(dtype)
        self.latest_row = -1
        self._denominator = denominator
        self._fill_value = MISSING_CODE if denominator else fill_value
        self._lock = threading.Lock()
        # The last row stands for every row outside the window. advance_to allocates the others.
        self._values = np.full((1, width), self._fill_value, np.uint16 if denominator else dtype)

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name != "_lock"}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, _lock=threading.Lock())

    def advance_to(self, row: int) -> None:
        """Make row the latest row, unless a later one is."""
        if row > self.latest_row:
            with self._lock:
                reused = range(max(self.latest_row, row - self.capacity) + 1, row + 1)
                was_empty, self.latest_row = self.latest_row < 0, row
                if was_empty:
                    self._values = self._values.repeat(self.capacity + 1, axis=0)
                else:
                    self._values[self._find_indices(reused)] = self._fill_value

    def read_rows(
        self, rows: Integers | range, column: int | Integers | None = None
    ) -> NDArray[Any]:
        """Return a new array [*rows.shape, width], or [*rows.shape, 1] for a column per row."""
        if self._denominator and column is None:
            return self.read_floats(rows)
        with self._lock:
            indices, denominator = self._find_indices(rows), self._denominator
            if column is not None:
                stored = self._values[indices, column, None].copy()
            elif isinstance(indices, slice):
                stored = self._values[indices].copy()
            else:
                stored = self._values.take(indices, axis=0)
        return _decode_values(stored, denominator) if denominator else stored

    def read_floats(self, rows: Integers | range, is_padded: bool = False) -> Floats:
        """Like `read_rows`, but as float32 even if the ring's dtype is float16.

        With `is_padded`, the result is a view of an array with `compute_padded_width` columns.
        """
        with self._lock:
            if isinstance(indices := self._find_indices(rows), slice):
                indices = np.arange(indices.start, indices.stop)
            return gather_rows(self._values, indices, self._denominator, None, is_padded)

    def find_last_rows(self, rows: range, columns: Integers) -> Integers:
        """Return, for each of columns, the last of rows that has a value of 0 or more, or -1."""
        last_rows = np.full(len(columns), -1)
        for stop in range(rows.stop, rows.start, -SEARCHED_ROW_COUNT):
            with self._lock:
                span = range(max(stop - SEARCHED_ROW_COUNT, rows.start), stop)
                stored = self._values[self._find_indices(span)]
                is_present = stored != MISSING_CODE if self._denominator else stored >= 0
            if (is_found := (last_rows < 0) & np.logical_or.reduce(is_present)[columns]).any():
                last_rows[is_found] = stop - 1 - is_present[::-1, columns[is_found]].argmax(axis=0)
            if (last_rows >= 0).all():
                break
        return last_rows

    def write_rows(self, rows: Integers | range, values: NDArray[Any]) -> None:
        """Store values [len(rows), width]. Rows outside the window are ignored."""
        stored = self._encode_values(convert_values(values, self.dtype))
        with self._lock:
            indices = self._find_indices(rows)
            is_long = len(rows) >= MIN_COMPARED_ROW_COUNT
            if not (is_long and self._values[indices].tobytes() == stored.tobytes()):
                self._values[indices] = stored
                self._values[-1] = self._fill_value

    def _encode_values(self, values: NDArray[Any]) -> NDArray[Any]:
        """Return values as they are stored. One that has no code converts the ring to float32."""
        if not self._denominator:
            return values
        scaled = values * self._denominator
        np.fmin(scaled, np.full_like(scaled, MISSING_CODE), out=scaled)  # a scalar is slower
        codes: NDArray[np.uint16] = np.rint(scaled, out=scaled).astype(np.uint16)
        # Only a NaN differs from its decoded value.
        differences = gather_rows(codes, np.arange(len(codes)), self._denominator) != values
        if np.count_nonzero(differences) == np.count_nonzero(values != values):
            return codes
        decoded = _decode_values(self._values, self._denominator)
        with self._lock:
            self._values, self._denominator, self._fill_value = decoded, 0, np.nan
        return values

    def _find_indices(self, rows: Integers | range) -> Integers | slice:
        """A range of consecutive rows is usually a slice, which is several times faster."""
        if isinstance(rows, range):
            start = rows.start % self.capacity
            is_inside = (
                self.latest_row - self.capacity < rows.start <= rows.stop <= self.latest_row + 1
            )
            if is_inside and start + len(rows) < len(self._values):
                return slice(start, start + len(rows))
            rows = np.arange(rows.start, rows.stop)
        ages, fill_index = (self.latest_row - rows).view(np.uint64), len(self._values) - 1
        return np.where(ages < fill_index, rows % self.capacity, fill_index)


def _decode_values(codes: NDArray[np.uint16], denominator: int) -> Floats:
    values = codes.astype(np.float32)
    values /= denominator
    return mask_values(values, codes == MISSING_CODE)
