"""Checks that a site's served step does not go backward (P5).

The exceptions, which journal/step-rollback.md shows to be unavoidable, need a clock fault and a
disk that lost the step. They are counted, and are violations if any neighbor that the site has
heard since its start holds a record of that step, whether or not it passed the record on.
"""

from collections import Counter

from splitcast.engine.checkpoint import Checkpoint, Provenance, SavedState
from splitcast.protocol.messages import Frame
from splitcast.simulation.step_checks import StepChecker

MAX_REGION_TIME_S = 365 * 86400


class RollbackChecker:
    def __init__(self, steps: StepChecker, has_clock_faults: bool, step_period_s: float) -> None:
        self._step_period_s = step_period_s
        self.counts = Counter(isolated_rollbacks=0, unrecorded_rollbacks=0)
        self.neighbors: dict[str, RollbackChecker] = {}
        self._steps = steps
        self._has_clock_faults = has_clock_faults
        self._served_step = 0
        self._known_step = 0  # the highest on the disk, or at a neighbor heard since the start
        self._needs_neighbor = False
        self._is_isolated = True
        self._incarnations: list[int] = []
        # The highest step of each (neighbor, incarnation): in memory, and as of each checkpoint.
        self._neighbor_steps: Counter[tuple[str, int]] = Counter()
        self._saved_neighbor_steps: dict[tuple[int, float], Counter[tuple[str, int]]] = {}

    def record_start(self, saved_state: SavedState, incarnation: int) -> None:
        self._incarnations.append(incarnation)
        self._needs_neighbor = saved_state.provenance in (Provenance.LOST, Provenance.RESTORED)
        self._is_isolated = True
        self._known_step, self._neighbor_steps = 0, Counter()
        if saved := saved_state.checkpoint:
            self._known_step = saved.step
            self._neighbor_steps += self._saved_neighbor_steps[saved.step, saved.wall_time]

    def record_checkpoint(self, saved: Checkpoint) -> None:
        self._saved_neighbor_steps[saved.step, saved.wall_time] = self._neighbor_steps.copy()

    def record_received_frame(self, neighbor_id: str, frame: Frame) -> None:
        self._needs_neighbor &= not frame.serving
        self._is_isolated = False
        self._known_step = max(self._known_step, frame.receiver_step)
        # A misaligned frame states a random step and incarnation, and is no record of a lost step.
        records = self.neighbors[neighbor_id]._neighbor_steps
        for incarnation in self._incarnations:
            self._known_step = max(self._known_step, records[self._steps.site_id, incarnation])
        if frame.region_time <= MAX_REGION_TIME_S:
            step = int(frame.region_time / self._step_period_s)
            key = (neighbor_id, frame.incarnation)
            self._neighbor_steps[key] = max(self._neighbor_steps[key], step)

    def check_served_step(self, step: int) -> None:
        require = self._steps.require
        require(step in self._steps.saved_steps, "P5", f"served unsaved step {step}")
        require(not self._needs_neighbor, "P5", "served before catching up")
        if self._has_clock_faults and max(step, self._known_step) < self._served_step:
            self.counts["isolated_rollbacks" if self._is_isolated else "unrecorded_rollbacks"] += 1
            self._served_step = step
            self._steps.applied_gradients.clear()
        detail = f"served step {step} after step {self._served_step}"
        require(step >= self._served_step, "P5", detail)
        self._served_step = self._known_step = step
