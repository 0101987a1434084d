"""Scenarios in which operators reconfigure, back up and restore sites under load."""

import shutil
import subprocess
import time
import tomllib
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path

import tomli_w

from splitcast.region.manifest_file import read_manifest
from verification.client import SiteClient
from verification.clock import get_time
from verification.harness.commands import SPLITCAST, run_command
from verification.harness.deployment import Deployment, select_disk_sites, select_sites
from verification.harness.disk_scenarios import start_without_neighbors
from verification.record import Restriction, append_events
from verification.region import Site

REMOVED_LINK_COUNT = 3


def select_operator_sites(deployment: Deployment) -> list[Site]:
    """Return as many sites as a disk fault hits, none of which loses its evidence to one."""
    volume_sites, erased_sites = select_disk_sites(deployment.region)
    others = [site for site in deployment.region.sites if site not in volume_sites + erased_sites]
    region = replace(deployment.region, sites=others)
    return select_sites(region, len(volume_sites), deployment.scenario_name)


def select_edges(deployment: Deployment) -> list[tuple[Site, Site]]:
    """Return edges that have no site in common."""
    sites = select_operator_sites(deployment)
    available = {site.site_id: site for site in deployment.region.sites if site not in sites}
    return [
        (site, available.pop(min(neighbor_ids)))
        for site in sites
        if (neighbor_ids := available.keys() & site.neighbors)
    ]


@contextmanager
def record_restrictions(
    deployment: Deployment, kind: str, pairs: list[tuple[Site, Site | None]], set_enabled
) -> Iterator[None]:
    """Call set_enabled(True) before the body and set_enabled(False) after it."""
    requested_at = get_time()
    set_enabled(True)
    start = get_time()
    yield
    end = get_time()
    set_enabled(False)
    times = (requested_at, start, end, get_time())
    events = [
        Restriction(kind, site.site_id, neighbor and neighbor.site_id, *times)
        for site, neighbor in pairs
    ]
    append_events(deployment.record_directory, events)


def use_strict_fallback(deployment: Deployment, duration_s: float) -> None:
    """Switch the neighbors of some sites to fallback = "strict", and pause those sites."""
    paused = select_operator_sites(deployment)
    neighbor_ids = {neighbor_id for site in paused for neighbor_id in site.neighbors}
    sites = [s for s in deployment.region.sites if s.site_id in neighbor_ids and s not in paused]

    def set_strict(is_strict: bool) -> None:
        for site in sites:
            path = Path(site.directory, "site.toml")
            settings = tomllib.loads(path.read_text())
            settings["fallback"] = "strict" if is_strict else "partial"
            copy = Path(shutil.copy(path, path.with_suffix(".new")))  # keeps the file mode
            copy.write_text(tomli_w.dumps(settings))
            copy.replace(path)

    with (
        record_restrictions(deployment, "strict", [(site, None) for site in sites], set_strict),
        deployment.record_fault("pause", paused),
        deployment.processes.pause_sites(paused),
    ):
        time.sleep(duration_s)


def block_neighbor(deployment: Deployment, site: Site, neighbor: Site):
    def set_blocked(is_blocked: bool) -> None:
        command = "block" if is_blocked else "unblock"
        run_command(*SPLITCAST, "site", command, site.directory, neighbor.site_id)

    return record_restrictions(deployment, "blocked", [(site, neighbor)], set_blocked)


def remove_edge(deployment: Deployment, site: Site, neighbor: Site):
    manifest = Path(site.directory).parents[1] / "region.toml"

    def set_removed(is_removed: bool) -> None:
        command = "disconnect" if is_removed else "connect"
        run_command(*SPLITCAST, "region", command, manifest, site.site_id, neighbor.site_id)
        for directory in (site.directory, neighbor.directory):
            run_command(*SPLITCAST, "site", "join", directory, manifest, "--yes")

    pairs = [(site, neighbor), (neighbor, site)]
    return record_restrictions(deployment, "removed", pairs, set_removed)


