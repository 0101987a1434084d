"""The client's retry rules, against scripted servers. end_to_end/test_failover.py uses sites."""

import json
import multiprocessing
import select
import socket
import struct
import threading
import time
import typing
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock

import msgspec
import pytest

from splitcast.admin.api_client import send_request
from splitcast.client import ApiError, Client, IngestReply, SupersededError, UnavailableError
from splitcast.errors import InputError
from tests.support.cluster import wait_until

SILENT, DISCONNECT = "silent", "disconnect"


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        server = self.server
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        server.requests.append((self.client_address, self.headers.get("Idempotency-Key")))
        time.sleep(server.delay_s)
        if server.status == SILENT:
            server.released.wait()
        if server.status == DISCONNECT:
            self.close_connection = True
            return
        body = json.dumps({"url": server.url} | server.fields).encode()
        self.send_response_only(200 if server.status == SILENT else server.status)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self):
        self.do_GET()


@pytest.fixture
def start_servers():
    with ExitStack() as stack:

        def start_server(status):
            server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
            server.status, server.requests, server.released = status, [], threading.Event()
            server.delay_s, server.fields = 0, {}
            server.url = f"http://127.0.0.1:{server.server_port}"
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            stack.callback(server.shutdown)
            stack.callback(server.released.set)
            return server

        def start_all(*statuses, **options):
            servers = list(map(start_server, statuses))
            client = Client([server.url for server in servers], "token", **options)
            return stack.enter_context(client), servers

        yield start_all


def test_requests_are_spread_over_reused_connections(start_servers):
    client, servers = start_servers(200, 200, 200, connection_count=2)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(client.get_json, ["/"] * 300))
    for server in servers:
        assert len(server.requests) > 30
        assert len({address for address, _ in server.requests}) <= 2


@pytest.mark.parametrize("status", [503, 507, 401, SILENT, DISCONNECT])
def test_a_failing_replica_is_skipped(start_servers, status):
    client, (failing, healthy) = start_servers(status, 200)
    for _ in range(40):
        assert client.get_json("/") == {"url": healthy.url}
    assert failing.requests
    assert status == 401 or len(failing.requests) < 10


def test_a_held_request_keeps_its_connection(start_servers):
    client, servers = start_servers(SILENT, SILENT)
    with ThreadPoolExecutor(1) as executor:
        reply = executor.submit(client.get_json, "/")
        wait_until(lambda: all(server.requests for server in servers))
        servers[0].released.set()
        assert reply.result() == {"url": servers[0].url}
    assert [len(server.requests) for server in servers] == [1, 1]


def test_an_interrupted_post_is_reset(monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as stack:
        client = stack.enter_context(
            Client(f"http://127.0.0.1:{listener.getsockname()[1]}", "token", timeout_s=60)
        )
        poller = select.poll()

        def interrupt_call(*_):
            accepted = stack.enter_context(listener.accept()[0])
            poller.register(accepted, select.POLLERR)
            accepted.recv(1)
            raise KeyboardInterrupt

        monkeypatch.setattr("splitcast.client.wait", interrupt_call)
        with pytest.raises(KeyboardInterrupt):
            client.post_readings(b"rows")
        assert poller.poll(10_000)


def test_requests_are_not_repeated_once_all_replicas_are_known_to_be_slow(start_servers):
    client, servers = start_servers(200, 200)
    for server in servers:
        server.delay_s = 0.4
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(client.get_json, ["/"] * 8))
        request_count = sum(len(server.requests) for server in servers)
        list(executor.map(client.get_json, ["/"] * 4))
    assert sum(len(server.requests) for server in servers) == request_count + 4


def test_attempts_of_one_post_share_a_key_and_the_timeout_names_each_cause(start_servers):
    client, servers = start_servers(503, DISCONNECT, SILENT, timeout_s=1.0)
    for call_count in (1, 2):
        started_at = time.monotonic()
        with pytest.raises(UnavailableError, match=r"HTTP 503.*closed connection.*timed out"):
            client.post_readings(b"%d" % call_count)
        assert time.monotonic() - started_at >= 1.0
        keys = {key for server in servers for _, key in server.requests}
        assert len(keys - {None}) == len(keys) == call_count


@pytest.mark.parametrize(("statuses", "attempt_count"), [((400, 400), 1), ((401, 401), 2)])
def test_a_refusal_is_not_repeated(start_servers, statuses, attempt_count):
    client, servers = start_servers(*statuses)
    with pytest.raises(ApiError) as raised:
        client.get_json("/")
    assert raised.value.status == statuses[0]
    assert sum(len(server.requests) for server in servers) <= attempt_count


@pytest.mark.parametrize("urls", [[], "host:7101", "ftp://host"])
def test_invalid_urls_are_refused(urls):
    with pytest.raises(InputError, match="url"):
        Client(urls, "token")


def test_wrong_token_is_reported_while_the_other_replica_is_down(start_servers):
    _, servers = start_servers(401, DISCONNECT)
    urls = [server.url for server in servers]
    with Client(urls, "token", timeout_s=3) as client, pytest.raises(ApiError, match="401"):
        client.get_json("/")


def test_silent_idle_connection_is_replaced(start_servers):
    _, [server] = start_servers(200)
    with Client(server.url, "token", timeout_s=6) as client, ThreadPoolExecutor(1) as executor:
        client.get_json("/")
        server.status = SILENT
        reply = executor.submit(client.get_json, "/")
        wait_until(lambda: reply.done() or len(server.requests) == 3)
        server.released.set()
        assert reply.result() == {"url": server.url}
    first, second, third = (address for address, _ in server.requests)
    assert first == second != third


