"""The transport state of one graph edge."""

import math
import random
import socket
import threading
from dataclasses import dataclass
from operator import attrgetter
from typing import Any

from splitcast.engine.status import ConnectionState
from splitcast.region.manifest import SiteEntry
from splitcast.transport.connection import Connection

# A restarted neighbor listens for 2 s, and must be reached well within that time.
RECONNECT_DELAY_RANGE_S = (0.25, 0.75)

Address = tuple[socket.AddressFamily, Any]


@dataclass(eq=False)
class Edge:
    neighbor_id: str
    peer: SiteEntry
    is_dialer: bool  # the site with the lower id connects
    connection: Connection | None = None
    state: ConnectionState = "unreachable"
    error: str | None = "no connection yet"
    uses_fallback_context: bool = False
    has_timed_out: bool = False  # the last connection or attempt ended in silence
    bytes_sent: int = 0
    unmeasured_bytes: int = 0  # estimated size of the frames sent since the last measurement
    frame_interval: int = 1
    last_receive_time: float = 0.0
    last_send_time: float = 0.0
    stall_time: float = math.inf  # when other edges were found to work while the frame is in flight
    next_dial_time: float = 0.0
    _addresses: tuple[Address, ...] = ()
    _attempt_count: int = 0
    _resolver: threading.Thread | None = None

    def has_endpoint(self, peer: SiteEntry | None) -> bool:
        get_endpoint = attrgetter("host", "peer_port", "certificates")
        return peer is not None and get_endpoint(peer) == get_endpoint(self.peer)

    def record_failure(self, state: ConnectionState, error: Exception, monotonic: float) -> None:
        self.has_timed_out = isinstance(error, TimeoutError)
        if self.connection is None:
            self.state, self.error = state, str(error)
        self.next_dial_time = monotonic + random.uniform(*RECONNECT_DELAY_RANGE_S)

    def is_frame_due(self, monotonic: float, step_period_s: float) -> bool:
        elapsed_steps = round((monotonic - self.last_send_time) / step_period_s)
        return max(elapsed_steps, 1) >= self.frame_interval

    def get_address(self) -> Address | None:
        """Return the next known address. A host name is resolved again in the background (P8)."""
        if not self._resolve_address(socket.AI_NUMERICHOST) and not (
            self._resolver and self._resolver.is_alive()
        ):
            self._resolver = threading.Thread(target=self._resolve_address, args=(0,), daemon=True)
            self._resolver.start()
        self._attempt_count += 1
        addresses = self._addresses  # the resolver thread replaces the attribute
        return addresses[self._attempt_count % len(addresses)] if addresses else None

    def _resolve_address(self, flags: int) -> bool:
        try:
            results = socket.getaddrinfo(
                self.peer.host.encode(), self.peer.peer_port, type=socket.SOCK_STREAM, flags=flags
            )
        except OSError:
            return False
        self._addresses = tuple(sorted((family, address) for family, *_, address in results))
        return True
