"""Decides when a started site may run its first step, so that its step never goes backward (P5).

listening   until every neighbor has answered or LISTEN_DURATION_S has passed; with lost or
            restored state, also until a serving neighbor has answered. It sends heartbeats.
            A site without neighbors then waits until `site force-recovery` marks its state saved.
caught up   `is_complete`: the clock is set, and steps run from `remembered_step` on.
serving     `has_saved_step`: frames say so, and may end a neighbor's wait.
"""

import math
from collections.abc import Collection
from typing import NamedTuple

from splitcast.engine.checkpoint import Checkpoint, Provenance
from splitcast.engine.neighbor import Neighbor
from splitcast.protocol.clock import DRIFT_MARGIN, RegionClock, extrapolate_region_time
from splitcast.protocol.messages import MAX_STALENESS, PeerRecord
from splitcast.schema.instant import Instant
from splitcast.schema.time_grid import DAY_S

LISTEN_DURATION_S = 2.0
POLL_INTERVAL_S = 0.1  # at which a listening site reads its neighbors' answers
RESUMED_LISTEN_DURATION_S = 0.45  # for the handshakes that a pause has held up
MAX_ANSWER_DELAY_S = 10.0  # a wall clock that is further ahead of a frame may be wrong
MAX_REGION_LAG_S = 7 * DAY_S  # behind the true time, as after a suspension of all sites


class LostSpan(NamedTuple):
    """Unix seconds, by the site's own clock, of work that a neighbor saw and the disk lacks."""

    start: int  # of the newest step on the disk, or the region's creation
    end: int  # of the newest step that a neighbor has received
    step_count: int


