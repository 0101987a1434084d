"""Wrong, misdated and lost readings at a running site: what it reports, and how it recovers."""

import os
import re
import shutil
import signal
import time
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from splitcast.engine.checkpoint import Provenance
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.settings.site_files import lock_site_files
from splitcast.storage.common.commit_marker import open_version_marker
from splitcast.storage.common.lock import is_site_running
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import CheckpointStore
from tests.support.cluster import (
    create_region,
    create_two_site_region,
    list_problems,
    run_cluster,
    run_command,
    send_request,
    start_command,
    wait_until,
)
from tests.support.readings import START, create_block

DETECTOR_IDS = [f"a{index}" for index in range(6)]


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(create_two_site_region(tmp_path), "--no-restart") as cluster:
        cluster.wait_until_joint()
        yield cluster


@pytest.fixture
def site(cluster):
    return Path(cluster.sites["a"].directory)


def get_problem(cluster, code):
    problems = cluster.get_status("a")["problem_details"]
    return next((problem for problem in problems if problem["code"] == code), None)


def wait_until_reported(cluster, site, code):
    """Return the problem, once the status, the doctor and the metrics all name it."""
    problem = wait_until(lambda: get_problem(cluster, code))
    assert problem["message"] in cluster.get_status("a")["problems"]
    diagnosis = run_command("site", "doctor", site, check=False)
    assert diagnosis.returncode == 1 and f"FAIL  problem: {code} (" in diagnosis.stdout
    metrics = send_request(cluster.sites["a"], "/metrics").body.decode()
    assert f'splitcast_problem{{code="{code}",severity="{problem["severity"]}"' in metrics
    return problem


