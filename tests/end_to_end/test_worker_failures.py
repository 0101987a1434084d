"""A site's server and its worker fail separately."""

import os
import signal
import time
from pathlib import Path

import psutil
import pytest

from splitcast.cluster.inventory import build_inventory
from tests.support.cluster import (
    create_two_site_region,
    run_cluster,
    run_command,
    send_request,
    start_command,
    wait_until,
    wait_until_mode,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(create_two_site_region(tmp_path_factory.mktemp("region"))) as cluster:
        yield cluster


def get_worker(cluster):
    cluster.wait_until_joint()
    (worker,) = psutil.Process(cluster.sites["a"].pid).children()
    return worker


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_worker_has_a_lower_priority_than_its_server(cluster):
    worker = get_worker(cluster)
    priorities = {os.getpriority(os.PRIO_PROCESS, thread.id) for thread in worker.threads()}
    assert min(priorities) > worker.parent().nice()
    assert os.getsid(worker.pid) == os.getsid(cluster.sites["b"].pid)
    metrics = send_request(cluster.sites["a"], "/metrics").body
    assert b"splitcast_worker_process_resident_memory_bytes" in metrics


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_server_answers_while_it_replaces_its_worker(cluster, signal_number):
    worker, site = get_worker(cluster), cluster.sites["a"]
    before = cluster.get_status("a")
    timestamp = int(time.time()) // 60 * 60 - 600
    steps, acknowledged_flows = [before["step"]], []
    worker.send_signal(signal_number)

    def has_new_joint_worker():
        status, forecast = cluster.get_status("a"), cluster.get_forecast("a")
        assert forecast["step"] >= steps[-1] and status["serving"]
        assert all(step >= forecast["step"] - 3 for step in forecast["neighbor_steps"].values())
        steps.append(forecast["step"])
        flow = 100 + len(steps) + signal_number / 100
        reading = {"timestamp": timestamp, "detector_id": "a0", "flow": flow}
        response = cluster.post_readings("a", [reading])
        assert response.status in (200, 503)
        if response.status == 200:
            acknowledged_flows.append(flow)
        is_new = status["incarnation"] != before["incarnation"]
        return is_new and forecast["mode"] == "joint" and response.status == 200

    wait_until(has_new_joint_worker)
    assert has_ended(worker) and cluster.sites["a"].pid == site.pid
    assert f"a0,{acknowledged_flows[-1]:g}" in run_command("site", "export", site.directory).stdout


def test_paused_worker_gives_local_only_forecasts(cluster):
    get_worker(cluster).suspend()
    assert wait_until_mode(cluster.sites["a"], "local_only")["missing_neighbors"] == ["b"]


def test_killing_the_server_ends_its_worker_even_if_that_is_paused(cluster):
    worker = get_worker(cluster)
    worker.suspend()
    worker.parent().kill()
    wait_until(lambda: has_ended(worker))
    cluster.wait_until_joint()


def test_idle_site_outlives_its_worker_and_changes_of_its_files(tmp_path):
    site = build_inventory(create_two_site_region(tmp_path))[0]
    log_path = Path(site.directory, "site.log")
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "2"}  # NumPy's import starts a thread
    with (
        log_path.open("w") as log_file,
        start_command("site", "run", site.directory, stderr=log_file, env=environment) as process,
    ):
        wait_until(lambda: "serving forecasts" in log_path.read_text())
        time.sleep(0.6)  # for the publication; a request would make the server read it
        psutil.Process(process.pid).children()[0].kill()
        wait_until(lambda: log_path.read_text().count("engine started") == 2)
        time.sleep(0.5)  # the successor listens for its absent neighbor, and has no forecast
        assert send_request(site, "/v1/forecast").status == 200
        wait_until(lambda: log_path.read_text().count("serving forecasts") == 2)
        assert log_path.read_text().count("the worker has ended") == 1
        process.terminate()
        while process.poll() is None:
            Path(site.directory, "notes.txt").write_text("changed")
            time.sleep(0.002)
        assert process.returncode == 0
