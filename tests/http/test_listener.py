import asyncio
import errno
import socket
import ssl
import struct
import threading
import time
from contextlib import ExitStack, closing, suppress
from unittest.mock import Mock

import psutil
import pytest

from splitcast.http import limits, listener
from splitcast.http.handshake_policy import STORM, HandshakePolicy, Shares
from splitcast.http.request_queue import SLICE_S
from splitcast.http.server_table import ServerTable
from splitcast.system.clocks import read_monotonic
from tests.support.api import READ_TOKEN, RunningApi, encode_post, encode_request
from tests.support.cluster import wait_until

HANDSHAKE_RECORD_TYPE = b"\x16"


def encode_client_hello():
    output = ssl.MemoryBIO()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="localhost").do_handshake()
    return output.read()


def test_only_waiting_clients_get_a_handshake(start_api, monkeypatch):
    api, client_hello = start_api(https=True), encode_client_hello()
    contexts = api.server._tls_contexts
    monkeypatch.setattr(
        contexts, "select_contexts", create_session := Mock(wraps=contexts.select_contexts)
    )
    with api.pause_loop():
        clients = [api.connect(use_tls=False) for _ in range(100)]
        for index, client in enumerate(clients):
            client.socket.sendall(client_hello)
            if index % 10:
                client.close()
    assert [client.socket.recv(1) for client in clients[::10]] == [HANDSHAKE_RECORD_TYPE] * 10
    assert create_session.call_count == 10


def test_request_is_answered_between_queued_handshakes(start_api, monkeypatch):
    monkeypatch.setattr(HandshakePolicy, "select_shares", lambda *_: Shares(1, 512, SLICE_S, 0))
    api, client_hello = start_api(https=True), encode_client_hello()
    client, connection_counts = api.connect(), []
    assert client.send_request(encode_request()).status == 200

    get_forecast = api.backend.get_forecast

    def observe_request():
        connection_counts.append(api.server.counters.open_connections)
        if len(connection_counts) < 10:
            client.socket.sendall(encode_request())  # arrives in the next loop iteration
        return get_forecast()

    monkeypatch.setattr(api.backend, "get_forecast", observe_request)
    with api.pause_loop():
        for _ in range(50):
            api.connect(use_tls=False).socket.sendall(client_hello)
        client.socket.sendall(encode_request())
    wait_until(lambda: api.server.counters.open_connections == 51 and len(connection_counts) == 10)
    assert connection_counts[-1] <= 11


def record_handshake_batches(api, monkeypatch, client_count):
    """Return the size of each batch, and the requests' slice after it."""
    batches, start_handshakes = [], listener.Listener._start_handshakes

    def record_batch(self):
        queued_count = self._handshakes.client_count
        start_handshakes(self)
        size = queued_count - self._handshakes.client_count
        batches.append((size, self._limiter.requests.slice_s))

    monkeypatch.setattr(listener.Listener, "_start_handshakes", record_batch)
    with api.pause_loop():
        for _ in range(client_count):
            api.connect(use_tls=False)
    wait_until(lambda: sum(size for size, _ in batches) == client_count)
    return batches


def test_storm_shortens_the_slice_of_requests_until_no_client_waits(start_api, monkeypatch):
    monkeypatch.setattr(HandshakePolicy, "select_shares", lambda *_: STORM)
    batches = record_handshake_batches(start_api(https=True), monkeypatch, 30)
    assert batches == [(8, STORM.slice_s)] * 3 + [(6, SLICE_S)]


@pytest.mark.parametrize(
    ("token", "request_count", "expected_sizes"),
    [(READ_TOKEN, 1, [16, 6] + [1] * 8), (READ_TOKEN, 2, [1] * 30), (None, 1, [1] * 30)],
)
def test_connections_that_closed_after_one_request_are_replaced_in_a_flood(
    start_api, monkeypatch, token, request_count, expected_sizes
):
    monkeypatch.setattr("splitcast.http.handshake_policy.MAX_DELAY_S", -1)
    api = start_api(https=True)
    clients = [api.connect() for _ in range(20)]
    for _ in range(request_count):
        for client in clients:
            client.send_request(encode_request(token=token))
    for client in clients:
        client.close()
    wait_until(lambda: api.server.counters.open_connections == 0)
    batches = record_handshake_batches(api, monkeypatch, 30)
    assert [size for size, _ in batches] == expected_sizes


