"""Keeps a flapping neighbor out of a late site's forecast, since each change recomputes it.

A site with time to spare uses such a neighbor whenever it can, as a slow link requires.
"""

import math

FLAP_WINDOW_STEPS = 40  # a neighbor that is dropped twice within it is flapping
STEADY_COUNT = 6  # consecutive fresh observations that readmit a flapping neighbor


class Admission:
    """Whether forecasts may use the live embeddings that arrive on one connection."""

    def __init__(self) -> None:
        self.is_flapping = False
        self._is_admitted = False
        self._drop_step = -math.inf
        self._fresh_count = 0

    def record_freshness(self, step: int, is_fresh: bool, is_site_late: bool) -> bool:
        """Return whether the neighbor is admitted after an observation at `step`."""
        if is_fresh and self._is_admitted:
            return True  # `_fresh_count` matters only after a drop, which resets it
        self._fresh_count = self._fresh_count + 1 if is_fresh else 0
        if self._is_admitted and not is_fresh:
            self.is_flapping = step - self._drop_step <= FLAP_WINDOW_STEPS
            self._drop_step = step
        if self._fresh_count >= STEADY_COUNT or not is_site_late:
            self.is_flapping = False
        self._is_admitted = is_fresh and not self.is_flapping
        return self._is_admitted
