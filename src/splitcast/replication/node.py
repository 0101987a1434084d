"""One replica's state machine: Raft's log and election, with leases for the leader and for reads.

The leader is the site's trainer. One log orders steps, readings, settings and group changes, and an
entry is committed once it is durable on a majority of the voters (P1, P9).

    follower  --promise expired-->  prevote  --quorum-->  candidate  --quorum-->  leader
        ^--------- an Append, a higher epoch, a timeout, or the end of the lease ---'

A replica that answers a leader or votes for a candidate *promises* not to vote for another for
`Timing.lease_s`. A leader resigns the moment it lacks the promises of a majority, and a starting
replica is silent for that long. So two leaders never exist at once, whatever a disk has forgotten,
and all read leases of a leader have expired when its successor is elected. `election.is_quorum`
says when the vote of a doubtful disk counts, `leases.py` how the served step changes, and
`handover.py` how a leader is replaced before its lease ends.

`core.py` drives it. Messages may be lost, delayed, repeated and reordered. `now` is the local
monotonic time.
"""

import math
import random
from collections.abc import Iterable

from msgspec.structs import replace

from splitcast.replication.access import AccessLease, accept_access_grant
from splitcast.replication.configuration import ConfigurationChange, Position, Values
from splitcast.replication.election import (
    Campaign,
    draw_next_era,
    is_quorum,
    is_same_generation,
    is_verified_quorum,
    list_electors,
)
from splitcast.replication.follower import Follower
from splitcast.replication.handover import Succession, find_majority_offset
from splitcast.replication.health import Health
from splitcast.replication.leader import Leader
from splitcast.replication.leases import LeasedForecast, ReadLease
from splitcast.replication.log import Log, VoteRecord, Write
from splitcast.replication.messages import (
    AccessGrant,
    Acknowledgment,
    Append,
    Entry,
    Handover,
    LeaseGrant,
    Message,
    Outbox,
    Proposal,
    Removal,
    Renewal,
    Standing,
    Step,
    Vote,
    VoteRequest,
)
from splitcast.replication.timing import Timing

# In sequence: the candidate's vote and a voter's, each after another write.
MAX_VOTE_WRITE_COUNT = 4