def test_policy_learns_the_delay_of_each_connections_first_request(start_api, monkeypatch):
    monkeypatch.setattr(HandshakePolicy, "count_handshake", count_handshake := Mock())
    monkeypatch.setattr(HandshakePolicy, "count_first_request", count_request := Mock())
    client = start_api(https=True).connect()
    wait_until(lambda: count_handshake.called)
    time.sleep(0.05)
    assert [client.send_request(encode_request()).status for _ in range(3)] == [200] * 3
    ((delay_s,),) = (call.args for call in count_request.call_args_list)
    assert 0.04 < delay_s < 60 and count_handshake.call_count == 1


def test_host_that_has_posted_gets_its_handshake_before_the_others(start_api, monkeypatch):
    def record_host(client):
        hosts.append(client.host)
        client.socket.close()

    api, hosts = start_api(https=True), []
    assert api.send_request(encode_post()).status == 200
    monkeypatch.setattr(api.listener, "_start_connection", record_host)
    with ExitStack() as stack:
        with api.pause_loop():
            for number in range(50, 0, -1):
                address, source = api.listener.socket.getsockname(), (f"127.0.0.{number}", 0)
                stack.enter_context(socket.create_connection(address, source_address=source))
        wait_until(lambda: len(hosts) == 50)
    assert hosts[0] == "127.0.0.1"


def test_backlog_is_short_while_clients_wait_long_in_the_kernel(start_api, monkeypatch):
    def read_backlog():
        info = api.listener.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)
        return struct.unpack("=28xI", info)[0]  # tcpi_sacked

    def record_backlog(client):
        backlogs.append(read_backlog())
        client.socket.close()

    monkeypatch.setattr(listener, "NORMAL", Shares(1, 4, SLICE_S, 0))
    monkeypatch.setattr(listener, "LATE_ACCEPT_PERIOD_S", 0)
    monkeypatch.setattr(listener, "SHORT_BACKLOG_S", 0.5)
    api, backlogs = start_api(https=True), []
    monkeypatch.setattr(api.listener, "_start_connection", record_backlog)
    initial_backlog = read_backlog()
    with api.pause_loop():
        for _ in range(8):
            api.connect(use_tls=False)
        time.sleep(0.3)
    wait_until(lambda: len(backlogs) == 8 and read_backlog() == initial_backlog)
    assert backlogs[0] == listener.SHORT_BACKLOG < initial_backlog


def test_silent_clients_replace_each_other_slowly(start_api, monkeypatch):
    api = start_api(https=True, max_connections=16)
    for _ in range(16):
        api.connect()
    batches = record_handshake_batches(api, monkeypatch, 30)
    assert [size for size, _ in batches] == [1] * 30


def test_full_site_refuses_new_clients_before_their_handshakes(start_api, monkeypatch):
    monkeypatch.setattr(listener, "monotonic", lambda: 1.0)
    monkeypatch.setattr(listener, "MAX_OVERFLOW_COUNT_PER_HOST", 2)
    api = start_api(https=True, max_connections=8)
    clients = [api.connect() for _ in range(7)]
    assert [client.send_request(encode_request()).status for client in clients] == [200] * 7
    assert [api.send_request(encode_post()).status for _ in range(2)] == [200, 200]
    for _ in range(20):
        with pytest.raises(OSError):
            api.connect().socket.sendall(encode_request())
    assert api.server.counters.aborts_by_reason["refused"] == 20
    assert [client.send_request(encode_request()).status for client in clients] == [200] * 7


@pytest.fixture
def two_servers(tmp_path):
    with closing(RunningApi(tmp_path, False, None)) as main:
        table, listening_socket = ServerTable(main.table.descriptor, 1), main.listener.socket.dup()
        with closing(RunningApi(tmp_path, False, None, table, listening_socket)) as extra:
            yield main, extra


def test_servers_share_the_connections_evenly(two_servers, monkeypatch):
    monkeypatch.setattr(listener, "MAX_DEFERRAL_S", 60)
    for _ in range(100):
        assert two_servers[0].send_request(encode_request()).status == 200
    first, second = (each.server.counters.open_connections for each in two_servers)
    assert first + second == 100 and abs(first - second) <= 4


def test_paused_server_leaves_no_new_client_waiting(two_servers):
    main, extra = two_servers
    with extra.pause_loop():
        assert {main.send_request(encode_request()).status for _ in range(20)} == {200}


