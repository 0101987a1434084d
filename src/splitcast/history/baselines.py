"""Forecasts that need no training."""

import numpy as np

from splitcast.history.arrays import Floats, replace_nan
from splitcast.history.history import History
from splitcast.history.window import LiveWindow
from splitcast.region.manifest import HORIZONS_MIN


def predict_profile(history: History, origin: int) -> Floats:
    """Return [D, 3]: the typical value at each horizon, or persistence if there is no profile."""
    live = history.read_live_window(origin)
    profile = live.window.profile[: len(HORIZONS_MIN), 0]
    return np.where(live.window.has_profile, profile, _get_latest_values(live)).T.copy()


def predict_persistence(history: History, origin: int) -> Floats:
    """Return [D, 3]: the newest bin mean of the input window, or the profile at origin if none."""
    live = history.read_live_window(origin)
    return np.repeat(_get_latest_values(live)[:, None], len(HORIZONS_MIN), axis=1)


def _get_latest_values(live: LiveWindow) -> Floats:
    window = live.window
    present = window.validity[:, 0] > 0  # [L, D]
    newest = window.values[present.argmax(axis=0), 0, np.arange(present.shape[1])]
    values = np.where(present.any(axis=0), newest, window.profile[len(HORIZONS_MIN), 0])
    return replace_nan(live.stuck_values.copy(), values)
