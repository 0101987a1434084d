import asyncio
import select
import socket
import time
from functools import partial
from math import inf

import pytest

from splitcast.http import request_queue
from splitcast.http.limits import CLOSE_BATCH_SIZE
from tests.support.api import OPERATOR_TOKEN, encode_post, encode_request
from tests.support.cluster import wait_until


class ClosedPacer:
    """Permits no request."""

    max_delay_s = inf

    def get_pause_s(self):
        return 60.0


def call_on_loop(api, function, *arguments):
    async def call_function():
        function(*arguments)

    api.run_coroutine(call_function())


def connect_clients(api, count, **options):
    clients = [api.connect() for _ in range(count)]
    assert {client.send_request(encode_request(**options)).status for client in clients} == {200}
    return clients


def queue_requests(api, clients, **options):
    queue = api.server.limiter.requests
    expected_count = queue.waiting_count + len(clients)
    for client in clients:
        client.socket.sendall(encode_request(**options))
    wait_until(lambda: queue.waiting_count == expected_count)


def pause_queue(api):
    """Return a function that ends the pause."""
    queue, pacer = api.server.limiter.requests, ClosedPacer()
    call_on_loop(api, queue.add_pacer, pacer)
    return lambda: call_on_loop(api, queue.remove_pacer, pacer)


def record_responses_per_iteration(api, request_count):
    """Call it while the loop is paused. The list ends once `request_count` are answered."""
    counters, counts = api.server.counters, []
    initial_count = counters.get_response_count()

    def record_iteration():
        counts.append(counters.get_response_count() - initial_count - sum(counts))
        if sum(counts) < request_count:
            api.loop.call_soon(record_iteration)

    api.loop.call_soon_threadsafe(record_iteration)
    return counts


@pytest.mark.parametrize("is_held", [False, True])
def test_iteration_answers_few_of_the_waiting_requests(start_api, https, monkeypatch, is_held):
    monkeypatch.setattr(request_queue.CpuBudget, "is_spent", lambda _: True)
    api = start_api(https)
    clients, hold = connect_clients(api, 300 if https else 1100), api.loop.create_future()
    if is_held:
        call_on_loop(api, api.server.hold_requests, hold)
        for client in clients:
            client.socket.sendall(encode_request())
        wait_until(lambda: len(api.server.limiter._transfers) == len(clients))
    with api.pause_loop():
        for client in clients * (not is_held):
            client.socket.sendall(encode_request())
        counts = record_responses_per_iteration(api, len(clients))
        api.loop.call_soon_threadsafe(hold.set_result, None)
    assert {client.read_response().status for client in clients} == {200}
    wait_until(lambda: sum(counts) == len(clients))
    assert max(counts) <= 2 * request_queue.UNTIMED_REQUEST_COUNT + 4
    wait_until(lambda: not api.server.limiter.requests.is_active)


def test_iteration_closes_few_of_the_connections_that_have_ended(api):
    clients, counters, counts = connect_clients(api, 700), api.server.counters, []

    def record_iteration():
        counts.append(counters.open_connections)
        if counts[-1]:
            api.loop.call_soon(record_iteration)

    with api.pause_loop():
        for client in clients:
            client.close()
        api.loop.call_soon_threadsafe(record_iteration)
    wait_until(lambda: counts[-1:] == [0])
    assert max(map(int.__sub__, [700, *counts], counts)) <= CLOSE_BATCH_SIZE


def test_post_health_check_and_new_client_skip_the_queue(start_api, https):
    waiting, other = connect_clients(api := start_api(https), 2)
    resume_queue = pause_queue(api)
    queue_requests(api, [waiting])
    for request in 50 * [encode_post(), encode_request("/readyz")]:
        assert other.send_request(request).status == 200
    assert api.send_request(encode_request()).status == 200
    assert not select.select([waiting.socket], [], [], 0)[0]
    resume_queue()
    assert waiting.read_response().status == 200


def test_queued_request_of_a_client_that_has_left_is_not_answered(start_api, https):
    clients, counters = connect_clients(api := start_api(https), 10), api.server.counters
    resume_queue = pause_queue(api)
    queue_requests(api, clients)
    time.sleep(0.2)  # the clients' timeout
    for client in clients[:-1]:
        client.close()
    wait_until(lambda: counters.open_connections == 1)
    assert api.server.limiter.requests.timeout_count == 9
    resume_queue()
    assert clients[-1].read_response().status == 200
    wait_until(lambda: counters.get_response_count() == 11)


