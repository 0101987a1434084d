"""Pause all servers of a busy site, or saturate its uplinks, and measure how it recovers.

The site is real, with its workers. Most clients time out during the pause, and reconnect all at
once. A few steady ones have a long timeout, and keep their connections. A feed posts on new
connections. `needed_s` is the CPU time of the first handshakes, divided by the site's cores.
With --uplink, it runs in its own network namespaces, which needs root.
"""

import http.client
import os
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import click
import numpy as np

from benchmarks.busy_site.testbed import create_directory, sum_cpu_times_s
from benchmarks.hot_site.measurements import print_result
from splitcast.cli.cluster import parse_cpu_list
from splitcast.cluster.inventory import build_inventory
from tests.support.cluster import COMMAND, get_json, wait_until
from tests.support.replicas import get_role, get_status, post_reading
from tests.support.servers import list_servers
from verification.harness.commands import enter_namespaces, run_command
from verification.harness.network import Network, list_site_addresses
from verification.latency import build_histogram, summarize_histogram
from verification.load_generator.runner import SiteLoad, Workload, generate_load
from verification.record import read_requests
from verification.region import Region, load_region

WARMUP_S, POST_PERIOD_S, UPDATES_PER_S, MAX_DURATION_S = 5, 0.5, 2, 3600
STEADY_RATE, STEADY_CONNECTION_COUNT, STEADY_TIMEOUT_S = 300, 150, 30


