"""The national load has the specified shape, and reports what it cannot measure as a failure."""

import json
import os
import socket
import subprocess
import sys
import threading
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.reference_load.measurement import get_neighbor_use
from benchmarks.reference_load.national import feed
from benchmarks.reference_load.national.batches import BatchWindow
from benchmarks.reference_load.national.changes import DetectorChange, count_wrong_responses
from benchmarks.reference_load.national.layout import generate_layout, plan_requests
from benchmarks.reference_load.national.scenario import compute_p99_ms
from benchmarks.reference_load.national.traffic import NationalTraffic
from benchmarks.reference_load.report import NATIONAL_SERVICE_LEVEL, meets_service_level
from splitcast.region.parameters import create_parameters
from splitcast.region.topology import build_manifest
from tests.support.cluster import reserve_ports
from tests.support.compiler import requires_compiler
from verification.load_generator.runner import Workload, split_site_loads
from verification.record import REQUEST_DTYPE, SavedStep
from verification.region import Region, Site

PARAMETERS = create_parameters(time_zone="UTC", seed=0)
SMALL_OPTIONS = {"site_count": 4, "size": 0.01, "seed": 0}


@pytest.mark.parametrize("seed", [0, 1])
def test_full_layout_has_the_specified_sites(seed):
    layout = generate_layout(400, 1, seed)
    detectors, neighbors = layout.topology.site_detectors, layout.topology.site_neighbors
    large_sites = [(len(detectors[key]), len(neighbors[key])) for key in layout.large_site_ids]
    sizes = [len(detectors[key]) for key in detectors if key not in layout.large_site_ids]
    assert large_sites == [(20_000, 150), *[(2000, 25)] * 4]
    assert (len(sizes), min(sizes), max(sizes), round(np.mean(sizes))) == (395, 10, 200, 50)
    assert len(layout.list_live_detectors(layout.hub_id)) == 13_333
    assert len(layout.dead_durations_s) == pytest.approx((28_000 + sum(sizes)) / 3, rel=0.005)
    assert 60 <= min(layout.feed_delays_s.values()) < 800 < max(layout.feed_delays_s.values()) < 900


def test_hub_is_the_busiest_and_the_processes_send_the_whole_load():
    layout, workload = generate_layout(400, 0.01, 0), Workload(rate=100_000)
    hub_index = sorted(layout.topology.site_detectors).index(layout.hub_id)
    processes = split_site_loads(plan_requests(layout, workload, {}), workload.get_process_count())

    weights = np.array([[load.weight for load in loads] for loads in processes])
    hub_loads = [loads[hub_index] for loads in processes]
    whole_site_weight = sum(load.weight * (1 - load.subset_fraction) for load in hub_loads)
    assert weights.sum() == pytest.approx(1)
    assert weights.sum(axis=0).argmax() == hub_index
    assert whole_site_weight == pytest.approx(0.01 * weights[:, hub_index].sum())
    assert sum(load.connection_count for load in hub_loads if load.subset_fraction) == 20_000


def test_only_large_sites_have_three_quantities_and_dead_detectors_are_silent():
    layout = generate_layout(**SMALL_OPTIONS)
    manifest, now = build_manifest(layout.topology, PARAMETERS), PARAMETERS.created_at
    for site_id in manifest.sites:
        traffic = NationalTraffic(layout, manifest, site_id)
        block = traffic.generate_readings(now - 3 * 3600, now)
        has_readings = np.isfinite(list(block.values.values())).any(axis=(0, 1))
        reporting_ids = [block.detector_ids[index] for index in np.flatnonzero(has_readings)]
        assert reporting_ids == layout.list_live_detectors(site_id)
        assert len(block.values) == (3 if site_id in layout.large_site_ids else 1)


