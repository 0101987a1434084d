"""A leader that cannot train hands over to a voter that can, without a gap in the leases.

It stops taking proposals and appends one entry, whose commit proves that a majority can write. Once
the successor has the whole log, the leader resigns and tells it so, which releases the voters from
their promises. The successor renews the leases on the served step at once. It trains only after the
predecessor's lease would have ended.
"""

import math
import statistics

from splitcast.replication.health import ISOLATION_TIMEOUT_S, MAX_CLOCK_DIFFERENCE_S, Health
from splitcast.replication.leader import Leader
from splitcast.replication.log import Log
from splitcast.replication.messages import Entry, Handover
from splitcast.replication.timing import Timing
from splitcast.schema.replication_status import Fault

SLOW_LINK_TIMEOUT_S = 10.0  # for the entries that the successor lacks
# The faults with which a replica can train. A successor's must have a lower rank than the leader's.
FAULT_RANKS: dict[Fault | None, int] = {
    None: 0,
    "no_neighbors": 1,
    "slow_disk": 2,
    "slow_link": 2,
    "loading_detectors": 3,  # as the trainer, it would serve the former detectors
    "loading_history": 4,  # as the trainer, it would publish null forecasts
}


def _list_wall_offsets(name: str, leader: Leader, health: Health, now: float) -> dict[str, float]:
    return {name: health.wall_offset} | {
        key: progress.acknowledgment.wall_time - progress.received_at
        for key, progress in leader.list_responsive_followers(now).items()
        if progress.acknowledgment
    }


def find_majority_offset(
    name: str, log: Log, leader: Leader, health: Health, now: float
) -> float | None:
    """Return the median wall clock offset of the voters, if a majority of them agrees with it."""
    voters, offsets = log.group.list_voters(), _list_wall_offsets(name, leader, health, now)
    values = [offsets[voter] for voter in voters if voter in offsets]
    median = statistics.median_low(values or [math.inf])
    count = sum(abs(value - median) < MAX_CLOCK_DIFFERENCE_S for value in values)
    return median if 2 * count > len(voters) else None


def find_wrong_clocks(name: str, log: Log, leader: Leader, health: Health, now: float) -> set[str]:
    """Return the replicas whose wall clocks differ from those of a majority of the voters."""
    offsets = _list_wall_offsets(name, leader, health, now)
    limit_s = MAX_CLOCK_DIFFERENCE_S
    if max(offsets.values()) - min(offsets.values()) < limit_s:
        return set()
    voters = log.group.list_voters()
    agreeing = {
        key
        for key, offset in offsets.items()
        if 2 * sum(abs(offset - offsets.get(voter, math.inf)) < limit_s for voter in voters)
        > len(voters)
    }
    return offsets.keys() - agreeing if agreeing else set()


class Succession:
    """Owns a leader's choice of a successor, until the handover is sent."""

    def __init__(self, name: str, log: Log, leader: Leader, health: Health, timing: Timing) -> None:
        self.successor: str | None = None  # while a handover is in progress
        self.is_requested = False  # the leader is to be removed from the group
        self.has_wrong_clock = False  # the leader's, at the last `select_successor`
        self._fault: Fault | None = None
        self._name = name
        self._log = log
        self._leader = leader
        self._health = health
        self._timing = timing
        self._start_time = -math.inf  # of the last attempt

    def select_successor(self, now: float) -> None:
        leader, timing = self._leader, self._timing
        timeout_s = SLOW_LINK_TIMEOUT_S if self._fault == "slow_link" else timing.handover_timeout_s
        if self._has_faulty_voter(now):  # its disk explains the delays
            leader.commit_delays.discard_samples()
            timeout_s = timing.handover_timeout_s
        if now - self._start_time > timeout_s:
            self.successor = self._fault = None
        wrong_clocks = find_wrong_clocks(self._name, self._log, leader, self._health, now)
        self.has_wrong_clock = self._name in wrong_clocks
        if now - self._start_time < 2 * timeout_s or not leader.has_committed:
            return
        fault = "wrong_clock" if self.has_wrong_clock else self._get_fault(now)
        if not (fault or self.is_requested) or now < leader.inherited_expiry:
            return
        rank = FAULT_RANKS.get(fault, math.inf) if fault else math.inf
        voters = self._log.group.list_voters()
        candidates = [
            (-FAULT_RANKS[request.fault], progress.durable_index, name)
            for name, progress in leader.list_responsive_followers(now).items()
            if name in voters and name not in wrong_clocks
            if (request := progress.acknowledgment)
            and FAULT_RANKS.get(request.fault, math.inf) < rank
        ]
        self.is_requested = False  # the proposal is repeated
        if candidates:
            self.successor, self._start_time, self._fault = max(candidates)[-1], now, fault
            leader.append_entry(Entry(leader.epoch))

    def take_handover(self, now: float) -> tuple[str, Handover] | None:
        """Return the recipient and the message, after which the leader must resign."""
        leader, log = self._leader, self._log
        if self.successor is None or (progress := leader.followers.get(self.successor)) is None:
            return None
        if min(progress.durable_index, log.commit_index) < log.last_index:
            return None
        assert progress.acknowledgment
        served = leader.leases.active
        if self._fault == "slow_link":
            self._health.slow_link_time = now
        elif self._fault == "no_neighbors":
            self._health.isolated_handover_time = now
        return self.successor, Handover(
            epoch=leader.epoch,
            incarnation=progress.acknowledgment.incarnation,
            fault=self._fault,
            lease_duration_s=(leader.lease_expiry - now) / self._timing.drift_factor,
            step=served.step if served else 0,
            forecast=served.forecast if served else None,
        )

    def _has_faulty_voter(self, now: float) -> bool:
        return any(
            not (request.is_admitted and request.accepts_entries)
            or request.fault in ("disk_failed", "slow_disk")
            for name in self._log.group.list_voters()
            if (progress := self._leader.followers.get(name))
            if (request := progress.acknowledgment)
            if now - progress.received_at < self._timing.lease_s
        )

    def _get_fault(self, now: float) -> Fault | None:
        """A successor gets time to start its engine, so that overload causes no series of them."""
        fault = self._health.get_present_fault(now)
        if self._leader.commit_delays.is_link_slow(now) and self._health.get_recent_fault(now) in (
            None,
            "no_neighbors",
            "slow_link",
        ):
            fault = "slow_link"
        is_isolated = now - self._health.isolation_time > ISOLATION_TIMEOUT_S
        if is_isolated and not (fault or self.is_requested):
            fault = "no_neighbors"
        is_new = now < self._leader.inherited_expiry + self._timing.min_tenure_s
        is_starting = is_new and self._health.can_start_engine(now)
        return None if fault == "worker_stalled" and is_starting else fault
