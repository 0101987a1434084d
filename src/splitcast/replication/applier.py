"""Decides what the worker does with the site's stores, one job at a time, and compacts the log.

Steps are durable in the log, so they are applied only with the next flush. A snapshot replaces the
stores if the log cannot bring them up to date, or if they are corrupt. Before a replica discards
entries that a client may have seen acknowledged, it preserves their effect for a merge.
"""

import math
from typing import NamedTuple

from msgspec import Struct

from splitcast.replication.election import get_era
from splitcast.replication.follower import Follower
from splitcast.replication.log import Base, StoreMark
from splitcast.replication.messages import Entry, Group
from splitcast.replication.node import Node

RETRY_DELAY_S = 1.0
FOLLOWER_TIMEOUT_S = 10.0  # after which no entry is retained for a silent follower
MAX_JOB_BYTES = 1 << 20


class Retention(NamedTuple):
    flush_period_s: float = 10.0
    entry_count: int = 1200  # 10 minutes of steps; a longer absence needs a snapshot
    byte_count: int = 4 << 20
    max_byte_count: int = 32 << 20  # for a follower that is catching up


class ApplyEntries(Struct, frozen=True, array_like=True, tag=True):
    first_index: int
    entries: list[Entry]
    is_flushed: bool  # the result then has a mark


class PreserveReadings(Struct, frozen=True, array_like=True, tag=True):
    """Copy the reading store, apply `entries` to the copy, and keep that until it is merged."""

    first_index: int
    entries: list[Entry]
    group: Group  # of the discarded log, whose changes of members are reported


class InstallSnapshot(Struct, frozen=True, array_like=True, tag=True):
    name: str


StoreJob = ApplyEntries | PreserveReadings | InstallSnapshot


class JobResult(Struct, frozen=True, array_like=True):
    results: dict[str, bytes] = {}  # by request id
    mark: StoreMark | None = None
    readings_index: int = 0  # of the last entry that has changed the reading store


class Snapshot(NamedTuple):
    name: str  # under which the driver has stored it
    base: Base
    follower: Follower  # that asked for it


