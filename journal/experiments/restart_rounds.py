"""Alternates versions on one region: all sites restart, then a tenth. Measured by the generator.

Usage: python -m journal.experiments.restart_rounds REGION SITE_CPUS ROUND...
A ROUND is SOURCE_DIRECTORY:up (`cluster up`) or SOURCE_DIRECTORY:run (one `site run` each).
REGION needs a cluster.json. The generator runs on this process's CPUs, at 50 requests/s per site.
"""

import os
import random
import signal
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

from verification.harness.commands import SPLITCAST, start_process
from verification.harness.deployment import request_forecast
from verification.load_generator.runner import Workload, generate_load
from verification.record import read_requests
from verification.region import load_region, read_inventory

DOWNTIME_S, SETTLE_S = 3, 5
directory, cpus, rounds = Path(sys.argv[1]), sys.argv[2], sys.argv[3:]
region = load_region(directory)
site_count = len(region.sites)
tenth = random.Random(0).sample(range(site_count), site_count // 10)
windows, processes = [], {}


def read_cpu_times():
    first, last = map(int, cpus.split("-"))
    lines = Path("/proc/stat").read_text().splitlines()[first + 1 : last + 2]
    times = np.array([line.split()[1:9] for line in lines], float).sum(axis=0) / 100
    return np.array([times[:2].sum(), times[[2, 5, 6]].sum(), times[3], times[7]])


def start_command(source, *arguments):
    with open(directory / "experiment.log", "ab") as log:
        command = ["taskset", "-c", cpus, *SPLITCAST, *arguments]
        return start_process(*command, env=os.environ | {"PYTHONPATH": source}, stderr=log)


def restart_sites(source, mode, indexes):
    time.sleep(DOWNTIME_S)
    starts, cpu_times = {}, read_cpu_times()
    for index in indexes:
        starts[index] = time.time()
        if mode == "run":
            processes[index] = start_command(source, "site", "run", region.sites[index].directory)
    if "up" in processes:
        processes["up"].send_signal(signal.SIGCONT)
    elif mode == "up":
        processes["up"] = start_command(source, "cluster", "up", directory)
    for index in indexes:
        while request_forecast(region.sites[index])[0] != 200:
            assert time.time() < starts[index] + 60, f"site {index} did not start"
            time.sleep(0.1)
    cpu_times = read_cpu_times() - cpu_times
    time.sleep(SETTLE_S)
    windows.append((f"{Path(source).name}:{mode}:{len(indexes)}", starts, time.time(), cpu_times))


def kill_sites(indexes):
    if "up" in processes:
        processes["up"].send_signal(signal.SIGSTOP)
        entries = read_inventory([directory / "cluster.json"])
        for pid in filter(None, (entries[region.sites[index].site_id]["pid"] for index in indexes)):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
    killed = [processes.pop(index) for index in indexes if index in processes]
    if len(indexes) == site_count and "up" in processes:
        killed.append(processes.pop("up"))
    for process in killed:
        process.kill()
    for process in killed:
        process.wait()


signal.signal(signal.SIGTERM, signal.default_int_handler)
workload = Workload(rate=50 * site_count, duration_s=3600, connection_count=10 * site_count)
with tempfile.TemporaryDirectory() as record:
    with generate_load(region, workload, Path(record)), suppress(KeyboardInterrupt):
        for source, mode in (name.split(":") for name in rounds):
            try:
                restart_sites(source, mode, range(site_count))
                kill_sites(tenth)
                restart_sites(source, mode, tenth)
            finally:
                kill_sites(range(site_count))
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    requests = read_requests(Path(record))

print("responses with a defect:", np.count_nonzero(requests["defects"]))
for name, starts, end, cpu_times in windows:
    scheduled = requests["scheduled_us"] / 1e6
    rows = requests[(scheduled > min(starts.values())) & (scheduled < end - 1)]
    delays = []
    for index, start in starts.items():
        served = rows[(rows["site_index"] == index) & (rows["status"] == 200)]
        times = (served["scheduled_us"] + served["latency_us"]) / 1e6 - start
        delays.append([times.min(initial=np.inf), times[served["mode"] == 2].min(initial=np.inf)])
    serving, joint = np.array(delays).T
    line = f"{name} serving {np.median(serving):.1f}/{serving.max():.1f} joint {joint.max():.1f}"
    line += " user {:.0f} system {:.0f} idle {:.0f} steal {:.0f}".format(*cpu_times)
    if len(healthy := rows[~np.isin(rows["site_index"], list(starts))]):
        line += f" healthy p99 {np.percentile(healthy['latency_us'], 99) / 1000:.1f} ms"
        line += f" errors {np.count_nonzero(healthy['status'] != 200)}/{len(healthy)}"
    print(line)
