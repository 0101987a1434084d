"""Captures what site a sends under random corrections and commands. No time may get two values.

It uses the recorded pair of the tester `held`, in a replay region and with a constant encoder.
"""

import argparse
import collections
import os
import random
import re
import signal
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1] / "consent"))
sys.path.insert(0, str(Path(__file__).parents[1] / "held"))
import recorded_pair
from recorded_pair import DAY_S, RecordedPair, compute_flows
from support import Site, log, run_test

INTERVAL_S = 900
END_TIME = (int(time.time()) // (7 * DAY_S) * 7 - 16) * DAY_S + 6 * 3600  # a Tuesday
EVENTS = "correct,correct,correct,delete,undo,kill,kill_worker,backup,restore,fill,late,rewind"
MODEL_SETTINGS = "".join(
    f"{name} = 0.0\n"
    for name in ("learning_rate", "late_fraction", "outage_fraction", "dead_fraction")
)
MAX_DIFFERENCES = np.array([0.3, 0.3, 0.06, 0.06, 0.06, 0.06])  # by channel


class Operator:
    def __init__(self, pair, seed):
        self.pair, self.site, self.random = pair, pair.sites[0], random.Random(seed)
        self.origin, self.change_ids, self.backups, self.events = END_TIME, [], [], []

    def advance_origin(self, detector_count=4):
        names, flows = self.site.detector_ids, compute_flows([self.origin], 4)
        self.pair.post_flows([self.origin], names[:detector_count], flows[:, :detector_count])
        self.origin += INTERVAL_S

    def run_event(self, kind):
        site, age = self.site, self.random.choice([1, 1, 1, 2, 3, 5, 7, 9, 14])
        timestamp, name = self.origin - age * INTERVAL_S, self.random.choice(site.detector_ids)
        start = datetime.fromtimestamp(timestamp, UTC).isoformat()
        self.events.append((time.time(), kind, self.origin, age))
        if kind == "correct":
            factor = self.random.choice([0.55, 1.5])
            self.pair.post_flows(
                [timestamp], [name], np.rint(factor * compute_flows([timestamp], 1))
            )
        elif kind in ("delete", "rewind"):
            options = ("--detectors", name) * (kind == "delete")
            output = site.run_command("delete", "--start", start, *options, "--yes").output
            self.change_ids += re.findall(r"site undo \S+ (\w+)`", output)
            time.sleep(1)
            if self.change_ids and (kind == "rewind" or age % 2):
                site.run_command("undo", self.change_ids.pop())
        elif kind == "undo" and self.change_ids:
            site.run_command("undo", self.change_ids.pop())
        elif kind == "late":
            self.advance_origin(3)
            time.sleep(0.6)
            self.origin -= INTERVAL_S
            self.advance_origin()
        elif kind == "kill_worker":
            children = Path(f"/proc/{site.process.pid}/task").glob("*/children")
            for pid in (int(x) for path in children for x in path.read_text().split()):
                os.kill(pid, signal.SIGKILL)
            time.sleep(3)
        elif kind == "backup":
            self.backups.append(self.pair.region.directory / f"{len(self.backups)}.zip")
            site.run_command("backup", self.backups[-1])
        elif kind == "fill" and self.backups:
            site.run_command("restore", self.backups[-1], "--readings-only", check=False)
        elif kind in ("block", "unblock"):
            site.run_command(kind, "b", check=False)
        elif kind == "kill" or (kind == "restore" and self.backups):
            site.stop_process(signal.SIGKILL)
            if kind == "restore":
                site.run_command("restore", self.backups[-1], check=False)
            site.start_process()
            time.sleep(4)


def compute_equal_days(timestamps, detector_count):
    """Return a history whose profile stays the same when its oldest days expire."""
    day = compute_flows(np.arange(0, DAY_S, INTERVAL_S), detector_count)
    return day[timestamps % DAY_S // INTERVAL_S]


def list_rows(pair):
    """Return each row that site a has sent, with its wall time and kind, by its sample time."""
    rows, frames = collections.defaultdict(list), list(pair.recorder.frames)
    for frame in frames:
        pair.recorder.frames = [frame]
        for kind in ("LIVE_EMBEDDING", "TRAINING_EMBEDDING"):
            for origin, slot in pair.list_slots(kind):
                rows[origin].append((frame[0], kind, slot.astype(float)))
    return rows


def test_values(region):
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"seed": 1, "duration": 150, "events": EVENTS}.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--control", action="store_true")
    options, start_process = parser.parse_args(), Site.start_process

    def start_with_constant_encoder(site):
        path = site.directory / "site.toml"
        if not re.search("(?m)^learning_rate", text := path.read_text()):
            path.write_text(text.replace("[model]\n", f"[model]\n{MODEL_SETTINGS}"))
        start_process(site)

    Site.start_process = start_with_constant_encoder
    recorded_pair.compute_flows = compute_equal_days
    pair = RecordedPair(region, INTERVAL_S, 0.08, END_TIME, "--replay")
    operator, deadline = Operator(pair, options.seed), time.time() + options.duration
    while time.time() < deadline:
        for _ in range(operator.random.choice([1, 2, 12])):
            operator.advance_origin()
            time.sleep(0.5)
        for _ in range(0 if options.control else operator.random.randint(1, 3)):
            operator.run_event(operator.random.choice(options.events.split(",")))
            time.sleep(operator.random.choice([0, 0.6]))
    time.sleep(15)
    for site in pair.sites:
        site.stop_process()
    repeated_count = violation_count = 0
    for origin, rows in sorted(list_rows(pair).items()):
        if origin < END_TIME - 4 * INTERVAL_S:
            continue
        values = np.array([row[2] for row in rows])
        groups = [x[x.any(axis=1)] for x in (values[:, :2], values[:, 2:])]
        spans = np.concatenate(
            [np.ptp(x, axis=0) if len(x) else np.zeros(x.shape[1]) for x in groups]
        )
        repeated_count += len(groups[1]) > 1
        if (spans > MAX_DIFFERENCES).any():
            violation_count += 1
            if violation_count < 9:
                log("origin", (origin - END_TIME) // INTERVAL_S, spans.round(2))
                distinct = {tuple(x[2].round(1)): x for x in reversed(rows)}.values()
                for wall, kind, slot in sorted(distinct, key=lambda row: row[0])[:6]:
                    print(f"    {wall % 1000:.1f} {kind} {slot.round(2)}")
    if violation_count:
        for wall, kind, origin, age in operator.events:
            print(
                f"{wall % 1000:.1f} {kind} at {(origin - END_TIME) // INTERVAL_S}, age {age};",
                end=" ",
            )
    counts = f"{violation_count} of {repeated_count} repeated times"
    return violation_count, f"{counts} have two values, after {len(operator.events)} events"


run_test(test_values)
