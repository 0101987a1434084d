"""Normalized network inputs. The feature axis comes first, so each feature is contiguous."""

from dataclasses import dataclass

import numpy as np

from splitcast.model.arrays import Floats, Integers
from splitcast.model.history import COVARIATE_BINS, PAST_BINS, Window
from splitcast.model.layers import apply_linear
from splitcast.model.time_grid import SATURDAY, SUNDAY

HEAD_FEATURE_COUNT = 40
ENCODER_FEATURE_COUNT = 12
DEVIATION_GAIN = 3.0  # deviations from the profile are about a third of a detector's spread

_AGES = np.arange(PAST_BINS)
_LAG_RANGES = ((0, 1), (1, 2), (2, 3), (3, 5), (5, 8), (8, 12))
_LAG_POOLING = np.array(
    [((start <= _AGES) & (stop > _AGES)) / (stop - start) for start, stop in _LAG_RANGES],
    np.float32,
)
_AVERAGING = np.array([0.1**_AGES, 0.6**_AGES, 1.0**_AGES], np.float32)  # newest, recent, all
_BASELINE_PERSISTENCE = np.array([0.75, 0.65, 0.5], np.float32)[:, None, None]
_HARMONICS = 2 * np.pi * np.array([[1], [2]], np.float32)
_FLAGGED_WEEKDAYS = np.array([[SATURDAY - 1], [SATURDAY], [SUNDAY]])


@dataclass(frozen=True, slots=True)
class HeadInputs:
    """The forecast is baseline + unit * the head's output."""

    features: Floats  # [HEAD_FEATURE_COUNT, B, D]
    baseline: Floats  # [3, B, D]
    unit: Floats  # [D]


@dataclass(frozen=True, slots=True)
class EncoderInputs:
    features: Floats  # [ENCODER_FEATURE_COUNT, B, D]
    active: Floats  # [B, D] 1 if the detector has a usable, nonzero reading in the window


def build_head_inputs(window: Window, hidden_bins: Integers) -> HeadInputs:
    """Build the head's inputs as if the newest hidden_bins [B] bins had not arrived."""
    unit = window.scale / DEVIATION_GAIN
    visible = (_AGES[:, None] >= hidden_bins).astype(np.float32)[:, :, None]  # [L, B, 1]
    validity = window.validity * visible
    typical, recent = window.past_profiles
    future_typical, future_recent = window.future_profiles
    deviations, averages = _compute_deviations(window, validity)
    covariates = window.covariates * (visible[:COVARIATE_BINS, :, None] / 16)

    features = np.empty((HEAD_FEATURE_COUNT, *validity.shape[1:]), np.float32)
    features[0:6] = apply_linear(_LAG_POOLING, deviations)
    features[6:8] = averages[:2]
    features[8] = np.abs(deviations).sum(axis=0) / PAST_BINS
    features[9:11] = window.trends
    features[11:14] = future_typical - typical[0]
    features[14] = typical[0] - typical[5]
    features[15:18] = future_recent - future_typical
    features[18:20] = apply_linear(
        _AVERAGING[1:] / _AVERAGING[1:].sum(1)[:, None], recent - typical
    )
    features[20] = (typical[0] - window.mean) / DEVIATION_GAIN
    features[:21] /= unit
    features[21:24] = validity[:3] - 1
    features[24] = validity.sum(axis=0) / PAST_BINS - 1
    features[25] = ~window.has_profile
    features[26:29] = covariates[:, :, 0]
    features[29:32] = covariates[:, :, 1]
    angles = _HARMONICS * window.day_fractions
    calendar = [np.sin(angles), np.cos(angles), window.weekdays == _FLAGGED_WEEKDAYS]
    features[32:39] = np.concatenate(calendar)[:, :, None]
    features[39] = 1

    persistence = np.maximum(_BASELINE_PERSISTENCE, features[25])
    return HeadInputs(features, future_typical + persistence * averages[1], unit)


def build_encoder_inputs(window: Window) -> EncoderInputs:
    """Build the encoder's inputs. The first features are the untrained embedding's channels."""
    deviations, averages = _compute_deviations(window, window.validity)
    typical = window.past_profiles[0, 0]
    features = np.empty((ENCODER_FEATURE_COUNT, *typical.shape), np.float32)
    features[0] = averages[1]
    features[1] = averages[1] - averages[2]
    features[2] = averages[0] - averages[1]
    features[3] = deviations[1]
    features[4] = deviations[2]
    features[5] = np.abs(deviations).sum(axis=0) / PAST_BINS
    features[6] = (typical - window.mean) / DEVIATION_GAIN
    features[7] = window.past_profiles[1, 0] - typical
    features[:8] *= DEVIATION_GAIN / window.scale
    features[8:10] = window.covariates[0].transpose(1, 0, 2) / 16
    features[10] = window.validity[0] - 1
    features[11] = 1
    return EncoderInputs(features, (window.values.sum(axis=0) > 0).astype(np.float32))


def _compute_deviations(window: Window, validity: Floats) -> tuple[Floats, Floats]:
    """Return the deviations from the profile [L, B, D] and their averages over the valid bins."""
    deviations = window.values - window.past_profiles[0]
    deviations *= validity
    weights = apply_linear(_AVERAGING, validity) + np.float32(1e-20)
    return deviations, apply_linear(_AVERAGING, deviations) / weights
