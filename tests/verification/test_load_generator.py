"""The generator against a scripted HTTP server: it must flag each kind of wrong response."""

import json
import re
import socket
import threading
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest

from tests.support.compiler import requires_compiler
from verification.load_generator.runner import SiteLoad, Workload, generate_load, get_site_weights
from verification.record import (
    NEIGHBOR_UNUSED,
    RECORDED_NEIGHBOR_COUNT,
    Defect,
    Failure,
    read_requests,
)
from verification.region import Region, Replica, Site

DETECTORS = ["a", "b/1", "c d"]
DESCENDING_STEPS = count(1_000_000, -1)
LOCAL_ONLY = {"mode": "local_only", "neighbor_steps": {}, "missing_neighbors": ["x", "y"]}


def answer_with_nulls(**detector_flags):
    def change_reply(reply):
        forecasts = {key: [None] * 3 for key in reply.pop("forecasts")}
        reply.update(detector_flags=detector_flags, forecasts=forecasts)

    return change_reply


# site_id: (expected defect, change to a correct response)
CASES = {
    "correct": (Defect(0), lambda reply: None),
    "extra_field": (Defect(0), lambda reply: reply.update(flags={"stale": ["a"], "on": True})),
    "untagged": (Defect.MALFORMED, lambda reply: reply.pop("step")),
    "wrong_site": (Defect.WRONG_SITE, lambda reply: reply.update(site_id="other")),
    "omitted_detector": (Defect.WRONG_DETECTORS, lambda reply: reply["forecasts"].popitem()),
    "extra_detector": (Defect.WRONG_DETECTORS, lambda reply: reply["forecasts"].update(z=[1] * 3)),
    "reordered": (
        Defect(0),
        lambda reply: reply.update(forecasts=dict(reversed(reply["forecasts"].items()))),
    ),
    "invalid_date": (Defect.MALFORMED, lambda reply: reply.update(origin="2027-02-30T07:31:00Z")),
    "null_value": (
        Defect.INVALID_VALUE,
        lambda reply: reply.update(forecasts={key: [1, None, 2] for key in reply["forecasts"]}),
    ),
    "not_loaded": (Defect.NOT_LOADED, answer_with_nulls(warming_up=DETECTORS)),
    "flag_of_another_detector": (Defect.INVALID_VALUE, answer_with_nulls(warming_up=["z"])),
    "no_readings": (
        Defect.NO_READINGS,
        answer_with_nulls(warming_up=DETECTORS, no_readings=DETECTORS),
    ),
    "infinite_value": (
        Defect.MALFORMED,
        lambda reply: reply.update(forecasts={key: [1, 10**400, 2] for key in reply["forecasts"]}),
    ),
    "unnamed_neighbor": (Defect.WRONG_NEIGHBORS, lambda reply: reply.update(missing_neighbors=[])),
    "stale": (Defect.STALE_NEIGHBOR, lambda reply: reply.update(neighbor_steps={"y": 96})),
    "wrong_mode": (Defect.WRONG_MODE, lambda reply: reply.update(mode="joint")),
    "backward": (
        Defect.STEP_BACKWARD,
        lambda reply: reply.update(LOCAL_ONLY, step=next(DESCENDING_STEPS)),
    ),
}
HUB_DETECTORS = [f"d{index}" for index in range(20_000)]
HUB_NEIGHBORS = [f"n{index}" for index in range(150)]


def answer_as_hub(last_tag=98, **last_values):
    """The first neighbor is missing. A whole-site response has the optional detector."""

    def change_reply(reply):
        tags = dict.fromkeys(HUB_NEIGHBORS[1:], 99) | {HUB_NEIGHBORS[-1]: last_tag}
        reply.update(neighbor_steps=tags, missing_neighbors=HUB_NEIGHBORS[:1])
        if list(reply["forecasts"]) == DETECTORS:
            forecasts = {key: [1, 2, 3] for key in ["new", *HUB_DETECTORS]} | last_values
            reply["forecasts"] = {key: values for key, values in forecasts.items() if values}

    return change_reply


# site_id: (expected defect of whole-site responses, change to a correct response)
HUB_CASES = {
    "hub": (Defect(0), answer_as_hub()),
    "hub_without_optional": (Defect(0), answer_as_hub(new=None)),
    "hub_stale": (Defect.STALE_NEIGHBOR, answer_as_hub(last_tag=96)),
    "hub_negative": (Defect.INVALID_VALUE, answer_as_hub(d19999=[1, 2, -3])),
    "hub_omitted": (Defect.WRONG_DETECTORS, answer_as_hub(d19999=None)),
}


class ScriptedHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        site_id = self.headers["Authorization"].removeprefix("Bearer ")
        selection = parse_qs(urlsplit(self.path).query).get("detectors", [",".join(DETECTORS)])
        reply = {
            "site_id": site_id,
            "step": 100,
            "mode": "partial",
            "neighbor_steps": {"y": 97},
            "missing_neighbors": ["x"],
            "origin": "2027-01-08T07:31:00Z",
            "latest_reading": None,
            "unit": "vehicles/interval",
            "interval_s": 60,
            "horizons_min": [15, 30, 60],
            "forecasts": {key: [1.5, 0, 2e1] for key in selection[0].split(",")},
        }
        (CASES.get(site_id) or HUB_CASES[site_id])[1](reply)
        body = json.dumps(reply, separators=(",", ":")).encode()
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class ScriptedServer(ThreadingHTTPServer):
    request_queue_size = 128


