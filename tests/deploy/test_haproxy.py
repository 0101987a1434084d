"""deploy/haproxy.cfg in front of an HTTPS server with configurable delays."""

import select
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from splitcast.http.limits import reserve_descriptors
from splitcast.region.certificates import generate_api_identity
from tests.support.cluster import wait_until
from tests.support.proxy import run_haproxy

UNRESOLVABLE_ADDRESS = "replica.invalid:7101"


class DelayingHandler(BaseHTTPRequestHandler):
    def handle(self):
        time.sleep(self.server.handshake_delay_s)
        with suppress(OSError):  # a health check ends with a reset
            super().handle()

    def do_GET(self):
        if not self.path.startswith("/readyz"):
            self.server.paths.append(self.path)
            time.sleep(self.server.response_delay_s)
        self.send_response_only(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def do_POST(self):
        while size := int(self.rfile.readline(), 16):
            self.rfile.read(size + 2)
        self.rfile.readline()
        self.do_GET()


@pytest.fixture
def server(tmp_path):
    with ThreadingHTTPServer(("127.0.0.1", 0), DelayingHandler) as server:
        server.ca_file, server.address = tmp_path / "api.pem", f"127.0.0.1:{server.server_port}"
        server.ca_file.write_bytes(generate_api_identity([]).encode_pem())
        server.handshake_delay_s, server.response_delay_s, server.paths = 0, 0, []
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(server.ca_file)
        server.socket = context.wrap_socket(server.socket, True, do_handshake_on_connect=False)
        server.socket.listen(128)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def get_status_code(address, path, chunks=None):
    with closing(HTTPConnection(address, timeout=60)) as connection:
        connection.request("POST" if chunks else "GET", path, chunks)
        return connection.getresponse().status


def test_forecasts_arrive_over_a_slow_link(server):
    server.handshake_delay_s, server.response_delay_s = 1.2, 0.6
    with run_haproxy([server.address] * 3, server.ca_file) as address:
        wait_until(lambda: get_status_code(address, "/readyz") == 200)
        for path in ("/v1/forecast", "/v1/forecast/stream", "/v1/status"):
            assert get_status_code(address, path) == 200


def test_an_unresolvable_replica_does_not_prevent_the_start(server):
    addresses = [server.address, server.address.replace("127.0.0.1", "localhost")]
    with run_haproxy([UNRESOLVABLE_ADDRESS, *addresses], server.ca_file) as address:
        wait_until(lambda: get_status_code(address, "/v1/forecast") == 200)


def test_a_post_is_not_repeated_after_its_client_has_left(server, monkeypatch):
    monkeypatch.setattr(DelayingHandler, "protocol_version", "HTTP/1.1")
    with run_haproxy([server.address] * 3, server.ca_file) as address, ThreadPoolExecutor() as pool:
        wait_until(lambda: get_status_code(address, "/readyz") == 200)
        with closing(HTTPConnection(address)) as connection:
            for _ in range(9):  # leaves idle connections to all replicas
                connection.request("POST", "/v1/readings", [b"rows"])
                connection.getresponse().read()
            server.response_delay_s, server.paths = 9, []
            connection.send(  # in one segment, after which HAProxy need not read again
                b"POST /v1/readings?abandoned HTTP/1.1\r\nHost: a\r\n"
                b"Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n"
            )
            wait_until(lambda: server.paths)
        status_code = pool.submit(get_status_code, address, "/v1/readings", [b"rows"])
        wait_until(lambda: "/v1/readings" in server.paths)
        server.response_delay_s = 1
        assert status_code.result() == 200
        assert server.paths == ["/v1/readings?abandoned", "/v1/readings", "/v1/readings"]


def test_unread_large_responses_block_no_other_forecast(server, monkeypatch):
    def answer_request(handler, answer=DelayingHandler.do_GET):
        if "large" not in handler.path:
            return answer(handler)
        handler.send_response_only(200)
        handler.send_header("Content-Length", str(2**30))
        handler.end_headers()
        while True:
            handler.wfile.write(bytes(2**16))

    monkeypatch.setattr(DelayingHandler, "do_GET", answer_request)
    with run_haproxy([server.address] * 3, server.ca_file) as address, ExitStack() as stack:
        wait_until(lambda: get_status_code(address, "/readyz") == 200)
        for _ in range(30):
            client = stack.enter_context(socket.create_connection(address.split(":"), 60))
            client.sendall(b"GET /v1/forecast?large HTTP/1.1\r\nHost: a\r\n\r\n")
            assert client.recv(12) == b"HTTP/1.0 200"
        assert get_status_code(address, "/v1/forecast?detectors=a") == 200


def test_connections_to_the_replicas_are_reused_with_many_clients(server, monkeypatch):
    def record_port(handler, answer=DelayingHandler.do_GET):
        if handler.path == "/v1/forecast":
            ports.add(handler.client_address[1])
        answer(handler)

    ports = set()
    monkeypatch.setattr(DelayingHandler, "protocol_version", "HTTP/1.1")
    monkeypatch.setattr(DelayingHandler, "do_GET", record_port)
    reserve_descriptors(2000)
    with run_haproxy([server.address] * 3, server.ca_file) as address, ExitStack() as stack:
        wait_until(lambda: get_status_code(address, "/readyz") == 200)
        for _ in range(1800):
            stack.enter_context(socket.create_connection(address.split(":"), 60))
        connection = stack.enter_context(closing(HTTPConnection(address, timeout=60)))
        for _ in range(200):
            connection.request("GET", "/v1/forecast")
            assert connection.getresponse().read() == b""
    assert 0 < len(ports) < 50


ABORTED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="SY3: it looks like a close")


