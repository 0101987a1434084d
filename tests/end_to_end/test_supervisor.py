import fcntl
import json
import os
import shutil
import signal
import time
from pathlib import Path

import psutil
import pytest

from splitcast.cluster.inventory import build_inventory
from splitcast.cluster.site_process import (
    MAX_LOG_BYTES,
    SiteProcess,
    find_site_processes,
    start_processes,
)
from splitcast.system.files import lock_file
from tests.support.cluster import (
    create_region,
    create_two_site_region,
    get_json,
    run_cluster,
    run_command,
    start_command,
    wait_until,
)


def get_pids(cluster):
    return [site.pid for site in cluster.sites.values()]


def test_sites_are_restarted_and_outlive_the_supervisor(tmp_path):
    with run_cluster(create_two_site_region(tmp_path)) as cluster:
        first_id, second_id = cluster.site_ids
        assert (tmp_path / "cluster.json").stat().st_mode & 0o777 == 0o600
        assert "already supervises" in run_command("cluster", "up", tmp_path, check=False).stderr

        killed_pid = cluster.send_signal(first_id, signal.SIGKILL)
        wait_until(lambda: cluster.sites[first_id].pid not in (None, killed_pid))
        cluster.supervisor.kill()
        cluster.supervisor.wait()
        cluster.wait_until_joint()

        surviving_pid = cluster.sites[first_id].pid
        killed_pid = cluster.send_signal(second_id, signal.SIGKILL)
        with start_command("cluster", "up", tmp_path) as successor:
            wait_until(lambda: cluster.sites[second_id].pid not in (None, killed_pid))
            assert cluster.send_signal(first_id, signal.SIGSTOP) == surviving_pid
            successor.send_signal(signal.SIGINT)
            assert successor.wait(60) == 0
        assert get_pids(cluster) == [None, None]
        assert not any(path.is_relative_to(tmp_path) for path in find_site_processes())


def test_hosts_share_a_directory_and_no_restart_leaves_a_site_down(tmp_path):
    create_two_site_region(tmp_path, "--hosts", "127.0.0.1,localhost", "--no-history")
    with run_cluster(tmp_path, "--host", "127.0.0.1", "--no-restart") as cluster:
        (first_id,) = cluster.site_ids
        cluster.send_signal(first_id, signal.SIGKILL)
        wait_until(lambda: get_pids(cluster) == [None])
        cpu = max(os.sched_getaffinity(0))
        with start_command("cluster", "up", tmp_path, "--host", "localhost", "--cpus", cpu):
            (second_id,) = wait_until(lambda: cluster.site_ids[1:])
            wait_until(lambda: cluster.get_status(second_id))
            assert os.sched_getaffinity(cluster.sites[second_id].pid) == {cpu}
            assert cluster.sites[first_id].pid is None

            log_path = tmp_path / "logs" / f"{second_id}.log"
            log_path.write_text("x\n" * MAX_LOG_BYTES)
            wait_until(lambda: log_path.stat().st_size < MAX_LOG_BYTES)
            assert Path(f"{log_path}.1").stat().st_size > MAX_LOG_BYTES


def test_a_site_that_another_launcher_forked_later_is_adopted(tmp_path):
    with run_cluster(create_two_site_region(tmp_path)) as cluster:
        site = cluster.sites["a"]
        cluster.supervisor.send_signal(signal.SIGSTOP)
        cluster.send_signal("a", signal.SIGKILL)
        orphan = SiteProcess(Path(site.directory), tmp_path / "orphan.log")
        start_processes([orphan], 1)
        wait_until(lambda: cluster.get_status("a"))
        cluster.supervisor.send_signal(signal.SIGCONT)
        wait_until(lambda: cluster.sites["a"].pid == orphan.pid)
    assert orphan.poll_exit() == "0"


def test_sites_restart_after_the_log_directory_is_deleted(tmp_path):
    with run_cluster(create_two_site_region(tmp_path)) as cluster:
        shutil.rmtree(tmp_path / "logs")
        killed_pid = cluster.send_signal("a", signal.SIGKILL)
        wait_until(lambda: cluster.sites["a"].pid not in (None, killed_pid))
        assert wait_until(lambda: cluster.get_status("a"))["site_id"] == "a"


