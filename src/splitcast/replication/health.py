"""What a replica knows about its own ability to train."""

import math
from collections import deque
from typing import Literal

from splitcast.replication.timing import Timing
from splitcast.schema.replication_status import Fault

MAX_CLOCK_DIFFERENCE_S = 10.0  # between wall clocks that agree
SLOW_WRITE_S = 0.5
# A worker that waits for a CPU gets this long, since its successor's machine may be as busy.
STARVATION_TIMEOUT_S = 30.0
FAULT_RETENTION_S = 10.0  # an intermittent fault counts as present for this long
# A follower cannot test its uplink. This also limits the handovers if all links are slow.
SLOW_LINK_RETENTION_S = 600.0
ISOLATION_TIMEOUT_S = 30.0  # longer than a restart of all neighbors
START_FAILURE_RETENTION_S = 60.0  # in which each other voter can try
SLOW_COMMIT_S = SLOW_WRITE_S + 0.25  # and the longest round trip
MIN_BACKLOG_BYTES = 1 << 16  # a step behind a larger command is slow on any link
MIN_BYTES_PER_S = 125_000  # at which the rest of that command must reach a majority
COMMIT_SAMPLE_COUNT, MIN_SLOW_SAMPLE_COUNT = 8, 3

# A worker lacks a block of the detectors that it serves, or only the history of a changed list.
LoadingFault = Literal["loading_history", "loading_detectors"]


class CommitDelays:
    """Shows a leader whose entries reach no majority in time, although its heartbeats do."""

    def __init__(self, timing: Timing) -> None:
        self._timeout_s = 2 * timing.progress_timeout_s
        self._pending_step: tuple[int, float] | None = None  # its index, and when its delay starts
        self._slow_flags: deque[bool] = deque(maxlen=COMMIT_SAMPLE_COUNT)

    def observe_step(self, index: int, backlog_bytes: int, now: float) -> None:
        self._pending_step = (
            index,
            now + max(backlog_bytes - MIN_BACKLOG_BYTES, 0) / MIN_BYTES_PER_S,
        )

    def observe_commit(self, commit_index: int, now: float) -> None:
        if self._pending_step and commit_index >= self._pending_step[0]:
            self._slow_flags.append(now - self._pending_step[1] > SLOW_COMMIT_S)
            self._pending_step = None

    def discard_samples(self) -> None:
        self._pending_step = None
        self._slow_flags.clear()

    def is_link_slow(self, now: float) -> bool:
        is_overdue = self._pending_step and now - self._pending_step[1] > self._timeout_s
        return bool(is_overdue) or sum(self._slow_flags) >= MIN_SLOW_SAMPLE_COUNT


class Health:
    """Derives a replica's fault from the state of its disk, its worker and its clock.

    The driver sets `wall_offset` and `has_disk_error`, and reports on the worker.
    """

    def __init__(self, timing: Timing) -> None:
        self.wall_offset = 0.0  # the wall clock minus the monotonic clock
        # The same for the wall clock of a majority of the voters, when they last agreed.
        self.majority_wall_offset: float | None = None
        self.has_disk_error = False  # the last write of the log or of a store failed
        self.needs_repair = False  # a store is corrupt, lost or older than the log
        self.awaits_snapshot = False  # that is only because the leader's stores supersede them
        self.write_time = math.inf  # at which the log write in progress began
        self.slow_write_s = 0.0  # the shorter of the last two log writes, if both were slow
        self._last_write_s = 0.0
        self.apply_time = math.inf  # like write_time, for the entries that the worker is applying
        self.file_update_time = math.inf  # likewise for a committed change of the shared files
        self._timeout_s = timing.progress_timeout_s
        self._worker_time = self._starvation_time = -math.inf
        self._slow_write_time = self._stall_end_time = -math.inf
        self.slow_link_time = -math.inf  # at which it was last a leader with a slow link
        self.isolation_time = math.inf  # since which this trainer has reached no neighbor
        self.isolated_handover_time = -math.inf  # at which it last handed over for that
        self.start_failure_time = -math.inf  # at which its worker last failed to start an engine
        self.lacks_weights = False  # that the committed settings name
        self.loading_fault: LoadingFault | None = None
        self.corruption_time = -math.inf  # at which a store was last known to be corrupt

    def has_wrong_clock(self) -> bool:
        offset = self.majority_wall_offset
        return offset is not None and abs(self.wall_offset - offset) >= MAX_CLOCK_DIFFERENCE_S

    def observe_worker(self, time: float) -> None:
        """The worker's training loop was running at `time`."""
        if self._timeout_s < time - self._worker_time < math.inf:
            self._stall_end_time = time
        self._worker_time = max(self._worker_time, time)

    def observe_starvation(self, now: float) -> None:
        """The silent worker is not hung: it waits for a CPU."""
        self._starvation_time = now

    def end_write(self, now: float) -> None:
        write_s = now - self.write_time
        if write_s > SLOW_WRITE_S:
            self._slow_write_time = now
        lasting_s = min(write_s, self._last_write_s, self._timeout_s)
        self.slow_write_s = lasting_s if lasting_s > SLOW_WRITE_S else 0.0
        self._last_write_s = write_s
        self.write_time = math.inf

    def get_stall_time(self) -> float:
        """Return when the worker counts as stalled, unless it is observed before."""
        waiting_end = max(self._worker_time, self._starvation_time) + self._timeout_s
        return min(waiting_end, self._worker_time + STARVATION_TIMEOUT_S)

    def get_present_fault(self, now: float) -> Fault | None:
        """Return why a leader must hand over now."""
        if self.has_disk_error:
            return "disk_failed"
        if now - min(self.write_time, self.file_update_time) > self._timeout_s:
            return "slow_disk"
        if self.needs_repair:
            return "awaits_snapshot" if self.awaits_snapshot else "store_corrupt"
        if now >= self.get_stall_time() or now - self.apply_time > STARVATION_TIMEOUT_S:
            return "worker_stalled"
        if not self.can_start_engine(now):
            return "worker_stalled"
        return self.loading_fault

    def can_start_engine(self, now: float) -> bool:
        return not (self.lacks_weights or now - self.start_failure_time < self._timeout_s)

    def get_recent_fault(self, now: float) -> Fault | None:
        """Return why this replica would be a poor successor. Of several faults, it is the worst."""
        if (fault := self.get_present_fault(now)) != self.loading_fault:
            return fault
        if now - self.corruption_time < FAULT_RETENTION_S:
            return "store_corrupt"
        if now - self._stall_end_time < FAULT_RETENTION_S:
            return "worker_stalled"
        if now - self.start_failure_time < START_FAILURE_RETENTION_S:
            return "worker_stalled"
        if self.loading_fault:
            return self.loading_fault
        is_slow = now - self._slow_write_time < FAULT_RETENTION_S
        if is_slow or now - self.write_time > SLOW_WRITE_S:
            return "slow_disk"
        if now - self.slow_link_time < SLOW_LINK_RETENTION_S:
            return "slow_link"
        return "no_neighbors" if now - self.isolated_handover_time < SLOW_LINK_RETENTION_S else None
