import pickle
import resource
import selectors

import pytest

from splitcast.http import limits
from splitcast.http.request_body import RequestBody
from tests.support.api import READINGS_CSV, build_large_forecast, encode_post, encode_request
from tests.support.cluster import wait_until


def test_thousands_of_connections_are_served(api):
    connection_count = limits.reserve_descriptors(4000) // 2  # the clients share this process
    clients = [api.connect() for _ in range(connection_count)]
    assert {client.send_request(encode_request()).status for client in clients} == {200}
    assert api.server.counters.open_connections == connection_count


def test_idle_connections_are_evicted_before_authenticated_ones(start_api, https):
    api = start_api(https, max_connections=8)
    client = api.connect()
    assert client.send_request(encode_request()).status == 200
    idle_clients = [api.connect(use_tls=False) for _ in range(30)]
    wait_until(lambda: api.server.counters.aborts_by_reason["connection_limit"] == 23)
    assert api.send_request(encode_request()).status == 200
    assert client.send_request(encode_request()).status == 200
    with selectors.DefaultSelector() as selector:
        for idle_client in idle_clients:
            selector.register(idle_client.socket, selectors.EVENT_READ)
        wait_until(lambda: len(selector.select(0)) == 24)
        assert {key.fileobj.recv(1) for key, _ in selector.select(0)} == {b""}
    assert api.server.counters.open_connections == 8


def fill_site(api):
    clients = [api.connect() for _ in range(7)]
    assert [client.send_request(encode_request()).status for client in clients] == [200] * 7
    return clients


def test_full_site_keeps_its_clients_and_answers_one_request_of_a_new_one(start_api, https):
    api = start_api(https, max_connections=8)
    clients = fill_site(api)
    for request, expected_status in 3 * [
        (encode_request(), 200),
        (encode_post(), 200),
        (encode_request("/v1/forecast/stream"), 503),
    ]:
        response = api.send_request(request)
        assert (response.status, response.headers["Connection"]) == (expected_status, "close")
    assert [client.send_request(encode_request()).status for client in clients] == [200] * 7
    clients[0].close()
    wait_until(lambda: "Connection" not in api.send_request(encode_request()).headers)


def test_new_client_replaces_the_connection_that_has_been_idle_longest(start_api, monkeypatch):
    monkeypatch.setattr(limits, "MIN_IDLE_S", 0)
    api = start_api(max_connections=8)
    idle_client, *clients = fill_site(api)
    clients.append(api.connect())
    for _ in range(2):
        assert [client.send_request(encode_request()).status for client in clients] == [200] * 7
    assert idle_client.read_until_closed() == b""


def test_clients_without_a_token_do_not_abort_a_post_to_a_full_site(start_api):
    api = start_api(max_connections=8)
    fill_site(api)
    uploader, request = api.connect(), encode_post(headers=["Expect: 100-continue"])
    assert uploader.send_request(request.removesuffix(READINGS_CSV)).status == 100
    assert [api.connect().read_until_closed() for _ in range(5)] == [b""] * 5
    assert uploader.send_request(READINGS_CSV).status == 200


def test_shed_client_gets_its_response_and_is_told_to_reconnect(api):
    client = api.connect()
    assert [client.send_request(encode_request()).status for _ in range(2)] == [200, 200]
    with api.pause_loop():
        api.server.limiter.shed_connections(1)
    response = client.send_request(encode_request())
    assert (response.status, response.headers["Connection"]) == (200, "close")


@pytest.mark.parametrize("data", [encode_request()[:-2], encode_post()[:-2]], ids=["head", "body"])
def test_slow_sender_times_out(start_api, https, data):
    api = start_api(https, transfer_timeout_s=0.5 if https else 0.05)
    client = api.connect()
    client.socket.sendall(data)
    assert client.read_until_closed() == b""
    assert api.server.counters.aborts_by_reason == {"timeout": 1}
    assert api.backend.stored_blocks == []


def test_incomplete_handshake_times_out(start_api):
    client = start_api(https=True, transfer_timeout_s=0.05).connect(use_tls=False)
    client.socket.sendall(b"\x16\x03\x01\x02\x00\x01")
    assert client.read_until_closed() == b""


