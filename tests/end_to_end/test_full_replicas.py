"""A replicated site keeps serving current forecasts while no majority of its disks has space."""

import os
import resource
import shutil
import subprocess
import time
from contextlib import ExitStack, suppress
from datetime import datetime
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from splitcast.cluster.inventory import build_inventory
from tests.support.cluster import (
    create_region,
    create_two_site_region,
    get_json,
    reserve_ports,
    run_command,
    start_command,
    wait_until,
    wait_until_mode,
)
from tests.support.replicas import get_role, wait_for_problem

INTERVAL_S = 10


@pytest.fixture
def volume(tmp_path):
    (mount_point := tmp_path / "volume").mkdir()
    if subprocess.call(["mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", mount_point]):
        pytest.skip("mounts are not permitted")
    yield mount_point
    subprocess.run(["umount", "--lazy", mount_point], check=True)


def fill_volume(mount_point):
    with (mount_point / "filler").open("ab", buffering=0) as file:
        for size in (1 << 20, 4096):
            with suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)


def get_origin(replica):
    origin = get_json(replica, "/v1/forecast").get("origin")
    return datetime.fromisoformat(origin).timestamp() if origin else 0


def find_roles(replicas):
    """Return the trainer and the followers, once all serve forecasts of any mode."""
    if all(map(get_origin, replicas)):
        *followers, trainer = ordered = sorted(replicas, key=get_role)
        if list(map(get_role, ordered)) == ["follower", "follower", "trainer"]:
            return trainer, followers
    return None


def find_lasting_step(replica):
    step = get_json(replica, "/v1/forecast").get("step")
    time.sleep(1.5)
    return step if get_json(replica, "/v1/forecast").get("step") == step else None


@pytest.mark.parametrize(("detector_count", "has_new_worker"), [(8, True), (1100, False)])
def test_trainer_moves_the_origin_without_a_commit(tmp_path, detector_count, has_new_worker):
    options = "--site-replicas", "s000", 3, "--interval", INTERVAL_S, "--history-days", 1
    options += "--detectors-per-site", detector_count
    site, neighbor = build_inventory(create_region(tmp_path / "region", *options, site_count=2))
    with ExitStack() as stack:
        servers = {
            each.url: stack.enter_context(start_command("site", "run", each.directory))
            for each in (neighbor, *site.list_replicas())
        }
        trainer, followers = wait_until(lambda: find_roles(site.list_replicas()))
        for follower in followers:
            limits = 0, resource.RLIM_INFINITY
            psutil.Process(servers[follower.url].pid).rlimit(resource.RLIMIT_FSIZE, limits)
        for follower in followers:
            wait_for_problem(follower, "replica_disk_failed", follower)
        served_step = wait_until(lambda: find_lasting_step(trainer))
        for child in psutil.Process(servers[trainer.url].pid).children():
            if has_new_worker:
                child.kill()
        kill_time = time.time()
        wait_until(lambda: get_origin(trainer) > kill_time, 3 * INTERVAL_S, "no new origin")
        for replica in followers:
            wait_until(lambda x=replica: get_origin(x) > kill_time, INTERVAL_S, "no new origin")
        assert get_json(trainer, "/v1/forecast")["step"] == served_step
        assert get_json(trainer, "/v1/status")["step"] == served_step
        for follower in followers:
            limits = resource.RLIM_INFINITY, resource.RLIM_INFINITY
            psutil.Process(servers[follower.url].pid).rlimit(resource.RLIMIT_FSIZE, limits)
        wait_until(lambda: get_json(trainer, "/v1/forecast").get("step", 0) > served_step)


def test_new_worker_without_replicas_moves_the_origin_without_a_commit(tmp_path):
    options = "--interval", INTERVAL_S, "--history-days", 1
    site, _ = build_inventory(create_region(tmp_path / "region", *options, site_count=2))
    with start_command("site", "run", site.directory) as server:
        wait_until(lambda: get_origin(site))
        [worker] = (parent := psutil.Process(server.pid)).children()
        for process in (parent, worker):
            process.rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        wait_until(lambda: "training_suspended" in str(get_json(site, "/v1/status")))
        served_step = wait_until(lambda: find_lasting_step(site))
        worker.kill()
        kill_time = time.time()
        wait_until(lambda: get_origin(site) > kill_time, 3 * INTERVAL_S, "no new origin")
        assert get_json(site, "/v1/forecast")["step"] == served_step


def test_only_voter_serves_after_a_restart_on_a_full_disk(tmp_path, volume):
    site, neighbor = build_inventory(create_two_site_region(tmp_path))
    site = replace(site, directory=str(shutil.move(Path(site.directory), volume / "site")))
    with start_command("site", "run", neighbor.directory):
        with start_command("site", "run", site.directory):
            wait_until_mode(site, "joint")
            options = "--serving-only", "--host", "127.0.0.1", "--base-port", reserve_ports(4)
            run_command("replica", "add", site.directory, tmp_path / "added", *options)
            wait_until_mode(site, "joint")
            for _ in range(15):  # in which the log uses up its free pages
                fill_volume(volume)
                time.sleep(1)
        fill_volume(volume)
        with start_command("site", "run", site.directory):
            wait_until(lambda: get_json(site, "/v1/forecast"), 20, "no forecast")
