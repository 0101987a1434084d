"""The states of a peer connection and their transitions.

    CONNECTING  outbound, waiting for TCP       ACCEPTED  inbound, waiting for the first byte
    QUEUED      waiting for the byte budget, and after an outage for a random delay
    TLS         verifying the pinned certificates
    HELLO       waiting for the neighbor's `Hello`, which follows TLS in both directions
    OPEN        carrying frames, at most one of them unacknowledged
    FILTERED    open but overdue; the kernel drops its frames instead of acknowledging them (P7)

Every state has a deadline. An error or the deadline closes the connection, with a reset.
"""

from enum import Enum, IntEnum, auto


class State(IntEnum):
    """In order of progress."""

    CONNECTING = auto()
    ACCEPTED = auto()
    QUEUED = auto()
    TLS = auto()
    HELLO = auto()
    OPEN = auto()
    FILTERED = auto()
    CLOSED = auto()


class Event(Enum):
    READY = auto()  # the socket is connected, or has its first byte
    ADMITTED = auto()
    AUTHENTICATED = auto()
    HELLO_ACCEPTED = auto()
    OVERDUE = auto()  # and the budget cannot cover the acknowledgments of its delayed frames
    COVERED = auto()  # a segment has arrived, or the budget covers them again
    FAILED = auto()


class SocketMode(Enum):
    """What the driver does with the socket."""

    WAIT_WRITABLE = auto()
    WAIT_READABLE = auto()
    UNWATCHED = auto()  # an open connection is read once per step, which saves a wake-up per frame
    DROP_DATA = auto()


TRANSITIONS: dict[tuple[State, Event], State] = {
    (State.CONNECTING, Event.READY): State.QUEUED,
    (State.ACCEPTED, Event.READY): State.QUEUED,
    (State.QUEUED, Event.ADMITTED): State.TLS,
    (State.TLS, Event.AUTHENTICATED): State.HELLO,
    (State.HELLO, Event.HELLO_ACCEPTED): State.OPEN,
    (State.OPEN, Event.OVERDUE): State.FILTERED,
    (State.FILTERED, Event.COVERED): State.OPEN,
    **{(state, Event.FAILED): State.CLOSED for state in State if state is not State.CLOSED},
}

SOCKET_MODES = {
    State.CONNECTING: SocketMode.WAIT_WRITABLE,
    State.ACCEPTED: SocketMode.WAIT_READABLE,
    State.QUEUED: SocketMode.UNWATCHED,
    State.TLS: SocketMode.WAIT_READABLE,
    State.HELLO: SocketMode.WAIT_READABLE,
    State.OPEN: SocketMode.UNWATCHED,
    State.FILTERED: SocketMode.DROP_DATA,
    State.CLOSED: SocketMode.UNWATCHED,
}
