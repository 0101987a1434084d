"""Add and retire a detector of a rig's site beside probes, and print the service level.

PYTHONPATH=. python events.py DIRECTORY DETECTORS NEIGHBORS RUN_NUMBER
"""

import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.large_site.__main__ import generate_layout
from benchmarks.reference_load.freshness import Probe, measure_freshness_s
from benchmarks.reference_load.national.batches import BatchWindow
from benchmarks.reference_load.national.changes import DetectorChange, DetectorEditor
from benchmarks.reference_load.national.traffic import NationalTraffic
from splitcast.region.manifest_file import read_manifest
from verification.client import SiteClient
from verification.collect import list_saved_steps, read_audit
from verification.region import load_region

d, size, degree, number = Path(sys.argv[1]), *map(int, sys.argv[2:5])
layout, region, manifest = (
    generate_layout(size, degree),
    load_region(d / "region"),
    read_manifest(d / "region/region.toml"),
)
hub = next(x for x in region.sites if x.site_id == layout.hub_id)
live = layout.list_live_detectors(hub.site_id)
editor = DetectorEditor(
    d / "region", layout, region, sorted(os.sched_getaffinity(0)), threading.Event()
)
derive = NationalTraffic(layout, manifest, hub.site_id).derive_covariates
ids = live[::400][number * 16 :][:16]
probes = [Probe(hub.site_id, key, 3 + 7.1 * i, 0.1, derive) for i, key in enumerate(ids)]
dead = sorted(layout.dead_durations_s)[number * 37]
changes = [
    (6, DetectorChange(hub.site_id, f"{hub.site_id}-new{number}", True)),
    (66, DetectorChange(hub.site_id, dead, False)),
]
blocks, polls, start = read_audit(hub)["blocks"], [], time.time()
print("start", time.strftime("%X"))
with ThreadPoolExecutor(40) as ex:
    for delay, change in changes:
        ex.submit(lambda a, b: (time.sleep(a), editor.apply_change(b)), delay, change)
    fresh = [ex.submit(measure_freshness_s, hub, 60, x) for x in probes]
    with SiteClient(hub, 10) as c:
        while time.time() < start + 120:
            s, r = c.send_request(f"/v1/forecast?detectors={live[1]}")
            polls.append((time.time(), r.get("step"), len(r.get("neighbor_steps", ()))))
            time.sleep(0.05)
print("probes", [round(x.result()[0], 1) for x in fresh])
print("changes", [(round(x.completed_at - x.started_at, 1), x.problem) for _, x in changes])
print(
    "neighbors used",
    sum(x[2] for x in polls) / len(polls) / degree,
    "low at",
    sorted({time.strftime("%M:%S", time.localtime(x[0])) for x in polls if x[2] < 0.8 * degree}),
)
audit = read_audit(hub)
log = list_saved_steps(audit)
steps = range(polls[0][1], polls[-1][1])
w = BatchWindow(manifest.parameters, steps)
inside = [x for x in log if x.step in steps]
print(
    "updates",
    inside[-1].update_count - inside[0].update_count + 1,
    "of",
    len(steps),
    "window",
    len(w.steps),
)
print("detector", w.compute_detector_rate(log, blocks | audit["blocks"], live))
print(
    "edges at the hub",
    sorted(round(x, 1) for x in w.compute_edge_rates(log, hub.neighbors).values())[
        :: max(1, degree // 12)
    ],
)
others = [x for x in region.sites if x is not hub][::5]
print(
    "edges from the hub",
    sorted(
        round(w.compute_edge_rates(list_saved_steps(read_audit(x)), [hub.site_id])[hub.site_id], 1)
        for x in others
    ),
)
