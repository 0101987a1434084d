"""The leader of one epoch: it sends and commits entries, renews leases and changes the group."""

import math
from collections import deque
from dataclasses import dataclass

from msgspec.structs import replace

from splitcast.replication.access import AccessGrantor
from splitcast.replication.configuration import ConfigurationChange, Position
from splitcast.replication.election import get_majority_value
from splitcast.replication.health import CommitDelays
from splitcast.replication.leases import LeasedForecast, LeaseGrantor
from splitcast.replication.log import Log
from splitcast.replication.messages import (
    STORAGE_FAULTS,
    Acknowledgment,
    Append,
    Entry,
    Group,
    MemberChange,
    Outbox,
    Proposal,
    Removal,
    Renewal,
    Standing,
    Step,
)
from splitcast.replication.timing import Timing
from splitcast.schema.replication_status import Fault

MAX_BATCH_BYTES = 1 << 20
MAX_PROMPT_ENTRY_COUNT = 16  # a follower that lacks no more is not behind
MAX_COMMAND_BYTES = 16 << 20
MAX_RESENT_BYTES = 1 << 16  # a larger proposal can itself delay the heartbeats on a slow link
MAX_UNCOMMITTED_BYTES = 17 << 20  # a proposal that would exceed it waits at its replica
WRITE_TEST_VALIDITY_S = 2.0  # of the entry by which voters show that they can write
CONFIRMATION_DELAY_S = 0.001  # so that a heartbeat's time is later than what it confirms


@dataclass
class Progress:
    """What the leader knows about one follower."""

    promised_at: float = -math.inf
    acknowledgment: Acknowledgment | None = None  # the newest
    received_at: float = -math.inf
    resumed_at: float = -math.inf  # by its own clock, when it last renewed an expired promise
    matched_index: int = 0
    durable_index: int = 0
    needs_snapshot: bool = False
    sent_index: int = 0
    sent_at: float = -math.inf  # of the last batch of entries
    probe_time: float = -math.inf
    held_proposal: Proposal | None = None  # a stale one that exceeds MAX_RESENT_BYTES

    @property
    def is_admitted(self) -> bool:
        return self.acknowledgment is not None and self.acknowledgment.is_admitted

    def is_proposal_stale(self, proposal: Proposal, oldest_promise_time: float) -> bool:
        """Return whether the follower's promise has expired since it sent `proposal`.

        Its client may have sent a correction to another replica meanwhile. So the leader refuses
        it, and the follower sends it again only if that client still waits.
        """
        return self.promised_at < oldest_promise_time or proposal.sent_at < self.resumed_at

    def take_held_proposal(self, current: Proposal) -> Proposal | None:
        """Return it if `current`, which is not stale, shows that its client still waits."""
        held, self.held_proposal = self.held_proposal, None
        awaited = current.incarnation, current.first_number
        return held if held and (held.incarnation, held.number) == awaited else None