@pytest.mark.parametrize(
    ("method", "path"),
    [
        ("GET", "/v1/forecast"),
        ("GET", "/v1/forecast/stream"),
        ("GET", "/v1/status"),
        pytest.param("POST", "/v1/readings", marks=ABORTED),
    ],
)
def test_a_client_that_half_closes_gets_its_answer(server, monkeypatch, method, path):
    def answer_unless_closed(handler, answer=DelayingHandler.do_GET):
        timeout_s = 5 if handler.path in ("/v1/status", "/v1/readings") else 0.1
        if not select.select([handler.connection], [], [], timeout_s)[0]:
            answer(handler)

    monkeypatch.setattr(DelayingHandler, "do_GET", answer_unless_closed)
    monkeypatch.setattr(DelayingHandler, "do_POST", answer_unless_closed)
    with run_haproxy([server.address] * 3, server.ca_file) as address:
        wait_until(lambda: get_status_code(address, "/readyz") == 200)
        with socket.create_connection(address.split(":"), 60) as client:
            client.sendall(f"{method} {path} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
            client.shutdown(socket.SHUT_WR)
            assert b" 200 " in client.recv(4096)


def test_an_export_and_a_large_chunked_post_may_exceed_the_usual_timeout(server):
    server.response_delay_s = 6.5
    paths = ["/v1/archive?detectors=a&format=csv", "/v1/readings"]
    with run_haproxy([server.address] * 3, server.ca_file) as address, ThreadPoolExecutor() as pool:
        wait_until(lambda: get_status_code(address, "/readyz") == 200)
        codes = pool.map(get_status_code, [address] * 2, paths, [None, [bytes(2**21)]])
        assert (list(codes), sorted(server.paths)) == ([200, 200], paths)


@pytest.mark.xfail(strict=True, reason="TC5: HAProxy requires the file for any resolver")
def test_proxy_starts_without_resolv_conf(server):
    prefix = "unshare", "-m", "sh", "-c", 'mount -t tmpfs none /etc && exec "$@"', "sh"
    if subprocess.call([*prefix, "true"]):
        pytest.skip("cannot create a mount namespace")
    with run_haproxy([server.address] * 3, server.ca_file, prefix) as address:
        wait_until(lambda: get_status_code(address, "/v1/forecast") == 200, 3)