def test_server_at_its_soft_limit_accepts_only_while_the_other_is_paused(two_servers, monkeypatch):
    main, extra = two_servers
    monkeypatch.setattr(listener, "MAX_DEFERRAL_S", 60)
    monkeypatch.setattr(listener, "MAX_LIMITED_DEFERRAL_S", 60)
    main.listener.soft_limit = 5
    assert {main.send_request(encode_request()).status for _ in range(50)} == {200}
    assert [each.server.counters.open_connections for each in two_servers] == [5, 45]
    monkeypatch.setattr(listener, "MAX_LIMITED_DEFERRAL_S", 0.01)
    with extra.pause_loop():
        assert {main.send_request(encode_request()).status for _ in range(20)} == {200}


def test_soft_limit_ends_when_the_other_servers_are_full(tmp_path, monkeypatch):
    monkeypatch.setattr(listener, "MAX_DEFERRAL_S", 60)
    monkeypatch.setattr(listener, "MAX_LIMITED_DEFERRAL_S", 60)
    api_limits = limits.ApiLimits(max_connections=32)  # which admits 28 clients
    with closing(RunningApi(tmp_path, False, api_limits)) as main:
        table, listening_socket = ServerTable(main.table.descriptor, 1), main.listener.socket.dup()
        with closing(RunningApi(tmp_path, False, api_limits, table, listening_socket)) as extra:
            main.listener.soft_limit = 5
            wait_until(
                lambda: (
                    main.send_request(encode_request()).status == 200
                    and main.server.counters.open_connections >= 20
                ),
                timeout_s=10,
            )
            assert extra.server.counters.open_connections >= 28


def test_accepting_resumes_after_descriptor_exhaustion(api, monkeypatch, caplog):
    def fail_accept(_):
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(listener, "ACCEPT_RETRY_DELAY_S", 0.01)
    with monkeypatch.context() as patch:
        patch.setattr(socket.socket, "_accept", fail_accept)
        client = api.connect()
        wait_until(lambda: "cannot accept API connections" in caplog.text)
    assert client.send_request(encode_request()).status == 200


def test_reset_connections_leak_no_descriptor(start_api, https):
    api = start_api(https)
    assert api.send_request(encode_request()).status == 200
    descriptor_count = psutil.Process().num_fds()
    for _ in range(200):
        client = api.connect(use_tls=False)
        client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.socket.sendall(encode_request())
        client.close()
    assert api.send_request(encode_request()).status == 200
    wait_until(lambda: api.server.counters.open_connections == 2)
    wait_until(lambda: psutil.Process().num_fds() <= descriptor_count + 2)


def test_requests_that_clients_abandoned_during_a_pause_are_not_answered(api):
    with api.pause_loop():
        for _ in range(20):
            client = api.connect()
            client.socket.sendall(encode_request())
            client.close()
        time.sleep(1.1)  # the kernel measures their age
    assert api.send_request(encode_request()).status == 200
    assert api.server.counters.get_response_count() == 1


@pytest.mark.parametrize(
    ("is_closed", "pause_s", "expected_status"),
    [(True, 1.1, 503), (False, 1.1, 200), (True, 0, 200)],
)
def test_post_that_its_client_abandoned_during_a_pause_is_not_stored(
    start_api, monkeypatch, is_closed, pause_s, expected_status
):
    if not pause_s:
        monkeypatch.setattr("splitcast.http.handshake_queue.MIN_ABANDONED_AGE_MS", 60_000)
        monkeypatch.setattr("splitcast.http.stall_detector.MIN_STALL_S", 60)
    client = (api := start_api(https=False)).connect()
    assert client.send_request(encode_request()).status == 200
    with api.pause_loop():
        client.socket.sendall(encode_post())
        if is_closed:
            client.socket.shutdown(socket.SHUT_WR)
        time.sleep(pause_s)
    assert client.read_response().status == expected_status
    assert api.backend.store_call_count == (expected_status == 200)


@pytest.fixture
def replicated_backend(monkeypatch):
    monkeypatch.setattr("tests.support.api.FakeBackend.has_replicas", lambda _: True)


