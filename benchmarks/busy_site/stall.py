"""Pause all servers of a busy site, and measure how it recovers.

The site is real, with its workers. Most clients time out during the pause, and reconnect all at
once. A few steady ones have a long timeout, and keep their connections.
"""

import os
import signal
import tempfile
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import click
import numpy as np

from benchmarks.busy_site.testbed import create_directory
from benchmarks.hot_site.measurements import print_result
from splitcast.cli.cluster import parse_cpu_list
from splitcast.cluster.inventory import build_inventory
from tests.support.cluster import get_json, start_command, wait_until
from tests.support.replicas import get_status
from tests.support.servers import list_servers
from verification.latency import build_histogram, summarize_histogram
from verification.load_generator.runner import SiteLoad, Workload, generate_load
from verification.record import read_requests
from verification.region import load_region

DETECTOR_COUNT = 200
WARMUP_S = 5
STEADY_RATE, STEADY_CONNECTION_COUNT, STEADY_TIMEOUT_S = 300, 150, 30
POOL_SIZE = 100  # a pool opens up to 16 connections at a time


def write_readings(path: Path) -> None:
    timestamps = 60 * (int(time.time()) // 60 + np.arange(-180, 0))
    flow = np.random.default_rng(0).poisson(20, (len(timestamps), DETECTOR_COUNT))
    detector_ids = [f"d{index:06}" for index in range(DETECTOR_COUNT)]
    np.savez(path, timestamps=timestamps, detector_ids=detector_ids, flow=flow)


def get_epoch(replicas: list) -> int:
    if len(replicas) == 1:
        return 0
    return wait_until(lambda: max(get_status(x)["replication"]["epoch"] for x in replicas))


def summarize_requests(directory: Path, resume_time: float) -> dict:
    """Describe the requests that were scheduled after the pause."""
    requests = read_requests(directory)
    requests = requests[requests["scheduled_us"] > 1e6 * resume_time]
    assert len(requests), "the load ended before the pause did, so the machine is too busy"
    delays_s = requests["scheduled_us"] / 1e6 - resume_time
    summary = summarize_histogram(build_histogram(requests))
    result = {key: summary[key] for key in ("error_count", "defect_count", "p50_ms", "p99_ms")}
    return result | {"last_error_s": np.max(delays_s[requests["status"] != 200], initial=0)}


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--site-cpus", type=parse_cpu_list, metavar="LIST", default="0")
@click.option("--client-cpus", type=parse_cpu_list, metavar="LIST", default="1-3")
@click.option("--replicas", "replica_count", default=3)
@click.option("--servers", "server_count", default=2, help="Of each replica.")
@click.option("--clients", "client_count", default=7500)
@click.option("--rate", default=5000, help="Requests per second.")
@click.option("--pause", "pause_s", default=3.5, help="Seconds.")
@click.option("--duration", "duration_s", default=20, help="Seconds after the pause.")
@click.option("--base-port", default=20000)
def main(site_cpus, client_cpus, client_count, rate, pause_s, duration_s, **options) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        records = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        write_readings(readings_path := records / "readings.npz")
        arguments = ["--readings", readings_path]
        if (replica_count := options["replica_count"]) > 1:
            arguments += ["--site-replicas", "hub", replica_count]
        directory = stack.enter_context(
            create_directory(DETECTOR_COUNT, options["base_port"], *arguments)
        )
        replicas, region = build_inventory(directory)[0].list_replicas(), load_region(directory)
        os.sched_setaffinity(0, site_cpus)
        command = "site", "run", "--servers", options["server_count"]
        mains = [stack.enter_context(start_command(*command, x.directory)) for x in replicas]
        os.sched_setaffinity(0, client_cpus)
        wait_until(lambda: all(get_json(each, "/v1/forecast") for each in replicas))
        workload = Workload(rate, WARMUP_S + pause_s + duration_s, process_count=len(client_cpus))
        pool_count = client_count // POOL_SIZE // len(client_cpus)
        loads = pool_count * [SiteLoad(1 / pool_count, client_count / pool_count, 1.0)]
        pools = replace(region, sites=pool_count * list(region.sites))
        load = stack.enter_context(generate_load(pools, workload, records / "reconnecting", loads))
        workload = replace(workload, rate=STEADY_RATE, timeout_s=STEADY_TIMEOUT_S, process_count=1)
        loads = [SiteLoad(1, STEADY_CONNECTION_COUNT, 1.0)]
        steady_load = stack.enter_context(
            generate_load(region, workload, records / "steady", loads)
        )
        time.sleep(WARMUP_S)
        epoch, servers = get_epoch(replicas), [x for y in mains for x in list_servers(y.pid)]
        for server in servers:
            server.suspend()
        time.sleep(pause_s)
        for server in servers:
            server.resume()
        resume_time = time.time()
        load.wait_for_summary()
        steady_load.wait_for_summary()
        for name in ("reconnecting", "steady"):
            print_result(name, summarize_requests(records / name, resume_time))
        print_result("replicas", {"election_count": get_epoch(replicas) - epoch})


if __name__ == "__main__":
    main()
