"""Finds a neighbor whose embedding, as a whole, contradicts the site's own fresh readings.

An incident moves a few slots. A feed at a wrong scale, which can pass its site's screening, moves
all of them. journal/model-pretraining.md has the measurements behind the limits.
"""

import math

import numpy as np

from splitcast.history.arrays import Floats
from splitcast.model.correlations import MEMORY_ROW_COUNT
from splitcast.model.network import CHANNEL_COUNT

MIN_LIMIT = 0.6  # in the first live channel: about 20% of the traffic
USUAL_FACTOR = 5.0  # of the mean disagreement, for a neighbor whose traffic is unlike the site's


def compute_disagreements(sent: Floats, received: Floats) -> Floats:
    """[..., EMBEDDING_SIZE] twice -> [...], NaN unless both sides have a live feed."""
    deviations = np.array([sent[..., ::CHANNEL_COUNT], received[..., ::CHANNEL_COUNT]])
    with np.errstate(invalid="ignore", over="ignore"):
        own, other = deviations.sum(axis=-1) / (deviations != 0).sum(axis=-1, dtype=np.float32)
    disagreements: Floats = np.abs(own - other)
    return disagreements


class DisagreementMeter:
    """The decayed sum and count [2, neighbor] of the disagreements in the training rows."""

    def __init__(self, sums: Floats) -> None:
        self.sums = sums.copy()
        self._rows: list[tuple[Floats, Floats]] = []

    def add_rows(self, sent: Floats, received: Floats) -> None:
        """Both are [B, neighbor, EMBEDDING_SIZE]."""
        self._rows.append((sent, received))

    def sum_rows(self) -> None:
        if self._rows:
            rows = compute_disagreements(*map(np.concatenate, zip(*self._rows, strict=True)))
            self.sums *= math.exp(-len(rows) / MEMORY_ROW_COUNT)
            self.sums += [np.nansum(rows, axis=0), np.isfinite(rows).sum(axis=0)]
            self._rows.clear()

    def get_limits(self) -> Floats:
        means: Floats = self.sums[0] / (self.sums[1] + 10)
        return np.maximum(USUAL_FACTOR * means, MIN_LIMIT)
