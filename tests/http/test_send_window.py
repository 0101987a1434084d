import select
from math import inf

import pytest

from splitcast.http import send_window
from splitcast.http.send_window import set_send_limit
from tests.support.api import build_forecast, build_large_forecast, encode_post, encode_request
from tests.support.cluster import wait_until


@pytest.fixture(autouse=True)
def stopped_clock(monkeypatch):
    monkeypatch.setattr(send_window, "monotonic", lambda: 100.0)
    monkeypatch.setattr(send_window, "REPORTED_BYTES", 0)
    monkeypatch.setattr(send_window, "UNLIMITED_REPORTED_BYTES", 0)


def test_forecasts_wait_at_the_limit_and_posts_do_not(start_api, https):
    client, feed = (api := start_api(https)).connect(), api.connect()
    assert [client.send_request(encode_request()).status for _ in range(2)] == [200, 200]
    set_send_limit(api.table, sum(api.table.sent_bytes) + 5000, 5000, -inf)
    requests, body_bytes = api.server.limiter.requests, 0
    while not requests.waiting_count:
        client.socket.sendall(encode_request())
        wait_until(lambda: requests.waiting_count or select.select([client.socket], [], [], 0)[0])
        body_bytes += 0 if requests.waiting_count else len(client.read_response().body)
        assert body_bytes < 6000
    assert body_bytes > 2000
    assert feed.send_request(encode_post()).status == 200
    assert requests.waiting_count == 1
    set_send_limit(api.table, inf, 5000, -inf)
    assert client.read_response().status == 200


def test_limit_covers_all_processes_and_advances_while_the_main_server_is_late(api, monkeypatch):
    api.table.sent_bytes[1] = 20_000
    set_send_limit(api.table, 10_000, 10_000, -inf)
    assert api.send_request(encode_request("/healthz")).status == 200
    (client := api.connect()).socket.sendall(encode_request())
    wait_until(lambda: api.server.limiter.requests.waiting_count)
    monkeypatch.setattr(send_window, "monotonic", lambda: 101.0)
    assert client.read_response().status == 200


def test_events_wait_beyond_the_reserve(api):
    client = api.connect()
    client.send_request(encode_request("/v1/forecast/stream"))
    assert b"event: forecast\n" in [client.stream.readline() for _ in range(3)]
    set_send_limit(api.table, 0, 0, -inf)
    assert api.send_request(encode_request("/healthz")).status == 200
    wait_until(lambda: api.server.limiter.window.is_reserve_full)
    api.backend.forecast = build_forecast(origin=60)
    assert not select.select([client.socket], [], [], 0.3)[0]
    set_send_limit(api.table, inf, 0, -inf)
    assert client.stream.readline() == b"event: forecast\n"


def test_stream_that_missed_an_event_precedes_those_that_got_it(api):
    def publish_one_event(origin):
        with api.pause_loop():
            set_send_limit(api.table, sum(api.table.sent_bytes) + 1, 0, -inf)
            api.backend.forecast = build_forecast(origin=origin)
        (ready,), _, _ = select.select(sockets, [], [], 30)
        wait_until(lambda: api.server.limiter.window.is_reserve_full)
        ready.recv(1 << 20)
        return sockets.index(ready)

    clients = [api.connect() for _ in range(3)]
    for client in clients:
        client.send_request(encode_request("/v1/forecast/stream"))
        assert b"event: forecast\n" in [client.stream.readline() for _ in range(3)]
    sockets = [client.socket for client in clients]
    assert sorted(publish_one_event(60 * number) for number in (1, 2, 3)) == [0, 1, 2]


@pytest.mark.parametrize(("saturation_age_s", "expected_count"), [(0, 3), (1, 6), (inf, 8)])
def test_saturated_uplink_has_few_downloads_at_a_time(api, saturation_age_s, expected_count):
    api.backend.forecast = build_large_forecast()
    set_send_limit(api.table, inf, 0, 100 - saturation_age_s)
    assert api.send_request(encode_request()).status == 200
    clients = [api.connect() for _ in range(8)]
    wait_until(lambda: all(is_sent() for _, is_sent in api.server.limiter.window._downloads))
    for client in clients:
        client.socket.sendall(encode_request())
        assert client.stream.peek(1)
    statuses = [client.read_response().status for client in clients]
    assert statuses == [200] * expected_count + [503] * (8 - expected_count)
    wait_until(lambda: api.send_request(encode_request()).status == 200)