def post_flows(cluster, timestamps, flow, detector_ids=DETECTOR_IDS):
    rows = [
        {"timestamp": timestamp, "detector_id": detector_id, "flow": flow + timestamp // 60 % 5}
        for timestamp in timestamps
        for detector_id in detector_ids
    ]
    return cluster.post_readings("a", rows).json()


def kill_site(cluster):
    cluster.send_signal("a", signal.SIGKILL)
    wait_until(lambda: cluster.sites["a"].pid is None)


def get_mean_forecast(cluster):
    return sum(values[0] for values in cluster.get_forecast("a")["forecasts"].values()) / 6


def test_running_site_follows_an_overwrite_an_undo_a_deletion_and_a_restore(
    cluster, site, tmp_path
):
    expected, latest = (
        run_command("site", "export", site).stdout,
        cluster.get_status("a")["latest_reading"],
    )
    run_command("site", "backup", site, tmp_path / "backup.zip")
    reply = post_flows(cluster, range(latest - 179 * 60, latest + 1, 60), 60)
    assert reply["overwritten"] == cluster.get_status("a")["overwritten_readings"] == 1080
    assert reply["change_id"] is None  # a write token is not told whether a value differed
    problem = get_problem(cluster, "readings_overwritten")
    change_id = re.search(r"change (\w+)", problem["message"])[1]
    wait_until(lambda: get_mean_forecast(cluster) > 40)
    run_command("site", "undo", site, change_id)
    assert run_command("site", "export", site).stdout == expected
    wait_until(lambda: 17 < get_mean_forecast(cluster) < 23)

    end = format_timestamp(latest - 3600)
    run_command("site", "delete", site, "--start", end, "--yes")
    assert (
        wait_until_reported(cluster, site, "feed_stopped")["message"] == f"no readings since {end}"
    )
    arguments = "site", "restore", site, tmp_path / "backup.zip", "--readings-only"
    assert run_command(*arguments, check=False).returncode == 1
    (path,) = site.glob("state/differences-*/deleted-in-store.csv")
    run_command("site", "import", site, path, "--overwrite")
    assert run_command("site", "export", site).stdout == expected
    wait_until(lambda: cluster.get_status("a")["latest_reading"] == latest)
    assert get_problem(cluster, "feed_stopped") is None

    post_flows(cluster, [latest], 1, ["x", "y"])
    metrics = send_request(cluster.sites["a"], "/metrics").body.decode()
    assert 'splitcast_rejected_rows_total{cause="unknown_detector"} 2.0' in metrics
    assert 'splitcast_flagged_detectors{flag="warming_up"} 6.0' in metrics


def test_future_reading_and_rejected_interval_do_not_affect_the_feed(cluster, site):
    kill_site(cluster)
    now = int(time.time()) // 60 * 60
    with closing(ReadingStore(site / "state", 60)) as store:
        store.write_block(create_block([(now - START) // 60 + 40 * 1440], ["a0"], flow=5), True)
    with start_command("site", "run", site):
        wait_until(lambda: cluster.get_forecast("a"))
        wait_until_reported(cluster, site, "future_readings")
        manifest_path = site / "region.toml"
        manifest = manifest_path.read_text()
        manifest_path.write_text(manifest.replace("interval_s = 60", "interval_s = 300"))
        wait_until(lambda: get_problem(cluster, "configuration_rejected"))
        timestamp = now if now % 300 else now - 60  # not the start of a 300 s interval
        assert post_flows(cluster, [timestamp], 20)["accepted"] == 6
        assert timestamp <= cluster.get_status("a")["latest_reading"] <= now
        assert 17 < get_mean_forecast(cluster) < 23

        manifest_path.write_text(manifest.replace('"UTC"', '"Asia/Tokyo"'))
        wait_until(lambda: "changes time_zone" in str(cluster.get_status("a")["problems"]))

        manifest_path.write_text(manifest)
        run_command("site", "delete", site, "--start", format_timestamp(now + 3600), "--yes")
        wait_until(lambda: list_problems(cluster.get_status("a")) == [])


@pytest.mark.parametrize("name", ["state", "state/readings", "empty disk"])
def test_lost_readings_are_reported_until_they_are_dismissed(cluster, site, tmp_path, name):
    latest = cluster.get_status("a")["latest_reading"]
    first_lost = latest - 540
    run_command("site", "delete", site, "--start", format_timestamp(first_lost), "--yes")
    path = site / ("state" if name == "empty disk" else name)
    pid = cluster.send_signal("a", signal.SIGSTOP)
    shutil.copytree(path, tmp_path / "copy")
    assert cluster.send_signal("a", signal.SIGCONT) == pid
    post_flows(cluster, range(first_lost, latest + 1, 60), 20)
    step = cluster.get_status("a")["step"]
    wait_until(lambda: cluster.get_status("a")["step"] > step + 4)
    kill_site(cluster)
    shutil.rmtree(path)
    if name != "empty disk":
        shutil.copytree(tmp_path / "copy", path)

    with start_command("site", "run", site):
        problem = wait_until_reported(cluster, site, "readings_lost")
        wait_until(lambda: (site / "state/lost-readings.json").exists())
    expected = "restore a backup" if name == "empty disk" else format_timestamp(first_lost)
    assert expected in problem["remedy"]
    with start_command("site", "run", site):
        assert (
            wait_until(lambda: get_problem(cluster, "readings_lost"))["remedy"] == problem["remedy"]
        )
        start = latest - 86_400 if name == "empty disk" else first_lost
        post_flows(cluster, range(start, int(time.time()), 60), 20)
        time.sleep(3)  # the post wakes the worker's maintenance pass
        assert get_problem(cluster, "readings_lost")
        assert problem["message"] in run_command("site", "dismiss-loss", site).stdout
        wait_until(lambda: get_problem(cluster, "readings_lost") is None)


def test_crash_restore_and_lost_checkpoint_report_no_lost_readings(cluster, site, tmp_path):
    run_command("site", "backup", site, tmp_path / "backup.zip")
    kill_site(cluster)
    for prepare_start in (
        lambda: None,
        lambda: run_command("site", "restore", site, tmp_path / "backup.zip"),
        lambda: shutil.rmtree(site / "state/checkpoints"),
    ):
        prepare_start()
        with start_command("site", "run", site) as process:
            step = wait_until(lambda: cluster.get_forecast("a"))["step"]
            wait_until(lambda step=step: cluster.get_status("a")["step"] > step + 3)
            assert list_problems(cluster.get_status("a")) == []
            process.kill()


@pytest.mark.parametrize("name", ["state", "state/readings", "state and restore"])
def test_site_without_a_neighbor_reports_a_rollback_of_its_last_post(cluster, site, tmp_path, name):
    cluster.send_signal("b", signal.SIGKILL)
    kill_site(cluster)
    path = site / name.split()[0]
    run_command("site", "backup", site, tmp_path / "backup.zip")
    shutil.copytree(path, tmp_path / "copy")
    with start_command("site", "run", site) as process:
        wait_until(lambda: cluster.get_status("a"))
        assert post_flows(cluster, [START], 20).get("accepted")
        process.kill()
    wait_until(lambda: not is_site_running(site))
    shutil.rmtree(path)
    shutil.copytree(tmp_path / "copy", path)
    if "restore" in name:
        run_command("site", "restore", site, tmp_path / "backup.zip")
    for _ in range(2):
        with start_command("site", "run", site) as process:
            wait_until(lambda: get_problem(cluster, "readings_lost"))
            process.kill()


def test_restore_does_not_hide_a_rollback_of_the_whole_directory(cluster, site, tmp_path):
    kill_site(cluster)
    run_command("site", "backup", site, tmp_path / "backup.zip")
    shutil.copytree(site, tmp_path / "copy")
    with start_command("site", "run", site):
        step = wait_until(lambda: cluster.get_forecast("a"))["step"]
        assert post_flows(cluster, [START], 20).get("accepted")
        wait_until(lambda: cluster.get_forecast("b")["neighbor_steps"].get("a", 0) > step + 10)
    shutil.rmtree(site)
    shutil.copytree(tmp_path / "copy", site)
    run_command("site", "restore", site, tmp_path / "backup.zip")
    with start_command("site", "run", site):
        wait_until(lambda: get_problem(cluster, "readings_lost"))


def test_suspended_import_does_not_block_the_feed(cluster, site, tmp_path):
    timestamps = START + 60 * np.arange(100 * 1440)
    flow = np.ones((len(timestamps), len(DETECTOR_IDS)), np.float32)
    np.savez(
        path := tmp_path / "old.npz", timestamps=timestamps, detector_ids=DETECTOR_IDS, flow=flow
    )
    data_path = site / "state/readings/data.mdb"
    initial_size = data_path.stat().st_size
    with start_command("site", "import", site, path, start_new_session=True) as process:
        wait_until(lambda: data_path.stat().st_size > initial_size + 100_000)
        for _ in range(20):
            os.killpg(process.pid, signal.SIGSTOP)
            assert post_flows(cluster, [START - 60], 20).get("accepted")
            os.killpg(process.pid, signal.SIGCONT)
            time.sleep(0.005)
        assert process.wait(120) == 0


def test_site_without_a_neighbor_reports_a_rollback_of_its_directory(cluster, site, tmp_path):
    cluster.send_signal("b", signal.SIGKILL)
    kill_site(cluster)
    shutil.copytree(site, tmp_path / "copy")
    with start_command("site", "run", site):
        wait_until(lambda: post_flows(cluster, [START], 20).get("accepted"))
    shutil.rmtree(site)
    shutil.copytree(tmp_path / "copy", site)
    with start_command("site", "run", site):
        wait_until(lambda: cluster.get_forecast("a"))
        assert get_problem(cluster, "readings_lost")


@pytest.mark.parametrize("has_neighbor", [False, True])
def test_long_stop_and_a_reboot_are_reported_unless_a_neighbor_verifies_them(
    tmp_path, has_neighbor
):
    (tmp_path / "detectors.csv").write_text("detector_id,site_id\na0,a\nb0,b\n")
    (tmp_path / "links.csv").write_text("from_detector,to_detector\na0,b0\n")
    region = create_region(tmp_path, "--topology", tmp_path, "--interval", 10)
    with run_cluster(region, "--no-restart") as cluster:
        cluster.wait_until_joint()
        site = Path(cluster.sites["a"].directory)
        kill_site(cluster)
        if not has_neighbor:
            cluster.send_signal("b", signal.SIGSTOP)
        for marker in open_version_marker(site).markers[1:]:
            marker.path.unlink()  # as a reboot does
        time.sleep(11)
        with start_command("site", "run", site):
            wait_until(lambda: cluster.get_forecast("a"))
            if not has_neighbor:
                wait_until(lambda: get_problem(cluster, "readings_unverified"))
                cluster.send_signal("b", signal.SIGCONT)
                wait_until(lambda: get_problem(cluster, "readings_unverified") is None)
            assert not get_problem(cluster, "readings_unverified")
            assert not get_problem(cluster, "readings_lost")


def test_loss_is_saved_before_the_first_step_erases_its_evidence(cluster, site):
    kill_site(cluster)
    shutil.rmtree(site / "state"), shutil.rmtree(site / "marker")
    with start_command("site", "run", site), closing(CheckpointStore(site / "state")) as store:
        deadline = time.monotonic() + 60
        while store.load_provenance() is Provenance.LOST:
            assert time.monotonic() < deadline
            time.sleep(0.001)
        assert (site / "state/lost-readings.json").exists()


def test_annotation_behind_a_suspended_command_does_not_block_the_feed(cluster, site):
    token = run_command("site", "token", site, "operator").stdout.strip()
    body = {"kind": "closure", "detectors": ["a0"], "end": format_timestamp(time.time() + 7200)}
    with lock_site_files(site):
        assert send_request(cluster.sites["a"], "/v1/annotations", body, token=token).status == 503
        assert post_flows(cluster, [START], 20).get("accepted")
