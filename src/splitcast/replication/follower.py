"""A follower of one epoch's leader: it copies the log, asks for read leases and gets admitted."""

import math

from msgspec.structs import replace

from splitcast.replication.configuration import Position
from splitcast.replication.health import Health
from splitcast.replication.leases import LeaseHolder
from splitcast.replication.log import Base, Log
from splitcast.replication.messages import Acknowledgment, Append, Standing
from splitcast.schema.replication_status import Fault

MAX_LOG_BYTES = 48 << 20  # in memory; reached only while the disk or the worker fails


class Follower:
    """Owns a follower's state for one epoch: its matched index and its read leases."""

    def __init__(self, leader: str, log: Log, incarnation: int) -> None:
        self.leader = leader
        self.leases = LeaseHolder()
        self.needs_snapshot = False
        self.has_lost_commits = False  # the leader's log lacks an entry that was committed here
        self.read_index = self.proposal_number = 0  # see `Append`
        self.proposal_sent_at = self._probe_sent_at = -math.inf
        self.legacy_index: int | None = None
        self.leader_fault: Fault | None = None
        self.leader_applied_range = 0, 0
        self._log = log
        self._incarnation = incarnation
        self._matched_index = log.commit_index  # committed entries are in every later leader's log
        self.append_sent_at = -math.inf
        # The leader's last index after it heard of this process. Whatever an earlier process
        # acknowledged, and its disk then lost, is at or below it.
        self._admission_index = math.inf

    @property
    def has_caught_up(self) -> bool:
        index = min(self._matched_index, self._log.durable_index)
        return index >= self._admission_index and self._log.durable_mark is not None

    @property
    def accepts_entries(self) -> bool:
        """A full log shrinks only after a commit, and a leader's first one needs its own entry."""
        log = self._log
        if log.byte_count <= MAX_LOG_BYTES:
            return True
        is_in_epoch = log.get_position(self._matched_index) == (log.vote.epoch, self._matched_index)
        return log.durable_index == log.last_index and not is_in_epoch

    def receive_append(self, message: Append) -> None:
        log = self._log
        self.append_sent_at = max(self.append_sent_at, message.sent_at)
        log.merge_admissions(message.admissions, self.leader)
        self.leases.observe_generation(message.lease_generation)
        self.match_entry(message.base_entry)
        self.read_index = max(self.read_index, message.read_index)
        self.legacy_index, self.leader_fault = message.legacy_index, message.fault
        self.leader_applied_range = message.applied_range
        log.engine_start_index = message.engine_start_index
        if message.incarnation != self._incarnation:
            return
        self.proposal_number = max(self.proposal_number, message.proposal_number)
        self.proposal_sent_at = max(self.proposal_sent_at, message.proposal_sent_at)
        if message.is_probe:
            self._probe_sent_at = max(self._probe_sent_at, message.sent_at)
        # needs_snapshot refers to the index that this replica reported, which may be outdated.
        if message.first_index == self._matched_index + 1:
            self.needs_snapshot = message.needs_snapshot
            is_comparable = message.base_entry[1] <= self._matched_index
            self.has_lost_commits |= message.needs_snapshot and is_comparable
        if message.needs_snapshot or message.first_index > self._matched_index + 1:
            return
        self._admission_index = min(self._admission_index, message.last_index)
        for index, entry in enumerate(message.entries, message.first_index):
            if index > self._matched_index:
                log.put_entry(index, entry)
                self._matched_index = index
        log.commit_entries(min(message.commit_index, self._matched_index))

    def match_entry(self, position: Position) -> bool:
        """The leader's log has `position`. Return whether this one has it too."""
        is_present = self._log.get_position(position[1]) == position and not self.has_lost_commits
        if is_present:
            self._matched_index = max(self._matched_index, position[1])
        return is_present

    def can_reset_log(self, base: Base) -> bool:
        """Return False if a reset would discard entries that the leader's log has too."""
        return self.has_lost_commits or base.index > self._matched_index

    def reset_log(self, base: Base) -> None:
        log = self._log
        if self.has_lost_commits:  # `base` may precede entries that this replica has acknowledged
            log.vote = replace(log.vote, standing=min(log.vote.standing, Standing.SUSPECT))
        log.reset_entries(base)
        self.has_lost_commits = False
        self._matched_index, self.needs_snapshot = base.index, False

    def build_acknowledgment(
        self, health: Health, configuration_version: Position, now: float
    ) -> Acknowledgment:
        log = self._log
        matched_entry = log.get_position(self._matched_index)
        assert matched_entry is not None
        is_verified = log.vote.standing is log.durable_vote.standing is Standing.VERIFIED
        return Acknowledgment(
            epoch=log.vote.epoch,
            incarnation=self._incarnation,
            sent_at=now,
            append_sent_at=self.append_sent_at,
            matched_entry=matched_entry,
            durable_index=min(self._matched_index, log.durable_index),
            probe_sent_at=self._probe_sent_at,
            admission=log.vote.admission,
            is_verified=is_verified,
            is_admitted=is_verified and self.has_caught_up,
            lease_generation=self.leases.generation,
            publication_version=self.leases.publication_version,
            configuration_version=configuration_version,
            accepts_entries=self.accepts_entries,
            fault=health.get_recent_fault(now),
            wall_time=now + health.wall_offset,
            applied_range=log.get_applied_range(),
        )
