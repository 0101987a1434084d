import asyncio
import socket
import ssl
import threading
from contextlib import closing, suppress
from functools import partial
from unittest.mock import Mock

import numpy as np
import pytest
import uvloop

from splitcast.region.certificates import generate_peer_identity
from splitcast.replica import control, keys, link
from splitcast.replica.link import ReplicaLink
from splitcast.replica.links import ReplicaLinks
from splitcast.replication.configuration import ConfigurationChange
from splitcast.replication.log import Log, VoteRecord, build_first_base
from splitcast.replication.messages import Append, Entry, Group, LeaseGrant, Removal, Step
from splitcast.schema.array_updates import add_change, freeze_array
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


@pytest.mark.parametrize("has_base", [True, False])
def test_first_step_of_a_trainer_refers_to_the_followers_last_one(has_base):
    weights = freeze_array(np.zeros(100_000, np.float32))
    updated = add_change(weights, np.ones(400, np.float32), stride=250)
    steps = [Step(x, (b"forecast",), (b"header", y.base)) for x, y in enumerate([weights, updated])]
    log = Log(VoteRecord(2), build_first_base(Group()), [Entry(1, step=steps[0])], 2, None)
    sender, receiver, received = ReplicaLink(), ReplicaLink(), []
    sender.connection_made(
        Mock(is_closing=bool, get_write_buffer_size=int, get_extra_info={"socket": Mock()}.get)
    )
    receiver._transport, receiver._receive_message = Mock(), received.append
    sender.get_step = log.get_step
    if has_base:
        receiver.get_step = log.get_step
    links = ReplicaLinks.__new__(ReplicaLinks)
    links._log, links._members, links._base_steps, links.bytes_sent = log, {}, {}, 0
    links._find_route = lambda *_: sender
    entries = [Entry(2, step=steps[1])]
    message = Append(2, 0.0, 1, (1, 1), 3, entries, 3, 2, False, 0, 0, False, 0, 0.0)
    links.send_messages([("r2", message)], {})
    assert links.bytes_sent < 2000
    receiver.data_received(sender._transport.write.call_args[0][0])
    assert [each.entries for each in received] == [entries] * has_base
    assert receiver._transport.abort.called != has_base
    assert links._add_base_step("r2", message).base_step is None  # as on the next connection


def test_probe_is_acknowledged_and_is_no_message():
    async def send_probes(listener):
        loop, received = asyncio.get_running_loop(), asyncio.Queue()
        _, sender = await loop.create_connection(ReplicaLink, *listener.getsockname())
        _, receiver = await loop.connect_accepted_socket(ReplicaLink, listener.accept()[0])
        delivery = asyncio.create_task(receiver.deliver_messages(received.put_nowait))
        for epoch in range(3):
            offset = sender.write_probe()
            assert offset >= 4 * epoch
            while sender.read_delivery().byte_count <= offset:
                await asyncio.sleep(0.001)
            assert 0 < sender.read_delivery().min_round_trip_s < 1
            sender.write_messages([Removal(epoch)])
            assert await received.get() == Removal(epoch)
        delivery.cancel()
        sender.abort()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        uvloop.run(asyncio.wait_for(send_probes(listener), 30))


def test_forecast_of_a_lease_takes_neither_the_heartbeats_nor_the_entries_connection():
    links = ReplicaLinks.__new__(ReplicaLinks)
    links._members, links._inbound = {"r2": None}, {}
    links._get_outbound = lambda name, member, purpose: purpose
    grants = [LeaseGrant(1, 1, 0.0, 0.8, 1.0, 1, 1, 5, each) for each in (None, (b"forecast",))]
    assert [links._find_route("r2", grant) for grant in grants] == ["control", "forecast"]


@pytest.mark.parametrize(
    ("edits", "expected"),
    [
        ({}, 4),
        ({"grant/named_tokens/digest/partner": None}, 4),
        ({"grant/read_tokens/new": b"1", "grant/read_tokens/old": None}, 4),
        ({"grant/named_tokens/digest/partner": b"{}"}, link.WIRE_VERSION),
        ({"grant/read_tokens/old": None, "file/routes.toml": b""}, link.WIRE_VERSION),
    ],
)
def test_only_changes_of_tokens_have_the_version_that_release_0_7_0_accepts(edits, expected):
    request = control.ChangeConfiguration(ConfigurationChange("id", (0, 0), edits))
    assert control._select_version(request) == expected
    assert control._select_version(control.GetStatus()) == 4
