"""How much of each neighbor's embedding the forecast uses."""

import numpy as np

from splitcast.model.arrays import Booleans
from splitcast.model.config import ModelConfig


class NeighborWeights:
    """Each weight starts at 0, and rises to 1 while the neighbor covers enough training rows.

    A neighbor that can embed only a small share of the rows has a much shorter history than this
    site. Its profile is poor, so its embeddings would report deviations that do not exist.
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
        threshold = self._config.min_neighbor_coverage
        directions = (coverage - threshold) / (1 - threshold)
        step = len(self._row_masks) / self._config.neighbor_ramp_updates
        self.values[:] = (self.values + step * directions * (received_counts > 0)).clip(0, 1)
        self._row_masks.clear()
