"""Loads one fed region per variant, and one nginx per site, at the same time on the same CPUs.

Usage: compare_servers.py SITE_CPUS RATE SECONDS REPEATS REGION,SOURCE[,NAME=VALUE]...
SOURCE is a `src` directory. The clients run on this process's CPUs. Prints us per request.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

from benchmarks.reference_load.deployment import run_splitcast, wait_until_joint
from benchmarks.serving_cost import measure_serving, run_nginx_processes
from splitcast.cli.cluster import parse_cpu_list
from verification.load_generator.runner import Workload

CELL = "{us_per_request} us, p99 {p99_ms} ms, {error_count} errors"
cpus, (rate, duration_s, repeat_count) = parse_cpu_list(sys.argv[1]), map(int, sys.argv[2:5])
workload = Workload(rate, duration_s, connection_count=rate // 5, process_count=1)
with ExitStack() as stack:
    supervisors, loads = {}, {}
    for variant in sys.argv[5:]:
        directory, source, *settings = variant.split(",")
        log_path = Path(f"{directory}.log")
        with patch.dict(os.environ, (each.split("=") for each in settings), PYTHONPATH=source):
            command = run_splitcast(["cluster", "up", directory], cpus, log_path)
            supervisors[variant] = Path(directory), stack.enter_context(command), log_path
    for variant, (directory, supervisor, log_path) in supervisors.items():
        region, _ = wait_until_joint(directory, supervisor, log_path)
        stack.enter_context(run_splitcast(["feed", directory], os.sched_getaffinity(0), log_path))
        loads[variant] = region, workload
    control = stack.enter_context(run_nginx_processes(region, 1000, cpus))
    loads["nginx"] = control, replace(workload, subset_fraction=0)
    time.sleep(4)
    print(*loads, sep=" | ", flush=True)
    for _ in range(repeat_count):
        with ThreadPoolExecutor() as executor:
            results = executor.map(lambda load: measure_serving(*load), loads.values())
            cells = list(map(CELL.format_map, results))
        print(*cells, sep=" | ", flush=True)