def change_edges(change_edge, deployment: Deployment, duration_s: float) -> None:
    """Apply block_neighbor or remove_edge to some edges, and undo it after duration_s."""
    edges = select_edges(deployment)
    sites = [site for edge in edges for site in edge]
    with deployment.record_fault("reconfiguration", sites), ExitStack() as stack:
        for edge in edges:
            stack.enter_context(change_edge(deployment, *edge))
        time.sleep(duration_s)


def change_layouts(deployment: Deployment, duration_s: float) -> None:
    """Regroup some sites' detectors by removing links. Their neighbors follow after duration_s."""
    sites = select_operator_sites(deployment)
    neighbor_ids = {key for site in sites for key in site.neighbors}
    neighbors = [x for x in deployment.region.sites if x.site_id in neighbor_ids and x not in sites]
    manifest = Path(sites[0].directory).parents[1] / "region.toml"
    links = read_manifest(manifest).links

    def count_disconnections(site: Site) -> int:
        return deployment.processes.get_log_path(site).read_text().count("neighbor disconnected")

    def count_mismatched_slots(site: Site) -> int:
        with SiteClient(site) as client:
            status = client.send_request("/v1/status")[1]
        return sum(item["mismatched_slots"] for item in status["neighbors"].values())

    previous_counts = list(map(count_disconnections, sites))
    with deployment.record_fault("reconfiguration", sites + neighbors):
        for site in sites:
            own = [x for x in links if {x.from_detector, x.to_detector} <= set(site.detectors)]
            for link in own[:REMOVED_LINK_COUNT]:
                ends = link.from_detector, link.to_detector
                run_command(*SPLITCAST, "region", "unlink", manifest, *ends)
        for site in sites:
            run_command(*SPLITCAST, "site", "join", site.directory, manifest, "--yes")
        time.sleep(duration_s)
        problem = not any(map(count_mismatched_slots, neighbors)) and "no slot has changed"
        deployment.add_result("record", "the layouts differ for a while", sites[0], problem)
        for site in neighbors:
            run_command(*SPLITCAST, "site", "join", site.directory, manifest, "--yes")
    for site, previous_count in zip(sites, previous_counts, strict=True):
        problem = count_disconnections(site) > previous_count and "a connection has closed"
        deployment.add_result("target", "a change of layout closes no connection", site, problem)


def restore_backup(site: Site, backup: Path) -> None:
    """Exit status 1 is correct only for readings that were overwritten after the backup."""
    state_directory = Path(site.directory, "state")
    command = [*SPLITCAST, "site", "restore", site.directory, backup, "--restore-access"]
    result = subprocess.run(command, capture_output=True, text=True)
    reports = list(state_directory.glob("differences-*/*"))
    outcome = result.returncode, [path.name for path in reports]
    if result.stderr or outcome not in ((0, []), (1, ["different.csv"])):
        raise RuntimeError(f"{command} ended with {outcome}: {result.stdout}{result.stderr}")
    for path in reports:
        shutil.rmtree(path.parent)


def restore_backups(deployment: Deployment, duration_s: float, keeps_directory: bool) -> None:
    """Back up running sites, restore them after duration_s, and cut them off for duration_s."""
    sites = select_operator_sites(deployment)
    backups = [Path(site.directory).parents[1] / f"{site.site_id}.zip" for site in sites]
    snapshot_at = get_time()
    for site, backup in zip(sites, backups, strict=True):
        run_command(*SPLITCAST, "site", "backup", site.directory, backup)
    # Until the kill the sites count as healthy, so a backup that stalls them violates P8.
    name = deployment.scenario_name
    deployment.scenario_name = f"{name}:backup"
    deployment.append_fault("reconfiguration", sites, snapshot_at)
    deployment.scenario_name = name
    time.sleep(duration_s)
    deployment.record_statuses()  # the next poll of a restored site has the backup's count
    start = get_time()
    deployment.processes.kill_sites(sites)
    for site, backup in zip(sites, backups, strict=True):
        if not keeps_directory:
            shutil.rmtree(site.directory)
        restore_backup(site, backup)
        backup.unlink()
    start_without_neighbors(deployment, sites, duration_s)
    deployment.append_fault("restore" if keeps_directory else "old_disk", sites, start, snapshot_at)
