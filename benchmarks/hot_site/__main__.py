"""Measure one training site on one core, as a JSON line per run. Needs nginx and wrk."""

import time
from contextlib import ExitStack
from dataclasses import replace

import click

from benchmarks.hot_site.measurements import (
    GENERATOR_COUNT,
    average_results,
    build_workload,
    measure_capacity,
    measure_connection_memory,
    measure_cpu_times,
    measure_load,
    measure_overload,
    measure_wrk,
    print_result,
)
from benchmarks.hot_site.servers import Testbed, create_testbed, run_process
from tests.support.api import encode_request
from tests.support.cluster import send_request

INITIAL_RATE = 130_000  # offered requests/s when measuring a capacity
OVERLOAD_FACTOR = 3

repeats_option = click.option("--repeats", "repeat_count", default=3, show_default=True)
duration_option = click.option("--duration", "duration_s", default=3, help="Seconds per run.")


@click.group(help=__doc__)
@click.option("--https", is_flag=True)
@click.pass_context
def main(context: click.Context, https: bool) -> None:
    context.obj = context.with_resource(create_testbed(https))


@main.command("throughput")
@repeats_option
@duration_option
@click.option("--torch-python", help="Interpreter with torch, fastapi, uvicorn[standard], orjson.")
@click.pass_obj
def compare_throughput(
    testbed: Testbed, repeat_count: int, duration_s: int, torch_python: str | None
) -> None:
    """Saturate the site, nginx and FastAPI with PyTorch alternately.

    A run alternates every second, because a shared machine's speed changes within seconds.
    """
    with testbed.run_site() as site, ExitStack() as stack:
        body = send_request(site, "/v1/forecast").body
        print_result("response", {"bytes": len(body), "neighbor_count": len(site.neighbors)})
        servers = {"site": site, "nginx": stack.enter_context(testbed.run_nginx(body))}
        workloads = {name: build_workload(rate=INITIAL_RATE, duration_s=1) for name in servers}
        workloads["site, subsets"] = replace(workloads["site"], subset_fraction=1)
        if torch_python:
            servers["fastapi"] = stack.enter_context(testbed.run_fastapi(body, torch_python))
            workloads["fastapi"] = replace(workloads["site"], rate=INITIAL_RATE / 10)
        for _ in range(repeat_count):
            samples = {name: [] for name in workloads}
            for name in list(workloads) * duration_s:
                server = servers.get(name, site)
                testbed.assign_server_core(site, server)
                samples[name].append(measure_capacity(testbed, server, workloads[name]))
            for name, results in samples.items():
                print_result(name, average_results(results))
            for name, server in servers.items():
                testbed.assign_server_core(site, server)
                print_result(f"{name}, wrk", measure_wrk(testbed, server, duration_s))


@main.command("overload")
@repeats_option
@click.option("--connections", "connection_count", default=2000, show_default=True)
@click.option("--clients", "process_count", default=GENERATOR_COUNT, help="Generator processes.")
@click.pass_obj
def run_overload(testbed: Testbed, repeat_count: int, **workload_fields: int) -> None:
    """Offer three times the site's capacity for 10 s."""
    with testbed.run_site() as server:
        for _ in range(repeat_count):
            workload = build_workload(rate=INITIAL_RATE, duration_s=4)
            capacity = measure_capacity(testbed, server, workload)
            print_result("capacity", capacity)
            workload = build_workload(
                rate=OVERLOAD_FACTOR * capacity["goodput_per_s"], duration_s=10, **workload_fields
            )
            print_result("overload", measure_overload(testbed, server, workload))


@main.command("connect")
@repeats_option
@click.option("--rate", default=3000, show_default=True)
@click.option("--busy", "busy_count", default=5, help="Busy loops on the server's core.")
@click.pass_obj
def run_connect(testbed: Testbed, repeat_count: int, rate: int, busy_count: int) -> None:
    """Let 30 clients open 1,800 connections to a CPU-starved site while they send requests."""
    with testbed.run_site() as server, ExitStack() as stack:
        for _ in range(busy_count):
            command = ["sh", "-c", "while :; do :; done"]
            stack.enter_context(run_process(command, testbed.server_core))
        for _ in range(repeat_count):
            workload = build_workload(
                rate=rate,
                duration_s=20,
                connection_count=1800,
                process_count=30,
                timeout_s=2,
                start_at=time.time() + 5,
            )
            print_result("connect", measure_load(testbed, server, workload))


@main.command("cost")
@repeats_option
@duration_option
@click.pass_obj
def compare_cost(testbed: Testbed, repeat_count: int, duration_s: int) -> None:
    """Measure the CPU microseconds per response, on an open and on a new connection.

    The site and nginx share one core at the same time, so they see the same noise. nginx runs
    twice: with the host's TLS groups, and restricted to the cheap ones that the site asks for.
    """
    with testbed.run_site() as site, ExitStack() as stack:
        body = send_request(site, "/v1/forecast").body
        servers = {"site": site}
        for name, groups in (("nginx", "auto"), ("nginx_x25519", "X25519:prime256v1")):
            servers[name] = stack.enter_context(testbed.run_nginx(body, groups))
        workloads = {
            "keep-alive": {"rate": 5000},
            "new connection": {"rate": 80, "churn_fraction": 1},
        }
        for name in list(workloads) * repeat_count:
            workload = build_workload(
                duration_s=duration_s, connection_count=64, process_count=1, **workloads[name]
            )
            print_result(name, measure_cpu_times(testbed, servers, workload))


@main.command("memory")
@click.pass_obj
def measure_memory(testbed: Testbed) -> None:
    """Measure the memory that idle connections, slow senders and slow readers add."""
    head = encode_request(token=testbed.site.read_token).decode().removesuffix("\r\n")
    for name, connection_count, text in [
        ("idle after one request", 3000, f"{head}\r\n"),
        ("idle, at the connection limit", 13_000, f"{head}\r\n"),
        ("unfinished 60 KB head", 3000, f"{head}X: {'a' * 60_000}"),
        ("2,000 pipelined requests, never read", 1000, f"{head}\r\n" * 2000),
    ]:
        with testbed.run_site() as server:
            print_result(name, measure_connection_memory(server, connection_count, text.encode()))


if __name__ == "__main__":
    main()
