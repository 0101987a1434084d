"""Orthogonalized momentum (Muon) for the hidden matrices, and Adam for the other weights."""

import numpy as np

from splitcast.schema.arrays import Floats

WEIGHT_DECAY = 0.05
MOMENTUM_DECAY = 0.95
HIDDEN_NAMES = ("input", "values", "expand", "reduce", "gates0", "gates1")


class TensorOptimizer:
    def __init__(self, name: str, weights: Floats) -> None:
        self._weights = weights
        self._is_hidden = name.rpartition(".")[2].startswith(HIDDEN_NAMES)
        self._momentum, self._variance = np.zeros_like(weights), np.zeros_like(weights)
        self._update_count = 0

    def apply_gradient(self, gradient: Floats, rate: float) -> None:
        self._update_count += 1
        self._momentum += (1 - MOMENTUM_DECAY) * (gradient + 1e-15 - self._momentum)
        step = MOMENTUM_DECAY * self._momentum + (1 - MOMENTUM_DECAY) * gradient
        if self._is_hidden:
            step = _orthogonalize(step) * (0.2 * max(step.shape) ** 0.5)
            self._weights *= 1 - rate * WEIGHT_DECAY
        else:
            share = max(0.005, 1 / self._update_count)
            self._variance += share * (gradient * gradient + 1e-20 - self._variance)
            step /= np.sqrt(self._variance)
        self._weights -= rate * step


def _orthogonalize(matrix: Floats) -> Floats:
    """Move every singular value toward 1 by Newton-Schulz iterations."""
    if matrix.shape[0] > matrix.shape[1]:
        return _orthogonalize(matrix.T).T
    matrix = matrix / (np.linalg.norm(matrix) + 1e-20)
    for _ in range(5):
        gram = matrix @ matrix.T
        matrix = 3.4445 * matrix + (2.0315 * gram @ gram - 4.775 * gram) @ matrix
    return matrix
