"""The ways to one neighbor: its own addresses, and the relays of an outbound-only end.

A dial tries all routes at once, since only one replica listens and any route may be dead. Both ends
dial a relay, which pairs them. Of the routes that get through, the first carries the handshake.
"""

import base64
import os
import selectors
import socket
from contextlib import suppress
from functools import partial
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

from splitcast.protocol.relay_messages import RELAY_PURPOSE
from splitcast.region.manifest import SiteEntry
from splitcast.settings.site_configuration import format_address
from splitcast.transport.identity import TlsIdentity
from splitcast.transport.link import Link
from splitcast.transport.resolver import Resolver
from splitcast.transport.socket_link import SocketLink
from splitcast.transport.tunnel_link import (
    Preamble,
    TunnelLink,
    connect_through_proxy,
    request_pairing,
)

DEFAULT_PROXY_PORT = 80


class Proxy(NamedTuple):
    host: str
    port: int
    credentials: str  # in Base64; empty without a user name


class Route(NamedTuple):
    host: str
    port: int
    is_relay: bool = False


def list_routes(site: SiteEntry, neighbor: SiteEntry) -> tuple[Route, ...]:
    """Both ends list the same relays."""
    addresses = ((neighbor.host, neighbor.peer_port), *neighbor.replica_addresses)
    relays = {relay for end in (site, neighbor) if end.outbound_only for relay in end.relays}
    return (
        *(Route(*address) for address in addresses if not neighbor.outbound_only),
        *(Route(*relay, is_relay=True) for relay in sorted(relays)),
    )


def find_proxy(host: str, port: int) -> Proxy | None:
    """Return the proxy that `https_proxy` names, unless `no_proxy` exempts the address."""
    if not (url := os.environ.get("https_proxy") or os.environ.get("HTTPS_PROXY")):
        return None
    # A site without a proxy saves the memory of urllib.
    from splitcast.system.proxies import is_proxy_bypassed

    if is_proxy_bypassed(host, port):
        return None
    with suppress(ValueError):
        parts = urlsplit(url if "://" in url else f"http://{url}")
        if parts.scheme == "http" and parts.hostname:
            user = f"{unquote(parts.username or '')}:{unquote(parts.password or '')}"
            credentials = base64.b64encode(user.encode()).decode() if parts.username else ""
            return Proxy(parts.hostname, parts.port or DEFAULT_PROXY_PORT, credentials)
    raise OSError("https_proxy is not of the form http://[USER:PASSWORD@]HOST:PORT")


class Dialer:
    """Opens the links to one neighbor."""

    def __init__(
        self, site_id: str, neighbor_id: str, routes: tuple[Route, ...], uses_proxy: bool
    ) -> None:
        self._routes, self._uses_proxy = routes, uses_proxy
        self.has_relay = any(route.is_relay for route in routes)
        self._site_id, self._neighbor_id = site_id, neighbor_id
        self._resolvers: dict[tuple[str, int], Resolver] = {}
        self._chosen_route: Route | None = None  # of the last dial, until its connection is open

    def confirm_connection(self) -> None:
        self._chosen_route = None

    def open_links(
        self, selector: selectors.BaseSelector, identity: TlsIdentity, is_direct_only: bool = False
    ) -> list[Link]:
        """Raise OSError unless there is at least one link."""
        routes = [route for route in self._routes if not (is_direct_only and route.is_relay)]
        # A route that gets through first, and then drops the handshake, must not win every dial.
        routes = [route for route in routes if route != self._chosen_route] or routes
        self._chosen_route = None
        links: list[Link] = []
        errors = []
        for route in routes:
            try:
                links.append(self._open_link(route, selector, identity))
            except OSError as error:
                errors.append(error)
        if not links:
            raise errors[0] if errors else OSError("it is outbound-only, so it must dial this site")
        return links

    def _open_link(
        self, route: Route, selector: selectors.BaseSelector, identity: TlsIdentity
    ) -> SocketLink:
        proxy = find_proxy(route.host, route.port) if self._uses_proxy else None
        first_hop = (proxy.host, proxy.port) if proxy else (route.host, route.port)
        family, address = self._resolvers.setdefault(first_hop, Resolver(*first_hop)).get_address()
        arguments = socket.socket(family), selector, identity, self._neighbor_id
        if proxy or self.has_relay:
            is_tls_server = route.is_relay and self._site_id > self._neighbor_id
            run_preamble = partial(self._run_preamble, route, proxy, identity, is_tls_server)
            link: SocketLink = TunnelLink(*arguments, is_tls_server, run_preamble)
        else:
            link = SocketLink(*arguments)
        link.is_relayed = route.is_relay
        try:
            with suppress(BlockingIOError):
                link.socket.connect(address)
        except OSError:  # SO_ERROR does not report an immediate failure, such as no route
            link.close()
            raise
        return link

    def _run_preamble(
        self,
        route: Route,
        proxy: Proxy | None,
        identity: TlsIdentity,
        is_tls_server: bool,
        buffer: bytearray,
    ) -> Preamble:
        if proxy:
            address = format_address(route.host, route.port)
            yield from connect_through_proxy(buffer, address, proxy.credentials)
        if route.is_relay:
            sign_claim = partial(identity.sign_content, RELAY_PURPOSE)
            yield from request_pairing(buffer, self._site_id, self._neighbor_id, sign_claim)
        if self._chosen_route:  # with two handshakes, each end might keep the one the other closes
            raise ConnectionAbortedError("another route was faster")
        if not is_tls_server:  # the client chooses among the relays
            self._chosen_route = route