class Recovery:
    """The start of one engine: what its neighbors have answered, and the step to resume at."""

    def __init__(
        self,
        clock: RegionClock,
        created_at: int,
        neighbors: Collection[Neighbor],
        checkpoint: Checkpoint,
        provenance: Provenance,
        now: Instant,
    ) -> None:
        self._clock = clock
        self._created_at = created_at
        self._neighbors = neighbors
        self._saved_step = checkpoint.step
        self._saved_region_time = checkpoint.region_time
        self._saved_wall_time = checkpoint.wall_time
        justified_time = checkpoint.justified_time
        self.justified_time = checkpoint.region_time if justified_time is None else justified_time
        self._provenance = provenance
        self._deadline = self._initial_deadline = now.monotonic + LISTEN_DURATION_S
        self._poll_time = now.monotonic
        self._answered_ids: set[str] = set()  # neighbors whose time was adopted
        self._has_serving_answer = False
        self.remembered_step = 0  # the highest that a neighbor remembers of this site
        self.remembered_record = PeerRecord()  # of this site, with the highest epoch
        self.lost_span: LostSpan | None = None
        self.last_seen_time = 0  # of the newest step of an earlier run that a neighbor has
        # No later step has been sent to these neighbors, and none at all to the others.
        resumed_steps = dict.fromkeys(checkpoint.sent_counts, checkpoint.step)
        self._last_sent_steps = resumed_steps | checkpoint.unanswered_steps
        self.unanswered_steps = self._last_sent_steps  # replaced, never changed
        # Of the newest step that a neighbor has received, and of which the disk has no record.
        self.unrecorded_time: int | None = None
        # In a replay region, the latest origin that such a neighbor had at its first embedding.
        self.unrecorded_origin = 0
        self._witness_ids: set[str] = set()  # those neighbors, until that embedding
        self._origin_deadline = math.inf
        self.has_listened = self.is_complete = False
        self.has_saved_step = False

    def forget_answers(self, neighbor_ids: Collection[str]) -> None:
        """Former neighbors no longer count toward the end of the listening."""
        self._answered_ids.difference_update(neighbor_ids)

    def shorten_listening(self, monotonic: float) -> None:
        """For a replica that takes over from a trainer whose last step it is known to have."""
        self._deadline = self._initial_deadline = monotonic + RESUMED_LISTEN_DURATION_S

    def permits_step(self, step: int) -> bool:
        return self.is_complete and step >= self.remembered_step

    def compare_record(self, record: PeerRecord, incarnation: int) -> None:
        """A step is saved before it is sent, so a later step of another process was lost (P1)."""
        if record.incarnation == incarnation:
            return
        self.last_seen_time = max(self.last_seen_time, record.wall)
        step_count = record.saved_step - self._saved_step
        if step_count > (self.lost_span.step_count if self.lost_span else 0):
            self.lost_span = LostSpan(int(self._saved_wall_time), record.wall, step_count)

    def compare_sent_steps(self, neighbor_id: str, record: PeerRecord, incarnation: int) -> None:
        """Unlike `compare_record`, this also notices lost steps that the site has passed since."""
        self.unanswered_steps = {x: y for x, y in self.unanswered_steps.items() if x != neighbor_id}
        last_step = self._last_sent_steps.get(neighbor_id, 0)
        if record.incarnation != incarnation and record.saved_step > last_step:
            self.unrecorded_time = max(self.unrecorded_time or 0, record.wall)
            self._witness_ids.add(neighbor_id)

    def observe_origin(self, neighbor_id: str, origin: int) -> None:
        """Until a neighbor gets a live embedding, its origin includes that of the lost steps."""
        if neighbor_id in self._witness_ids:
            self._witness_ids.remove(neighbor_id)
            self.unrecorded_origin = max(self.unrecorded_origin, origin)

    def adopt_step(self, step: int, monotonic: float) -> None:
        self.remembered_step = max(self.remembered_step, step)
        self._clock.advance_to(step * self._clock.step_period_s, monotonic)

    def record_answer(self, neighbor_id: str, is_serving: bool) -> None:
        self._answered_ids.add(neighbor_id)
        self._has_serving_answer |= is_serving

    def get_pending_deadline(self) -> float:
        """Return the monotonic time of the next `try_complete`, unless listening has ended."""
        if self.is_complete or self._poll_time >= self._deadline:
            return math.inf
        return min(self._poll_time + POLL_INTERVAL_S, self._deadline)

    def try_complete(self, now: Instant, neighbor_count: int, is_replay: bool = False) -> bool:
        """Call it in every slot and at the pending deadline, until it returns True."""
        step_period_s = self._clock.step_period_s
        overdue_s = now.monotonic - self._poll_time - min(POLL_INTERVAL_S, step_period_s)
        was_paused = overdue_s > step_period_s
        self._poll_time = now.monotonic
        if was_paused and self._deadline == self._initial_deadline:  # once: overload looks the same
            self._deadline = max(self._deadline, now.monotonic + RESUMED_LISTEN_DURATION_S)
        if len(self._answered_ids) < neighbor_count and now.monotonic < self._deadline:
            return False
        if is_replay and self._witness_ids and self._has_serving_answer:  # see `observe_origin`
            timeout_s = (MAX_STALENESS + 1) * step_period_s
            self._origin_deadline = min(self._origin_deadline, now.monotonic + timeout_s)
            if now.monotonic < self._origin_deadline:
                return False
        self.has_listened = True
        if self._awaits_serving_neighbor():
            return False
        start_time = justified_time = self.get_nominal_time(now)
        is_remembered = self._has_serving_answer and self.remembered_step > 0
        if not is_remembered and self._saved_wall_time >= self._created_at:
            # A wrong clock may have left the region ahead of the nominal time.
            downtime_s = self._select_wall_time(now) - self._saved_wall_time
            estimate = extrapolate_region_time(self._saved_region_time, downtime_s)
            start_time = max(start_time, estimate)
            unjustified_s = max(self._saved_region_time - self.justified_time, 0.0)
            justified_time = max(justified_time, estimate - unjustified_s)
        self._clock.advance_to(start_time, now.monotonic)
        self.justified_time = max(self.justified_time, justified_time)
        self.is_complete = True
        return True

    def get_nominal_time(self, now: Instant) -> float:
        return extrapolate_region_time(0.0, self._select_wall_time(now) - self._created_at)

    def estimate_last_sending_time(self, now: Instant, has_missing_steps: bool) -> float:
        """Return a wall time after which no earlier run sent a step. Call it after `try_complete`.

        The local clock may be behind, or may have been ahead. The region clock never goes backward,
        so a time that is far ahead of it, and of all neighbors, has not been reached.

        Without missing steps, the local clock counts only up to the saved region time.
        With `has_missing_steps`, the region clock and the records may predate those steps, so the
        latest wall clock counts too. A neighbor's counts up to MAX_REGION_LAG_S ahead of the region
        clock, so that its error cannot withhold the embeddings for longer.
        """
        saved_time = self._created_at + self._saved_region_time / (1 + DRIFT_MARGIN)
        local_time = now.wall if has_missing_steps else min(now.wall, saved_time)
        own_time = max(local_time, self._saved_wall_time, self.last_seen_time)
        elapsed_s = self._clock.get_time(now.monotonic) / (1 + DRIFT_MARGIN)
        region_wall = self._created_at + elapsed_s
        walls = [now.wall + item.wall_clock_skew_s for item in self._neighbors if item.frame]
        present_time = max([region_wall, *walls])
        estimate = own_time if own_time <= present_time + MAX_REGION_LAG_S else present_time
        if not has_missing_steps:
            return estimate
        neighbor_wall = min(max(walls, default=0.0), region_wall + MAX_REGION_LAG_S)
        return max(estimate, now.wall, neighbor_wall)

    def describe_wait(self) -> tuple[str, str]:
        """Return why the site does not serve yet, and the remedy."""
        if not self._awaits_serving_neighbor():
            return "recovering: listening for neighbor clocks", "wait a few seconds"
        cause = f"recovering: state was {self._provenance}"
        remedy = (
            "check this machine's clock, stop the site, run `splitcast site force-recovery` and "
            "start it again"
        )
        if not self._neighbors:
            return f"{cause}, and the site has no neighbor that knows its last step", remedy
        return (
            f"{cause}; waiting for a serving neighbor",
            f"start a neighbor of this release; if none can serve, {remedy}",
        )

    def _select_wall_time(self, now: Instant) -> float:
        """Return the local wall time, unless it is far ahead of that of a neighbor.

        A wall time before the region's creation is wrong, so any other one is preferred.
        """
        walls = (now.wall + item.wall_clock_skew_s for item in self._neighbors if item.frame)
        earliest_wall = self._created_at - MAX_ANSWER_DELAY_S
        wall = min((wall for wall in walls if wall >= earliest_wall), default=now.wall)
        return now.wall if earliest_wall <= now.wall <= wall + MAX_ANSWER_DELAY_S else wall

    def _awaits_serving_neighbor(self) -> bool:
        """The wall clock alone cannot show how many steps the lost state had (P5)."""
        return self.lacks_steps() and not self._has_serving_answer

    def lacks_steps(self) -> bool:
        return self._provenance in (Provenance.LOST, Provenance.RESTORED)
