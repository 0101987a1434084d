"""The state machine over real sockets. test_machine.py has its rules, in simulated time."""

import errno
import math
import socket
from contextlib import ExitStack, suppress
from dataclasses import replace
from unittest.mock import Mock, call

import msgspec
import pytest

from splitcast.errors import InputError
from splitcast.region.certificates import generate_peer_identity
from splitcast.system.clocks import read_instant, read_monotonic
from splitcast.transport.identity import PREFERS_X25519, can_select_group
from tests.support.cluster import wait_until
from tests.support.runtime import create_configurations, open_runtime


def poll_handshake_result(networks):
    for network in networks:
        network.poll_connections(read_monotonic())
    state = networks[0].edges["south"].state
    return state != "unreachable" and state


def change_peer(configuration, neighbor_id, **fields):
    peer = msgspec.structs.replace(configuration.peers[neighbor_id], **fields)
    return replace(configuration, peers={neighbor_id: peer})


@pytest.fixture(scope="module")
def configurations(tmp_path_factory):
    return create_configurations(tmp_path_factory.mktemp("network"))


@pytest.fixture
def closed_port():
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        yield reserved.getsockname()[1]


@pytest.fixture
def networks(configurations):
    with ExitStack() as stack:
        networks = [open_runtime(stack, configuration).network for configuration in configurations]
        wait_until(
            lambda: (
                poll_handshake_result(networks)
                and networks[1].edges["north"].connection
                and not any(network.machine.attempts for network in networks)
            )
        )
        yield networks


def test_certificate_is_revoked_even_if_the_own_identity_cannot_be_reloaded(
    configurations, networks, tmp_path
):
    certificates = (generate_peer_identity().certificate_pem,)
    north = change_peer(configurations[0], "south", certificates=certificates)
    with pytest.raises(InputError):
        networks[0].reconfigure(replace(north, directory=tmp_path))
    assert wait_until(lambda: poll_handshake_result(networks)) == "certificate_rejected"


def test_kernel_stops_retransmitting_after_the_silence_timeout(networks):
    tcp_socket = networks[1].edges["north"].connection.link.socket
    assert tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 5000


def test_last_frame_of_a_reset_connection_is_received(networks):
    north, south = (network.machine for network in networks)
    sent_after, now = read_monotonic(), read_instant()
    north._write_frames({"south": north.protocol.create_hello("south", now)[1]}, now)
    networks[0].close()
    frames = {"north": south.protocol.create_hello("north", now)[1]}
    wait_until(lambda: south._write_frames(frames, now) or not south.edges["north"].connection)
    assert south.protocol.neighbors["north"].frame.monotonic >= sent_after - 1e-6


def test_handshake_is_charged_as_its_bytes_leave(configurations):
    with ExitStack() as stack:
        networks = [open_runtime(stack, configuration).network for configuration in configurations]
        bucket = networks[0].machine.protocol.bucket
        bucket.charge_bytes = Mock(wraps=bucket.charge_bytes)
        bucket.charge_bytes.call_args_list.append(call(networks[0].bytes_sent))  # of a first dial
        wait_until(lambda: poll_handshake_result(networks))
        charges = [item.args[0] for item in bucket.charge_bytes.call_args_list]
        assert min(charges) >= 0  # a refund would enlarge a later window
        connection = networks[0].edges["south"].connection
        assert sum(charges) >= connection.charged_bytes > 800
        answer_bytes = connection.charged_bytes - connection.measured_bytes
        assert sum(charges) == networks[0].bytes_sent + answer_bytes


@pytest.mark.parametrize("group", ["X25519", "secp384r1"])
def test_neighbor_that_accepts_only_one_group_is_reached(configurations, closed_port, group):
    if not can_select_group(group):
        pytest.skip(f"this Python cannot restrict a server to {group}")
    pair = (configurations[0], change_peer(configurations[1], "north", peer_port=closed_port))
    with ExitStack() as stack:
        networks = [open_runtime(stack, configuration).network for configuration in pair]
        networks[1].identity.server_context.set_ecdh_curve(group)
        wait_until(lambda: poll_handshake_result(networks) == "connected")
        assert bool(networks[0].identity.fallback_ids) == (PREFERS_X25519 and group != "X25519")


def test_higher_id_reaches_a_neighbor_at_a_replica_address(configurations, closed_port):
    address = ("127.0.0.1", configurations[0].settings.peer_port)
    pair = (
        change_peer(configurations[0], "south", peer_port=closed_port),
        change_peer(
            configurations[1], "north", peer_port=closed_port, replica_addresses=(address,)
        ),
    )
    with ExitStack() as stack:
        networks = [open_runtime(stack, configuration).network for configuration in pair]
        assert wait_until(lambda: poll_handshake_result(networks)) == "connected"


def test_outbound_only_site_accepts_no_connection(configurations, networks):
    manifest = configurations[1].manifest
    entry = msgspec.structs.replace(manifest.sites["south"], outbound_only=True)
    manifest = msgspec.structs.replace(manifest, sites=manifest.sites | {"south": entry})
    networks[1].reconfigure(replace(configurations[1], manifest=manifest))
    with socket.create_connection(("127.0.0.1", configurations[1].settings.peer_port)) as client:
        networks[1].poll_connections(read_monotonic() + 5)
        assert not networks[1].machine.attempts
        client.settimeout(5)
        with suppress(ConnectionResetError):
            assert client.recv(1) == b""


def test_silent_relay_is_bypassed_before_the_timeout_of_a_slow_edge(networks, monkeypatch):
    network, connection = networks[0], networks[0].edges["south"].connection
    monkeypatch.setattr(network.machine.protocol, "get_frame_period", lambda *_: 1.0)
    monkeypatch.setattr(network.machine, "_get_budget_time", lambda monotonic: monotonic)
    monkeypatch.setattr(connection.link, "is_relayed", True)
    open_links = network._dialers["south"].open_links = Mock(return_value=[])
    network._direct_dial_time = math.inf
    for silence_s, expected_calls in ((0, []), (6, [False])):
        connection.progress_time = read_monotonic() - silence_s
        network._renew_connections()
        assert [item.args[-1] for item in open_links.call_args_list] == expected_calls


def test_exhausted_descriptors_cause_no_busy_loop(configurations, networks, monkeypatch):
    accept = Mock(side_effect=OSError(errno.EMFILE, "Too many open files"))
    monkeypatch.setattr(socket.socket, "accept", accept)
    with socket.create_connection(("127.0.0.1", configurations[1].settings.peer_port)):
        deadline = read_monotonic() + 0.2
        while read_monotonic() < deadline or not accept.called:
            networks[1].poll_connections(deadline)
    assert accept.call_count <= 6
