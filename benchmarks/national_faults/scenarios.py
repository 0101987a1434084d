"""The faults of the national region. Those of the fault harness are applied to a part of it."""

import shutil
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import filterfalse
from pathlib import Path

import psutil

from benchmarks.national_faults.region import Roles, Services
from verification.alliance.network import drop_packets
from verification.client import SiteClient
from verification.clock import get_time
from verification.harness import replica_scenarios
from verification.harness.commands import SPLITCAST, run_command
from verification.harness.deployment import Deployment, request_forecast, select_sites, wait_until
from verification.harness.disk_scenarios import (
    copy_state,
    get_state_directory,
    start_without_neighbors,
)
from verification.harness.network import FEED_ADDRESS, REGISTRAR_ADDRESS, RELAY_ADDRESSES
from verification.harness.operator_scenarios import restore_backup
from verification.harness.replica_scenarios import erase_state, find_replica
from verification.harness.scenarios import ALL_SCENARIOS, Scenario
from verification.region import Site, list_replicas
from verification.signals import is_extra_server, list_descendants

PROBLEM_TIMEOUT_S = 120.0
FOLLOWER_SETTLE_S = 2.0


@dataclass(kw_only=True)
class NationalDeployment(Deployment):
    roles: Roles
    services: Services

    def select_part(self, sites: list[Site]) -> "NationalDeployment":
        """Return a view in which the region has only `sites`. It shares the findings."""
        return replace(self, region=replace(self.region, sites=sites))


def select_hub(deployment: NationalDeployment) -> list[Site]:
    return [deployment.roles.hub]


def select_all(deployment: NationalDeployment) -> list[Site]:
    return deployment.region.sites


