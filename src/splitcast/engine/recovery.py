"""Decides when a started site may run its first step, so that its step never goes backward (P5)."""

from splitcast.engine.checkpoint import Checkpoint, Provenance
from splitcast.protocol.clock import MAX_JUMP_S, Instant, RegionClock

LISTEN_DURATION_S = 2.0
DRIFT_MARGIN = 0.001
# A wrong wall clock must not move the site beyond the range that neighbors accept.
MAX_ESTIMATED_DOWNTIME_S = MAX_JUMP_S / 4


class Recovery:
    def __init__(
        self, clock: RegionClock, checkpoint: Checkpoint, provenance: Provenance, now: Instant
    ) -> None:
        self._clock = clock
        self._saved_region_time = checkpoint.region_time
        self._saved_wall_time = checkpoint.wall_time
        self._provenance = provenance
        self.start_time = now.monotonic
        self.answered_neighbor_ids: set[str] = set()  # serving neighbors whose time was adopted
        self.is_complete = False

    def try_complete(self, now: Instant, neighbor_count: int) -> bool:
        is_listening = (
            len(self.answered_neighbor_ids) < max(neighbor_count, 1)
            and now.monotonic < self.start_time + LISTEN_DURATION_S
        )
        if self.is_complete or is_listening:
            return self.is_complete
        if not self.answered_neighbor_ids:
            if self._needs_neighbor():
                return False
            downtime_s = min(max(now.wall - self._saved_wall_time, 0.0), MAX_ESTIMATED_DOWNTIME_S)
            estimate = self._saved_region_time + downtime_s * (1 + DRIFT_MARGIN)
            self._clock.advance_to(estimate, now.monotonic)
        self.is_complete = True
        return True

    def describe_wait(self) -> str:
        if self._needs_neighbor() and not self.answered_neighbor_ids:
            return f"recovering: state was {self._provenance}; waiting for a serving neighbor"
        return "recovering: listening for neighbor clocks"

    def _needs_neighbor(self) -> bool:
        return self._provenance in (Provenance.LOST, Provenance.RESTORED)
