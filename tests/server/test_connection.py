import socket
import time
from email.utils import parsedate_to_datetime

import pytest

from tests.support.api import (
    READINGS_CSV,
    build_forecast,
    build_large_forecast,
    encode_post,
    encode_request,
)
from tests.support.cluster import wait_until


@pytest.fixture
def api(start_api, https):
    return start_api(https)


def test_head_has_the_headers_of_get_and_no_body(api):
    client = api.connect()
    heads = [client.send_request(encode_request(method="HEAD")) for _ in range(2)]
    response = client.send_request(encode_request())
    for message in (*heads, response):
        del message.headers["Date"]
    assert [head.headers.items() for head in heads] == [response.headers.items()] * 2


@pytest.mark.parametrize(
    "request_bytes",
    [
        encode_request(method="HEAD", body=b"x"),
        encode_request(method="HEAD", headers=["Host: other"]),
        encode_request(method="HEAD", headers=["X: " + "x" * 80_000]),
    ],
    ids=["body", "host", "size"],
)
def test_rejected_head_request_gets_no_body(api, request_bytes):
    client = api.connect()
    assert client.send_request(request_bytes).status in (400, 431)
    assert client.read_until_closed() == b""


def test_every_response_has_the_current_date(api):
    client = api.connect()
    for request in (encode_request(), encode_request(), encode_post(), b"not HTTP\r\n\r\n"):
        (date,) = client.send_request(request).headers.get_all("Date")
        assert abs(parsedate_to_datetime(date).timestamp() - time.time()) < 30


def test_pipelined_responses_keep_their_order(api):
    client = api.connect()
    names = "abb" * 100
    client.socket.sendall(
        b"".join(encode_request(f"/v1/forecast?detectors={name}") for name in names)
    )
    for name in names:
        assert list(client.read_response().parse_json()["forecasts"]) == [name]


def test_forecast_behind_a_slow_post_is_computed_when_it_is_written(api):
    client = api.connect()
    api.backend.disk_ready.clear()
    client.socket.sendall(encode_post() + encode_request())
    wait_until(lambda: api.backend.store_call_count == 1)
    assert api.send_request(encode_request()).parse_json()["step"] == 100
    client.socket.sendall(encode_request())
    assert api.server.counters.responses_by_status == {200: 1}
    api.backend.forecast = build_forecast(step=101)
    api.backend.disk_ready.set()
    assert client.read_response().parse_json()["accepted"] == 1
    assert [client.read_response().parse_json()["step"] for _ in range(2)] == [101, 101]


def test_forecast_behind_a_slow_reader_is_computed_when_it_is_written(api):
    api.backend.forecast = build_large_forecast()
    client = api.connect()
    client.socket.sendall(encode_request() * 3)
    wait_until(lambda: api.backend.forecast_call_count >= 1)
    assert api.send_request(encode_request("/healthz")).status == 200
    assert api.backend.forecast_call_count == 1
    api.backend.forecast = build_forecast(step=101)
    assert [client.read_response().parse_json()["step"] for _ in range(3)] == [100, 101, 101]
    assert client.send_request(encode_request()).status == 200


def test_body_that_equals_a_cached_request_is_not_answered(api):
    client, body = api.connect(), encode_request()
    assert client.send_request(body).status == 200
    head = encode_post(body, headers=["Expect: 100-continue"]).removesuffix(body)
    assert client.send_request(head).status == 100
    assert client.send_request(body).status == 400


def test_chunked_body_with_expect_continue(api):
    client = api.connect()
    head = encode_post(b"", headers=["Transfer-Encoding: chunked", "Expect: 100-continue"])
    assert client.send_request(head).status == 100
    chunks = b"".join(b"1\r\n%c\r\n" % byte for byte in READINGS_CSV) + b"0\r\n\r\n"
    assert client.send_request(chunks).parse_json()["accepted"] == 1


def test_continue_is_not_sent_for_the_next_request(api):
    client, request = api.connect(), encode_request()
    post = encode_post(headers=["Expect: 100-continue"])
    assert client.send_request(post + request[:10]).status == 200
    assert client.send_request(request[10:]).status == 200


def test_continue_is_not_sent_to_an_http_1_0_client(api):
    request = encode_post(headers=["Expect: 100-continue"]).replace(b"HTTP/1.1", b"HTTP/1.0")
    client = api.connect()
    client.socket.sendall(request.removesuffix(READINGS_CSV))
    assert api.send_request(encode_request()).status == 200  # the head has now been parsed
    assert client.send_request(READINGS_CSV).status == 200


def test_large_body_is_received_completely(api):
    rows = "".join(f"{1700000040 + 60 * index},a,5\n" for index in range(30_000))
    response = api.send_request(encode_post(f"timestamp,detector_id,flow\n{rows}".encode()))
    assert response.parse_json()["accepted"] == 30_000


def test_unauthorized_body_is_rejected_instead_of_continued(api):
    request = encode_post(token=None, headers=["Expect: 100-continue"])
    assert api.send_request(request.removesuffix(READINGS_CSV)).status == 401


def test_client_that_sends_an_oversized_body_receives_the_error(api):
    response = api.send_request(encode_post(b"x" * 9_000_000))
    assert (response.status, response.headers["Connection"]) == (413, "close")
    assert "8388608 bytes" in response.parse_json()["error"]


def test_malformed_request_is_answered_after_earlier_requests(api):
    client = api.connect()
    client.socket.sendall(encode_post() + b"not HTTP\r\n\r\n")
    assert [client.read_response().status for _ in range(2)] == [200, 400]
    assert client.read_until_closed() == b""


@pytest.mark.parametrize(
    "request_bytes",
    [
        encode_request(headers=["Connection: close"]),
        encode_request().replace(b"HTTP/1.1", b"HTTP/1.0"),
        encode_request(headers=["Connection: keep-alive"]).replace(b"HTTP/1.1", b"HTTP/1.0"),
        b"GET /healthz HTTP/1.0\r\nProxy-Connection: keep-alive\r\n\r\n",
    ],
)
def test_connection_closes_without_keep_alive(api, request_bytes):
    for _ in range(2):
        client = api.connect()
        response = client.send_request(request_bytes)
        assert (response.status, response.headers["Connection"]) == (200, "close")
        assert client.read_until_closed() == b""
        client.close()
    wait_until(lambda: api.server.counters.open_connections == 0)


def test_half_closed_client_receives_its_responses(start_api):
    client = start_api().connect()
    client.socket.sendall(encode_post() + encode_request())
    client.socket.shutdown(socket.SHUT_WR)
    assert [client.read_response().status for _ in range(2)] == [200, 200]
    assert client.read_until_closed() == b""


def test_disconnect_during_a_post_releases_the_connection(api):
    api.backend.disk_ready.clear()
    client = api.connect()
    client.socket.sendall(encode_post() + encode_request() * 50)
    wait_until(lambda: api.backend.store_call_count == 1)
    client.close()
    api.backend.disk_ready.set()
    wait_until(lambda: api.server.counters.open_connections == 0)
    assert len(api.backend.stored_blocks) == 1
