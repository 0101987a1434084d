"""The controls that need no training: the profile, persistence and their combination."""

import numpy as np

from splitcast.evaluation.dataset import Dataset
from splitcast.evaluation.feeds import count_hidden_rows
from splitcast.evaluation.forecasts import Forecasts
from splitcast.evaluation.series import (
    BinSeries,
    apply_feed_delays,
    compute_window_means,
    fill_missing,
    shift_rows,
)
from splitcast.schema.arrays import Floats
from splitcast.schema.quantities import Quantity


class Baselines:
    """Forecasts of one quantity at the origins `scored_rows`."""

    def __init__(self, dataset: Dataset, quantity: Quantity, scored_rows: range) -> None:
        series = BinSeries(dataset, quantity)
        is_source = (series.ages > 0) & (series.ages <= dataset.parameters.history_days)
        profile = series.average_days(series.day_weights * is_source)
        for _ in range(2):  # a triangular kernel of 5 bins
            profile = compute_window_means(profile, -series.bin_rows, series.bin_rows)
        newest = series.values
        for lag in range(series.bin_rows, series.hour_rows, series.bin_rows):
            newest = fill_missing(newest, shift_rows(series.values, lag))
        newest = apply_feed_delays(fill_missing(newest, profile), dataset)
        rows = np.array(scored_rows)
        self._current_profile = profile[rows, :, None]
        self._profile = np.stack([profile[rows + lead] for lead in series.leads], axis=-1)
        self._newest = np.stack(  # [origin, condition, detector, 1]
            [shift_rows(newest, lag)[rows, :, None] for lag in count_hidden_rows(dataset)],
            axis=1,
        )

    def predict_profile(self) -> Floats:
        """Return [origin, condition, detector, horizon]; persistence where there is no profile."""
        return fill_missing(self._profile[:, None], fill_missing(self._newest, 0))

    def predict_persistence(self) -> Floats:
        """Return the newest bin of the last revealed hour, or else the profile."""
        return fill_missing(self._newest, self.predict_profile())

    def predict_extrapolation(self) -> Floats:
        """Return [origin, detector, horizon]: the last reading plus the profile's change."""
        change = fill_missing(self._profile - self._current_profile, 0)
        return self.predict_persistence()[:, 0] + change


def predict_baselines(dataset: Dataset, scored_rows: range) -> dict[str, Forecasts]:
    target = Baselines(dataset, dataset.parameters.target, scored_rows)
    speed = Baselines(dataset, "speed", scored_rows) if "speed" in dataset.values else None
    return {
        name: Forecasts(predict(target), speed=predict(speed) if speed else None)
        for name, predict in [
            ("profile", Baselines.predict_profile),
            ("persistence", Baselines.predict_persistence),
        ]
    }
