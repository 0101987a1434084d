"""Drives the peer state machine with sockets and the system's clocks, on the trainer thread."""

import errno
import logging
import math
import random
import selectors
import socket
import ssl
import time
from typing import cast

from splitcast.protocol.peer_protocol import PeerProtocol, SendWindow
from splitcast.region.manifest import SiteEntry
from splitcast.settings.site_configuration import SiteConfiguration, SiteSettings
from splitcast.system.clocks import read_instant, read_monotonic
from splitcast.transport.edge import Edge
from splitcast.transport.identity import TlsIdentity
from splitcast.transport.link import Link
from splitcast.transport.machine import SILENCE_TIMEOUT_S, PeerMachine
from splitcast.transport.routes import Dialer, list_routes
from splitcast.transport.socket_link import SocketLink, check_tcp_info, configure_socket

ACCEPT_RETRY_DELAY_S = 0.05
RENEWAL_PERIOD_S = 1.0
DIRECT_DIAL_PERIOD_S = 60.0  # while a relay carries the edge
SILENT_FRAME_COUNT = 5
RESOURCE_ERROR_CODES = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)

logger = logging.getLogger(__name__)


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
    """Owns the listener, the selector and the TLS identity, and dials for a `PeerMachine`."""

    def __init__(
        self, protocol: PeerProtocol, listener: socket.socket, configuration: SiteConfiguration
    ) -> None:
        self.identity = TlsIdentity(configuration.identity_path, configuration.peers)
        self.machine = PeerMachine(protocol, self._dial_neighbor, random.Random(), read_instant())
        self.machine.on_change = self._handle_change
        self._listener = listener
        self._peers: dict[str, SiteEntry] = {}
        self._dialers: dict[str, Dialer] = {}
        self._renewal_time = self._direct_dial_time = math.inf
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
        self._update_peers(configuration)  # a revocation applies even if the next line fails
        if not self.identity.is_current(configuration.identity_path):  # loading is slow at a hub
            self.identity = TlsIdentity(configuration.identity_path, configuration.peers)

    def poll_connections(self, deadline: float) -> None:
        """Return after one event, or at monotonic `deadline` at the latest."""
        if read_monotonic() >= self._renewal_time:
            self._renew_connections()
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
        self.machine.close_connections((), read_instant())
        self.machine.set_neighbors((), read_instant())
        self._selector.close()
        self._listener.close()

    def _update_peers(self, configuration: SiteConfiguration) -> None:
        """A connection ends only with the approval of the certificate that it has presented."""
        site_id, now = configuration.site_id, read_instant()
        site = configuration.manifest.sites[site_id]
        self._is_outbound_only = site.outbound_only
        previous_peers, neighbor_ids = self._peers, self.machine.protocol.list_neighbor_ids()
        self._peers = peers = {
            key: peer for key, peer in configuration.peers.items() if key in neighbor_ids
        }
        self.identity.pin_certificates(configuration.peers)
        revoked_ids = [
            key
            for key, link in self._list_open_links()
            if self.identity.neighbor_ids.get(link.neighbor_certificate) != key
        ]
        if peers != previous_peers:  # an attempt may have a former address or certificate
            self.machine.close_connections(revoked_ids, now)
        dialers = {
            key: Dialer(site_id, key, list_routes(site, peer), uses_proxy=site.outbound_only)
            for key, peer in peers.items()
        }
        self._dialers = dialers
        self.machine.first_dial_ids = {
            key for key, dialer in dialers.items() if site.outbound_only or dialer.has_relay
        }
        self.machine.set_neighbors(peers, now)
        self._renewal_time, self._direct_dial_time = now.monotonic, now.monotonic

    def _list_open_links(self) -> list[tuple[str, SocketLink]]:
        return [
            (key, cast(SocketLink, edge.connection.link))
            for key, edge in self.edges.items()
            if edge.connection
        ]

    def _handle_change(self, edge: Edge) -> None:
        _log_change(edge)
        if edge.connection:
            self._dialers[edge.neighbor_id].confirm_connection()
            self._renewal_time = min(self._renewal_time, read_monotonic() + RENEWAL_PERIOD_S)

    def _renew_connections(self) -> None:
        """Replace those with a key that is about to be withdrawn, or a needless or silent relay."""
        now, self._renewal_time = read_instant(), math.inf
        if is_direct_dial_due := now.monotonic >= self._direct_dial_time:
            self._direct_dial_time = now.monotonic + DIRECT_DIAL_PERIOD_S
        for key, link in self._list_open_links():
            has_outdated_key = self._has_outdated_key(key, link)
            if has_outdated_key or (
                link.is_relayed and (is_direct_dial_due or self._is_silent(key))
            ):
                self.machine.renew_edge(key, now)
            if has_outdated_key or link.is_relayed:
                self._renewal_time = now.monotonic + RENEWAL_PERIOD_S

    def _has_outdated_key(self, neighbor_id: str, link: SocketLink) -> bool:
        """A relay pairs a neighbor that has switched its key only while this end waits there."""
        if link.own_identity != self.identity.file_content:
            return True
        newest = self._peers[neighbor_id].certificates[-1].strip()
        return link.is_relayed and link.neighbor_certificate != ssl.PEM_cert_to_DER_cert(newest)

    def _is_silent(self, neighbor_id: str) -> bool:
        """An edge with rare frames has a longer timeout, but another relay can take over sooner."""
        connection = self.edges[neighbor_id].connection
        assert connection
        frame_period_s = self.machine.protocol.get_frame_period(neighbor_id)
        silence_s = read_monotonic() - connection.progress_time
        return silence_s > max(SILENCE_TIMEOUT_S, SILENT_FRAME_COUNT * frame_period_s)

    def _dial_neighbor(self, neighbor_id: str) -> list[Link]:
        is_direct_only = False
        if connection := self.edges[neighbor_id].connection:
            link = cast(SocketLink, connection.link)
            needs_route = self._has_outdated_key(neighbor_id, link) or self._is_silent(neighbor_id)
            is_direct_only = not (link.is_relayed and needs_route)
        return self._dialers[neighbor_id].open_links(self._selector, self.identity, is_direct_only)

    def _accept_connection(self, deadline: float) -> None:
        try:
            tcp_socket, _ = self._listener.accept()
        except OSError as error:
            if error.errno in RESOURCE_ERROR_CODES:  # the listener stays readable
                time.sleep(min(max(deadline - read_monotonic(), 0), ACCEPT_RETRY_DELAY_S))
            return
        if self._is_outbound_only:
            tcp_socket.close()
            return
        link = SocketLink(tcp_socket, self._selector, self.identity)
        self.machine.accept_link(link, read_instant())
