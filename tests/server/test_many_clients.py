"""Many variants, streams and refusals at one large site."""

import gc
import json
import socket
import time
import weakref
from dataclasses import replace
from datetime import UTC, datetime
from hashlib import sha256
from itertools import permutations
from unittest.mock import Mock

import numpy as np
import pytest

from splitcast.http import large_response
from splitcast.server.forecast_formats import ResponseLayout
from splitcast.settings.api_access import NamedToken
from tests.support.api import build_forecast, build_large_forecast, encode_request
from tests.support.cluster import wait_until
from tests.support.forecasts import build_block_forecast

DETECTOR_COUNT = 3000
HORIZON_LISTS = [
    list(horizons) for count in (1, 2, 3) for horizons in permutations((15, 30, 60), count)
]
PARTNER_TOKEN = "partner-token-0123456789"


@pytest.fixture
def hub(start_api, monkeypatch):
    """Its cache has room for four variants, of which one may be DATEX II."""
    monkeypatch.setattr("splitcast.server.forecast_encoding.MAX_CACHED_ENTRIES", 1)
    monkeypatch.setattr("splitcast.server.forecast_encoding.MAX_CACHED_DATEX_ENTRIES", 1)
    monkeypatch.setattr("splitcast.server.layout_renderer.QUEUE_TIMEOUT_S", 60)
    api = start_api(max_buffered_bytes=2_000_000)
    api.backend.forecast = build_block_forecast(np.random.default_rng(0), DETECTOR_COUNT)
    return api


def format_query(horizons, format_name=None):
    return f"horizons={','.join(map(str, horizons))}" + (
        f"&format={format_name}" * bool(format_name)
    )


def send_requests(api, targets):
    """Return their clients. The server finds all requests at once."""
    clients = [api.connect() for _ in targets]
    with api.pause_loop():
        for client, target in zip(clients, targets, strict=True):
            client.socket.sendall(encode_request(target))
    return clients


def read_event(client):
    name, data, empty = (client.stream.readline() for _ in range(3))
    while name == b":\n":  # a heartbeat
        name, data, empty = empty, client.stream.readline(), client.stream.readline()
    assert empty == b"\n"
    return name.split()[1].decode(), json.loads(data.removeprefix(b"data: "))


def open_stream(api, query="", **options):
    client = api.connect()
    client.send_request(encode_request(f"/v1/forecast/stream?{query}", **options))
    assert read_event(client)[0] == "forecast"
    return client


def add_partner(api, **fields):
    token = NamedToken(sha256=sha256(PARTNER_TOKEN.encode()).hexdigest(), **fields)
    api.backend.update_settings(named_tokens={"partner": token})
    api.reload_server()


def observe_rendering(monkeypatch):
    """Return a list that gets the detector count of each layout that is created."""
    counts, set_up = [], ResponseLayout.__init__

    def set_up_layout(layout, detectors, variant):
        counts.append(len(detectors.ids))
        set_up(layout, detectors, variant)

    monkeypatch.setattr(ResponseLayout, "__init__", set_up_layout)
    return counts


@pytest.mark.parametrize(("format_name", "count"), [("csv", 15), ("datex2", 3)])
def test_whole_site_is_rendered_once_for_each_variant(hub, monkeypatch, format_name, count):
    counts = observe_rendering(monkeypatch)
    targets = [f"/v1/forecast?{format_query(x, format_name)}" for x in HORIZON_LISTS[:count]]
    for client in send_requests(hub, 2 * targets):
        assert client.read_response().body.count(b"detector-0") == DETECTOR_COUNT
    assert len(counts) <= count + 1  # with the default variant


