"""Requests that depend on what the site has stored, or on earlier requests."""

import signal
import time

import pytest

from splitcast.ingest.timestamps import format_timestamp
from tests.support.cluster import run_cluster, run_command, send_request, wait_until
from tests.support.readings import create_sites

START = int(time.time()) // 60 * 60 - 7200


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("parts")
    create_sites(directory)
    with run_cluster(directory / "region") as cluster:
        wait_until(lambda: cluster.get_forecast("north"))
        yield cluster


def post_count(cluster, offset_s, count, query="", detector_id="a"):
    row = {"timestamp": START + offset_s, "detector_id": detector_id, "flow": count}
    body = {"readings": [row]}
    return send_request(cluster.sites["north"], f"/v1/readings{query}", body).json()


def export_counts(cluster, start_s, detector_id="a"):
    start, end = (format_timestamp(START + start_s + offset_s) for offset_s in (0, 900))
    options = ("--detectors", detector_id, "--start", start, "--end", end)
    output = run_command("site", "export", cluster.directory / "sites/north", *options).stdout
    return [float(line.split(",")[2]) for line in output.splitlines()[1:]]


def test_parts_without_a_stated_period_are_summed_across_requests_and_a_crash(cluster):
    for offset_s in (0, 30, 60, 90, 90, 60, 120):
        post_count(cluster, offset_s, 80 if offset_s % 60 else 20)
    assert export_counts(cluster, 0) == [100, 100]

    pid = cluster.send_signal("north", signal.SIGKILL)
    wait_until(lambda: cluster.sites["north"].pid != pid and cluster.get_forecast("north"))
    for offset_s in range(150, 300, 30):
        post_count(cluster, offset_s, 80 if offset_s % 60 else 20)
    post_count(cluster, 360, 7)  # the feed has changed to whole intervals
    assert export_counts(cluster, 0) == [100] * 5 + [7]


def test_parts_keep_their_detector_among_other_requests_and_a_late_retry(cluster):
    for offset_s in (*range(4800, 5100, 30), 4800):
        post_count(cluster, offset_s, 1, detector_id="b")
        post_count(cluster, offset_s, 10)
        post_count(cluster, -600, 5, "?error_codes=255")
    assert export_counts(cluster, 4800) == [20] * 5
    assert export_counts(cluster, 4800, "b") == [2] * 5


def test_a_stray_row_between_whole_readings_is_rejected(cluster):
    """The query makes it another feed than that of the other tests."""
    offsets_s = (1800, 1860, 1890, 1920, 1980)
    replies = [post_count(cluster, offset_s, 50, "?error_codes=254") for offset_s in offsets_s]
    assert [reply["accepted"] for reply in replies] == [1, 1, 0, 1, 1]
    assert export_counts(cluster, 1800) == [50] * 4


@pytest.mark.parametrize("query", ["?dry_run=true", "?dry_run=true&source_interval=30"])
def test_a_dry_run_does_not_confirm_a_guessed_reading(cluster, query):
    for offset_s in (3600, 3630):
        post_count(cluster, offset_s, 21, "?source_interval=30")
    replies = [post_count(cluster, 3600, guess, query) for guess in (20, 21, 42)]
    assert replies[0] == replies[1] == replies[2]
    assert replies[0]["overwritten"] == 1
    assert post_count(cluster, 3660, 42, query)["overwritten"] == 0
