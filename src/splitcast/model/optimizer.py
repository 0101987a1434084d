"""AdamW on a flat vector, with an exponential moving average of the weights for serving."""

import math
from collections.abc import Sequence

import numpy as np

from splitcast.model.config import ModelConfig
from splitcast.schema.arrays import Floats

MOMENTUM_DECAY = 0.9
VARIANCE_DECAY = 0.99
EPSILON = 1e-7
AVERAGE_WARM_UP = 8  # early on, the average spans the last eighth of the updates


class Optimizer:
    """The weights decay toward `initial`, so that what the data does not need stays pretrained."""

    def __init__(
        self, initial: Floats, spans: Sequence[slice], config: ModelConfig, phase: int = 0
    ) -> None:
        """`phase` shifts the changes of the average, so that colocated sites' do not coincide."""
        self._phase = phase
        self._initial, self._spans, self._config = initial, spans, config
        self.weights, self.average, self._momentum, self._variance = (
            np.empty_like(initial) for _ in range(4)
        )
        self.resume(initial, initial, 0)

    def resume(self, weights: Floats, average: Floats, update_count: int) -> None:
        """Continue from a checkpoint. It omits the moments, which rebuild within 100 updates."""
        self.weights[:], self.average[:], self.update_count = weights, average, update_count
        self._moment_count = 0
        self._momentum.fill(0)
        self._variance.fill(0)
        self._rate_sums = [0.0] * len(self._spans)  # since the last decay

    def apply_gradient(self, gradient: Floats, rate_fractions: Sequence[float]) -> bool:
        """Update each span at its fraction of the learning rate; return whether average changed.

        `gradient` is overwritten. A non-finite one is skipped.
        """
        if not math.isfinite(gradient @ gradient):
            return False
        config = self._config
        self.update_count += 1
        self._moment_count += 1
        # The offset keeps the moments of unused parameters out of the slow subnormal range.
        step = np.add(gradient, 1e-15, out=gradient)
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
        for index, (span, fraction) in enumerate(zip(self._spans, rate_fractions, strict=True)):
            rate = config.learning_rate * fraction
            step[span] *= rate * math.sqrt(variance_total) / momentum_total
            self._rate_sums[index] += rate
        self.weights -= step
        count = self.update_count
        if (count + self._phase) % config.average_interval:
            return False
        for index, span in enumerate(self._spans):
            share = 1 - math.exp(-config.weight_decay * self._rate_sums[index])
            self.weights[span] += share * (self._initial[span] - self.weights[span])
            self._rate_sums[index] = 0.0
        decay = min(config.average_decay, count / (count + AVERAGE_WARM_UP))
        self.average += (1 - decay**config.average_interval) * (self.weights - self.average)
        return True
