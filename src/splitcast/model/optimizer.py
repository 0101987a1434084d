"""AdamW on a flat vector, with an exponential moving average of the weights for serving."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from splitcast.history.arrays import Floats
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
        self._momentum = np.zeros_like(weights)
        self._variance = np.zeros_like(weights)
        self.update_count = 0
        self._moment_count = 0

    def resume(self, update_count: int) -> None:
        """Continue from a checkpoint. It omits the moments, which rebuild within 100 updates."""
        self.update_count = update_count
        self._moment_count = 0
        self._momentum.fill(0)
        self._variance.fill(0)

    def apply_gradient(self, gradient: Floats, rate_fractions: Sequence[float]) -> bool:
        """Update each group at its fraction of the learning rate; return whether average changed.

        A non-finite gradient is skipped.
        """
        if not math.isfinite(gradient @ gradient):
            return False
        config = self._config
        self.update_count += 1
        self._moment_count += 1
        # The offset keeps the moments of unused parameters out of the slow subnormal range.
        step = gradient + 1e-15
        self._momentum *= MOMENTUM_DECAY
        self._momentum += step
        step *= step
        self._variance *= VARIANCE_DECAY
        self._variance += step
        # The moments are decayed sums; these totals of their weights turn them into means.
        momentum_total = (1 - MOMENTUM_DECAY**self._moment_count) / (1 - MOMENTUM_DECAY)
        variance_total = (1 - VARIANCE_DECAY**self._moment_count) / (1 - VARIANCE_DECAY)
        np.sqrt(self._variance, out=step)
        step += EPSILON
        np.divide(self._momentum, step, out=step)
        for group, fraction in zip(self._groups, rate_fractions, strict=True):
            weights, group_step = self.weights[group.span], step[group.span]
            rate = config.learning_rate * fraction
            group_step *= rate * math.sqrt(variance_total) / momentum_total
            group_step += (rate * group.weight_decay) * weights
            weights -= group_step
        count = self.update_count
        if count % config.average_interval:
            return False
        decay = min(config.average_decay, count / (count + AVERAGE_WARM_UP))
        self.average += (1 - decay**config.average_interval) * (self.weights - self.average)
        return True
