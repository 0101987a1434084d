"""POST 8 MB bodies to a running site while a live feed posts, and report its worker's peak memory.

python -m benchmarks.large_requests
"""

import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path

import psutil

from tests.support.cluster import create_region, run_cluster, send_request, wait_until

LIVE_PERIOD_S = 0.1


def create_bodies(detector_ids):
    """Return (content type, body, number of concurrent requests) by name."""
    times = [datetime(2023, 1, 1) + timedelta(minutes=index) for index in range(270_000)]
    lines = (f"{moment:%d.%m.%Y %H:%M};{detector_ids[0]};7\n" for moment in times)
    rows = [
        {"timestamp": f"{moment:%Y-%m-%dT%H:%M:%SZ}", "detector_id": key, "flow": 7}
        for moment in times[:2000]
        for key in detector_ids
    ]
    table = "time;detector;flow\n" + "".join(lines)
    form = f"--b\r\nContent-Disposition: form-data; name=data\r\n\r\n{table}\r\n--b--\r\n"
    return {
        "nested XML": ("application/xml", "<a>" * 2_700_000, 4),
        "flat XML": ("application/xml", "<a>" + "<b/>" * 2_000_000, 1),
        "CSV, 270,000 times": ("text/csv", table, 1),
        "the same, three at once": ("text/csv", table, 3),
        "the same in a form": ("multipart/form-data; boundary=b", form, 1),
        "JSON, 100,000 rows": ("application/json", json.dumps({"readings": rows}), 1),
    }


def time_request(*arguments):
    start_time = time.perf_counter()
    return send_request(*arguments), time.perf_counter() - start_time


def read_peak_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024


def measure_request(site, detector_id, content_type, body, request_count):
    (worker,) = psutil.Process(site.pid).children()
    Path(f"/proc/{worker.pid}/clear_refs").write_text("5")  # resets the peak
    memory, live, forecasts = worker.memory_full_info(), [], []
    with ThreadPoolExecutor(request_count) as executor:
        arguments = (site, "/v1/readings", body, content_type)
        futures = [executor.submit(time_request, *arguments) for _ in range(request_count)]
        while not all(future.done() for future in futures):
            row = {"timestamp": time.time() // 60 * 60 - 60, "detector_id": detector_id, "flow": 1}
            live.append(time_request(site, "/v1/readings", {"readings": [row]}))
            forecasts.append(time_request(site, "/v1/forecast"))
            time.sleep(LIVE_PERIOD_S)
    results = [future.result() for future in futures]
    return (
        f"{[response.status for response, _ in results]} in {max(s for _, s in results):.2f} s, "
        f"private memory {memory.uss >> 20} -> peak "
        f"{read_peak_mib(worker.pid) - (memory.rss - memory.uss >> 20)} MiB, "
        f"live feed {sorted({response.status for response, _ in live})} within "
        f"{max(s for _, s in live):.2f} s, forecasts within {max(s for _, s in forecasts):.2f} s"
        f"\n  {results[0][0].body[:110].decode()}"
    )


def run_benchmark():
    with tempfile.TemporaryDirectory() as directory:
        options = ("--detectors-per-site", 50, "--history-days", 28)
        with run_cluster(create_region(Path(directory), *options, site_count=1)) as cluster:
            detector_ids = list(wait_until(lambda: cluster.get_forecast("s000"))["forecasts"])
            for name, request in create_bodies(detector_ids).items():
                print(
                    f"{name}: {measure_request(cluster.sites['s000'], detector_ids[0], *request)}"
                )


if __name__ == "__main__":
    run_benchmark()
