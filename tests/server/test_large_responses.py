import csv
import dataclasses
import json
import select

import numpy as np
import pytest

from splitcast.http import large_response, time_slices
from splitcast.server.forecast_formats import ResponseLayout
from tests.support.api import build_forecast, build_large_forecast, encode_request
from tests.support.cluster import wait_until
from tests.support.forecasts import build_block_forecast, change_forecast


@pytest.fixture
def large_api(start_api, https, monkeypatch):
    monkeypatch.setattr(time_slices, "MIN_SLICE_S", 0)
    api = start_api(https, max_buffered_bytes=300_000)
    api.backend.forecast = build_block_forecast(np.random.default_rng(0), 5000)
    return api


@pytest.mark.parametrize("headers", [[], ["Connection: close"]])
def test_response_above_the_memory_limit_arrives_whole(large_api, headers):
    client, detector_ids = large_api.connect(), large_api.backend.forecast.detector_ids
    assert client.send_request(encode_request("/v1/forecast?format=csv", "HEAD")).status == 200
    response = client.send_request(encode_request("/v1/forecast?format=csv", headers=headers))
    rows = list(csv.DictReader(response.body.decode().splitlines()))
    assert tuple(row["detector_id"] for row in rows) == detector_ids
    assert {row["missing_neighbors"] for row in rows} == {"s3"}
    if headers:
        assert client.read_until_closed() == b""
    else:
        assert (
            tuple(client.send_request(encode_request()).parse_json()["forecasts"]) == detector_ids
        )


def test_subset_is_answered_while_the_whole_site_is_rendered(large_api, monkeypatch):
    whole, subset = large_api.connect(), large_api.connect()
    request = encode_request(f"/v1/forecast?detectors={large_api.backend.forecast.detector_ids[0]}")
    assert subset.send_request(request).status == 200
    (connection,), poller = large_api.server.limiter._admitted, select.poll()
    poller.register(connection._descriptor, select.POLLIN)
    response_counts, render_block = [], ResponseLayout.render_block

    def observe_block(layout, index):
        if not response_counts:
            subset.socket.sendall(request)
            wait_until(lambda: poller.poll(0))  # it has arrived
        response_counts.append(large_api.server.counters.get_response_count())
        render_block(layout, index)

    monkeypatch.setattr(ResponseLayout, "render_block", observe_block)
    assert len(whole.send_request(encode_request()).parse_json()["forecasts"]) == 5000
    assert subset.read_response().status == 200
    assert (len(response_counts), response_counts[0], response_counts[-1]) == (99, 1, 2)


def test_stream_gets_no_event_for_another_block(large_api):
    forecast, client = large_api.backend.forecast, large_api.connect()
    own_row, other_row = forecast.block_rows[0][0], forecast.block_rows[1][0]
    client.send_request(
        encode_request(f"/v1/forecast/stream?detectors={forecast.detector_ids[own_row]}")
    )

    def read_step():
        _, data, _ = (client.stream.readline() for _ in range(3))
        return json.loads(data.removeprefix(b"data: "))["step"]

    assert read_step() == 100
    for row in (other_row, own_row):
        values, call_count = forecast.values.copy(), large_api.backend.forecast_call_count
        values[row] += 1
        forecast = dataclasses.replace(forecast, step=forecast.step + 1, values=values)
        large_api.backend.forecast = forecast
        wait_until(lambda count=call_count: large_api.backend.forecast_call_count > count + 3)
    assert read_step() == 102


def test_slow_reader_of_an_outdated_response_is_aborted_at_the_memory_limit(api, monkeypatch):
    monkeypatch.setattr(large_response, "MAX_RETAINED_BYTES", 500_000)
    api.backend.forecast, client = build_large_forecast(), api.connect()
    client.socket.sendall(encode_request())
    assert client.stream.peek(1)
    api.backend.forecast = dataclasses.replace(api.backend.forecast, origin=60)
    size = len(api.send_request(encode_request()).body)
    assert len(client.read_until_closed()) < size
    assert api.server.counters.aborts_by_reason == {"memory_limit": 1}


def test_download_outlasts_other_requests_for_the_whole_site(api, monkeypatch):
    """The two GeoJSON bodies share all entries but those of one block. Each exceeds the limit."""
    monkeypatch.setattr(large_response, "MAX_RETAINED_BYTES", 1_000_000)
    api.backend.forecast = forecast = build_block_forecast(np.random.default_rng(0), 10_000)
    request, client = encode_request("/v1/forecast?format=geojson"), api.connect()
    expected_body = api.send_request(request).body
    client.socket.sendall(request)
    assert client.stream.peek(1)
    values = forecast.values.copy()
    values[0] += 1
    api.backend.forecast = dataclasses.replace(forecast, values=values)
    assert len(api.send_request(request).body) > 1_000_000
    assert api.send_request(encode_request()).status == 200
    assert client.read_response().body == expected_body


def test_subset_has_the_joint_values_again_after_another_client_got_the_fallback(api):
    request, client = encode_request("/v1/forecast?detectors=a"), api.connect()
    assert [client.send_request(request).status for _ in range(2)] == [200, 200]
    joint, get_forecast = api.backend.get_forecast(), api.backend.get_forecast
    api.backend.forecast = build_forecast(values=np.ones((3, 3), np.float32))
    assert api.send_request(encode_request(headers=["X: 1"])).parse_json()["forecasts"]["a"][0] == 1
    api.backend.get_forecast = lambda: joint  # the same content object as before
    assert client.send_request(request).parse_json()["forecasts"]["a"][0] == 21.4
    assert get_forecast().content is not joint.content


def test_events_equal_the_responses_after_each_change(api):
    generator = np.random.default_rng(1)
    api.backend.forecast = forecast = build_block_forecast(generator, 8, block_size=2)
    query, client = f"?detectors={','.join(forecast.detector_ids[4:0:-1])}", api.connect()
    client.send_request(encode_request(f"/v1/forecast/stream{query}"))
    for _ in range(15):
        _, data, _ = (client.stream.readline() for _ in range(3))
        assert data == b"data: %b\n" % api.send_request(encode_request(f"/v1/forecast{query}")).body
        for _ in range(3):
            forecast = change_forecast(generator, forecast)
        api.backend.forecast = forecast = dataclasses.replace(
            forecast, latest_reading=forecast.step
        )