@pytest.mark.parametrize("follows_roads", [False, True])
def test_hub_feed_comes_in_100_posts_that_hold_each_live_detector_once(follows_roads):
    layout = generate_layout(**SMALL_OPTIONS)
    manifest = build_manifest(layout.topology, PARAMETERS)
    region = Region([Site(layout.hub_id, "", "", "", [], [], "", None)], 0, 0.5, 60)
    streams = feed.plan_streams(
        layout, manifest, region, {layout.hub_id: 0}, 100, (), follows_roads
    )

    detectors = manifest.sites[layout.hub_id].detectors
    posted_ids = [detectors[column] for stream in streams for column in stream.columns]
    live_ids = layout.list_live_detectors(layout.hub_id)
    assert sorted(posted_ids) == live_ids
    assert (posted_ids == live_ids) != follows_roads
    assert [stream.delay_s for stream in streams] == pytest.approx(60 + 0.6 * np.arange(100))


def test_stream_sends_missed_hours_in_parts_and_repeats_a_failed_post(monkeypatch):
    now, stop_requested, sent_counts, errors = 1_799_999_970, threading.Event(), Counter(), ["503"]
    expected = range(now - 30 - 120 - 6 * 3600, now - 30 - 120, 60)

    def post_readings(site, readings):
        if errors:
            return errors.pop()
        sent_counts.update(readings)
        if expected[-1] in readings:
            stop_requested.set()
        return ""

    monkeypatch.setattr(feed, "post_readings", post_readings)
    monkeypatch.setattr(feed, "time", SimpleNamespace(time=lambda: now))
    monkeypatch.setattr(feed, "RETRY_DELAY_S", 0)
    site, source = SimpleNamespace(site_id="a"), SimpleNamespace(list_readings=lambda x, _: [x])
    stream = feed.Stream(site, source, np.arange(500), expected.start, delay_s=120)

    posts = stream.send_posts(stop_requested)

    assert sent_counts == Counter(expected)
    assert [(post.error, post.is_last_due) for post in posts] == [
        ("503", False),
        *[("", False)] * 3,
        ("", True),
    ]


@pytest.mark.parametrize("first_step", [1000, 1023, 1024, 1025])
@pytest.mark.parametrize(
    ("is_trained", "expected"),
    [
        (lambda step: True, 15),
        (lambda step: step % 64 < 8, 15),  # each batch once
        (lambda step: step % 8 == 0, 15 / 8),  # the same batch again and again
        (lambda step: False, 0),
    ],
)
def test_only_distinct_and_complete_batches_count(first_step, is_trained, expected):
    update_counts = np.cumsum([is_trained(step) for step in range(2000)])
    log = [
        SavedStep(
            step, count, [("a", step - 1)] * is_trained(step - 1), [], ["x"] * is_trained(step)
        )
        for step, count in enumerate(update_counts)
    ]
    window = BatchWindow(PARAMETERS, range(first_step, first_step + 140))
    assert window.compute_edge_rates(log, ["a", "silent"]) == {"a": expected, "silent": 0}
    assert window.compute_detector_rate(log, {"x": ["d"]}, ["d"]) == expected


def test_detector_rate_is_that_of_the_least_trained_block_with_a_live_detector():
    blocks = {"old": ["a"], "new": ["a", "added"], "slow": ["b"], "idle": ["dead"]}
    log = [
        SavedStep(step, step, [], [], ["old" if step < 1080 else "new", *["slow"] * (step % 2)])
        for step in range(2000)
    ]
    window = BatchWindow(PARAMETERS, range(1000, 1200))
    assert window.compute_detector_rate(log, blocks, ["a"]) == 15
    assert window.compute_detector_rate(log, blocks, ["a", "b"]) == 7.5
    assert window.compute_detector_rate(log, blocks, ["a", "unknown"]) == 0


def test_neighbor_use_includes_the_neighbors_without_a_column():
    responses = np.zeros(2, REQUEST_DTYPE)  # they use every neighbor that has a column
    responses["further_neighbor_count"] = [118, 0]
    neighbors = [f"n{index}" for index in range(150)]
    hub = SimpleNamespace(responses=responses, site=SimpleNamespace(neighbors=neighbors))
    timeline = SimpleNamespace(sites={"hub": hub})
    assert get_neighbor_use(timeline, set(neighbors), ["hub"]) == (150 + 32) / 300


