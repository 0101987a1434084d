"""Reads a site's history as network inputs."""

import numpy as np

from splitcast.history.arrays import Floats, Integers
from splitcast.history.history import History
from splitcast.history.time_grid import DAY_S, HOUR_S
from splitcast.model.features import Inputs, build_inputs
from splitcast.model.site_layout import SiteLayout
from splitcast.model.window import COVARIATE_LAGS, TRAINING_LAGS, read_window
from splitcast.region.manifest import Quantity

MEAN_SAMPLE_COUNT = 499  # prime, so that the samples cover every time of day


class SampleReader:
    """One version of a history, as a `ReadingSource` in the column order of the layout."""

    def __init__(self, history: History, layout: SiteLayout) -> None:
        self.history, self.version, self.grid = history, history.version, history.grid
        self._layout = layout
        day_count = max(history.parameters.history_days, COVARIATE_LAGS[-1] + 1)
        self._all_lags = np.arange(1, day_count)
        self._training_lags = TRAINING_LAGS[day_count > TRAINING_LAGS]
        self.means = self._compute_means(history.parameters.target)

    def is_current(self, history: History) -> bool:
        return self.history is history and self.version == history.version

    def has_quantity(self, quantity: Quantity) -> bool:
        return self.history.has_quantity(quantity)

    def read_means(self, end_times: Integers, quantity: Quantity | None = None) -> Floats:
        return self._order_columns(self.history.read_means(end_times, quantity))

    def read_hour_means(self, end_times: Integers, quantity: Quantity) -> Floats:
        """Only the target has hourly means. For another quantity, the hour's middle stands in."""
        if quantity != self.history.parameters.target:
            middle_s = HOUR_S // 2 // self.grid.interval_s * self.grid.interval_s
            return self.read_means(end_times - middle_s, quantity)
        # An hour that the feed has not reached would be compared with whole hours of other days.
        is_complete = end_times <= (self.history.latest_timestamp or 0) + self.grid.interval_s
        return self._order_columns(self.history.read_hour_means(end_times * is_complete))

    def read_live_inputs(self, origin: int, quantity: Quantity) -> Inputs:
        means, lags = self.means, self._all_lags
        if quantity != self.history.parameters.target:
            means, lags = self._compute_means(quantity), self._training_lags
        return build_inputs(
            read_window(self, quantity, np.array([origin]), lags), means, self._layout.block_count
        )

    def read_training_inputs(self, origins: Integers, hidden_s: Integers) -> Inputs:
        target = self.history.parameters.target
        window = read_window(self, target, origins, self._training_lags, hidden_s)
        window.labels[:, :, ~self._layout.is_scored] = np.nan
        is_unlearned = self.history.find_unlearned_bins(origins[:, None] + self.grid.label_ends_s)
        window.labels[self._order_columns(is_unlearned)] = np.nan
        return build_inputs(window, self.means, self._layout.block_count)

    def _order_columns(self, values: Floats) -> Floats:
        is_split = self._layout.block_count > 1
        return values.take(self._layout.detector_indices, axis=-1) if is_split else values

    def _compute_means(self, quantity: Quantity) -> Floats:
        """Return a positive mean per column. Fixed times keep it steady; the newest start it."""
        grid, newest = self.grid, (self.history.latest_timestamp or 0) + self.grid.interval_s
        window_s = self.history.parameters.history_days * DAY_S
        phases = np.arange(MEAN_SAMPLE_COUNT) * window_s // MEAN_SAMPLE_COUNT
        ages_s = np.append((newest - phases) % window_s, np.arange(4) * grid.bin_s)
        samples = self.read_means(newest - ages_s // grid.interval_s * grid.interval_s, quantity)
        is_known = samples >= 0
        totals, counts = samples.sum(axis=0, where=is_known), is_known.sum(axis=0, dtype=np.float32)
        site_mean = max(float(totals.sum()) / max(float(counts.sum()), 1), 1e-3)
        means: Floats = np.maximum((totals + 0.01 * site_mean) / (counts + 0.01), 0.02 * site_mean)
        return means
