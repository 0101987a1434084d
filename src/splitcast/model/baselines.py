"""Forecasts that need no training."""

import numpy as np

from splitcast.model.arrays import Floats
from splitcast.model.history import History, Window
from splitcast.region.manifest import HORIZONS_MIN


def predict_profile(history: History, origin: int) -> Floats:
    """Return [D, 3]: the typical value at each horizon, or persistence if there is no profile."""
    window = history.read_window(np.array([origin]))
    profile = window.profile[: len(HORIZONS_MIN), 0]
    return np.where(window.has_profile, profile, _get_latest_values(window)).T.copy()


def predict_persistence(history: History, origin: int) -> Floats:
    """Return [D, 3]: the newest bin mean of the input window, or the profile at origin if none."""
    window = history.read_window(np.array([origin]))
    return np.repeat(_get_latest_values(window)[:, None], len(HORIZONS_MIN), axis=1)


def _get_latest_values(window: Window) -> Floats:
    present = window.validity[:, 0] > 0  # [L, D]
    newest = window.values[present.argmax(axis=0), 0, np.arange(present.shape[1])]
    values: Floats = np.where(present.any(axis=0), newest, window.profile[len(HORIZONS_MIN), 0])
    return values