class Leader:
    """Owns a leader's state for one epoch: each follower's progress, and the leases."""

    def __init__(
        self,
        name: str,
        log: Log,
        timing: Timing,
        outbox: Outbox,
        promise_times: dict[str, float],
        inherited_step: Step | None,
        inherited_expiry: float,
        first_change: ConfigurationChange | None,
    ) -> None:
        """`inherited_step` is served until the first step of this epoch is published.

        The predecessor's leases last until `inherited_expiry`, if it has handed over.
        """
        self.epoch = log.vote.epoch
        self.followers = {voter: Progress(time) for voter, time in promise_times.items()}
        self.leases = LeaseGrantor(timing)
        self.access = AccessGrantor(timing, inherited_expiry)
        self.inherited_expiry = inherited_expiry
        self.lease_expiry = -math.inf
        self.legacy_index: int | None = None  # see `Append`
        self.step_time = -math.inf  # at which the log's newest step was made
        self.fault: Fault | None = None  # for the followers, which report it
        self.majority_wall_offset: float | None = None  # see `Health`
        self.commit_delays = CommitDelays(timing)
        self._name = name
        self._log = log
        self._timing = timing
        self._outbox = outbox
        self._inherited_step = inherited_step
        self._heartbeat_time = self._confirmation_time = -math.inf
        self._awaited_indexes: deque[int] = deque()  # their proposers wait for the commit
        self.first_index = self.append_entry(Entry(self.epoch, change=first_change))
        self.read_index = self.first_index  # see `Append`
        self._proposal_numbers: dict[int, int] = {}  # by incarnation; see `Append`
        self._proposal_times: dict[int, float] = {}
        self._write_test = 0, -math.inf  # the index of an empty entry, and when it was appended
        self._admission_times: dict[tuple[str, Position], float] = {}  # when each was first seen
        self._renewal: tuple[LeasedForecast, float] | None = None  # with the time of its arrival
        self.announced_renewal: Renewal = 0, 0, 0

    @property
    def has_committed(self) -> bool:
        """Whether the whole log of earlier epochs is committed."""
        return self._log.commit_index >= self.first_index

    @property
    def is_ready(self) -> bool:
        """Whether data may be added."""
        return self.has_committed and not self._log.group.is_founding

    def append_entry(self, entry: Entry) -> int:
        self._log.put_entry(self._log.last_index + 1, entry)
        if entry.is_awaited or entry.group:
            self._awaited_indexes.append(self._log.last_index)
        return self._log.last_index

    def publish_forecast(self, publication: LeasedForecast, now: float) -> None:
        """A renewal within a step is not in the log, so a leader that is cut off serves none."""
        self._renewal = None
        if version := self.leases.find_renewal_version(publication.step):
            self._renewal = publication, now
            last_step = step.number if (step := self._log.find_last_step()) else publication.step
            self.announced_renewal = self.epoch, version, last_step
            self._request_confirmation(now)
        else:
            self.leases.publish(publication)

    def cancel_publication(self) -> None:
        self._renewal = None
        self.leases.cancel_publication()

    def receive_proposal(self, proposal: Proposal, is_accepting: bool) -> None:
        """Its sender learns from the next `Append` whether it must be sent again."""
        key = proposal.incarnation
        self._proposal_times[key] = max(self._proposal_times.get(key, -math.inf), proposal.sent_at)
        is_next = proposal.previous_number <= self.get_proposal_number(key) < proposal.number
        byte_count = self._log.uncommitted_byte_count + len(proposal.command)
        if is_next and is_accepting and byte_count <= MAX_UNCOMMITTED_BYTES:
            self._proposal_numbers[key] = proposal.number
            entry = Entry(self.epoch, proposal.command, change=proposal.change, is_awaited=True)
            self.append_entry(entry)

    def receive_stale_proposal(self, proposal: Proposal, progress: Progress) -> None:
        """A large one might be stale at each attempt, so it is held instead of refused.

        Its follower then learns of no later proposal either, and so does not send it again.
        """
        if progress.held_proposal:
            return
        if len(proposal.command) > MAX_RESENT_BYTES:
            progress.held_proposal = proposal
        else:
            self.receive_proposal(proposal, is_accepting=False)

    def get_proposal_number(self, incarnation: int) -> int:
        return self._proposal_numbers.get(incarnation, 0)

    def change_member(self, change: MemberChange, now: float) -> None:
        """Ignored if it is done, reuses a name, or would leave no majority that can commit."""
        group, name = self._log.group, change.name
        if change.member is None and name in group.members:
            members = {key: member for key, member in group.members.items() if key != name}
            group = replace(group, members=members, removed_names=(*group.removed_names, name))
            writers = self._find_writing_replicas(now)
            if 2 * len(writers.intersection(group.list_voters())) > len(group.list_voters()):
                self._change_group(group)
        elif change.member and name not in (*group.members, *group.removed_names):
            member = replace(change.member, has_vote=False)
            self._change_group(replace(group, members=group.members | {name: member}))

    def list_responsive_followers(self, now: float) -> dict[str, Progress]:
        return {
            name: progress
            for name, progress in self.followers.items()
            if progress.is_admitted and now - progress.received_at < self._timing.lease_s
        }

    def awaits_absent_voter(self, now: float) -> bool:
        """Return whether a majority has caught up, but cannot commit without an absent voter."""
        voters = self._log.group.list_voters()
        present = {self._name, *self.list_responsive_followers(now)}.intersection(voters)
        count = sum(self._is_counted(name, voters) for name in present)
        return 2 * count <= len(voters) < 2 * len(present) and len(present) < len(voters)

    def _find_writing_replicas(self, now: float) -> set[str]:
        """Return those that have written a recent entry. The first call appends that entry."""
        if now > self._write_test[1] + WRITE_TEST_VALIDITY_S:
            self._write_test = self.append_entry(Entry(self.epoch)), now
        durable_indexes = {self._name: self._log.durable_index} | {
            name: progress.durable_index
            for name, progress in self.list_responsive_followers(now).items()
            if progress.acknowledgment and progress.acknowledgment.fault not in STORAGE_FAULTS
        }
        return {name for name, index in durable_indexes.items() if index >= self._write_test[0]}

    def _change_group(self, group: Group) -> None:
        """Ignored unless the previous change is committed. At most one voter may differ."""
        if self._log.commit_index >= max(self.first_index, self._log.group_index):
            admissions = {name: self._log.get_admission(name) for name in group.list_voters()}
            self.append_entry(Entry(self.epoch, group=replace(group, admissions=admissions)))

    def receive_acknowledgment(self, sender: str, message: Acknowledgment, now: float) -> None:
        self.leases.observe_request(message, now)
        self.access.observe_request(message)
        if (progress := self.followers.get(sender)) is None:
            return
        previous = progress.acknowledgment
        if previous and previous.incarnation != message.incarnation:
            progress.sent_index, progress.resumed_at = 0, -math.inf
        elif previous and message.sent_at < previous.sent_at:
            return
        progress.acknowledgment, progress.received_at = message, now
        if progress.promised_at < now - self._timing.lease_s:
            progress.resumed_at = message.sent_at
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
        self._observe_admissions(now)
        self._commit_entries()
        self.commit_delays.observe_commit(self._log.commit_index, now)
        self._update_followers()
        self._admit_voters()
        self._renew_lease(now)
        if self.is_ready:
            self.access.advance_state(self._log.configuration, now)
        if self.is_ready and (step := self._inherited_step):
            self.leases.publish(LeasedForecast(step.number, step.forecast, input_expiry=-math.inf))
            self._inherited_step = None
        if self._renewal and self._get_promise_time(math.inf) > self._renewal[1]:
            self.leases.publish(self._renewal[0])
            self._renewal = None
        is_heartbeat_due = self.leases.advance_switch(now) or now >= self._heartbeat_time
        while self._awaited_indexes and self._awaited_indexes[0] <= self._log.commit_index:
            self.read_index = self._awaited_indexes.popleft()
            is_heartbeat_due = True
        if is_heartbeat_due:
            is_later = now > self._confirmation_time
            period_s = self._timing.heartbeat_period_s if is_later else CONFIRMATION_DELAY_S
            self._heartbeat_time = now + period_s
        for name, progress in self.followers.items():
            if is_heartbeat_due:
                self._send_append(name, progress, [], now)
            if self._may_receive_entries(name) and (entries := self._select_entries(progress, now)):
                self._send_append(name, progress, entries, now)
            elif progress.sent_index > progress.matched_index and now >= progress.probe_time:
                progress.probe_time = now + self._timing.probe_period_s
                self._send_append(name, progress, [], now, is_probe=True)
            if request := progress.acknowledgment:
                arguments = request, progress.received_at, self.lease_expiry, now
                gets_entry = self._gets_entry(progress, self.access.configuration.version[1])
                if self.is_ready and (
                    access_grant := self.access.grant_lease(*arguments, gets_entry)
                ):
                    self._outbox.append((name, access_grant))
                if request.is_verified and (grant := self.leases.grant_lease(*arguments)):
                    self._outbox.append((name, grant))

    def get_deadline(self) -> float:
        return min(self._heartbeat_time, self.lease_expiry, self.leases.get_deadline())

    def _gets_entry(self, progress: Progress, index: int) -> bool:
        """Return whether a follower has the entry at `index`, or is about to get it."""
        request = progress.acknowledgment
        if progress.needs_snapshot or not (request and request.accepts_entries):
            return False
        return index <= max(progress.sent_index, progress.matched_index + MAX_PROMPT_ENTRY_COUNT)

    def _update_followers(self) -> None:
        """A removed replica gets entries until its removal is committed, which may need it."""
        log = self._log
        names = log.committed_group.members | log.group.members
        self._outbox += [
            (name, Removal(self.epoch))
            for name in self.followers
            if name in log.committed_group.removed_names
        ]
        self.followers = {
            name: self.followers.get(name) or Progress() for name in names if name != self._name
        }

    def _request_confirmation(self, now: float) -> None:
        self._heartbeat_time = min(self._heartbeat_time, now + CONFIRMATION_DELAY_S)
        self._confirmation_time = now

    def _get_promise_time(self, own_time: float) -> float:
        """Return the time of the newest message that a majority has answered."""
        promise_times = [
            own_time if voter == self._name else self.followers[voter].promised_at
            for voter in self._log.group.list_voters()
        ]
        return get_majority_value(promise_times)

    def _renew_lease(self, now: float) -> None:
        duration_s = self._timing.lease_s * self._timing.drift_factor
        self.lease_expiry = max(self.lease_expiry, self._get_promise_time(now) + duration_s)

    def _commit_entries(self) -> None:
        log = self._log
        if log.commit_index == log.last_index:
            return
        # The replaced group must hold a change too, or its old disks could elect a second leader.
        index = min(map(self._get_durable_index, (log.group, log.committed_group)))
        if index >= self.first_index and index > log.commit_index:
            log.commit_entries(index)

    def _get_durable_index(self, group: Group) -> int:
        """Return the last index that a majority of `group` has written."""
        durable_indexes = {name: each.durable_index for name, each in self.followers.items()}
        durable_indexes[self._name] = self._log.durable_index
        voters = group.list_voters()
        counted = {name: durable_indexes[name] for name in voters if self._is_counted(name, voters)}
        return int(get_majority_value([counted.get(voter, 0) for voter in voters]))

    def _get_admission(self, name: str) -> Position | None:
        """Return None unless that replica is durably verified."""
        if name == self._name:
            vote = self._log.durable_vote
            return vote.admission if vote.standing is Standing.VERIFIED else None
        request = self.followers[name].acknowledgment if name in self.followers else None
        return request.admission if request and request.is_verified else None

    def _observe_admissions(self, now: float) -> None:
        for name, member in (self._log.committed_group.members | self._log.group.members).items():
            request = self.followers[name].acknowledgment if name in self.followers else None
            state = self._log.vote if name == self._name else request
            admission = state.admission if state and member.is_voter else None
            if admission and (name, admission) not in self._admission_times:
                self._admission_times[name, admission] = now
                self._log.merge_admissions({name: admission})
                self._request_confirmation(now)

    def _is_counted(self, name: str, voters: list[str]) -> bool:
        """Return whether every majority would refuse a former disk of this voter.

        That disk lacks what this one writes, but its machine's witness may still confirm it.
        """
        admission = self._get_admission(name)
        if admission is None or admission < self._log.get_admission(name):
            return False
        if admission == self._log.committed_group.admissions.get(name):
            return True
        time = self._admission_times.get((name, admission), math.inf)
        informed = {key for key, progress in self.followers.items() if progress.promised_at > time}
        reports = self._log.reported_admissions.items()
        informed |= {key for key, admissions in reports if admissions.get(name) == admission}
        return 2 * len(set(voters) - informed - {self._name} | {name}) <= max(len(voters), 2)

    def _may_receive_entries(self, name: str) -> bool:
        """A replica that alone had its removal would neither campaign nor vote for another."""
        log = self._log
        return name in log.group.members or self._get_durable_index(log.group) >= log.group_index

    def _admit_voters(self) -> None:
        group = self._log.group
        admitted = {name for name, progress in self.followers.items() if progress.is_admitted}
        if group.is_founding:
            if admitted | {self._name} >= set(group.list_voters()):
                self._change_group(replace(group, is_founding=False))
            return
        for name, member in group.members.items():
            if member.is_voter and not member.has_vote and name in admitted:
                members = group.members | {name: replace(member, has_vote=True)}
                self._change_group(replace(group, members=members))
                return
        for name in group.list_voters():
            if self._log.get_admission(name) > group.admissions.get(name, (0, 0)):
                self._change_group(group)
                return

    def _select_entries(self, progress: Progress, now: float) -> list[Entry]:
        """Return the next batch. A follower has one in flight, until a probe shows its loss."""
        log, acknowledgment = self._log, progress.acknowledgment
        is_lost = acknowledgment is not None and acknowledgment.probe_sent_at > progress.sent_at
        is_in_flight = progress.sent_index > progress.matched_index and not is_lost
        is_responsive = now - progress.received_at < self._timing.lease_s
        is_continuable = progress.matched_index >= log.base.index and not progress.needs_snapshot
        is_accepting = acknowledgment and acknowledgment.accepts_entries
        if is_in_flight or not (is_responsive and is_continuable and is_accepting):
            return []
        entries, byte_count = [], 0
        for index in range(progress.matched_index + 1, log.last_index + 1):
            entries.append(log.get_entry(index))
            progress.sent_index, progress.sent_at = index, now
            progress.probe_time = now + self._timing.probe_period_s
            if (byte_count := byte_count + entries[-1].count_bytes()) >= MAX_BATCH_BYTES:
                break
        return entries

    def _send_append(
        self,
        name: str,
        progress: Progress,
        entries: list[Entry],
        now: float,
        is_probe: bool = False,
    ) -> None:
        incarnation = progress.acknowledgment.incarnation if progress.acknowledgment else 0
        wall_offset = self.majority_wall_offset
        message = Append(
            epoch=self.epoch,
            sent_at=now,
            incarnation=incarnation,
            base_entry=(self._log.base.epoch, self._log.base.index),
            first_index=progress.matched_index + 1,
            entries=entries,
            last_index=self._log.last_index,
            commit_index=self._log.commit_index,
            needs_snapshot=progress.needs_snapshot,
            lease_generation=self.leases.generation,
            read_index=self.read_index,
            is_probe=is_probe,
            proposal_number=self.get_proposal_number(incarnation),
            proposal_sent_at=self._proposal_times.get(incarnation, -math.inf),
            legacy_index=self.legacy_index,
            admissions=self._log.admissions,
            step_age_s=now - self.step_time,
            fault=self.fault,
            engine_start_index=self._log.engine_start_index,
            applied_range=self._log.get_applied_range(),
            majority_wall_time=None if wall_offset is None else now + wall_offset,
            renewal=self.announced_renewal,
        )
        self._outbox.append((name, message))
