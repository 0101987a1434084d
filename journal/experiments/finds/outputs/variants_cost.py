"""QD7: at 20,000 detectors, a small request costs over twice as much if many variants are in use.

It compares the server's CPU time for the same JSON requests, first alone, and then while eight
other variants fill the cache. The control has no other variants.
"""

import random
import time

import psutil
from support import IS_CONTROL, format_time, run_script

DETECTOR_IDS = [f"d{index:05}" for index in range(20_000)]
OTHER_VARIANTS = [
    f"include={fields}&horizons={horizon}"
    for fields in ("typical", "interval", "congestion")
    for horizon in (15, 30, 60)
]
REQUEST_COUNT = 6000


def check_cost(site):
    site.create_region(DETECTOR_IDS, "--history-days", 2, "--replay")
    site.start_process("--servers", "1")
    row = {"timestamp": format_time(int(time.time()) // 60 * 60 - 60), "flow": 25, "speed": 95}
    body = {"readings": [row | {"detector_id": detector_id} for detector_id in DETECTOR_IDS]}
    if (status := site.send_request("/v1/readings", body)[0]) != 200:
        raise ValueError(f"the post got {status}")
    time.sleep(5)
    connection, server = site.open_connection(), psutil.Process(site.process.pid)

    def measure_cost_us(variant, detector_count):
        selections = [",".join(random.sample(DETECTOR_IDS, detector_count)) for _ in range(100)]
        for index in range(-200, REQUEST_COUNT):
            if index == 0:
                start_s = sum(server.cpu_times()[:2])
            path = f"/v1/forecast?{variant}&detectors={selections[index % 100]}"
            if (status := site.send_request(path, connection=connection)[0]) != 200:
                raise ValueError(f"{path} got {status}")
        return round((sum(server.cpu_times()[:2]) - start_s) / REQUEST_COUNT * 1e6)

    cached_us = [measure_cost_us("include=speed&horizons=15", count) for count in (3, 30)]
    for variant in [] if IS_CONTROL else OTHER_VARIANTS:
        site.send_request(f"/v1/forecast?{variant}&detectors=d00001")
    temporary_us = [measure_cost_us("include=speed&horizons=30", count) for count in (3, 30)]
    return temporary_us[0] > 2 * cached_us[0], (
        f"requests for 3 and 30 detectors cost {cached_us} us at first, and then {temporary_us} us"
    )


run_script(check_cost)
