"""Print the CPU microseconds per request of servers that saturate one core at the same time.

All servers see the same noise, so differences of 2% show. Arguments: http or https, and for each
server a design of site_designs.py, a source directory or, after one of those, nginx.
"""

import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil

from benchmarks.hot_site.measurements import build_workload, select_server
from benchmarks.hot_site.servers import create_testbed
from tests.support.cluster import COMMAND, send_request
from verification.load_generator.runner import generate_load
from verification.record import read_requests


def read_cpu_s(servers):
    return np.array([sum(psutil.Process(server.pid).cpu_times()[:2]) for _, server in servers])


def get_response_times(testbed, server, workload):
    with tempfile.TemporaryDirectory() as directory:
        with generate_load(select_server(testbed, server), workload, Path(directory)) as load:
            load.wait_for_summary()
        rows = read_requests(Path(directory))
    return (rows["scheduled_us"] + rows["latency_us"])[rows["status"] == 200] / 1e6


def measure_cpu_us(servers, rate):
    workload = build_workload(
        rate=rate, duration_s=4, process_count=1, timeout_s=3, start_at=time.time() + 6
    )
    with ThreadPoolExecutor() as executor:
        results = executor.map(lambda server: get_response_times(*server, workload), servers)
        time.sleep(workload.start_at + 0.5 - time.time())
        start, start_cpu_s = time.time(), read_cpu_s(servers)
        time.sleep(3)
        end, cpu_s = time.time(), read_cpu_s(servers) - start_cpu_s
    return 1e6 * cpu_s / [np.count_nonzero((start < times) & (times < end)) for times in results]


def main(scheme, *variants):
    cores, servers = os.sched_getaffinity(0), []
    with ExitStack() as stack:
        for variant in variants:
            if variant == "nginx":
                testbed, site = servers[0]
                context = testbed.run_nginx(send_request(site, "/v1/forecast").body)
            else:
                os.sched_setaffinity(0, cores)
                testbed = stack.enter_context(create_testbed(scheme == "https"))
                command = [sys.executable, Path(__file__).with_name("site_designs.py"), variant]
                if Path(variant).is_dir():
                    command = ["env", f"PYTHONPATH={variant}", *COMMAND, "site", "run"]
                context = testbed.run_site(command)
            servers.append((testbed, stack.enter_context(context)))
        for _ in range(3):
            print(measure_cpu_us(servers, 30_000 if scheme == "https" else 50_000).round(1))


if __name__ == "__main__":
    main(*sys.argv[1:])
