import select
import selectors
import socket
from contextlib import ExitStack

import pytest

from splitcast.protocol.budget import SEGMENT_OVERHEAD, TLS_RECORD_OVERHEAD
from splitcast.transport.identity import TlsIdentity
from splitcast.transport.socket_link import SocketLink
from splitcast.transport.states import SocketMode
from tests.support.cluster import wait_until
from tests.support.runtime import create_configurations


@pytest.fixture(scope="module")
def identities(tmp_path_factory):
    configurations = create_configurations(tmp_path_factory.mktemp("transport"))
    return [TlsIdentity(item.identity_path, item.peers) for item in configurations]


@pytest.fixture
def links(identities):
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as stack:
        selector = stack.enter_context(selectors.DefaultSelector())
        client = SocketLink(stack.enter_context(socket.socket()), selector, identities[0], "south")
        client.socket.bind(("127.0.0.1", 0))  # connect() may share a port with another program
        client.socket.connect_ex(listener.getsockname())
        server = SocketLink(stack.enter_context(listener.accept()[0]), selector, identities[1])
        client.start_tls()
        server.start_tls()
        wait_until(lambda: server.continue_handshake() or client.continue_handshake() == "south")
        client.send_plaintext(b"hello")
        assert wait_until(server.continue_handshake) == "north"
        assert wait_until(server.receive_plaintext) == b"hello"
        wait_until(lambda: not client.read_statistics().unacknowledged_bytes)
        yield client, server


def test_source_port_of_an_outbound_connection_stays_available_to_listeners(links):
    client, _ = links
    with socket.create_server(client.socket.getsockname()) as listener:
        assert listener.getsockname() == client.socket.getsockname()


def test_traffic_includes_the_tls_and_tcp_overhead(links):
    client, server = links
    previous_bytes = client.read_statistics().wire_bytes
    client.send_plaintext(bytes(700))
    sent_bytes = client.read_statistics().wire_bytes - previous_bytes
    assert sent_bytes == 700 + TLS_RECORD_OVERHEAD + SEGMENT_OVERHEAD
    assert wait_until(server.receive_plaintext) == bytes(700)


def test_no_plaintext_remains_buffered_in_tls(links):
    client, server = links
    payload, parts = bytes(range(256)) * 80, []  # a full TLS record and a partial one
    client.send_plaintext(payload)
    wait_until(lambda: parts.append(server.receive_plaintext()) or b"".join(parts) == payload)


def test_filtered_frame_gets_no_acknowledgment_and_arrives_after_the_filter_ends(links):
    client, server = links
    server.set_mode(SocketMode.DROP_DATA)
    server_bytes = server.read_statistics().wire_bytes
    timeout_s = client.read_statistics().retransmission_timeout_s
    client.send_plaintext(bytes(700))
    wait_until(lambda: client.read_statistics().retransmission_timeout_s > 1.5 * timeout_s)
    statistics = client.read_statistics()
    assert statistics.unacknowledged_bytes >= 700 and statistics.silence_s >= 0.2
    assert (server.read_statistics().wire_bytes, server.receive_plaintext()) == (server_bytes, b"")
    server.set_mode(SocketMode.UNWATCHED)
    assert wait_until(server.receive_plaintext) == bytes(700)


def test_filtered_connection_notices_a_reset(links):
    client, server = links
    server.set_mode(SocketMode.DROP_DATA)
    client.close()
    assert select.select([server.socket], [], [], 30)[0]
    with pytest.raises(ConnectionResetError):
        server.receive_plaintext()
