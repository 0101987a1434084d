"""One replica's state machine: Raft's log and election, with leases for the leader and for reads.

The leader is the site's trainer. One log orders steps, readings, settings and group changes, and an
entry is committed once it is durable on a majority of the voters (P1, P9).

    follower  --promise expired-->  prevote  --quorum-->  candidate  --quorum-->  leader
        ^--------- an Append, a higher epoch, a timeout, or the end of the lease ---'

A replica that answers a leader or votes for a candidate *promises* not to vote for another for
`Timing.lease_s`. A leader resigns the moment it lacks the promises of a majority, and a starting
replica is silent for that long. So two leaders never exist at once, whatever a disk has forgotten,
and all read leases of a leader have expired when its successor is elected. `election.is_quorum`
says when the vote of a doubtful disk counts, and `leases.py` how the served step changes.

The driver calls `advance_state` after every other call and at `get_deadline`. It then sends
`outbox`, which may lose, delay, repeat and reorder messages, and performs `take_write`. `now` is
the local monotonic time.
"""

import math
import random

from msgspec.structs import replace

from splitcast.replication.election import Campaign, is_quorum
from splitcast.replication.follower import Follower
from splitcast.replication.leader import Leader
from splitcast.replication.leases import Publication, ReadLease
from splitcast.replication.log import Base, Log, VoteRecord, Write
from splitcast.replication.messages import (
    Acknowledgment,
    Append,
    Entry,
    Group,
    LeaseGrant,
    Message,
    Outbox,
    Proposal,
    Standing,
    Step,
    Vote,
    VoteRequest,
)
from splitcast.replication.timing import Timing


