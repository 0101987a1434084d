"""Selects the batches that a late site still trains on. journal/overload-control.md has the trials.

The site's own lateness sets its share of updates. Every site ranks the batches alike and keeps
those ranked below its share, so an edge yields the smaller share of its two ends.
"""

from collections import deque

from splitcast.protocol.messages import MAX_STALENESS

# Gradients apply within MAX_STALENESS steps and only in an update. So the batches kept longest are
# that many steps apart, and a still smaller share keeps a run of consecutive ones of those.
BATCH_STRIDE = MAX_STALENESS
BASE_COUNT = 4  # the batches at that stride among RANK_COUNT
RANK_COUNT = BATCH_STRIDE * BASE_COUNT
# Lateness counts from the time at which a step was due, in step periods. From about twice this
# target on, neighbors' inputs expire before their successors arrive.
TARGET_LATENESS = 0.3  # of the saved step; a step should start within half of it
# A step that waits for a CPU also starts late. After a prompt start, the time is that of a large
# site or a slow disk, and reaches the target only when it nearly fills the period.
MAX_SAVE_TO_START_RATIO = 4
PROMPT_STEP_WEIGHT = 1 / 3
# A step that starts this late, after one that was saved twice as late, would publish a joint
# forecast that has expired.
EXPIRY_LATENESS = 0.7
MAX_COUNT_CHANGE = 1.5  # per step, so that an idle site keeps every batch again after 10 steps
# Steps that are on time earn a reserve of late slots, on which the site outlasts a burst, such as
# an interval's posts. It sheds the burst's first updates, which keeps the backlog short, up to its
# allowance. It makes the others however late they are, since shedding them would gain little.
MAX_RESERVE_COUNT, RESERVE_GROWTH = 16, 0.2  # the growth is per step
MAX_ALLOWANCE_COUNT, ALLOWANCE_GROWTH = 4, 0.04  # under the 5% that a site may lose


def get_batch_rank(batch_step: int) -> int:
    stride_index, offset = divmod(batch_step, BATCH_STRIDE)
    return offset * BASE_COUNT + stride_index % BASE_COUNT


class UpdateShedder:
    """Adapts the count of kept batches to how late the recent steps started and were saved."""

    def __init__(self, is_large_site: bool = False) -> None:
        """A large site sheds nothing in a burst, since each block trains only once on a batch."""
        self.kept_count: float = RANK_COUNT  # of every RANK_COUNT batches
        self.reserve_count = 0.0
        self._max_allowance_count = 0 if is_large_site else MAX_ALLOWANCE_COUNT
        self.allowance_count: float = self._max_allowance_count
        self.is_in_burst = False  # the newest step has started late, on the reserve
        self.is_forecast_late = False
        self._step_limit = RANK_COUNT  # on `kept_count`, in the current step
        self._start_lateness = 0.0
        self._latenesses = deque([0.0] * BATCH_STRIDE, maxlen=BATCH_STRIDE)

    def is_shedding(self) -> bool:
        return self.kept_count < RANK_COUNT or self._step_limit < RANK_COUNT

    def keeps_batch(self, batch_step: int) -> bool:
        return not self.is_shedding() or (
            get_batch_rank(batch_step) < min(round(self.kept_count), self._step_limit)
        )

    def keeps_missed_slots(self) -> bool:
        """Return whether a step should also make the updates of the slots that it has missed."""
        return self.is_in_burst and not self.is_shedding()

    def record_start(self, lateness: float) -> None:
        """The lateness of the previous step tells a backlog from a pause of the process."""
        self._start_lateness, previous = lateness, self._latenesses[-1]
        self.is_forecast_late = lateness > EXPIRY_LATENESS and previous > 2 * EXPIRY_LATENESS
        is_late, slot_count = lateness > TARGET_LATENESS / 2, 1 + int(lateness)
        self.is_in_burst = is_late and self.reserve_count >= slot_count
        self._step_limit = RANK_COUNT
        if is_late and not self.is_in_burst:
            self._step_limit = 1 if min(lateness, previous) > TARGET_LATENESS else BASE_COUNT
        elif is_late and self.allowance_count >= slot_count:
            self.allowance_count -= slot_count
            self._step_limit = 0

    def record_save(self, lateness: float) -> None:
        waiting_lateness = min(lateness, MAX_SAVE_TO_START_RATIO * self._start_lateness)
        self._latenesses.append(lateness := max(waiting_lateness, PROMPT_STEP_WEIGHT * lateness))
        if lateness <= TARGET_LATENESS and not self.is_shedding():
            self.reserve_count = min(self.reserve_count + RESERVE_GROWTH, MAX_RESERVE_COUNT)
            allowance_count = self.allowance_count + ALLOWANCE_GROWTH
            self.allowance_count = min(allowance_count, self._max_allowance_count)
        elif self.reserve_count >= 1:
            self.reserve_count = max(self.reserve_count - max(self._start_lateness, 1), 0)
        else:
            self._adapt_kept_count()

    def _adapt_kept_count(self) -> None:
        """Colocated sites train in the same slots, so the latest step of a stride counts."""
        error = max(1 - max(self._latenesses) / TARGET_LATENESS, -1)
        is_always_late = min(self._latenesses) > TARGET_LATENESS
        min_count = 1 if is_always_late else min(self.kept_count, BASE_COUNT)
        self.kept_count = min(
            max(self.kept_count + MAX_COUNT_CHANGE * error, min_count), RANK_COUNT
        )
