"""Faults of one or two of the three replicas of every site."""

import shutil
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from verification.client import SiteClient
from verification.clock import get_time
from verification.harness.deployment import Deployment, wait_until
from verification.harness.disk_scenarios import copy_state, get_state_directory, limit_file_size
from verification.record import Fault, append_events
from verification.region import Site, list_replicas

ROLE_TIMEOUT_S = 60.0


def request_role(replica: Site) -> str | None:
    with SiteClient(replica) as client:
        return client.send_request("/v1/status")[1].get("replication", {}).get("role")


def find_replica(site: Site, role: str) -> Site:
    matches = []

    def poll_roles() -> bool:
        matches.extend(each for each in site.list_replicas() if request_role(each) == role)
        return bool(matches)

    if not wait_until(poll_roles, ROLE_TIMEOUT_S):
        raise RuntimeError(f"site {site.site_id} has no {role} after {ROLE_TIMEOUT_S} s")
    return matches[0]


def select_replicas(deployment: Deployment, role: str) -> list[Site]:
    return [find_replica(site, role) for site in deployment.region.sites]


def select_other_replicas(deployment: Deployment, replicas: list[Site]) -> list[Site]:
    return [each for each in list_replicas(deployment.region.sites) if each not in replicas]


@contextmanager
def record_fault(deployment: Deployment, kind: str, marked: list[Site] = ()) -> Iterator[None]:
    """marked becomes Fault.replica_numbers."""
    start = get_time()
    yield
    for site in deployment.region.sites:
        numbers = [each.replica_number for each in marked if each.site_id == site.site_id]
        fault = Fault(
            deployment.scenario_name,
            kind,
            [site.site_id],
            start,
            get_time(),
            replica_numbers=numbers,
        )
        append_events(deployment.record_directory, [fault])


def kill_replicas(role: str, deployment: Deployment, duration_s: float) -> None:
    replicas = select_replicas(deployment, role)
    with record_fault(deployment, "minority"):
        deployment.processes.kill_sites(replicas)
        time.sleep(duration_s)
    deployment.processes.start_sites(replicas)


def pause_replicas(role: str, deployment: Deployment, duration_s: float) -> None:
    replicas = select_replicas(deployment, role)
    with record_fault(deployment, "minority"), deployment.processes.pause_sites(replicas):
        time.sleep(duration_s)


def isolate_replicas(
    role: str, deployment: Deployment, duration_s: float, one_way: bool = False
) -> None:
    """Clients still reach them, and they reach each other: a deposed trainer has neighbors."""
    replicas = select_replicas(deployment, role)
    with (
        deployment.network.partition_sites(replicas, one_way),
        record_fault(deployment, "minority", replicas),
    ):
        time.sleep(duration_s)


def erase_state(replica: Site) -> None:
    """The directory itself stays, because it may be a mount point."""
    for path in get_state_directory(replica).iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def roll_back_trainers(deployment: Deployment, duration_s: float) -> None:
    replicas = select_replicas(deployment, "trainer")
    with record_fault(deployment, "replica_disk", replicas):
        for replica in replicas:
            copy_state(deployment.processes, replica)
        time.sleep(duration_s)
        deployment.processes.kill_sites(replicas)
        for replica in replicas:
            erase_state(replica)
            state = get_state_directory(replica)
            shutil.copytree(state.with_suffix(".old"), state, dirs_exist_ok=True)
            shutil.rmtree(state.with_suffix(".old"))
    deployment.processes.start_sites(replicas)


def stall_disks(role: str, deployment: Deployment, duration_s: float) -> None:
    replicas = select_replicas(deployment, role)
    with record_fault(deployment, "minority"), ExitStack() as stack:
        for replica in replicas:
            stack.enter_context(deployment.volumes[replica.name].stall_writes())
        time.sleep(duration_s)


def fail_all_disks(deployment: Deployment, duration_s: float) -> None:
    """Equal disks fill up together. Like a single process, the site must go on serving."""
    with deployment.record_fault("full_disk", deployment.region.sites), ExitStack() as stack:
        for replica in list_replicas(deployment.region.sites):
            stack.enter_context(limit_file_size(deployment, replica))
        time.sleep(duration_s)


def cut_all_power(deployment: Deployment, duration_s: float) -> None:
    with record_fault(deployment, "majority"):
        deployment.processes.kill_sites(deployment.region.sites)
        for volume in deployment.volumes.values():
            volume.drop_unsynced_writes()
        time.sleep(duration_s)
    deployment.processes.start_sites(deployment.region.sites)


def erase_trainers(deployment: Deployment, duration_s: float) -> None:
    replicas = select_replicas(deployment, "trainer")
    with record_fault(deployment, "replica_disk", replicas):
        deployment.processes.kill_sites(replicas)
        for replica in replicas:
            erase_state(replica)
        time.sleep(duration_s)
    deployment.processes.start_sites(replicas)


def kill_majorities(deployment: Deployment, duration_s: float) -> None:
    trainers = select_replicas(deployment, "trainer")
    followers = select_other_replicas(deployment, trainers)
    with record_fault(deployment, "majority", trainers):
        deployment.processes.kill_sites(followers)
        time.sleep(duration_s)
    deployment.processes.start_sites(followers)


def restart_in_turn(deployment: Deployment, duration_s: float) -> None:
    """Restart one replica of each site at a time, as docs/replicas.md describes."""
    with record_fault(deployment, "minority"):
        for replicas in zip(*map(Site.list_replicas, deployment.region.sites), strict=True):
            processes = list(map(deployment.processes.get_process, replicas))
            for process in processes:
                process.terminate()
            for process in processes:
                process.wait()
            time.sleep(duration_s)
            deployment.processes.start_sites(replicas)
            deployment.wait_until_serving(ROLE_TIMEOUT_S)
