"""Records the forecasts of a site while its commits fail, its processes die and a feed posts.

It checks P3 to P5 and P9, that no origin goes backward, and that equal steps and readings give
equal local-only forecasts. Usage: load_and_check.py SEED DURATION_S DETECTOR_COUNT [--single]
"""

import contextlib
import random
import resource
import signal
import sys
import threading
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from datetime import datetime
from itertools import accumulate
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "ledger"))
from support import format_time, run_scenario, start_servers, wait_until

SEED, DURATION_S, DETECTOR_COUNT = map(int, sys.argv[1:4])
INTERVAL_S, IS_SINGLE = 10, "--single" in sys.argv


def set_file_size_limit(servers, limit):
    for pid in (pid for server in servers for pid in server.list_pids()):
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))


def record_forecasts(server, records, stop_event):
    while not stop_event.wait(0.03):
        start_time = time.time()
        if forecast := server.get_json("/v1/forecast"):
            values = list(forecast.pop("forecasts").values())
            forecast |= {"values": values[:: max(len(values) // 8, 1)], "server": server.name}
            forecast["origin"] = datetime.fromisoformat(forecast["origin"]).timestamp()
            forecast["null_count"] = sum(x[0] is None for x in values)
            records.append(forecast | {"start": start_time, "end": time.time()})


def post_readings(servers, detector_ids, confirmed, stop_event):
    while not stop_event.wait(INTERVAL_S - time.time() % INTERVAL_S + 0.1):
        timestamp = int(time.time()) // INTERVAL_S * INTERVAL_S - INTERVAL_S
        flows = {(timestamp, name): random.randint(3, 9) for name in detector_ids}
        rows = [{"timestamp": x, "detector_id": y, "flow": z} for (x, y), z in flows.items()]
        for server in random.sample(servers, len(servers)):
            if server.send_request("/v1/readings", {"readings": rows}, timeout_s=2)[0] == 200:
                confirmed.update(flows)
                break


def inject_faults(replicas, generator):
    trainer = next((x for x in replicas if x.get_role() == "trainer"), replicas[0])
    others = [x for x in replicas if x is not trainer]
    failing = generator.choice([others, others, replicas, [trainer, *others[:1]]]) or replicas
    set_file_size_limit(failing, 0)
    for _ in range(generator.randint(1, 3)):
        time.sleep(generator.choice([0, 0.3, 2, 6]))
        target = generator.choice([trainer, trainer, generator.choice(replicas)])
        action = generator.choice(["worker", "worker", "worker", "pause", "restart"])
        print(f"{time.time():.1f}", [x.name for x in failing], action, target.name, flush=True)
        if action == "worker":
            target.send_signal(signal.SIGKILL, slice(1, None))
        elif action == "pause":
            target.send_signal(signal.SIGSTOP)
            time.sleep(generator.choice([1, 3]))
            target.send_signal(signal.SIGCONT)
        else:
            target.kill_process()
            target.start_process()
        time.sleep(generator.choice([2, 9, 14]))
    print(f"{time.time():.1f} disks recover", flush=True)
    set_file_size_limit(replicas, resource.RLIM_INFINITY)
    time.sleep(generator.choice([1, 6]))


def list_violations(records):
    records.sort(key=lambda x: x["end"])
    end_times, violations = [x["end"] for x in records], defaultdict(list)
    for field in ("step", "origin"):
        maxima = list(accumulate((x[field] for x in records), max))
        for item in records:
            if (index := bisect_left(end_times, item["start"])) and item[field] < maxima[index - 1]:
                lag = maxima[index - 1] - item[field]
                violations[f"{field} went back"].append((item["end"], item["server"], lag))
    known_values = {}
    for item in records:
        if any(abs(item["step"] - x) > 3 for x in item["neighbor_steps"].values()):
            violations["stale input"].append(item)
        if item["null_count"]:
            violations["null"].append((item["end"], item["server"], item["null_count"]))
        if item["mode"] == "local_only":
            key = item["step"], item["origin"], item["latest_reading"]
            if (expected := known_values.setdefault(key, item["values"])) != item["values"]:
                violations["other values"].append((item["end"], key, expected, item["values"]))
    return violations


def check_records(scenario):
    detector_ids = [f"{site}-{x}" for site in ("s000", "s001") for x in range(DETECTOR_COUNT)]
    detector_ids = detector_ids[: DETECTOR_COUNT + 8]
    timestamps = (int(time.time()) // INTERVAL_S - np.arange(2 * 8640, 0, -1)) * INTERVAL_S
    flow = np.random.default_rng(SEED).poisson(6, (len(timestamps), len(detector_ids)))
    replicas, neighbors = scenario.create_region(
        *("region", *scenario.write_history("history", detector_ids, timestamps, flow=flow)),
        *("--history-days", 2, "--interval", INTERVAL_S),
        *(() if IS_SINGLE else ("--site-replicas", "s000", 3)),
    )
    start_servers(replicas + neighbors)
    time.sleep(8)
    records, confirmed, stop_event = [], {}, threading.Event()
    jobs = [(record_forecasts, (x, records)) for x in replicas]
    jobs.append((post_readings, (replicas, detector_ids[:DETECTOR_COUNT], confirmed)))
    jobs.append((post_readings, (neighbors, detector_ids[DETECTOR_COUNT:], {})))
    for function, arguments in jobs:
        threading.Thread(target=function, args=(*arguments, stop_event), daemon=True).start()
    generator, deadline = random.Random(SEED), time.time() + DURATION_S
    while time.time() < deadline:
        inject_faults(replicas, generator)
    last_step = records[-1]["step"]
    has_recovered = wait_until(lambda: records[-1]["step"] > last_step + 10, 40)
    stop_event.set()
    time.sleep(3)
    violations = list_violations(records)
    for server in replicas:
        stored = server.export_values("flow", "--start", format_time(min(confirmed)[0]))
        if lost := [key for key, x in confirmed.items() if stored.get(key) != x]:
            violations["lost reading"] += lost
    for name, items in violations.items():
        print(name, len(items), *items[:: max(len(items) // 8, 1)], sep="\n  ")
    ages_s = Counter(int(x["end"] - x["origin"]) // 10 * 10 for x in records)
    print("origin ages:", sorted(ages_s.items()), Counter(x["mode"] for x in records))
    summary = f"{len(records)} responses, {len(confirmed)} readings, recovered: {has_recovered}"
    return bool(violations) or not has_recovered, f"{summary}; violations: {list(violations)}"


run_scenario(check_records)