def test_slow_reader_times_out_and_idle_client_does_not(start_api):
    api = start_api(transfer_timeout_s=0.05)
    idle_client = api.connect()
    assert idle_client.send_request(encode_request()).status == 200
    api.backend.forecast = build_large_forecast()
    api.connect().socket.sendall(encode_request())
    wait_until(lambda: api.server.counters.aborts_by_reason == {"timeout": 1})
    assert idle_client.send_request(encode_request("/healthz")).status == 200


def test_memory_limit_aborts_unauthenticated_senders_first(start_api, https):
    api = start_api(https, max_buffered_bytes=100_000)
    uploader, request = api.connect(), encode_post()
    uploader.socket.sendall(request[:-2])
    for _ in range(30):
        api.connect().socket.sendall(b"GET / HTTP/1.1\r\nX: " + b"a" * 10_000)
    wait_until(lambda: api.server.counters.aborts_by_reason["memory_limit"] >= 20)
    assert uploader.send_request(request[-2:]).status == 200


@pytest.mark.parametrize(
    ("hard_limit", "expected_count"), [(256, 64), (1024, 512), (10**6, 10_000)]
)
def test_descriptors_are_reserved_for_peers_and_stores(monkeypatch, hard_limit, expected_count):
    applied_limits = []
    monkeypatch.setattr(resource, "getrlimit", lambda _: (128, hard_limit))
    monkeypatch.setattr(resource, "setrlimit", lambda _, values: applied_limits.append(values))
    assert limits.reserve_descriptors(10_000) == expected_count
    assert applied_limits == [(min(hard_limit, 10_512), hard_limit)]


def test_memory_limit_spares_a_small_unfinished_request(start_api):
    api = start_api(max_buffered_bytes=100_000)
    client, request = api.connect(), encode_request()
    client.socket.sendall(request[:20])
    for _ in range(30):
        api.connect().socket.sendall(encode_post(b"x" * 10_000)[:-2])
    wait_until(lambda: api.server.counters.aborts_by_reason["memory_limit"] >= 20)
    assert client.send_request(request[20:]).status == 200


def test_clients_without_a_token_do_not_evict_an_authenticated_one(start_api):
    api = start_api(max_connections=8)
    client = api.connect()
    assert client.send_request(encode_request()).status == 200
    for _ in range(30):
        assert api.send_request(encode_request("/healthz", token=None)).status == 200
    assert client.send_request(encode_request()).status == 200


@pytest.mark.parametrize(("size", "expected"), [(65_536, 200), (65_537, 431), (69_000, 431)])
@pytest.mark.parametrize("encode", [encode_request, encode_post])
def test_head_limit_is_exact(api, encode, size, expected):
    padding_size = size - encode(headers=["X: "]).index(b"\r\n\r\n") - 4
    assert api.send_request(encode(headers=["X: " + "x" * padding_size])).status == expected


def test_memory_limit_counts_the_buffers_of_unfinished_handshakes(start_api):
    api = start_api(https=True)
    for _ in range(250):  # 186 fit
        api.connect(use_tls=False).socket.sendall(b"\x16\x03\x01\x00\x04\x01\x02\x00\x00")
    wait_until(lambda: api.server.counters.aborts_by_reason["memory_limit"] >= 50, 20)
    assert api.send_request(encode_request()).status == 200


def test_large_body_needs_no_temporary_directory(monkeypatch, tmp_path):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "absent"))
    body, fragments = RequestBody(), [bytes([index]) * 400_000 for index in range(5)]
    for fragment in fragments:
        body.append_bytes(fragment)
    forwarded = pickle.loads(pickle.dumps(body))
    assert forwarded.open_stream().read() == b"".join(fragments)


def test_transfer_timeout_does_not_run_while_a_post_is_stored(start_api):
    api = start_api(transfer_timeout_s=0.05)
    api.backend.disk_ready.clear()
    client = api.connect()
    client.socket.sendall(encode_post())
    wait_until(lambda: api.backend.store_call_count)
    api.connect().socket.sendall(encode_request()[:-2])
    wait_until(lambda: api.server.counters.aborts_by_reason)
    api.backend.disk_ready.set()
    assert client.read_response().status == 200
