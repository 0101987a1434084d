"""Runs one fed region per variant, side by side on the same CPUs, and prints their CPU time.

Usage: compare_threads.py MINUTES REGION,SOURCE[,NAME=VALUE]...   SOURCE is a PYTHONPATH.
"""

import json
import os
import subprocess
import sys
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil

BURST_S, WARM_UP_S = 6, int(os.environ.get("WARM", 45))


def get_status(site):
    headers = {"Authorization": f"Bearer {site['read_token']}"}
    request = urllib.request.Request(site["url"] + "/v1/status", headers=headers)
    return json.load(urllib.request.urlopen(request, timeout=30))


def read_sites(region):
    return json.loads(Path(region, "cluster.json").read_text())["sites"]


def read_thread(path):
    cpu_ns, _, slice_count = map(int, Path(path, "schedstat").read_text().split())
    return cpu_ns / 1e6, slice_count, int(Path(path, "stat").read_text().rsplit(")")[1].split()[7])


def sample_region(supervisor, pairs):
    """Return ms, slices and faults per site: of step threads, other threads, servers, the rest."""
    totals = np.zeros((4, 3))
    for server, worker in pairs:
        for pid in server, worker:
            for path in Path(f"/proc/{pid}/task").iterdir():
                totals[2 if pid == server else int(path.name != str(pid))] += read_thread(path)
    for path in Path(f"/proc/{supervisor.pid}/task").iterdir():
        totals[3] += read_thread(path)
    return totals / len(pairs)


def count_steps(region):
    statuses = list(map(get_status, read_sites(region)))
    return np.array([(x["update_count"], x["step"], x["gradients_applied"]) for x in statuses]).sum(
        0
    )


def is_joint(region):
    try:
        return all(get_status(site)["mode"] == "joint" for site in read_sites(region))
    except (OSError, ValueError):
        return False


def start_command(stack, variant, *arguments):
    region, source, *settings = variant
    environment = os.environ | {"PYTHONPATH": source} | dict(x.split("=", 1) for x in settings)
    log = stack.enter_context(open(f"{region}.log", "wb"))  # noqa: SIM115
    command = [sys.executable, "-m", "splitcast", *arguments, region]
    process = stack.enter_context(
        subprocess.Popen(command, env=environment, stderr=log, stdout=log)
    )
    stack.callback(process.terminate)
    return process


with ExitStack() as stack:
    variants, minute_count = [x.split(",") for x in sys.argv[2:]], int(sys.argv[1])
    supervisors = [start_command(stack, variant, "cluster", "up") for variant in variants]
    deadline = time.time() + 120
    while not all(is_joint(variant[0]) for variant in variants) and time.time() < deadline:
        time.sleep(1)
    for variant in variants:
        start_command(stack, variant, "feed")
    time.sleep(WARM_UP_S)
    while not BURST_S < time.time() % 60 < 57:
        time.sleep(0.5)
    pairs = [
        [(x["pid"], psutil.Process(x["pid"]).children()[0].pid) for x in read_sites(variant[0])]
        for variant in variants
    ]

    def sample_regions(wall_time):
        time.sleep(max(wall_time - time.time(), 0))
        return np.array([*map(sample_region, supervisors, pairs)])

    first_counts = [count_steps(variant[0]) for variant in variants]
    print("measuring", flush=True)
    first = sample_regions(start := time.time())
    burst = 0
    for minute in range(minute_count):
        burst_start = (start // 60 + 1 + minute) * 60 - 0.3
        burst = burst - sample_regions(burst_start) + sample_regions(burst_start + BURST_S)
    total = (sample_regions(start + 60 * minute_count) - first) / minute_count
    burst = burst / minute_count
    burst -= (total - burst) * BURST_S / (60 - BURST_S)
    for index, variant in enumerate(variants):
        updates, steps, gradients = count_steps(variant[0]) - first_counts[index]
        cpu_us, slices, faults = (total[index] / 120 * (1e3, 1, 1)).T
        sizes = [[psutil.Process(x).memory_full_info().uss for x in pair] for pair in pairs[index]]
        print(
            f"{','.join(variant)}: {cpu_us.sum():.0f} us per step: step thread, others, server,"
            f" supervisor {cpu_us.round()}, slices {slices.round(2)}, faults {faults.round(1)};"
            f" burst {burst[index, :, 0].sum():.1f} ms {burst[index, :3, 0].round(1)};"
            f" {updates / steps:.1%} updates, {gradients / steps:.2f} gradients;"
            f" private MB of server and worker {(np.mean(sizes, 0) / 1e6).round(1)}",
            flush=True,
        )
        for setting in variant[2:]:
            if setting.startswith("PROFILE_DIRECTORY="):
                Path(setting[18:], "window").write_text(f"{start} {start + 60 * minute_count}")