def write_readings(path: Path, detector_count: int) -> None:
    timestamps = 60 * (int(time.time()) // 60 + np.arange(-180, 0))
    flow = np.random.default_rng(0).poisson(20, (len(timestamps), detector_count))
    detector_ids = [f"d{index:06}" for index in range(detector_count)]
    np.savez(path, timestamps=timestamps, detector_ids=detector_ids, flow=flow)


def read_progress(replicas: list) -> np.ndarray:
    """Return the epoch, the number of updates and the time."""
    statuses = [wait_until(lambda replica=each: get_status(replica)) for each in replicas]
    epoch = max((each.get("replication") or {"epoch": 0})["epoch"] for each in statuses)
    return np.array([epoch, max(each["update_count"] for each in statuses), time.time()])


def limit_uplinks(region: Region, rate_mbit: int, queue_ms: int, control: str) -> list[list[str]]:
    """Return the prefix of each replica's command."""
    network = Network(region.sites)
    prefixes = [network.get_command_prefix(each.name) for each in region.sites[0].list_replicas()]
    for prefix in prefixes:
        queue = f"rate {rate_mbit}mbit burst 32kb latency {queue_ms}ms"
        run_command(*prefix, *f"tc qdisc add dev eth0 root tbf {queue}".split())
        run_command(*prefix, "sysctl", f"net.ipv4.tcp_congestion_control={control}")
    return prefixes


def measure_post_s(replica, send_time: float) -> float:
    """Return inf for a post that has failed."""
    time.sleep(max(send_time - time.time(), 0))
    try:
        response = post_reading(replica, int(send_time) // 60 * 60 - 60, 20, "d000000")
    except (OSError, http.client.HTTPException):
        return np.inf
    return time.time() - send_time if response.status == 200 else np.inf


def summarize_requests(directory: Path, resume_time: float) -> dict:
    """Describe the requests that were scheduled after the pause."""
    requests = read_requests(directory)
    requests = requests[requests["scheduled_us"] > 1e6 * resume_time]
    assert len(requests), "the load ended before the pause did, so the machine is too busy"
    delays_s = requests["scheduled_us"] / 1e6 - resume_time
    summary = summarize_histogram(build_histogram(requests))
    result = {key: summary[key] for key in ("error_count", "defect_count", "p50_ms", "p99_ms")}
    result["answers_per_s"] = np.sum(requests["status"] == 200) / delays_s.max()
    return result | {"last_error_s": np.max(delays_s[requests["status"] != 200], initial=0)}


def start_site(stack: ExitStack, records: Path, options) -> tuple[Region, list, list[int]]:
    """Return the region, the site's replicas and their pids."""
    write_readings(readings_path := records / "readings.npz", options.detector_count)
    arguments = ["--readings", readings_path]
    if options.replica_count > 1:
        arguments += ["--site-replicas", "hub", options.replica_count]
    if options.uplink_mbit:
        arguments += ["--hosts", ",".join(list_site_addresses(options.replica_count))]
    directory = stack.enter_context(
        create_directory(options.detector_count, options.base_port, *arguments)
    )
    replicas, region = build_inventory(directory)[0].list_replicas(), load_region(directory)
    prefixes, pids = [[]] * len(replicas), []
    if options.uplink_mbit:
        prefixes = limit_uplinks(region, options.uplink_mbit, options.queue_ms, options.control)
    server_option = [f"--servers={options.server_count}"] * bool(options.server_count)
    for prefix, replica in zip(prefixes, replicas, strict=True):
        command = [*prefix, *COMMAND, "site", "run", *server_option, replica.directory]
        process = stack.enter_context(subprocess.Popen(command))
        stack.callback(process.send_signal, signal.SIGCONT)
        stack.callback(process.terminate)
        pids.append(process.pid)
    return region, replicas, pids


def start_loads(stack: ExitStack, region: Region, records: Path, options) -> dict:
    """Return once all clients are connected."""
    process_count, duration_s = len(options.client_cpus), WARMUP_S + options.pause_s
    workload = Workload(options.rate, duration_s + options.duration_s, process_count=process_count)
    pool_count = options.client_count // options.pool_size // process_count
    load = SiteLoad(1 / pool_count, options.client_count / pool_count, 1 - options.whole_fraction)
    pools = replace(region, sites=pool_count * list(region.sites))
    steady = Workload(STEADY_RATE, MAX_DURATION_S, timeout_s=STEADY_TIMEOUT_S, process_count=1)
    plans = {
        "steady": (region, steady, [SiteLoad(1, STEADY_CONNECTION_COUNT, 1.0)]),
        "reconnecting": (pools, workload, pool_count * [load]),
    }
    return {
        name: stack.enter_context(generate_load(sites, plan, records / name, loads))
        for name, (sites, plan, loads) in plans.items()
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--site-cpus", type=parse_cpu_list, metavar="LIST", default="0")
@click.option("--client-cpus", type=parse_cpu_list, metavar="LIST", default="1-3")
@click.option("--detectors", "detector_count", default=200)
@click.option("--replicas", "replica_count", default=3)
@click.option("--servers", "server_count", default=2, help="Of each replica; 0 follows the load.")
@click.option("--clients", "client_count", default=7500)
@click.option("--pool-size", default=100, help="A pool opens up to 16 connections at a time.")
@click.option("--trainer-only", is_flag=True, help="Send all requests to the trainer.")
@click.option("--rate", default=5000, help="Requests per second.")
@click.option("--whole-site", "whole_fraction", default=0.0, help="A fraction of the requests.")
@click.option("--pause", "pause_s", default=3.5, help="Seconds.")
@click.option("--uplink", "uplink_mbit", default=0, help="Mbit/s of each replica.")
@click.option("--uplink-queue", "queue_ms", default=1000, help="Milliseconds.")
@click.option("--congestion-control", "control", default="reno", help="With --uplink.")
@click.option("--duration", "duration_s", default=20, help="Seconds after the pause.")
@click.option("--base-port", default=20000)
def main(**fields) -> None:
    options = SimpleNamespace(**fields)
    if options.uplink_mbit and not enter_namespaces():
        raise click.UsageError("network namespaces need root, unshare, nsenter, ip and nft")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        records = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        os.sched_setaffinity(0, options.site_cpus)
        region, replicas, pids = start_site(stack, records, options)
        os.sched_setaffinity(0, options.client_cpus)
        wait_until(lambda: all(get_json(each, "/v1/forecast") for each in replicas))
        target = replicas[0]
        if options.trainer_only:
            (target,) = (each for each in replicas if get_role(each) == "trainer")
            region = replace(region, sites=[replace(region.sites[0], url=target.url, replicas=())])
        progress = wait_until(lambda: (x := read_progress(replicas))[1] and [x])[0]
        cpu_time_s = sum_cpu_times_s([each for pid in pids for each in list_servers(pid)])
        loads = start_loads(stack, region, records, options)
        servers = [each for pid in pids for each in list_servers(pid)]
        needed_s = (sum_cpu_times_s(servers) - cpu_time_s) / len(options.site_cpus)
        time.sleep(WARMUP_S)
        for server in servers:
            server.suspend()
        time.sleep(options.pause_s)
        for server in servers:
            server.resume()
        resume_time = time.time()
        send_times = resume_time + np.arange(0, options.duration_s - 1, POST_PERIOD_S)
        with ThreadPoolExecutor(len(send_times)) as executor:
            posts_s = np.array([*executor.map(partial(measure_post_s, target), send_times)])
        election_count, update_count, elapsed_s = read_progress(replicas) - progress
        loads["reconnecting"].wait_for_summary()
        loads["steady"].processes[0].terminate()
        for name, load in loads.items():
            load.wait_for_summary()
            print_result(name, summarize_requests(records / name, resume_time))
        is_stored = posts_s < np.inf
        result = {"error_count": np.sum(~is_stored), "max_s": np.max(posts_s[is_stored], initial=0)}
        print_result("posts", {key: float(value) for key, value in result.items()})
        update_share = update_count / (UPDATES_PER_S * (elapsed_s - options.pause_s))
        result = {"election_count": election_count, "update_share": update_share}
        print_result("site", result | {"needed_s": needed_s})


if __name__ == "__main__":
    main()
