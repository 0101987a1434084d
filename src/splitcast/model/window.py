"""The readings around a batch of origins: today's recent bins, and the same times of earlier days.

A column is a mean at a fixed offset from the origin: the newest bins, then some earlier hours, then
the bins around each horizon. Everything in a window precedes its origin, except the labels.
"""

from dataclasses import dataclass, replace
from functools import lru_cache
from typing import NamedTuple, Protocol

import numpy as np

from splitcast.schema.arrays import Booleans, Floats, Integers
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S, HOUR_S, TimeGrid

NEAR_COUNT = 8  # bins
HOUR_AGES_S = (HOUR_S * np.array([0, 1, 2, 3, 4.5, 6, 8, 11, 15, 20])).astype(np.int64)
PAST_COUNT = NEAR_COUNT + len(HOUR_AGES_S)
HOUR_COLUMNS = slice(NEAR_COUNT, PAST_COUNT)
# The horizon of each future column, and its distance in bins from that horizon's label.
FUTURE_HORIZONS = np.array([0, 0, 0, 1, 1, 1, 2, 2, 2, 2, 2])
FUTURE_SHIFTS = np.array([-1, 0, 1, -1, 0, 1, -2, -1, 0, 1, 2])
COLUMN_COUNT = PAST_COUNT + len(FUTURE_SHIFTS)
LABEL_COLUMNS = PAST_COUNT + np.flatnonzero(FUTURE_SHIFTS == 0)

# Days before the origin. A forecast reads every day of the history; a training row only these.
TRAINING_LAGS = np.array([*range(1, 17), 20, 21, 22, 27, 28, 35, 42])

WEEK_LAG = 7
MIN_COPIED_VALUE = 10  # smaller counts repeat by chance

QUANTITIES: tuple[Quantity, ...] = ("flow", "speed", "occupancy")
COVARIATE_COLUMNS = np.array([0, 1, 2, 4, 7, *LABEL_COLUMNS[1:]])
COVARIATE_LAGS = np.array([0, 1, 2, 7, 14])  # in days


class ReadingSource(Protocol):
    @property
    def grid(self) -> TimeGrid: ...

    def has_quantity(self, quantity: Quantity) -> bool: ...

    def read_means(self, end_times: Integers, quantity: Quantity | None = None) -> Floats: ...

    def read_hour_means(self, end_times: Integers, quantity: Quantity) -> Floats: ...


class Levels(NamedTuple):
    """Positive long-term statistics [D] of one quantity."""

    means: Floats
    highs: Floats  # the 85th percentile; of speed, that is the free-flow speed


@dataclass(frozen=True, slots=True)
class Window:
    """Values are in the readings' unit, and NaN if they are missing."""

    quantity: Quantity
    grid: TimeGrid
    today: Floats  # [B, PAST_COUNT, D]
    labels: Floats  # [B, 3, D]
    days: Floats  # [B, COLUMN_COUNT, K, D]
    covariates: list[Floats | None]  # the other two quantities: [B, their column, their lag, D]
    lags: Integers  # [K] in days
    weekdays: Integers  # [B, 1 + K] of today and of each earlier day
    day_fractions: Floats  # [B] local time of day


def get_column_offsets(grid: TimeGrid) -> Integers:
    """Return [COLUMN_COUNT]: the seconds from the origin to the end of each column."""
    future_s = grid.label_ends_s[FUTURE_HORIZONS] + FUTURE_SHIFTS * grid.bin_s
    return np.concatenate([-np.arange(NEAR_COUNT) * grid.bin_s, -HOUR_AGES_S, future_s])


class _SplitTimes(NamedTuple):
    bins: Integers  # [B, column, ...] 0 in HOUR_COLUMNS
    hours: Integers  # those columns


class WindowTimes(NamedTuple):
    """The end times of a `Window`'s values, and its calendar. The arrays are shared."""

    today: _SplitTimes  # with the labels as further columns
    days: _SplitTimes
    covariates: Integers
    weekdays: Integers
    day_fractions: Floats


def get_window_times(
    grid: TimeGrid, origins: Integers, lags: Integers, hidden_s: Integers | int = 0
) -> WindowTimes:
    """The arguments are those of `read_window`."""
    arrays = origins, lags, origins - hidden_s
    return _compute_window_times(grid, *(tuple(item.tolist()) for item in arrays))


