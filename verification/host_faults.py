"""Inject FAULT into sites that `cluster up` runs on this machine, and add it to a record.

SITE_IDS defaults to all local sites; the others are ignored. full-disk and stalled-disk hit the
file system of REGION_DIRECTORY, which must be a dedicated mount without RECORD_DIRECTORY on it.
"""

import os
import shutil
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import click

from verification.clock import get_time
from verification.harness.commands import run_command
from verification.harness.disk_scenarios import (
    backfill_until_refused,
    check_refusal,
    get_state_directory,
    revert_state,
)
from verification.harness.processes import kill_processes, pause_processes
from verification.harness.supervisor import SupervisedProcess
from verification.harness.volume import allocate_space
from verification.record import Fault, append_events
from verification.region import Region, Site, load_region

FAULTS = ("pause", "kill", "old-disk", "empty-disk", "full-disk", "stalled-disk")
REFILL_PERIOD_S = 0.5


@contextmanager
def restart_sites(sites: list[Site]) -> Iterator[None]:
    """SIGKILL sites, and suspend their supervisor until the context exits."""
    processes = [SupervisedProcess(site.pid) for site in sites]
    with pause_processes([processes[0].ppid()], os.kill):
        kill_processes(processes)
        yield


def get_dedicated_mount(directory: Path, record_directory: Path) -> Path:
    mount = next(path for path in (directory, *directory.parents) if path.is_mount())
    if mount.stat().st_dev in (record_directory.stat().st_dev, Path("/").stat().st_dev):
        raise click.UsageError(f"{directory} shares a file system with / or {record_directory}")
    return mount


def fill_disk(mount: Path, region: Region, sites: list[Site], duration_s: float) -> list[str]:
    """Allocate every block that becomes free, while each site gets new history to store.

    Return the last replies that were not a 5xx with a cause.
    """
    deadline, path = time.monotonic() + duration_s, mount / "filler"
    try:
        with path.open("xb") as file, ThreadPoolExecutor(len(sites)) as executor:
            replies = None
            while time.monotonic() < deadline:
                for size in (1 << 28, 1 << 20, 4096):
                    while allocate_space(file.fileno(), size):
                        pass
                replies = replies or [
                    executor.submit(backfill_until_refused, site, region) for site in sites
                ]
                time.sleep(REFILL_PERIOD_S)
    finally:
        path.unlink(missing_ok=True)
    return [problem for reply in replies if (problem := check_refusal(*reply.result()))]


def stall_disk(mount: Path, duration_s: float) -> None:
    run_command("fsfreeze", "--freeze", mount)
    try:
        time.sleep(duration_s)
    finally:
        run_command("fsfreeze", "--unfreeze", mount)


def inject_process_fault(fault: str, sites: list[Site], duration_s: float) -> None:
    if fault == "pause":
        with pause_processes([site.pid for site in sites]):
            time.sleep(duration_s)
    elif fault == "old-disk":
        for site in sites:
            state = get_state_directory(site)
            with pause_processes([site.pid]):
                shutil.copytree(state, state.with_suffix(".old"))
        time.sleep(duration_s)
        with restart_sites(sites):
            for site in sites:
                revert_state(site)
    else:
        with restart_sites(sites):
            for site in sites if fault == "empty-disk" else ():
                shutil.rmtree(get_state_directory(site))
            time.sleep(duration_s)


@click.command(help=__doc__)
@click.argument("region_directory", type=click.Path(resolve_path=True, path_type=Path))
@click.argument("record_directory", type=click.Path(exists=True, path_type=Path))
@click.argument("fault", type=click.Choice(FAULTS))
@click.argument("site_ids", nargs=-1)
@click.option("--duration", "duration_s", required=True, type=click.FloatRange(1))
@click.option("--name", help="Entries with one name form one fault. The default is FAULT.")
def main(region_directory, record_directory, fault, site_ids, duration_s, name) -> None:
    region = load_region(region_directory)
    sites = [
        site for site in region.sites if site.pid and site.site_id in (site_ids or [site.site_id])
    ]
    if not sites:
        return
    start, problems = get_time(), []
    if fault == "full-disk":
        mount = get_dedicated_mount(region_directory, record_directory)
        problems = fill_disk(mount, region, sites, duration_s)
    elif fault == "stalled-disk":
        stall_disk(get_dedicated_mount(region_directory, record_directory), duration_s)
    else:
        inject_process_fault(fault, sites, duration_s)
    event = Fault(
        name=name or fault,
        kind=fault.replace("-", "_"),
        site_ids=[site.site_id for site in sites],
        start=start,
        end=get_time(),
        snapshot_at=start if fault == "old-disk" else 0.0,
    )
    append_events(record_directory, [event], socket.gethostname())
    if problems:
        raise click.ClickException(f"ingest on a full disk was not refused clearly: {problems}")


if __name__ == "__main__":
    main()
