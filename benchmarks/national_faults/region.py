"""The national region with a replicated hub, relays and a registrar, in network namespaces."""

import os
import random
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from benchmarks.reference_load.national.layout import HISTORY_S, INTERVAL_S, OUTAGE_S, Layout
from benchmarks.reference_load.national.region import write_history, write_topology
from splitcast.region.manifest import Manifest
from splitcast.region.manifest_file import read_manifest
from verification.alliance.network import drop_packets
from verification.harness.commands import SPLITCAST, create_region, run_command, start_process
from verification.harness.network import REGISTRAR_ADDRESS, RELAY_ADDRESSES, list_site_addresses
from verification.region import Region, Site

REPLICA_COUNT = 3
REGISTRAR_PORT = 7080
REGISTRAR_URL = f"http://{REGISTRAR_ADDRESS}:{REGISTRAR_PORT}"
PROBE_AGE_S = 40 * 86400  # beyond the history, so that the observer's writes cause no screening
SITES_PER_RELAYED_GROUP, SITES_PER_PULLED_FEED = 40, 10


@dataclass(frozen=True)
class Roles:
    hub: Site
    disk_sites: list[Site]  # the first city and a small site; each has a Volume
    erased_site: Site
    relayed_sites: list[Site]  # outbound-only
    pulling_sites: list[Site]  # the hub pulls a tenth of its feed, and the others all of theirs


def assign_roles(layout: Layout, region: Region) -> Roles:
    """Each group of relayed sites is a neighbor of the hub with its own small neighbors."""
    generator, sites = random.Random(layout.seed), {site.site_id: site for site in region.sites}
    hub = sites[layout.hub_id]
    small_ids = [key for key in sites if key not in layout.large_site_ids]
    center_ids = [key for key in hub.neighbors if key in small_ids]
    center_ids = generator.sample(center_ids, max(1, len(sites) // SITES_PER_RELAYED_GROUP))
    relayed_ids = {key for each in center_ids for key in (each, *sites[each].neighbors)}
    others = [sites[key] for key in small_ids if key not in relayed_ids]
    generator.shuffle(others)
    disk_site = max(others[:4], key=lambda site: len(site.detectors))
    others.remove(disk_site)
    return Roles(
        hub=hub,
        disk_sites=[sites[layout.city_ids[0]], disk_site],
        erased_site=others[0],
        relayed_sites=[sites[key] for key in small_ids if key in relayed_ids],
        pulling_sites=[hub, disk_site, *others[1 : len(sites) // SITES_PER_PULLED_FEED]],
    )


def create_national_region(
    directory: Path, layout: Layout
) -> tuple[Region, Manifest, dict[str, int]]:
    """Also return the time at which each site's history ends and its feed begins."""
    topology_directory = directory.with_name("topology")
    write_topology(topology_directory, layout.topology)
    # With that many hosts, `region create` gives each replica an address of its own.
    addresses = list_site_addresses(REPLICA_COUNT * len(layout.feed_delays_s))
    options = ["--topology", topology_directory, "--time-zone", "UTC", "--seed", layout.seed]
    options += ["--https", "--hosts", ",".join(addresses)]
    region = create_region(directory, *options, "--site-replicas", layout.hub_id, REPLICA_COUNT)
    manifest = read_manifest(directory / "region.toml")
    ends = {
        site_id: int(time.time() - delay_s) // INTERVAL_S * INTERVAL_S
        for site_id, delay_s in layout.feed_delays_s.items()
    }
    ends[layout.hub_id] -= INTERVAL_S
    ends[layout.city_ids[0]] -= OUTAGE_S
    start = (region.created_at - HISTORY_S) // 3600 * 3600
    write_history(directory, layout, manifest, start, ends, sorted(os.sched_getaffinity(0)))
    return replace(region, probe_age_s=PROBE_AGE_S), manifest, ends


def run_site_commands(name: str, sites: list[Site], *arguments: object) -> None:
    def run_site_command(site: Site) -> None:
        run_command(*SPLITCAST, "site", name, site.directory, *arguments)

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        list(executor.map(run_site_command, sites))


class Services:
    """The registrar and the relays, each by its address."""

    def __init__(self, manifest_path: Path, log_directory: Path, stack: ExitStack) -> None:
        self.manifest_path = manifest_path
        self._log_directory, self._stack = log_directory, stack
        self._processes: dict[str, subprocess.Popen] = {}
        self._fingerprint = ""

    def enroll_sites(self, region: Region, relayed_sites: list[Site]) -> None:
        """Start the services, and make every site follow the signed revisions."""
        relay_options = [f"--relay={address}" for address in RELAY_ADDRESSES]
        run_site_commands("update", relayed_sites, "--outbound-only", *relay_options)
        cards = [Path(site.directory, "card.toml") for site in relayed_sites]
        run_command(*SPLITCAST, "region", "add", self.manifest_path, *cards)
        for address in (REGISTRAR_ADDRESS, *RELAY_ADDRESSES):
            self._start_service(address)
        options = "--trust", self._fingerprint, "--yes"
        run_site_commands("join", region.sites, REGISTRAR_URL, *options)

    @contextmanager
    def lose_service(self, address: str) -> Iterator[None]:
        """Its machine is silent, and the service then starts anew."""
        with drop_packets(address):
            self._processes[address].kill()
            self._processes[address].wait()
            yield
        self._start_service(address)

    def _start_service(self, address: str) -> None:
        command = ["relay", REGISTRAR_URL, "--trust", self._fingerprint]
        if address == REGISTRAR_ADDRESS:
            public_directory = self.manifest_path.with_name("public")
            command = ["region", "serve", self.manifest_path, public_directory]
        with (self._log_directory / f"{address}.log").open("ab") as log:
            process = start_process(
                *SPLITCAST, *command, "--host", address, stdout=subprocess.PIPE, stderr=log
            )
        self._processes[address] = process
        self._stack.callback(process.kill)
        if address == REGISTRAR_ADDRESS:
            process.stdout.readline()
            self._fingerprint = process.stdout.readline().split()[-1].decode()
