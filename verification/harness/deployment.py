"""A running region, as the scenarios see it."""

import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from verification.checks.findings import Finding
from verification.client import SiteClient
from verification.clock import get_time
from verification.harness.network import Network
from verification.harness.processes import SiteProcesses
from verification.harness.results import add_result
from verification.harness.volume import Volume
from verification.record import Fault, append_events
from verification.region import Region, Site, list_replicas

MAX_DISK_SITE_COUNT = 4


def select_sites(region: Region, count: int, seed: str) -> list[Site]:
    return random.Random(seed).sample(region.sites, max(count, 1))


def select_disk_sites(region: Region) -> tuple[list[Site], list[Site]]:
    """Return the sites that get a Volume and those that lose their state.

    The groups are disjoint, because losing the state also removes the evidence for P1 and P9.
    """
    count = min(MAX_DISK_SITE_COUNT, max(len(region.sites) // 10, 1))
    sites = select_sites(region, 2 * count, "disks")
    return sites[:count], sites[count:]


def wait_until(condition: Callable[[], bool], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not (is_met := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return is_met


def request_forecast(site: Site) -> tuple[int, dict]:
    with SiteClient(site) as client:
        return client.send_request("/v1/forecast")


@dataclass
class Deployment:
    region: Region
    record_directory: Path
    processes: SiteProcesses
    network: Network | None
    volumes: dict[str, Volume]
    generator_pids: list[int] = field(default_factory=list)
    scenario_name: str = "start"
    findings: dict[str, Finding] = field(default_factory=dict)  # by description

    def add_result(
        self, promise: str, description: str, site: Site, problem: str | bool | None
    ) -> None:
        finding = self.findings.setdefault(description, Finding(promise, description))
        add_result(finding, f"{self.scenario_name}, {site.site_id}", problem)

    def wait_until_serving(self, timeout_s: float) -> list[Site]:
        """Return the sites that have served no forecast within timeout_s."""
        pending = list_replicas(self.region.sites)

        def poll_sites() -> bool:
            pending[:] = [site for site in pending if request_forecast(site)[0] != 200]
            return not pending

        wait_until(poll_sites, timeout_s)
        return pending

    def record_statuses(self) -> None:
        """Poll each site, so that the polls that enclose one fault do not include the next."""

        def record_status(site: Site) -> None:
            with SiteClient(site) as client:
                if poll := client.poll_status():
                    append_events(self.record_directory, [poll])

        with ThreadPoolExecutor() as executor:
            list(executor.map(record_status, list_replicas(self.region.sites)))

    @contextmanager
    def record_fault(self, kind: str, sites: list[Site]) -> Iterator[None]:
        start = get_time()
        yield
        self.append_fault(kind, sites, start)

    def append_fault(
        self, kind: str, sites: list[Site], start: float, snapshot_at: float = 0.0
    ) -> None:
        site_ids = [site.site_id for site in sites]
        fault = Fault(self.scenario_name, kind, site_ids, start, get_time(), snapshot_at)
        append_events(self.record_directory, [fault])

    @contextmanager
    def restart_sites(
        self, kind: str, sites: list[Site], snapshot_at: float = 0.0
    ) -> Iterator[None]:
        """SIGKILL sites, run the body, and start them. Each site's fault ends at its own start."""
        start = snapshot_at or get_time()
        self.processes.kill_sites(sites)
        yield
        for site in sites:
            self.append_fault(kind, [site], start, snapshot_at)
            self.processes.start_sites([site])
