"""How much of each neighbor's embedding the forecast uses."""

import numpy as np

from splitcast.history.arrays import Booleans
from splitcast.model.config import ModelConfig


class NeighborWeights:
    """Each weight starts at 0, and moves to a target that follows the neighbor's coverage.

    Coverage is the share of the received training rows that the neighbor could embed. It is low if
    the neighbor's history is much shorter than this site's, which leaves few samples to learn from.
    """

    def __init__(self, neighbor_count: int, config: ModelConfig) -> None:
        self._config = config
        self.values = np.zeros(neighbor_count, np.float32)
        self._row_masks: list[tuple[Booleans, Booleans]] = []

    def record_rows(self, received: Booleans, usable: Booleans) -> None:
        """Record one batch: the labeled rows [N, B] that arrived, and the usable rows."""
        self._row_masks.append((received, received & usable))

    def update_values(self) -> None:
        """Apply the recorded batches. An unreachable neighbor keeps its weight."""
        received_counts, usable_counts = np.sum(self._row_masks, axis=(0, 3))
        coverage = usable_counts / np.maximum(received_counts, 1)
        targets = np.minimum(coverage / self._config.full_neighbor_coverage, 1)
        step = len(self._row_masks) / self._config.neighbor_ramp_updates
        self.values += (targets - self.values).clip(-step, step) * (received_counts > 0)
        self._row_masks.clear()
