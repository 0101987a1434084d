"""Decides what the worker does with the site's stores, one job at a time, and compacts the log.

Steps are durable in the log, so they are applied only with the next flush. A snapshot replaces the
stores if the log cannot bring them up to date, or if they are corrupt. If the leader lacks
committed entries, as after a rollback of all voters, the replica first sets their effect aside.
"""

import math
from typing import NamedTuple

from msgspec import Struct

from splitcast.replication.configuration import Position, Values
from splitcast.replication.follower import Follower
from splitcast.replication.log import Base, StoreMark
from splitcast.replication.messages import Entry
from splitcast.replication.node import Node

RETRY_DELAY_S = 1.0
FOLLOWER_TIMEOUT_S = 10.0  # after which no entry is retained for a silent follower
MAX_JOB_BYTES = 1 << 20


class Retention(NamedTuple):
    flush_period_s: float = 10.0
    entry_count: int = 1200  # 10 minutes of steps; a longer absence needs a snapshot
    byte_count: int = 4 << 20
    max_byte_count: int = 32 << 20  # for a follower that is catching up


class ApplyEntries(Struct, frozen=True, array_like=True, tag="ApplyEntries"):
    first_index: int
    entries: list[Entry]
    is_flushed: bool  # the result then has a mark


class PreserveState(Struct, frozen=True, array_like=True, tag="PreserveState"):
    """Copy the reading store, apply `entries` to the copy, and keep that for the operator."""

    first_index: int
    entries: list[Entry]
    values: Values  # the configuration of the discarded log


class InstallSnapshot(Struct, frozen=True, array_like=True, tag="InstallSnapshot"):
    name: str


StoreJob = ApplyEntries | PreserveState | InstallSnapshot


class JobResult(Struct, frozen=True, array_like=True):
    results: dict[str, bytes] = {}  # by request id
    mark: StoreMark | None = None


class StoreSnapshot(NamedTuple):
    name: str  # under which the driver has stored it
    base: Base
    follower: Follower  # that asked for it