@pytest.mark.parametrize("is_feeder", [False, True])
def test_a_post_that_timed_out_is_reset_instead_of_being_left_to_the_kernel(is_feeder):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with (
            Client(url, "token", timeout_s=1) as client,
            pytest.raises((UnavailableError, OSError)),
        ):
            if is_feeder:
                send_request(url, "/", "token", None, 1, {})
            else:
                client.post_readings(b"rows")
        with listener.accept()[0] as accepted:
            poller = select.poll()
            poller.register(accepted, select.POLLERR)
            assert poller.poll(10_000)


@pytest.mark.parametrize(
    ("key", "expected"), [("a/b:1", "a/b:1"), ("ü €\n", "%C3%BC%20%E2%82%AC%0A")]
)
def test_calls_with_one_idempotency_key_are_attempts_of_one_post(monkeypatch, key, expected):
    with Client("http://127.0.0.1", "token") as client:
        monkeypatch.setattr(client, "_send_request", send := Mock(side_effect=UnavailableError()))
        for _ in range(2):
            with pytest.raises(UnavailableError):
                client.post_readings(b"a", idempotency_key=key)
    first, second = send.call_args_list
    assert first == second
    assert (first.args[0], first.args[1]["Idempotency-Key"]) == ("/v1/readings?", expected)


def encode_reply(**fields):
    required = (item for item in msgspec.structs.fields(IngestReply) if item.required)
    empty = {
        item.name: (typing.get_origin(item.type.__origin__) or int)()
        for item in required
        if item.name not in ("change_id", "dry_run")
    }
    return json.dumps(empty | {"change_id": None, "dry_run": False} | fields).encode()


@pytest.mark.parametrize(
    ("outcome", "error_type"),
    [
        (encode_reply(), None),
        (encode_reply(superseded=True), SupersededError),
        (ApiError(409, "other rows"), ApiError),
    ],
)
def test_key_of_a_failed_call_is_reused_until_the_site_has_answered(
    monkeypatch, outcome, error_type
):
    outcomes = [UnavailableError(), ApiError(401, ""), outcome, encode_reply(superseded=True)]
    with Client("http://127.0.0.1", "token") as client:
        monkeypatch.setattr(client, "_send_request", send := Mock(side_effect=outcomes))
        for expected_type in (UnavailableError, ApiError, error_type, None):
            with pytest.raises(expected_type) if expected_type else ExitStack():
                client.post_readings(b"a")
    keys = [call.args[1]["Idempotency-Key"] for call in send.call_args_list]
    assert [keys.index(key) for key in keys] == [0, 0, 0, 3]


def test_a_post_of_another_thread_does_not_discard_the_key_of_a_failed_one(monkeypatch):
    with Client("http://127.0.0.1", "token") as client, ExitStack() as stack:
        monkeypatch.setattr(client, "_send_request", send := Mock(side_effect=UnavailableError()))
        first, second = (stack.enter_context(ThreadPoolExecutor(1)) for _ in range(2))
        for thread, body in [(first, b"a"), (second, b"b")] * 2:
            assert thread.submit(client.post_readings, body).exception()
    keys = [call.args[1]["Idempotency-Key"] for call in send.call_args_list]
    assert [keys.index(key) for key in keys] == [0, 1, 0, 1]


@pytest.mark.parametrize("is_progressing", [False, True])
def test_a_progressing_upload_is_copied_only_after_half_of_the_timeout(
    start_servers, monkeypatch, is_progressing
):
    info = struct.pack("=24xI28xI", 10, 0 if is_progressing else 5000)
    monkeypatch.setattr(socket.socket, "getsockopt", lambda *_: info)
    client, servers = start_servers(SILENT, SILENT, timeout_s=8)
    with ThreadPoolExecutor(1) as executor:
        start_time = time.monotonic()
        executor.submit(client.post_readings, [])
        wait_until(lambda: all(server.requests for server in servers))
        assert (time.monotonic() - start_time >= 4) == is_progressing
        servers[0].released.set()


@pytest.mark.parametrize("other_status", [200, 503, SILENT])
def test_status_of_a_serving_replica_is_preferred(start_servers, monkeypatch, other_status):
    monkeypatch.setattr("splitcast.client.MIN_HEDGE_DELAY_S", 0.01 if other_status == SILENT else 5)
    client, (isolated, other) = start_servers(200, other_status)
    isolated.fields, other.fields = {"serving": False}, {"serving": True}
    assert {client.get_json("/v1/status")["serving"] for _ in range(20)} == {other_status == 200}


def test_forked_process_uses_its_own_connections(start_servers):
    client, (server,) = start_servers(200, timeout_s=5)
    client.get_json("/")
    child = multiprocessing.get_context("fork").Process(target=client.get_json, args=["/"])
    child.start()
    child.join()
    client.get_json("/")
    assert child.exitcode == 0
    before_fork, in_child, after_fork = (address for address, _ in server.requests)
    assert before_fork == after_fork != in_child


def test_forked_process_waits_for_no_lock_of_its_parent(start_servers):
    def use_client():
        client._failed_posts.add_key(b"digest", "key")
        client.close()

    client, _ = start_servers(200)
    child = multiprocessing.get_context("fork").Process(target=use_client)
    with client._pools[0]._executor._shutdown_lock, client._failed_posts._get_lock():
        child.start()
    child.join(10)
    exit_code = child.exitcode
    child.kill()
    assert exit_code == 0
