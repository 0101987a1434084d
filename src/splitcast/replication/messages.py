"""The log's entries and the messages between replicas.

A time in a message is a reading of one replica's monotonic clock. Other replicas only return it.
"""

from enum import IntEnum

from msgspec import Struct

from splitcast.replication.configuration import ConfigurationChange, ConfigurationDelta, Position
from splitcast.schema.replication_status import Fault

ENTRY_OVERHEAD_BYTES = 200
MAX_SMALL_DELTA_BYTES = 4096  # a larger one would delay the heartbeats behind it

STORAGE_FAULTS: tuple[Fault, ...] = ("awaits_snapshot", "disk_failed", "store_corrupt")


class Member(Struct, frozen=True, kw_only=True):
    host: str
    port: int
    is_voter: bool = True  # False for a serving replica
    has_vote: bool = False  # a new voter gets its vote once it has caught up


class Group(Struct, frozen=True):
    """The site's replicas by name. A group is in effect as soon as it is in a replica's log."""

    members: dict[str, Member] = {}
    is_founding: bool = False  # a voter has yet to be admitted, so the log holds no data
    removed_names: tuple[str, ...] = ()  # never used again
    # Where each voter last began to catch up. A former machine has a witness, but an earlier one.
    admissions: dict[str, Position] = {}

    def list_voters(self) -> list[str]:
        return [name for name, member in self.members.items() if member.has_vote]

    def list_complete_voters(self) -> list[str]:
        """Return those that are in every majority, and so have every committed entry."""
        return voters if len(voters := self.list_voters()) <= 2 else []


# In parts, so that an unchanged one is not sent or written again. Release 0.6.0 logged one string.
EncodedForecast = tuple[bytes, ...] | bytes


class Step(Struct, frozen=True, array_like=True):
    number: int
    forecast: EncodedForecast
    checkpoint: tuple[bytes, ...]  # in parts, so that an unchanged one is not sent or written again


class Entry(Struct, frozen=True, array_like=True):
    epoch: int
    command: bytes = b""  # for the site's stores
    group: Group | None = None
    step: Step | None = None  # removed once a later step is committed
    change: ConfigurationChange | None = None
    is_awaited: bool = False  # a client waits for it, so it is announced and applied at once

    def count_retained_bytes(self) -> int:
        return ENTRY_OVERHEAD_BYTES + len(self.command)

    def count_bytes(self) -> int:
        parts = self.step.checkpoint if self.step else ()
        return self.count_retained_bytes() + sum(map(len, parts))


class Standing(IntEnum):
    """How far a replica's disk can be trusted to hold what the replica has acknowledged."""

    EMPTY = 0
    SUSPECT = 1  # it may be an old copy
    ADMITTED = 2  # it may be an old image, which passes every check of the disk itself
    VERIFIED = 3  # it has caught up, and its witness shows that it has lost no write since


# A forecast that replaces another within a step: its epoch, its publication version, and the last
# step in its leader's log. A majority learns of it before any replica serves it.
Renewal = tuple[int, int, int]


class _Message(Struct, frozen=True, array_like=True):
    epoch: int


class VoteRequest(_Message, frozen=True, tag="VoteRequest"):
    is_prevote: bool  # changes no state, so that an isolated replica cannot raise the epoch
    sent_at: float
    last_entry: Position
    is_successor: bool = False  # the leader of the preceding epoch has handed over to the sender


class Vote(_Message, frozen=True, tag="Vote"):
    request: VoteRequest
    is_granted: bool
    standing: Standing
    admission: Position  # see `Group`
    durable_entry: Position
    is_durable: bool  # False from a failed disk; the vote then only shows that its log is no newer
    admissions: dict[str, Position] = {}  # see `Log`
    renewal: Renewal | None = None  # the newest one; None if no leader is known since its start


