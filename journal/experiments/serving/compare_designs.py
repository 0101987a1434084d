"""Measure the DESIGNS of site_designs.py alternately. Needs aiohttp and uvicorn for those two."""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import psutil

from benchmarks.hot_site.measurements import (
    build_workload,
    measure_connection_memory,
    measure_load,
    measure_overload,
    measure_wrk,
    print_result,
    select_server,
)
from benchmarks.hot_site.servers import create_testbed
from tests.support.cluster import send_request
from verification.load_generator.runner import generate_load

MEASUREMENTS = ["capacity", "cpu", "accept", "overload", "memory"]


def read_cpu_us(pid):
    """Return the CPU time of the serving thread, and of all other threads."""
    times = {
        int(path.parent.name): int(path.read_text().split()[0]) / 1000
        for path in Path(f"/proc/{pid}/task").glob("*/schedstat")
    }
    return times.pop(pid), sum(times.values())


def measure_capacity(testbed, server):
    result = {"uss_mb": psutil.Process(server.pid).memory_full_info().uss / 1e6}
    result["whole_site_wrk"] = measure_wrk(testbed, server, 2)["goodput_per_s"]
    workload = build_workload(rate=2.5 * result["whole_site_wrk"], duration_s=2, subset_fraction=1)
    return result | {"subsets": measure_load(testbed, server, workload)["goodput_per_s"]}


def measure_cpu(testbed, server, rate):
    workload = build_workload(
        rate=rate, duration_s=4, subset_fraction=0.5, connection_count=8, process_count=1
    )
    with (
        tempfile.TemporaryDirectory() as directory,
        generate_load(select_server(testbed, server), workload, Path(directory)) as load,
    ):
        time.sleep(0.02)  # the server is still accepting the connections
        before = read_cpu_us(server.pid)
        time.sleep(workload.duration_s - 0.04)
        after = read_cpu_us(server.pid)
        request_count = load.wait_for_summary()["request_count"]
    return {
        "serving_us_per_request": (after[0] - before[0]) / request_count,
        "trainer_us_per_s": (after[1] - before[1]) / workload.duration_s,
    }


def measure_accept(testbed, server):
    """Time a request on a new connection 1 s after 2,000 saturating clients began to connect."""
    before = read_cpu_us(server.pid)[0]
    measure_load(testbed, server, build_workload(rate=2000, duration_s=2, churn_fraction=1))
    churn_us = (read_cpu_us(server.pid)[0] - before) / 4000
    command = ["wrk", "-t2", "-c2000", "-d8", f"{server.url}/v1/forecast"]
    command += ["-H", f"Authorization: Bearer {server.read_token}"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as load:
        time.sleep(1)
        start = time.monotonic()
        send_request(server, "/healthz")
        elapsed_s = time.monotonic() - start
        load.terminate()
    return {"new_connection_s": elapsed_s, "cpu_us_per_connection": churn_us}


@click.command(help=__doc__)
@click.argument("measurement", type=click.Choice(MEASUREMENTS))
@click.argument("designs", nargs=-1)
@click.option("--https", is_flag=True)
@click.option("--repeats", default=3)
@click.option("--rate", default=20.0, help="Requests per second of the cpu measurement.")
def main(measurement, designs, https, repeats, rate):
    script = Path(__file__).with_name("site_designs.py")
    with create_testbed(https) as testbed:
        token = testbed.site.read_token
        request = f"GET /v1/forecast HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
        body = b""  # `nginx` repeats the preceding design's whole-site body, for subsets too
        for design in designs * repeats:
            command = [sys.executable, script, design]
            context = testbed.run_nginx(body) if design == "nginx" else testbed.run_site(command)
            with context as server:
                body = send_request(server, "/v1/forecast").body
                if measurement == "capacity":
                    print_result(design, measure_capacity(testbed, server))
                elif measurement == "cpu":
                    print_result(design, measure_cpu(testbed, server, rate))
                elif measurement == "accept":
                    print_result(design, measure_accept(testbed, server))
                elif measurement == "overload":
                    workload = build_workload(rate=140_000, duration_s=10, connection_count=2000)
                    print_result(design, measure_overload(testbed, server, workload))
                else:
                    print_result(design, measure_connection_memory(server, 1000, request))


if __name__ == "__main__":
    main()
