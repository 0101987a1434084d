import asyncio
import dataclasses
import json
import select
import time
from datetime import UTC, datetime
from hashlib import sha256
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from splitcast.server.configuration_watcher import ConfigurationWatcher
from splitcast.server.forecast_stream import StreamHub
from splitcast.server.head_cache import HeadCache
from splitcast.settings.api_access import NamedToken
from tests.support.api import build_forecast, build_large_forecast, encode_post, encode_request
from tests.support.browser import open_page
from tests.support.cluster import wait_until

PARTNER_TOKEN = "partner-token-0123456789"


def add_partner(api, requests_per_s=1000, expires_at=None):
    digest = sha256(PARTNER_TOKEN.encode()).hexdigest()
    token = NamedToken(sha256=digest, requests_per_s=requests_per_s, expires_at=expires_at)
    api.backend.update_settings(named_tokens={"partner": token})
    api.reload_server()


def open_stream(api, query="", **options):
    client = api.connect()
    response = client.send_request(encode_request(f"/v1/forecast/stream{query}", **options))
    assert (response.status, response.headers["Content-Type"]) == (200, "text/event-stream")
    return client


def read_event(client):
    name, data, empty = (client.stream.readline() for _ in range(3))
    assert empty == b"\n"
    return name.removeprefix(b"event: ").strip().decode(), json.loads(data.removeprefix(b"data: "))


def test_replica_with_outdated_access_answers_no_token(api):
    add_partner(api)
    api.backend.is_access_current = False
    for request in (
        encode_request("/v1/status"),
        encode_request("/metrics"),
        encode_request("/v1/forecast"),
        encode_request("/v1/status", token=PARTNER_TOKEN),
        encode_request("/v1/status", token="a-token-that-may-be-new"),
        encode_request("/v1/archive"),
        encode_post(),
    ):
        assert api.send_request(request).status == 503
    assert api.backend.store_call_count == 0


def test_named_token_only_reads_until_it_is_revoked(api):
    add_partner(api)
    client, request = api.connect(), encode_request(token=PARTNER_TOKEN)
    assert [client.send_request(request).status for _ in range(2)] == [200, 200]
    assert api.send_request(encode_post(token=PARTNER_TOKEN)).status == 403
    assert api.send_request(encode_request("/v1/series", token=PARTNER_TOKEN)).status == 403
    stream = open_stream(api, token=PARTNER_TOKEN)
    assert read_event(stream)[0] == "forecast"
    api.backend.update_settings(named_tokens={})
    api.reload_server()
    api.backend.forecast = build_forecast(origin=1704699120)
    assert client.send_request(request).status == 401
    assert read_event(stream) == ("error", {"error": "the bearer token is not valid for this site"})
    assert stream.read_until_closed() == b""


@pytest.mark.parametrize("is_revoked", [False, True])
def test_stream_waits_for_the_reload_of_changed_tokens(api, is_revoked):
    add_partner(api)
    stream, hold = open_stream(api, token=PARTNER_TOKEN), api.loop.create_future()
    assert read_event(stream)[0] == "forecast"
    with api.pause_loop():
        api.server.hold_requests(hold)
        api.backend.forecast = build_forecast(origin=1704699120)
    assert not select.select([stream.socket], [], [], 0.3)[0]
    assert api.send_request(encode_request("/healthz")).status == 200  # the streams' timer has run
    if is_revoked:
        api.backend.update_settings(named_tokens={})
        api.reload_server()
    api.server.hold_requests(api.loop.create_future())  # constant changes must not starve it
    api.loop.call_soon_threadsafe(hold.set_result, None)
    assert read_event(stream)[0] == ("error" if is_revoked else "forecast")


def test_streams_resume_from_a_hold_without_a_timer(monkeypatch):
    async def count_visits():
        loop = asyncio.get_running_loop()
        hold, stream = loop.create_future(), Mock()
        hub = StreamHub(Mock(), lambda: None if hold.done() else hold, Mock())
        hub.add_stream(Mock(), stream)
        await asyncio.sleep(0)
        counts = [stream.write_due_event.call_count]
        hold.set_result(None)
        for _ in range(3):
            await asyncio.sleep(0)
        return [*counts, min(stream.write_due_event.call_count, 1)]

    monkeypatch.setattr("splitcast.http.time_slices.MIN_SLICE_S", 60.0)
    assert asyncio.run(count_visits()) == [0, 1]


