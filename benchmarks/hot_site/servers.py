"""The servers under test, each pinned to the same core."""

import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from benchmarks.reference_load.sampling import list_processes
from splitcast.cluster.inventory import ClusterSite, build_inventory, update_inventory
from tests.support.cluster import (
    COMMAND,
    get_json,
    reserve_ports,
    run_command,
    wait_until,
    wait_until_mode,
)

SITE_COUNT = 12
MEAN_DEGREE = 6
NGINX_CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; worker_rlimit_nofile 8192;
events {{ worker_connections 8000; }}
http {{
    access_log off; keepalive_requests 1000000000;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
    uwsgi_temp_path .; scgi_temp_path .;
    server {{
        listen 127.0.0.1:{port} {tls};
        default_type application/json;
        return 200 '{body}';
    }}
}}
"""


@dataclass(frozen=True)
class Testbed:
    """A region whose sites all run, except `site`, which each measurement starts."""

    directory: Path
    site: ClusterSite
    server_core: int
    neighbor_core: int

    def assign_server_core(self, site: ClusterSite, server: ClusterSite) -> None:
        """Move the running site off the server core unless it is the measured server."""
        core = self.server_core if server is site else self.neighbor_core
        for process in list_processes(site):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, [core])

    @contextmanager
    def run_site(self, command=(*COMMAND, "site", "run")) -> Iterator[ClusterSite]:
        with run_process([*command, self.site.directory], self.server_core) as process:
            wait_until_mode(self.site, "joint")
            yield replace(self.site, pid=process.pid)

    @contextmanager
    def run_nginx(self, body: bytes, groups: str = "auto") -> Iterator[ClusterSite]:
        """Return body from memory for every request, without authentication or logging."""
        port, tls = reserve_ports(1), ""
        if self.site.ca_file:
            tls = (
                f"ssl; ssl_protocols TLSv1.3; ssl_certificate {self.site.ca_file}; "
                f"ssl_certificate_key {self.site.directory}/api-key.pem; ssl_ecdh_curve {groups}"
            )
        path = self.directory / f"nginx-{port}.conf"
        path.write_text(NGINX_CONFIGURATION.format(port=port, tls=tls, body=body.decode()))
        yield from self._run_control(["nginx", "-p", path.parent, "-c", path, "-e", "stderr"], port)

    @contextmanager
    def run_fastapi(self, body: bytes, python: str) -> Iterator[ClusterSite]:
        port, script = reserve_ports(1), Path(__file__).with_name("fastapi_torch.py")
        command = [python, script, str(port), self.site.read_token, body]
        yield from self._run_control(command, port)

    def _run_control(self, command: list, port: int) -> Iterator[ClusterSite]:
        with run_process(command, self.server_core) as process:
            url = f"{self.site.url.rpartition(':')[0]}:{port}"
            server = replace(self.site, url=url, pid=process.pid)
            wait_until(lambda: get_json(server, "/v1/forecast"), description=command[0])
            yield server


@contextmanager
def run_process(command: list, core: int) -> Iterator[subprocess.Popen]:
    with tempfile.TemporaryFile("w+") as log:
        process = subprocess.Popen(["taskset", "-c", str(core), *command], stdout=log, stderr=log)
        try:
            yield process
        finally:
            if process.poll():
                log.seek(0)
                print(log.read(), file=sys.stderr)
            process.terminate()
            process.wait()


@contextmanager
def create_testbed(https: bool) -> Iterator[Testbed]:
    """Of this process's cores, one runs the server, one the other sites and the rest the load."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 4:
        raise SystemExit(f"the benchmark needs at least 4 cores; {len(cores)} are available")
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "region"
        options = ["--sites", SITE_COUNT, "--base-port", reserve_ports(2 * SITE_COUNT)]
        run_command("region", "create", directory, *options, *(["--https"] if https else []))
        sites = build_inventory(directory)
        update_inventory(directory, sites)
        hot_site = min(sites, key=lambda site: abs(len(site.neighbors) - MEAN_DEGREE))
        for site in sites:
            if site is not hot_site:
                stack.enter_context(
                    run_process([*COMMAND, "site", "run", site.directory], cores[1])
                )
        os.sched_setaffinity(0, cores[2:])
        stack.callback(os.sched_setaffinity, 0, cores)
        yield Testbed(directory, hot_site, cores[0], cores[1])