class Applier:
    """Owns the applied index, the worker's current job and the fetch of a snapshot."""

    def __init__(self, node: Node, retention: Retention, now: float) -> None:
        self.applied_index: int | None = None  # None without a worker, or without valid stores
        self.is_corrupt = False
        self.snapshot: StoreSnapshot | None = None
        self._node = node
        self._log = node.log
        self._retention = retention
        self._has_worker = self._is_fetching = False
        self._job: StoreJob | None = None
        self._retry_time = self._fetch_time = -math.inf
        self._flush_time = now + retention.flush_period_s
        self._legacy_index = 0  # see StoreMark
        self._suspended_index: int | None = None  # `applied_index` while the leader's differs
        self._unflushed_bytes = 0
        self._scanned_index = self._awaited_index = 0
        self._preserved_position: Position | None = None  # the end of the log that is set aside
        self._job_position = 0, 0

    @property
    def has_lost_stores(self) -> bool:
        return self._log.mark is None or (self._has_worker and self.applied_index is None)

    @property
    def may_need_snapshot(self) -> bool:
        """Whether a snapshot is in use, or the next leader may have to complete it."""
        node = self._node
        is_current = node.leader or (
            node.follower and node.follower.has_caught_up and not node.follower.needs_snapshot
        )
        is_used = self._is_fetching or self.snapshot or isinstance(self._job, InstallSnapshot)
        return bool(is_used or self.is_corrupt or self.has_lost_stores or not is_current)

    def has_applied(self, index: int) -> bool:
        """Return whether the stores have every command of a client up to `index`."""
        if self.applied_index is None or self._scanned_index < index:
            return False
        return self.applied_index >= min(index, self._awaited_index)

    def attach_worker(self, has_valid_stores: bool, legacy_index: int = 0) -> None:
        """A worker has started. Its stores are valid if they hold what the log's mark says."""
        self.detach_worker()
        self._has_worker, self._legacy_index = True, legacy_index
        if has_valid_stores and self._log.mark:
            self.applied_index = self._log.mark.index

    def detach_worker(self) -> None:
        self._has_worker, self._job, self.applied_index, self.snapshot = False, None, None, None
        self._suspended_index = None
        self._node.health.apply_time = math.inf

    def request_flush(self) -> None:
        self._flush_time = -math.inf

    def take_snapshot_source(self, now: float) -> Follower | None:
        """Return the follower whose leader the driver must ask for a snapshot."""
        follower, health = self._node.follower, self._node.health
        health.needs_repair = self.is_corrupt or self.has_lost_stores
        is_superseded = self._log.mark is None or self._suspended_index is not None
        health.awaits_snapshot = is_superseded and not self.is_corrupt
        if self.is_corrupt:
            health.corruption_time = now
        is_busy = self._is_fetching or self.snapshot or now < self._fetch_time
        if not (follower and self._has_worker) or is_busy or health.write_time < now - 1:
            return None
        self._is_fetching = follower.needs_snapshot or health.needs_repair
        return follower if self._is_fetching else None

    def end_fetch(self, snapshot: StoreSnapshot | None, now: float) -> None:
        self._is_fetching, self.snapshot, self._fetch_time = False, snapshot, now + RETRY_DELAY_S

    def take_job(self, now: float) -> StoreJob | None:
        self._scan_entries()
        self._compare_legacy_index()
        self._compare_skipped_index()
        if self._job or not self._has_worker or now < self._retry_time:
            return None
        if self.snapshot:
            self._job = self._plan_snapshot(self.snapshot)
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
            case PreserveState():
                self._preserved_position = self._job_position
            case InstallSnapshot():
                assert result.mark
                self._log.set_mark(result.mark, is_urgent=True)
                self.applied_index, self.is_corrupt, self.snapshot = result.mark.index, False, None
                self._scanned_index = self._awaited_index = result.mark.index
                self._legacy_index = result.mark.legacy_index

    def fail_job(self, is_corrupt: bool, now: float) -> None:
        """A failed installation may have replaced some of the stores, so it needs another."""
        if isinstance(self._job, InstallSnapshot):
            self.snapshot = self.applied_index = None
        self.is_corrupt |= is_corrupt
        self._job, self._node.health.apply_time = None, math.inf
        self._retry_time = now + RETRY_DELAY_S

    def _compare_legacy_index(self) -> None:
        """Stores that were upgraded at different entries differ, so the leader's replace others.

        They count only once they have every entry of its predecessors, since a follower's may be
        the only ones with an operation that this release cannot apply.
        """
        leader, follower = self._node.leader, self._node.follower
        is_different = follower and follower.legacy_index not in (None, self._legacy_index)
        if self._suspended_index is not None and not is_different:  # that leader is gone
            self.applied_index, self._suspended_index = self._suspended_index, None
        if leader:
            is_valid = self.has_applied(leader.first_index) and not self.is_corrupt
            leader.legacy_index = self._legacy_index if is_valid else None
        elif is_different and self.applied_index is not None and not self._job:
            self.applied_index, self._suspended_index = None, self.applied_index

    def _compare_skipped_index(self) -> None:
        """Stores that have skipped an entry which another voter has applied count as corrupt."""
        if not (skipped_index := self._log.get_applied_range()[0]):
            return
        leader, follower, voters = (
            self._node.leader,
            self._node.follower,
            self._log.group.list_voters(),
        )
        ranges = [follower.leader_applied_range] if follower else []
        ranges += [
            progress.acknowledgment.applied_range
            for name, progress in (leader.followers.items() if leader else ())
            if name in voters and progress.acknowledgment
        ]
        self.is_corrupt |= any(first < skipped_index <= last for first, last in ranges)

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

    def _plan_snapshot(self, snapshot: StoreSnapshot) -> StoreJob | None:
        log, (name, base, follower) = self._log, snapshot
        if follower is not self._node.follower:
            self.snapshot = None
        elif follower.match_entry((base.epoch, base.index)):
            follower.needs_snapshot = False
            log.commit_entries(base.index)
            if self.applied_index is not None and not self.is_corrupt:
                self.snapshot = None
            elif log.durable_index >= base.index and log.durable_mark == log.mark:
                self._suspended_index = None
                return InstallSnapshot(name)
            else:
                log.set_mark(log.mark, is_urgent=True)
        elif not follower.can_reset_log(base):
            self.snapshot = None
        elif self._has_diverged(base) and self._preserved_position != log.get_last_position():
            entries = log.list_entries(log.base.index + 1, log.last_index)
            values = log.find_configuration(log.last_index).get_values()
            return PreserveState(log.base.index + 1, entries, values)
        else:
            follower.reset_log(base)
            self.applied_index = self._suspended_index = self._preserved_position = None
            self._scanned_index = self._awaited_index = base.index
        return None

    def _has_diverged(self, base: Base) -> bool:
        """Return whether `base` lacks an entry that this replica knows to be committed."""
        position = self._log.get_position(self._log.commit_index)
        assert position is not None
        return not base.includes_entry(position)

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
        if self._is_fetching or self.snapshot:  # the log must still reach that snapshot
            needed_index = 0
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