class Node:
    def __init__(
        self, name: str, log: Log, timing: Timing, incarnation: int, started_at: float
    ) -> None:
        """`incarnation` is a random nonzero id that differs on every start.

        No earlier process of this replica may have run after `started_at`.
        """
        self.name = name
        self.log = log
        self.outbox: Outbox = []
        self.leader: Leader | None = None
        self.follower: Follower | None = None
        self._campaign: Campaign | None = None
        self._timing = timing
        self._incarnation = incarnation
        self._random = random.Random(incarnation)
        self._silence_end = self._promise_expiry = started_at + timing.lease_s
        self._promised_to: str | None = None
        self._grace_end = started_at + timing.restart_grace_s
        self._vote_time = -math.inf  # of the next vote request
        self._backoff_s = timing.mean_vote_period_s
        self._write_time = math.inf  # at which the write in progress began
        self._step_time = -math.inf  # at which a step last entered the log
        self._deferred_vote: tuple[str, VoteRequest] | None = None

    def get_read_lease(self) -> ReadLease | None:
        """Return what this replica may serve until the lease's expiry."""
        if self.leader and self.leader.leases.active:
            return ReadLease(self.leader.leases.active, self.leader.lease_expiry)
        return self.follower.leases.lease if self.follower else None

    def get_ready_leader(self, now: float) -> Leader | None:
        self._check_leadership(now)
        return self.leader if self.leader and self.leader.is_ready else None

    def propose_step(self, epoch: int, step: Step, command: bytes, now: float) -> int | None:
        """Return the entry's index, or None unless this replica is the leader of `epoch`."""
        if not (leader := self.get_ready_leader(now)) or leader.epoch != epoch:
            return None
        self._step_time = now
        return leader.append_entry(Entry(epoch, command, step=step))

    def publish_forecast(self, epoch: int, publication: Publication, now: float) -> None:
        if (leader := self.get_ready_leader(now)) and leader.epoch == epoch:
            leader.leases.publish(publication)

    def propose_command(self, command: bytes, now: float) -> None:
        self._route_proposal(Proposal(self.log.vote.epoch, command), now)

    def propose_group(self, group: Group, now: float) -> None:
        """`group` adds a member without a vote to the log's group, or removes one member."""
        self._route_proposal(Proposal(self.log.vote.epoch, b"", group, self.log.group_index), now)

    def receive_message(self, sender: str, message: Message, now: float) -> None:
        self._check_leadership(now)
        if now < self._silence_end:
            return
        if isinstance(message, VoteRequest):
            self._answer_vote_request(sender, message, now)
            return
        # A leader ignores the epoch of a replica that it has removed.
        if message.epoch > self.log.vote.epoch and (
            not self.leader or sender in self.leader.followers
        ):
            self._enter_epoch(message.epoch)
        is_current = message.epoch == self.log.vote.epoch
        match message:
            case Vote():
                self._receive_vote(sender, message, now)
            case Append() if is_current:
                self._receive_append(sender, message, now)
            case Append():
                refusal = Follower(sender, self.log, self._incarnation).build_acknowledgment(now)
                self.outbox.append((sender, refusal))
            case Acknowledgment() if is_current and self.leader:
                self.leader.receive_acknowledgment(sender, message, now)
            case LeaseGrant() if is_current and self.follower:
                if message.incarnation == self._incarnation:
                    self.follower.leases.accept_grant(message)
            case Proposal() if is_current and self.leader:
                self._route_proposal(message, now)

    def install_snapshot(self, follower: Follower, base: Base, snapshot: object) -> bool:
        """Offer the snapshot that `follower` needed. Return whether a `Write` will carry it."""
        if follower is not self.follower or not follower.needs_snapshot:
            return False
        return follower.install_snapshot(base, snapshot)

    def take_write(self, now: float) -> Write | None:
        if write := self.log.take_write():
            self._write_time = now
        return write

    def confirm_write(self, now: float) -> None:
        self._write_time = math.inf
        self.log.confirm_write()
        if self._deferred_vote:
            (sender, request), self._deferred_vote = self._deferred_vote, None
            self.receive_message(sender, request, now)
        if self._campaign:
            self._vote_time = now
        if self.follower:
            self._acknowledge_append(self.follower, now)

    def advance_state(self, now: float) -> None:
        self._check_leadership(now)
        if not self.leader:
            self._advance_election(now)
        if self.leader:
            self.leader.advance_state(now)

    def get_deadline(self) -> float:
        return self.leader.get_deadline() if self.leader else self._vote_time

    def is_promised(self, now: float) -> bool:
        """Return whether this replica has recently heard from a leader or a candidate."""
        return self._promised_to is not None and now < self._promise_expiry

    def get_standing(self, now: float) -> Standing:
        standing = self.log.vote.standing
        return min(standing, Standing.SUSPECT) if now < self._grace_end else standing

    def _check_leadership(self, now: float) -> None:
        if self.leader and len(self.log.group.list_voters()) > 1:
            # A stalled disk is a reason to resign only while a majority of the others can write.
            is_replaceable = (
                self.leader.commit_time > self._write_time + self._timing.disk_timeout_s
            )
            if now >= self.leader.lease_expiry or is_replaceable:
                self._resign()

    def _resign(self) -> None:
        """The followers' read leases last until the leader's own would have ended."""
        if self.leader:
            self._promised_to, self._promise_expiry = None, self.leader.lease_expiry
            self.leader = None

    def _enter_epoch(self, epoch: int) -> None:
        self._resign()
        self.follower = self._campaign = None
        self.log.vote = VoteRecord(epoch, None, self.log.vote.standing)

    def _make_promise(self, recipient: str, now: float) -> None:
        self._campaign = None
        self._promised_to = recipient
        self._promise_expiry = max(self._promise_expiry, now + self._timing.lease_s)

    def _route_proposal(self, proposal: Proposal, now: float) -> None:
        if self.follower:
            self.outbox.append((self.follower.leader, proposal))
        elif not (leader := self.get_ready_leader(now)):
            return
        elif proposal.group is None:
            leader.append_entry(Entry(leader.epoch, proposal.command))
        elif proposal.group_index != self.log.group_index:
            return
        elif self.name in proposal.group.members:
            leader.change_group(proposal.group)
        else:  # only a successor can remove this replica, so it lets another campaign first
            self._resign()
            self._vote_time = now + self._timing.election_timeout_s

    def _receive_append(self, sender: str, message: Append, now: float) -> None:
        assert self.leader is None, f"epoch {message.epoch} has two leaders"
        if self.follower is None:
            self.follower = Follower(sender, self.log, self._incarnation)
            self.log.vote = replace(self.log.vote, voted_for=sender)
            self._backoff_s = self._timing.mean_vote_period_s
        self._make_promise(sender, now)
        self.follower.receive_append(message)
        if any(entry.step for entry in message.entries):
            self._step_time = now
        # New entries are acknowledged when their write ends.
        if not message.entries or self.log.durable_index == self.log.last_index:
            self._acknowledge_append(self.follower, now)

    def _acknowledge_append(self, follower: Follower, now: float) -> None:
        follower.record_admission()
        if follower.has_caught_up:
            self._grace_end = -math.inf
        self.outbox.append((follower.leader, follower.build_acknowledgment(now)))

    def _answer_vote_request(self, sender: str, request: VoteRequest, now: float) -> None:
        vote = self.log.vote
        is_bound = now < self._promise_expiry and self._promised_to != sender
        is_candidate = self._campaign is not None and not self._campaign.is_prevote
        is_granted = (
            not (self.leader or is_bound or (is_candidate and request.is_prevote))
            and request.last_entry >= self.log.get_last_position()
            and (
                request.epoch > vote.epoch
                or (request.epoch == vote.epoch and vote.voted_for in (None, sender))
            )
        )
        if is_granted and not request.is_prevote:
            if request.epoch > vote.epoch:
                self._enter_epoch(request.epoch)
            self.log.vote = replace(self.log.vote, voted_for=sender)
            self._make_promise(sender, now)
            if not self.log.is_vote_durable():
                self._deferred_vote = sender, request
                return
        answer = Vote(self.log.vote.epoch, request, is_granted, self.get_standing(now))
        self.outbox.append((sender, answer))

    def _receive_vote(self, sender: str, vote: Vote, now: float) -> None:
        if (campaign := self._campaign) and campaign.is_answered_by(vote):
            campaign.record_vote(sender, vote)
            if not (vote.is_granted or campaign.is_prevote) and vote.epoch == campaign.epoch:
                # A split vote. The backoff grows until it outlasts the promises that it drew.
                self._campaign = None
                self._vote_time = now + self._random.uniform(0, self._backoff_s)
                self._backoff_s = min(2 * self._backoff_s, self._timing.election_timeout_s)

    def _advance_election(self, now: float) -> None:
        timing, log = self._timing, self.log
        if self._campaign and now - self._campaign.started_at > timing.election_timeout_s:
            self._campaign = None
        if now < self._promise_expiry:
            if self._vote_time < self._promise_expiry:
                self._vote_time = self._promise_expiry + self._draw_vote_delay()
            return
        if now >= self._vote_time:
            self._vote_time = now + self._draw_vote_delay()
            is_disk_stalled = now - self._write_time > timing.lease_s
            if self.name in log.group.list_voters() and not (self._campaign or is_disk_stalled):
                self._campaign = Campaign(log.vote.epoch + 1, is_prevote=True, started_at=now)
            self._request_votes(now)
        if self._campaign and (self._campaign.is_prevote or log.is_vote_durable()):
            self._count_votes(self._campaign, now)

    def _draw_vote_delay(self) -> float:
        return self._random.uniform(0.1, 1.9) * self._timing.mean_vote_period_s

    def _request_votes(self, now: float) -> None:
        if (campaign := self._campaign) and (campaign.is_prevote or self.log.is_vote_durable()):
            last_entry = self.log.get_last_position()
            request = VoteRequest(campaign.epoch, campaign.is_prevote, now, last_entry)
            voters = self.log.group.list_voters()
            self.outbox += [(voter, request) for voter in voters if voter != self.name]

    def _count_votes(self, campaign: Campaign, now: float) -> None:
        timing, log = self._timing, self.log
        votes = campaign.get_promises(now - timing.lease_s * timing.drift_factor)
        standings = {voter: vote.standing for voter, vote in votes.items()}
        if not is_quorum(log.group, standings | {self.name: self.get_standing(now)}):
            return
        if campaign.is_prevote:
            self._enter_epoch(campaign.epoch)
            log.vote = replace(log.vote, voted_for=self.name)
            self._campaign = Campaign(campaign.epoch, is_prevote=False, started_at=now)
            return
        self._campaign, self._grace_end = None, -math.inf
        log.vote = replace(log.vote, standing=Standing.ADMITTED)
        promise_times = {voter: vote.request.sent_at for voter, vote in votes.items()}
        is_recent = now - self._step_time < timing.max_forecast_age_s
        inherited_step = log.find_last_step() if is_recent else None
        self.leader = Leader(self.name, log, timing, self.outbox, promise_times, inherited_step)