def test_named_token_expires_without_a_reload(api, monkeypatch):
    add_partner(api, expires_at=datetime(2100, 1, 1, tzinfo=UTC))
    client, request = api.connect(), encode_request(token=PARTNER_TOKEN)
    assert [client.send_request(request).status for _ in range(2)] == [200, 200]
    monkeypatch.setattr("splitcast.http.authentication.time", lambda: 5e9)
    response = client.send_request(request)
    assert (response.status, "expired" in response.parse_json()["error"]) == (401, True)


def test_rate_limit_spans_connections_and_spares_other_tokens(api, monkeypatch):
    now = [1.0]
    monkeypatch.setattr("splitcast.http.rate_limits.monotonic", lambda: now[0])
    add_partner(api, requests_per_s=2)
    request = encode_request(token=PARTNER_TOKEN)
    responses = [api.send_request(request) for _ in range(5)]
    assert [response.status for response in responses] == [200] * 4 + [429]
    assert responses[-1].headers["Retry-After"] == "1"
    assert api.send_request(encode_request()).status == 200
    now[0] += 0.5
    assert api.send_request(request).status == 200
    start = time.monotonic()
    assert api.send_request(request).status == 429
    assert time.monotonic() - start > 0.2


@pytest.mark.parametrize("query", ["", "?detectors=a", "?format=csv", "?format=geojson"])
def test_validator_matches_only_while_all_but_the_steps_is_unchanged(api, query):
    client = api.connect()
    entity_tag = client.send_request(encode_request(f"/v1/forecast{query}")).headers["ETag"]
    request = encode_request(f"/v1/forecast{query}", headers=[f'If-None-Match: "x", {entity_tag}'])
    for step in (101, 102):
        api.backend.forecast = build_forecast(step=step, neighbor_steps={"s2": step - 1})
        response = client.send_request(request)
        assert (response.status, response.headers["ETag"]) == (304, entity_tag)
        assert response.headers["Splitcast-Step"] == str(step)
        assert json.loads(response.headers["Splitcast-Neighbor-Steps"]) == {"s2": step - 1}
    for changes in (
        {"values": np.ones((3, 3), np.float32)},
        {"origin": 1704699120},
        {"detector_flags": {"stale": ["a"]}},
        {"mode": "local_only", "neighbor_steps": {}, "missing_neighbors": ("s2", "s3")},
        {"neighbor_steps": {"s3": 99}, "missing_neighbors": ("s2",)},
    ):
        api.backend.forecast = build_forecast(**changes)
        assert client.send_request(request).status == 200
    api.backend.forecast = None
    assert client.send_request(request).status == 503


def test_validator_survives_a_suffix_from_a_compressing_proxy(api):
    entity_tag = api.send_request(encode_request("/v1/forecast")).headers["ETag"]
    request = encode_request("/v1/forecast", headers=[f'If-None-Match: {entity_tag[:-1]}-gzip"'])
    assert api.send_request(request).status == 304


@pytest.mark.parametrize(("value", "expected"), [("*", 200), ('"other"', 412)])
def test_if_match_is_evaluated_on_every_request(api, value, expected):
    client, request = api.connect(), encode_request("/v1/forecast", headers=[f"If-Match: {value}"])
    assert [client.send_request(request).status for _ in range(3)] == [expected] * 3


def test_stream_ignores_a_later_request_with_cached_headers(api):
    client = api.connect()
    assert [client.send_request(encode_request()).status for _ in range(2)] == [200, 200]
    client.send_request(encode_request("/v1/forecast/stream?min_interval_s=0"))
    assert read_event(client)[0] == "forecast"
    client.socket.sendall(encode_request())
    assert api.send_request(encode_request()).status == 200  # the loop has read both requests
    api.backend.forecast = None
    assert read_event(client)[0] == "unavailable"


def test_stream_sends_each_change_of_the_selected_values(start_api, https):
    api = start_api(https)
    client = open_stream(api, "?detectors=a&horizons=15&min_interval_s=0")
    assert read_event(client)[1]["forecasts"] == {"a": [21.4]}
    api.backend.forecast, call_count = build_forecast(step=101), api.backend.forecast_call_count
    wait_until(lambda: api.backend.forecast_call_count > call_count + 2)
    api.backend.forecast = build_forecast(step=102, values=np.ones((3, 3), np.float32))
    name, document = read_event(client)
    assert (name, document["step"], document["forecasts"]) == ("forecast", 102, {"a": [1]})
    api.backend.forecast = None
    assert read_event(client)[0] == "unavailable"
    api.backend.forecast = build_forecast(step=103)
    assert read_event(client)[1]["step"] == 103
    client.close()
    wait_until(lambda: api.server.counters.open_connections == 0)


