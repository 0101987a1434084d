"""AdamW on a flat vector, with an exponential moving average of the weights for serving."""

import numpy as np

from splitcast.model.arrays import Floats
from splitcast.model.config import ModelConfig

MOMENTUM_DECAY = 0.9
VARIANCE_DECAY = 0.99
EPSILON = 1e-8


class Optimizer:
    def __init__(self, weights: Floats, config: ModelConfig) -> None:
        self._config = config
        self.weights = weights
        self.average = weights.copy()
        self.momentum = np.zeros_like(weights)
        self.variance = np.zeros_like(weights)
        self.update_count = 0

    def apply_gradient(self, gradient: Floats, rate_fraction: float) -> None:
        """Update at rate_fraction of the learning rate. A non-finite gradient is skipped."""
        if not np.isfinite(gradient @ gradient):
            return
        config = self._config
        self.update_count += 1
        count = self.update_count
        rate = config.learning_rate * rate_fraction
        # The offset keeps the moments of unused parameters out of the slow subnormal range.
        gradient = gradient + 1e-15
        self.momentum += (1 - MOMENTUM_DECAY) * (gradient - self.momentum)
        self.variance += (1 - VARIANCE_DECAY) * (gradient * gradient - self.variance)
        correction = (1 - VARIANCE_DECAY**count) ** 0.5 / (1 - MOMENTUM_DECAY**count)
        step = self.momentum / (np.sqrt(self.variance) + EPSILON)
        step *= rate * correction
        step += (rate * config.weight_decay) * self.weights
        self.weights -= step
        self.average += max(1 - config.average_decay, 8 / (count + 8)) * (
            self.weights - self.average
        )
