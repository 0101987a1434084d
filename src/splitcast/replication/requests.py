"""The changes that clients have asked this replica for.

Each is sent to a leader once, and again only if it is known to be lost or refused. They enter the
log in the order of their arrival, so one that has failed never takes effect after a later one.
"""

import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal, NamedTuple

from msgspec.structs import replace

from splitcast.replication.configuration import ConfigurationChange
from splitcast.replication.messages import MemberChange, Proposal
from splitcast.replication.node import Node

POLL_PERIOD_S = 0.1
MEMBER_RESEND_PERIOD_S = 0.25  # the leader takes one change of the group at a time

Request = bytes | ConfigurationChange | MemberChange  # bytes are a command for the site's stores
Status = Literal[
    "done",
    "conflict",  # it has no effect: the configuration has another version, or the name is taken
    "no_majority",  # like a timeout, it leaves open whether the change takes effect
    "timeout",
]


class RequestOutcome(NamedTuple):
    request_id: str
    status: Status
    result: bytes = b""  # of a command


@dataclass
class _Pending:
    request: Request
    deadline: float
    election_timeout_s: float
    number: int
    is_abandoned: Callable[[], bool]
    sent_epoch: int = 0
    sent_at: float = -math.inf


class Requests:
    """Owns this replica's pending changes, from their arrival to their `RequestOutcome`."""

    def __init__(self, node: Node, now: float) -> None:
        self._node = node
        self._pending: dict[str, _Pending] = {}
        self._outcomes: list[RequestOutcome] = []
        self._led_until = now  # when this replica last knew of a leader
        self._poll_time = math.inf
        self._probe_time = -math.inf
        self._numbers = itertools.count(1)

    def add_request(
        self,
        request_id: str,
        request: Request,
        deadline: float,
        election_timeout_s: float,
        is_abandoned: Callable[[], bool] = bool,
    ) -> None:
        """It fails early once this replica has known no leader for `election_timeout_s`.

        Once it `is_abandoned`, it times out instead of being sent.
        """
        pending = _Pending(request, deadline, election_timeout_s, next(self._numbers), is_abandoned)
        self._pending.setdefault(request_id, pending)

    def cancel_request(self, request_id: str) -> None:
        """Stop proposing the request. It gets no outcome, but may still take effect."""
        self._pending.pop(request_id, None)

    def deliver_results(self, results: dict[str, bytes]) -> None:
        for request_id, result in results.items():
            if self._pending.pop(request_id, None):
                self._outcomes.append(RequestOutcome(request_id, "done", result))

    def send_proposals(self, now: float) -> None:
        node, epoch = self._node, self._node.log.vote.epoch
        if now >= node.access.expiry or node.access.epoch != epoch or node.is_handing_over:
            return
        previous_number = 0
        for pending in self._pending.values():
            request = pending.request
            if now > pending.deadline:
                continue
            if isinstance(request, MemberChange):
                if now >= pending.sent_at + MEMBER_RESEND_PERIOD_S:
                    pending.sent_at = now
                    proposal = Proposal(epoch, node.incarnation, now, member_change=request)
                    node.route_proposal(proposal, now)
            elif pending.number > node.get_proposal_number():
                if pending.sent_epoch != epoch or self._is_lost(pending):
                    if pending.is_abandoned():
                        pending.deadline = -math.inf
                        continue
                    self._send_proposal(pending, request, previous_number, now)
                previous_number = pending.number
        if previous_number and now >= self._probe_time:
            self._probe_time = now + node.timing.probe_period_s
            self._route_proposal(Proposal(epoch, node.incarnation, now))

    def take_outcomes(self, now: float) -> list[RequestOutcome]:
        self._led_until = max(self._led_until, min(now, self._node.access.expiry))
        outcomes, self._outcomes = self._outcomes, []
        for request_id, pending in list(self._pending.items()):
            if status := self._find_status(pending, now):
                outcomes.append(RequestOutcome(request_id, status))
                del self._pending[request_id]
        if not self._pending:
            self._poll_time = math.inf
        elif not now < self._poll_time < math.inf:
            self._poll_time = now + POLL_PERIOD_S
        return outcomes

    def get_deadline(self) -> float:
        return self._poll_time

    def _is_lost(self, pending: _Pending) -> bool:
        """Return whether the leader, whose log lacks `pending`, has received a later message."""
        follower = self._node.follower
        return follower is None or follower.proposal_sent_at > pending.sent_at

    def _send_proposal(
        self,
        pending: _Pending,
        request: bytes | ConfigurationChange,
        previous_number: int,
        now: float,
    ) -> None:
        node, epoch = self._node, self._node.log.vote.epoch
        pending.sent_epoch, pending.sent_at = epoch, now
        self._probe_time = now + node.timing.probe_period_s
        command, change = (request, None) if isinstance(request, bytes) else (b"", request)
        numbers = pending.number, previous_number
        self._route_proposal(Proposal(epoch, node.incarnation, now, *numbers, command, change))

    def _route_proposal(self, proposal: Proposal) -> None:
        now, appended_number = proposal.sent_at, self._node.get_proposal_number()
        numbers = (
            pending.number
            for pending in self._pending.values()
            if isinstance(pending.request, bytes) and pending.number > appended_number
            if pending.sent_at < now <= pending.deadline and not pending.is_abandoned()
        )
        self._node.route_proposal(replace(proposal, first_number=next(numbers, 0)), now)

    def _find_status(self, pending: _Pending, now: float) -> Status | None:
        request, status = pending.request, None
        if now < self._node.access.expiry:
            if isinstance(request, ConfigurationChange):
                status = self._find_change_status(request)
            elif isinstance(request, MemberChange):
                status = self._find_member_status(request)
        if status is None and now > self._led_until + pending.election_timeout_s:
            return "no_majority"
        return status or ("timeout" if now > pending.deadline else None)

    def _find_change_status(self, change: ConfigurationChange) -> Status | None:
        access = self._node.access
        if change.change_id in access.configuration.change_ids:
            return "done" if access.is_settled else None
        return None if access.configuration.version == change.expected_version else "conflict"

    def _find_member_status(self, change: MemberChange) -> Status | None:
        log = self._node.log
        group = log.committed_group
        if log.durable_commit_index < log.committed_group_index:
            return None
        if change.name in group.removed_names:
            return "conflict" if change.member else "done"
        if change.member and (present := group.members.get(change.name)):
            return "done" if replace(present, has_vote=False) == change.member else "conflict"
        return None