def test_slow_stream_reader_skips_forecasts(api):
    api.backend.forecast = build_large_forecast()
    client = open_stream(api)
    assert client.stream.peek(1)  # the first event has begun
    for step in (101, 102):
        call_count = api.backend.forecast_call_count
        api.backend.forecast = build_forecast(step=step, origin=60 * step)
        wait_until(lambda count=call_count: api.backend.forecast_call_count > count + 1)
    assert [read_event(client)[1]["step"] for _ in range(2)] == [100, 102]


def test_stream_outlives_the_transfer_timeout_with_heartbeats(start_api, monkeypatch):
    monkeypatch.setattr("splitcast.server.forecast_stream.HEARTBEAT_INTERVAL_S", 0.4)
    client = open_stream(start_api(transfer_timeout_s=0.2))
    read_event(client)
    assert client.stream.read(3) == b":\n\n"


@pytest.mark.parametrize("query", ["detectors=x", "format=csv", "min_interval_s=-1"])
def test_invalid_stream_query_is_rejected(api, query):
    assert api.send_request(encode_request(f"/v1/forecast/stream?{query}")).status == 400


def test_request_waits_for_a_forecast_that_is_about_to_change(api):
    client = api.connect()
    assert client.send_request(encode_request()).status == 200
    for forecast, expected_status in ((build_forecast(step=101), 200), (None, 503)):
        future = api.loop.create_future()
        api.backend.forecast, api.backend.forecast_future = None, future
        client.socket.sendall(encode_request())
        assert api.send_request(encode_request("/healthz")).status == 200
        api.backend.forecast, api.backend.forecast_future = forecast, None
        api.loop.call_soon_threadsafe(future.set_result, None)
        assert client.read_response().status == expected_status


def test_held_request_counts_once_and_a_status_is_held_too(api, monkeypatch):
    monkeypatch.setattr("splitcast.http.rate_limits.monotonic", lambda: 1.0)
    add_partner(api, requests_per_s=2)  # which allows four requests
    client = api.connect()
    assert client.send_request(encode_request(token=PARTNER_TOKEN)).status == 200
    for path in ("/v1/forecast", "/v1/forecast", "/v1/status"):
        future = api.loop.create_future()
        api.backend.forecast, api.backend.forecast_future = None, future
        client.socket.sendall(encode_request(path, token=PARTNER_TOKEN))
        wait_until(lambda future=future: future._callbacks, 10)
        api.backend.forecast, api.backend.forecast_future = build_forecast(), None
        api.loop.call_soon_threadsafe(future.set_result, None)
        assert client.read_response().status == 200


def test_browser_reads_forecasts_only_from_an_allowed_origin(start_api):
    api, other = start_api(), start_api()
    url, origin = (
        f"http://127.0.0.1:{each.backend.configuration.settings.api_port}" for each in (api, other)
    )
    script = """([url, token]) => fetch(url, {headers: {Authorization: `Bearer ${token}`}})
        .then((response) => [response.status, response.headers.has("ETag")])"""
    add_partner(api)
    api.backend.update_settings(cors_origins=("https://example.org",))
    api.reload_server()
    for method in ("OPTIONS", "GET"):
        response = api.send_request(encode_request(method=method, headers=[f"Origin: {origin}"]))
        assert "Access-Control-Allow-Origin" not in response.headers
    with open_page() as page:
        page.goto(f"{origin}/healthz")
        arguments = [f"{url}/v1/forecast", PARTNER_TOKEN]
        for allowed in (origin, "*"):
            api.backend.update_settings(cors_origins=("https://example.org", allowed))
            api.reload_server()
            assert [page.evaluate(script, arguments) for _ in range(2)] == [[200, True]] * 2
            assert page.evaluate(script, [arguments[0], "unknown"]) == [401, False]


def test_stream_reports_an_outage_within_its_minimum_interval(api):
    client = open_stream(api, "?min_interval_s=600")
    assert read_event(client)[0] == "forecast"
    api.backend.forecast = None
    assert read_event(client)[0] == "unavailable"


@pytest.fixture
def rate_clock(monkeypatch):
    now = [1.0]
    monkeypatch.setattr("splitcast.http.rate_limits.monotonic", lambda: now[0])
    return now


def open_partner_streams(api, count):
    """Return streams that have had their first event and have used up the token's burst."""
    add_partner(api, requests_per_s=count / 2)
    clients = [open_stream(api, token=PARTNER_TOKEN) for _ in range(count)]
    assert [read_event(client)[0] for client in clients] == ["forecast"] * count
    return clients


