"""Checks that no live time gets second expectations while one detector's past keeps changing.

The three replicas of site `a` are killed, paused and restarted meanwhile. Each correction moves
the pool's expectations by far more than the tolerance. With --control there is no fault.
"""

import collections
import os
import random
import signal
import threading
import time

import numpy as np
from recorded_pair import DAY_COUNT, DAY_S, RecordedPair, compute_flows
from support import IS_CONTROL, log, run_test

INTERVAL_S, DURATION_S, TOLERANCE = 30, 200, 0.03


def test(region):
    end_time = int(time.time()) // INTERVAL_S * INTERVAL_S
    pair = RecordedPair(region, INTERVAL_S, 0.25, end_time)
    first, generator = pair.sites[0], random.Random(1)
    replicas = [first, first.add_replica(), first.add_replica()]
    stopped = threading.Event()

    def post_readings():
        next_time = end_time
        while not stopped.wait(generator.uniform(0.5, 4)):
            while next_time + INTERVAL_S < time.time():
                flows = compute_flows([next_time], 4)
                pair.post_flows([next_time], first.detector_ids, flows, replicas)
                next_time += INTERVAL_S
            days = DAY_S * np.arange(1, DAY_COUNT + 1)[:, None]
            times = np.sort((next_time + np.arange(1200, 2700, INTERVAL_S) - days).ravel())
            flows = np.rint(compute_flows(times, 1) * generator.uniform(0.6, 1.4))
            pair.post_flows(times, ["a3"], flows, replicas)

    def find_trainer():
        for replica in replicas:
            status = replica.get_json("/v1/status") or {}
            if (status.get("replication") or {}).get("role") == "trainer":
                return replica
        return first

    threading.Thread(target=post_readings, daemon=True).start()
    start_time = time.time()
    while time.time() < start_time + DURATION_S:
        time.sleep(generator.uniform(6, 12))
        if not IS_CONTROL:
            trainer, kind = find_trainer(), generator.choice(["kill", "stop", "pause"])
            log(kind, trainer.port)
            if kind == "pause":
                os.kill(trainer.process.pid, signal.SIGSTOP)
                time.sleep(2)
                os.kill(trainer.process.pid, signal.SIGCONT)
            else:
                trainer.stop_process(signal.SIGKILL if kind == "kill" else signal.SIGTERM)
                trainer.start_process()
    stopped.set()
    slots, spreads = collections.defaultdict(list), []
    for origin, slot in pair.list_slots("LIVE_EMBEDDING", start_time):
        slots[origin].append(slot)
    for origin, rows in slots.items():
        sent = np.array([row[2:] for row in rows if row.any()]).reshape(-1, 4)
        spreads.append(np.ptp(sent, axis=0).max() if len(sent) else 0)
        log(origin, f"{len(rows)} rows, {len(sent)} nonzero, spread {spreads[-1]:.3f}", sent[:1])
    return max(spreads) > TOLERANCE, f"{len(spreads)} times; largest spread {max(spreads):.3f}"


run_test(test)
