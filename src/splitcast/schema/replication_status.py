"""The roles and the lag of a site's replicas, as the status reports them."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

Fault = Literal[
    "awaits_snapshot",
    "disk_failed",
    "loading_detectors",
    "loading_history",
    "no_neighbors",
    "slow_disk",
    "slow_link",
    "store_corrupt",
    "worker_stalled",
    "wrong_clock",
]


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