def test_stream_reports_an_outage_beyond_the_rate_limit(api, rate_clock):
    (client,) = open_partner_streams(api, 1)
    api.backend.forecast = None
    assert read_event(client)[0] == "unavailable"


def test_an_outage_does_not_start_the_minimum_interval(api):
    api.backend.forecast = None
    client = open_stream(api, "?min_interval_s=600")
    assert read_event(client)[0] == "unavailable"
    api.backend.forecast = build_forecast()
    assert read_event(client)[0] == "forecast"


def test_streams_of_a_token_share_its_rate_round_robin(api, rate_clock, monkeypatch):
    monkeypatch.setattr("splitcast.http.time_slices.MIN_SLICE_S", 60.0)
    sockets = {client.socket: client for client in open_partner_streams(api, 4)}
    served_sockets = set()
    for step in range(101, 105):
        api.backend.forecast = build_forecast(step=step, origin=60 * step)
        call_count = api.backend.forecast_call_count
        wait_until(lambda count=call_count: api.backend.forecast_call_count > count + 10)
        api.loop.call_soon_threadsafe(rate_clock.__setitem__, 0, rate_clock[0] + 0.5)
        (readable,) = select.select(sockets, [], [], 60)[0]
        assert read_event(sockets[readable])[1]["step"] == step
        served_sockets.add(readable)
    assert len(served_sockets) == 4


def test_stream_ends_if_the_rate_limit_withholds_an_event(api, rate_clock, monkeypatch):
    monkeypatch.setattr("splitcast.server.forecast_stream.MAX_RATE_DELAY_S", 0.0)
    clients = open_partner_streams(api, 4)
    api.backend.forecast = build_forecast(origin=1704699120)
    name, document = read_event(clients[0])
    assert (name, "exceeds its 2 requests" in document["error"]) == ("error", True)
    assert clients[0].read_until_closed() == b""


def test_stream_sends_a_change_of_the_manifest(api):
    api.backend.forecast = build_forecast(speed=np.ones((3, 3), np.float32))
    client = open_stream(api, "?include=speed")
    assert read_event(client)[1]["speed_unit"] == "km/h"
    manifest = api.backend.configuration.manifest
    manifest = replace(manifest, parameters=replace(manifest.parameters, speed_unit="unspecified"))
    configuration = dataclasses.replace(api.backend.configuration, manifest=manifest)

    async def apply_configuration():  # in one callback, as a site does
        api.backend.configuration = configuration
        api.server.reload()

    api.run_coroutine(apply_configuration())
    assert read_event(client)[1]["speed_unit"] == "unspecified"


def test_slow_reload_refuses_requests_instead_of_accepting_the_previous_tokens(start_api):
    add_partner(api := start_api(job_timeout_s=0.2))
    client, request = api.connect(), encode_request(token=PARTNER_TOKEN)
    assert [client.send_request(request).status for _ in range(2)] == [200, 200]

    async def report_change():
        watcher = ConfigurationWatcher(api.server.hold_requests)
        watcher._handle_signal()
        return await watcher.wait_for_change(None)

    assert read_event(stream := open_stream(api))[0] == "forecast"
    release_requests = api.run_coroutine(report_change())
    assert read_event(stream)[0] == "unavailable"
    assert client.send_request(encode_request("/readyz")).status == 503
    for each in (request, request, encode_post()):
        response = client.send_request(each)
        assert (response.status, b"tokens have not been read" in response.body) == (503, True)
    assert client.send_request(encode_request("/healthz")).status == 200
    api.backend.update_settings(named_tokens={})
    api.reload_server()
    with api.pause_loop():
        api.loop.call_soon_threadsafe(release_requests)
    wait_until(lambda: client.send_request(request).status == 401)
    assert client.send_request(encode_request()).status == 200
    assert read_event(stream)[0] == "forecast"
    assert api.backend.store_call_count == 0


def test_change_of_the_tokens_during_a_request_leaves_no_cached_head(api, monkeypatch):
    cache, add_request = api.server.router.head_cache, HeadCache.add_request

    def add_request_after_signal(*arguments):
        api.server.hold_requests(api.loop.create_future())
        add_request(*arguments)

    monkeypatch.setattr(HeadCache, "add_request", add_request_after_signal)
    assert api.send_request(encode_request()).status == 200
    assert cache.find_head(encode_request()).answer_request(encode_request(), 0.0) is None
