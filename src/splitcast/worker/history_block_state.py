"""The bookkeeping of one block of the history: its file, and the readings that it still lacks."""

import time
from dataclasses import dataclass, field

from splitcast.history.history import History
from splitcast.protocol.clock import compute_phase
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.worker.history_file import HistoryFile

SAVE_PERIOD_S = 2 * HOUR_S  # of readings, which a restart must screen again
MIN_SAVE_PERIOD_S = 60.0  # of the clock, for a replay


@dataclass
class BlockState:
    """What the loaders that share a block know about it, beside its readings."""

    file: HistoryFile
    is_outdated: bool = False  # it must be built again
    pending: list[ReadingBlock] = field(default_factory=list)  # for a copy, oldest write first
    saved_timestamp: int | None = None  # its latest_timestamp at the last save
    save_time: float = -MIN_SAVE_PERIOD_S  # monotonic
    has_failed_save: bool = False  # the last one
    deferral_start: tuple[int, float] | None = None  # the block's version, and a monotonic time

    def observe_deferral(self, block: History, now: float) -> float:
        """Return the seconds for which these calls have seen deferred readings of one version."""
        if (deferred := block.deferred) is None:
            return 0.0
        if self.deferral_start is None or self.deferral_start[0] != deferred.version:
            self.deferral_start = deferred.version, now
        return now - self.deferral_start[1]

    def is_save_due(self, latest: int | None) -> bool:
        if latest is None or latest == self.saved_timestamp:
            return False
        offset_s = SAVE_PERIOD_S * compute_phase(self.file.index_path.name)
        periods = {(x + offset_s) // SAVE_PERIOD_S for x in (latest, self.saved_timestamp or 0)}
        return len(periods) > 1 and time.monotonic() >= self.save_time + MIN_SAVE_PERIOD_S

    def add_pending_readings(self, block: History) -> None:
        """They stay in `pending` until the block has them."""
        pending = self.pending
        items = list(pending)
        if not self.is_outdated:
            # The condition is tested with the block locked. A new build of it replaces the list.
            block.add_old_blocks(item for item in items if self.pending is pending)
        del pending[: len(items)]


def is_near(readings: ReadingBlock, timestamp: int) -> bool:
    return bool((abs(readings.timestamps - timestamp) <= DAY_S).all())


def have_common_time(first: ReadingBlock, second: ReadingBlock) -> bool:
    times, others = first.timestamps, second.timestamps
    return bool(len(times) and len(others) and times[0] <= others[-1] and others[0] <= times[-1])


def count_values(readings: ReadingBlock) -> int:
    return sum(array.size for array in readings.values.values())
