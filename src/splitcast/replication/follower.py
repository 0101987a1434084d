"""A follower of one epoch's leader: it copies the log, asks for read leases and gets admitted."""

import math

from msgspec.structs import replace

from splitcast.replication.leases import LeaseHolder
from splitcast.replication.log import Base, Log
from splitcast.replication.messages import Acknowledgment, Append, Standing


class Follower:
    def __init__(self, leader: str, log: Log, incarnation: int) -> None:
        self.leader = leader
        self.leases = LeaseHolder()
        self.needs_snapshot = False
        self.leader_commit_index = 0
        self._log = log
        self._incarnation = incarnation
        self._matched_index = log.commit_index  # committed entries are in every later leader's log
        self._append_sent_at = -math.inf
        # The leader's last index after it heard of this process. Whatever an earlier process
        # acknowledged, and its disk then lost, is at or below it.
        self._admission_index = math.inf

    @property
    def has_caught_up(self) -> bool:
        return min(self._matched_index, self._log.durable_index) >= self._admission_index

    def receive_append(self, message: Append) -> None:
        log = self._log
        self._append_sent_at = max(self._append_sent_at, message.sent_at)
        self.leader_commit_index = max(self.leader_commit_index, message.commit_index)
        self.leases.observe_generation(message.lease_generation)
        if log.get_position(message.base_entry[1]) == message.base_entry:
            self._matched_index = max(self._matched_index, message.base_entry[1])
        if message.incarnation != self._incarnation:
            return
        # needs_snapshot refers to the index that this replica reported, which may be outdated.
        if message.first_index == self._matched_index + 1:
            self.needs_snapshot = message.needs_snapshot
        if message.needs_snapshot or message.first_index > self._matched_index + 1:
            return
        self._admission_index = min(self._admission_index, message.last_index)
        for index, entry in enumerate(message.entries, message.first_index):
            if index > self._matched_index:
                log.put_entry(index, entry)
                self._matched_index = index
        log.commit_entries(min(message.commit_index, self._matched_index))

    def install_snapshot(self, base: Base, snapshot: object) -> bool:
        """Return False if the log has the snapshot's last entry, so that it is not needed."""
        self.needs_snapshot = False
        if self._log.get_position(base.index) == (base.epoch, base.index):
            self._matched_index = max(self._matched_index, base.index)
            return False
        self._log.install_snapshot(base, snapshot)
        self._matched_index = base.index
        return True

    def record_admission(self) -> None:
        if self.has_caught_up and self._log.vote.standing is not Standing.ADMITTED:
            self._log.vote = replace(self._log.vote, standing=Standing.ADMITTED)

    def build_acknowledgment(self, now: float) -> Acknowledgment:
        log = self._log
        matched_entry = log.get_position(self._matched_index)
        assert matched_entry is not None
        return Acknowledgment(
            epoch=log.vote.epoch,
            incarnation=self._incarnation,
            sent_at=now,
            append_sent_at=self._append_sent_at,
            matched_entry=matched_entry,
            durable_index=min(self._matched_index, log.durable_index),
            is_admitted=self.has_caught_up and log.durable_vote.standing is Standing.ADMITTED,
            lease_generation=self.leases.generation,
            publication_version=self.leases.publication_version,
        )