def test_queued_request_of_a_half_closed_client_is_answered(start_api, monkeypatch):
    monkeypatch.setattr("splitcast.http.handshake_queue.MAX_HALF_CLOSE_DELAY_S", 60)
    (client,) = connect_clients(api := start_api(https=False), 1)
    resume_queue = pause_queue(api)
    queue_requests(api, [client])
    client.socket.shutdown(socket.SHUT_WR)
    assert api.send_request(encode_request("/healthz")).status == 200  # the FIN has then arrived
    resume_queue()
    assert client.read_response().status == 200
    assert client.read_until_closed() == b""


@pytest.mark.parametrize("previous_request", [b"", encode_request()], ids=["alone", "pipelined"])
def test_post_that_timed_out_in_the_queue_is_not_stored(start_api, monkeypatch, previous_request):
    """Like a close_notify, the last byte hides from the kernel's times when the post arrived."""
    monkeypatch.setattr("splitcast.http.handshake_queue.MIN_ABANDONED_AGE_MS", 60_000)
    monkeypatch.setattr("splitcast.http.stall_detector.MIN_STALL_S", 60)
    monkeypatch.setattr(request_queue, "MAX_URGENT_COUNT", 0)
    (client,) = connect_clients(api := start_api(https=False), 1)
    resume_queue = pause_queue(api)
    client.socket.sendall(previous_request + encode_post())
    wait_until(lambda: api.server.limiter.requests.waiting_count)
    time.sleep(0.2)  # the client's timeout
    client.socket.sendall(b"\n")
    wait_until(lambda: api.server.limiter._transfers)
    client.socket.shutdown(socket.SHUT_WR)
    resume_queue()
    assert not previous_request or client.read_response().status == 200
    assert client.read_response().status == 503
    assert api.backend.store_call_count == 0


def test_input_that_follows_a_queued_request_is_answered_after_it(start_api, https):
    (client,) = connect_clients(api := start_api(https), 1)
    resume_queue = pause_queue(api)
    queue_requests(api, [client])
    client.socket.sendall(encode_request("/unknown"))
    wait_until(lambda: api.server.limiter._transfers)
    resume_queue()
    assert [client.read_response().status for _ in range(2)] == [200, 404]
    assert client.send_request(encode_request()).status == 200


def test_token_that_is_revoked_while_its_request_is_queued_gets_401(api):
    (client,) = connect_clients(api, 1)
    assert client.send_request(encode_request()).status == 200
    resume_queue = pause_queue(api)
    queue_requests(api, [client])
    api.backend.update_settings(read_tokens=("another-token-0123456789",))
    api.reload_server()
    resume_queue()
    assert client.read_response().status == 401


def test_tokens_take_turns(api):
    crowd, others = connect_clients(api, 20), connect_clients(api, 2, token=OPERATOR_TOKEN)
    queue, pacer = api.server.limiter.requests, ClosedPacer()
    call_on_loop(api, queue.add_pacer, pacer)
    queue_requests(api, crowd)
    queue_requests(api, others, token=OPERATOR_TOKEN)
    pacer.get_pause_s = lambda: 60.0 * (queue.waiting_count <= 18)
    pause_queue(api)()  # starts a slice
    assert [client.read_response().status for client in others] == [200, 200]
    assert queue.waiting_count == 18


@pytest.mark.parametrize(
    ("is_replica", "age_s", "expected_order"),
    [(False, 0.5, "abc"), (True, 0.05, "abc"), (True, 0.5, "cba"), (True, 1.5, "abc")],
)
def test_replica_answers_the_newest_first_until_the_oldest_would_time_out(
    monkeypatch, is_replica, age_s, expected_order
):
    async def answer_requests():
        queue, order = request_queue.RequestQueue(lambda: is_replica), []
        for name in "abc":
            queue.add_callback(None, partial(order.append, name))
        monkeypatch.setattr(request_queue, "monotonic", lambda: age_s)
        while queue.waiting_count:
            await asyncio.sleep(0)
        return "".join(order)

    monkeypatch.setattr(request_queue, "monotonic", lambda: 0.0)
    assert asyncio.run(answer_requests()) == expected_order


def test_request_waits_for_a_pacer_only_until_its_maximum_delay(api):
    (client,), pacer = connect_clients(api, 1), ClosedPacer()
    pacer.max_delay_s = 0.1
    call_on_loop(api, api.server.limiter.requests.add_pacer, pacer)
    start_time = time.monotonic()
    assert client.send_request(encode_request()).status == 200
    assert time.monotonic() - start_time >= 0.1
