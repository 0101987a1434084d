"""Checks that a site sends the same past after an upgrade, a rebuild and a correction.

It starts from the release in OLD_BIN, if that is set. The correction is in the window's oldest day.
"""

import os
import shutil
import time

import numpy as np
from recorded_pair import DAY_COUNT, DAY_S, RecordedPair, compute_flows
from support import log, run_test, select_release

INTERVAL_S = 900
END_TIME = int(time.time()) // INTERVAL_S * INTERVAL_S


def test(region):
    select_release(os.environ.get("OLD_BIN"))
    pair = RecordedPair(region, INTERVAL_S, 0.05, END_TIME)
    site, is_bug = pair.sites[0], False
    time.sleep(25)
    before = {time: slot for time, slot in pair.list_slots("TRAINING_EMBEDDING") if slot.any()}
    readings = site.run_command("export").stdout
    select_release(None)
    for phase in ("restart", "rebuild", "correction"):
        update_count = site.get_json("/v1/status")["update_count"]
        if phase == "correction":
            times = END_TIME - DAY_COUNT * DAY_S + INTERVAL_S * np.arange(2, 10)
            pair.post_flows(times, ["a3"], np.rint(0.6 * compute_flows(times, 1)))
        else:
            site.stop_process()
            if phase == "rebuild":
                shutil.rmtree(site.directory / "state/history")
            site.start_process()
            pair.sites[1].wait_for_neighbors("a")
            is_bug |= site.run_command("export").stdout != readings
        time.sleep(5)
        is_bug |= site.get_json("/v1/status")["update_count"] < update_count
        start_time = time.time()
        time.sleep(22)
        after = dict(pair.list_slots("TRAINING_EMBEDDING", start_time))
        common = [x for x in after if x in before and x < END_TIME - 3 * 3600]
        changes = [abs(after[x] - before[x])[2:].max() for x in common if after[x].any()]
        log(f"{phase}: {len(changes)} of {len(common)} times sent again", max(changes, default=0))
        is_bug |= max(changes, default=0) > 0.03 or not common
        is_bug |= len(changes) != len(common) * (phase != "correction")
    return is_bug, "see the phases above"


run_test(test)
