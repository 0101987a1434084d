"""The leader of one epoch: it sends and commits entries, renews leases and changes the group."""

import math
from collections import deque
from dataclasses import dataclass

from msgspec.structs import replace

from splitcast.replication.election import get_majority_value
from splitcast.replication.leases import LeaseGrantor, Publication
from splitcast.replication.log import Log
from splitcast.replication.messages import Acknowledgment, Append, Entry, Group, Outbox, Step
from splitcast.replication.timing import Timing

MAX_BATCH_BYTES = 1 << 20


@dataclass
class Progress:
    """What the leader knows about one follower."""

    promised_at: float = -math.inf
    acknowledgment: Acknowledgment | None = None  # the newest
    received_at: float = -math.inf
    matched_index: int = 0
    durable_index: int = 0
    needs_snapshot: bool = False
    sent_index: int = 0
    resend_time: float = -math.inf

    @property
    def is_admitted(self) -> bool:
        return self.acknowledgment is not None and self.acknowledgment.is_admitted


class Leader:
    def __init__(
        self,
        name: str,
        log: Log,
        timing: Timing,
        outbox: Outbox,
        promise_times: dict[str, float],
        inherited_step: Step | None,
    ) -> None:
        """`inherited_step` is served until the first step of this epoch is published."""
        self.epoch = log.vote.epoch
        self.followers = {voter: Progress(time) for voter, time in promise_times.items()}
        self.leases = LeaseGrantor(timing)
        self.lease_expiry = self.commit_time = -math.inf
        self._name = name
        self._log = log
        self._timing = timing
        self._outbox = outbox
        self._inherited_step = inherited_step
        self._heartbeat_time = -math.inf
        self._awaited_indexes: deque[int] = deque()  # their proposers wait for the commit
        self._committed_group = log.find_group(log.commit_index)[1]
        self._first_index = self.append_entry(Entry(self.epoch))

    @property
    def is_ready(self) -> bool:
        """Whether the whole log of earlier epochs is committed, and data may be added."""
        return self._log.commit_index >= self._first_index and not self._log.group.is_founding

    def append_entry(self, entry: Entry) -> int:
        self._log.put_entry(self._log.last_index + 1, entry)
        if entry.command and not entry.step:
            self._awaited_indexes.append(self._log.last_index)
        return self._log.last_index

    def change_group(self, group: Group) -> None:
        """Ignored unless the previous change is committed, and at most one voter differs."""
        log = self._log
        changed_voters = set(group.list_voters()) ^ set(log.group.list_voters())
        if log.commit_index >= max(self._first_index, log.group_index) and len(changed_voters) < 2:
            self.append_entry(Entry(self.epoch, group=group))

    def receive_acknowledgment(self, sender: str, message: Acknowledgment, now: float) -> None:
        self.leases.observe_request(message, now)
        if (progress := self.followers.get(sender)) is None:
            return
        previous = progress.acknowledgment
        if previous and previous.incarnation != message.incarnation:
            progress.sent_index = 0
        elif previous and message.sent_at < previous.sent_at:
            return
        progress.acknowledgment, progress.received_at = message, now
        progress.promised_at = max(progress.promised_at, message.append_sent_at)
        progress.matched_index = message.matched_entry[1]
        position = self._log.get_position(progress.matched_index)
        needs_snapshot = position != message.matched_entry
        if needs_snapshot and not progress.needs_snapshot:
            self._heartbeat_time = now
        progress.needs_snapshot = needs_snapshot
        progress.durable_index = 0 if progress.needs_snapshot else message.durable_index

    def advance_state(self, now: float) -> None:
        """Act on all changes. The lease must not have expired before `now`."""
        self._commit_entries(now)
        self._admit_voters()
        self.followers = {
            name: self.followers.get(name) or Progress()
            for name in self._log.group.members
            if name != self._name
        }
        self._renew_lease(now)
        if self.is_ready and (step := self._inherited_step):
            self.leases.publish(Publication(step.number, step.forecast, input_expiry=-math.inf))
            self._inherited_step = None
        is_heartbeat_due = self.leases.advance_switch(now) or now >= self._heartbeat_time
        while self._awaited_indexes and self._awaited_indexes[0] <= self._log.commit_index:
            self._awaited_indexes.popleft()
            is_heartbeat_due = True
        if is_heartbeat_due:
            self._heartbeat_time = now + self._timing.heartbeat_period_s
        for name, progress in self.followers.items():
            if is_heartbeat_due:
                self._send_append(name, progress, [], now)
            if entries := self._select_entries(progress, now):
                self._send_append(name, progress, entries, now)
            if (request := progress.acknowledgment) and request.is_admitted:
                received_at = progress.received_at
                if grant := self.leases.grant_lease(request, received_at, self.lease_expiry, now):
                    self._outbox.append((name, grant))

    def get_deadline(self) -> float:
        return min(self._heartbeat_time, self.lease_expiry, self.leases.get_deadline())

    def _renew_lease(self, now: float) -> None:
        promise_times = [
            now if voter == self._name else self.followers[voter].promised_at
            for voter in self._log.group.list_voters()
        ]
        duration_s = self._timing.lease_s * self._timing.drift_factor
        self.lease_expiry = max(self.lease_expiry, get_majority_value(promise_times) + duration_s)

    def _commit_entries(self, now: float) -> None:
        log = self._log
        if log.commit_index == log.last_index:
            return
        durable_indexes = {name: each.durable_index for name, each in self.followers.items()}
        durable_indexes[self._name] = log.durable_index
        # The replaced group must hold a change too, or its old disks could elect a second leader.
        index = min(
            get_majority_value([durable_indexes.get(voter, 0) for voter in group.list_voters()])
            for group in (log.group, self._committed_group)
        )
        if index >= self._first_index and index > log.commit_index:
            self.commit_time = now
            log.commit_entries(int(index))
            if log.commit_index >= log.group_index:
                self._committed_group = log.group

    def _admit_voters(self) -> None:
        group = self._log.group
        admitted = {name for name, progress in self.followers.items() if progress.is_admitted}
        if group.is_founding:
            if admitted | {self._name} >= set(group.list_voters()):
                self.change_group(Group(group.members))
            return
        for name, member in group.members.items():
            if member.is_voter and not member.has_vote and name in admitted:
                self.change_group(Group(group.members | {name: replace(member, has_vote=True)}))
                return

    def _select_entries(self, progress: Progress, now: float) -> list[Entry]:
        """Return the next batch. A follower has one in flight."""
        log = self._log
        is_in_flight = progress.sent_index > progress.matched_index and now < progress.resend_time
        is_responsive = now - progress.received_at < self._timing.lease_s
        is_continuable = progress.matched_index >= log.base.index and not progress.needs_snapshot
        if is_in_flight or not (is_responsive and is_continuable):
            return []
        entries, byte_count = [], 0
        for index in range(progress.matched_index + 1, log.last_index + 1):
            entries.append(log.get_entry(index))
            progress.sent_index, progress.resend_time = index, now + self._timing.resend_timeout_s
            if (byte_count := byte_count + entries[-1].count_bytes()) >= MAX_BATCH_BYTES:
                break
        return entries

    def _send_append(self, name: str, progress: Progress, entries: list[Entry], now: float) -> None:
        message = Append(
            epoch=self.epoch,
            sent_at=now,
            incarnation=progress.acknowledgment.incarnation if progress.acknowledgment else 0,
            base_entry=(self._log.base.epoch, self._log.base.index),
            first_index=progress.matched_index + 1,
            entries=entries,
            last_index=self._log.last_index,
            commit_index=self._log.commit_index,
            needs_snapshot=progress.needs_snapshot,
            lease_generation=self.leases.generation,
        )
        self._outbox.append((name, message))
