"""Reproduces RP55 and RP56 on three real replicas of a site with 1,100 detectors.

    python -m journal.experiments.large_failover SOURCE_DIRECTORY OUTPUT_DIRECTORY

It runs a copy of SOURCE_DIRECTORY in which a marker file delays the loading of a changed history.
"""

import os
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import psutil

from splitcast.cluster.inventory import build_inventory
from tests.support.cluster import create_region, get_json, run_command, start_command, wait_until
from tests.support.replicas import wait_for_roles
from verification.signals import signal_site

source, output = map(Path, sys.argv[1:])
shutil.copytree(source, output / "src")
runtime_path = output / "src/splitcast/worker/runtime.py"
statement = "        loader = create_history_loader(configuration, self._readings, self.loader)\n"
delay = "        time.sleep(25 * (configuration.directory / 'slow').exists())\n"
assert statement in runtime_path.read_text()
runtime_path.write_text(runtime_path.read_text().replace(statement, delay + statement))
os.environ["PYTHONPATH"] = str(output / "src")

detector_ids = [*(f"a{index}" for index in range(1100)), *(f"b{index}" for index in range(6))]
rows = "".join(f"{key},{key[0]}\n" for key in detector_ids)
(output / "detectors.csv").write_text(f"detector_id,site_id\n{rows}")
(output / "links.csv").write_text("from_detector,to_detector\na5,b0\n")
timestamps = 60 * (int(time.time()) // 60 + np.arange(-180, 0))
flow = np.random.default_rng(0).poisson(20, (len(timestamps), len(detector_ids)))
np.savez(output / "readings.npz", timestamps=timestamps, detector_ids=detector_ids, flow=flow)
options = "--readings", output / "readings.npz", "--site-replicas", "a", 3
site, neighbor = build_inventory(create_region(output / "region", "--topology", output, *options))
replicas, processes, counts, is_done = site.list_replicas(), {}, Counter(), threading.Event()
expects_new_detector = False


def get_log_path(replica):
    return output / f"{Path(replica.directory).name}.log"


def start_replica(replica):
    log = stack.enter_context(get_log_path(replica).open("a"))
    command = start_command("site", "run", replica.directory, stderr=log)
    processes[replica.url] = stack.enter_context(command)


def kill_replica(replica):
    signal_site(processes[replica.url].pid, signal.SIGKILL)
    processes[replica.url].wait()


def count_responses():
    while not is_done.wait(0.05):
        for replica in replicas:
            with suppress(OSError):
                is_expected = expects_new_detector
                if values := get_json(replica, "/v1/forecast").get("forecasts"):
                    counts["200"] += 1
                    counts["null"] += any(values[key][0] is None for key in detector_ids[:1100])
                    counts["former detectors"] += is_expected and "new" not in values
                else:
                    counts["503"] += 1


with ExitStack() as stack:
    for each in (neighbor, *replicas):
        start_replica(each)
    trainer, followers = wait_for_roles(replicas)
    time.sleep(5)
    threading.Thread(target=count_responses, daemon=True).start()
    for _ in range(3):
        start_count = get_log_path(trainer).read_text().count("serving forecasts")
        for child in psutil.Process(processes[trainer.url].pid).children():
            child.kill()
        deadline = time.monotonic() + 20  # another replica may take over instead
        while time.monotonic() < deadline:
            if get_log_path(trainer).read_text().count("serving forecasts") > start_count:
                break
            time.sleep(0.005)
        kill_replica(trainer)
        time.sleep(5)
        start_replica(trainer)
        trainer, followers = wait_for_roles(replicas)
        time.sleep(10)
    print("RP56, three kills at a first step:", dict(counts), flush=True)

    counts.clear()
    for each in followers:
        (Path(each.directory) / "slow").touch()
    (output / "own.csv").write_text("\n".join(["detector_id", *detector_ids[:1100], "new\n"]))
    run_command("site", "update", trainer.directory, "--detectors", output / "own.csv")
    wait_until(lambda: "new" in get_json(followers[0], "/v1/forecast").get("forecasts", ()))
    time.sleep(1)
    expects_new_detector, step = True, get_json(trainer, "/v1/forecast")["step"]
    kill_replica(trainer)
    time.sleep(35)
    step_count = get_json(followers[0], "/v1/forecast")["step"] - step
    print("RP55:", dict(counts), f"and {step_count} steps later", flush=True)
    is_done.set()
