"""The servers under test, on the same cores."""

import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

import psutil
from msgspec.structs import replace as replace_fields

from benchmarks.busy_site.synthetic_site import list_neighbor_ids
from benchmarks.load_generator.nginx_control import format_server, write_nginx_configuration
from splitcast.cluster.inventory import build_inventory, update_inventory
from tests.support.cluster import get_json, run_command, wait_until
from verification.region import Region, load_region


def sum_cpu_times_s(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


@dataclass(frozen=True)
class RunningSite:
    region: Region
    process: subprocess.Popen
    worker_pid: int

    def list_servers(self) -> list[psutil.Process]:
        main = psutil.Process(self.process.pid)
        return [main, *(child for child in main.children() if child.pid != self.worker_pid)]

    def read_cpu_time_s(self) -> float:
        return sum_cpu_times_s(self.list_servers())

    def describe_servers(self) -> dict:
        servers = self.list_servers()
        memory_mb = sum(server.memory_full_info().pss for server in servers) / 1e6
        return {"server_count": len(servers), "server_memory_mb": memory_mb}

    def wait_for_origin(self) -> tuple[int, float]:
        """Return the next origin that the worker has published, and the monotonic time of that."""
        _, origin, publication_time = self.process.stdout.readline().split()
        return int(origin), float(publication_time)


@dataclass(frozen=True)
class Testbed:
    directory: Path
    site_cpus: list[int]
    neighbor_count: int
    server_count: int | None

    @contextmanager
    def run_site(self) -> Iterator[RunningSite]:
        (entry,), region = build_inventory(self.directory), load_region(self.directory)
        arguments = [entry.directory, self.neighbor_count, *filter(None, [self.server_count])]
        command = [sys.executable, "-m", "benchmarks.busy_site.synthetic_site", *arguments]
        with self._run_process(command) as process:
            worker_pid = int(process.stdout.readline().split()[0])
            wait_until(lambda: get_json(entry, "/v1/forecast"))
            site = replace(region.sites[0], neighbors=list_neighbor_ids(self.neighbor_count))
            yield RunningSite(replace(region, sites=[site]), process, worker_pid)

    @contextmanager
    def run_nginx(self, region: Region) -> Iterator[tuple[str, psutil.Process]]:
        """Yield its URL and its master. One process per core returns the site's response."""
        (site,), path = region.sites, self.directory / "nginx.conf"
        server = format_server(site, 1, "X25519:prime256v1").replace(
            " backlog", " reuseport backlog"
        )
        command = write_nginx_configuration(path, [server])
        processes = f"worker_processes {len(self.site_cpus)}"
        path.write_text(path.read_text().replace("master_process off", processes))
        origin, _, port = site.url.rpartition(":")
        with self._run_process(command) as process:
            (entry,) = build_inventory(self.directory)
            entry = replace_fields(entry, url=f"{origin}:{int(port) + 1}")
            wait_until(lambda: get_json(entry, "/"))
            yield entry.url, psutil.Process(process.pid)

    @contextmanager
    def _run_process(self, command: list) -> Iterator[subprocess.Popen]:
        with subprocess.Popen(
            list(map(str, command)),
            stdout=subprocess.PIPE,
            preexec_fn=lambda: os.sched_setaffinity(0, self.site_cpus),
        ) as process:
            try:
                yield process
            finally:
                process.terminate()


@contextmanager
def create_directory(detector_count: int, base_port: int, *options: object) -> Iterator[Path]:
    """Yield a region of one site with HTTPS and without readings."""
    with tempfile.TemporaryDirectory() as name:
        topology, directory = Path(name), Path(name, "region")
        rows = "".join(f"d{x:06},hub,{52 + x / 1e5},{5 + x / 1e5}\n" for x in range(detector_count))
        (topology / "detectors.csv").write_text(f"detector_id,site_id,latitude,longitude\n{rows}")
        pairs = [(end - gap, end) for gap in (1, 2) for end in range(gap, detector_count)]
        rows = "".join(f"d{start:06},d{end:06},500\n" for start, end in pairs)
        (topology / "links.csv").write_text(f"from_detector,to_detector,distance_m\n{rows}")
        options += "--topology", topology, "--time-zone", "UTC", "--base-port", base_port
        run_command("region", "create", directory, *options, "--https")
        update_inventory(directory, build_inventory(directory))
        yield directory
