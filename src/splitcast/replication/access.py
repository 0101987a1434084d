"""Access leases: a replica accepts a token only while its configuration is known to be current.

The leader sends the committed configuration with the lease, so a replica has it whatever the state
of its disk or its log. A version is *settled* once every lease on an earlier one is replaced or has
expired. Only then does its command succeed, and so it holds on every replica that answers.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

from splitcast.replication.configuration import Configuration, Position
from splitcast.replication.messages import AccessGrant, Acknowledgment
from splitcast.replication.timing import Timing


class AccessLease(NamedTuple):
    configuration: Configuration
    expiry: float = -math.inf
    is_settled: bool = False
    epoch: int = 0  # of the leader that granted it


def accept_access_grant(lease: AccessLease, grant: AccessGrant) -> AccessLease:
    """Return the lease that a follower has after `grant`."""
    version = lease.configuration.version
    configuration = lease.configuration if grant.version == version else grant.configuration
    if configuration is None or (grant.epoch, grant.version) < (lease.epoch, version):
        return lease
    expiry = max(lease.expiry, grant.requested_at + grant.duration_s)
    is_settled = grant.is_settled or (grant.version == version and lease.is_settled)
    return AccessLease(configuration, expiry, is_settled, grant.epoch)


@dataclass
class _Holder:
    expiry: float = -math.inf
    sent_state: tuple[Position, bool] | None = None  # the last grant's version and is_settled
    outdated_until: float = -math.inf  # it may serve with an earlier version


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
        self, request: Acknowledgment, received_at: float, leader_expiry: float, now: float
    ) -> AccessGrant | None:
        """Answer a follower's newest request, unless that would tell it hardly anything."""
        timing, version = self._timing, self.configuration.version
        if (expiry := min(leader_expiry, received_at + timing.lease_s)) <= now:
            return None
        holder = self._holders.setdefault(request.incarnation, _Holder())
        state = version, self.is_settled
        if holder.sent_state == state and expiry < holder.expiry + timing.heartbeat_period_s / 2:
            return None
        holder.expiry, holder.sent_state = max(holder.expiry, expiry), state
        return AccessGrant(
            epoch=request.epoch,
            incarnation=request.incarnation,
            requested_at=request.sent_at,
            duration_s=(expiry - received_at) * timing.drift_factor,
            version=version,
            is_settled=self.is_settled,
            configuration=None if request.configuration_version == version else self.configuration,
        )
