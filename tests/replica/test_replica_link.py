import asyncio
import socket
import ssl
import threading
from contextlib import closing, suppress
from functools import partial

import pytest
import uvloop

from splitcast.region.certificates import generate_peer_identity
from splitcast.replica import keys, link
from splitcast.settings.replica_settings import REPLICATION_IDENTITY_FILE, ReplicaSettings

TCP_REPAIR = 19
GREETING = link.Greeting("control", ReplicaSettings(name="r1", host="", port=1), "r2")


@pytest.fixture
def lookups(monkeypatch):
    """Lookups of `dead` hang. The first address of `alive` is 127.0.0.1."""
    names, is_finished, get_addresses = [], threading.Event(), socket.getaddrinfo

    def resolve_host(host, port, type, flags):
        if not flags:
            names.append(host)
            if host == b"alive":
                return [get_addresses(f"127.0.0.{n}", port, type=type)[0] for n in (1, 2)]
            is_finished.wait()
        raise socket.gaierror

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)
    yield names
    is_finished.set()


def test_silent_name_and_silent_address_delay_no_connection(tmp_path, lookups):
    (tmp_path / REPLICATION_IDENTITY_FILE).write_bytes(generate_peer_identity().encode_pem())
    keys.create_replica_key(tmp_path, GREETING.recipient)
    open_link = partial(
        link.open_link, greeting=GREETING, find_refusal=keys.Registry().find_refusal
    )
    client = keys.create_tls_context(tmp_path, ssl.PROTOCOL_TLS_CLIENT)
    server = keys.create_tls_context(tmp_path, ssl.PROTOCOL_TLS_SERVER)

    async def connect_replicas(port):
        loop, accepted = asyncio.get_running_loop(), asyncio.Queue()
        for _ in range(5):
            with suppress(TimeoutError):
                await asyncio.wait_for(open_link(client, ["dead"], port), 0.05)
        listener = await loop.create_server(
            lambda: link.ReplicaLink(accepted.put_nowait), "127.0.0.2", port, ssl=server
        )
        outbound = await open_link(client, ["alive"], port)
        inbound = await accepted.get()
        assert await inbound.read_record(link.Greeting) == GREETING
        for each in (inbound, outbound):
            each.abort()
        listener.close()

    with socket.create_server(("127.0.0.1", 0)) as silent_listener:
        uvloop.run(connect_replicas(silent_listener.getsockname()[1]))
    assert lookups.count(b"dead") == 1


def test_idle_link_notices_that_its_peer_has_dropped_the_connection():
    async def drop_connection(listener):
        loop = asyncio.get_running_loop()
        _, outbound = await loop.create_connection(link.ReplicaLink, *listener.getsockname())
        with closing(outbound):
            with listener.accept()[0] as accepted:
                accepted.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)  # closing then sends nothing
            with pytest.raises(ConnectionResetError):
                await asyncio.wait_for(outbound.read_frame(), 20)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        try:
            uvloop.run(drop_connection(listener))
        except PermissionError:
            pytest.skip("TCP_REPAIR needs CAP_NET_ADMIN")
