"""Compare clients while one of three replicas is paused or killed, in the new DIRECTORY.

hedged   splitcast.client: a silent attempt stays open while the next replica is asked
closing  the same, but an attempt is closed after 0.25 s
haproxy  deploy/haproxy.cfg, driven by the load generator without retries
"""

import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, contextmanager, redirect_stdout
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

from benchmarks.client_load import send_reads
from splitcast.client import HEDGE_DELAY_S, _ConnectionPool
from tests.support.cluster import create_region, reserve_ports, run_cluster
from tests.support.replicas import list_replicas, wait_for_roles
from verification.latency import build_histogram, summarize_histogram
from verification.load_generator.runner import Workload, generate_load
from verification.record import read_requests
from verification.region import load_region

RATE, DURATION_S = 500, 8


@contextmanager
def inject_fault(cluster, signal_number):
    wait_for_roles(list_replicas(cluster, "s000"))
    pid = wait_for_roles(list_replicas(cluster, "s000"))[0].pid
    yield threading.Timer(3, os.kill, [pid, signal_number])  # to start with the load
    if signal_number == signal.SIGSTOP:
        os.kill(pid, signal.SIGCONT)


def run_python_client(region, ca_file, is_closing, timer):
    send, create, pools = _ConnectionPool._send_request, _ConnectionPool._create_connection, []

    def send_with_timeout(pool, request):
        return send(pool, replace(request, deadline=time.monotonic() + HEDGE_DELAY_S))

    def count_connection(pool):
        pools.append(pool)
        return create(pool)

    with (
        patch.object(_ConnectionPool, "_send_request", send_with_timeout if is_closing else send),
        patch.object(_ConnectionPool, "_create_connection", count_connection),
    ):
        timer.start()
        return send_reads(region, region.sites[0], ca_file, RATE, DURATION_S), len(pools)


def run_haproxy(region, ca_file, record, timer):
    site, address = region.sites[0], f"127.0.0.1:{reserve_ports(1)}"
    environment = os.environ | {"LISTEN_ADDRESS": address, "SITE_CA_FILE": ca_file}
    for number, replica in enumerate(site.replicas, 1):
        environment[f"REPLICA_{number}"] = replica.url.removeprefix("https://")
    region = replace(region, sites=[replace(site, url=f"http://{address}", replicas=())])
    workload = Workload(RATE, DURATION_S, connection_count=500, process_count=1)
    with ExitStack() as stack:
        command = ["/usr/sbin/haproxy", "-q", "-f", "deploy/haproxy.cfg"]
        stack.callback(stack.enter_context(subprocess.Popen(command, env=environment)).kill)
        time.sleep(0.5)
        load = stack.enter_context(generate_load(region, workload, record))
        timer.start()
        load.wait_for_summary()
    return read_requests(record), None


def main(directory):
    create_region(directory, "--https", "--site-replicas", "s000", 3, site_count=2)
    with redirect_stdout(None), run_cluster(directory) as cluster:
        region, ca_file = load_region(directory), cluster.sites["s000"].ca_file
        for index, signal_number in enumerate([signal.SIGSTOP] * 3 + [signal.SIGKILL] * 3):
            for name in sys.argv[2:] or ("hedged", "closing", "haproxy"):
                with inject_fault(cluster, signal_number) as timer:
                    rows, connection_count = (
                        run_haproxy(region, ca_file, directory / f"record-{index}", timer)
                        if name == "haproxy"
                        else run_python_client(region, ca_file, name == "closing", timer)
                    )
                summary = summarize_histogram(build_histogram(rows))
                fields = [summary[key] for key in ("error_count", "p50_ms", "p99_ms", "max_ms")]
                print(signal_number.name, name, *fields, connection_count, file=sys.stderr)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