def test_replica_drops_an_abandoned_post_whose_end_arrives_after_a_short_pause(
    replicated_backend, api
):
    client, post = api.connect(), encode_post()
    assert client.send_request(encode_request()).status == 200
    client.socket.sendall(post[:-1])
    assert api.send_request(encode_request()).status == 200
    with api.pause_loop():
        time.sleep(0.25)
        client.socket.sendall(post[-1:])
        client.socket.shutdown(socket.SHUT_WR)
    assert client.read_response().status == 503
    assert api.backend.store_call_count == 0


@pytest.mark.parametrize("has_replicas", [False, True])
@pytest.mark.parametrize("is_new_connection", [False, True])
def test_post_that_timed_out_during_a_short_pause_is_not_stored(
    start_api, monkeypatch, is_new_connection, has_replicas
):
    monkeypatch.setattr("tests.support.api.FakeBackend.has_replicas", lambda _: has_replicas)
    api = start_api()
    monkeypatch.setattr("splitcast.http.handshake_queue.MIN_ABANDONED_AGE_MS", 60_000)
    client = api.connect()
    assert client.send_request(encode_request()).status == 200
    with api.pause_loop():
        client = api.connect() if is_new_connection else client
        client.socket.sendall(encode_post())
        time.sleep(0.2)  # the client's timeout
        client.socket.shutdown(socket.SHUT_WR)
    assert client.read_response().status == 503
    assert api.backend.store_call_count == 0


@pytest.mark.parametrize(("is_late", "expected_status"), [(True, 503), (False, 200)])
def test_post_with_a_close_notify_is_stored_only_if_it_is_read_at_once(
    start_api, monkeypatch, is_late, expected_status
):
    monkeypatch.setattr("splitcast.http.handshake_queue.MIN_ABANDONED_AGE_MS", 60_000)
    monkeypatch.setattr("splitcast.http.handshake_queue.MAX_HALF_CLOSE_DELAY_S", 60)
    monkeypatch.setattr("splitcast.http.stall_detector.MIN_STALL_S", 60)
    if not is_late:
        monkeypatch.setattr("splitcast.server.https_connection.MAX_CLOSED_INPUT_AGE_S", 60)
    client, counters = (api := start_api(https=True)).connect(), api.server.counters
    assert client.send_request(encode_request()).status == 200
    with api.pause_loop():
        client.socket.sendall(encode_post())
        client.socket.setblocking(False)
        with suppress(ssl.SSLWantReadError):
            client.socket.unwrap()
        client.socket.shutdown(socket.SHUT_WR)
        time.sleep(0.05)
    wait_until(lambda: counters.get_response_count() == 2)
    assert counters.responses_by_status[503] == (expected_status == 503)
    assert api.backend.store_call_count == (expected_status == 200)


def test_posts_are_ordered_by_their_arrival_in_the_kernel(start_api, https, monkeypatch):
    client = (api := start_api(https)).connect()
    monkeypatch.setattr(api.backend, "store_post", store_post := Mock(wraps=api.backend.store_post))
    assert client.send_request(encode_request()).status == 200
    with api.pause_loop():
        send_times = [read_monotonic()]
        client.socket.sendall(encode_post())
        time.sleep(0.1)
        resume_time = read_monotonic()
    assert client.read_response().status == 200
    for _ in range(20):  # the kernel's clock is coarser than a round trip
        send_times.append(read_monotonic())
        assert client.send_request(encode_post()).status == 200
    arrival_times = [call.args[2] for call in store_post.call_args_list]
    assert arrival_times[0] < resume_time
    assert all(map(float.__le__, send_times, arrival_times))


def test_timeout_of_a_running_post_counts_from_its_arrival_in_the_kernel(api, monkeypatch):
    monkeypatch.setattr(
        api.backend, "forward_request", forward := Mock(wraps=api.backend.forward_request)
    )
    api.backend.disk_ready.clear()
    with api.pause_loop():
        (client := api.connect()).socket.sendall(encode_post())
        time.sleep(0.2)
    wait_until(lambda: api.backend.store_call_count)
    [request] = forward.call_args.args
    assert not request.is_abandoned()
    client.socket.shutdown(socket.SHUT_WR)
    wait_until(lambda: request.is_abandoned() is True)


def test_pipelined_post_of_a_client_that_has_timed_out_is_not_stored(replicated_backend, api):
    client = api.connect()
    api.backend.disk_ready.clear()
    client.socket.sendall(2 * encode_post())
    wait_until(lambda: api.backend.store_call_count)
    time.sleep(0.2)  # the client's timeout
    client.socket.shutdown(socket.SHUT_WR)
    assert api.send_request(encode_request()).status == 200  # the FIN has then arrived
    api.backend.disk_ready.set()
    assert [client.read_response().status for _ in range(2)] == [200, 503]
    assert api.backend.store_call_count == 1


