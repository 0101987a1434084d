"""AdamW on a flat vector, with an exponential moving average of the weights for serving.

Every update moves all of Adam's iterate, which is not saved, like the moments. The weights in use
follow it: each update rounds every STRIDE-th of them to the iterate, in turn. So an update is saved
in 1/STRIDE byte per weight, and the weights in use are exactly the saved ones.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from splitcast.compiler.executor import allocate_aligned
from splitcast.compiler.shared_functions import compile_function
from splitcast.model.config import ModelConfig
from splitcast.schema.array_updates import add_change, freeze_array, freeze_update, move_values
from splitcast.schema.arrays import Floats

MOMENTUM_DECAY = 0.9
VARIANCE_DECAY = 0.99
EPSILON = 1e-7
AVERAGE_WARM_UP = 8  # early on, the average spans the last eighth of the updates
STRIDE = 16  # with it, the step of a site of 50 detectors fits one page of the step log
GRADIENT_OFFSET = 1e-15  # keeps the moments of unused weights out of the slow subnormal range


class Optimizer:
    """The weights decay toward `initial`, so that what the data does not need stays pretrained.

    `weights` is always the same array, which callers may view but must not write. `saved_weights`
    has the same values. It and `average` are immutable, and belong in a checkpoint without a copy.
    """

    def __init__(
        self, initial: Floats, spans: Sequence[slice], config: ModelConfig, phase: int = 0
    ) -> None:
        """`phase` shifts the changes of the average, so that colocated sites' do not coincide."""
        self._phase = phase
        self._initial, self._spans, self._config = initial, spans, config
        self.weights, self._iterate, self._momentum, self._variance = (
            allocate_aligned(len(initial), np.float32) for _ in range(4)
        )
        self._step_sizes = np.zeros(len(spans), np.float32)
        self._weight_memory = self.weights.data
        bounds = tuple(span.indices(len(initial))[:2] for span in spans)
        self._update_vectors = compile_function(_update_vectors, bounds).run
        self.resume(initial, initial, 0)

    def resume(self, weights: Floats, average: Floats, update_count: int) -> None:
        """Continue from a checkpoint. It omits the moments, which rebuild within 100 updates."""
        self.weights[:] = self._iterate[:] = weights
        self.saved_weights = freeze_array(self.weights)
        self.average = freeze_array(average.astype(np.float32, copy=False))
        self.update_count, self._moment_count = update_count, 0
        self._momentum.fill(0)
        self._variance.fill(0)
        self._rate_sums = [0.0] * len(self._spans)  # since the last decay

    def apply_gradient(self, gradient: Floats, rate_fractions: Sequence[float]) -> bool:
        """Update each span at its fraction of the learning rate.

        Return whether `update_average` is due. `gradient` is overwritten. A non-finite one is
        skipped.
        """
        if not math.isfinite(gradient.dot(gradient)):
            return False
        config = self._config
        self.update_count += 1
        self._moment_count += 1
        # The moments are decayed sums; these totals of their weights turn them into means.
        momentum_total = (1 - MOMENTUM_DECAY**self._moment_count) / (1 - MOMENTUM_DECAY)
        variance_total = (1 - VARIANCE_DECAY**self._moment_count) / (1 - VARIANCE_DECAY)
        for index, fraction in enumerate(rate_fractions):
            rate = config.learning_rate * fraction
            self._step_sizes[index] = rate * math.sqrt(variance_total) / momentum_total
            self._rate_sums[index] += rate
        start = self.update_count % STRIDE
        window = slice(start, max(start, len(gradient) - (len(gradient) - start - 1) % STRIDE))
        scale, levels = self._update_vectors(
            self._iterate,
            self._momentum,
            self._variance,
            gradient,
            self._step_sizes,
            self._iterate[window],
            self.weights[window],
        )
        self.saved_weights = freeze_update(
            self.saved_weights, self._weight_memory, start, STRIDE, scale, levels
        )
        return (self.update_count + self._phase) % config.average_interval == 0

    def update_average(self, update_count: int) -> None:
        """Apply the weight decay, and move `average`. `update_count` is that of the whole model."""
        config = self._config
        for index, span in enumerate(self._spans):
            share = 1 - math.exp(-config.weight_decay * self._rate_sums[index])
            self._iterate[span] += share * (self._initial[span] - self._iterate[span])
            self._rate_sums[index] = 0.0
        decay = min(config.average_decay, update_count / (update_count + AVERAGE_WARM_UP))
        change = (1 - decay**config.average_interval) * (self._iterate - self.average)
        self.average = add_change(self.average, change)


def _update_vectors(
    bounds: Sequence[tuple[int, int]],
    iterate: Floats,
    momentum: Floats,
    variance: Floats,
    gradient: Floats,
    step_sizes: Floats,
    iterate_window: Floats,
    weight_window: Floats,
) -> tuple[Floats, NDArray[np.int8]]:
    """Make one step of Adam in place, and round every STRIDE-th weight of the window to it.

    `gradient` holds the intermediate results. The windows extend from the first of those weights to
    the last, so that all updates share two shapes.
    """
    step = gradient
    step += GRADIENT_OFFSET
    momentum *= MOMENTUM_DECAY
    momentum += step
    step *= step
    variance *= VARIANCE_DECAY
    variance += step
    np.sqrt(variance, out=step)
    step += EPSILON
    np.divide(momentum, step, out=step)
    for (start, stop), step_size in zip(bounds, step_sizes, strict=True):
        np.multiply(step[start:stop], step_size, out=step[start:stop])
    iterate -= step
    weights = weight_window[::STRIDE]
    return move_values(weights, iterate_window[::STRIDE] - weights)