def test_failed_requests_count_as_slow():
    requests = np.zeros(100, REQUEST_DTYPE)
    requests[["status", "latency_us"]] = 200, 1000
    assert compute_p99_ms(requests, timeout_s=2) == 1
    requests["status"][:2] = 503
    assert compute_p99_ms(requests, timeout_s=2) == 2000
    assert compute_p99_ms(requests[:0], timeout_s=2) is None


@pytest.mark.parametrize("is_addition", [True, False])
@pytest.mark.parametrize(
    ("is_changed", "expected"), [([0, 0, 1], 0), ([0, 1, 1], 0), ([1, 1, 1], 1), ([0, 1, 0], 1)]
)
def test_detector_may_change_only_during_its_change(is_addition, is_changed, expected):
    responses, times = np.zeros(3, REQUEST_DTYPE), np.array([5, 15, 25])
    responses["has_optional_detector"] = np.equal(is_changed, is_addition)
    site = SimpleNamespace(responses=responses, sent_at=times, received_at=times)
    change = DetectorChange("a", "d", is_addition, started_at=10, completed_at=20)
    assert count_wrong_responses(change, site) == expected


def test_each_row_without_a_result_fails_the_service_level():
    figures = {row.key: row.limit for row in NATIONAL_SERVICE_LEVEL}
    assert meets_service_level(figures, is_national=True)
    for key in figures:
        assert not meets_service_level(figures | {key: None}, is_national=True)


def run_small_load(base_port, *options):
    command = [sys.executable, "-m", "benchmarks.reference_load", "--national", "--json"]
    command += ["--sites=4", "--size=0.002", "--rate=200", "--duration=4", "--warmup=0", "--idle=1"]
    command += ["--timeout=30", f"--base-port={base_port}", *options]
    document, summary = subprocess.check_output(command, text=True, timeout=300).splitlines()
    assert summary.startswith("service_level=FAIL sites=4 rate=200 ")
    return json.loads(document)


@requires_compiler
def test_small_load_is_checked_and_its_region_can_be_reused(tmp_path):
    base_port = reserve_ports(8)
    for _ in range(2):
        figures = run_small_load(base_port, f"--region={tmp_path}")

        assert figures["request_count"] == pytest.approx(800, rel=0.2)
        counts = ("error_count", "violation_count", "failed_site_count", "failed_post_count")
        assert [figures[key] for key in counts] == [0] * 4, figures["notes"] + figures["violations"]
        assert figures["hub_connection_fraction"] == 1
        assert figures["backfill_s"] > 0
        assert figures["min_edge_batches_per_min"] is None  # 4 s hold no complete batch
        assert figures["min_detector_batches_per_min"] is None


@requires_compiler
def test_hub_that_never_starts_is_a_reported_failure():
    layout, base_port = generate_layout(4, 0.002, 0), reserve_ports(8, allow_time_wait=False)
    hub_port = base_port + 2 * list(layout.topology.site_detectors).index(layout.hub_id) + 1
    with socket.socket() as occupied_socket:
        occupied_socket.bind(("127.0.0.1", hub_port))
        figures = run_small_load(base_port)

    assert figures["failed_site_ids"] == [layout.hub_id]
    assert figures["notes"][0].startswith(f"{layout.hub_id} is not serving")
    assert figures["all_joint_s"] is None
    assert figures["error_fraction"] > 0.3
    assert figures["p99_ms"] == 30_000
    assert figures["slowest_site_update_fraction"] == figures["hub_connection_fraction"] == 0


def test_starts_of_a_small_hub_are_timed(tmp_path):
    cpus = ",".join(map(str, os.sched_getaffinity(0)))
    command = [sys.executable, "-m", "benchmarks.large_site.starts", tmp_path, f"--cpus={cpus}"]
    command += ["--sites=4", "--size=0.002", "--settle=0", f"--base-port={reserve_ports(8)}"]
    lines = subprocess.check_output(command, text=True, timeout=300).splitlines()
    starts = {name: figures for line in lines for name, figures in json.loads(line).items()}
    assert [*starts] == ["first start", "restart", "restart after a feed"]
    assert all(0 < item["engine started"] <= item["all forecast"] for item in starts.values())