@pytest.fixture(scope="module")
def requests_by_site(tmp_path_factory):
    directory = tmp_path_factory.mktemp("record")
    with (
        ScriptedServer(("127.0.0.1", 0), ScriptedHandler) as server,
        socket.create_server(("127.0.0.1", 0)) as silent_socket,
        socket.socket() as closed_socket,
    ):
        closed_socket.bind(("127.0.0.1", 0))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        sockets = dict.fromkeys(CASES, server.socket)
        sockets |= {"silent": silent_socket, "closed": closed_socket}
        urls = {key: f"http://127.0.0.1:{value.getsockname()[1]}" for key, value in sockets.items()}
        sites = [Site(key, urls[key], key, "", ["x", "y"], DETECTORS, "", None) for key in urls]
        replicas = tuple(Replica(urls[key], "", None) for key in ("closed", "silent", "correct"))
        sites.append(replace(sites[0], replicas=replicas))
        workload = Workload(
            rate=500, duration_s=1, zipf_exponent=0, connection_count=0, process_count=1
        )
        with generate_load(Region(sites, 0, 0.5, 60), workload, directory) as load:
            request_count = load.wait_for_summary()["request_count"]
        server.shutdown()
    requests = read_requests(directory)
    assert len(requests) == request_count == pytest.approx(500, rel=0.2)
    names = [*urls, "replicated"]
    return {key: requests[requests["site_index"] == index] for index, key in enumerate(names)}


@pytest.mark.parametrize("site_id", CASES)
@requires_compiler
def test_response_has_exactly_the_expected_defect(requests_by_site, site_id):
    requests = requests_by_site[site_id]
    assert set(requests["status"]) == {200}
    assert np.bitwise_or.reduce(requests["defects"]) == CASES[site_id][0]


@requires_compiler
def test_tags_are_recorded(requests_by_site):
    requests = requests_by_site["correct"]
    assert set(requests["step"]) == {100}
    assert set(requests["origin"]) == {1799393460}
    assert requests["neighbor_lags"][0, :3].tolist() == [NEIGHBOR_UNUSED, 3, NEIGHBOR_UNUSED]
    assert set(requests["detector_count"]) == {0, 1, 2, 3}


@requires_compiler
def test_requests_to_dead_sites_are_recorded_as_failures(requests_by_site):
    assert set(requests_by_site["closed"]["status"]) == {Failure.UNREACHABLE}
    assert set(requests_by_site["silent"]["status"]) == {Failure.TIMEOUT}
    assert requests_by_site["silent"]["latency_us"].min() >= 2_000_000


@requires_compiler
def test_requests_fail_over_to_another_replica(requests_by_site):
    requests = requests_by_site["replicated"]
    assert set(requests["status"]) == {200}
    assert not requests["defects"].any()
    assert requests["latency_us"].max() > 250_000  # the attempt on the silent replica counts


@requires_compiler
def test_last_detector_and_last_neighbor_of_a_hub_are_checked(tmp_path):
    with ScriptedServer(("127.0.0.1", 0), ScriptedHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        sites = [Site(x, url, x, "", HUB_NEIGHBORS, HUB_DETECTORS, "", None) for x in HUB_CASES]
        loads = [SiteLoad(1 / len(sites), 3, 0.7, True, "new")] * len(sites)
        workload = Workload(rate=150, duration_s=1, timeout_s=60, process_count=1)
        with generate_load(Region(sites, 0, 0.5, 60), workload, tmp_path, loads) as load:
            assert load.wait_for_connection_counts() == [3 + 16] * len(sites)
        server.shutdown()

    requests = read_requests(tmp_path)
    assert set(requests["status"]) == {200}
    assert np.mean(requests["detector_count"] == 0) == pytest.approx(0.3, abs=0.1)
    assert set(requests["further_neighbor_count"]) == {150 - RECORDED_NEIGHBOR_COUNT}
    for index, (site_id, (expected_defect, _)) in enumerate(HUB_CASES.items()):
        rows = requests[(requests["site_index"] == index) & (requests["detector_count"] == 0)]
        assert set(rows["defects"]) == {expected_defect}
        assert set(rows["has_optional_detector"]) == {site_id != "hub_without_optional"}
        assert set(rows["further_neighbor_lag"]) == {4 if site_id == "hub_stale" else 2}


def test_verification_imports_no_benchmark():
    paths = list((Path(__file__).parents[2] / "verification").rglob("*.py"))
    pattern = re.compile(r"^\s*(from|import) benchmarks", re.MULTILINE)
    assert paths
    assert [path for path in paths if pattern.search(path.read_text())] == []


def test_hottest_of_400_sites_gets_15_percent():
    assert get_site_weights(400, Workload()).max() == pytest.approx(0.148, abs=0.001)
