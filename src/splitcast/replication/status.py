"""Derives each replica's role and lag from a node's state, for the status."""

from splitcast.replication.handover import find_wrong_clocks
from splitcast.replication.leader import Progress
from splitcast.replication.messages import Member
from splitcast.replication.node import Node
from splitcast.schema.replication_status import MemberStatus, Role

SILENCE_TIMEOUT_S = 2.0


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