def break_directory(path):
    """Make `stat` of `path` fail with an error other than ENOENT, as on a failed disk."""
    if not path.is_symlink():
        path.rename(path.with_suffix(".disk"))
    replace_symlink(path, "x" * 300)


def replace_symlink(path, target):
    path.with_suffix(".link").symlink_to(target)
    path.with_suffix(".link").replace(path)


def kill_and_await_restart(cluster, site_id):
    wait_until(lambda: cluster.get_forecast(site_id))
    killed_pid = cluster.send_signal(site_id, signal.SIGKILL)
    wait_until(lambda: cluster.sites[site_id].pid not in (None, killed_pid))
    wait_until(lambda: cluster.get_forecast(site_id))


def rotate_listed_token(cluster, site_id, directory):
    token = run_command("site", "rotate-token", directory, "read").stdout.strip()
    wait_until(lambda: cluster.sites[site_id].read_token == token)


def test_a_failed_site_directory_stops_no_other_site(tmp_path):
    path = create_two_site_region(tmp_path) / "sites/a"
    replace_symlink(path, path.rename(path.with_suffix(".disk")))
    with run_cluster(tmp_path) as cluster:
        pid = wait_until(lambda: cluster.sites["b"].pid)
        break_directory(path)
        rotate_listed_token(cluster, "b", tmp_path / "sites/b")
        assert cluster.sites["b"].pid == pid
        kill_and_await_restart(cluster, "b")


def test_a_failed_replica_directory_delays_no_other_and_starts_after_its_repair(tmp_path):
    path = create_two_site_region(tmp_path, "--site-replicas", "a", 3) / "sites/a"
    break_directory(path)
    with run_cluster(tmp_path) as cluster:
        wait_until(lambda: cluster.get_forecast("b"))
        assert [bool(replica.pid) for replica in cluster.sites["a"].replicas] == [True, True]
        replace_symlink(path, path.with_suffix(".disk"))
        wait_until(lambda: cluster.sites["a"].directory == str(path) and cluster.get_forecast("a"))


def test_a_stalled_site_directory_delays_no_restart(tmp_path):
    with run_cluster(create_two_site_region(tmp_path)) as cluster:
        cluster.wait_until_joint()
        cluster.send_signal("a", signal.SIGSTOP)
        path = tmp_path / "sites/a/site.toml"
        shutil.copy(path, tmp_path / "original.toml")
        os.mkfifo(tmp_path / "pipe")
        with (tmp_path / "pipe").replace(path).open("w"):  # returns once the supervisor reads it
            kill_and_await_restart(cluster, "b")
            (tmp_path / "original.toml").replace(path)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_a_stalled_directory_delays_no_start_and_starts_once_it_responds(tmp_path, replica_count):
    create_two_site_region(tmp_path, "--site-replicas", "a", replica_count)
    with run_cluster(tmp_path) as cluster:  # the first start needs all replicas
        replicas = cluster.sites["a"].list_replicas()
        wait_until(lambda: all(get_json(replica, "/v1/forecast") for replica in replicas))
    path = tmp_path / "sites/a" / ("site.toml" if replica_count == 1 else "listen.toml")
    original_path = path.replace(tmp_path / "original.toml")
    os.mkfifo(path)
    with run_cluster(tmp_path) as cluster:
        wait_until(lambda: cluster.get_forecast("b"))
        if replica_count > 1:
            wait_until(lambda: cluster.get_forecast("a"))
        with path.open("w") as pipe:
            pipe.write(original_path.replace(path).read_text())
        wait_until(lambda: path.parent.resolve() in find_site_processes() and "a" in cluster.sites)
        cluster.wait_until_joint()


def test_a_killed_site_leaves_no_zombie(tmp_path):
    with run_cluster(create_two_site_region(tmp_path)) as cluster:
        kill_and_await_restart(cluster, "a")
        supervisor = psutil.Process(cluster.supervisor.pid)
        wait_until(lambda: {child.pid for child in supervisor.children()} == set(get_pids(cluster)))


