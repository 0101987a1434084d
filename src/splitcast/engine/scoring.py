"""Running error of a site's served forecasts, beside its fallback and two baselines.

Predictions are stored when they are served, and compared with the history only when somebody asks.
Late and corrected labels therefore need no bookkeeping.
"""

import threading
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from splitcast.engine.forecast import Forecast
from splitcast.history.baselines import predict_persistence, predict_profile
from splitcast.history.history import History
from splitcast.region.manifest import HORIZONS_MIN

PREDICTORS = ("served", "fallback", "profile", "persistence")
# At 1-minute intervals, a 60-minute forecast is still scored if its label arrives 2 hours late.
WINDOW_ORIGIN_COUNT = 180


class ForecastScorer:
    """`record` belongs to one thread; any thread may call the getters."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._lock = threading.Lock()
        self._detector_ids: tuple[str, ...] = ()
        self._predictions: dict[int, NDArray[np.float32]] = {}  # origin -> [predictor, D, horizon]
        self._recorded_key: object = None
        self._cached_errors: tuple[object, dict[str, list[float | None]]] = (None, {})

    def record(
        self, forecast: Forecast, predict_fallback: Callable[[], NDArray[np.float32]]
    ) -> None:
        """Store all predictors for `forecast.origin`, again whenever its input readings change."""
        key = (forecast.origin, forecast.latest_reading, self._history.version)
        if key == self._recorded_key:
            return
        predictions = np.stack(
            [
                forecast.values,
                predict_fallback(),
                predict_profile(self._history, forecast.origin),
                predict_persistence(self._history, forecast.origin),
            ]
        )
        with self._lock:
            self._detector_ids = forecast.detector_ids
            self._predictions[forecast.origin] = predictions
            if len(self._predictions) > WINDOW_ORIGIN_COUNT:
                del self._predictions[next(iter(self._predictions))]
            self._recorded_key = key

    def get_errors(self) -> dict[str, list[float | None]]:
        """Return each predictor's MAE per horizon on the same labels, or None without labels."""
        key = (self._recorded_key, self._history.version)
        cached_key, errors = self._cached_errors
        if key != cached_key:
            errors = self._compute_errors()
            self._cached_errors = (key, errors)
        return errors

    def get_series(self, detector_id: str) -> dict[str, Any]:
        """Return `[unix_time, value]` points, where the time is the end of the label window."""
        origins, predictions = self._copy_window()
        series: dict[str, Any] = {
            "detector_id": detector_id,
            "actual": [],
            "forecasts": {str(horizon): [] for horizon in HORIZONS_MIN},
        }
        if not predictions or detector_id not in self._detector_ids:
            return series
        column = self._detector_ids.index(detector_id)
        actual = self._history.get_labels(origins - 60 * HORIZONS_MIN[0])[:, column, 0]
        series["actual"] = _list_points(origins, actual)
        served = np.array([entry[0, column] for entry in predictions])
        for horizon, values in zip(HORIZONS_MIN, served.T, strict=True):
            series["forecasts"][str(horizon)] = _list_points(origins + 60 * horizon, values)
        return series

    def _copy_window(self) -> tuple[NDArray[np.int64], list[NDArray[np.float32]]]:
        with self._lock:
            origins = sorted(self._predictions)
            return np.array(origins, np.int64), [self._predictions[origin] for origin in origins]

    def _compute_errors(self) -> dict[str, list[float | None]]:
        origins, predictions = self._copy_window()
        if not predictions:
            return {name: [None] * len(HORIZONS_MIN) for name in PREDICTORS}
        errors = np.abs(np.stack(predictions, axis=1) - self._history.get_labels(origins))
        is_scored = np.isfinite(errors).all(axis=0)  # [origin, D, horizon]
        totals = np.where(is_scored, errors, 0).sum(axis=1).sum(axis=1).tolist()
        label_counts = np.count_nonzero(is_scored, axis=(0, 1)).tolist()
        return {
            name: [
                total / count if count else None
                for total, count in zip(horizon_totals, label_counts, strict=True)
            ]
            for name, horizon_totals in zip(PREDICTORS, totals, strict=True)
        }


def _list_points(times: NDArray[np.int64], values: NDArray[np.float32]) -> list[list[float]]:
    is_known = np.isfinite(values)
    points = zip(times[is_known].tolist(), values[is_known].tolist(), strict=True)
    return [[time, round(value, 2)] for time, value in points]
