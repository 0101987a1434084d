"""Measurements of one server. The load generator checks every response."""

import json
import re
import socket
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np
import psutil

from benchmarks.hot_site.servers import Testbed
from splitcast.cluster.inventory import ClusterSite
from splitcast.cluster.site_requests import request_json
from splitcast.http.limits import reserve_descriptors
from tests.support.cluster import get_json
from verification.load_generator.runner import Workload, build_generator, generate_load
from verification.record import MODES, read_requests
from verification.region import Region, load_region

GENERATOR_COUNT = 3  # processes or wrk threads
SATURATION_FACTOR = 1.25  # minimum ratio of offered load to goodput
LATENCY_LIMIT_US = 10_000
FAILED_LATENCY_US = 1e9
RECOVERY_WINDOW_US = 250_000
OBSERVATION_S = 4  # of probe traffic before and after an overload
START_DELAY_S = 1.2  # enough to open 256 TLS connections
CONNECT_PHASE_S = 10  # in which the overloading clients open their connections


def print_result(name: str, result: dict) -> None:
    rounded = {key: round(float(value), 2) for key, value in result.items()}
    print(json.dumps({"name": name} | rounded), flush=True)


def average_results(results: list[dict]) -> dict:
    """Sum the counts, and average the other figures."""
    return {
        key: (np.sum if key.endswith("_count") else np.mean)([result[key] for result in results])
        for key in results[0]
    }


def build_workload(**fields) -> Workload:
    defaults = Workload(
        subset_fraction=0, connection_count=256, timeout_s=1, process_count=GENERATOR_COUNT
    )
    return replace(defaults, **fields)


def select_server(testbed: Testbed, server: ClusterSite) -> Region:
    region = load_region(testbed.directory)
    (site,) = (site for site in region.sites if site.site_id == server.site_id)
    return replace(region, sites=[replace(site, url=server.url)])


def get_update_count(server: ClusterSite) -> int:
    return get_json(server, "/v1/status")["update_count"]


def read_core_usage(testbed: Testbed) -> dict:
    """Return the server core's usage since the last call. Idle time means it is not saturated."""
    usage = psutil.cpu_times_percent(percpu=True)[testbed.server_core]
    return {"idle_percent": usage.idle, "steal_percent": usage.steal}


def measure_load(testbed: Testbed, server: ClusterSite, workload: Workload) -> dict:
    """Goodput counts correct responses while load is offered; under overload it is the capacity."""
    is_site = server.url == testbed.site.url
    with tempfile.TemporaryDirectory() as directory:
        with generate_load(select_server(testbed, server), workload, Path(directory)) as load:
            first_count, start = get_update_count(server) if is_site else 0, time.monotonic()
            read_core_usage(testbed)
            time.sleep(workload.duration_s)
            core_usage = read_core_usage(testbed)
            update_count = get_update_count(server) - first_count if is_site else 0
            elapsed_s = time.monotonic() - start
            load.wait_for_summary()
        rows = read_requests(Path(directory))
    completed_us = rows["scheduled_us"] - rows["scheduled_us"].min() + rows["latency_us"]
    is_correct = (rows["status"] == 200) & (rows["defects"] == 0)
    is_timely = completed_us < workload.duration_s * 1e6
    return {
        "goodput_per_s": np.count_nonzero(is_correct & is_timely) / workload.duration_s,
        "offered_per_s": len(rows) / workload.duration_s,
        "p99_ms": np.percentile(rows["latency_us"], 99) / 1000,
        "wrong_count": np.count_nonzero((rows["defects"] != 0) | (rows["status"] > 200)),
        "unanswered_count": np.count_nonzero(rows["status"] < 200),
        "joint_percent": 100 * np.mean(rows["mode"][is_correct] == MODES.index("joint")),
        "updates_per_s": update_count / elapsed_s,
    } | core_usage


def measure_capacity(testbed: Testbed, server: ClusterSite, workload: Workload) -> dict:
    """Double the workload's rate until it saturates the server."""
    while True:
        # Generators that start at different times would leave the server idle at first.
        workload = replace(workload, start_at=time.time() + START_DELAY_S)
        result = measure_load(testbed, server, workload)
        if SATURATION_FACTOR * result["goodput_per_s"] <= result["offered_per_s"]:
            return result
        workload = replace(workload, rate=2 * workload.rate)


