"""Normalized network inputs. The feature axis comes first, so each feature is contiguous."""

from dataclasses import dataclass

import numpy as np

from splitcast.history.arrays import Floats, replace_nan
from splitcast.history.time_grid import HOUR_S, LABEL_S, SATURDAY, SUNDAY
from splitcast.history.window import ANALOG_PAST_BINS, PAST_BINS, Window
from splitcast.model.layers import apply_linear

FEATURE_COUNT = 42
ENCODER_FEATURE_COUNT = 35  # all but the calendar
DEVIATION_FEATURE_COUNT = 22  # the first features, which are differences of readings
DEVIATION_GAIN = 3.0  # deviations from the profile are about a third of a detector's spread
COVARIATE_UNIT = 16  # one-byte codes per feature unit
TREND_PERSISTENCE = 0.7
ANALOG_MIN_DISTANCE = 0.05
ANALOG_MIN_SIMILARITY = 0.1
ANALOG_UNKNOWN_ERROR = 0.5

_AGES = np.arange(PAST_BINS)
_LAG_RANGES = ((0, 1), (1, 2), (2, 3), (3, 5), (5, 8), (8, 12))
_LAG_POOLING = np.array(
    [((start <= _AGES) & (stop > _AGES)) / (stop - start) for start, stop in _LAG_RANGES],
    np.float32,
)
_AVERAGING = np.array([0.1**_AGES, 0.6**_AGES, 1.0**_AGES], np.float32)  # newest, recent, all
_BASELINE_PERSISTENCE = np.array([0.75, 0.65, 0.5], np.float32)[:, None, None]
_GROWTH_PERSISTENCE = np.array([0.5, 0.9, 1.5], np.float32)[:, None, None]
_HARMONICS = 2 * np.pi * np.array([[1], [2]], np.float32)
_FLAGGED_WEEKDAYS = np.array([[SATURDAY - 1], [SATURDAY], [SUNDAY]])


@dataclass(frozen=True, slots=True)
class Inputs:
    """The forecast is baseline + unit * the network's output."""

    features: Floats  # [FEATURE_COUNT, B, D]
    # [3, B, D] 1 if the detector is active: it has a profile and a nonzero reading in the window.
    # The other two rows also require a reading in the newest bin, and in the bin before it.
    activity: Floats
    baseline: Floats  # [3, B, D]
    unit: Floats  # [D]
    mean: Floats  # [D] of the readings
    profile_confidence: Floats  # [B, D]


def build_inputs(window: Window) -> Inputs:
    """The baseline is the profile plus a decaying share of the recent deviation from it."""
    unit = window.scale / DEVIATION_GAIN
    validity = window.validity
    future_profile, past_profile = window.profile[:3], window.profile[3:]
    deviations = window.values - past_profile  # [L, B, D]
    deviations *= validity
    valid_weights = apply_linear(_AVERAGING, validity)
    newest, recent, _ = apply_linear(_AVERAGING, deviations) / (valid_weights + 1e-20)
    analog, distance = _match_analogs(window, deviations, unit)
    exactness = ANALOG_MIN_DISTANCE / distance  # 1 if the readings repeat another day's
    uncertainty = 1 - window.profile_confidence
    change = _BASELINE_PERSISTENCE * recent
    if uncertainty.any():
        share = uncertainty * (valid_weights[0] > 0)
        change += share * (_extrapolate_readings(window) - future_profile - change)
    change += exactness**2 * (analog[:3] - change)

    features = np.empty((FEATURE_COUNT, *newest.shape), np.float32)
    # The first features are the channels of an untrained embedding.
    features[0] = recent - TREND_PERSISTENCE * window.trends[-1]
    features[1] = newest - recent
    # The shape of the window: lags, extremes and roughness.
    features[2:8] = apply_linear(_LAG_POOLING, deviations)
    features[8] = deviations.max(axis=0) - newest
    features[9] = deviations.min(axis=0) - newest
    features[10] = np.abs(deviations[1:] - deviations[:-1]).sum(axis=0) / PAST_BINS
    features[11:13] = window.trends
    features[13:17] = analog[:4]
    features[17] = analog[3:].sum(axis=0) / ANALOG_PAST_BINS
    # The profile's change to each horizon, its recent slope and its level.
    features[18:21] = future_profile - past_profile[0]
    features[21] = past_profile[0] - past_profile[5]
    features[22] = (past_profile[0] - window.mean) / DEVIATION_GAIN
    features[:23] /= unit
    features[23] = np.log(distance) / 2
    # Data quality: all 0 for a healthy detector.
    features[24:27] = validity[:3] - 1
    features[27] = valid_weights[2] / PAST_BINS - 1
    features[28] = uncertainty
    features[29:31] = window.covariates[:, :, 0] / COVARIATE_UNIT
    features[31:33] = window.covariates[:, :, 1] / COVARIATE_UNIT
    features[33] = exactness
    features[34] = 1  # bias
    angles = _HARMONICS * window.day_fractions
    calendar = [np.sin(angles), np.cos(angles), window.weekdays == _FLAGGED_WEEKDAYS]
    features[ENCODER_FEATURE_COUNT:] = np.concatenate(calendar)[:, :, None]
    activity = np.empty((3, *newest.shape), np.float32)
    activity[:] = window.has_profile & (window.values.sum(axis=0) > 0)
    activity[1:] *= validity[:2] > 0
    return Inputs(
        features, activity, future_profile + change, unit, window.mean, window.profile_confidence
    )


def _extrapolate_readings(window: Window) -> Floats:
    """Return a forecast [3, B, D] without the profile: the recent mean times the site's growth."""
    ages_s = _AGES * window.grid.bin_s
    averaging = np.array([0.6 ** (ages_s / LABEL_S), ages_s < HOUR_S], np.float32)
    recent, mean = apply_linear(averaging, window.values * window.validity) / (
        apply_linear(averaging, window.validity) + 1e-20
    )
    # The growth counts as far as the detectors agree on its sign. Noise or one jam gives about 0.
    changes = recent - mean
    growth = 2 * changes.sum(axis=1) / ((recent + mean).sum(axis=1) + 1e-20)
    signs = np.sign(changes)
    growth *= np.abs(signs.sum(axis=1)) / (np.abs(signs).sum(axis=1) + 1)
    forecasts: Floats = recent * (1 + _GROWTH_PERSISTENCE * growth[:, None])
    return forecasts


def _match_analogs(window: Window, deviations: Floats, unit: Floats) -> tuple[Floats, Floats]:
    """Average other days, weighted by how closely their past bins match the window's.

    Return their deviation from the profile [3 + ANALOG_PAST_BINS, B, D] and distance [B, D].
    """
    validity = window.validity[:ANALOG_PAST_BINS]
    days = replace_nan(window.analogs - window.profile[: len(window.analogs), None])
    errors = days[3:] * validity[:, None]  # [bin, lag, B, D]
    errors -= deviations[:ANALOG_PAST_BINS, None]
    distances = np.abs(errors, out=errors).sum(axis=0) / (ANALOG_PAST_BINS * unit)
    distances += ANALOG_MIN_DISTANCE + ANALOG_UNKNOWN_ERROR * (
        1 - validity.sum(axis=0) / ANALOG_PAST_BINS
    )
    similarity = np.maximum(window.analog_similarity, ANALOG_MIN_SIMILARITY)
    weights = similarity[:, :, None] / (distances * distances * distances)
    weights /= weights.sum(axis=0)
    days *= weights
    return days.sum(axis=1), (distances * weights).sum(axis=0)