def test_variant_that_gets_no_turn_is_refused(hub, monkeypatch):
    monkeypatch.setattr("splitcast.server.layout_renderer.QUEUE_TIMEOUT_S", 0)
    monkeypatch.setattr("splitcast.http.time_slices.MAX_SLICE_S", 0)
    monkeypatch.setattr("splitcast.http.time_slices.MIN_SLICE_S", 0)
    targets = [f"/v1/forecast?{format_query(x, 'csv')}" for x in HORIZON_LISTS[:2]]
    for client in (clients := [hub.connect() for _ in range(3)]):
        assert client.send_request(encode_request("/healthz")).status == 200
    with hub.pause_loop():
        for client, target in zip(clients, [*targets, "/v1/forecast"], strict=True):
            client.socket.sendall(encode_request(target))
    *responses, default = (client.read_response() for client in clients)
    answer, refusal = sorted(responses, key=lambda response: response.status)
    assert (answer.status, refusal.status, default.status) == (200, 503, 200)
    assert "too many combinations" in refusal.parse_json()["error"]


def test_small_requests_in_many_variants_cost_only_their_detectors(hub, monkeypatch):
    forecast, client, counts = hub.backend.forecast, hub.connect(), observe_rendering(monkeypatch)
    for row, horizons in enumerate(3 * HORIZON_LISTS):
        detector_id = forecast.detector_ids[row]
        target = f"/v1/forecast?detectors={detector_id}&{format_query(horizons)}"
        expected = [forecast.values[row, (15, 30, 60).index(x)] for x in horizons]
        values = client.send_request(encode_request(target)).parse_json()["forecasts"]
        assert values == {detector_id: pytest.approx(expected, abs=0.0051)}
    assert counts.count(DETECTOR_COUNT) == 4 and set(counts) == {1, DETECTOR_COUNT}


@pytest.mark.parametrize("selected_count", [30, 600, DETECTOR_COUNT])
def test_streams_in_many_variants_get_each_change(hub, monkeypatch, selected_count):
    forecast, counts = hub.backend.forecast, observe_rendering(monkeypatch)
    detectors = f"detectors={','.join(forecast.detector_ids[:selected_count])}&"
    prefix = "/v1/forecast/stream?" + detectors * (selected_count < DETECTOR_COUNT)
    clients = send_requests(hub, [prefix + format_query(x) for x in HORIZON_LISTS])
    assert {client.read_response().status for client in clients} == {200}
    for offset in (0, 1):
        hub.backend.forecast = replace(forecast, values=forecast.values + offset)
        for client, horizons in zip(clients, HORIZON_LISTS, strict=True):
            values = list(read_event(client)[1]["forecasts"].values())
            columns = [(15, 30, 60).index(x) for x in horizons]
            expected = forecast.values[:selected_count, columns] + offset
            np.testing.assert_allclose(values, expected, atol=0.0051)
    assert counts.count(DETECTOR_COUNT) <= 2 * len(HORIZON_LISTS)


def test_whole_site_is_answered_although_it_changes_in_every_iteration(hub):
    def change_forecast():
        hub.backend.forecast = replace(hub.backend.forecast, values=hub.backend.forecast.values + 1)
        hub.server.router._forecasts.answer_query(query)
        hub.loop.call_soon(change_forecast)

    query = f"format=csv&detectors={hub.backend.forecast.detector_ids[0]}".encode()
    hub.loop.call_soon_threadsafe(change_forecast)
    assert hub.send_request(encode_request("/v1/forecast?format=csv")).status == 200


@pytest.mark.parametrize("path", ["/v1/forecast/stream", "/metrics/forecasts"])
def test_large_bodies_of_many_clients_count_with_one_chunk_each(start_api, https, path):
    api = start_api(https, max_buffered_bytes=1_500_000)
    ids = tuple(f"{index:04000}" for index in range(2000))
    values = np.ones((len(ids), 3), np.float32)
    api.backend.forecast = build_forecast(detector_ids=ids, values=values, detector_flags={})
    clients = send_requests(api, [path] * 4)
    for client in clients:
        assert client.stream.peek(1)
    for client in clients:
        response = client.read_response()
        if path.endswith("stream"):
            assert tuple(read_event(client)[1]["forecasts"]) == ids
        else:
            assert len(response.body) == int(response.headers["Content-Length"]) > 24_000_000
    assert not api.server.counters.aborts_by_reason


