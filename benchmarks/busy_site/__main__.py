"""Measure one site's servers over HTTPS, as a JSON line per run.

The servers are the real ones, and their number follows the load. The worker is synthetic, so that
the figures do not depend on the model. `throughput` needs nginx and wrk.
"""

import multiprocessing
import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import click
import numpy as np

from benchmarks.busy_site.edits import plan_edits
from benchmarks.busy_site.stream_clients import run_stream_clients
from benchmarks.busy_site.testbed import Testbed, create_directory, sum_cpu_times_s
from benchmarks.hot_site.measurements import print_result
from splitcast.cli.cluster import parse_cpu_list
from verification.latency import build_histogram, summarize_histogram
from verification.load_generator.runner import SiteLoad, Workload, generate_load
from verification.record import read_requests

PROCESS_COUNT = 8  # of the clients
EDIT_PERIOD_S = 4
RELOAD_FIELDS = ("request_count", "error_count", "defect_count", "p99_ms", "max_ms")
LARGE_SITE_SIZE = 1000  # detectors, from which 1% of the requests are for the whole site

repeats_option = click.option("--repeats", "repeat_count", default=3)
duration_option = click.option("--duration", "duration_s", default=10, help="Seconds per run.")
clients_option = click.option("--clients", "client_count", default=20_000)


@click.group(help=__doc__, context_settings={"show_default": True})
@click.option("--site-cpus", type=parse_cpu_list, metavar="LIST", default="0-3")
@click.option("--client-cpus", type=parse_cpu_list, metavar="LIST", default="4-11")
@click.option("--detectors", "detector_count", default=50)
@click.option("--neighbors", "neighbor_count", default=6)
@click.option("--servers", "server_count", type=int, help="A fixed number of server processes.")
@click.option("--base-port", default=20000)
@click.pass_context
def main(context, site_cpus, client_cpus, detector_count, base_port, **fields) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.sched_setaffinity(0, client_cpus)
    directory = context.with_resource(create_directory(detector_count, base_port))
    context.obj = Testbed(directory, site_cpus, **fields)


def run_wrk(url: str, token: str, duration_s: int, read_cpu_time_s: Callable[[], float]) -> dict:
    thread_count, start_cpu_s = min(len(os.sched_getaffinity(0)), PROCESS_COUNT), read_cpu_time_s()
    command = ["wrk", f"-t{thread_count}", "-c256", f"-d{duration_s}", f"{url}/v1/forecast"]
    command += ["-H", f"Authorization: Bearer {token}"]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    errors = re.findall(r"(?:Non-2xx.*:|connect|read|write|timeout) (\d+)", output)
    request_count = int(re.search(r"(\d+) requests in", output)[1])
    return {
        "requests_per_s": float(re.search(r"Requests/sec: +(\S+)", output)[1]),
        "cpu_us_per_request": 1e6 * (read_cpu_time_s() - start_cpu_s) / request_count,
        "error_count": sum(map(int, errors)),
    }


@main.command("throughput")
@repeats_option
@duration_option
@click.pass_obj
def compare_throughput(testbed: Testbed, repeat_count: int, duration_s: int) -> None:
    """Saturate the site and nginx alternately. The site's first run starts with one process."""
    with testbed.run_site() as site, testbed.run_nginx(site.region) as (nginx_url, nginx):
        (entry,) = site.region.sites
        for _ in range(repeat_count):
            result = run_wrk(entry.url, entry.read_token, duration_s, site.read_cpu_time_s)
            control = run_wrk(
                nginx_url, entry.read_token, duration_s, lambda: sum_cpu_times_s(nginx.children())
            )
            result["ratio"] = result["requests_per_s"] / control["requests_per_s"]
            print_result("site", result | site.describe_servers())
            print_result("nginx", control)


