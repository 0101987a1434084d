"""QU1: when commits resume after an outage, a large site serves the origin of its start again.

The followers' disks refuse writes, the trainer's worker is killed, and the disks recover after
OUTAGE_S. The control keeps the worker. With --single, the site has no replicas.
"""

import os
import resource
import signal
import sys
import threading
import time
from datetime import datetime
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "ledger"))
from support import IS_CONTROL, find_trainer, run_scenario, start_servers

INTERVAL_S, OUTAGE_S = 10, 40
DETECTOR_COUNT = int(os.environ.get("DETECTOR_COUNT", 1100))
IS_SINGLE = "--single" in sys.argv


def set_file_size_limit(servers, limit):
    for server in servers:
        for pid in server.list_pids()[: None if IS_SINGLE else 1]:
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))


def record_forecasts(server, records, stop_event):
    while not stop_event.wait(0.01):
        if forecast := server.get_json("/v1/forecast"):
            origin = datetime.fromisoformat(forecast["origin"]).timestamp()
            records.append((time.time(), origin, forecast["step"]))


def check_origin(scenario):
    replicas, neighbors = scenario.create_region(
        *("region", "--sites", 2, "--detectors-per-site", DETECTOR_COUNT),
        *("--history-days", 1, "--interval", INTERVAL_S),
        *(() if IS_SINGLE else ("--site-replicas", "s000", 3)),
    )
    start_servers(replicas + neighbors)
    trainer = replicas[0] if IS_SINGLE else find_trainer(replicas)
    failing = [x for x in replicas if x is not trainer] or replicas
    time.sleep(5)
    records, stop_event = {x.name: [] for x in replicas}, threading.Event()
    for server in replicas:
        arguments = server, records[server.name], stop_event
        threading.Thread(target=record_forecasts, args=arguments, daemon=True).start()
    set_file_size_limit(failing, 0)
    time.sleep(6)
    if not IS_CONTROL:
        trainer.send_signal(signal.SIGKILL, slice(1, None))
    time.sleep(OUTAGE_S)
    print("origin ages:", [round(time.time() - x[-1][1]) for x in records.values()])
    set_file_size_limit(failing, resource.RLIM_INFINITY)
    time.sleep(12)
    stop_event.set()
    findings = []
    for name, items in records.items():
        max_origin, max_step, outdated = 0, 0, []
        for now, origin, step in items:
            if origin < max_origin or step < max_step:
                outdated.append((now, max_origin - origin, max_step - step))
            max_origin, max_step = max(max_origin, origin), max(max_step, step)
        print(name, len(items), "responses; steps", items[0][2], "to", max_step)
        if outdated:
            times, origin_lags_s, step_lags = zip(*outdated, strict=True)
            findings.append(
                f"{name}: {len(times)} responses in {times[-1] - times[0]:.2f} s went back by "
                f"{max(origin_lags_s):.0f} s and {max(step_lags)} steps"
            )
    return bool(findings), "; ".join(findings) or "no origin or step went backward"


run_scenario(check_origin)
