"""Some detectors of several blocks, read like one block."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from splitcast.history.deferral import DeferredReadings
from splitcast.history.history import History
from splitcast.schema.arrays import Floats, Integers, average_trailing_rows
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import HOUR_S, TimeGrid


class ColumnTimes:
    """The end times that a `ColumnView` can read. Time 0, which has no reading, is among them."""

    def __init__(self, grid: TimeGrid, bin_times: Integers, hour_times: Integers) -> None:
        self.middle_age_s = HOUR_S // 2 // grid.interval_s * grid.interval_s
        self.hours = np.union1d(hour_times, 0)
        self.bins = np.union1d(np.append(bin_times, self.hours - self.middle_age_s), 0)

    def read_table(self, history: History, quantities: Sequence[Quantity]) -> Floats:
        """Return [time, D]: the bins of each of `quantities`, and then the target's hours."""
        means = [history.read_means(self.bins, quantity) for quantity in quantities]
        return np.concatenate([*means, history.read_hour_means(self.hours)])


class BlockColumns(NamedTuple):
    history: History
    deferred: DeferredReadings
    columns: Integers


class ColumnView:
    """Has each of N detectors twice: as screened, and then with its deferred readings.

    The methods are those of `History`, with 2 * N columns. All blocks have the same quantities.
    """

    def __init__(self, parts: Sequence[BlockColumns], times: ColumnTimes, table: Floats) -> None:
        """`table` has the N columns of `times.read_table`."""
        self.grid, self._quantities = parts[0].history.grid, parts[0].deferred.quantities
        self._target, self._times = parts[0].history.parameters.target, times
        self._latest_timestamp = max(x.history.latest_timestamp or 0 for x in parts)
        usable = np.concatenate([x.deferred.usable.take(x.columns, axis=2) for x in parts], 2)
        rows_per_bin, count = self.grid.rows_per_bin, table.shape[1]
        means = average_trailing_rows(usable, rows_per_bin, 1)  # [last row, quantity, N]
        first_rows = [x.deferred.rows.start + rows_per_bin - 1 for x in parts]
        indexes = (times.bins // self.grid.interval_s - 1)[:, None] - np.repeat(
            first_rows, [len(x.columns) for x in parts]
        )
        bins, columns = ((indexes >= 0) & (indexes < len(means))).nonzero()
        doubled = np.concatenate([table, table], 1)
        self._hour_means = doubled[-len(times.hours) :]
        self._means = doubled[: -len(times.hours)].reshape(-1, len(times.bins), 2 * count)
        self._means[:, bins, count + columns] = means[indexes[bins, columns], :, columns].T

    def has_quantity(self, quantity: Quantity) -> bool:
        return quantity in self._quantities

    def read_means(self, end_times: Integers, quantity: Quantity | None = None) -> Floats:
        means: Floats = self._means[self._quantities.index(quantity or self._target)]
        return _select_rows(means, self._times.bins, end_times)

    def read_hour_means(self, end_times: Integers, quantity: Quantity) -> Floats:
        """Only the target has hourly means. For another quantity, the middle bin stands in."""
        end_times = end_times * (end_times <= self._latest_timestamp + self.grid.interval_s)
        if quantity != self._target:
            return self.read_means(end_times - self._times.middle_age_s, quantity)
        return _select_rows(self._hour_means, self._times.hours, end_times)


def _select_rows(values: Floats, times: Integers, end_times: Integers) -> Floats:
    indexes = times.searchsorted(end_times)
    assert (times[indexes] == end_times).all(), "an end time is not among the ColumnTimes"
    return values.take(indexes, axis=0)