@main.command("clients")
@repeats_option
@duration_option
@clients_option
@click.option("--rate", default=20_000, help="Requests per second.")
@click.option(
    "--connect-time", "connect_s", default=0, help="Seconds; 0 waits for all connections."
)
@click.pass_obj
def measure_clients(
    testbed: Testbed, repeat_count, duration_s, client_count, rate, connect_s
) -> None:
    """Hold keep-alive connections to a site that starts with one process, and check each answer."""
    for _ in range(repeat_count):
        with testbed.run_site() as site, tempfile.TemporaryDirectory() as directory:
            start_at = connect_s and time.time() + connect_s
            workload = Workload(rate, duration_s, process_count=PROCESS_COUNT, start_at=start_at)
            is_large = len(site.region.sites[0].detectors) >= LARGE_SITE_SIZE
            loads = [SiteLoad(1, client_count, 0.99 if is_large else 0.5, is_large)]
            with generate_load(site.region, workload, Path(directory), loads) as load:
                cpu_time_s = site.read_cpu_time_s()
                time.sleep(duration_s - 1)
                cores = (site.read_cpu_time_s() - cpu_time_s) / (duration_s - 1)
                result = {"cores": cores} | site.describe_servers() | load.wait_for_summary()
                result["connection_count"] = load.wait_for_connection_counts()[0]
            requests = read_requests(Path(directory))
        is_whole = (requests["detector_count"] == 0) & is_large
        print_result("clients", result | summarize_histogram(build_histogram(requests[~is_whole])))
        if is_large:
            print_result("whole site", summarize_histogram(build_histogram(requests[is_whole])))


@main.command("reload")
@repeats_option
@clients_option
@click.option("--rate", default=15_000, help="Requests per second.")
@click.pass_obj
def measure_reloads(testbed: Testbed, repeat_count: int, client_count: int, rate: int) -> None:
    """Replace each configuration file under load, and measure the requests that follow."""
    for _ in range(repeat_count):
        with testbed.run_site() as site, tempfile.TemporaryDirectory() as directory:
            edits = plan_edits(Path(site.region.sites[0].directory))
            workload = Workload(rate, (len(edits) + 1) * EDIT_PERIOD_S, process_count=PROCESS_COUNT)
            loads, edit_times = [SiteLoad(1, client_count, 1.0)], []
            with generate_load(site.region, workload, Path(directory), loads) as load:
                for _, paths in edits:
                    time.sleep(EDIT_PERIOD_S)
                    edit_times.append(time.time())
                    if paths:
                        os.replace(*paths)
                load.wait_for_summary()
            requests = read_requests(Path(directory))
        for name, edit_time in zip((name for name, _ in edits), edit_times, strict=True):
            delays_s = requests["scheduled_us"] / 1e6 - edit_time
            rows = requests[(delays_s >= 0) & (delays_s < EDIT_PERIOD_S)]
            slow_count = int((rows["latency_us"] > 10_000).sum())
            result = summarize_histogram(build_histogram(rows))
            result = {key: result[key] for key in RELOAD_FIELDS}
            print_result(name, result | {"count_over_10_ms": slow_count})


@main.command("streams")
@repeats_option
@clients_option
@click.pass_obj
def measure_streams(testbed: Testbed, repeat_count: int, client_count: int) -> None:
    """Measure the time from a publication in which every block changes to each stream's event."""
    with testbed.run_site() as site:
        pipes = [multiprocessing.Pipe() for _ in range(PROCESS_COUNT)]
        for _, child_end in pipes:
            arguments = site.region.sites[0], client_count // PROCESS_COUNT, child_end
            multiprocessing.Process(target=run_stream_clients, args=arguments, daemon=True).start()
            child_end.close()
        for pipe, _ in pipes:
            pipe.recv()
        for _ in range(repeat_count):
            time.sleep(2)
            cpu_time_s, start_time = site.read_cpu_time_s(), time.monotonic()
            os.kill(site.worker_pid, signal.SIGUSR1)
            while (publication := site.wait_for_origin())[1] < start_time:
                pass
            for pipe, _ in pipes:
                pipe.send(publication[0])
            delays_ms = 1000 * (np.concatenate([pipe.recv() for pipe, _ in pipes]) - publication[1])
            result = {"p50_ms": np.median(delays_ms), "max_ms": delays_ms.max()}
            result["cpu_us_per_event"] = 1e6 * (site.read_cpu_time_s() - cpu_time_s) / client_count
            print_result("streams", result | site.describe_servers())
        for process in multiprocessing.active_children():
            process.kill()


if __name__ == "__main__":
    main()
