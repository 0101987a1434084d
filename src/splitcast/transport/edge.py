"""The transport state of one graph edge and of its connections."""

import math
from dataclasses import dataclass, field

from splitcast.protocol.codec import FrameDecoder, FrameEncoder
from splitcast.protocol.messages import Hello, ProtocolError
from splitcast.schema.instant import Instant
from splitcast.schema.status import ConnectionState
from splitcast.transport.link import Link, LinkStatistics
from splitcast.transport.states import SOCKET_MODES, TRANSITIONS, Event, State


class DuplicateIdentityError(ProtocolError):
    """Two running processes use the key of one site."""


@dataclass(eq=False)
class Connection:
    """One TCP connection, from its dial or accept to its reset, with the bytes charged for it."""

    link: Link
    edge: "Edge | None"  # of an inbound connection: unknown until its certificate is verified
    state: State
    creation_time: float
    is_inbound: bool
    deadline: float = math.inf  # of an attempt
    admission_time: float = 0.0  # the earliest time at which it leaves the queue
    statistics: LinkStatistics = field(default_factory=LinkStatistics)
    arrival: Instant = field(default_factory=lambda: Instant(0.0, 0.0))  # of its newest frame
    progress_time: float = 0.0  # when it opened, or was last read with a frame that was accepted
    has_new_frame: bool = False  # which `statistics` does not include
    measured_bytes: int = 0
    charged_bytes: int = 0  # to the site's budget: `measured_bytes`, and estimates of new frames
    prepaid_bytes: int = 0  # to the handshakes' share of the budget
    buffer: bytes = b""  # received plaintext, until it holds the neighbor's Hello
    encoder: FrameEncoder = field(init=False)  # from this site's Hello on
    decoder: FrameDecoder = field(init=False)  # from the neighbor's Hello on

    def apply_event(self, event: Event) -> None:
        self.state = TRANSITIONS[self.state, event]
        self.link.set_mode(SOCKET_MODES[self.state])


@dataclass(eq=False)
class Edge:
    """One neighbor's open connection, when to dial it, and which of its processes is accepted."""

    neighbor_id: str
    dial_time: float
    connection: Connection | None = None  # the open one
    open_time: float = -math.inf
    state: ConnectionState = "unreachable"
    error: str | None = "no connection yet"
    has_timed_out: bool = False  # its last connection or attempt ended in silence
    bytes_sent: int = 0
    send_time: float = 0.0
    incarnation: int = 0  # of the neighbor's newest accepted process
    duplicate_incarnation: int = 0  # a second process with the neighbor's identity
    duplicate_time: float = -math.inf  # when it was last seen
    _deferred_incarnation: int = 0  # which arrived while the accepted process was sending
    _deferral_time: float = math.inf
    _replaced_incarnation: int = 0
    _replacement_time: float = math.inf

    def get_refused_incarnation(self) -> int:
        return self.duplicate_incarnation if self.connection else 0

    def defer_incarnation(self, incarnation: int, frame_period_s: float, monotonic: float) -> None:
        """Refuse a new process while the accepted one exists. If that sends on, both are running.

        A frame is sent only once the one before is acknowledged, so a recent `send_time` shows that
        the neighbor's kernel still has the socket, even if its process is paused.
        """
        if not self.connection or incarnation in (self.incarnation, self._replaced_incarnation):
            return
        arrival, max_gap_s = self.connection.arrival.monotonic, 1.5 * frame_period_s
        silence_s = monotonic - max(arrival, self.send_time)
        if silence_s > max_gap_s or incarnation == self.duplicate_incarnation:
            return
        if incarnation != self._deferred_incarnation:
            self._deferred_incarnation, self._deferral_time = incarnation, monotonic
        if arrival <= self._deferral_time + max_gap_s:
            raise ConnectionAbortedError("another process of the neighbor is still connected")
        self.duplicate_incarnation = incarnation

    def accept_incarnation(self, hello: Hello, creation_time: float, monotonic: float) -> None:
        """A new process replaces the previous one. If that one connects again, both are running.

        Then the earlier one is kept for as long as it stays connected.
        """
        if hello.incarnation == self.get_refused_incarnation() != 0:
            self.duplicate_time = monotonic
            raise DuplicateIdentityError("a second process uses the neighbor's identity")
        if hello.incarnation == self.incarnation:
            return
        self.duplicate_incarnation = 0
        if hello.incarnation == self._replaced_incarnation and (
            creation_time > self._replacement_time and self.connection
        ):
            self.duplicate_incarnation, self.duplicate_time = self.incarnation, monotonic
        self._replaced_incarnation, self._replacement_time = self.incarnation, monotonic
        self.incarnation = hello.incarnation
