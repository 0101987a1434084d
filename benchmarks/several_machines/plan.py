"""Assign the sites of the national region to hosts, and describe the result in one file."""

import os
from dataclasses import dataclass, replace
from itertools import cycle
from pathlib import Path

import msgspec

from benchmarks.national_faults.region import PROBE_AGE_S
from benchmarks.reference_load.national import layout as national
from benchmarks.reference_load.national.region import write_history, write_topology
from splitcast.region.manifest_file import read_manifest
from verification.harness.commands import create_region
from verification.region import Region, Site, list_replicas

PLAN_FILE = "plan.json"


@dataclass(frozen=True)
class Plan:
    """Unlike region.toml, this is decoded in milliseconds, so it delays no start of a site."""

    directory: str
    region: Region
    size: float | None  # None for a region of equal sites
    seed: int
    host_groups: dict[str, list[str]]

    def generate_layout(self) -> national.Layout:
        return national.generate_layout(len(self.region.sites), self.size, self.seed)

    def list_local_replicas(self, host: str) -> list[Site]:
        return [replica for replica in list_replicas(self.region.sites) if replica.host == host]

    def get_history_ends(self, layout: national.Layout) -> dict[str, int]:
        """Return the time at which each site's history ends and its feed begins."""
        interval_s, created_at = self.region.interval_s, self.region.created_at
        ends = {
            site_id: int(created_at - delay_s) // interval_s * interval_s
            for site_id, delay_s in layout.feed_delays_s.items()
        }
        ends[layout.hub_id] -= interval_s
        ends[layout.city_ids[0]] -= national.OUTAGE_S
        return ends


def list_national_options(
    directory: Path, layout: national.Layout, host_groups: dict[str, list[str]]
) -> list:
    """`region create` puts replica r of site i on entry i + r * site_count of --hosts."""
    city_hosts, small_hosts = cycle(host_groups["cities"]), cycle(host_groups["small sites"])
    hosts = {
        site_id: next(city_hosts if site_id in layout.city_ids else small_hosts)
        for site_id in sorted(layout.topology.site_detectors)
    }
    entries = [x for host in host_groups["hub"] for x in (hosts | {layout.hub_id: host}).values()]
    directory.mkdir(parents=True)
    write_topology(directory / "topology", layout.topology)
    options = ["--topology", directory / "topology", "--time-zone", "UTC"]
    options += ["--hosts", ",".join(entries)]
    return [*options, "--site-replicas", layout.hub_id, len(host_groups["hub"])]


def create_plan(
    directory: Path,
    site_count: int,
    size: float | None,
    seed: int,
    base_port: int,
    host_groups: dict[str, list[str]],
) -> None:
    if size:
        layout = national.generate_layout(site_count, size, seed)
        options = list_national_options(directory, layout, host_groups)
    else:
        hosts = ",".join(host_groups["small sites"])
        options = ["--sites", site_count, "--no-history", "--hosts", hosts]
    region = create_region(directory, *options, "--https", "--seed", seed, "--base-port", base_port)
    (directory / "cluster.json").unlink()
    plan = Plan(str(directory), replace(region, probe_age_s=PROBE_AGE_S), size, seed, host_groups)
    (directory / PLAN_FILE).write_bytes(msgspec.json.encode(plan))


def read_plan(directory: Path) -> Plan:
    """The directory may be a copy at another path."""
    text = (directory / PLAN_FILE).read_text()
    text = text.replace(f'"{msgspec.json.decode(text)["directory"]}', f'"{directory}')
    return msgspec.json.decode(text, type=Plan)


def write_local_history(plan: Plan, host: str) -> None:
    """A site's other replicas get the history from its first one."""
    layout, directory = plan.generate_layout(), Path(plan.directory)
    all_ends = plan.get_history_ends(layout)
    ends = {x.site_id: all_ends[x.site_id] for x in plan.region.sites if x.host == host}
    start = (plan.region.created_at - national.HISTORY_S) // 3600 * 3600
    manifest = read_manifest(directory / "region.toml")
    write_history(directory, layout, manifest, start, ends, sorted(os.sched_getaffinity(0)))
