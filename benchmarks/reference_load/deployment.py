"""Create, start and feed a region through the command line."""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import quote

import click
import psutil

from verification.client import SiteClient
from verification.region import Region, Site, load_region, read_inventory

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
            process.wait()  # after an interrupt, Popen itself would not wait for the sites to stop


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
        with suppress(psutil.NoSuchProcess, ProcessLookupError):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cpus)


def is_joint(site: Site, exited_ids: set[str]) -> bool:
    """Return whether the site uses all of its neighbors but exited_ids."""
    with SiteClient(site) as client:
        status, reply = client.send_request(f"/v1/forecast?detectors={quote(site.detectors[0])}")
    return status == 200 and exited_ids.issuperset(reply["missing_neighbors"])


def has_all_forecasts(site: Site) -> bool:
    """Return whether every detector that has readings is forecast, so all blocks are loaded."""
    with SiteClient(site) as client:
        status, reply = client.send_request("/v1/forecast")
    if status != 200:
        return False
    null_ids = {key for key, values in reply["forecasts"].items() if None in values}
    return null_ids.issubset(reply["detector_flags"].get("no_readings", ()))


def wait_until_joint(
    directory: Path,
    supervisor: subprocess.Popen,
    log_path: Path,
    timeout_s: float = JOINT_TIMEOUT_S,
) -> tuple[Region, float | None]:
    """Return the region, and the seconds until every site had been joint with all forecasts.

    These are None after timeout_s, or if a site has exited. No other site waits for that one.
    """
    start, region, joint_ids, exited_ids = time.monotonic(), None, set(), set()
    while region is None or time.monotonic() < start + timeout_s:
        time.sleep(0.25)
        if supervisor.poll() is not None:
            raise click.ClickException(f"cluster up exited: {log_path.read_text()}")
        if not (directory / "cluster.json").exists():
            continue
        region = region or load_region(directory)  # a large manifest takes seconds to parse
        inventory = read_inventory([directory / "cluster.json"])
        exited_ids = {key for key, entry in inventory.items() if not entry.get("pid")}
        pending = [site for site in region.sites if site.site_id not in joint_ids | exited_ids]
        joint_ids |= {
            site.site_id
            for site in pending
            if is_joint(site, exited_ids) and has_all_forecasts(site)
        }
        if joint_ids and len(joint_ids | exited_ids) == len(region.sites):
            break
    elapsed_s = time.monotonic() - start
    is_complete = len(joint_ids) == len(region.sites) and not exited_ids
    return load_region(directory), elapsed_s if is_complete else None


@contextmanager
def run_synthetic_feed(directory: Path, cpus: list[int], log_path: Path) -> Iterator[None]:
    with run_splitcast(["feed", directory], cpus, log_path) as feed:
        yield
        if feed.poll() is not None:
            raise click.ClickException(f"the feed exited: {log_path.read_text()}")


def read_last_log_lines(directory: Path, site_ids: list[str]) -> list[str]:
    paths = {site_id: directory / "logs" / f"{site_id}.log" for site_id in site_ids}
    return [
        f"{site_id} is not serving; its log ends with: {line}"
        for site_id, path in paths.items()
        for line in path.read_text().splitlines()[-1:] or ["nothing"]
    ]
