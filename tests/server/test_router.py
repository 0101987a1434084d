import gzip
import json
import re
from urllib.parse import quote

import pytest

from splitcast.errors import StorageError
from tests.support.api import (
    DETECTOR_IDS,
    OPERATOR_TOKEN,
    READ_TOKEN,
    READINGS_CSV,
    WRITE_TOKEN,
    build_forecast,
    encode_post,
    encode_request,
)


@pytest.mark.parametrize("target", ["/v1/forecast", "/v1/status", "/metrics"])
def test_read_endpoints_require_a_read_token(api, target):
    client = api.connect()
    expected = {
        READ_TOKEN: 200,
        OPERATOR_TOKEN: 200,
        None: 401,
        "": 401,
        READ_TOKEN[:-1]: 401,
        "ü": 401,
        WRITE_TOKEN: 403,
    }
    for token, expected_status in expected.items():
        assert client.send_request(encode_request(target, token=token)).status == expected_status


@pytest.mark.parametrize(
    ("token", "expected_status"),
    [(OPERATOR_TOKEN, 200), (READ_TOKEN, 403), (WRITE_TOKEN, 403), (None, 401)],
)
def test_only_an_operator_token_gets_readings(api, token, expected_status):
    response = api.send_request(encode_request("/v1/series?detector=a", token=token))
    assert response.status == expected_status
    assert ("actual" in response.parse_json()) == (token == OPERATOR_TOKEN)


@pytest.mark.parametrize(
    ("token", "expected_status"), [(None, 401), (READ_TOKEN, 403), (OPERATOR_TOKEN, 403)]
)
def test_readings_require_a_write_token(api, token, expected_status):
    response = api.send_request(encode_post(token=token))
    assert response.status == expected_status
    assert "write token" in response.parse_json()["error"]
    assert api.backend.stored_blocks == []


@pytest.mark.parametrize("target", ["/v1/forecast", "/v1/forecast?detectors=a"])
def test_repeated_request_gets_the_current_forecast(api, target):
    client, request = api.connect(), encode_request(target)
    for step in (1, 1, 2, 3):
        api.backend.forecast = build_forecast(step=step)
        assert client.send_request(request).parse_json()["step"] == step
    api.backend.forecast = None
    assert client.send_request(request).status == 503


@pytest.mark.parametrize(
    ("request_bytes", "expected_status"),
    [
        (encode_request("/v1/forecast?detectors=b&horizons=30"), 200),
        (encode_request("/v1/forecast?horizons=30&detectors=b"), 200),
        (encode_request("/v1/forecast?detectors=b,%61,b"), 200),
        (encode_request("/v1/forecast?"), 200),
        (encode_request("/v1/forecast?detectors"), 400),
        (encode_request("/v1/forecast?detector=a"), 400),
        (encode_request("/v1/series?detectors=a", token=OPERATOR_TOKEN), 400),
        (encode_request("/v1/forecast?detectors=a#b"), 200),
        (encode_request("/v1/forecast?detectors=a b"), 400),
        (encode_request("/v1/forecast?detectors=x"), 400),
        (encode_request("/v1/forecasts"), 404),
        (encode_request(token=None), 401),
        (encode_request("/v1/readings", "POST"), 403),
    ],
)
def test_cached_header_block_does_not_change_the_response(api, request_bytes, expected_status):
    parsed_response = api.send_request(request_bytes)
    assert api.send_request(encode_request()).status == 200
    response = api.send_request(request_bytes)
    assert (response.status, response.body) == (expected_status, parsed_response.body)


def test_recovering_site_names_the_cause_and_accepts_readings(api):
    assert api.send_request(encode_request("/readyz", token=None)).status == 200
    api.backend.forecast = None
    response = api.send_request(encode_request())
    assert (response.status, response.headers["Retry-After"]) == (503, "1")
    assert "waiting for a serving neighbor" in response.parse_json()["error"]
    assert api.send_request(encode_request("/healthz", token=None)).status == 200
    assert api.send_request(encode_request("/v1/status")).parse_json()["update_count"] == 90
    assert api.send_request(encode_post()).parse_json()["accepted"] == 1


def test_recovering_site_reuses_its_error_response(api, monkeypatch):
    now = [0.0]
    monkeypatch.setattr("splitcast.server.forecast_endpoint.monotonic", lambda: now[0])
    api.backend.forecast = None
    client, request = api.connect(), encode_request()
    responses = [client.send_request(request) for _ in range(2)]
    api.backend.status.problems = ["disk full"]
    assert responses[0].body == responses[1].body == client.send_request(request).body
    now[0] += 1
    assert client.send_request(request).parse_json()["error"].endswith("disk full")
    assert client.send_request(encode_request(token=None)).status == 401
    assert api.server.counters.responses_by_status == {503: 4, 401: 1}
    api.backend.forecast = build_forecast()
    assert client.send_request(request).status == 200


