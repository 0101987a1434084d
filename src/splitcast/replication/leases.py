"""Read leases: every replica answers from memory, and the site's step never goes backward (P5).

A lease names one step. It starts at the holder's request and ends within the leader's own lease.
The leader switches to a higher step in three phases:

    revoke     It raises the lease generation. A follower that sees it stops serving and says so.
    activate   Once every lease is returned or has expired, it serves and grants the new step.
    resume     If some holders are late, it grants the others the old step again, and revokes anew
               when the late leases are gone. So a dead replica delays the switch, not requests.
"""

import math
from typing import NamedTuple

from splitcast.replication.messages import Acknowledgment, EncodedForecast, LeaseGrant
from splitcast.replication.timing import Timing


class LeasedForecast(NamedTuple):
    step: int
    forecast: EncodedForecast
    input_expiry: float  # local time from which only the local-only fallback is valid (P4)


class ReadLease(NamedTuple):
    publication: LeasedForecast
    expiry: float


class _Grant(NamedTuple):
    expiry: float
    generation: int
    publication_version: int


class LeaseHolder:
    """A follower's side, for one epoch."""

    def __init__(self) -> None:
        self.generation = 0
        self.publication_version = 0
        self.lease: ReadLease | None = None
        self._forecast: EncodedForecast = ()

    def observe_generation(self, generation: int) -> None:
        if generation > self.generation:
            self.generation, self.lease = generation, None

    def accept_grant(self, grant: LeaseGrant) -> None:
        self.observe_generation(grant.lease_generation)
        if grant.publication_version > self.publication_version and grant.forecast is not None:
            self.publication_version, self._forecast = grant.publication_version, grant.forecast
            self.lease = None
        expiry = grant.requested_at + grant.duration_s
        if (
            grant.lease_generation == self.generation
            and grant.publication_version == self.publication_version
            and (self.lease is None or expiry > self.lease.expiry)
        ):
            input_expiry = grant.requested_at + grant.input_validity_s
            self.lease = ReadLease(LeasedForecast(grant.step, self._forecast, input_expiry), expiry)


class LeaseGrantor:
    """The leader's side, for one epoch. Holders are identified by their incarnations."""

    def __init__(self, timing: Timing) -> None:
        self._timing = timing
        self.generation = 0
        self.active: LeasedForecast | None = None
        self.version = 0
        self._pending: LeasedForecast | None = None
        self._grants: dict[int, _Grant] = {}
        self._late_holders: set[int] = set()
        self._revoked_at: float | None = None  # None outside the revoke phase
        self._resume_time = math.inf

    def inherit_leases(self, publication: LeasedForecast | None, expiry: float) -> None:
        """A predecessor's leases on `publication` cannot be revoked, and last until `expiry`."""
        self.active, self.version = publication, 1
        self._grants[0], self._late_holders = _Grant(expiry, 0, 0), {0}

    def cancel_publication(self) -> None:
        if self._revoked_at is None:
            self._pending = None

    def publish(self, publication: LeasedForecast) -> None:
        """The step of `publication` must be committed, and no lower than any earlier one."""
        self._pending = publication

    def find_renewal_version(self, step: int) -> int | None:
        """Return the highest version that a further publication of `step` can get, or None.

        None means that it is the first of that step.
        """
        if self._pending and self._pending.step == step:
            return self.version + 2
        return self.version + 1 if self.active and self.active.step == step else None

    def observe_request(self, request: Acknowledgment, now: float) -> None:
        grant = self._grants.get(request.incarnation)
        if grant and request.lease_generation > grant.generation:
            del self._grants[request.incarnation]
            if self._revoked_at is not None:
                timeout_s = max(self._timing.switch_timeout_s, now - self._revoked_at)
                self._resume_time = min(self._resume_time, now + timeout_s)

    def advance_switch(self, now: float) -> bool:
        """Return whether the generation was raised, which the followers must be told."""
        self._grants = {key: grant for key, grant in self._grants.items() if grant.expiry > now}
        if self._pending is None:
            return False
        if not self._grants or (self.active and self.active.step == self._pending.step):
            self.active, self._pending = self._pending, None
            self.version += 1
            self._end_revocation(self._late_holders & self._grants.keys())
        elif self._revoked_at is None and self._late_holders.isdisjoint(self._grants):
            self.generation += 1
            self._revoked_at = now
            return True
        elif now >= self._resume_time:
            self._end_revocation(self._late_holders | self._grants.keys())
        return False

    def grant_lease(
        self, request: Acknowledgment, received_at: float, leader_expiry: float, now: float
    ) -> LeaseGrant | None:
        """Answer a follower's newest request, unless that would hardly extend its lease."""
        holder, timing = request.incarnation, self._timing
        expiry = min(leader_expiry, received_at + timing.lease_s)
        previous = self._grants.get(holder)
        if self.active is None or self._revoked_at is not None or holder in self._late_holders:
            return None
        if expiry <= now or (
            previous
            and previous.publication_version == self.version
            and expiry < previous.expiry + timing.heartbeat_period_s / 2
        ):
            return None
        self._grants[holder] = _Grant(expiry, self.generation, self.version)
        return LeaseGrant(
            epoch=request.epoch,
            incarnation=holder,
            requested_at=request.sent_at,
            duration_s=(expiry - received_at) * timing.drift_factor,
            input_validity_s=(self.active.input_expiry - received_at) * timing.drift_factor,
            lease_generation=self.generation,
            publication_version=self.version,
            step=self.active.step,
            forecast=None if request.publication_version == self.version else self.active.forecast,
        )

    def get_deadline(self) -> float:
        if self._pending is None:
            return math.inf
        return min([self._resume_time, *(grant.expiry for grant in self._grants.values())])

    def _end_revocation(self, late_holders: set[int]) -> None:
        self._revoked_at, self._resume_time, self._late_holders = None, math.inf, late_holders