class Node:
    """Owns the `Log`, the promise and the current role: a campaign, `Leader` or `Follower`."""

    def __init__(
        self,
        name: str,
        log: Log,
        timing: Timing,
        incarnation: int,
        started_at: float,
        initial_values: Values,
    ) -> None:
        """`incarnation` is a random nonzero id that differs on every start.

        No earlier process of this replica may have run after `started_at`. The group's first leader
        makes its `initial_values` the configuration.
        """
        self.name = name
        self.log = log
        self.outbox: Outbox = []
        self.leader: Leader | None = None
        self.follower: Follower | None = None
        self.health = Health(timing)
        self.access = AccessLease(log.configuration)
        self.is_takeover = False  # the last election followed a recent step, and could lose none
        self._succession: Succession | None = None
        self._previous_lease: ReadLease | None = None  # of an earlier epoch
        self._previous_version = 0, 0  # that lease's epoch and publication version
        self._renewal: Renewal | None = None  # see `Vote`
        self._initial_values = initial_values
        self._campaign: Campaign | None = None
        self.timing = timing
        self.incarnation = incarnation
        self._random = random.Random(incarnation)
        self._silence_end = self._promise_expiry = started_at + timing.lease_s
        self._promised_to: str | None = None
        self._sole_election_time = started_at + timing.sole_voter_delay_s
        self.has_caught_up = False  # since its start
        self.contact_times: dict[str, float] = {}  # of each replica's last message
        self._standings: dict[str, Standing] = {}  # in the votes since the last leader
        self._vote_time = -math.inf  # of the next vote request
        self._backoff_s = timing.mean_vote_period_s
        self._election_timeout_s = timing.election_timeout_s
        self._write_backoff = 0, -math.inf  # its epoch and its end; see `_may_campaign`
        self._step_time = -math.inf  # at which the log's newest step was made
        self._publication: LeasedForecast | None = None  # the last one with a valid lease
        self._renewal_time = -math.inf  # at which it last changed within a step
        self._lease_loss_time = self._deferral_end = -math.inf  # see `Timing.lease_loss_window_s`
        self._deferred_vote: tuple[str, VoteRequest] | None = None

    @property
    def is_handing_over(self) -> bool:
        return self._succession is not None and self._succession.successor is not None

    @property
    def _withholds_steps(self) -> bool:
        """A wrong clock gives a wrong origin, also while no follower can take over."""
        return self.is_handing_over or bool(self._succession and self._succession.has_wrong_clock)

    def get_read_lease(self) -> ReadLease | None:
        """Return what this replica may serve until the lease's expiry."""
        if self.log.vote.is_removed:  # it has forgotten which leases it has returned
            return None
        if self.leader and self.leader.leases.active:
            return ReadLease(self.leader.leases.active, self.leader.lease_expiry)
        return (self.follower.leases.lease if self.follower else None) or self._previous_lease

    def get_trainer(self, now: float) -> Leader | None:
        """Return the leader if this replica may train now."""
        leader = self.leader
        if leader and leader.is_ready and leader.inherited_expiry <= now < leader.lease_expiry:
            return leader
        return None

    def get_read_index(self, now: float) -> int | None:
        """Return the index up to which the stores must be applied before they answer a query.

        None means that this replica cannot tell what is committed.
        """
        role = self.leader or self.follower
        return role.read_index if role and self.has_caught_up and now < self.access.expiry else None

    def get_proposal_number(self) -> int:
        """Return the number of this replica's last proposal that the leader has appended."""
        if self.leader:
            return self.leader.get_proposal_number(self.incarnation)
        return self.follower.proposal_number if self.follower else 0

    def propose_step(
        self, epoch: int, step: Step, command: bytes, now: float, changed_bytes: int = 0
    ) -> int | None:
        """Return the entry's index, or None unless this replica is the leader of `epoch`.

        `changed_bytes` is the size of the step as a difference from its predecessor.
        """
        if not (leader := self.get_trainer(now)) or leader.epoch != epoch or self._withholds_steps:
            return None
        self._step_time = leader.step_time = now
        index = leader.append_entry(Entry(epoch, command, step=step))
        byte_count = self.log.uncommitted_byte_count + changed_bytes
        if self.log.awaits_first_step():  # a follower that lacks its predecessor gets all of it
            byte_count += sum(map(len, step.checkpoint))
        leader.commit_delays.observe_step(index, byte_count, now)
        return index

    def publish_forecast(self, epoch: int, publication: LeasedForecast, now: float) -> None:
        if (leader := self.get_trainer(now)) and leader.epoch == epoch:
            leader.publish_forecast(publication, now)

    def route_proposal(self, proposal: Proposal, now: float) -> None:
        self._check_leadership(now)
        leader, member_change = self.leader, proposal.member_change
        if self.follower:
            self.outbox.append((self.follower.leader, proposal))
        elif not (leader and self._succession):
            return
        elif member_change is None:
            leader.receive_proposal(proposal, leader.is_ready and not self.is_handing_over)
        elif not leader.is_ready or self.is_handing_over or self.health.needs_repair:
            return
        elif member_change.name != self.name:
            leader.change_member(member_change, now)
        elif member_change.member is None:  # only a successor can remove this replica
            self._succession.is_requested = True

    def observe_epoch(self, epoch: int) -> None:
        """A neighbor remembers `epoch` of this site, whose disks may all be rolled back."""
        own_epoch = self.log.vote.epoch
        if self.leader and epoch > own_epoch and is_same_generation(epoch, own_epoch):
            self._enter_epoch(draw_next_era(epoch, self._random))

    def receive_message(self, sender: str, message: Message, now: float) -> None:
        self._check_leadership(now)
        if now < self._silence_end:
            return
        self.contact_times[sender] = now
        if sender in self.log.committed_group.removed_names:
            if isinstance(message, VoteRequest):
                self.outbox.append((sender, Removal(self.log.vote.epoch)))
            return
        if isinstance(message, Removal):
            self._resign()
            self.log.vote = replace(self.log.vote, is_removed=True)
            self.follower = self._campaign = None
            return
        # A removed replica still takes entries: a restarted leader may have to commit that again.
        if self.log.vote.is_removed and isinstance(message, VoteRequest | Handover):
            return
        if isinstance(message, Append | VoteRequest) and message.epoch:
            self._observe_voter(sender)
        if isinstance(message, VoteRequest):
            self._record_newer_log(sender, message.last_entry, now)
            if message.epoch:  # that candidate may need this replica's log
                self._deferral_end = min(self._deferral_end, now + self.timing.lease_s)
            self._answer_vote_request(sender, message, now)
            return
        # A leader ignores the epoch of a replica that is no member.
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
                self._send_acknowledgment(Follower(sender, self.log, self.incarnation), now)
            case Acknowledgment() if is_current and self.leader:
                self.leader.receive_acknowledgment(sender, message, now)
            case LeaseGrant() if is_current and self.follower:
                if message.incarnation == self.incarnation:
                    self.follower.leases.accept_grant(message)
            case AccessGrant() if is_current and self.follower:
                if message.incarnation == self.incarnation:
                    previous, self.access = (
                        self.access,
                        accept_access_grant(self.access, message, self.log),
                    )
                    if self.access.configuration is not previous.configuration:
                        self._send_acknowledgment(self.follower, now)
            case Proposal() if is_current and self.leader:
                progress = self.leader.followers.get(sender)
                newest = progress.acknowledgment if progress else None
                if progress and newest and newest.incarnation == message.incarnation:
                    if progress.is_proposal_stale(message, now - self.timing.lease_s):
                        self.leader.receive_stale_proposal(message, progress)
                    else:
                        if held := progress.take_held_proposal(message):
                            self.route_proposal(held, now)
                        self.route_proposal(message, now)
            case Handover() if is_current and message.incarnation == self.incarnation:
                self._start_campaign(message.epoch + 1, now, message)

    def take_write(self, now: float) -> Write | None:
        if write := self.log.take_write():
            self.health.write_time = now
        return write

    def confirm_write(self, now: float) -> None:
        self.health.end_write(now)
        self.log.confirm_write()
        if self._deferred_vote:
            (sender, request), self._deferred_vote = self._deferred_vote, None
            self.receive_message(sender, request, now)
        if self._campaign:
            self._vote_time = now
        if self.follower:
            self._acknowledge_append(self.follower, now)

    def repeat_all_writes(self, now: float) -> None:
        """Instead of `confirm_write`, after an empty store has replaced the log's corrupt one."""
        self.health.corruption_time = now
        self.log.repeat_all_writes()

    def advance_state(self, now: float) -> None:
        self._check_leadership(now)
        self._observe_publication(now)
        if not (self.leader or self.log.vote.is_removed):
            self._advance_election(now)
        if not ((leader := self.leader) and self._succession):
            return
        self._succession.select_successor(now)
        if self._withholds_steps:
            leader.cancel_publication()
        leader.fault = self.health.get_recent_fault(now)
        offset = find_majority_offset(self.name, self.log, leader, self.health, now)
        leader.majority_wall_offset = offset
        if offset is not None:
            self.health.majority_wall_offset = offset
        leader.advance_state(now)
        if leader.is_ready:
            access = leader.access
            expiry = max(leader.lease_expiry, self.access.expiry)
            self.access = AccessLease(access.configuration, expiry, access.is_settled, leader.epoch)
        if handover := self._succession.take_handover(now):
            self.outbox.append(handover)
            self._resign()
            # Should the message be lost, the successor's ordinary campaign must await the leases.
            self._make_promise(self.name, now)

    def get_deadline(self, now: float) -> float:
        if leader := self.leader:
            times = leader.inherited_expiry, self.health.get_stall_time()
            return min([leader.get_deadline(), *(time for time in times if time > now)])
        return math.inf if self.log.vote.is_removed else self._vote_time

    def is_promised(self, now: float) -> bool:
        """Return whether this replica has recently heard from a leader or a candidate."""
        return self._promised_to is not None and now < self._promise_expiry

    def may_have_verified_quorum(self, names: set[str]) -> bool:
        """Return False if the votes of the replicas `names` have shown that they are none."""
        standings = {name: self._standings.get(name, Standing.VERIFIED) for name in names}
        log = self.log
        standings[self.name] = log.limit_standing(self.name, log.vote.standing, log.vote.admission)
        return is_verified_quorum(log.group, standings)

    def _observe_publication(self, now: float) -> None:
        if (lease := self.get_read_lease()) and now < lease.expiry:
            previous, self._publication = self._publication, lease.publication
            step, forecast, _ = lease.publication
            if previous and previous.step == step and previous.forecast is not forecast:
                self._renewal_time = now

    def _observe_renewal(self, renewal: Renewal) -> None:
        self._renewal = max(self._renewal or renewal, renewal)

    def _may_lack_renewal(self, step: Step, votes: Iterable[Vote]) -> bool:
        """Return whether a replica may have served a newer forecast than this one has of `step`."""
        return any(
            renewal is None or (renewal[2] >= step.number and renewal[:2] > self._previous_version)
            for renewal in (self._renewal, *(vote.renewal for vote in votes))
        )

    def _observe_voter(self, name: str) -> None:
        """A sole voter has written every addition, so an unknown voter proves its disk old."""
        log = self.log
        is_known = name in log.group.members or name in log.committed_group.members
        if not is_known and log.group.list_voters() == [self.name]:
            self._resign()
            log.vote = replace(log.vote, standing=min(log.vote.standing, Standing.SUSPECT))

    def _record_newer_log(self, name: str, position: Position, now: float) -> None:
        """Only after a failed election, since the write would delay one."""
        log = self.log
        known = max(
            log.get_durable_position(), log.vote.newer_log[0] if log.vote.newer_log else (0, 0)
        )
        if position > known and now > self._promise_expiry + self.timing.lease_s:
            log.vote = replace(log.vote, newer_log=(position, name))

    def _check_leadership(self, now: float) -> None:
        timing, expiry = self.timing, self.leader.lease_expiry if self.leader else math.inf
        if now >= expiry and len(self.log.group.list_voters()) > 1:
            self._resign()
            was_paused = now - expiry >= timing.heartbeat_period_s
            if not was_paused and len(self.log.group.list_voters()) > 2:  # or the other has failed
                if now - self._lease_loss_time < timing.lease_loss_window_s:
                    self._deferral_end = now + timing.max_deferral_s
                self._lease_loss_time = now

    def _resign(self) -> None:
        """The followers' read leases last until the leader's own would have ended."""
        self._previous_lease = self.get_read_lease()
        if self.follower and self.follower.leases.lease:
            self._previous_version = self.log.vote.epoch, self.follower.leases.publication_version
        if self.leader:
            if self.leader.leases.active:
                self._previous_version = self.leader.epoch, self.leader.leases.version
            self._observe_renewal(self.leader.announced_renewal)
            self._promised_to, self.health.isolation_time = None, math.inf
            self._promise_expiry = max(self._promise_expiry, self.leader.lease_expiry)
            self.leader = self._succession = None

    def _enter_epoch(self, epoch: int) -> None:
        self._resign()
        self.follower = self._campaign = None
        self.log.vote = replace(self.log.vote, epoch=epoch, voted_for=None)

    def _make_promise(self, recipient: str, now: float) -> None:
        self._campaign = None
        self._promised_to = recipient
        self._promise_expiry = max(self._promise_expiry, now + self.timing.lease_s)

    def _receive_append(self, sender: str, message: Append, now: float) -> None:
        assert self.leader is None, f"epoch {message.epoch} has two leaders"
        if self.follower is None:
            self.follower = Follower(sender, self.log, self.incarnation)
            self.log.vote = replace(self.log.vote, voted_for=sender)
            self._backoff_s = self.timing.mean_vote_period_s
            self._election_timeout_s = self.timing.election_timeout_s
            if now < self._deferral_end:
                self.health.slow_link_time, self._deferral_end = now, -math.inf
        self._make_promise(sender, now)
        self._standings.clear()
        self._observe_renewal(message.renewal)
        if (
            message.majority_wall_time is not None
            and message.sent_at >= self.follower.append_sent_at
        ):
            self.health.majority_wall_offset = message.majority_wall_time - now
        self.follower.receive_append(message)
        self.log.start_admission(self.name, message.last_index)
        if any(entry.step for entry in message.entries):
            self._step_time = now - message.step_age_s
        # New entries are acknowledged when their write ends.
        if not message.entries or self.log.durable_index == self.log.last_index:
            self._acknowledge_append(self.follower, now)

    def _acknowledge_append(self, follower: Follower, now: float) -> None:
        if follower.has_caught_up:
            self.has_caught_up = True
            self.log.record_admission(self.name)
        self._send_acknowledgment(follower, now)

    def _send_acknowledgment(self, follower: Follower, now: float) -> None:
        message = follower.build_acknowledgment(self.health, self.access.configuration.version, now)
        self.outbox.append((follower.leader, message))

    def _answer_vote_request(self, sender: str, request: VoteRequest, now: float) -> None:
        vote = self.log.vote
        is_released = request.is_successor and request.epoch - vote.epoch in (0, 1)
        is_bound = now < self._promise_expiry and self._promised_to != sender and not is_released
        is_candidate = self._campaign is not None and not self._campaign.is_prevote
        position = self.log.get_last_position()
        if self._is_disk_stalled(now):  # it cannot campaign, and has acknowledged no later entry
            position = self.log.get_position(self.log.durable_index) or position
        if self.name in self.log.group.members and self.log.group.list_voters() == [sender]:
            # This replica cannot campaign, and may have entries that the sole voter never wrote.
            position = self.log.get_position(self.log.commit_index) or position
        is_granted = (
            not (self.leader or is_bound or (is_candidate and request.is_prevote))
            and request.last_entry >= position
            and (
                request.epoch > vote.epoch
                or (request.epoch == vote.epoch and vote.voted_for in (None, sender))
            )
        )
        is_preferred = (request.last_entry, sender) > (position, self.name)
        if is_granted and request.is_prevote and is_preferred and sender != self._promised_to:
            # Two candidates would split the votes. The wait ends soon, since `sender` may not win.
            retry_time = self._promise_expiry + self.timing.lease_s
            if now < retry_time:
                self._campaign, self._vote_time = None, retry_time
        if is_granted and not request.is_prevote:
            if request.epoch > vote.epoch:
                self._enter_epoch(request.epoch)
            self.log.vote = replace(self.log.vote, voted_for=sender)
            self._make_promise(sender, now)
            if not self.log.is_vote_durable():
                self._deferred_vote = sender, request
                if not self._is_disk_stalled(now):
                    return
        vote, position = self.log.vote, self.log.get_durable_position()
        is_durable = not self._is_disk_stalled(now)
        answer = Vote(
            vote.epoch, request, is_granted, vote.standing, vote.admission, position, is_durable
        )
        answer = replace(answer, admissions=self.log.admissions, renewal=self._renewal)
        self.outbox.append((sender, answer))

    def _is_disk_stalled(self, now: float) -> bool:
        return now - self.health.write_time > self.timing.lease_s

    def _receive_vote(self, sender: str, vote: Vote, now: float) -> None:
        self._record_newer_log(sender, vote.durable_entry, now)
        self.log.merge_admissions(vote.admissions, sender)
        self._standings[sender] = self.log.limit_standing(sender, vote.standing, vote.admission)
        if (campaign := self._campaign) and campaign.is_answered_by(vote):
            campaign.record_vote(sender, vote)
            is_refused = not (vote.is_granted or campaign.is_prevote)
            # Other voters may still be writing the votes that would elect this replica.
            is_early = now - campaign.started_at < MAX_VOTE_WRITE_COUNT * self.health.slow_write_s
            if is_refused and vote.epoch == campaign.epoch and not is_early:
                # A split vote. The backoff grows until it outlasts the promises that it drew.
                self._campaign = None
                self._vote_time = now + self._random.uniform(0, self._backoff_s)
                self._backoff_s = min(2 * self._backoff_s, self._election_timeout_s)

    def _advance_election(self, now: float) -> None:
        timing, log = self.timing, self.log
        self._expire_campaign(now)
        if now < self._promise_expiry and not (self._campaign and self._campaign.handover):
            if self._vote_time < self._promise_expiry:
                self._vote_time = self._promise_expiry + self._draw_vote_delay()
            return
        if now >= self._vote_time:
            self._vote_time = now + self._draw_vote_delay()
            if self.name not in log.group.list_voters():  # it asks for a Removal or a newer log
                self._vote_time = now + timing.election_timeout_s
                request = VoteRequest(0, True, now, log.get_durable_position())
                self.outbox += [(name, request) for name in log.group.members if name != self.name]
            elif not self._campaign and self._may_campaign(now):
                self._campaign = Campaign(log.vote.epoch + 1, is_prevote=True, started_at=now)
            self._request_votes(now)
        if self._campaign and (self._campaign.is_prevote or log.is_vote_durable()):
            self._count_votes(self._campaign, now)

    def _may_campaign(self, now: float) -> bool:
        """A candidate is silent while it writes its vote, so slow voters must start far apart."""
        if self._is_disk_stalled(now) or now < self._deferral_end:
            return False
        write_s = self.health.slow_write_s
        if self.follower or not write_s:  # a follower's campaign is the first since its leader
            return True
        if (epoch := self.log.vote.epoch) != self._write_backoff[0]:
            write_count = self._random.uniform(0, 2 * (len(self.log.group.list_voters()) - 1))
            self._write_backoff = epoch, now + write_count * write_s
        return now >= self._write_backoff[1]

    def _expire_campaign(self, now: float) -> None:
        """A voter's disk may be slower than this one, so the timeout doubles."""
        if (campaign := self._campaign) is None:
            return
        write_s = MAX_VOTE_WRITE_COUNT * self.health.slow_write_s
        if campaign.is_prevote:
            if now - campaign.started_at > self.timing.election_timeout_s:
                self._campaign = None
        elif now - campaign.started_at > self._election_timeout_s + write_s:
            self._campaign = None
            self._election_timeout_s = min(
                2 * self._election_timeout_s, self.timing.max_election_timeout_s
            )

    def _start_campaign(self, epoch: int, now: float, handover: Handover | None = None) -> None:
        self._enter_epoch(epoch)
        self.log.vote = replace(self.log.vote, voted_for=self.name)
        if handover:  # should this campaign fail, the next waits for the predecessor's leases
            self._make_promise(self.name, now)
        self._campaign = Campaign(epoch, is_prevote=False, started_at=now, handover=handover)

    def _draw_vote_delay(self) -> float:
        return self._random.uniform(0.1, 1.9) * self.timing.mean_vote_period_s

    def _request_votes(self, now: float) -> None:
        if (campaign := self._campaign) and (campaign.is_prevote or self.log.is_vote_durable()):
            last_entry = self.log.get_last_position()
            is_successor = campaign.handover is not None
            request = VoteRequest(
                campaign.epoch, campaign.is_prevote, now, last_entry, is_successor
            )
            voters = list_electors(self.log.group)
            self.outbox += [(voter, request) for voter in voters if voter != self.name]

    def _count_votes(self, campaign: Campaign, now: float) -> None:
        timing, log = self.timing, self.log
        votes = campaign.get_promises(now - timing.lease_s * timing.drift_factor)
        states: dict[str, Vote | VoteRecord] = {**votes, self.name: log.vote}
        present = {
            name: log.limit_standing(name, state.standing, state.admission)
            for name, state in states.items()
        }
        standings = {
            name: standing
            for name, standing in present.items()
            if name == self.name or campaign.is_prevote or votes[name].is_durable
        }
        is_early = len(present) == 1 and now < self._sole_election_time
        has_majority = 2 * len(standings) > len(log.group.list_voters())
        if not (
            has_majority and (is_verified_quorum if is_early else is_quorum)(log.group, present)
        ):
            return
        if not campaign.is_prevote:
            is_recent = now - self._step_time < timing.min_tenure_s
            self.is_takeover = is_recent and is_verified_quorum(log.group, standings)
            self._become_leader(campaign, votes, now)
        elif is_verified_quorum(log.group, standings):
            self._start_campaign(campaign.epoch, now)
        else:
            self._start_campaign(draw_next_era(campaign.epoch, self._random), now)

    def _become_leader(self, campaign: Campaign, votes: dict[str, Vote], now: float) -> None:
        promise_times = {voter: vote.request.sent_at for voter, vote in votes.items()}
        timing, log, handover = self.timing, self.log, campaign.handover
        self._campaign, self.has_caught_up = None, True
        self._standings.clear()
        self._election_timeout_s = timing.election_timeout_s
        log.record_admission(self.name)
        is_recent = now - self._step_time < timing.max_forecast_age_s
        step = log.find_last_step() if is_recent else None
        if step and self._may_lack_renewal(step, votes.values()):
            step = None
        served = self._previous_lease.publication if self._previous_lease else None
        if handover and handover.forecast is not None:  # a later step's may lack blocks
            step = None
        elif step and served and served.step == step.number:  # its origin may be a later one
            step = replace(step, forecast=served.forecast)
        elif self._renewal_time > self._step_time:  # the step has waited long for its commit
            step = None
        configuration, change = log.find_configuration(log.last_index), None
        if not configuration.items:
            change = ConfigurationChange(
                "initial", configuration.version, dict(self._initial_values)
            )
        expiry = campaign.started_at + handover.lease_duration_s if handover else -math.inf
        leader = Leader(self.name, log, timing, self.outbox, promise_times, step, expiry, change)
        if handover:
            step_number, forecast = handover.step, handover.forecast
            served = None if forecast is None else LeasedForecast(step_number, forecast, -math.inf)
            leader.leases.inherit_leases(served, expiry)
        self.leader, leader.step_time = leader, self._step_time
        self._succession = Succession(self.name, log, leader, self.health, timing)
