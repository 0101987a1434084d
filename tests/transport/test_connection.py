import select
import socket
import ssl
from contextlib import ExitStack

import pytest

from splitcast.protocol.budget import SEGMENT_OVERHEAD, TLS_RECORD_OVERHEAD
from splitcast.transport.connection import Connection
from splitcast.transport.identity import TlsIdentity
from tests.support.cluster import wait_until
from tests.support.runtime import create_configurations


@pytest.fixture(scope="module")
def contexts(tmp_path_factory) -> tuple[ssl.SSLContext, ssl.SSLContext]:
    north, south = create_configurations(tmp_path_factory.mktemp("transport"))
    return (
        TlsIdentity(north.identity_path, north.peers).client_context,
        TlsIdentity(south.identity_path, south.peers).server_context,
    )


@pytest.fixture
def connections(contexts):
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as stack:
        client = Connection(stack.enter_context(socket.socket()))
        client.socket.bind(("127.0.0.1", 0))  # connect() may share a port with another program
        client.socket.connect_ex(listener.getsockname())
        server = Connection(stack.enter_context(listener.accept()[0]))
        client.start_tls(contexts[0], server_side=False)
        server.start_tls(contexts[1], server_side=True)
        wait_until(lambda: all([client.continue_handshake(), server.continue_handshake()]))
        yield client, server


def test_source_port_of_an_outbound_connection_stays_available_to_listeners(connections):
    client, _ = connections
    with socket.create_server(client.socket.getsockname()) as listener:
        assert listener.getsockname() == client.socket.getsockname()


def test_traffic_includes_the_tls_and_tcp_overhead(connections):
    client, server = connections
    client.measure_traffic()
    client.send(bytes(700))
    assert client.measure_traffic() == 700 + TLS_RECORD_OVERHEAD + SEGMENT_OVERHEAD
    assert wait_until(lambda: server.receive() or server.buffer) == bytes(700)


def test_no_plaintext_remains_buffered_in_tls(connections):
    client, server = connections
    payload = bytes(range(256)) * 80  # a full TLS record and a partial one
    client.send(payload)
    wait_until(lambda: server.receive() or server.buffer == payload)


def test_filtered_frame_gets_no_acknowledgment_and_arrives_after_the_filter_ends(connections):
    client, server = connections
    server.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)  # sends a delayed ACK now
    server.set_filtered(True)
    client.send(bytes(700))
    client.measure_traffic()
    server.measure_traffic()
    wait_until(client.measure_traffic)  # a retransmission
    server.receive()
    assert (server.measure_traffic(), server.buffer) == (0, b"")
    server.set_filtered(False)
    assert wait_until(lambda: server.receive() or server.buffer) == bytes(700)


def test_filtered_connection_notices_a_reset(connections):
    client, server = connections
    server.set_filtered(True)
    client.close()
    assert select.select([server.socket], [], [], 30)[0]
    with pytest.raises(ConnectionResetError):
        server.receive()
