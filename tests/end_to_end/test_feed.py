import csv
import json
import time

import pytest

from splitcast.ingest.samples.timestamps import format_timestamp
from tests.support.cluster import (
    create_region,
    run_cluster,
    run_command,
    send_request,
    start_command,
    wait_until,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = create_region(
        tmp_path_factory.mktemp("region"), "--replay", "--no-history", site_count=1
    )
    with run_cluster(directory) as cluster:
        yield cluster


def write_readings(path, timestamps, detector_id="s000-d000"):
    rows = [f"{timestamp},{detector_id},{index}\n" for index, timestamp in enumerate(timestamps)]
    path.write_text("timestamp,detector_id,flow\n" + "".join(rows))
    return path


def test_replay_then_live_feed_continues_to_the_present(cluster, tmp_path):
    now = int(time.time()) // 60 * 60
    timestamps = [format_timestamp(now - 3600 + 60 * index) for index in range(10)]
    path = write_readings(tmp_path / "readings.csv", timestamps)
    time_range = ("--start", timestamps[2], "--end", timestamps[5])
    run_command("feed", cluster.directory, "--readings", path, "--speed", 600, *time_range)
    export = run_command("site", "export", cluster.sites["s000"].directory).stdout
    stored = {row["timestamp"]: float(row["flow"]) for row in csv.DictReader(export.splitlines())}
    assert stored == {timestamps[index]: index for index in (2, 3, 4)}

    log_path = tmp_path / "acknowledged.jsonl"
    with start_command("feed", cluster.directory, "--acknowledgments", log_path):
        wait_until(lambda: log_path.exists() and log_path.read_text().count("\n") >= 2)
    records = map(json.loads, log_path.read_text().splitlines())
    acknowledged = {reading["timestamp"] for record in records for reading in record["readings"]}
    assert acknowledged >= set(range(now - 3300, now, 60))
    assert cluster.get_status("s000")["latest_reading"] >= now - 60


@pytest.mark.parametrize(
    ("detector_id", "arguments", "expected_message"),
    [
        ("unknown", (), "no detector of the readings is in the topology"),
        (
            "s000-d000",
            ("--start", "2024-02-01"),
            "it spans 2024-01-08T07:00:00Z to 2024-01-08T07:01",
        ),
    ],
)
def test_empty_replay_names_the_cause(cluster, tmp_path, detector_id, arguments, expected_message):
    timestamps = ["2024-01-08T07:00:00Z", "2024-01-08T07:01:00Z"]
    path = write_readings(tmp_path / "readings.csv", timestamps, detector_id)
    result = run_command("feed", cluster.directory, "--readings", path, *arguments, check=False)
    assert result.returncode == 1 and expected_message in result.stderr


def test_file_with_another_interval_is_refused(cluster, tmp_path):
    timestamps = ["2024-01-08T07:00:00Z", "2024-01-08T07:05:00Z"]
    path = write_readings(tmp_path / "readings.csv", timestamps)
    result = run_command("feed", cluster.directory, "--readings", path, "--speed", 600, check=False)
    assert result.returncode == 1 and "interval of 300 s; the region's is 60 s" in result.stderr


def replay_rows(directory, rows, *options):
    """Replay (minute, detector_id, flow, occupancy) to a new site. Return the result and export."""
    detectors = "".join(f"{key},s\n" for key in sorted({row[1] for row in rows}))
    (directory / "detectors.csv").write_text(f"detector_id,site_id\n{detectors}")
    (directory / "links.csv").write_text("from_detector,to_detector\n")
    path = directory / "readings.csv"
    lines = [f"{1_704_699_000 + 60 * row[0]},{','.join(map(str, row[1:]))}\n" for row in rows]
    path.write_text("timestamp,detector_id,flow,occupancy\n" + "".join(lines))
    create_region(directory, "--topology", directory, "--replay")
    with run_cluster(directory) as cluster:
        site = cluster.sites["s"]
        wait_until(lambda: cluster.get_forecast("s"))
        arguments = "feed", directory, "--readings", path, "--speed", 1e9, *options
        with start_command(*arguments) as process:
            exit_code = process.wait(120)
        export = run_command("site", "export", site.directory).stdout
    return exit_code, list(csv.DictReader(export.splitlines()))


def test_replay_keeps_the_stated_occupancies_of_a_jam(tmp_path):
    rows = [(minute, "a", 3, 0.7) for minute in range(10)]
    exit_code, stored = replay_rows(tmp_path, rows, "--occupancy-unit", "fraction")
    assert (exit_code, [row["occupancy"] for row in stored]) == (0, ["0.7"] * 10)


def test_replay_splits_a_backlog_that_exceeds_the_body_limit(tmp_path):
    detector_ids = [f"{index:x>100}" for index in range(2000)]
    rows = [(minute, key, 30, 0.1) for minute in range(30) for key in detector_ids]
    exit_code, stored = replay_rows(tmp_path, rows)
    assert (exit_code, len(stored)) == (0, len(rows))


def test_a_running_feed_follows_a_rotated_token(tmp_path):
    create_region(tmp_path, "--replay", "--no-history", site_count=1)
    path = write_readings(tmp_path / "readings.csv", range(1_704_699_000, 1_704_711_000, 60))
    with (
        run_cluster(tmp_path) as cluster,
        start_command("feed", tmp_path, "--readings", path, "--speed", 60),
    ):
        wait_until(lambda: cluster.get_status("s000").get("latest_reading"))
        old_site = cluster.sites["s000"]
        run_command("site", "rotate-token", old_site.directory, "write")
        wait_until(lambda: send_request(old_site, "/v1/readings", {"readings": []}).status == 401)
        latest_timestamp = cluster.get_status("s000")["latest_reading"]
        wait_until(lambda: cluster.get_status("s000")["latest_reading"] > latest_timestamp + 180)
