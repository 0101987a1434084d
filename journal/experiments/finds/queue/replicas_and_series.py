"""Changes a large replicated site at random, and checks every replica's series against a model.

After each confirmed post, import or deletion, a 200 of `/v1/series` must have the model's values.
Replicas are killed, paused and erased in between.

Usage: replicas_and_series.py [SEED [DURATION_S]]
"""

import os
import random
import shutil
import signal
import sys
import time
import tomllib
from collections import Counter

import numpy as np
from support import (
    BASE_PORT,
    DAY_S,
    IS_CONTROL,
    Site,
    format_time,
    generate_readings,
    log_message,
    run_command,
    run_test,
    wait_until,
)

NUMBERS = [int(item) for item in sys.argv[1:] if item.isdigit()]
SEED, DURATION_S = [*NUMBERS, *(1, 150)[len(NUMBERS) :]]
INTERVAL_S, DAY_COUNT = 300, 55
generator = random.Random(SEED)


class Replica(Site):
    def read_settings(self):
        self.settings = {}
        for name in ("site.toml", ".shared/site.toml", "listen.toml"):
            if (path := self.directory / name).exists():
                self.settings |= tomllib.loads(path.read_text())
        self.port = self.settings["api_port"] - 1


class Checker:
    def __init__(self, replicas, timestamps, flows):
        self.replicas, self.timestamps, self.flows = replicas, timestamps, flows
        self.names, self.counts, self.samples = replicas[0].detector_ids, Counter(), []

    def change_readings(self):
        count = generator.choice([1, 8, 200])
        columns = sorted(generator.sample(range(len(self.names)), count))
        stop = len(self.timestamps) - generator.choice([0, 0, 2, 5, 30, 280, 300, 5000])
        rows = range(stop - generator.choice([1, 3, 70]), stop)
        names, timestamps = [self.names[x] for x in columns], self.timestamps[rows]
        values = generate_readings(timestamps, names)
        kind = generator.choice(["post", "post", "post", "import", "delete"])
        start, end = map(format_time, (timestamps[0], timestamps[-1] + INTERVAL_S))

        def send_change():
            replica = generator.choice([x for x in self.replicas if x.process])
            if kind == "post":
                query = f"?source_interval={INTERVAL_S}"
                return replica.post_readings(timestamps, names, values, False, query)[0] == 200
            if kind == "import":
                path = replica.directory.parent / "change.npz"
                np.savez(path, timestamps=timestamps, detector_ids=np.array(names), **values)
                arguments = "import", path, "--overwrite"
            else:
                arguments = "delete", "--start", start, "--end", end, "--yes"
                arguments += "--detectors", ",".join(names)
            return replica.run_command(*arguments, check=False).returncode == 0

        wait_until(send_change, 90, f"a confirmed {kind}", 0.5)
        self.flows[np.ix_(rows, columns)] = np.nan if kind == "delete" else values["flow"]
        self.samples += [(x, rows) for x in generator.sample(columns, min(count, 2))]
        self.counts[kind] += 1

    def compare_series(self, replica, column, rows):
        """Return None without a 200, and otherwise the rows that have another value."""
        ends = self.timestamps[rows] + INTERVAL_S
        path = f"/v1/series?detector={self.names[column]}&start={ends[0]}&end={ends[-1] + 1}"
        if (series := replica.get_json(path)) is None:
            return None
        actuals, spans = dict(series["actual"]), series["suspect_spans"]
        found = np.array([actuals.get(x, np.nan) for x in ends.tolist()])
        expected = self.flows[rows, column]
        is_equal = (found == expected) | (np.isnan(found) & (np.isnan(expected) | bool(spans)))
        return [(rows[x], found[x], expected[x]) for x in np.flatnonzero(~is_equal)]

    def check_samples(self, samples, is_final=False):
        for column, rows in samples:
            for replica in filter(lambda x: x.process, self.replicas):
                wrong = self.compare_series(replica, column, rows)
                self.counts["unavailable" if wrong is None else "answered"] += 1
                if wrong or (is_final and wrong is None):
                    self.counts["wrong"] += 1
                    log_message("WRONG", replica.directory.name, column, rows, (wrong or [])[:3])

    def inject_fault(self):
        stopped = [x for x in self.replicas if not x.process]
        for replica in stopped:
            replica.start_process()
            wait_until(lambda x=replica: x.send_request("/readyz")[0] == 200, 90, "a replica", 0.3)
        if stopped:
            return
        replica = generator.choice(self.replicas)
        fault = generator.choice(["kill", "worker", "pause", "state", "history"])
        log_message(fault, replica.directory.name)
        if fault == "worker":
            os.kill(replica.get_worker_pid(), signal.SIGKILL)
        elif fault == "pause":
            pids = replica.process.pid, replica.get_worker_pid()  # which has its own group
            for signal_number, delay_s in ((signal.SIGSTOP, 3), (signal.SIGCONT, 0)):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(delay_s)
        else:
            replica.stop_process(signal.SIGKILL)
            if fault != "kill":
                name = "state" if fault == "state" else "state/history"
                shutil.rmtree(replica.directory / name, ignore_errors=True)
        self.counts[fault] += 1


def check_replicas(workspace):
    site = workspace.create_site(1400, interval_s=INTERVAL_S)
    end = site.get_current_time()
    timestamps = np.arange(end - DAY_COUNT * DAY_S, end, INTERVAL_S)
    flows = generate_readings(timestamps, site.detector_ids, 1)["flow"]
    site.import_readings(timestamps, site.detector_ids, {"flow": flows})
    site.start_process()
    site.wait_until_loaded()
    for number in (1, 2):
        directory, port = workspace.directory / f"replica{number}", BASE_PORT + 10 * number
        options = "--host", "127.0.0.1", "--base-port", port
        run_command("replica", "add", site.directory, directory, *options)
        workspace.sites.append(replica := Replica(directory, port, INTERVAL_S))
        replica.start_process()
        wait_until(lambda x=replica: x.send_request("/readyz")[0] == 200, 90, "a replica", 0.3)
    site.__class__ = Replica
    checker, deadline = Checker(workspace.sites, timestamps, flows), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        checker.change_readings()
        checker.check_samples([checker.samples[-1], generator.choice(checker.samples)])
        if not IS_CONTROL and generator.random() < 0.3:
            checker.inject_fault()
    if not all(x.process for x in workspace.sites):
        checker.inject_fault()
    time.sleep(20)
    checker.check_samples(checker.samples, True)
    for replica in workspace.sites:
        lines = replica.log_path.read_text().splitlines()
        lines = [x[:300] for x in lines if '"level":"info"' not in x and "overwritten" not in x]
        log_message(replica.directory.name, replica.list_problems(), *lines[-8:])
    return checker.counts["wrong"] > 0, str(dict(checker.counts))


run_test(check_replicas)