def test_invalid_row_does_not_reject_valid_rows(api):
    rows = [{"timestamp": "2024-01-08T07:30:00Z", "detector_id": name, "flow": 7} for name in "ax"]
    body = json.dumps({"readings": rows}).encode()
    reply = api.send_request(encode_post(body, content_type="application/json")).parse_json()
    assert (reply["accepted"], len(reply["rejected"])) == (1, 1)
    (block,) = api.backend.stored_blocks
    assert block.timestamps.tolist() == [1704699000]
    assert block.values["flow"][0, block.detector_ids.index("a")] == 7


def test_dry_run_stores_nothing(api):
    assert api.send_request(encode_post(query="?dry_run=true")).status == 200
    assert api.backend.stored_blocks == []


def test_full_disk_is_reported_and_ingest_resumes(api):
    client = api.connect()
    api.backend.storage_error = StorageError("No space left on device")
    response = client.send_request(encode_post())
    assert (response.status, response.parse_json()) == (507, {"error": "No space left on device"})
    api.backend.storage_error = None
    assert client.send_request(encode_post()).status == 200


def test_unexpected_exception_is_not_disclosed(api):
    api.backend.storage_error = ValueError("private value")
    response = api.send_request(encode_post())
    assert response.status == 500
    assert b"private" not in response.body


@pytest.mark.parametrize(
    ("request_bytes", "expected_status", "message"),
    [
        (encode_request("/v2"), 404, "unknown path '/v2'"),
        (encode_request("/dashboard/../router.py"), 404, "unknown path"),
        (encode_request(method="DELETE"), 405, "use GET, HEAD"),
        (encode_request("/v1/readings"), 405, "use POST"),
        (encode_request("/v1/series", token=OPERATOR_TOKEN), 400, "detector is required"),
        (
            encode_request("/v1/series?detector=x", token=OPERATOR_TOKEN),
            400,
            "unknown detector 'x'",
        ),
        (encode_request("/v1/forecast?detectors=x"), 400, "unknown detector 'x'"),
        (encode_request("/healthz", body=b"x"), 400, "must not have a body"),
        (encode_post(b"{", content_type="application/json"), 400, "JSON"),
        (encode_post(headers=["Content-Encoding: br"]), 415, "Content-Encoding"),
        (b"\x00\x01", 400, "malformed HTTP request"),
    ],
)
def test_errors_name_the_cause(api, request_bytes, expected_status, message):
    response = api.send_request(request_bytes)
    assert response.status == expected_status
    assert message in response.parse_json()["error"]
    assert ("Allow" in response.headers) == (expected_status == 405)


def test_dashboard_and_its_assets_need_no_token(api):
    page = api.send_request(encode_request("/", token=None))
    assert page.headers["Content-Type"] == "text/html; charset=utf-8"
    assert "default-src 'none'" in page.headers["Content-Security-Policy"]
    asset_paths = re.findall(r'(?:src|href)="/?(dashboard/[^"]+)"', page.body.decode())
    assert asset_paths
    for path in asset_paths:
        assert api.send_request(encode_request(f"/{path}", token=None)).status == 200


def test_repeated_subsets_equal_those_of_the_parser(api):
    client, reference = api.connect(), api.connect()
    queries = [
        "a",
        "a",
        "a",
        "a,a",
        "a,b",
        "a",
        quote(DETECTOR_IDS[2]) + ",a",
        "a&horizons=15",
        "x",
        "",
        "a,",
        "b,a,b",
        "b,a," * 20 + "b",
    ]
    flag_sets = [{}, {"stuck": ["b"]}, {"stale": ["a"]}, {"stale": ["a", "b"], "stuck": ["b"]}]
    for step, flags in enumerate(flag_sets):
        api.backend.forecast = build_forecast(step=step, site_id="100%s", detector_flags=flags)
        for index, query in enumerate(queries * 2):
            target = f"/v1/forecast?detectors={query}"
            response = client.send_request(encode_request(target))
            expected = reference.send_request(
                encode_request(target, headers=[f"X: {step} {index}"])
            )
            assert response.headers.keys() == expected.headers.keys()
            assert (response.status, response.body) == (expected.status, expected.body)
    api.backend.forecast = None
    assert client.send_request(encode_request("/v1/forecast?detectors=a")).status == 503


def test_repeated_query_parameter_is_a_list(api):
    for query in ("?error_codes=12&error_codes=999", "?error_codes=999&error_codes=12"):
        assert api.send_request(encode_post(query=query)).parse_json()["accepted"] == 0
    assert api.send_request(encode_post(query="?dry_run=true&dry_run=false")).status == 400


def test_readiness_reveals_no_problem_without_a_token(api):
    api.backend.forecast = None
    response = api.send_request(encode_request("/readyz", token=None))
    assert (response.status, response.headers["Retry-After"]) == (503, "1")
    assert api.backend.status.problems[0] not in response.parse_json()["error"]


def test_gzipped_post_is_stored(api):
    expected = api.send_request(encode_post()).parse_json()
    request = encode_post(gzip.compress(READINGS_CSV), headers=["Content-Encoding: gzip"])
    assert api.send_request(request).parse_json() == expected
    assert expected["accepted"] > 0
