"""Weighs the members and calibrates the interval, by errors on labels that they had not seen."""

from typing import NamedTuple

import numpy as np

from splitcast.history.history import History
from splitcast.model.network import INTERVAL_TAIL
from splitcast.model.window import WEEK_LAG, find_copied_labels
from splitcast.schema.arrays import Booleans, Floats
from splitcast.schema.quantities import Quantity
from splitcast.schema.time_grid import DAY_S

ONLINE_SHARES = np.linspace(0, 1, 11, dtype=np.float32)
MEMORY_S = 5 * DAY_S
PRIOR_S = 600  # errors of this duration are added for a share of 0 or 1, and none for one half
CALIBRATION_S = DAY_S / 6  # for which every label outside would widen the interval by a factor e
# The congested detectors calibrate an interval of their own, as if they were at least this share.
MIN_CALIBRATED_SHARE = 0.25
MAX_PENDING_COUNT = 64
_LABEL_AGES_S = np.array([[0], [WEEK_LAG * DAY_S]])


class MemberForecasts(NamedTuple):
    origin: int
    values: Floats  # [member, 3, D]
    sides: Floats  # [2, 3, D] of the calibrated interval, below and above the forecast
    is_congested: Booleans  # [D] at the origin
    congestion_logits: Floats | None = None  # [member, 3, D], if the values are speeds
    congested_speeds: Floats | None = None  # [D]


class BlendWeights(NamedTuple):
    online_share: float
    congestion_share: float  # the online member's share of the logit
    interval_scales: Floats  # [is congested, 3]

    def get_interval_scales(self, is_congested: Booleans) -> Floats:
        """[D] -> [3, D]"""
        return self.interval_scales.T.take(is_congested, axis=1)


class Blend:
    def __init__(self) -> None:
        # The decayed absolute error and cross entropy of each share, the decayed duration scored,
        # and the logarithms of the interval's scales.
        self.state: Floats = np.zeros(2 * len(ONLINE_SHARES) + 7, np.float32)
        losses, self._duration_s, log_scales = np.split(self.state, [-7, -6])
        self._losses, self._log_scales = losses.reshape(2, -1), log_scales.reshape(2, 3)
        self.pending: dict[int, MemberForecasts] = {}

    def add_forecasts(self, forecasts: MemberForecasts) -> None:
        self.pending[forecasts.origin] = forecasts
        if len(self.pending) > MAX_PENDING_COUNT:
            del self.pending[next(iter(self.pending))]

    def score_forecasts(self, history: History, quantity: Quantity) -> None:
        """Score and drop the pending forecasts whose labels have arrived."""
        grid, share = history.grid, self.get_weights().online_share
        newest = (history.latest_timestamp or 0) + grid.interval_s - grid.label_ends_s[-1]
        for origin in [origin for origin in self.pending if origin <= newest]:
            end_times = origin + grid.label_ends_s
            labels, week_earlier = history.read_means(end_times - _LABEL_AGES_S, quantity)
            is_known = np.isfinite(labels) & ~find_copied_labels(labels, week_earlier)
            is_known &= ~history.find_unlearned_bins(end_times)
            forecasts = self.pending.pop(origin)
            if is_known.any():
                self.state[: -self._log_scales.size] *= 1 - grid.bin_s / MEMORY_S
                self._duration_s += grid.bin_s * is_known.mean()
                self._add_losses(forecasts, labels, is_known)
                excess = _find_misses(forecasts, labels, share) - 2 * INTERVAL_TAIL
                regimes = np.array([~forecasts.is_congested, forecasts.is_congested], np.float32)
                counts = np.maximum(regimes.sum(axis=1), MIN_CALIBRATED_SHARE * labels.shape[1])
                changes = regimes @ (excess * is_known).T / counts[:, None]
                self._log_scales += changes * (grid.bin_s / CALIBRATION_S)
        self._log_scales.clip(-2, 2, out=self._log_scales)

    def get_weights(self) -> BlendWeights:
        prior = PRIOR_S * (2 * ONLINE_SHARES - 1) ** 2
        costs = (self._losses + 1e-9) * (self._duration_s + 1 + prior)
        online_share, congestion_share = ONLINE_SHARES[costs.argmin(axis=1)].tolist()
        return BlendWeights(online_share, congestion_share, np.exp(self._log_scales))

    def _add_losses(self, forecasts: MemberForecasts, labels: Floats, is_known: Booleans) -> None:
        errors = _mix_members(forecasts.values[:, is_known]) - labels[is_known]
        self._losses[0] += np.abs(errors).sum(axis=1) / labels.size
        if forecasts.congestion_logits is not None:
            logits = _mix_members(forecasts.congestion_logits[:, is_known])
            is_congested = (labels < forecasts.congested_speeds)[is_known]
            entropies = np.logaddexp(0, logits) - logits * is_congested
            self._losses[1] += entropies.sum(axis=1) / labels.size


def _mix_members(values: Floats) -> Floats:
    """[member, label] -> [share, label]"""
    mixed: Floats = values[0] + ONLINE_SHARES[:, None] * (values[1] - values[0])
    return mixed


def _find_misses(forecasts: MemberForecasts, labels: Floats, online_share: float) -> Booleans:
    (frozen, online), (below, above) = forecasts.values, forecasts.sides
    errors = labels - frozen - online_share * (online - frozen)
    is_outside: Booleans = (errors < -below) | (errors > above)
    return is_outside
