"""What the state machine needs of one connection. A socket or the simulator provides it."""

from typing import Protocol

from msgspec import Struct

from splitcast.protocol.budget import SEGMENT_OVERHEAD
from splitcast.schema.instant import Instant
from splitcast.transport.states import SocketMode


class LinkStatistics(Struct, frozen=True, gc=False):
    wire_bytes: int = 0  # sent so far, with headers, acknowledgments and retransmissions
    unacknowledged_bytes: int = 0
    round_trip_s: float = 0.0
    retransmission_timeout_s: float = 0.0  # doubles with each retransmission
    send_idle_s: float = 0.0  # since data was last sent or retransmitted
    silence_s: float = 0.0  # since any segment arrived
    segment_overhead: int = SEGMENT_OVERHEAD  # the header bytes of each segment


class Link(Protocol):
    """No method blocks. Only those that carry out I/O or TLS may raise OSError."""

    def set_mode(self, mode: SocketMode) -> None: ...

    def raise_pending_error(self) -> None: ...

    def start_tls(self) -> None: ...

    def continue_handshake(self) -> str | None:
        """Return the neighbor's site_id once its certificate is verified."""

    def limit_retransmission(self, timeout_s: float) -> None:
        """Give up on unacknowledged data after `timeout_s`, even while the process is paused."""

    def receive_plaintext(self) -> bytes: ...

    def send_plaintext(self, plaintext: bytes) -> None: ...

    def read_statistics(self) -> LinkStatistics: ...

    def get_arrival(self) -> Instant:
        """Return a time by which the newest data of the last `read_statistics` had arrived."""

    def close(self) -> None:
        """Reset the connection, so that nothing is retransmitted unmetered afterward."""
