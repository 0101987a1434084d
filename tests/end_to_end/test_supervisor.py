import os
import shutil
import signal
from pathlib import Path

from splitcast.cluster.site_process import (
    MAX_LOG_BYTES,
    SiteProcess,
    find_site_processes,
    start_processes,
)
from tests.support.cluster import (
    create_two_site_region,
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
