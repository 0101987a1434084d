"""Bad input on the peer port of a running site. The test plays one of its two neighbors."""

import socket
import ssl
from contextlib import ExitStack, suppress
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest

from splitcast.cluster.inventory import build_inventory
from splitcast.protocol.codec import FIRST_FRAME_SIZE, HELLO_SIZE, encode_hello
from splitcast.protocol.messages import Hello, compute_edge_digest
from splitcast.region.certificates import generate_peer_identity
from splitcast.settings.site_configuration import load_site_configuration
from splitcast.transport.machine import MAX_INBOUND_ATTEMPTS
from tests.support.cluster import create_region, get_json, start_command, wait_until


@pytest.fixture(scope="module")
def region(tmp_path_factory):
    """The chain a - b - c - d, of which c and d run. The test connects to c in place of b."""
    directory = tmp_path_factory.mktemp("peers")
    (directory / "detectors.csv").write_text("detector_id,site_id\n1,a\n2,b\n3,c\n4,d\n")
    (directory / "links.csv").write_text("from_detector,to_detector\n1,2\n2,3\n3,4\n")
    create_region(directory / "region", "--topology", directory)
    sites = {site.site_id: site for site in build_inventory(directory / "region", None)}
    configurations = {
        site_id: load_site_configuration(Path(site.directory)) for site_id, site in sites.items()
    }
    with (
        start_command("site", "run", sites["d"].directory),
        start_command("site", "run", sites["c"].directory) as process,
    ):
        region = SimpleNamespace(site=sites["c"], configurations=configurations, pid=process.pid)
        assert_training(region)
        yield region


def get_neighbor(region, neighbor_id):
    return get_json(region.site, "/v1/status")["neighbors"][neighbor_id]


def assert_training(region):
    applied = wait_until(lambda: get_neighbor(region, "d"))["gradients_applied"]
    wait_until(lambda: get_neighbor(region, "d")["gradients_applied"] > applied)
    wait_until(lambda: "d" in get_json(region.site, "/v1/forecast")["neighbor_steps"])


def exchange_bytes(region, identity_path, payload=b"", maximum_version=ssl.TLSVersion.TLSv1_3):
    """Send `payload` over TLS and return the plaintext received until the site disconnects."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.maximum_version = maximum_version
    if identity_path:
        context.load_cert_chain(identity_path)
    received = b""
    with (
        socket.create_connection(("127.0.0.1", region.site.peer_port), timeout=30) as tcp_socket,
        suppress(ssl.SSLError, ConnectionError),
        context.wrap_socket(tcp_socket) as tls_socket,
    ):
        tls_socket.sendall(payload)
        while chunk := tls_socket.recv(65536):
            received += chunk
    return received


def test_only_neighbor_certificates_are_accepted(region, tmp_path):
    unknown_path = tmp_path / "unknown.pem"
    unknown_path.write_bytes(generate_peer_identity().encode_pem())
    for identity_path in (None, unknown_path, region.configurations["a"].identity_path):
        assert exchange_bytes(region, identity_path) == b""
    neighbor_path = region.configurations["b"].identity_path
    assert exchange_bytes(region, neighbor_path, maximum_version=ssl.TLSVersion.TLSv1_2) == b""
    assert_training(region)


def test_neighbor_with_other_parameters_gets_no_embedding(region):
    identity_path = region.configurations["b"].identity_path
    received = exchange_bytes(region, identity_path, encode_hello(Hello(1, 1)))
    assert len(received) <= HELLO_SIZE + FIRST_FRAME_SIZE
    wait_until(lambda: get_neighbor(region, "b")["connection"] == "manifest_mismatch")


def test_neighbor_with_the_previous_wire_version_gets_no_embedding(region):
    configuration = region.configurations["b"]
    hello = encode_hello(Hello(compute_edge_digest(configuration.manifest.parameters), 1))
    received = exchange_bytes(region, configuration.identity_path, b"\x05" + hello[1:])
    assert len(received) <= HELLO_SIZE + FIRST_FRAME_SIZE
    wait_until(lambda: get_neighbor(region, "b")["connection"] == "version_mismatch")
    assert "wire format version 5" in get_neighbor(region, "b")["connection_error"]
    assert_training(region)


def test_malformed_frames_close_only_that_edge(region):
    configuration = region.configurations["b"]
    hello = encode_hello(Hello(compute_edge_digest(configuration.manifest.parameters), 1))
    exchange_bytes(region, configuration.identity_path, hello + b"\x06\xff" * 5_000_000)
    wait_until(
        lambda: "unknown frame flags" in (get_neighbor(region, "b")["connection_error"] or "")
    )
    assert_training(region)


def test_idle_connections_are_bounded_and_expire(region):
    (process,) = psutil.Process(region.pid).children()  # the worker
    descriptor_count = process.num_fds()
    with ExitStack() as stack:
        for _ in range(400):
            address = ("127.0.0.1", region.site.peer_port)
            last_socket = stack.enter_context(socket.create_connection(address, timeout=30))
            assert process.num_fds() <= descriptor_count + MAX_INBOUND_ATTEMPTS + 4
        assert_training(region)
        with pytest.raises(ConnectionResetError):
            last_socket.recv(1)
