"""Travel times, forecast gauges and the monitoring token, through the API and the dashboard."""

import json
import re
import shutil
import subprocess
from dataclasses import replace
from hashlib import sha256
from itertools import count
from pathlib import Path
from unittest.mock import Mock
from urllib.parse import quote

import numpy as np
import pytest
from playwright.sync_api import expect
from prometheus_client.parser import text_string_to_metric_families

from splitcast.http.job_queue import JobQueue
from splitcast.ipc import forecast_content
from splitcast.server.travel_times import compute_travel_times
from splitcast.settings.api_access import NamedToken
from splitcast.settings.routes import Segment, read_routes
from tests.support.api import DETECTOR_IDS, READ_TOKEN, build_forecast, encode_request
from tests.support.browser import open_page
from tests.support.dashboard import MARKUP, prepare_site
from tests.support.readings import create_sites
from tests.support.restore import invoke_site_command

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
HORIZON_TIMES_S = [750.0, 1650.0, 3450.0]
ROUTE_ID = f"A2/{MARKUP}"
background_paths = pytest.mark.parametrize("path", ["/v1/routes", "/metrics/forecasts"])
needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="needs prometheus")


def compute_seconds(lengths_m, speeds, unit="m/s"):
    speeds = np.array(speeds, float)
    times = compute_travel_times(
        np.array(lengths_m, float), speeds, unit, speeds * 0, HORIZON_TIMES_S
    )
    return times.seconds.tolist()


def publish_routes(api, speed=72, congestion=0.0):
    routes = {
        ROUTE_ID: (Segment("a", 1000), Segment("b", 5000)),
        "retired": (Segment("a", 1000), Segment("gone", 2000)),
    }
    backend = api.backend
    backend.configuration = replace(backend.configuration, documents={read_routes: routes})
    arrays = {"speed": speed, "congestion": congestion}
    backend.forecast = build_forecast(
        **{x: np.full((3, 3), y, np.float32) for x, y in arrays.items()}
    )


def publish_closure(api, flags, flows, target="flow"):
    """The short segment a has `flags`, and no speed at the horizons at which it has no flow."""
    publish_routes(api, speed=36)
    forecast = api.backend.forecast
    values, speed = forecast.values.copy(), forecast.speed.copy()
    values[0], speed[0] = flows, np.where(flows, 18, np.nan)
    congestion = 0 * speed
    values = speed if target == "speed" else values
    api.backend.forecast = replace(
        forecast,
        target=target,
        values=values,
        closed=np.where(np.isnan(speed), np.float32(1), np.float32(np.nan)),
        speed=speed,
        congestion=congestion,
        detector_flags={flag: ["a"] for flag in flags},
    )


def scrape_samples(api, path="/metrics/forecasts"):
    text = api.send_request(encode_request(path)).body.decode()
    return [sample for family in text_string_to_metric_families(text) for sample in family.samples]


def test_vehicle_meets_the_speeds_of_the_time_at_which_it_arrives():
    # The first segment takes 900 s. The second one's pace is then that of the next horizon.
    seconds = compute_seconds([9000, 1000], [[10, 10, 10], [20, 5, 10]])
    assert seconds == pytest.approx([900 + 200, 900 + 150, 900 + 100])


def test_segment_without_a_speed_gets_the_pace_of_its_neighbors():
    speeds = [[10] * 3, [np.nan] * 3, [5] * 3]
    assert compute_seconds([100, 100, 100], speeds) == pytest.approx([10 + 15 + 20] * 3)
    assert np.isnan(compute_seconds([100, 201, 100], speeds)).all()


def test_speed_unit_is_converted_and_a_standstill_is_finite():
    assert compute_seconds([1609.344], [[60, 30, 0]], "mph") == pytest.approx([60, 120, 1609.344])
    assert np.isnan(compute_seconds([100], [[60] * 3], "unspecified")).all()


def test_route_has_the_tags_of_the_forecast(api):
    publish_routes(api)
    route = api.send_request(encode_request(f"/v1/routes/{quote(ROUTE_ID)}")).parse_json()
    forecast = api.send_request(encode_request()).parse_json()
    for name in ("site_id", "step", "mode", "neighbor_steps", "missing_neighbors", "origin"):
        assert route[name] == forecast[name]
    assert route["travel_time_s"] == [300] * 3
    assert route["lower"][0] < 300 < route["upper"][0]
    publish_routes(api, congestion=0.5)
    uncertain, retired = api.send_request(encode_request("/v1/routes")).parse_json()["routes"]
    assert uncertain["lower"][0] < route["lower"][0] and uncertain["upper"][0] > route["upper"][0]
    assert (retired["upper"], retired["missing_detectors"]) == ([None] * 3, ["gone"])
    assert api.send_request(encode_request("/v1/routes/other")).status == 404
    api.backend.forecast = None
    for path in ("/v1/routes/retired", "/v1/routes", "/metrics/forecasts"):
        assert api.send_request(encode_request(path)).status == 503