@lru_cache(maxsize=8)  # all blocks of a site read the same few
def _compute_window_times(grid: TimeGrid, *arguments: tuple[int, ...]) -> WindowTimes:
    origins, lags, visible_ends = map(np.array, arguments)
    times = origins[:, None] - DAY_S * np.append(0, lags)  # [B, 1 + K]
    local_times = grid.convert_to_local(times.ravel()).reshape(times.shape)
    zone_offsets_s, column_offsets_s = local_times - times, get_column_offsets(grid)
    end_times = times[:, None] + column_offsets_s[:, None]  # [B, column, 1 + K]
    last_times = origins + column_offsets_s[-1]
    if (zone_offsets_s != (grid.convert_to_local(last_times) - last_times)[:, None]).any():
        # Each column has the same local time on every day, also across a clock change.
        hours, indices = np.unique((end_times - 1) // HOUR_S * HOUR_S, return_inverse=True)
        zone_offsets_s = (grid.convert_to_local(hours) - hours)[indices].reshape(end_times.shape)
        end_times += zone_offsets_s[:, :, :1] - zone_offsets_s
    label_times = end_times[:, LABEL_COLUMNS, 0]
    end_times[:, :, 0] *= end_times[:, :, 0] <= visible_ends[:, None]  # 0 is never stored
    dates = local_times[:, :1] // DAY_S - np.append(0, lags)
    return WindowTimes(
        _split_times(np.hstack([end_times[:, :PAST_COUNT, 0], label_times])),
        _split_times(end_times[:, :, 1:]),
        end_times[:, COVARIATE_COLUMNS[:, None], COVARIATE_LAGS],
        grid.get_weekdays(dates.ravel()).reshape(dates.shape),
        (local_times[:, 0] % DAY_S / DAY_S).astype(np.float32),
    )


def _split_times(end_times: Integers) -> _SplitTimes:
    times = _SplitTimes(end_times.copy(), end_times[:, HOUR_COLUMNS].copy())
    times.bins[:, HOUR_COLUMNS] = 0
    return times


def read_window(
    source: ReadingSource,
    quantity: Quantity,
    origins: Integers,
    lags: Integers,
    hidden_s: Integers | int = 0,
    days: Floats | None = None,
) -> Window:
    """Read `quantity` at origins [B], without the last hidden_s [B]. `lags` starts 1, 2, ... 14.

    `days` is `Window.days`, if the caller has it already.
    """
    times = get_window_times(source.grid, origins, lags, hidden_s)
    today = _read_columns(source, quantity, times.today)
    if days is None:
        days = _read_columns(source, quantity, times.days)
    labels = today[:, PAST_COUNT:]
    np.copyto(
        labels, np.nan, where=find_copied_labels(labels, days[:, LABEL_COLUMNS, WEEK_LAG - 1])
    )
    return Window(
        quantity=quantity,
        grid=source.grid,
        today=today[:, :PAST_COUNT],
        labels=labels,
        days=days,
        covariates=[
            source.read_means(times.covariates, name) if source.has_quantity(name) else None
            for name in QUANTITIES
            if name != quantity
        ],
        lags=lags,
        weekdays=times.weekdays.copy(),
        day_fractions=times.day_fractions.copy(),
    )


def hide_detectors(window: Window, is_hidden: Booleans) -> Window:
    """Return `window` without today's readings of the detectors of is_hidden [D]."""
    covariates = [None if item is None else item.copy() for item in window.covariates]
    for values in covariates:
        if values is not None:
            values[:, :, 0, is_hidden] = np.nan
    today = np.where(is_hidden, np.float32("nan"), window.today)
    return replace(window, today=today, covariates=covariates)


def find_copied_labels(labels: Floats, week_earlier: Floats) -> Booleans:
    """[.., 3, D] -> [.., 1, D]. Some publishers fill a gap with last week, which is not traffic."""
    is_equal = (labels == week_earlier) & (labels >= MIN_COPIED_VALUE)
    return np.asarray(is_equal.all(axis=-2, keepdims=True))


def _read_columns(source: ReadingSource, quantity: Quantity, times: _SplitTimes) -> Floats:
    columns = source.read_means(times.bins, quantity)
    columns[:, HOUR_COLUMNS] = source.read_hour_means(times.hours, quantity)
    return columns
