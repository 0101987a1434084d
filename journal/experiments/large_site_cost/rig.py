"""Run one large site with small neighbors and their feeds, until SIGTERM. Run it in a checkout.

PYTHONPATH=. python rig.py DIRECTORY DETECTORS NEIGHBORS POSTS BASE_PORT [HISTORY_DIRECTORY]
"""

import os
import random
import signal
import sys
import time
from pathlib import Path

from benchmarks.large_site.__main__ import generate_layout
from benchmarks.reference_load.deployment import run_splitcast, wait_until_joint
from benchmarks.reference_load.national.feed import plan_streams, post_readings, run_feed
from benchmarks.reference_load.national.region import prepare_region

signal.signal(signal.SIGTERM, signal.default_int_handler)
directory, (size, degree, posts, port) = Path(sys.argv[1]), map(int, sys.argv[2:6])
directory.mkdir(parents=True)
region_directory, log, cpus = (
    directory / "region",
    directory / "log",
    sorted(os.sched_getaffinity(0)),
)
layout = generate_layout(size, degree)
generator = random.Random(0)
for key in layout.feed_delays_s:
    if key != layout.hub_id:
        layout.feed_delays_s[key] = generator.uniform(60, 900)
manifest, ends = prepare_region(region_directory, layout, port, False, cpus, log)
if sys.argv[6:]:
    Path(sys.argv[6]).mkdir(parents=True)
    (region_directory / "sites" / layout.hub_id / "state/history").symlink_to(sys.argv[6])
(directory / "hub").write_text(layout.hub_id)
print("created", time.strftime("%X"), flush=True)
with run_splitcast(["cluster", "up", region_directory, "--no-restart"], cpus, log) as cluster:
    region, _ = wait_until_joint(region_directory, cluster, log, timeout_s=0)
    hub = next(x for x in region.sites if x.site_id == layout.hub_id)
    live_ids = layout.list_live_detectors(hub.site_id)
    with run_feed(plan_streams(layout, manifest, region, ends, posts, set(live_ids[::400])), ""):
        while True:
            time.sleep(60 - (time.time() - 24) % 60)
            if (directory / "corrections").exists():
                timestamp = int(time.time() - 20 * 86400) // 60 * 60
                reading = {
                    "timestamp": timestamp,
                    "detector_id": generator.choice(live_ids),
                    "flow": 13.5,
                }
                print(time.strftime("%X"), "correction", post_readings(hub, [reading]), flush=True)