@pytest.mark.parametrize("target", ["flow", "speed"])
@pytest.mark.parametrize(
    ("flags", "flows", "expected_seconds"),
    [
        (["closed"], [0, 0, 0], [None] * 3),
        (["closed", "planned", "undeclared"], [0, 0, 0], [None] * 3),
        (["planned"], [5, 5, 0], [700, 700, None]),
        (["closed", "planned"], [0, 5, 5], [None, 700, 700]),
    ],
)
def test_route_is_closed_at_the_horizons_of_its_closure(
    api, flags, flows, expected_seconds, target
):
    publish_closure(api, flags, flows, target)
    route = api.send_request(encode_request(f"/v1/routes/{quote(ROUTE_ID)}")).parse_json()
    assert route["travel_time_s"] == expected_seconds
    assert (
        route["closed"] == [x is None for x in expected_seconds] == [not x for x in route["upper"]]
    )
    assert (route["missing_detectors"], list(route["detector_flags"])) == ([], flags)
    samples = [x for x in scrape_samples(api) if x.labels.get("route") == ROUTE_ID]
    seconds = [x.value for x in samples if x.name.endswith("time_seconds")]
    assert seconds == [x or np.inf for x in expected_seconds]


def test_vehicle_meets_a_closure_that_begins_during_its_trip():
    speeds, is_closed = np.full((2, 3), 10.0), np.array([[False] * 3, [False, True, False]])
    speeds[is_closed] = np.nan
    lengths_m = np.array([9000.0, 1000.0])
    times = compute_travel_times(lengths_m, speeds, "m/s", speeds * 0, HORIZON_TIMES_S, is_closed)
    assert times.is_closed.tolist() == [True, True, False]
    assert times.seconds[2] == pytest.approx(1000)


def test_unknown_speed_at_one_horizon_leaves_the_others():
    seconds = compute_seconds([100, 100], [[10] * 3, [2, 2, np.nan]])
    assert seconds == pytest.approx([60, 60, 20], abs=0.5)
    seconds = compute_seconds([100, 400], [[10] * 3, [2, 2, np.nan]])
    assert seconds == pytest.approx([210, 210, np.nan], nan_ok=True)


def test_flags_reach_the_routes_and_the_gauges(api):
    publish_routes(api)
    api.backend.forecast = replace(
        api.backend.forecast, detector_flags={"stuck": ["b"], "undecided": list(DETECTOR_IDS)}
    )
    route, _ = api.send_request(encode_request("/v1/routes")).parse_json()["routes"]
    assert route["detector_flags"] == {"stuck": ["b"], "undecided": ["a", "b"]}
    flags = {
        (x.labels.get("detector") or x.labels["route"], x.labels["flag"]): x.value
        for x in scrape_samples(api)
        if "flag" in x.labels
    }
    assert flags == {(x, "undecided"): 1 for x in (*DETECTOR_IDS, "retired")} | {
        ("b", "stuck"): 1,
        (ROUTE_ID, "stuck"): 1,
        (ROUTE_ID, "undecided"): 2,
    }


def run_after_each_job(monkeypatch, change):
    """Call `change` in the last iteration of the loop before a job's response is written."""
    finish_job = JobQueue._finish_job
    monkeypatch.setattr(JobQueue, "_finish_job", lambda *args: (finish_job(*args), change()))


def fetch_tags_and_time(api, path):
    """Return the step, the neighbors' steps and the first travel time."""
    if path == "/v1/routes":
        body = api.send_request(encode_request(path)).parse_json()
        return body["step"], body["neighbor_steps"], body["routes"][0]["travel_time_s"][0]
    samples = {}
    for sample in scrape_samples(api, path):
        samples.setdefault(sample.name.removeprefix("splitcast_"), []).append(sample)
    steps = {x.labels["neighbor"]: x.value for x in samples.get("forecast_neighbor_step", [])}
    return samples["forecast_step"][0].value, steps, samples["route_travel_time_seconds"][0].value


