"""Measures the reference load on a running, fed region after changing its workers' scheduling.

Usage: worker_policies.py REGION SITE_CPUS POLICY,NICE,STEP_SLICE_MS,OTHER_SLICE_MS...   (as root)
"""

import ctypes
import os
import struct
import sys
import tempfile
import time
from pathlib import Path

import psutil

from benchmarks.reference_load.measurement import measure_region
from splitcast.cli.cluster import parse_cpu_list
from verification.load_generator.runner import Workload
from verification.region import load_region

KEYS = """p99_ms error_fraction slowest_site_update_fraction updates_per_s neighbor_use_fraction
gradient_fraction max_post_to_forecast_s server_cores_used cores_used busy_site_cores"""
region, cpus = load_region(Path(sys.argv[1])), parse_cpu_list(sys.argv[2])
layout = struct.Struct("IIQi4xQ16x")
for variant in sys.argv[3:]:
    policy, nice, *slices_ms = map(int, variant.split(","))
    for site in region.sites:
        server = psutil.Process(site.pid)
        for process in (server, *server.children()):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cpus)
                if process is not server:
                    slice_ns = 10**6 * slices_ms[thread.id != process.pid]
                    attributes = layout.pack(layout.size, policy, 0, nice, slice_ns)
                    ctypes.CDLL(None).syscall(314, thread.id, attributes, 0)
    time.sleep((45 - time.time()) % 60)  # each run has one burst of posts
    with tempfile.TemporaryDirectory() as directory:
        figures = measure_region(region, Workload(duration_s=30), 0, cpus, Path(directory, "r"))
    print(variant, *(f"{key}={figures[key]:.3g}" for key in KEYS.split()), flush=True)
