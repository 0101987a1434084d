"""Scenarios in which a disk loses its content or refuses writes."""

import resource
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from pathlib import Path

from verification.checks.responses import SERVING
from verification.client import SiteClient
from verification.clock import get_time
from verification.harness.deployment import (
    Deployment,
    request_forecast,
    select_disk_sites,
    wait_until,
)
from verification.harness.processes import SiteProcesses
from verification.region import Region, Site
from verification.signals import set_site_limit

PAGE_SIZE = 4096
DAY_S = 86400
MAX_BACKFILL_DAYS = 40
START_TIMEOUT_S = 120.0


def get_state_directory(site: Site) -> Path:
    return Path(site.directory, "state")


def copy_state(processes: SiteProcesses, site: Site) -> None:
    state = get_state_directory(site)
    with processes.pause_sites([site]):
        shutil.copytree(state, state.with_suffix(".old"))


def revert_state(site: Site) -> None:
    state = get_state_directory(site)
    shutil.rmtree(state)
    state.with_suffix(".old").rename(state)


def start_without_neighbors(deployment: Deployment, sites: list[Site], duration_s: float) -> None:
    """Start sites that must catch up, and cut them off from all others for duration_s.

    A site that has not answered by then fails the run, and stays cut off until it does.
    """
    statuses = {site.site_id: [] for site in sites}

    def poll_sites() -> bool:
        for site in sites:
            statuses[site.site_id].append(request_forecast(site)[0])
        return False

    def have_answered() -> bool:
        poll_sites()
        return all(codes[-1] == 503 or 200 in codes for codes in statuses.values())

    with deployment.network.partition_sites(sites):
        deployment.processes.start_sites(sites)
        wait_until(poll_sites, duration_s)
        late_ids = [key for key, codes in statuses.items() if codes[-1] not in (200, 503)]
        if late_ids:
            wait_until(have_answered, START_TIMEOUT_S)
            wait_until(poll_sites, duration_s)
    description = "a site with lost or restored state answers 503 until it reaches a neighbor"
    for site, codes in zip(sites, statuses.values(), strict=True):
        problem = (200 in codes or codes[-1] != 503) and f"statuses {codes}"
        deployment.add_result("P5", description, site, problem)
        problem = site.site_id in late_ids and f"not within {duration_s} s"
        deployment.add_result(SERVING, "such a site starts to answer in time", site, problem)


def cut_power(deployment: Deployment, duration_s: float) -> None:
    sites, _ = select_disk_sites(deployment.region)
    with deployment.restart_sites("power_loss", sites):
        for site in sites:
            deployment.volumes[site.site_id].drop_unsynced_writes()
        time.sleep(duration_s)


def roll_back_disks(deployment: Deployment, duration_s: float) -> None:
    """Restart from a copy of the state that is duration_s old, without telling the site."""
    _, sites = select_disk_sites(deployment.region)
    snapshot_at = get_time()
    for site in sites:
        copy_state(deployment.processes, site)
    time.sleep(duration_s)
    with deployment.restart_sites("old_disk", sites, snapshot_at):
        for site in sites:
            revert_state(site)


def erase_disks(deployment: Deployment, duration_s: float) -> None:
    """Start without any state, cut off from all neighbors for duration_s."""
    _, sites = select_disk_sites(deployment.region)
    with deployment.record_fault("empty_disk", sites):
        deployment.processes.kill_sites(sites)
        for site in sites:
            shutil.rmtree(get_state_directory(site))
        start_without_neighbors(deployment, sites, duration_s)


def corrupt_disks(deployment: Deployment, timeout_s: float) -> None:
    """Flip a bit in each checkpoint page. After the site's report, remove the store and restart."""
    _, sites = select_disk_sites(deployment.region)
    with deployment.restart_sites("empty_disk", sites):
        for site in sites:
            path = get_state_directory(site) / "checkpoints" / "data.mdb"
            content = bytearray(path.read_bytes())
            for offset in range(PAGE_SIZE // 2, len(content), PAGE_SIZE):
                content[offset] ^= 1
            path.write_bytes(content)
            problem = check_corruption_report(deployment, site, timeout_s)
            problem = problem or (path.read_bytes() != content and f"{path} was changed")
            deployment.add_result("P1", "a corrupt store is reported and kept", site, problem)
            shutil.rmtree(path.parent)


def check_corruption_report(deployment: Deployment, site: Site, timeout_s: float) -> str | None:
    processes = deployment.processes
    log_offset = processes.get_log_path(site).stat().st_size
    processes.start_sites([site])
    wait_until(lambda: processes.get_process(site).poll() is not None, timeout_s)
    processes.kill_sites([site])
    status = processes.get_process(site).returncode
    log = processes.get_log_path(site).read_bytes()[log_offset:]
    return None if status > 0 and b"is corrupt" in log else f"exit status {status}, log {log!r}"


def backfill_until_refused(site: Site, region: Region) -> tuple[int, dict]:
    """Post whole days of old readings, since a store may reuse free pages on a full disk."""
    end = (region.created_at // DAY_S - 40) * DAY_S
    with SiteClient(site, timeout_s=15.0) as client:
        for start in range(end - MAX_BACKFILL_DAYS * DAY_S, end, DAY_S):
            flows = dict.fromkeys(range(start, start + DAY_S, region.interval_s), 7.0)
            status, reply = client.post_readings(site.detectors[0], flows)
            if status != 200:
                break
    return status, reply


def check_refusal(status: int, reply: dict) -> str | None:
    return None if status >= 500 and reply.get("error") else f"{status} {reply}"


def refuse_writes(
    deployment: Deployment,
    duration_s: float,
    kind: str,
    inject_fault: Callable[[Site], AbstractContextManager],
) -> None:
    sites, _ = select_disk_sites(deployment.region)
    with deployment.record_fault(kind, sites), ExitStack() as stack, ThreadPoolExecutor() as pool:
        for site in sites:
            stack.enter_context(inject_fault(site))
        replies = pool.map(backfill_until_refused, sites, [deployment.region] * len(sites))
        time.sleep(duration_s)
        for site, reply in zip(sites, replies, strict=True):
            problem = check_refusal(*reply)
            description = "ingest on a full or stalled disk fails with 5xx and a cause"
            deployment.add_result("target", description, site, problem)


def fill_disks(deployment: Deployment, duration_s: float) -> None:
    volumes = deployment.volumes
    refuse_writes(
        deployment, duration_s, "full_disk", lambda site: volumes[site.site_id].fill_space()
    )


def stall_disks(deployment: Deployment, duration_s: float) -> None:
    volumes = deployment.volumes
    refuse_writes(
        deployment, duration_s, "stalled_disk", lambda site: volumes[site.site_id].stall_writes()
    )


@contextmanager
def limit_file_size(deployment: Deployment, site: Site) -> Iterator[None]:
    """Like a full copy-on-write file system, on which overwriting a page fails too."""
    pid = deployment.processes.get_process(site).pid
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    set_site_limit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    yield
    set_site_limit(pid, resource.RLIMIT_FSIZE, limits)


def fail_all_writes(deployment: Deployment, duration_s: float) -> None:
    refuse_writes(deployment, duration_s, "full_disk", partial(limit_file_size, deployment))