def delay_requests(backend, monkeypatch, method_name):
    """Make `method_name` wait for `disk_ready`. Return an event that its first call sets."""
    has_started, forward_request = threading.Event(), backend.forward_request

    def wait_for_disk():
        has_started.set()
        backend.disk_ready.wait()
        backend.is_access_current = True

    async def forward_later(request):
        await asyncio.to_thread(wait_for_disk)
        return await forward_request(request)

    replacements = {
        "forward_request": lambda request: asyncio.create_task(forward_later(request)),
        "wait_for_access": lambda: asyncio.create_task(asyncio.to_thread(wait_for_disk)),
    }
    monkeypatch.setattr(backend, method_name, replacements[method_name])
    backend.is_access_current = method_name != "wait_for_access"
    backend.disk_ready.clear()
    return has_started


@pytest.mark.parametrize(
    ("method_name", "first_request", "expected_status"),
    [
        ("forward_request", encode_request("/v1/detectors"), 200),
        ("wait_for_access", encode_request("/v1/status"), 200),
        ("wait_for_access", encode_post(), 503),
    ],
    ids=["get-in-worker", "get-without-lease", "post-without-lease"],
)
def test_post_behind_a_request_that_has_timed_out_is_not_stored(
    replicated_backend, api, monkeypatch, method_name, first_request, expected_status
):
    monkeypatch.setattr("splitcast.http.stall_detector.MIN_STALL_S", 60)
    client, has_started = api.connect(), delay_requests(api.backend, monkeypatch, method_name)
    client.socket.sendall(first_request + encode_post())
    assert has_started.wait(30)
    time.sleep(0.2)  # the client's timeout
    client.socket.shutdown(socket.SHUT_WR)
    assert api.send_request(encode_request("/healthz")).status == 200  # the FIN has then arrived
    api.backend.disk_ready.set()
    assert [client.read_response().status for _ in range(2)] == [expected_status, 503]
    assert api.backend.store_call_count == 0


@pytest.mark.parametrize(
    "first_request", [encode_post(), encode_request("/v1/detectors")], ids=["post", "get"]
)
def test_half_closed_client_may_pipeline_slow_posts(
    replicated_backend, start_api, monkeypatch, first_request
):
    monkeypatch.setattr("splitcast.http.handshake_queue.MIN_ABANDONED_AGE_MS", 60_000)
    monkeypatch.setattr("splitcast.http.handshake_queue.MAX_HALF_CLOSE_DELAY_S", 1)
    monkeypatch.setattr("splitcast.http.stall_detector.MIN_STALL_S", 60)
    client = (api := start_api(https=False)).connect()
    delay_requests(api.backend, monkeypatch, "forward_request")
    client.socket.sendall(first_request + 2 * encode_post(), socket.MSG_MORE)  # with the FIN
    client.socket.shutdown(socket.SHUT_WR)
    time.sleep(1.2)
    api.backend.disk_ready.set()
    assert [client.read_response().status for _ in range(3)] == [200] * 3


@pytest.mark.parametrize("early_end", [0, -2])
def test_abandoned_post_whose_end_arrives_after_a_pause_is_not_stored(api, early_end):
    client, post = api.connect(), encode_post()
    assert client.send_request(encode_request()).status == 200
    client.socket.sendall(post[:early_end])
    assert api.send_request(encode_request()).status == 200
    with api.pause_loop():
        client.socket.sendall(post[early_end:-1])
        time.sleep(2.1)
        client.socket.sendall(post[-1:])
        client.socket.shutdown(socket.SHUT_WR)
    assert client.read_response().status == 503
    assert api.backend.store_call_count == 0


def test_burst_of_handshakes_is_not_aborted(start_api):
    api, client_hello = start_api(https=True), encode_client_hello()
    clients = [api.connect(use_tls=False) for _ in range(limits.reserve_descriptors(1500) // 2)]
    for client in clients:
        client.socket.sendall(client_hello)
        assert client.socket.recv(1) == HANDSHAKE_RECORD_TYPE
    assert not api.server.counters.aborts_by_reason
