"""Access leases: a replica accepts a token only while its configuration is known to be current.

The leader sends the changed items with the lease, so a replica has them whatever the state of its
disk or its log. A large change comes only once: as its entry, or else with one lease.
A version is *settled* once every lease on an earlier one is replaced or has expired. Only then does
its command succeed, and so it holds on every replica that answers.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from splitcast.replication.configuration import Configuration, Position, apply_delta, compute_delta
from splitcast.replication.health import MIN_BYTES_PER_S
from splitcast.replication.log import Log
from splitcast.replication.messages import AccessGrant, Acknowledgment
from splitcast.replication.timing import Timing


class AccessLease(NamedTuple):
    configuration: Configuration
    expiry: float = -math.inf
    is_settled: bool = False
    epoch: int = 0  # of the leader that granted it


def accept_access_grant(lease: AccessLease, grant: AccessGrant, log: Log) -> AccessLease:
    """Return the lease that a follower has after `grant`."""
    version = lease.configuration.version
    if (grant.epoch, grant.version) < (lease.epoch, version):
        return lease
    if (configuration := _find_configuration(lease.configuration, grant, log)) is None:
        return lease
    expiry = max(lease.expiry, grant.requested_at + grant.duration_s)
    is_settled = grant.is_settled or (grant.version == version and lease.is_settled)
    return AccessLease(configuration, expiry, is_settled, grant.epoch)


def _find_configuration(known: Configuration, grant: AccessGrant, log: Log) -> Configuration | None:
    for configuration in (known, log.configuration):
        if configuration.version == grant.version:
            return configuration
    if grant.delta and (updated := apply_delta(known, grant.delta)):
        return updated
    is_logged = log.get_position(grant.version[1]) == grant.version
    return log.find_configuration(grant.version[1]) if is_logged else None


@dataclass
class _Holder:
    expiry: float = -math.inf
    sent_state: tuple[Position, bool] | None = None  # the last grant's version and is_settled
    outdated_until: float = -math.inf  # it may serve with an earlier version
    resend_time: float = -math.inf  # before which its last large delta may still be in transit


class AccessGrantor:
    """The leader's side, for one epoch. Holders are identified by their incarnations."""

    def __init__(self, timing: Timing, inherited_expiry: float) -> None:
        """Leases of earlier leaders last until `inherited_expiry`."""
        self.configuration = Configuration()
        self.is_settled = False
        self._timing = timing
        self._holders = {0: _Holder(inherited_expiry)}

    def observe_request(self, request: Acknowledgment) -> None:
        holder = self._holders.get(request.incarnation)
        if holder and request.configuration_version == self.configuration.version:
            holder.outdated_until = -math.inf

    def advance_state(self, configuration: Configuration, now: float) -> None:
        """`configuration` has every committed change."""
        self._holders = {key: each for key, each in self._holders.items() if each.expiry > now}
        if configuration.version != self.configuration.version:
            self.configuration = configuration
            for holder in self._holders.values():
                holder.outdated_until = holder.expiry
        self.is_settled = all(each.outdated_until <= now for each in self._holders.values())

    def grant_lease(
        self,
        request: Acknowledgment,
        received_at: float,
        leader_expiry: float,
        now: float,
        gets_entry: bool,
    ) -> AccessGrant | None:
        """Answer a follower's newest request, unless that would tell it hardly anything.

        With `gets_entry`, the follower's log has the entry of this version, or soon will.
        """
        timing, version = self._timing, self.configuration.version
        if (expiry := min(leader_expiry, received_at + timing.lease_s)) <= now:
            return None
        holder = self._holders.setdefault(request.incarnation, _Holder())
        state = version, self.is_settled
        if holder.sent_state == state and expiry < holder.expiry + timing.heartbeat_period_s / 2:
            return None
        holder.expiry, holder.sent_state = max(holder.expiry, expiry), state
        grant = AccessGrant(
            epoch=request.epoch,
            incarnation=request.incarnation,
            requested_at=request.sent_at,
            duration_s=(expiry - received_at) * timing.drift_factor,
            version=version,
            is_settled=self.is_settled,
            delta=None,
        )
        if request.configuration_version == version:
            return grant
        delta = compute_delta(self.configuration, request.configuration_version)
        if (whole_grant := replace(grant, delta=delta)).is_large():
            if gets_entry or now < holder.resend_time:
                return grant
            holder.resend_time = now + timing.lease_s + delta.count_bytes() / MIN_BYTES_PER_S
        return whole_grant
