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
from tests.support.replicas import wait_for_problem, wait_for_roles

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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="QA3: a new engine publishes only after a commit"
)
def test_new_worker_moves_the_origin_without_a_commit(tmp_path):
    options = "--site-replicas", "s000", 3, "--interval", INTERVAL_S, "--history-days", 1
    site, neighbor = build_inventory(create_region(tmp_path / "region", *options, site_count=2))
    with ExitStack() as stack:
        servers = {
            each.url: stack.enter_context(start_command("site", "run", each.directory))
            for each in (neighbor, *site.list_replicas())
        }
        trainer, followers = wait_for_roles(site.list_replicas())
        for follower in followers:
            limits = 0, resource.RLIM_INFINITY
            psutil.Process(servers[follower.url].pid).rlimit(resource.RLIMIT_FSIZE, limits)
        for follower in followers:
            wait_for_problem(follower, "replica_disk_failed", follower)
        for child in psutil.Process(servers[trainer.url].pid).children():
            child.kill()
        kill_time = time.time()
        wait_until(lambda: get_origin(trainer) > kill_time, 3 * INTERVAL_S, "no new origin")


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
