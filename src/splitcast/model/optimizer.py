"""AdamW on a flat vector, with an exponential moving average of the weights for serving."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from splitcast.model.arrays import Floats
from splitcast.model.config import ModelConfig

MOMENTUM_DECAY = 0.9
VARIANCE_DECAY = 0.99
EPSILON = 1e-7
AVERAGE_WARM_UP = 8  # early on, the average spans the last eighth of the updates


class ParameterGroup(NamedTuple):
    span: slice
    weight_decay: float


class Optimizer:
    def __init__(
        self, weights: Floats, groups: Sequence[ParameterGroup], config: ModelConfig
    ) -> None:
        self._groups = groups
        self._config = config
        self.weights = weights
        self.average = weights.copy()
        self.momentum = np.zeros_like(weights)
        self.variance = np.zeros_like(weights)
        self.update_count = 0

    def apply_gradient(self, gradient: Floats, rate_fractions: Sequence[float]) -> bool:
        """Update each group at its fraction of the learning rate; return whether average changed.

        A non-finite gradient is skipped.
        """
        if not math.isfinite(gradient @ gradient):
            return False
        config = self._config
        self.update_count += 1
        count = self.update_count
        # The offset keeps the moments of unused parameters out of the slow subnormal range.
        step = gradient + 1e-15
        self.momentum *= MOMENTUM_DECAY
        self.momentum += step
        step *= step
        self.variance *= VARIANCE_DECAY
        self.variance += step
        # The moments are decayed sums; these totals of their weights turn them into means.
        momentum_total = (1 - MOMENTUM_DECAY**count) / (1 - MOMENTUM_DECAY)
        variance_total = (1 - VARIANCE_DECAY**count) / (1 - VARIANCE_DECAY)
        np.sqrt(self.variance, out=step)
        step += EPSILON
        np.divide(self.momentum, step, out=step)
        for group, fraction in zip(self._groups, rate_fractions, strict=True):
            weights, group_step = self.weights[group.span], step[group.span]
            group_step *= math.sqrt(variance_total) / momentum_total
            group_step += group.weight_decay * weights
            weights -= (config.learning_rate * fraction) * group_step
        if count % config.average_interval:
            return False
        decay = min(config.average_decay, count / (count + AVERAGE_WARM_UP))
        self.average += (1 - decay**config.average_interval) * (self.weights - self.average)
        return True