class Append(_Message, frozen=True, tag="Append"):
    """Entries, or a heartbeat. Either asks the follower for a promise."""

    sent_at: float
    incarnation: int  # of the follower, as far as the leader knows; else 0
    base_entry: Position  # of the last entry that the leader has dropped
    first_index: int
    entries: list[Entry]
    last_index: int
    commit_index: int
    needs_snapshot: bool
    lease_generation: int  # read leases of earlier generations are revoked
    read_index: int  # no later entry is a committed command of a client
    is_probe: bool  # it takes the route of the entries, and so arrives after any that is not lost
    proposal_number: int  # of the follower's last proposal that is in the log
    proposal_sent_at: float  # of its newest `Proposal` that has arrived
    legacy_index: int | None = None  # of the leader's stores, if they are valid; see `StoreMark`
    admissions: dict[str, Position] = {}  # see `Log`
    step_age_s: float = 0.0  # of the newest step in the leader's log
    fault: Fault | None = None  # the leader's
    majority_wall_time: float | None = None  # at `sent_at`, if a majority of the voters agrees
    applied_range: tuple[int, int] = (0, 0)  # see `Log.get_applied_range`
    engine_start_index: int = 0  # see `Log`
    base_step: Position | None = None  # in both logs; the connection codes the steps from this one
    renewal: Renewal = (0, 0, 0)  # the leader's newest


class Acknowledgment(_Message, frozen=True, tag="Acknowledgment"):
    """The answer to `Append`, and a request for a read lease and an access lease."""

    incarnation: int
    sent_at: float
    append_sent_at: float  # the promise lasts for Timing.lease_s from no earlier than this
    matched_entry: Position  # up to which the log equals the leader's
    durable_index: int
    probe_sent_at: float  # of the newest probe that has arrived
    admission: Position  # see `Group`
    is_verified: bool  # it may serve
    is_admitted: bool  # it has caught up with this leader too
    lease_generation: int
    publication_version: int
    configuration_version: Position
    accepts_entries: bool
    fault: Fault | None
    wall_time: float
    applied_range: tuple[int, int] = (0, 0)  # see `Log.get_applied_range`


class AccessGrant(_Message, frozen=True, tag="AccessGrant"):
    """Permission to accept the tokens of one configuration, for `duration_s` from the request."""

    incarnation: int
    requested_at: float
    duration_s: float
    version: Position
    is_settled: bool
    delta: ConfigurationDelta | None  # None if the follower has this version, or gets its entry

    def is_large(self) -> bool:
        return self.delta is not None and self.delta.count_bytes() > MAX_SMALL_DELTA_BYTES


class LeaseGrant(_Message, frozen=True, tag="LeaseGrant"):
    """Permission to serve one forecast. Both durations count from `requested_at`."""

    incarnation: int
    requested_at: float
    duration_s: float
    input_validity_s: float
    lease_generation: int
    publication_version: int
    step: int
    forecast: EncodedForecast | None  # None if the follower has this version


class MemberChange(Struct, frozen=True, array_like=True, tag="MemberChange"):
    name: str
    member: Member | None  # None removes it


class Proposal(_Message, frozen=True, tag="Proposal"):
    """A request for an entry or, without content, a probe that shows the loss of earlier ones.

    The leader appends the numbered proposals of one process in their order, each at most once.
    """

    incarnation: int
    sent_at: float
    number: int = 0  # of a command or a change
    previous_number: int = 0  # of the last earlier one for which a client still waits
    command: bytes = b""
    change: ConfigurationChange | None = None
    member_change: MemberChange | None = None
    first_number: int = 0  # of the first earlier one for which a client still waits


class Handover(_Message, frozen=True, tag="Handover"):
    """The leader has resigned. The recipient has its whole log, and may campaign at once."""

    incarnation: int
    fault: Fault | None  # None if the leader is to be removed
    lease_duration_s: float  # for which the leader's leases may last
    step: int  # that they name
    forecast: EncodedForecast | None  # None if no step is served


class Removal(_Message, frozen=True, tag="Removal"):
    """The recipient's removal from the group is committed."""


Message = (
    VoteRequest
    | Vote
    | Append
    | Acknowledgment
    | AccessGrant
    | LeaseGrant
    | Proposal
    | Handover
    | Removal
)
Outbox = list[tuple[str, Message]]  # (recipient, message)


def is_bulk_message(message: Message) -> bool:
    """Return whether it takes the connection of the entries, so that it delays no lease."""
    if isinstance(message, Append):
        return bool(message.entries) or message.is_probe
    return isinstance(message, Proposal) or (
        isinstance(message, AccessGrant) and message.is_large()
    )
