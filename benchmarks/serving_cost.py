"""Compare the cores that a region's servers use with those of one nginx process per site.

The region trains and is fed throughout, and the reference load alternates between the two. nginx
returns a fixed whole-site response, also in place of a subset. Prints one JSON line per run.
"""

import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from pathlib import Path

import click

from benchmarks.load_generator.nginx_control import format_server, write_nginx_configuration
from benchmarks.load_generator.options import add_workload_options
from benchmarks.reference_load.deployment import (
    create_region,
    create_run_directory,
    run_splitcast,
    wait_until_joint,
)
from splitcast.cli.cluster import parse_cpu_list
from verification.latency import build_histogram, summarize_histogram
from verification.load_generator.runner import Workload, generate_load
from verification.record import read_requests
from verification.region import Region
from verification.signals import is_extra_server, list_descendants

WARMUP_S = 10.0


@contextmanager
def run_nginx_processes(region: Region, port_offset: int, cpus: list[int]) -> Iterator[Region]:
    """Yield a copy of region whose URLs and pids are those of nginx."""
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        sites = []
        for site in region.sites:
            server = format_server(site, port_offset, "X25519:prime256v1")
            command = write_nginx_configuration(Path(directory, f"{site.site_id}.conf"), [server])
            process = stack.enter_context(subprocess.Popen(command))
            stack.callback(process.terminate)
            os.sched_setaffinity(process.pid, cpus)
            origin, _, port = site.url.rpartition(":")
            sites.append(replace(site, url=f"{origin}:{int(port) + port_offset}", pid=process.pid))
        yield replace(region, sites=sites)


def read_cpu_time_s(region: Region) -> float:
    """Sum over the threads of each site's first process, and of its extra servers."""
    pids = [site.pid for site in region.sites]
    pids += [each.pid for pid in pids for each in filter(is_extra_server, list_descendants(pid))]
    paths = (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat"))
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure_serving(region: Region, workload: Workload) -> dict:
    with tempfile.TemporaryDirectory() as directory:
        with generate_load(region, workload, Path(directory)) as load:
            start, start_cpu_s = time.monotonic(), read_cpu_time_s(region)
            time.sleep(workload.duration_s - 2 * (time.monotonic() - start))
            elapsed_s = time.monotonic() - start
            cores = (read_cpu_time_s(region) - start_cpu_s) / elapsed_s
            load.wait_for_summary()
        latency = summarize_histogram(build_histogram(read_requests(Path(directory))))
    return {
        "cores": round(cores, 3),
        "us_per_request": round(1e6 * cores / workload.rate, 1),
        **{name: latency[name] for name in ("p99_ms", "error_count")},
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--sites", "site_count", default=400, help="Size of a new region.")
@click.option("--region", "directory", type=Path, help="Region to reuse, or to create and keep.")
@click.option("--base-port", default=20000, help="First port of a new region.")
@click.option("--port-offset", default=1000, help="From a site's API port to its nginx's.")
@click.option("--site-cpus", type=parse_cpu_list, metavar="LIST", required=True)
@click.option("--client-cpus", type=parse_cpu_list, metavar="LIST", required=True)
@click.option("--https", is_flag=True, help="For a new region.")
@click.option("--repeats", "repeat_count", default=3)
@add_workload_options
def main(
    site_count,
    directory,
    base_port,
    port_offset,
    site_cpus,
    client_cpus,
    https,
    repeat_count,
    **fields,
) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.sched_setaffinity(0, client_cpus)
    workload = Workload(**fields)
    with ExitStack() as stack:
        directory, log_path = stack.enter_context(create_run_directory(directory))
        if not (directory / "region.toml").exists():
            options = ["--sites", site_count, "--base-port", base_port, "--seed", workload.seed]
            options += ["--https"] if https else []
            create_region(directory, options, site_cpus + client_cpus, log_path)
        arguments = ["cluster", "up", directory, "--no-restart"]
        supervisor = stack.enter_context(run_splitcast(arguments, site_cpus, log_path))
        region, _ = wait_until_joint(directory, supervisor, log_path)
        stack.enter_context(run_splitcast(["feed", directory], client_cpus, log_path))
        control = stack.enter_context(run_nginx_processes(region, port_offset, site_cpus))
        time.sleep(WARMUP_S)
        for _ in range(repeat_count):
            sites = measure_serving(region, workload)
            nginx = measure_serving(control, replace(workload, subset_fraction=0))
            ratio = round(sites["cores"] / nginx["cores"], 2)
            print(json.dumps({"sites": sites, "nginx": nginx, "ratio": ratio}), flush=True)


if __name__ == "__main__":
    main()
