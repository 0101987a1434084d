"""Drives the peer state machine with sockets and the system's clocks, on the trainer thread."""

import errno
import logging
import random
import selectors
import socket
import time
from contextlib import suppress
from operator import attrgetter

from splitcast.engine.engine import Engine
from splitcast.protocol.outbox import SendWindow
from splitcast.region.manifest import SiteEntry
from splitcast.settings.site_configuration import SiteConfiguration, SiteSettings
from splitcast.system.clocks import read_instant, read_monotonic
from splitcast.transport.edge import Edge
from splitcast.transport.identity import TlsIdentity
from splitcast.transport.link import Link
from splitcast.transport.machine import PeerMachine
from splitcast.transport.resolver import Resolver
from splitcast.transport.socket_link import SocketLink, check_tcp_info, configure_socket

ACCEPT_RETRY_DELAY_S = 0.05
RESOURCE_ERROR_CODES = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)

logger = logging.getLogger(__name__)
_get_endpoint = attrgetter("host", "peer_port", "certificates")


def open_listener(settings: SiteSettings) -> socket.socket:
    family = socket.AF_INET6 if ":" in settings.peer_host else socket.AF_INET
    listener = socket.create_server((settings.peer_host, settings.peer_port), family=family)
    configure_socket(listener)  # the window is negotiated before accept returns
    check_tcp_info(listener)
    return listener


def _log_change(edge: Edge) -> None:
    if edge.connection:
        logger.info("neighbor connected", extra={"neighbor_id": edge.neighbor_id})
    else:
        extra = {"neighbor_id": edge.neighbor_id, "cause": edge.error}
        logger.warning("neighbor disconnected", extra=extra)


class PeerNetwork:
    def __init__(
        self, engine: Engine, listener: socket.socket, configuration: SiteConfiguration
    ) -> None:
        self.identity = TlsIdentity(configuration.identity_path, configuration.peers)
        self.machine = PeerMachine(engine, self._dial_neighbor, random.Random(), read_instant())
        self.machine.on_change = _log_change
        self._engine = engine
        self._listener = listener
        self._peers: dict[str, SiteEntry] = {}
        self._resolvers: dict[str, list[Resolver]] = {}
        self._selector = selectors.DefaultSelector()
        self._selector.register(listener, selectors.EVENT_READ)
        self._update_peers(configuration)

    @property
    def edges(self) -> dict[str, Edge]:
        return self.machine.edges

    @property
    def bytes_sent(self) -> int:
        return self.machine.bytes_sent

    def reconfigure(self, configuration: SiteConfiguration) -> None:
        """Apply changed peers and certificates. Unchanged edges keep their connections."""
        self._update_peers(configuration)
        # A revocation must apply even if the new TLS contexts cannot be created.
        self.identity.pin_certificates(configuration.peers)
        self.identity = TlsIdentity(configuration.identity_path, configuration.peers)

    def replace_engine(self, engine: Engine, configuration: SiteConfiguration) -> None:
        self._engine = engine
        self.machine.set_engine(engine, read_instant())
        self._update_peers(configuration)

    def poll_connections(self, deadline: float) -> None:
        """Return after one event, or at monotonic `deadline` at the latest."""
        deadline = min(deadline, self.machine.handle_timers(read_instant()))
        for key, _ in self._selector.select(deadline - read_monotonic()):
            if key.data is None:
                self._accept_connection(deadline)
            else:
                self.machine.handle_ready(key.data, read_instant())

    def receive_frames(self) -> SendWindow:
        return self.machine.receive_frames(read_instant())

    def send_frames(self) -> None:
        self.machine.send_frames(read_instant())

    def close(self) -> None:
        """Reset all connections and stop listening."""
        self.machine.set_neighbors((), read_instant())
        self._selector.close()
        self._listener.close()

    def _update_peers(self, configuration: SiteConfiguration) -> None:
        previous, now = self._peers, read_instant()
        peers = {
            key: peer for key, peer in configuration.peers.items() if key in self._engine.neighbors
        }
        changed_ids = [
            key
            for key in previous.keys() & peers.keys()
            if _get_endpoint(previous[key]) != _get_endpoint(peers[key])
        ]
        self.machine.close_connections(changed_ids, now)
        self.machine.set_neighbors(peers, now)
        self._peers = peers
        self._resolvers = {
            key: [
                Resolver(*item) for item in ((peer.host, peer.peer_port), *peer.replica_addresses)
            ]
            for key, peer in peers.items()
        }

    def _dial_neighbor(self, neighbor_id: str) -> list[Link]:
        """Dial all replicas at once, since only one listens and another may be unreachable."""
        links: list[Link] = []
        errors = []
        for resolver in self._resolvers[neighbor_id]:
            try:
                links.append(self._dial_address(neighbor_id, resolver))
            except OSError as error:
                errors.append(error)
        if not links:
            raise errors[0]
        return links

    def _dial_address(self, neighbor_id: str, resolver: Resolver) -> SocketLink:
        family, address = resolver.get_address()
        link = SocketLink(socket.socket(family), self._selector, self.identity, neighbor_id)
        try:
            with suppress(BlockingIOError):
                link.socket.connect(address)
        except OSError:  # SO_ERROR does not report an immediate failure, such as no route
            link.close()
            raise
        return link

    def _accept_connection(self, deadline: float) -> None:
        try:
            tcp_socket, _ = self._listener.accept()
        except OSError as error:
            if error.errno in RESOURCE_ERROR_CODES:  # the listener stays readable
                time.sleep(min(max(deadline - read_monotonic(), 0), ACCEPT_RETRY_DELAY_S))
            return
        link = SocketLink(tcp_socket, self._selector, self.identity)
        self.machine.accept_link(link, read_instant())