@background_paths
def test_background_response_has_the_steps_at_its_write(api, monkeypatch, path):
    def advance_step():
        step = api.backend.forecast.step
        api.backend.forecast = replace(
            api.backend.forecast, step=step + 1, neighbor_steps={"s2": step}
        )

    publish_routes(api)
    run_after_each_job(monkeypatch, advance_step)
    assert fetch_tags_and_time(api, path) == (101, {"s2": 100}, 300)


@background_paths
def test_background_response_is_recomputed_when_its_inputs_expire(api, monkeypatch, path):
    api.backend.input_expiry_time = 0
    publish_routes(api, speed=36)
    fallback = replace(api.backend.forecast, mode="local_only", neighbor_steps={})
    publish_routes(api)
    run_after_each_job(monkeypatch, lambda: setattr(api.backend, "forecast", fallback))
    assert fetch_tags_and_time(api, path) == (100, {}, 600)


@background_paths
def test_background_response_is_503_when_the_lease_expires(api, monkeypatch, path):
    run_after_each_job(monkeypatch, lambda: setattr(api.backend, "forecast", None))
    response = api.send_request(encode_request(path))
    assert response.status == 503 and b"not serving" in response.body


@background_paths
def test_background_response_has_a_bounded_number_of_attempts(api, monkeypatch, path):
    speeds, api.backend.input_expiry_time = count(1), 0
    run_after_each_job(monkeypatch, lambda: publish_routes(api, next(speeds)))
    response = api.send_request(encode_request(path))
    assert response.status == 503 and b"expired during each of 5" in response.body
    assert next(speeds) == 6


@background_paths
def test_background_response_is_answered_while_the_forecast_keeps_changing(api, monkeypatch, path):
    def publish_next_step():
        publish_routes(api, next(speeds))
        api.backend.forecast = replace(api.backend.forecast, step=101, neighbor_steps={"s2": 100})

    speeds = count(1)
    publish_routes(api)
    run_after_each_job(monkeypatch, publish_next_step)
    assert fetch_tags_and_time(api, path) == (100, {"s2": 99}, 300)


def test_only_changed_blocks_and_their_routes_are_recomputed(api, monkeypatch):
    def publish_speeds(speed_of_b, length_m):
        routes = {"x": (Segment("a", length_m),), "y": (Segment("b", 1000),)}
        backend.configuration = replace(backend.configuration, documents={read_routes: routes})
        speeds = np.array([[36] * 3, [speed_of_b] * 3, [72] * 3], np.float32)
        backend.forecast = build_forecast(speed=speeds, block_rows=block_rows)
        samples = scrape_samples(api)
        return [
            [x.value for x in samples if x.name.endswith(name) and x.labels["horizon_min"] == "15"]
            for name in ("forecast_speed", "time_seconds")
        ]

    backend, block_rows = api.backend, (np.array([2, 0]), np.array([1]))
    assert publish_speeds(36, 1000) == [[72, 36, 36], [100, 100]]
    decode_block = Mock(wraps=forecast_content.decode_block)
    for module in ("forecast_metrics", "route_endpoints"):
        monkeypatch.setattr(f"splitcast.server.{module}.decode_block", decode_block)
    assert publish_speeds(18, 1000) == [[72, 36, 18], [100, 200]]
    assert decode_block.call_count == 2  # the block of b, for its gauges and for the route y
    assert publish_speeds(18, 3000) == [[72, 36, 18], [300, 200]]


def test_gauges_equal_the_json_values(api):
    publish_routes(api, congestion=0.25)
    forecast = api.send_request(
        encode_request("/v1/forecast?include=speed,congestion")
    ).parse_json()
    series = {}
    for name, labels, value, *_ in scrape_samples(api):
        if key := labels.get("detector") or labels.get("route"):
            series.setdefault(name.removeprefix("splitcast_"), {}).setdefault(key, []).append(value)
    assert series["forecast_flow"] == forecast["forecasts"]
    assert series["forecast_speed"] == forecast["speed"]
    assert series["congestion_probability"] == dict.fromkeys(DETECTOR_IDS, [0.25] * 3)
    assert series["route_travel_time_seconds"] == {ROUTE_ID: [300] * 3}


def test_monitoring_token_gets_only_the_status_and_the_metrics(api):
    token = "monitoring-token-0123456789"
    digest = sha256(token.encode()).hexdigest()
    named = NamedToken(sha256=digest, requests_per_s=1000, monitoring_only=True)
    api.backend.update_settings(named_tokens={"prometheus": named})
    api.reload_server()
    paths = api.send_request(encode_request("/openapi.json")).parse_json()["paths"]
    api.send_request(encode_request())  # a cached request must not admit another token
    admitted = {
        path
        for path, operations in paths.items()
        for method in operations
        if api.send_request(encode_request(path, method.upper(), token)).status != 403
    }
    assert admitted == {"/v1/status", "/metrics", "/healthz", "/readyz"}


