"""Runs one fed region per variant, at the same time on the same CPUs, and prints their costs.

Usage: compare.py SECONDS REGION,SOURCE[,PYTHON[,NAME=VALUE]]...   SOURCE is a `src` directory.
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


def get_status(site):
    headers = {"Authorization": f"Bearer {site['read_token']}"}
    request = urllib.request.Request(site["url"] + "/v1/status", headers=headers)
    return json.load(urllib.request.urlopen(request, timeout=30))


def read_sites(region):
    return json.loads(Path(region, "cluster.json").read_text())["sites"]


def sample_region(region):
    totals = np.zeros(6)
    for site in read_sites(region):
        status, server = get_status(site), psutil.Process(site["pid"])
        totals[:2] += status["update_count"], status["step"]
        for process in (server, *server.children(recursive=True)):
            totals[5] += process.io_counters().write_bytes
            for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat"):
                cpu_ns, _, slice_count = map(int, path.read_text().split())
                totals[2:5] += cpu_ns / 1e6, cpu_ns / 1e6 * (process is server), slice_count
    return totals


def is_joint(region):
    try:
        return all(get_status(site)["mode"] == "joint" for site in read_sites(region))
    except (OSError, ValueError):
        return False


def start_command(stack, variant, *arguments):
    region, source, python, *settings = [*variant, sys.executable][: max(len(variant), 3)]
    environment = os.environ | {"PYTHONPATH": source} | dict(x.split("=") for x in settings)
    log = stack.enter_context(open(f"{region}.log", "ab"))  # noqa: SIM115
    command = [python or sys.executable, "-m", "splitcast", *arguments, region]
    process = stack.enter_context(
        subprocess.Popen(command, env=environment, stderr=log, stdout=log)
    )
    stack.callback(process.terminate)


with ExitStack() as stack:
    variants = [argument.split(",") for argument in sys.argv[2:]]
    for variant in variants:
        start_command(stack, variant, "cluster", "up")
    deadline = time.time() + 90
    while not all(is_joint(variant[0]) for variant in variants) and time.time() < deadline:
        time.sleep(1)
    for variant in variants:
        start_command(stack, variant, "feed")
    time.sleep(8)
    print("measuring", flush=True)
    starts = [sample_region(variant[0]) for variant in variants]
    time.sleep(float(sys.argv[1]))
    for variant, start in zip(variants, starts, strict=True):
        updates, steps, cpu_ms, server_ms, slices, written = sample_region(variant[0]) - start
        print(
            f"{','.join(variant[1:])}: {cpu_ms / steps:.3f} ms per step (server "
            f"{server_ms / steps:.3f}), {updates / steps:.1%} updates, {slices / steps:.1f} "
            f"context switches, {written / steps / 1e3:.0f} KB written",
            flush=True,
        )
