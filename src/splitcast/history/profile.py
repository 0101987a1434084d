"""Time-of-day profiles, and the per-detector statistics that are measured against them."""

import math

import numpy as np

from splitcast.history.arrays import Booleans, Floats, Integers, replace_nan
from splitcast.history.time_grid import SATURDAY, TimeGrid

SMOOTHING_KERNEL = np.array([1, 2, 3, 2, 1], np.float32)
SAME_WEEKDAY_WEIGHT = 2.0
OTHER_WEEKEND_DAY_WEIGHT = 0.3
OTHER_DAY_TYPE_WEIGHT = 0.005
DAILY_DECAY = 0.97
MIN_CONFIDENCE = 0.2  # in a profile of only the other day type
FULL_CONFIDENCE_WEIGHT = 4.5  # total weight of the observed source days
STUCK_AT_ZERO_EXPECTED_TOTAL = 100
TREND_BLOCKS = (3, 24)
ANALOG_LAG_DAYS = np.array([1, 7, 14, 21])
_TREND_AGES = 1 + np.arange(max(TREND_BLOCKS))[:, None]


def compute_day_weights(weekdays: Integers) -> Floats:
    """Return [2, day, source day]: the weight of each source day in each day's two profiles.

    The first uses every day but its own, whose readings are the labels. The second, for trends,
    uses only earlier days: a trend reaches into yesterday, whose first profile contains today.
    """
    is_weekend = weekdays >= SATURDAY
    similarity = np.select(
        [
            weekdays[:, None] == weekdays,
            is_weekend[:, None] & is_weekend,
            is_weekend[:, None] != is_weekend,
        ],
        [SAME_WEEKDAY_WEIGHT, OTHER_WEEKEND_DAY_WEIGHT, OTHER_DAY_TYPE_WEIGHT],
        1.0,
    )
    ages = np.subtract.outer(np.arange(len(weekdays)), np.arange(len(weekdays)))
    similarity *= DAILY_DECAY ** np.abs(ages)
    np.fill_diagonal(similarity, 0)
    return np.array([similarity, np.tril(similarity)], np.float32)


def find_stuck_at_zero(
    means: Floats, validity: Floats, profiles: Floats, rows_per_bin: int
) -> Booleans:
    """Return where the bins along axis 0 hold only zeros, although each of them expects traffic."""
    is_stuck: Booleans = means.sum(axis=0) == 0
    if is_stuck.any():
        expected_totals = profiles.min(axis=0) * validity.sum(axis=0) * rows_per_bin
        is_stuck &= expected_totals > STUCK_AT_ZERO_EXPECTED_TOTAL
    return is_stuck


