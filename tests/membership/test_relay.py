"""Whom a relay pairs, and what ends a pair."""

import asyncio
from functools import partial

import pytest
import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from splitcast.protocol.relay_messages import GREETING, RELAY_PURPOSE
from splitcast.region.signatures import sign_content
from splitcast.region.signed_files import RelayMember
from splitcast.relay.splicing import Relay, RelayConnection
from splitcast.transport.tunnel_link import connect_through_proxy, request_pairing
from tests.support.cluster import reserve_ports

KEYS = {site_id: Ed25519PrivateKey.generate() for site_id in "abcx"}
MEMBERS = {
    site_id: RelayMember((KEYS[site_id].public_key().public_bytes_raw(),), tuple(neighbor_ids))
    for site_id, neighbor_ids in {"a": "b", "b": "ac", "c": "b"}.items()
}


def run_with_relay(scenario):
    async def run_scenario():
        relay, port = Relay(MEMBERS), reserve_ports(1)
        loop = asyncio.get_running_loop()
        server = await loop.create_server(partial(RelayConnection, relay), "127.0.0.1", port)
        try:
            await asyncio.wait_for(scenario(relay, port), 60)
        finally:
            server.close()

    uvloop.run(run_scenario())


async def dial_relay(port, site_id, neighbor_id, sign_claim=None):
    """Return the streams once the relay has paired them."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    sign_claim = sign_claim or partial(sign_content, KEYS[site_id], RELAY_PURPOSE)
    buffer = bytearray()
    for data in request_pairing(buffer, site_id, neighbor_id, sign_claim):
        if data:
            writer.write(data)
        else:
            buffer += await reader.readexactly(1)
    return reader, writer


def test_neighbors_are_spliced_until_one_is_removed():
    async def scenario(relay, port):
        a, b = await asyncio.gather(dial_relay(port, "a", "b"), dial_relay(port, "b", "a"))
        for (_, writer), (reader, _) in ((a, b), (b, a)):
            writer.write(bytes(range(256)))
            assert await reader.readexactly(256) == bytes(range(256))
        relay.set_members({key: member for key, member in MEMBERS.items() if key != "a"})
        assert [await reader.read() for reader, _ in (a, b)] == [b"", b""]

    run_with_relay(scenario)


@pytest.mark.parametrize(
    ("site_id", "neighbor_id", "signer"), [("x", "b", "x"), ("a", "b", "c"), ("a", "c", "a")]
)
def test_stranger_impostor_and_other_edge_are_refused(site_id, neighbor_id, signer):
    async def scenario(_, port):
        sign_claim = partial(sign_content, KEYS[signer], RELAY_PURPOSE)
        with pytest.raises(ConnectionRefusedError, match="list of members"):
            await dial_relay(port, site_id, neighbor_id, sign_claim)

    run_with_relay(scenario)


def test_recorded_request_is_refused():
    signatures = []

    def repeat_signature(claim):
        signatures.append(sign_content(KEYS["a"], RELAY_PURPOSE, claim))
        return signatures[0]

    async def scenario(_, port):
        await asyncio.gather(
            dial_relay(port, "a", "b", repeat_signature), dial_relay(port, "b", "a")
        )
        with pytest.raises(ConnectionRefusedError):
            await dial_relay(port, "a", "b", repeat_signature)

    run_with_relay(scenario)


@pytest.mark.parametrize("data", [b"GET / HTTP/1.1\r\n\r\n", b"\x00\x02\xc1\xc1", b"\x00\x00x"])
def test_invalid_request_closes_the_connection(data):
    async def scenario(_, port):
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(data)
        answer = await reader.read()
        assert answer.startswith(GREETING)
        assert answer.endswith(b"R")

    run_with_relay(scenario)


def test_neighbor_that_reads_nothing_ends_the_pair_instead_of_filling_memory():
    async def scenario(_, port):
        (_, writer), (_, stalled) = await asyncio.gather(
            dial_relay(port, "a", "b"), dial_relay(port, "b", "a")
        )
        stalled.transport.pause_reading()
        with pytest.raises((ConnectionError, RuntimeError)):
            for _ in range(10_000):
                writer.write(bytes(10_000))
                await writer.drain()
                await asyncio.sleep(0)

    run_with_relay(scenario)


def test_proxy_refusal_names_the_status_and_success_keeps_the_following_bytes():
    refused = bytearray(b"HTTP/1.1 403 Forbidden\r\n\r\n")
    with pytest.raises(ConnectionRefusedError, match="403 Forbidden"):
        list(connect_through_proxy(refused, "example.org:443", ""))
    accepted = bytearray(b"HTTP/1.0 200 Connection established\r\nVia: proxy\r\n\r\nnext")
    list(connect_through_proxy(accepted, "example.org:443", ""))
    assert accepted == b"next"