def test_rows_that_are_discarded_before_the_first_chunk_end_the_connection():
    (rows := large_response.RowStore().add_rows([b"row"])).clear()
    with pytest.raises(ConnectionAbortedError):
        next(large_response.generate_chunks(b"", rows, b"", b""))


def test_streams_get_a_share_of_a_slow_loop(api, monkeypatch):
    clients, iteration_counts = [open_stream(api) for _ in range(60)], []
    monkeypatch.setattr("splitcast.http.time_slices.MIN_SLICE_S", 1e-6)  # one stream

    def block_loop():
        time.sleep(0.2)
        iteration_counts.append(len(iteration_counts))
        api.loop.call_soon(block_loop)

    api.loop.call_soon_threadsafe(block_loop)
    api.backend.forecast = build_forecast(origin=60)
    assert {read_event(client)[0] for client in clients} == {"forecast"}
    assert len(iteration_counts) < 30


def test_stream_and_running_download_are_never_idle(api, monkeypatch):
    async def drain_connections():
        api.server.limiter.drain_connections()

    stream, download = open_stream(api, "min_interval_s=600"), api.connect()
    api.backend.forecast = build_large_forecast()
    download.socket.sendall(
        encode_request("/v1/forecast?format=datex2", headers=["Connection: close"])
    )
    assert download.stream.peek(1)
    monkeypatch.setattr("splitcast.http.limits.MIN_IDLE_S", 0)
    api.run_coroutine(drain_connections())
    assert download.read_response().body.endswith(b"</d2:payload>\n")
    api.backend.forecast = None
    assert read_event(stream)[0] == "unavailable"


def test_waiting_stream_and_idle_connection_keep_no_old_forecast(api):
    client = api.connect()
    open_stream(api, "min_interval_s=600")
    assert {client.send_request(encode_request(headers=["X: 1"])).status for _ in range(2)} == {200}
    content = weakref.ref(api.backend.get_forecast().content)
    api.backend.forecast = build_forecast(origin=60)
    assert api.send_request(encode_request()).status == 200
    wait_until(lambda: gc.collect() >= 0 and content() is None, 10)


@pytest.mark.parametrize("is_revoked", [False, True])
def test_error_event_waits_for_no_change_or_heartbeat(api, monkeypatch, is_revoked):
    monkeypatch.setattr("splitcast.server.forecast_stream.HEARTBEAT_INTERVAL_S", 600)
    add_partner(api, requests_per_s=10, expires_at=datetime(2100, 1, 1, tzinfo=UTC))
    client = open_stream(api, "min_interval_s=600", token=PARTNER_TOKEN)
    if is_revoked:
        api.backend.update_settings(named_tokens={})
        api.reload_server()
    else:
        monkeypatch.setattr("splitcast.http.authentication.time", lambda: 5e9)
    assert read_event(client)[0] == "error"


def test_repeated_refusal_is_delayed_and_needs_no_parser(start_api, https, monkeypatch):
    monkeypatch.setattr("splitcast.http.rate_limits.monotonic", lambda: 1.0)
    add_partner(api := start_api(https), requests_per_s=1)
    client, request = api.connect(), encode_request("/v1/forecast?detectors=a", token=PARTNER_TOKEN)
    assert [client.send_request(request).status for _ in range(2)] == [200, 200]
    router = api.server.router
    monkeypatch.setattr(router, "answer_request", answer := Mock(wraps=router.answer_request))
    start_time = time.monotonic()
    response = client.send_request(request)
    assert (response.status, response.headers["Retry-After"]) == (429, "1")
    assert time.monotonic() - start_time > 0.2 and not answer.called
    client.socket.sendall(request)
    time.sleep(0.05)
    client.socket.sendall(encode_request("/healthz"))
    assert [client.read_response().status for _ in range(2)] == [429, 200]
    if not https:
        client.socket.sendall(request)
        client.socket.shutdown(socket.SHUT_WR)
        assert client.read_response().status == 429
    assert api.server.counters.responses_by_status[429] == 3 - https
