"""QM1, QM3: a correction of the newest reading of one detector gives its time a second value.

Site `a` of a replay region corrects that reading, and restarts within the interval. With
--add-detector, it gets another detector instead. With --control, it does neither.
"""

import sys
import time

import numpy as np
from recorded_pair import DAY_S, RecordedPair, compute_flows
from support import IS_CONTROL, SetupError, run_test

INTERVAL_S = 1800
END_TIME = int(time.time()) // DAY_S * DAY_S - 3 * DAY_S + 6 * 3600


def add_detector(pair):
    site, region = pair.sites[0], pair.region
    site.run_command("update", "--detectors", site.write_detectors([*site.detector_ids, "a4"]))
    region.links_path.write_text(region.links_path.read_text() + "a3,a4\na4,b0\n")
    region.run_command("add", site.directory / "card.toml", "--links", region.links_path)
    for each in pair.sites:
        each.run_command("join", region.manifest_path, "--yes")


def test(region):
    pair = RecordedPair(region, INTERVAL_S, 0.05, END_TIME, "--replay")
    site, origin = pair.sites[0], END_TIME + INTERVAL_S
    names = site.detector_ids
    pair.post_flows([END_TIME], names, flows := compute_flows([END_TIME], 4))
    time.sleep(3)
    first = pair.wait_for_slot("LIVE_EMBEDDING", origin)
    if not first[:2].all():
        raise SetupError("the live embedding has no learned channels")
    pair.post_flows([END_TIME], names[3:], np.rint(flows[:, 3:] * 0.55))
    time.sleep(2)
    if "--add-detector" in sys.argv:
        add_detector(pair)
    elif not IS_CONTROL:
        site.stop_process()
        site.start_process()
    time.sleep(12)
    live = pair.wait_for_slot("LIVE_EMBEDDING", origin)
    for timestamp in range(origin, origin + 5 * INTERVAL_S, INTERVAL_S):
        pair.post_flows([timestamp], names, compute_flows([timestamp], 4))
        time.sleep(1)
    trained = pair.wait_for_slot("TRAINING_EMBEDDING", origin, 90)
    first, live, trained = (x[:2].astype(float).round(2) for x in (first, live, trained))
    return any(x.any() and abs(x - first).max() > 0.1 for x in (live, trained)), (
        f"the learned channels of one time were {first} before the correction, "
        f"then {live} live and {trained} in a training row"
    )


run_test(test)
