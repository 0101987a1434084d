"""Which detectors may contribute to the embeddings and gradients that leave the site.

A count of a few vehicles has so few likely values that the mean of 3 detectors, or the sign of a
forecast error, often gives it away. Such low-count detectors have stricter rules, for their speeds
too. journal/leakage.md has the measurements behind the thresholds.
"""

from typing import NamedTuple

import numpy as np

from splitcast.model.config import ModelConfig
from splitcast.model.features import Inputs
from splitcast.schema.arrays import Booleans, Floats


class Pooling(NamedTuple):
    live_weights: Floats  # [B, D, G] of each detector in its group's live channels
    expectations: Floats  # [B, EXPECTATION_COUNT, G]


class DisclosureRules:
    def __init__(self, membership: Floats, config: ModelConfig) -> None:
        """membership [D, G] is 1 where a detector belongs to a group."""
        self._membership = membership
        self._config = config

    def compute_pooling(self, inputs: Inputs, mean_counts: Floats) -> Pooling:
        """All low-count groups are merged, and each of them carries the mean of the union.

        Such a group has a low-count member, and too few busy ones to hide it. A detector whose
        mean count is NaN hides nothing, and makes no group a low-count one.
        """
        config, membership = self._config, self._membership
        is_busy = self._find_busy_detectors(mean_counts)
        is_low = (mean_counts < config.low_count) @ membership > 0  # [G]
        is_low &= is_busy @ membership < config.group_size
        if is_low.any():
            membership = np.where(is_low, membership @ is_low[:, None], membership)
        # A group sends zeros unless enough members are active, and as many have a reading in each
        # newest bin that any has. Otherwise its changes would be those of a single detector.
        has_profile = inputs.has_profile[:, None]
        activity = inputs.has_reading & inputs.has_reading[:, :1] & has_profile
        masks = np.concatenate([activity, has_profile], axis=1).astype(np.float32)
        counts = masks @ membership  # [B, 4, G]
        is_enough = (counts == 0) | ((masks * is_busy) @ membership >= config.group_size)
        is_enough |= counts >= max(config.low_count_group_size, config.group_size)
        factors = is_enough / np.maximum(counts, 1)
        live_factors = factors[:, :1] * is_enough[:, :3].all(axis=1, keepdims=True)
        return Pooling(
            masks[:, :1].mT * membership * live_factors,
            (inputs.expectations * masks[:, 3:]) @ membership * factors[:, 3:],
        )

    def select_gradient_sources(self, inputs: Inputs, mean_counts: Floats) -> Floats:
        """Return [B, D]: 1 where an error may enter the returned gradients."""
        is_busy = self._find_busy_detectors(mean_counts)
        sources: Floats = (inputs.has_label.all(axis=1) & is_busy).astype(np.float32)
        sources *= sources.sum(axis=1, keepdims=True) >= self._config.gradient_group_size
        return sources

    def _find_busy_detectors(self, mean_counts: Floats) -> Booleans:
        return np.fmax(mean_counts, 0) >= self._config.low_count