class Applier:
    def __init__(self, node: Node, retention: Retention, now: float) -> None:
        self.applied_index: int | None = None  # None without a worker, or without valid stores
        self.is_corrupt = False
        self.snapshot: Snapshot | None = None
        self._node = node
        self._log = node.log
        self._retention = retention
        self._has_worker = self._is_fetching = False
        self._job: StoreJob | None = None
        self._retry_time = self._fetch_time = -math.inf
        self._flush_time = now + retention.flush_period_s
        self._unflushed_bytes = 0
        self._scanned_index = self._awaited_index = 0
        # The last position of the log that is preserved, and the stores' readings_index then.
        self._preserved: tuple[tuple[int, int], int] | None = None
        self._job_position = 0, 0

    @property
    def has_lost_stores(self) -> bool:
        return self._log.mark is None or (self._has_worker and self.applied_index is None)

    @property
    def is_current(self) -> bool:
        """Whether the stores have every committed command of a client."""
        is_applied = self.applied_index is not None and self.applied_index >= self._awaited_index
        return is_applied and self._scanned_index == self._log.commit_index

    def attach_worker(self, has_valid_stores: bool) -> None:
        """A worker has started. Its stores are valid if they hold what the log's mark says."""
        self.detach_worker()
        self._has_worker = True
        if has_valid_stores and self._log.mark:
            self.applied_index = self._log.mark.index

    def detach_worker(self) -> None:
        self._has_worker, self._job, self.applied_index, self.snapshot = False, None, None, None
        self._node.health.apply_time = math.inf

    def request_flush(self) -> None:
        self._flush_time = -math.inf

    def take_snapshot_source(self, now: float) -> Follower | None:
        """Return the follower whose leader the driver must ask for a snapshot."""
        follower, health = self._node.follower, self._node.health
        health.needs_repair = self.is_corrupt or self.has_lost_stores
        if self.is_corrupt:
            health.corruption_time = now
        is_busy = self._is_fetching or self.snapshot or now < self._fetch_time
        if not (follower and self._has_worker) or is_busy or health.write_time < now - 1:
            return None
        self._is_fetching = follower.needs_snapshot or health.needs_repair
        return follower if self._is_fetching else None

    def end_fetch(self, snapshot: Snapshot | None, now: float) -> None:
        self._is_fetching, self.snapshot, self._fetch_time = False, snapshot, now + RETRY_DELAY_S

    def take_job(self, now: float) -> StoreJob | None:
        self._scan_entries()
        if self._job or not self._has_worker or now < self._retry_time:
            return None
        follower = self._node.follower
        if self.snapshot:
            self._job = self._plan_snapshot(self.snapshot)
        elif follower and follower.divergence_index:
            self._job = self._plan_truncation(follower, follower.divergence_index)
        elif self.applied_index is not None:
            self._job = self._plan_application(self.applied_index + 1, now)
        self._job_position = self._log.get_last_position()
        return self._job

    def finish_job(self, result: JobResult, now: float) -> None:
        job, self._job, self._node.health.apply_time = self._job, None, math.inf
        match job:
            case ApplyEntries():
                self.applied_index = job.first_index + len(job.entries) - 1
                if result.mark:
                    self._log.set_mark(result.mark, is_urgent=False)
                    self._compact_log(result.mark.index, now)
            case PreserveReadings():
                self._preserved = self._job_position, result.readings_index
            case InstallSnapshot():
                assert result.mark
                self._log.set_mark(result.mark, is_urgent=True)
                self.applied_index, self.is_corrupt, self.snapshot = result.mark.index, False, None
                self._scanned_index = self._awaited_index = result.mark.index

    def fail_job(self, is_corrupt: bool, now: float) -> None:
        """A failed installation may have replaced some of the stores, so it needs another."""
        if isinstance(self._job, InstallSnapshot):
            self.snapshot = self.applied_index = None
        self.is_corrupt |= is_corrupt
        self._job, self._node.health.apply_time = None, math.inf
        self._retry_time = now + RETRY_DELAY_S

    def _scan_entries(self) -> None:
        log = self._log
        self._scanned_index = max(self._scanned_index, log.base.index)
        while self._scanned_index < min(log.commit_index, log.durable_index):
            self._scanned_index += 1
            entry = log.get_entry(self._scanned_index)
            self._unflushed_bytes += len(entry.command)
            if entry.is_awaited and entry.command:
                self._awaited_index = self._scanned_index

    def _plan_application(self, first_index: int, now: float) -> ApplyEntries | None:
        log, retention = self._log, self._retention
        is_due = now >= self._flush_time or self._unflushed_bytes > retention.byte_count
        is_flush_due = is_due and log.mark is not None and log.mark.index < self._scanned_index
        if not (is_flush_due or first_index <= self._awaited_index):
            return None
        entries, byte_count = [], 0
        for entry in log.list_entries(first_index, self._scanned_index):
            if byte_count >= MAX_JOB_BYTES:
                break
            entries.append(entry)
            byte_count += len(entry.command)
        if is_flush_due:
            self._unflushed_bytes = 0
            if first_index + len(entries) > self._scanned_index:
                self._flush_time = now + retention.flush_period_s
        self._node.health.apply_time = now
        return ApplyEntries(first_index, entries, is_flush_due)

    def _plan_truncation(self, follower: Follower, index: int) -> PreserveReadings | None:
        if job := self._preserve_log():
            return job
        assert self._preserved
        if self._preserved[1] >= index:
            self._log.set_mark(None, is_urgent=True)
            self.applied_index = None
        self._log.truncate_entries(index)
        follower.divergence_index = self._preserved = None
        return None

    def _plan_snapshot(self, snapshot: Snapshot) -> StoreJob | None:
        log, (name, base, follower) = self._log, snapshot
        if follower is not self._node.follower:
            self.snapshot = None
        elif follower.match_entry((base.epoch, base.index)):
            follower.needs_snapshot = False
            log.commit_entries(base.index)
            if self.applied_index is not None and not self.is_corrupt:
                self.snapshot = None
            elif log.durable_index >= base.index and log.durable_mark == log.mark:
                return InstallSnapshot(name)
            else:
                log.set_mark(log.mark, is_urgent=True)
        elif not follower.can_reset_log(base):
            self.snapshot = None
        elif self._has_diverged(base) and (job := self._preserve_log()):
            return job
        else:
            follower.reset_log(base)
            self.applied_index = self._preserved = None
            self._scanned_index = self._awaited_index = base.index
        return None

    def _has_diverged(self, base: Base) -> bool:
        """Return whether `base` lacks an entry of this log that may have been committed."""
        log, era = self._log, get_era(self._log.vote.epoch)
        first_index = log.base.index + 1
        entries = enumerate(log.list_entries(first_index, log.last_index), first_index)
        return not base.includes_entry((log.base.epoch, log.base.index)) or any(
            (index <= log.commit_index or (entry.is_awaited and get_era(entry.epoch) != era))
            and not base.includes_entry((entry.epoch, index))
            for index, entry in entries
        )

    def _preserve_log(self) -> PreserveReadings | None:
        """Return None once the readings are preserved. The configuration is then an orphan."""
        log = self._log
        if self._preserved is None or self._preserved[0] != log.get_last_position():
            first_index = log.base.index + 1
            return PreserveReadings(
                first_index, log.list_entries(first_index, log.last_index), log.group
            )
        log.set_orphans((*log.orphans, log.find_configuration(log.last_index)))
        return None

    def _compact_log(self, applied_index: int, now: float) -> None:
        log, leader, retention = self._log, self._node.leader, self._retention
        needed_index = min(
            (
                0 if progress.needs_snapshot else progress.matched_index
                for progress in (leader.followers.values() if leader else ())
                if now - progress.received_at < FOLLOWER_TIMEOUT_S
            ),
            default=math.inf,
        )
        index, byte_count = min(applied_index, log.durable_index), 0
        while index > log.base.index:
            byte_count += log.get_entry(index).count_retained_bytes()
            is_recent = applied_index - index < retention.entry_count
            if not (
                (is_recent and byte_count <= retention.byte_count)
                or (index > needed_index and byte_count <= retention.max_byte_count)
            ):
                break
            index -= 1
        if index > log.base.index:
            log.drop_entries(index)
