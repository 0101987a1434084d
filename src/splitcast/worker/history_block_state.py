"""The bookkeeping of one block of the history: its file, and the readings that it still lacks."""

import math
import time
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from splitcast.history.history import History
from splitcast.protocol.clock import compute_phase
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.worker.history_file import HistoryFile

SAVE_PERIOD_S = 2 * HOUR_S  # of readings, which a restart must screen again
MIN_SAVE_PERIOD_S = 60.0  # of the clock, for a replay
REFILL_TIMEOUT_S = 1800.0  # within which an undo has restored the deleted days


@dataclass
class BlockState:
    """The follower writes a block's readings from `live_start` on, and the queue the earlier ones.

    `live_start` only grows, so a value that the queue has read never replaces a later live one.
    An index is that of a chunk of the store.
    """

    file: HistoryFile
    live_start: int = 0
    changed_indexes: set[int] = field(default_factory=set)  # which the queue must compare
    compared_indexes: set[int] = field(default_factory=set)  # which it is comparing now
    pending: dict[int, ReadingBlock] = field(default_factory=dict)  # the differing rows, by index
    pending_value_count: int = 0
    awaited_timestamp: int = 0  # of a queued reading that was newer than all of the site's
    is_requested: bool = False  # a query waits for its pending readings
    needs_build: bool = False  # from the store; a build that is running does not count
    is_building: bool = False
    has_failed_builder: bool = False  # so the next build runs in the worker
    former_timestamp: int = 0  # its newest reading before a deletion of days, until it is reached
    refill_deadline: float | None = None  # monotonic; set by the first queued rows since then
    former_path: Path | None = None  # which has `former_timestamp` for the next worker
    needs_save: bool = False
    saved_timestamp: int | None = None  # its latest_timestamp at the last save
    save_time: float = -MIN_SAVE_PERIOD_S  # monotonic
    has_failed_save: bool = False  # the last one
    deferral_start: tuple[int, float] | None = None  # the block's version, and a monotonic time

    @property
    def is_outdated(self) -> bool:
        return self.needs_build or self.is_building

    @property
    def has_backlog(self) -> bool:
        """The fields are read in the order in which a change passes through them."""
        is_queued = bool(self.changed_indexes or self.compared_indexes or self.pending)
        return is_queued or self.is_outdated

    @property
    def is_refilling(self) -> bool:
        """Whether its screening may be that of old days, which an undo is restoring first."""
        return bool(self.former_timestamp) and time.monotonic() < (
            self.refill_deadline or -math.inf
        )

    def load_former_timestamp(self) -> None:
        """An undo may be in progress. From now on, the timestamp is saved too."""
        self.former_path = self.file.index_path.with_suffix(".former")
        with suppress(OSError, ValueError):
            self.former_timestamp = int(self.former_path.read_bytes())
            self.observe_queued_rows()

    def observe_replacement(self, block: History, other: History, window: range) -> None:
        """Remember the newest reading of `block` if `other` lacks over a day before it."""
        latest = block.latest_timestamp or 0
        if latest >= window.start and (other.latest_timestamp or 0) < latest - DAY_S:
            self.former_timestamp, self.refill_deadline = max(self.former_timestamp, latest), None
            if self.former_path:
                with suppress(OSError):
                    self.former_path.write_bytes(b"%d" % self.former_timestamp)

    def observe_queued_rows(self) -> None:
        if self.former_timestamp and self.refill_deadline is None:
            self.refill_deadline = time.monotonic() + REFILL_TIMEOUT_S

    def observe_refill(self, latest: int | None) -> None:
        """Screening old days has rewound what the block knew of lasting faults, if they return.

        The screening file still has that, so the block is built again once it has caught up.
        """
        if self.former_timestamp and (latest or 0) >= self.former_timestamp - DAY_S:
            self.needs_build, self.former_timestamp = True, 0
            if self.former_path:
                self.file.delete_files()  # first, so that a restart builds it too
                with suppress(OSError):
                    self.former_path.unlink()

    def find_lacking_index(self, indexes: range) -> int | None:
        """Return the first of the chunks `indexes` whose change may not be screened yet."""
        queued = [*self.changed_indexes, *self.compared_indexes, *self.pending]
        if self.is_outdated:
            return indexes.start
        return min((index for index in queued if index in indexes), default=None)

    def advance_live_start(self, block: History, max_age_s: int) -> int:
        self.live_start = max(self.live_start, (block.latest_timestamp or 0) - max_age_s)
        return self.live_start

    def replace_pending(self, indexes: range, changes: ReadingBlock, chunk_span_s: int) -> None:
        """`changes` are all differing rows of the chunks `indexes`."""
        self.remove_pending([index for index in indexes if index in self.pending])
        row_indexes = changes.timestamps // chunk_span_s
        for index in np.unique(row_indexes).tolist():
            rows = row_indexes == index
            values = {quantity: array[rows] for quantity, array in changes.values.items()}
            part = ReadingBlock(changes.timestamps[rows], changes.detector_ids, values)
            self.pending[index] = part
            self.pending_value_count += _count_values(part)

    def remove_pending(self, indexes: list[int]) -> None:
        self.pending_value_count -= sum(_count_values(self.pending.pop(x)) for x in indexes)

    def observe_deferral(self, block: History, now: float) -> float:
        """Return the seconds for which these calls have seen deferred readings of one version."""
        if (deferred := block.deferred) is None:
            return 0.0
        if self.deferral_start is None or self.deferral_start[0] != deferred.version:
            self.deferral_start = deferred.version, now
        return now - self.deferral_start[1]

    def is_save_due(self, latest: int | None) -> bool:
        if latest is None or self.is_outdated:
            return False
        if self.needs_save or latest == self.saved_timestamp:
            return self.needs_save
        offset_s = SAVE_PERIOD_S * compute_phase(self.file.index_path.name)
        periods = {(x + offset_s) // SAVE_PERIOD_S for x in (latest, self.saved_timestamp or 0)}
        return len(periods) > 1 and time.monotonic() >= self.save_time + MIN_SAVE_PERIOD_S


def _count_values(readings: ReadingBlock) -> int:
    return sum(array.size for array in readings.values.values())
