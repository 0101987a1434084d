"""What a transport needs of a site. `engine/exchange.py` implements it."""

from collections.abc import Collection, Iterable
from typing import Protocol

from msgspec import Struct

from splitcast.protocol.budget import TokenBucket
from splitcast.protocol.messages import Frame, Hello
from splitcast.schema.instant import Instant


class SendWindow(Struct, frozen=True):
    """What the transport can accept in this step."""

    neighbor_ids: Collection[str]
    byte_limit: float


class PeerProtocol(Protocol):
    """One process's end of all of its edges. It outlives changes of the settings and manifest."""

    site_id: str
    incarnation: int
    epoch: int
    step_period_s: float
    bucket: TokenBucket  # the transport charges it for every byte
    unsent_costs: dict[str, int]  # of the frames that wait, by neighbor, the most urgent first

    def list_neighbor_ids(self) -> Collection[str]: ...

    def is_recovered(self) -> bool: ...

    def get_frame_period(self, neighbor_id: str | None = None) -> float:
        """Return the seconds between an edge's frames; without an id, those that the site asks."""

    def get_send_delay(self) -> float:
        """Return the expected seconds from the planning of a step's frames to their first write."""

    def create_hello(self, neighbor_id: str, now: Instant) -> tuple[Hello, Frame]:
        """Return the two records that begin a new TLS session."""

    def is_newly_elected(self, neighbor_id: str, hello: Hello) -> bool: ...

    def accept_hello(self, neighbor_id: str, hello: Hello) -> None:
        """Raise ProtocolError if the connection must be refused."""

    def open_edge(self, neighbor_id: str) -> None:
        """Start to use a new connection, on which nothing has been sent or received."""

    def receive_frame(self, neighbor_id: str, frame: Frame, arrival: Instant) -> bool:
        """Return whether `frame` was accepted. `arrival` must not precede the true arrival."""

    def answer_neighbor(self, neighbor_id: str, now: Instant) -> dict[str, Frame]:
        """Return a frame for a neighbor that is recovering, so that it need not wait for a step."""

    def take_frames(self, neighbor_ids: Iterable[str], now: Instant) -> dict[str, Frame]:
        """Remove and return the frames of `neighbor_ids`, which are keys of `unsent_costs`."""

    def report_duplicates(self, neighbor_ids: Collection[str]) -> None:
        """Name the neighbors whose identity a second process has recently used."""

    def discard_neighbor(self, neighbor_id: str, now: Instant) -> None:
        """Stop using what `neighbor_id` has sent, in the current forecast too."""
