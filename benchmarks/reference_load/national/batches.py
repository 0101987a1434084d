"""Distinct batches per minute, from the sites' audit logs.

The schedule uses each batch in several steps. A window of steps cuts through the batches at both
of its ends, and counting those would overstate the rate. So only complete batches count: those
whose steps all lie in the window.
"""

from collections import defaultdict
from itertools import pairwise

from splitcast.protocol.batch_schedule import get_batch_number
from splitcast.region.manifest import RegionParameters
from verification.record import SavedStep

SCHEDULE_SPAN_STEPS = 1024  # a multiple of the steps after which the schedule's pattern repeats


class BatchWindow:
    def __init__(self, parameters: RegionParameters, steps: range) -> None:
        self._parameters = parameters
        outer_steps = [
            *range(steps.start - SCHEDULE_SPAN_STEPS, steps.start),
            *range(steps.stop, steps.stop + SCHEDULE_SPAN_STEPS),
        ]
        self.complete_batches = self._get_batches(steps) - self._get_batches(outer_steps)
        span_min = SCHEDULE_SPAN_STEPS * parameters.step_period_s / 60
        self._scheduled_rate = len(self._get_batches(range(SCHEDULE_SPAN_STEPS))) / span_min

    def _get_batches(self, steps: range | list[int]) -> set[int]:
        return {get_batch_number(self._parameters, step) for step in steps}

    def _compute_rate(self, batch_steps: list[int]) -> float:
        count = len(self._get_batches(batch_steps) & self.complete_batches)
        return self._scheduled_rate * count / len(self.complete_batches)

    def compute_edge_rates(self, log: list[SavedStep], neighbors: list[str]) -> dict[str, float]:
        """Return by neighbor the rate of the batches whose gradient the site of `log` applied."""
        batch_steps = defaultdict(list)
        for entry in log:
            for neighbor_id, batch_step in entry.gradients:
                batch_steps[neighbor_id].append(batch_step)
        return {key: self._compute_rate(batch_steps[key]) for key in neighbors}

    def compute_detector_rate(self, log: list[SavedStep]) -> float:
        """Return the rate of the site's least trained detector.

        The log names no detectors, since an update trains all of them on the batch of its step.
        test_update_trains_every_detector fails once that no longer holds.
        """
        return self._compute_rate(
            [entry.step for last, entry in pairwise(log) if entry.update_count > last.update_count]
        )
