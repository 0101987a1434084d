"""Whole-span arrays of readings, for the controls and the slices.

They share no profile code with the product, so that a change of its model cannot weaken a control.
"""

import numpy as np

from splitcast.evaluation.dataset import Dataset
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S, SATURDAY, TimeGrid

# Weights of a source day in another day's profile; 1 if both are Monday to Friday.
SAME_WEEKDAY_WEIGHT = 2.0
OTHER_WEEKEND_DAY_WEIGHT = 0.3
OTHER_DAY_TYPE_WEIGHT = 0.005
DAILY_DECAY = 0.97


def shift_rows(values: Floats, lag: int) -> Floats:
    """Return an array whose row r is `values[r - lag]`, or NaN if that is out of range."""
    if not lag:
        return values
    shifted = np.full_like(values, np.nan)
    if (count := len(values) - abs(lag)) > 0:
        shifted[max(lag, 0) :][:count] = values[max(-lag, 0) :][:count]
    return shifted


def apply_feed_delays(values: Floats, dataset: Dataset) -> Floats:
    """Shift each detector's column of `values` [row, detector, ...] by the delay of its feed."""
    delayed = np.empty_like(values)
    for delay, columns in dataset.group_columns_by_delay().items():
        delayed[:, columns] = shift_rows(values[:, columns], delay)
    return delayed


def compute_window_means(values: Floats, first_offset: int, last_offset: int) -> Floats:
    """Return at row r the mean of the finite rows from r + first_offset to r + last_offset."""
    rows = np.arange(len(values))
    starts, stops = (np.clip(rows + k, 0, len(values)) for k in (first_offset, last_offset + 1))
    padded = np.vstack([np.full_like(values[:1], np.nan), values])
    sums, counts = np.nancumsum(padded, 0, dtype=float), np.isfinite(padded).cumsum(0)
    return divide_or_nan(sums[stops] - sums[starts], counts[stops] - counts[starts])


def divide_or_nan(totals: np.ndarray, counts: np.ndarray) -> Floats:
    return np.asarray(totals / np.where(counts > 0, counts, np.nan), np.float32)


def fill_missing(values: Floats, fallback: Floats | float) -> Floats:
    return np.where(np.isfinite(values), values, fallback).astype(np.float32, copy=False)


class BinSeries:
    """One quantity as [row, detector]. Row r is the bin that ends at origin row r.

    The rows continue for an hour after the dataset, so that every horizon has a profile.
    """

    def __init__(self, dataset: Dataset, quantity: Quantity) -> None:
        grid = TimeGrid(dataset.parameters)
        self.bin_rows = grid.rows_per_bin
        self.hour_rows, self.day_rows = HOUR_S // grid.interval_s, DAY_S // grid.interval_s
        self.leads = dataset.get_label_leads()
        padding = ((1, self.hour_rows), (0, 0))
        self.newest = np.pad(dataset.values[quantity], padding, constant_values=np.nan)
        self.values = compute_window_means(self.newest, 1 - self.bin_rows, 0)

        times = dataset.get_time(-1) + grid.interval_s * np.arange(len(self.values))
        days, self.columns = np.divmod(
            grid.convert_to_local(times) // grid.interval_s, self.day_rows
        )
        self.days = days - days[0]
        self.weekdays = grid.get_weekdays(np.arange(days[0], days.max() + 1))
        shape = (len(self.weekdays), self.day_rows, self.values.shape[1])
        self.by_day = np.full(shape, np.nan, np.float32)
        self.by_day[self.days, self.columns] = self.values
        # [day, source day]
        self.ages = np.subtract.outer(np.arange(shape[0]), np.arange(shape[0]))
        self.is_same_weekday: Booleans = self.weekdays[:, None] == self.weekdays
        is_weekend = self.weekdays >= SATURDAY
        self.is_same_type = self.is_same_weekday | (~is_weekend[:, None] & ~is_weekend)
        self.day_weights = DAILY_DECAY ** np.abs(self.ages) * np.select(
            [self.is_same_weekday, self.is_same_type, is_weekend[:, None] & is_weekend],
            [SAME_WEEKDAY_WEIGHT, 1.0, OTHER_WEEKEND_DAY_WEIGHT],
            OTHER_DAY_TYPE_WEIGHT,
        )

    def average_days(self, weights: np.ndarray) -> Floats:
        """Return [row, detector]: the mean of the same time of day, by `weights` [day, source]."""
        totals, counts = (
            np.tensordot(weights.astype(np.float32), term, 1)
            for term in (np.nan_to_num(self.by_day), np.isfinite(self.by_day))
        )
        return self._read_rows(divide_or_nan(totals, counts))

    def compute_day_medians(self, is_source: Booleans) -> Floats:
        """Return [row, detector]: the median of the same time of day, over [day, source]."""
        medians = np.full_like(self.by_day, np.nan)
        for day in np.flatnonzero(is_source.any(axis=1)):
            ordered = np.sort(self.by_day[is_source[day]], axis=0)  # NaN is last
            counts = np.isfinite(ordered).sum(axis=0)
            middle = np.stack([(counts - 1) // 2, counts // 2])
            medians[day] = np.take_along_axis(ordered, middle, axis=0).mean(axis=0)
        return self._read_rows(medians)

    def _read_rows(self, by_day: Floats) -> Floats:
        rows: Floats = by_day[self.days, self.columns]
        return rows
