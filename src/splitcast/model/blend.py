"""Weighs the members and calibrates the interval, by errors on labels that they had not seen."""

from typing import NamedTuple

import numpy as np

from splitcast.history.arrays import Floats
from splitcast.history.history import History
from splitcast.history.time_grid import DAY_S
from splitcast.model.network import INTERVAL_TAIL
from splitcast.model.window import WEEK_LAG, find_copied_labels

ONLINE_SHARES = np.linspace(0, 1, 11, dtype=np.float32)
MEMORY_S = 5 * DAY_S
PRIOR_S = 600  # errors of this duration are added for a share of 0 or 1, and none for one half
CALIBRATION_S = DAY_S / 6  # for which every label outside would widen the interval by a factor e
MAX_PENDING_COUNT = 64
_LABEL_AGES_S = np.array([[0], [WEEK_LAG * DAY_S]])


class MemberForecasts(NamedTuple):
    origin: int
    values: Floats  # [member, 3, D]
    sides: Floats  # [2, 3, D] of the calibrated interval, below and above the forecast


class BlendWeights(NamedTuple):
    online_share: float
    interval_scales: Floats  # [3, 1]


class Blend:
    def __init__(self) -> None:
        # The decayed error of each share, the decayed duration scored, and 3 log interval scales.
        self.state: Floats = np.zeros(len(ONLINE_SHARES) + 4, np.float32)
        self._errors, self._duration_s, self._log_scales = np.split(self.state, [-4, -3])
        self.pending: dict[int, MemberForecasts] = {}

    def add_forecasts(self, forecasts: MemberForecasts) -> None:
        self.pending[forecasts.origin] = forecasts
        if len(self.pending) > MAX_PENDING_COUNT:
            del self.pending[next(iter(self.pending))]

    def score_forecasts(self, history: History) -> None:
        """Score and drop the pending forecasts whose labels have arrived."""
        grid, share = history.grid, self.get_weights().online_share
        newest = (history.latest_timestamp or 0) + grid.interval_s - grid.label_ends_s[-1]
        for origin in [origin for origin in self.pending if origin <= newest]:
            _, (frozen, online), (below, above) = self.pending.pop(origin)
            labels, week_earlier = history.read_means(origin + grid.label_ends_s - _LABEL_AGES_S)
            labels[history.find_unlearned_bins(origin + grid.label_ends_s)] = np.nan
            errors = np.where(find_copied_labels(labels, week_earlier), np.nan, labels - frozen)
            is_known = np.isfinite(errors)
            if not is_known.any():
                continue
            differences = online - frozen
            candidates = errors[is_known] - ONLINE_SHARES[:, None] * differences[is_known]
            self.state[:-3] *= 1 - grid.bin_s / MEMORY_S
            self._errors += np.abs(candidates).sum(axis=1) / errors.size
            self._duration_s += grid.bin_s * is_known.mean()
            errors -= share * differences
            excess = ((errors < -below) | (errors > above)) - 2 * INTERVAL_TAIL * is_known
            self._log_scales += excess.mean(axis=1) * grid.bin_s / CALIBRATION_S
        self._log_scales.clip(-2, 2, out=self._log_scales)

    def get_weights(self) -> BlendWeights:
        prior = PRIOR_S * (2 * ONLINE_SHARES - 1) ** 2
        costs = (self._errors + 1e-9) * (self._duration_s + 1 + prior)
        return BlendWeights(float(ONLINE_SHARES[costs.argmin()]), np.exp(self._log_scales)[:, None])