def test_the_inventory_has_current_tokens_while_the_first_replica_is_stopped(tmp_path):
    create_two_site_region(tmp_path, "--site-replicas", "a", 3)
    with run_cluster(tmp_path, "--no-restart") as cluster:
        replicas = cluster.sites["a"].list_replicas()
        wait_until(lambda: all(get_json(replica, "/v1/forecast") for replica in replicas))
        rotate_listed_token(cluster, "a", replicas[0].directory)
        cluster.send_signal("a", signal.SIGTERM)
        wait_until(lambda: cluster.sites["a"].pid is None)
        rotate_listed_token(cluster, "a", replicas[1].directory)
        printed = json.loads(run_command("cluster", "inventory", tmp_path).stdout)["sites"][0]
        assert printed["read_token"] == cluster.sites["a"].read_token
        assert (printed["url"], printed["peer_port"]) == (replicas[0].url, replicas[0].peer_port)


def test_a_removed_site_is_neither_fed_nor_checked_and_leaves_the_inventory(tmp_path):
    create_region(tmp_path, "--no-history", "--replay", site_count=2)
    readings_path = tmp_path / "readings.csv"
    readings_path.write_text("timestamp,detector_id,flow\n1704699000,s001-d000,5\n")
    with run_cluster(tmp_path):
        run_command("region", "remove", tmp_path / "region.toml", "s000")
        run_command("feed", tmp_path, "--readings", readings_path, "--speed", 1e6)
        report = json.loads(run_command("region", "health", tmp_path, "--json", check=False).stdout)
        assert [site["site_id"] for site in report["sites"]] == ["s001"]
    with run_cluster(tmp_path) as cluster:
        assert cluster.site_ids == ["s001"]


@pytest.mark.parametrize("create_log", [os.mkfifo, os.mkdir], ids=["stalled", "failed"])
def test_a_site_restarts_without_its_log(tmp_path, create_log):
    log_path = tmp_path / "logs/a.log"
    with run_cluster(create_two_site_region(tmp_path)) as cluster:
        wait_until(lambda: cluster.get_forecast("a"))
        log_path.unlink()
        create_log(log_path)
        try:
            kill_and_await_restart(cluster, "a")
        finally:
            log_path.rename(tmp_path / "unusable")


def test_a_stalled_inventory_write_delays_no_restart(tmp_path):
    with run_cluster(create_two_site_region(tmp_path)) as cluster:
        wait_until(lambda: cluster.get_forecast("a"))
        path = Path(cluster.sites["a"].directory)
        with lock_file(tmp_path / ".cluster.json.lock"):
            killed_pid = cluster.send_signal("a", signal.SIGKILL)
            wait_until(lambda: (site := find_site_processes().get(path)) and site.pid != killed_pid)


def test_stalled_output_of_the_supervisor_delays_no_restart(tmp_path):
    path = create_two_site_region(tmp_path).resolve() / "sites/a"
    reader, writer = os.pipe()
    os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
    with open(writer), start_command("cluster", "up", tmp_path, stderr=writer), open(reader):
        (killed := wait_until(lambda: find_site_processes().get(path))).kill()
        wait_until(lambda: (site := find_site_processes().get(path)) and site.pid != killed.pid)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SV23: a start is bound by the CPU")
def test_a_site_with_a_small_share_of_a_core_serves_within_5_s(tmp_path):
    """It scales the start's CPU time to 5% of a core and adds the waits. Load can only fail it."""
    site, start_time = build_inventory(create_two_site_region(tmp_path))[0], time.monotonic()
    with start_command("site", "run", site.directory) as process:
        wait_until(lambda: get_json(site, "/v1/forecast"))
        elapsed_s, server = time.monotonic() - start_time, psutil.Process(process.pid)
        cpu_s = sum(sum(each.cpu_times()[:2]) for each in (server, *server.children()))
    assert cpu_s / 0.05 + max(elapsed_s - cpu_s, 0) <= 5
