"""Which detectors may contribute to the embeddings and gradients that leave the site.

A count of a few vehicles has so few likely values that the mean of 3 detectors, or the sign of a
forecast error, often gives it away. Such low-count detectors have stricter rules.
journal/leakage.md has the measurements behind the thresholds.
"""

from typing import NamedTuple

import numpy as np

from splitcast.history.arrays import Booleans, Floats
from splitcast.model.config import ModelConfig
from splitcast.model.features import Inputs
from splitcast.region.manifest import Quantity


class Pooling(NamedTuple):
    """A group's value is (detector values * detector_weights) @ membership * group_weights."""

    detector_weights: Floats  # [B, D] 0 for an inactive detector
    membership: Floats  # [D, G]
    group_weights: Floats  # [B, G] 1 / active members, or 0 if they are too few

    def select_rows(self, rows: slice) -> "Pooling":
        return Pooling(self.detector_weights[rows], self.membership, self.group_weights[rows])


class DisclosureRules:
    def __init__(self, membership: Floats, target: Quantity, config: ModelConfig) -> None:
        """membership [D, G] is 1 where a detector belongs to a group."""
        self._membership = membership
        self._averaging = membership / membership.sum(axis=0)
        self._low_count = config.low_count if target == "flow" else 0.0
        self._config = config

    def compute_pooling(self, inputs: Inputs) -> Pooling:
        """All low-count groups are merged, and each of them carries the mean of the union."""
        config, membership = self._config, self._membership
        is_low = inputs.mean @ self._averaging < self._low_count  # [G]
        if is_low.any():
            membership = np.where(is_low, membership @ is_low[:, None], membership)
        min_counts = np.where(is_low, config.low_count_group_size, config.group_size)
        # A group sends zeros unless enough members are active, and as many have a reading in each
        # newest bin that any has. Otherwise its changes would be those of a single detector.
        counts = inputs.activity @ membership  # [3, B, G]
        is_pooled = ((counts == 0) | (counts >= min_counts)).all(axis=0)
        # Deviations from a profile of few days are partly that profile's error.
        detector_weights = inputs.activity[0] * inputs.profile_confidence
        return Pooling(detector_weights, membership, is_pooled / np.maximum(counts[0], 1))

    def select_gradient_sources(self, inputs: Inputs, has_label: Booleans) -> Floats:
        """has_label [3, B, D] -> [B, D]: 1 where an error may enter the returned gradients."""
        sources: Floats = (has_label.all(axis=0) & (inputs.mean >= self._low_count)).astype("f4")
        sources *= sources.sum(axis=1, keepdims=True) >= self._config.gradient_group_size
        return sources
