"""Print the serving thread's CPU time per request and per POST for several source trees.

Arguments: SITE_CORE REGION=SOURCE_DIRECTORY... The regions, created with equal options, run at the
same time on one core, so they evict each other's caches and see the same noise.
"""

import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from splitcast.cluster.api_client import send_request
from tests.support.cluster import wait_until
from verification.load_generator.runner import Workload, generate_load
from verification.record import read_requests
from verification.region import load_region

WORKLOAD = Workload(rate=500, duration_s=6, connection_count=140, process_count=1)


def read_serving_us(regions):
    return (
        np.array(
            [
                sum(
                    int(Path(f"/proc/{site.pid}/schedstat").read_text().split()[0])
                    for site in sites
                )
                for sites in (region.sites for region in regions)
            ]
        )
        / 1000
    )


def is_serving(directory):
    try:
        return all(
            send_request(s.url, "/readyz", "", None, 5) for s in load_region(directory).sites
        )
    except OSError:
        time.sleep(1)
        return False


def measure_posts(regions):
    start_us, timestamp = read_serving_us(regions), int(time.time()) // 60 * 60 - 60
    for sites in zip(*(region.sites for region in regions), strict=True):
        for site in sites:
            rows = [{"timestamp": timestamp, "detector_id": d, "flow": 5} for d in site.detectors]
            send_request(site.url, "/v1/readings", site.write_token, None, 5, {"readings": rows})
    time.sleep(0.3)
    return (read_serving_us(regions) - start_us) / len(regions[0].sites)


def measure_requests(regions):
    with ExitStack() as stack:
        records = [Path(stack.enter_context(tempfile.TemporaryDirectory())) for _ in regions]
        loads = [
            stack.enter_context(generate_load(region, WORKLOAD, record))
            for region, record in zip(regions, records, strict=True)
        ]
        start, start_us = time.time(), read_serving_us(regions)
        time.sleep(WORKLOAD.duration_s - 1)
        end, cpu_us = time.time(), read_serving_us(regions) - start_us
        for index, (load, record) in enumerate(zip(loads, records, strict=True)):
            load.wait_for_summary()
            rows = read_requests(record)
            assert (rows["status"] == 200).all() and not rows["defects"].any()
            times = rows["scheduled_us"] / 1e6
            cpu_us[index] /= np.count_nonzero((start < times) & (times < end))
    return cpu_us


def main(core, *variants):
    with ExitStack() as stack:
        directories = []
        for directory, source in (variant.split("=") for variant in variants):
            command = ["taskset", "-c", core, sys.executable, "-m", "splitcast", "cluster", "up"]
            process = subprocess.Popen([*command, directory], env={"PYTHONPATH": source})
            stack.callback(stack.enter_context(process).terminate)
            directories.append(Path(directory))
        wait_until(lambda: all(map(is_serving, directories)))
        time.sleep(3)
        regions = list(map(load_region, directories))
        print("POST, median us", np.median([measure_posts(regions) for _ in range(15)], 0).round())
        for _ in range(3):
            print("request, us", measure_requests(regions).round(1), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