def measure_cpu_times(
    testbed: Testbed, servers: dict[str, ClusterSite], workload: Workload
) -> dict:
    """Load all servers at once. Return each serving thread's microseconds per correct response."""
    build_generator()
    workload = replace(workload, start_at=time.time() + 2 * START_DELAY_S)

    def measure_server(server: ClusterSite) -> float:
        path = Path(f"/proc/{server.pid}/task/{server.pid}/schedstat")
        with tempfile.TemporaryDirectory() as directory:
            with generate_load(select_server(testbed, server), workload, Path(directory)) as load:
                start_ns = int(path.read_text().split()[0])
                load.wait_for_summary()
                cpu_ns = int(path.read_text().split()[0]) - start_ns
            rows = read_requests(Path(directory))
        return cpu_ns / 1000 / np.count_nonzero((rows["status"] == 200) & (rows["defects"] == 0))

    with ThreadPoolExecutor(len(servers)) as executor:
        return dict(zip(servers, executor.map(measure_server, servers.values()), strict=True))


def measure_wrk(testbed: Testbed, server: ClusterSite, duration_s: int) -> dict:
    """Measure the closed-loop capacity with wrk, which checks only the status."""
    command = [
        "wrk",
        f"-t{GENERATOR_COUNT}",
        "-c256",
        f"-d{duration_s}",
        f"{server.url}/v1/forecast",
    ]
    command += ["-H", f"Authorization: Bearer {server.read_token}"]
    read_core_usage(testbed)
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    if "Non-2xx" in output:
        raise RuntimeError(output)
    rate = float(re.search(r"Requests/sec: +(\S+)", output)[1])
    return {"goodput_per_s": rate} | read_core_usage(testbed)


def measure_post_latency(testbed: Testbed, server: ClusterSite, start_at: float) -> float:
    """Return the seconds to connect and post one reading at the Unix time `start_at`."""
    detector_id = select_server(testbed, server).sites[0].detectors[0]
    reading = {"timestamp": int(start_at) // 60 * 60 - 60, "detector_id": detector_id, "flow": 5}
    time.sleep(start_at - time.time())
    request_json(server, "/v1/readings", {"readings": [reading]}, timeout_s=30)
    return time.time() - start_at


def measure_overload(testbed: Testbed, server: ClusterSite, workload: Workload) -> dict:
    """Recovery ends with the last window in which a separate client exceeds the latency limit."""
    probe = Workload(rate=1000, duration_s=600, connection_count=256, process_count=1)
    with tempfile.TemporaryDirectory() as directory:
        with generate_load(select_server(testbed, server), probe, Path(directory)):
            time.sleep(OBSERVATION_S)
            workload = replace(workload, start_at=time.time() + CONNECT_PHASE_S)
            with ThreadPoolExecutor() as executor:
                post = executor.submit(measure_post_latency, testbed, server, workload.start_at + 3)
                result = measure_load(testbed, server, workload) | {"post_s": post.result()}
            time.sleep(OBSERVATION_S)
        rows = read_requests(Path(directory))
    is_correct = (rows["status"] == 200) & (rows["defects"] == 0)
    latencies = np.where(is_correct, rows["latency_us"], FAILED_LATENCY_US)
    after_us = rows["scheduled_us"] - (workload.start_at + workload.duration_s) * 1e6
    windows = after_us // RECOVERY_WINDOW_US
    for percentile in (50, 99):
        slow_windows = [
            window + 1
            for window in range(OBSERVATION_S * 10**6 // RECOVERY_WINDOW_US)
            if np.percentile(latencies[windows == window], percentile) > LATENCY_LIMIT_US
        ]
        result[f"p{percentile}_recovery_s"] = (
            max(slow_windows, default=0) * RECOVERY_WINDOW_US / 1e6
        )
    is_before = after_us < -(workload.duration_s + CONNECT_PHASE_S) * 1e6
    is_during = (after_us >= -workload.duration_s * 1e6) & (after_us < 0)
    return result | {
        "probe_p99_before_ms": np.percentile(latencies[is_before], 99) / 1000,
        "probe_p99_during_ms": np.percentile(latencies[is_during], 99) / 1000,
        "probe_error_count": np.count_nonzero(latencies == FAILED_LATENCY_US),
    }


def measure_connection_memory(server: ClusterSite, connection_count: int, data: bytes) -> dict:
    """Open connections that each send data once and never read."""
    process, context = psutil.Process(server.pid), server.create_tls_context()
    initial_bytes = process.memory_info().rss
    connection_count = reserve_descriptors(connection_count)
    first_count, start = get_update_count(server), time.monotonic()
    with ExitStack() as stack:
        for _ in range(connection_count):
            client = socket.create_connection(("127.0.0.1", urlsplit(server.url).port))
            if context:
                client = context.wrap_socket(client, server_hostname="127.0.0.1")
            stack.enter_context(client).setblocking(False)
            with suppress(OSError):  # the socket buffer is full, or a limit closed the connection
                client.sendall(data)
        time.sleep(3)
        added_bytes = process.memory_info().rss - initial_bytes
        update_count = get_update_count(server) - first_count
        return {
            "connection_count": connection_count,
            "added_rss_mb": added_bytes / 1e6,
            "updates_per_s": update_count / (time.monotonic() - start),
        }
