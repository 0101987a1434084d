import socket

import pytest

from splitcast.transport.resolver import Resolver
from tests.support.cluster import wait_until


def test_consecutive_attempts_use_each_address_of_a_host_name(monkeypatch):
    addresses = [(socket.AF_INET6, ("::1", 7100, 0, 0)), (socket.AF_INET, ("127.0.0.1", 7100))]
    known_addresses = []

    def resolve_host(host, port, type, flags):
        if flags & socket.AI_NUMERICHOST or not known_addresses:
            raise socket.gaierror
        return [(family, type, 0, "", address) for family, address in known_addresses]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)
    resolver = Resolver("localhost", 7100)
    with pytest.raises(OSError, match="'localhost' is not resolved"):
        resolver.get_address()
    known_addresses += addresses
    wait_until(resolver.get_address)
    for _ in range(20):
        assert {resolver.get_address(), resolver.get_address()} == set(addresses)
