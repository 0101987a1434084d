"""Some detectors of several blocks, read like one block."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from splitcast.history.deferral import DeferredReadings
from splitcast.history.history import History
from splitcast.history.ring import gather_columns
from splitcast.schema.arrays import Floats, Integers, average_trailing_rows
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import HOUR_S


class BlockColumns(NamedTuple):
    history: History
    deferred: DeferredReadings
    columns: Integers


class ColumnView:
    """Has each of N detectors twice: as screened, and then with its deferred readings.

    The methods are those of `History`, with 2 * N columns. All blocks have the same quantities.
    """

    def __init__(self, parts: Sequence[BlockColumns]) -> None:
        self._blocks, self._columns = [x.history for x in parts], [x.columns for x in parts]
        self.grid, self._quantities = parts[0].history.grid, parts[0].deferred.quantities
        self._latest_timestamp = max(block.latest_timestamp or 0 for block in self._blocks)
        usable = np.concatenate([x.deferred.usable.take(x.columns, axis=2) for x in parts], 2)
        rows_per_bin = self.grid.rows_per_bin
        self._means = average_trailing_rows(usable, rows_per_bin, 1)  # [last row, quantity, N]
        first_rows = [x.deferred.rows.start + rows_per_bin - 1 for x in parts]
        self._first_rows = np.repeat(first_rows, list(map(len, self._columns)))

    def has_quantity(self, quantity: Quantity) -> bool:
        return quantity in self._quantities

    def read_means(self, end_times: Integers, quantity: Quantity | None = None) -> Floats:
        quantity = quantity or self._blocks[0].parameters.target
        rows = end_times // self.grid.interval_s - 1
        rings = [block.get_mean_ring(quantity) for block in self._blocks]
        means = np.tile(gather_columns(rings, rows, self._columns), 2)
        is_recent, count = rows >= self._first_rows.min(), len(self._first_rows)
        indexes = rows[is_recent][:, None] - self._first_rows
        inner_indexes = indexes.clip(0, len(self._means) - 1)
        deferred = self._means[inner_indexes, self._quantities.index(quantity), np.arange(count)]
        screened = means[is_recent, :count]
        means[is_recent, count:] = np.where(indexes == inner_indexes, deferred, screened)
        return means

    def read_hour_means(self, end_times: Integers, quantity: Quantity) -> Floats:
        """Only the target has hourly means. For another quantity, the middle bin stands in."""
        interval_s = self.grid.interval_s
        end_times = end_times * (end_times <= self._latest_timestamp + interval_s)
        if quantity != self._blocks[0].parameters.target:
            return self.read_means(end_times - HOUR_S // 2 // interval_s * interval_s, quantity)
        rings = [block.get_hour_mean_ring() for block in self._blocks]
        return np.tile(gather_columns(rings, end_times // self.grid.bin_s - 1, self._columns), 2)
