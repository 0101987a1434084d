import random
import tracemalloc

import pytest

from splitcast.http.request_parser import MAX_BODY_BYTES, MAX_FEED_BYTES, RequestParser
from splitcast.http.responses import HttpError
from tests.support.api import READINGS_CSV, encode_post, encode_request

CHUNKED_HEAD = encode_post(b"", headers=["Transfer-Encoding: chunked"])
UPGRADE_POST = encode_post(headers=["Connection: Upgrade", "Upgrade: h2c"])
REQUEST_STREAM = (
    encode_request("http://localhost/v1/forecast?detectors=a")
    + UPGRADE_POST
    + CHUNKED_HEAD
    + b"2\r\nab\r\n1;x=y\r\nc\r\n0\r\nContent-Type: trailer\r\n\r\n"
)


def parse_requests(data, slice_bytes=MAX_FEED_BYTES):
    parser = RequestParser(lambda request: None)
    for offset in range(0, len(data), slice_bytes):
        parser.feed_data(data[offset : offset + slice_bytes])
    return parser.requests


@pytest.mark.parametrize("slice_bytes", [1, 7, 100, MAX_FEED_BYTES])
def test_result_is_independent_of_segmentation(slice_bytes):
    forecast, upgrade, chunked = parse_requests(REQUEST_STREAM, slice_bytes)
    assert (forecast.path, forecast.query, forecast.body) == (b"/v1/forecast", b"detectors=a", None)
    assert (upgrade.method, upgrade.body.open_stream().read(), upgrade.keep_alive) == (
        b"POST",
        READINGS_CSV,
        True,
    )
    assert (chunked.body.open_stream().read(), chunked.headers[b"content-type"]) == (
        b"abc",
        b"text/csv",
    )


def test_raw_bytes_are_set_only_for_exactly_one_request():
    request = encode_request()
    assert parse_requests(request)[0].raw_bytes == request
    assert parse_requests(request + b"GE")[0].raw_bytes == b""
    assert parse_requests(request * 2)[0].raw_bytes == b""
    assert parse_requests(request, 50)[0].raw_bytes == b""


def test_header_values_have_no_trailing_whitespace():
    [request] = parse_requests(encode_post(headers=["Content-Encoding: identity \t"]))
    assert request.headers[b"content-encoding"] == b"identity"


def test_target_that_parse_url_would_truncate_is_rejected():
    with pytest.raises(HttpError) as raised:
        parse_requests(encode_request("/v1/forecast?detectors=a" + ",b" * 2**15))
    assert raised.value.status == 431


@pytest.mark.parametrize(
    ("prefix", "repeated", "count", "expected_status"),
    [
        (b"GET /", b"a", 80_000, 431),
        (b"GET / HTTP/1.1\r\nX: ", b"a", 80_000, 431),
        (b"GET / HTTP/1.1\r\n", b"X: a\r\n", 20_000, 431),
        (b"", b"\r\n", 40_000, 431),
        (CHUNKED_HEAD + b"1;", b"a", 80_000, 431),
        (CHUNKED_HEAD + b"0\r\nX: ", b"a", 80_000, 431),
        (CHUNKED_HEAD + b"fffffff\r\n", b"a", MAX_BODY_BYTES + 1, 413),
        (b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9999999999", b"\r\n", 2, 413),
        (b"POST / HTTP/1.1\r\nContent-Length: -1", b"\r\n", 2, 400),
        (b"POST / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked", b"\r\n", 2, 400),
        (b"GET / HTTP/1.1", b"\r\n", 2, 400),
        (b"GET / HTTP/1.1\r\nHost: a\r\nHost: a", b"\r\n", 2, 400),
        (b"GET / HTTP/1.1\r\nHost: a b", b"\r\n", 2, 400),
        (b"GET / HTTP/2.0\r\nHost: a", b"\r\n", 2, 505),
        (b"POST / HTTP/1.0\r\nTransfer-Encoding: chunked", b"\r\n", 2, 400),
        (encode_post(b"", headers=["Transfer-Encoding: gzip, chunked"]), b"", 0, 501),
        (CHUNKED_HEAD.replace(b"Host", b"Transfer-Encoding: gzip\r\nHost"), b"", 0, 501),
        (encode_post(b"", headers=["Transfer-Encoding: gzip"]), b"", 0, 400),
        (encode_request(headers=["Authorization: Bearer other"]), b"", 0, 400),
        (b"CONNECT localhost:1 HTTP/1.1", b"\r\n", 2, 400),
        (b"CONNECT / HTTP/1.1\r\nUpgrade: h2c", b"\r\n", 2, 400),
        (b"PRI * HTTP/2.0\r\n\r\nSM", b"\r\n", 2, 400),
    ],
)
def test_invalid_request_is_rejected(prefix, repeated, count, expected_status):
    with pytest.raises(HttpError) as raised:
        parse_requests(prefix + repeated * count)
    assert raised.value.status == expected_status


def test_mutated_streams_raise_only_descriptive_errors():
    generator = random.Random(0)
    error_count = 0
    for _ in range(3000):
        data = bytearray(REQUEST_STREAM)
        offset = generator.randrange(len(data))
        data[offset : offset + generator.randrange(4)] = generator.randbytes(generator.randrange(4))
        try:
            parse_requests(bytes(data), generator.choice([13, MAX_FEED_BYTES]))
        except HttpError as error:
            assert "callback" not in str(error)
            error_count += 1
    assert 0 < error_count < 3000


def test_a_long_post_arrives_before_one_that_begins_during_its_body():
    head = b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n"
    parser = RequestParser(lambda request: None)
    parser.feed_data(head)
    [correction] = parse_requests(head + b"2")
    parser.feed_data(b"1")
    assert parser.requests[0].arrival_time < correction.arrival_time


def test_a_large_body_is_not_held_in_memory():
    body_size = 6 << 20
    parser = RequestParser(lambda request: None)
    parser.feed_data(b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % body_size)
    tracemalloc.start()
    try:
        for _ in range(body_size // 4096):
            parser.feed_data(b"x" * 4096)
        assert tracemalloc.get_traced_memory()[1] < body_size / 2
    finally:
        tracemalloc.stop()
    assert parser.requests[0].body.open_stream().read() == b"x" * body_size