def select_tenth(deployment: NationalDeployment) -> list[Site]:
    """Return a city and a tenth of the other sites, without the hub."""
    city = deployment.roles.disk_sites[0]
    others = [site for site in deployment.region.sites if site not in (city, deployment.roles.hub)]
    region = replace(deployment.region, sites=others)
    return [city, *select_sites(region, len(others) // 10, deployment.scenario_name)]


def apply_scenario(name: str, select: Callable, duration_s: float) -> Scenario:
    def inject_fault(deployment: NationalDeployment, duration_s: float) -> None:
        ALL_SCENARIOS[name].inject_fault(deployment.select_part(select(deployment)), duration_s)

    return Scenario(inject_fault, duration_s)


def has_problem(site: Site, code_prefix: str) -> bool | None:
    """Return None if the site, or its trainer, does not answer."""
    with SiteClient(find_replica(site, "trainer") if site.replicas else site) as client:
        status, reply = client.send_request("/v1/status")
    codes = (problem["code"] for problem in reply.get("problem_details", ()))
    return any(code.startswith(code_prefix) for code in codes) if status == 200 else None


def require_problem(
    deployment: Deployment, description: str, sites: list[Site], code_prefix: str, expected: bool
) -> None:
    for site in sites:
        is_met = wait_until(
            lambda site=site: has_problem(site, code_prefix) is expected, PROBLEM_TIMEOUT_S
        )
        problem = not is_met and f"not within {PROBLEM_TIMEOUT_S} s"
        deployment.add_result("report", description, site, problem)


def list_memory_files(deployment: Deployment, sites: list[Site]) -> set[str]:
    """Return the files in /dev/shm that the sites have open, which a reboot would erase."""
    paths = set()
    for replica in list_replicas(sites):
        pid = deployment.processes.get_process(replica).pid
        for process in (psutil.Process(pid), *list_descendants(pid)):
            with suppress(psutil.NoSuchProcess):
                paths.update(file.path for file in process.open_files())
    return {path for path in paths if path.startswith("/dev/shm/")}


def power_off_sites(deployment: Deployment, sites: list[Site], memory_paths: set[str]) -> None:
    """List `memory_paths` before the fault's start is recorded, since that can take seconds."""
    deployment.processes.kill_sites(sites)
    for replica in list_replicas(sites):
        deployment.volumes[replica.name].drop_unsynced_writes()
    for path in memory_paths:
        Path(path).unlink(missing_ok=True)


def cut_power(deployment: NationalDeployment, duration_s: float) -> None:
    sites = deployment.roles.disk_sites
    memory_paths = list_memory_files(deployment, sites)
    with deployment.record_fault("power_loss", sites):
        power_off_sites(deployment, sites, memory_paths)
        time.sleep(duration_s)
    deployment.processes.start_sites(sites)


def cut_hub_power(deployment: NationalDeployment, duration_s: float, is_whole: bool) -> None:
    hub = deployment.roles.hub
    replicas = [hub if is_whole else find_replica(hub, "trainer")]
    kind = "majority" if is_whole else "minority"
    memory_paths = list_memory_files(deployment, replicas)
    with replica_scenarios.record_fault(deployment.select_part([hub]), kind):
        power_off_sites(deployment, replicas, memory_paths)
        time.sleep(duration_s)
    deployment.processes.start_sites(replicas)


def kill_hub(deployment: NationalDeployment, duration_s: float) -> None:
    sites = select_hub(deployment)
    with replica_scenarios.record_fault(deployment.select_part(sites), "majority"):
        deployment.processes.kill_sites(sites)
        time.sleep(duration_s)
    deployment.processes.start_sites(sites)


def elect_loading_replica(deployment: NationalDeployment, duration_s: float) -> None:
    """Kill the trainer while the follower with the longest log builds its history files anew.

    That follower is in the state that an upgrade or a power loss leaves.
    """
    hub, processes = deployment.roles.hub, deployment.processes
    trainer = find_replica(hub, "trainer")
    loading, loaded = (replica for replica in hub.list_replicas() if replica != trainer)
    processes.kill_sites([loading])
    shutil.rmtree(get_state_directory(loading) / "history")
    processes.start_sites([loading])
    wait_until(lambda: request_forecast(loading)[0] == 200, PROBLEM_TIMEOUT_S)
    time.sleep(FOLLOWER_SETTLE_S)
    with replica_scenarios.record_fault(deployment.select_part([hub]), "minority"):
        with processes.pause_sites([loaded]):
            time.sleep(FOLLOWER_SETTLE_S)
            processes.kill_sites([trainer])
        time.sleep(duration_s)
    processes.start_sites([trainer])


def signal_children(
    select: Callable, signal_number: int, deployment: NationalDeployment, duration_s: float
) -> None:
    """Signal the children of the trainer's server that select(is_extra_server, ...) yields."""
    hub = deployment.roles.hub
    pid = deployment.processes.get_process(find_replica(hub, "trainer")).pid
    with replica_scenarios.record_fault(deployment.select_part([hub]), "minority"):
        for process in select(is_extra_server, list_descendants(pid)):
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        time.sleep(duration_s)


def roll_back_disks(deployment: NationalDeployment, duration_s: float) -> None:
    sites, snapshot_at = deployment.roles.disk_sites, get_time()
    for site in sites:
        copy_state(deployment.processes, site)
    time.sleep(duration_s)
    with deployment.restart_sites("old_disk", sites, snapshot_at):
        for site in sites:
            erase_state(site)
            state = get_state_directory(site)
            shutil.copytree(state.with_suffix(".old"), state, dirs_exist_ok=True)
            shutil.rmtree(state.with_suffix(".old"))
    require_problem(deployment, "a rollback is reported", sites, "readings_lost", True)


def erase_disk(deployment: NationalDeployment, duration_s: float) -> None:
    sites = [deployment.roles.erased_site]
    with deployment.record_fault("empty_disk", sites):
        deployment.processes.kill_sites(sites)
        shutil.rmtree(get_state_directory(sites[0]))
        start_without_neighbors(deployment, sites, duration_s)
    require_problem(deployment, "a rollback is reported", sites, "readings_lost", True)


def restore_backups(deployment: NationalDeployment, duration_s: float) -> None:
    """Restore the model of duration_s earlier. The sites keep their readings."""
    sites, snapshot_at = deployment.roles.disk_sites, get_time()
    backups = [deployment.record_directory.with_name(f"{site.site_id}.zip") for site in sites]
    for site, backup in zip(sites, backups, strict=True):
        run_command(*SPLITCAST, "site", "backup", site.directory, backup)
    time.sleep(duration_s)
    deployment.record_statuses()
    start = get_time()
    deployment.processes.kill_sites(sites)
    for site, backup in zip(sites, backups, strict=True):
        restore_backup(site, backup)
        backup.unlink()
    start_without_neighbors(deployment, sites, duration_s)
    deployment.append_fault("restore", sites, start, snapshot_at)


def lose_feed(deployment: NationalDeployment, duration_s: float) -> None:
    sites = deployment.roles.pulling_sites
    with deployment.record_fault("service", deployment.region.sites), drop_packets(FEED_ADDRESS):
        time.sleep(duration_s)
        require_problem(deployment, "a lost feed is reported", sites, "source_", True)
    require_problem(deployment, "a feed's return ends its problem", sites, "source_", False)


def lose_service(address: str, deployment: NationalDeployment, duration_s: float) -> None:
    with (
        deployment.record_fault("service", deployment.region.sites),
        deployment.services.lose_service(address),
    ):
        time.sleep(duration_s)


def restart_without_registrar(deployment: NationalDeployment, duration_s: float) -> None:
    with deployment.services.lose_service(REGISTRAR_ADDRESS):
        sites = deployment.roles.relayed_sites[::2]
        with deployment.restart_sites("kill", sites):
            pass
        time.sleep(duration_s)


# A fault that loses a site's state precedes the site's others, whose evidence it would erase.
SCENARIOS = {
    "no-fault": apply_scenario("no-fault", select_all, 20),
    "empty-disk": Scenario(erase_disk, 5),
    "old-disk": Scenario(roll_back_disks, 5),
    "restore": Scenario(restore_backups, 5),
    "power-loss": Scenario(cut_power, 1),
    "kill-tenth": apply_scenario("kill-all", select_tenth, 3),
    "pause-tenth": apply_scenario("pause-all", select_tenth, 8),
    "partition": apply_scenario("partition", select_all, 15),
    "kill-trainer": apply_scenario("kill-trainer", select_hub, 5),
    "pause-trainer": apply_scenario("pause-trainer", select_hub, 5),
    "isolate-trainer": apply_scenario("isolate-trainer", select_hub, 8),
    "old-disk-trainer": apply_scenario("old-disk-trainer", select_hub, 5),
    "erase-trainer": apply_scenario("erase-trainer", select_hub, 2),
    "power-loss-trainer": Scenario(partial(cut_hub_power, is_whole=False), 2),
    "elect-loading": Scenario(elect_loading_replica, 8),
    "kill-trainer-worker": Scenario(partial(signal_children, filterfalse, signal.SIGKILL), 2),
    "kill-trainer-servers": Scenario(partial(signal_children, filter, signal.SIGKILL), 2),
    "kill-hub": Scenario(kill_hub, 2),
    "power-loss-hub": Scenario(partial(cut_hub_power, is_whole=True), 1),
    "lose-feed": Scenario(lose_feed, 20),
    "lose-relay-1": Scenario(partial(lose_service, RELAY_ADDRESSES[0]), 15),
    "lose-relay-2": Scenario(partial(lose_service, RELAY_ADDRESSES[1]), 15),
    "lose-registrar": Scenario(partial(lose_service, REGISTRAR_ADDRESS), 20),
    "kill-without-registrar": Scenario(restart_without_registrar, 10),
}