def test_routes_are_loaded_from_a_table_or_not_at_all(tmp_path):
    site, path = create_sites(tmp_path) / "north", tmp_path / "routes.csv"
    path.write_text("Route ID;Detector;Length (m)\nA2;b;1.200,5\nA2;a;300,5\n")
    assert invoke_site_command("routes", site, path).output == "A2: 2 detectors, 1.5 km\n"
    path.write_text("route_id,detector_id,length_m\nA2,c,100\nA2,a,-1\n")
    with pytest.raises(Exception, match=r"(?s)line 2: detector_id 'c'.*line 3: length_m is -1"):
        invoke_site_command("routes", site, path)
    assert read_routes(site) == {"A2": (Segment("b", 1200.5), Segment("a", 300.5))}


@needs_promtool
@pytest.mark.parametrize(
    ("closure_flags", "congested_count"), [([], 3), (["closed"], 1), (["closed", "planned"], 0)]
)
def test_example_alerts_fire_on_the_served_gauges(api, tmp_path, closure_flags, congested_count):
    def scrape_series(speed, congestion, flags=()):
        publish_routes(api, speed, congestion)
        if flags:
            publish_closure(api, flags, [0, 0, 0])
        return {
            f"{name}{{{','.join(f'{x}={json.dumps(y)}' for x, y in labels.items())}}}": value
            for name, labels, value, *_ in scrape_samples(api)
        }

    free, congested = scrape_series(72, 0.1), scrape_series(30, 0.8, closure_flags)
    series = [
        {"series": x, "values": " ".join(map(str, [free.get(x, "_")] * 61 + [value] * 10))}
        for x, value in (dict.fromkeys(free, "stale") | congested).items()
    ]
    counts = {"CongestionExpected": congested_count, "RouteDelayExpected": 1 + bool(closure_flags)}
    samples = [{"labels": f'{{alertname="{x}"}}', "value": y} for x, y in counts.items() if y]
    expression = 'count by (alertname) (ALERTS{alertstate="firing"})'
    checks = [
        {"expr": expression, "eval_time": time, "exp_samples": expected}
        for time, expected in (("59m", []), ("66m", samples))
    ]
    test = {"interval": "1m", "input_series": series, "promql_expr_test": checks}
    rule_files = [str(DEPLOY_DIRECTORY / "forecast_alerts.yml")]
    (path := tmp_path / "test.json").write_text(
        json.dumps({"rule_files": rule_files, "tests": [test]})
    )
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_grafana_dashboard_uses_only_served_metrics(api):
    publish_routes(api)
    paths = "/metrics", "/metrics/forecasts"
    texts = (api.send_request(encode_request(path)).body.decode() for path in paths)
    served = set(re.findall(r"# TYPE (\w+)", "".join(texts)))
    used = set(re.findall(r"splitcast_\w+", (DEPLOY_DIRECTORY / "grafana.json").read_text()))
    assert used and used <= served


def test_dashboard_lists_the_routes(api):
    url = prepare_site(api)
    with open_page() as page:
        page.goto(f"{url}#token={READ_TOKEN}")
        expect(page.locator("#detectors tr")).to_have_count(3)
        expect(page.locator("#route-section")).to_be_hidden()
        publish_routes(api, congestion=0.1)
        page.reload()
        rows = page.locator("#routes tr")
        names = [f"{ROUTE_ID} Stuck detector: 1 detector", "retired No speed: 1 detector"]
        expect(rows.locator("th")).to_have_text(names)
        expect(rows.first.locator("td")).to_have_text(["6.0 km", *[re.compile(r"^5\.0 4\.")] * 3])
        expect(rows.last.locator("td").last).to_have_text("\N{EN DASH}")
        publish_closure(api, ["closed"], [0, 0, 0])
        page.reload()
        expect(rows.first.locator("td")).to_have_text(["6.0 km", *["Closed"] * 3])


@pytest.mark.parametrize("suffix", ["\0", "\x1b[0m"])
def test_control_character_does_not_split_a_route(tmp_path, suffix):
    site, path = create_sites(tmp_path) / "north", tmp_path / "routes.csv"
    path.write_text(f"route_id,detector_id,length_m\nA2{suffix},b,100\nA2,a,300\n")
    with pytest.raises(Exception, match=r"line 2: route_id .* has a control character"):
        invoke_site_command("routes", site, path)
