"""Reads a block's history as network inputs."""

from dataclasses import replace

import numpy as np

from splitcast.history.baselines import read_rounded_means
from splitcast.history.history import History
from splitcast.model.features import Inputs, build_inputs, mark_readings, replace_rows
from splitcast.model.levels import summarize_samples, summarize_window
from splitcast.model.window import (
    COVARIATE_LAGS,
    NEAR_COUNT,
    TRAINING_LAGS,
    Levels,
    hide_detectors,
    read_window,
)
from splitcast.schema.arrays import Booleans, Floats, Integers, average_present
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import HOUR_S

MIN_EXACT_COLUMNS = 12  # of a Window's days: 3 hours of readings, or 7 at hourly intervals
_HOUR_SAMPLE_AGES_S = np.array([HOUR_S // 6, HOUR_S * 2 // 3])


class SampleReader:
    """One version of a block's history, as a `ReadingSource`."""

    def __init__(self, history: History) -> None:
        self.history, self.version, self.grid = history, history.version, history.grid
        self.latest_timestamp = history.latest_timestamp
        day_count = max(history.parameters.history_days, COVARIATE_LAGS[-1] + 1)
        self._all_lags = np.arange(1, day_count)
        self._training_lags = TRAINING_LAGS[day_count > TRAINING_LAGS]
        self._levels: dict[Quantity, Levels] = {}
        self._dead_masks: dict[Quantity, Booleans] = {}
        self._mean_counts: Floats = np.zeros(len(history.detector_ids), np.float32)

    def is_current(self, history: History) -> bool:
        return self.history is history and self.version == history.version

    def has_quantity(self, quantity: Quantity) -> bool:
        return self.history.has_quantity(quantity)

    def get_levels(self, quantity: Quantity) -> Levels:
        if quantity not in self._levels:
            self._levels[quantity] = self._compute_levels(quantity)
        return self._levels[quantity]

    def get_mean_counts(self) -> Floats:
        """Return each column's mean flow: NaN if it has none, and 0 if the block has no flows."""
        if self.has_quantity("flow"):
            self.get_levels("flow")
        return self._mean_counts

    def read_means(self, end_times: Integers, quantity: Quantity | None = None) -> Floats:
        return self.history.read_means(end_times, quantity, is_padded=True)

    def read_hour_means(self, end_times: Integers, quantity: Quantity) -> Floats:
        """Only the target has hourly means. For another quantity, two bins of the hour stand in."""
        # An hour that the feed has not reached would be compared with whole hours of other days.
        interval_s = self.grid.interval_s
        end_times = end_times * (end_times <= (self.history.latest_timestamp or 0) + interval_s)
        if quantity == self.history.parameters.target:
            return self.history.read_hour_means(end_times)
        ages_s = _HOUR_SAMPLE_AGES_S // interval_s * interval_s
        first, second = self.history.read_means(np.add.outer(-ages_s, end_times), quantity)
        means: Floats = np.fmin(first, second)  # beside a NaN, the other bin counts twice
        means += np.fmax(first, second, out=first)
        means *= 0.5
        return means

    def read_rounded_means(self, end_times: Integers, quantity: Quantity) -> Floats:
        return read_rounded_means(self.history, end_times, quantity)

    def read_live_inputs(self, origin: int, quantity: Quantity) -> Inputs:
        """Round a new detector's first readings, which its forecast would otherwise reveal."""
        window = read_window(self, quantity, np.array([origin]), self._all_lags)
        levels = self.get_levels(quantity)
        counts = (window.today[0] >= 0).sum(axis=0)
        if (is_new := counts < MIN_EXACT_COLUMNS).any():
            counts[is_new] += (window.days[..., is_new] >= 0).sum(axis=(0, 1, 2))
            is_new = counts < MIN_EXACT_COLUMNS
        if not is_new.any():
            return build_inputs(window, levels, 1)
        source = _RoundingSource(self, quantity, is_new)
        samples = self.history.sample_window(quantity, source.read_means)
        rounded = window
        if counts[is_new].any():
            rounded = read_window(source, quantity, np.array([origin]), self._all_lags)
            samples = np.vstack([samples, rounded.today[0]])
        elif not (samples[:, is_new] >= 0).any():
            return build_inputs(window, levels, 1)
        means, highs = np.where(is_new, summarize_samples(samples).compute_levels(), levels)
        inputs = build_inputs(rounded, Levels(means, highs), 1)
        return replace(inputs, has_reading=mark_readings(window.today))

    def read_training_inputs(
        self, origins: Integers, quantity: Quantity, hidden_s: Integers, hides_dead: Booleans
    ) -> tuple[Inputs, Inputs]:
        """Return the rows' inputs twice: for the neighbors, and for the online member.

        In the rows of hides_dead [B], the member lacks the last day of each detector that is dead
        now. It keeps their labels, and so learns to forecast them from the others. The first
        result then has no rows of `day_features` and `day_values`, which only the trunk reads.
        """
        window = read_window(self, quantity, origins, self._training_lags, hidden_s)
        is_unlearned = self.history.find_unlearned_bins(origins[:, None] + self.grid.label_ends_s)
        window.labels[is_unlearned] = np.nan
        inputs = build_inputs(window, self.get_levels(quantity), 1)
        if (is_dead := self._dead_masks.get(quantity)) is None:
            is_dead = self._dead_masks[quantity] = self._find_dead_detectors(quantity)
        rows = np.flatnonzero(hides_dead & (inputs.has_label[:, 0] & is_dead).any(axis=1))
        if not len(rows):
            return inputs, inputs
        hidden, levels = hide_detectors(window, is_dead), self.get_levels(quantity)
        sent = replace(
            inputs, day_features=inputs.day_features[:0], day_values=inputs.day_values[:0]
        )
        return sent, replace_rows(inputs, rows.tolist(), hidden, levels)

    def _find_dead_detectors(self, quantity: Quantity) -> Booleans:
        """Return [D]: it has no reading in the block's newest NEAR_COUNT bins."""
        end_time = (self.latest_timestamp or 0) + self.grid.interval_s
        means = self.read_means(end_time - self.grid.bin_s * np.arange(NEAR_COUNT), quantity)
        return np.asarray(np.isnan(means).all(axis=0))

    def _compute_levels(self, quantity: Quantity) -> Levels:
        summary = summarize_window(self.history, quantity)
        if quantity == "flow":  # the levels have a floor, and a substitute for an unknown mean
            self._mean_counts = summary.compute_means()
        return summary.compute_levels()


class _RoundingSource:
    """A `ReadingSource` that rounds the readings of quantity in the columns of is_rounded [D]."""

    def __init__(self, reader: SampleReader, quantity: Quantity, is_rounded: Booleans) -> None:
        self.grid = reader.grid
        self._reader, self._quantity, self._is_rounded = reader, quantity, is_rounded

    def has_quantity(self, quantity: Quantity) -> bool:
        return self._reader.has_quantity(quantity)

    def read_means(self, end_times: Integers, quantity: Quantity | None = None) -> Floats:
        means = self._reader.read_means(end_times, quantity)
        is_affected = ((means >= 0) & self._is_rounded).any(axis=-1)
        if quantity == self._quantity and is_affected.any():
            rounded = self._reader.read_rounded_means(end_times[is_affected], self._quantity)
            means[is_affected] = np.where(self._is_rounded, rounded, means[is_affected])
        return means

    def read_hour_means(self, end_times: Integers, quantity: Quantity) -> Floats:
        means, bin_s = self._reader.read_hour_means(end_times, quantity), self.grid.bin_s
        is_replaced = (means >= 0) & self._is_rounded
        is_affected = is_replaced.any(axis=-1)
        bin_times = np.add.outer(-np.arange(0, HOUR_S, bin_s), end_times[is_affected])
        rounded = average_present(self.read_means(bin_times, quantity))
        means[is_replaced] = rounded[is_replaced[is_affected]]
        return means
