"""Pauses, kills and disk damage of real site processes."""

import shutil
import signal
import time

import pytest

from tests.support.cluster import (
    create_region,
    run_cluster,
    run_command,
    send_request,
    wait_until,
    wait_until_mode,
)


def wait_for_updates(cluster, site_id, update_count):
    expected = cluster.get_status(site_id)["update_count"] + update_count
    wait_until(lambda: cluster.get_status(site_id)["update_count"] >= expected)


def test_pause_and_kill_stall_nobody_and_joint_forecasts_return(tmp_path):
    with run_cluster(create_region(tmp_path / "region")) as cluster:
        cluster.wait_until_joint()
        site = cluster.sites[cluster.site_ids[0]]
        before = cluster.get_forecast(site.site_id)

        cluster.send_signal(site.site_id, signal.SIGSTOP)
        for neighbor_id in site.neighbors:
            wait_for_updates(cluster, neighbor_id, 6)
            forecast = cluster.get_forecast(neighbor_id)
            assert site.site_id in forecast["missing_neighbors"]
            assert site.site_id not in forecast["neighbor_steps"]
        cluster.send_signal(site.site_id, signal.SIGCONT)
        resumed = cluster.get_forecast(site.site_id)
        assert resumed["step"] >= before["step"]
        assert all(step >= forecast["step"] - 4 for step in resumed["neighbor_steps"].values())
        cluster.wait_until_joint()

        detector_id = next(iter(before["forecasts"]))
        timestamp = int(time.time()) // 60 * 60 - 600
        reading = {"timestamp": timestamp, "detector_id": detector_id, "flow": 123.25}
        assert cluster.post_readings(site.site_id, [reading]).json()["accepted"] == 1
        status = cluster.get_status(site.site_id)
        pid = cluster.send_signal(site.site_id, signal.SIGKILL)
        wait_until(lambda: cluster.sites[site.site_id].pid not in (pid, None))
        assert wait_until(lambda: cluster.get_forecast(site.site_id))["step"] > status["step"]
        cluster.wait_until_joint()
        restarted = cluster.get_status(site.site_id)
        assert restarted["update_count"] > status["update_count"]
        assert restarted["model_id"] == status["model_id"]
        assert f"{detector_id},123.25" in run_command("site", "export", site.directory).stdout


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_replaced_disk_does_not_move_the_step_backward(tmp_path, disk):
    region = create_region(tmp_path / "region")
    state_directory = min((region / "sites").iterdir()) / "state"
    site_id = state_directory.parent.name
    shutil.copytree(state_directory, tmp_path / "old")
    with run_cluster(region) as cluster:
        cluster.wait_until_joint()
        before = cluster.get_status(site_id)
    shutil.rmtree(state_directory)
    if disk == "old":
        shutil.copytree(tmp_path / "old", state_directory)
    with run_cluster(region) as cluster:
        assert wait_until(lambda: cluster.get_forecast(site_id))["step"] > before["step"]
        assert cluster.get_status(site_id)["model_id"] != before["model_id"]
        cluster.wait_until_connected()
        if disk == "old":  # an empty one has no readings, and so an empty embedding
            cluster.wait_until_joint()


def test_region_without_any_state_waits_until_one_site_is_forced(tmp_path):
    region = create_region(tmp_path / "region")
    for state_directory in region.glob("sites/*/state"):
        shutil.rmtree(state_directory)
    with run_cluster(region) as cluster:
        site = cluster.sites[cluster.site_ids[0]]
        wait_until(lambda: cluster.get_status(site.site_id)["clock_step"] >= 8)
        response = send_request(site, "/v1/forecast")
        assert response.status == 503
        assert b"waiting for a serving neighbor" in response.body
    run_command("site", "force-recovery", site.directory)
    with run_cluster(region):
        wait_until_mode(site, "joint")


def test_second_process_cannot_run_the_same_site(tmp_path):
    with run_cluster(create_region(tmp_path / "region", site_count=1)) as cluster:
        (site,) = cluster.sites.values()
        wait_until_mode(site, "local_only")
        assert "locked" in run_command("site", "run", site.directory, check=False).stderr
