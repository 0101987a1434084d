import socket

from splitcast.region.manifest import SiteEntry
from splitcast.transport.edge import Edge
from tests.support.cluster import wait_until


def test_consecutive_attempts_use_each_address_of_a_host_name(monkeypatch):
    addresses = [(socket.AF_INET6, ("::1", 7100, 0, 0)), (socket.AF_INET, ("127.0.0.1", 7100))]

    def resolve_host(host, port, type, flags):
        if flags & socket.AI_NUMERICHOST:
            raise socket.gaierror
        return [(family, type, 0, "", address) for family, address in addresses]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)
    edge = Edge("b", SiteEntry(detectors=(), neighbors=(), host="localhost", peer_port=7100), True)
    wait_until(edge.get_address)
    for _ in range(20):
        assert {edge.get_address(), edge.get_address()} == set(addresses)