class Profile:
    """Bin means by local day and time of day. Call refresh between a write and a read.

    A write invalidates only its own times of day, so a live feed costs one block (about an hour)
    of each day per refresh. The last day is tomorrow, for horizons that cross midnight.
    """

    def __init__(self, grid: TimeGrid, history_days: int, detector_count: int, seed: int) -> None:
        self._grid = grid
        # A new day invalidates every block. Colocated sites begin it at different times.
        self._new_day_delay = seed % max(grid.bins_per_day // 6, 1)  # in bins
        self._day_count = history_days + 2
        self._first_day = -self._day_count
        self._first_observed_day = 0  # index into the stored days
        self._blocks_per_day = math.gcd(24, grid.bins_per_day)
        self.bins_per_block = grid.bins_per_day // self._blocks_per_day
        shape = (self._day_count, grid.bins_per_day, detector_count)
        # The extra last bin stays missing, and is read for every bin outside the stored days.
        self._flat_means = np.full((shape[0] * shape[1] + 1, detector_count), np.nan, np.float32)
        self._means = self._flat_means[:-1].reshape(shape)
        self._confidences: Floats = np.zeros((self._day_count, detector_count), np.float32)
        self._profiles = np.full(shape, np.nan, np.float32)
        self._day_weights: Floats = np.zeros((2, self._day_count, self._day_count), np.float32)
        # Per block, the sums of: valid bins, value, squared value, deviation from the profile.
        self._sums = np.zeros((4, shape[0], self._blocks_per_day, detector_count), np.float32)
        lengths = np.array(TREND_BLOCKS, np.float32)[:, None]
        self._trend_weights = (np.arange(lengths.max()) < lengths) / lengths / self.bins_per_block
        columns = np.eye(self.bins_per_block, dtype=np.float32)
        self._smoothing = np.array([np.convolve(column, SMOOTHING_KERNEL) for column in columns])
        self._outdated_blocks: set[int] = set()
        self.mean: Floats = np.zeros(detector_count, np.float32)
        self.scale: Floats = np.ones(detector_count, np.float32)
        self.observed_days: Floats = np.zeros(detector_count, np.float32)

    def write(self, bins: Integers, means: Floats) -> None:
        """Store means [len(bins), D] at local bin numbers."""
        days, columns = np.divmod(bins, self._grid.bins_per_day)
        today = (int(bins.max()) - self._new_day_delay) // self._grid.bins_per_day
        self._advance(today + 2 - self._day_count)
        retained = days >= self._first_day
        self._means[days[retained] - self._first_day, columns[retained]] = means[retained]
        smoothed = columns[:, None] + np.arange(len(SMOOTHING_KERNEL)) - len(SMOOTHING_KERNEL) // 2
        blocks = smoothed // self.bins_per_block % self._blocks_per_day
        self._outdated_blocks.update(blocks.ravel().tolist())

    def is_wholly_outdated(self) -> bool:
        """True after a new day has shifted the stored days."""
        return len(self._outdated_blocks) == self._blocks_per_day

    def refresh(self) -> None:
        """Recompute what the writes since the last call invalidated."""
        if not self._outdated_blocks:
            return
        if self.is_wholly_outdated():
            weekdays = self._grid.get_weekdays(self._first_day + np.arange(self._day_count))
            self._day_weights = compute_day_weights(weekdays)
        while self._outdated_blocks:
            self._refresh_block(self._outdated_blocks.pop())
        daily_sums = np.ones(self._blocks_per_day, np.float32) @ self._sums[:3]
        self._first_observed_day = int(daily_sums[0].any(axis=1).argmax())
        source_weights = self._day_weights[0] @ daily_sums[0] / self._grid.bins_per_day
        support = np.sqrt(source_weights / FULL_CONFIDENCE_WEIGHT)
        self._confidences = np.minimum(MIN_CONFIDENCE + (1 - MIN_CONFIDENCE) * support, 1)
        counts, totals, squares = daily_sums.sum(axis=1)
        self.observed_days = counts / self._grid.bins_per_day
        site_mean = totals.sum() / max(counts.sum(), 1)
        self.mean = np.where(counts > 0, totals / np.maximum(counts, 1), site_mean)
        spread = np.sqrt(np.maximum(squares / np.maximum(counts, 1) - self.mean**2, 0))
        self.scale = np.maximum((spread + spread.mean()) / 2, max(0.1 * site_mean, 1e-3))

    def read_profiles(self, bins: Integers, offsets: Integers) -> Floats:
        """Return [*offsets.shape, B, D], NaN where no other day has readings."""
        profiles = self._profiles.reshape(-1, len(self.mean))
        indices = offsets[..., None] + (bins - self._first_day * self._grid.bins_per_day)
        if indices.max() >= len(profiles):
            # During a feed outage of over a day, use the same weekday of the last stored week.
            week = 7 * self._grid.bins_per_day
            indices += np.minimum((len(profiles) - 1 - indices) // week, 0) * week
        return profiles.take(indices % len(profiles), axis=0)

    def read_confidences(self, days: Integers) -> Floats:
        """Return [len(days), D]: from 0 to 1, how many similar days the profiles average."""
        return self._confidences.take(days - self._first_day, axis=0, mode="clip")

    def read_analog_days(self, bins: Integers, offsets: Integers) -> tuple[Floats, Floats]:
        """Return other days' means [len(offsets), lag, B, D] and their similarity [lag, B].

        A lag that reaches before the first reading is replaced by a later day of that weekday.
        """
        bins_per_day, last_day = self._grid.bins_per_day, self._day_count - 1
        days, columns = np.divmod(bins - self._first_day * bins_per_day, bins_per_day)
        sources = days - ANALOG_LAG_DAYS[:, None]
        sources += (sources < self._first_observed_day) * (ANALOG_LAG_DAYS[-1] + 7)
        similarity = self._day_weights[
            0, np.minimum(np.abs(days), last_day), sources % self._day_count
        ]
        sources[(sources < 0) | (sources > last_day)] = last_day + 2
        indices = sources * bins_per_day + columns + offsets[:, None, None]
        return self._flat_means.take(indices, axis=0, mode="clip"), similarity

    def read_trends(self, bins: Integers) -> Floats:
        """Return [trend, len(bins), D]: the mean deviation in the complete blocks before bins."""
        deviations = self._sums[3].reshape(-1, len(self.mean))
        blocks = bins // self.bins_per_block - self._first_day * self._blocks_per_day
        recent = deviations.take(blocks - _TREND_AGES, 0, mode="clip")
        trends: Floats = np.tensordot(self._trend_weights, recent, 1)
        return trends

    def _advance(self, first_day: int) -> None:
        shift = first_day - self._first_day
        if shift <= 0:
            return
        for day in range(self._day_count):
            self._means[day] = self._means[day + shift] if day + shift < self._day_count else np.nan
        self._first_day = first_day
        self._outdated_blocks.update(range(self._blocks_per_day))

    def _refresh_block(self, block: int) -> None:
        width, margin = self.bins_per_block, len(SMOOTHING_KERNEL) // 2
        start, stop = block * width, (block + 1) * width
        means = self._means.take(np.arange(start - margin, stop + margin), axis=1, mode="clip")
        valid = np.isfinite(means).astype(np.float32)  # [day, column, D]
        profiles, earlier = self._average_days(replace_nan(means), valid)
        inner = slice(margin, margin + width)
        is_stuck = find_stuck_at_zero(
            means[:, inner].swapaxes(0, 1),
            valid[:, inner].swapaxes(0, 1),
            profiles.swapaxes(0, 1),
            self._grid.rows_per_bin,
        )
        if is_stuck.any():
            valid *= ~is_stuck[:, None] | (means > 0)
            profiles, earlier = self._average_days(means, valid)
        self._profiles[:, start:stop] = profiles
        means, valid = means[:, inner], valid[:, inner]
        terms = (valid, means, means * means, replace_nan((means - earlier) * valid))
        self._sums[:, :, block] = [np.ones(width, np.float32) @ term for term in terms]

    def _average_days(self, means: Floats, valid: Floats) -> Floats:
        """Return both profiles [2, day, column, D] of a block. means and valid have margins."""
        totals, weights = (
            self._day_weights @ (self._smoothing @ term).reshape(self._day_count, -1)
            for term in (means, valid)
        )
        with np.errstate(invalid="ignore"):
            profiles: Floats = totals / weights
        return profiles.reshape(2, self._day_count, self.bins_per_block, -1)
