"""Does a running site recover from a wrong import once it is undone?

Three equal replay regions run at once. One imports its history again six hours early, trains on it
for a minute, and undoes the import; the others are controls. Prints the mean absolute difference
between forecasts. Usage, from the repository root: PYTHONPATH=. python FILE DIRECTORY
"""

import json
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np
import psutil

from splitcast.storage.chunks import merge_blocks
from splitcast.storage.readings import ReadingStore
from tests.support.cluster import create_region, run_cluster, run_command

with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name, ExitStack() as stack:
    options = ("--detectors-per-site", 50, "--history-days", 28, "--replay", "--seed", 1)
    time.sleep(max(0, (time.time() % 60 > 35) * (61 - time.time() % 60)))  # the same last minute
    regions = [create_region(Path(name, label), *options, site_count=2) for label in "abc"]
    clusters = [stack.enter_context(run_cluster(region)) for region in regions]
    for cluster in clusters:
        cluster.wait_until_joint()
    site, wrong_path = regions[0] / "sites/s000", Path(name, "wrong.npz")
    with closing(ReadingStore(site / "state", 60)) as store:
        block = merge_blocks(list(store.read_blocks()))
    timestamps = block.timestamps - 6 * 3600
    np.savez(wrong_path, timestamps=timestamps, detector_ids=block.detector_ids, **block.values)

    def print_differences(label):
        for site_id in ("s000", "s001"):
            forecasts = [cluster.get_forecast(site_id)["forecasts"] for cluster in clusters]
            changed, first, second = (np.array([*item.values()], float) for item in forecasts)
            differences = [np.nanmean(np.abs(other - first)) for other in (changed, second)]
            print(
                label, site_id, "changed, control, mean:", np.round([*differences, first.mean()], 3)
            )

    time.sleep(20)
    print_differences("before")
    print(run_command("site", "import", site, wrong_path, "--overwrite").stderr)
    time.sleep(60)
    print_differences("wrong")
    (change,) = json.loads(run_command("site", "changes", site, "--json").stdout)["changes"]
    print(run_command("site", "undo", site, change["change_id"]).stdout)
    for elapsed_s, pause_s in ((5, 5), (30, 25), (120, 90)):
        time.sleep(pause_s)
        print_differences(f"{elapsed_s} s after the undo")
    for cluster in clusters[:2]:
        pid = cluster.sites["s000"].pid
        peak = Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]
        print(
            "MB now and at the peak:", psutil.Process(pid).memory_info().rss >> 20, int(peak) >> 10
        )
