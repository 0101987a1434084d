"""Create, start and feed a region through the command line."""

import os
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click
import psutil

from verification.client import SiteClient
from verification.region import Region, Site, load_region

JOINT_TIMEOUT_S = 180.0


@contextmanager
def create_run_directory(region_directory: Path | None) -> Iterator[tuple[Path, Path]]:
    """Yield region_directory, by default a temporary path, and the path of a temporary log."""
    with tempfile.TemporaryDirectory() as directory:
        yield region_directory or Path(directory, "region"), Path(directory, "commands.log")


@contextmanager
def run_splitcast(arguments: list, cpus: list[int], log_path: Path) -> Iterator[subprocess.Popen]:
    """Run a splitcast command on cpus, and stop it when the context exits."""
    with (
        log_path.open("ab") as log,
        subprocess.Popen(
            [sys.executable, "-m", "splitcast", *map(str, arguments)],
            stdout=log,
            stderr=log,
            preexec_fn=lambda: os.sched_setaffinity(0, cpus),
        ) as process,
    ):
        try:
            yield process
        finally:
            process.terminate()


def create_region(directory: Path, options: list, cpus: list[int], log_path: Path) -> float:
    """Return the seconds that `region create` took."""
    start = time.monotonic()
    with run_splitcast(["region", "create", directory, *options], cpus, log_path) as process:
        if process.wait():
            raise click.ClickException(f"region create failed: {log_path.read_text()}")
    return time.monotonic() - start


def move_processes(supervisor: subprocess.Popen, cpus: list[int]) -> None:
    parent = psutil.Process(supervisor.pid)
    for process in (parent, *parent.children(recursive=True)):
        for thread in process.threads():
            os.sched_setaffinity(thread.id, cpus)


def is_joint(site: Site) -> bool:
    with SiteClient(site) as client:
        status, reply = client.send_request("/v1/forecast")
    return status == 200 and not reply["missing_neighbors"]


def wait_until_joint(
    directory: Path, supervisor: subprocess.Popen, log_path: Path
) -> tuple[Region, float | None]:
    """Return the region, and the seconds until every site had been joint (None on timeout)."""
    start = time.monotonic()
    pending = set(tomllib.loads((directory / "region.toml").read_text())["sites"])
    while pending and time.monotonic() < start + JOINT_TIMEOUT_S:
        time.sleep(0.25)
        if supervisor.poll() is not None:
            raise click.ClickException(f"cluster up exited: {log_path.read_text()}")
        if (directory / "cluster.json").exists():
            sites = load_region(directory).sites
            pending -= {
                site.site_id for site in sites if site.site_id in pending and is_joint(site)
            }
    elapsed_s = time.monotonic() - start
    return load_region(directory), None if pending else elapsed_s
