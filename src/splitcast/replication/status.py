"""The roles and the lag of a site's replicas, for the operator."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from splitcast.replication.handover import find_wrong_clocks
from splitcast.replication.leader import Progress
from splitcast.replication.messages import Fault, Member
from splitcast.replication.node import Node

SILENCE_TIMEOUT_S = 2.0

Role = Literal["trainer", "follower", "catching_up", "unreachable", "removed"]


class MemberStatus(Struct, frozen=True, kw_only=True):
    host: Annotated[str, Meta(description="Its host.")]
    port: Annotated[int, Meta(description="Its replication port.")]
    role: Annotated[Role, Meta(description="As the trainer sees it.")]
    has_vote: Annotated[bool, Meta(description="False for a serving replica, or a new voter.")]
    lag_entries: Annotated[
        int | None, Meta(description="Committed log entries that are not on its disk yet.")
    ]
    fault: Annotated[Fault | None, Meta(description="Why it should not be the trainer.")] = None

    def describe_member(self) -> str:
        lag = "" if self.lag_entries is None else f", {self.lag_entries} entries behind"
        vote = "voter" if self.has_vote else "no vote"
        fault = f", {self.fault}" if self.fault else ""
        state = f"{self.role}{fault}".replace("_", " ")
        return f"{state}{lag}; {vote}, at {self.host}, port {self.port}"


class ReplicationStatus(Struct, frozen=True, kw_only=True):
    name: Annotated[str, Meta(description="The replica that answered.")]
    role: Annotated[Role, Meta(description="Its role; unreachable without a majority.")]
    epoch: Annotated[int, Meta(description="Rises with every election.")]
    bytes_sent: Annotated[int, Meta(description="To other replicas since its start, without TLS.")]
    replicas: Annotated[dict[str, MemberStatus], Meta(description="All replicas, by name.")]
    removed: Annotated[tuple[str, ...], Meta(description="The names of former replicas.")] = ()


def describe_members(node: Node, now: float) -> dict[str, MemberStatus]:
    """Only the leader knows more than the members' addresses."""
    leader, commit_index = node.leader, node.log.commit_index
    followers = leader.followers if leader else {}
    wrong_clocks = (
        find_wrong_clocks(node.name, node.log, leader, node.health, now) if leader else ()
    )

    def build_status(name: str, member: Member) -> MemberStatus:
        progress = followers.get(name) or Progress()
        role: Role = "follower" if progress.is_admitted else "catching_up"
        lag_entries = max(commit_index - progress.durable_index, 0)
        if leader and name == node.name:
            role, lag_entries = "trainer", max(commit_index - node.log.durable_index, 0)
        elif now - progress.received_at > SILENCE_TIMEOUT_S:
            role = "unreachable"
        is_known = role == "trainer" or progress.acknowledgment is not None
        fault = progress.acknowledgment.fault if progress.acknowledgment else None
        if name == node.name:
            fault = node.health.get_recent_fault(now)
        elif role == "unreachable":
            fault = None
        return MemberStatus(
            host=member.host,
            port=member.port,
            role=role,
            has_vote=member.has_vote,
            lag_entries=lag_entries if is_known else None,
            fault="wrong_clock" if name in wrong_clocks else fault,
        )

    return {name: build_status(name, member) for name, member in node.log.group.members.items()}
