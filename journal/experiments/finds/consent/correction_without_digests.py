"""QH2: a correction is not noticed while the site has no digests, so a time gets a second value.

Site `a` sends its past to `b`. The maintainer disconnects them, `a` corrects detector a3, and the
maintainer connects them again. With --control, they stay connected. With --upgrade, they stay
connected, and the correction is imported while `a` is stopped for its upgrade from the release in
OLD_BIN. --unchanged omits the correction.
"""

import os
import sys
import time

import numpy as np
from support import IS_CONTROL, SetupError, run_test, select_release
from tapped_pair import compute_level, import_history, start_pair

IS_UPGRADE = "--upgrade" in sys.argv


def test(region):
    select_release(os.environ["OLD_BIN"] if IS_UPGRADE else None)
    sites, collect_slots = start_pair(region)
    first, before = sites[0], collect_slots(0)

    def join_manifest():
        for site in sites:
            site.run_command("join", region.manifest_path, "--yes")

    if IS_UPGRADE:
        first.stop_process()
        select_release(None)
    elif not IS_CONTROL:
        region.run_command("disconnect", "a", "b")
        join_manifest()
        time.sleep(3)
    if "--unchanged" not in sys.argv:
        import_history(first, [0, 0.1, 0.2, 1.5], "--overwrite")
    time.sleep(5)
    if IS_UPGRADE:
        first.start_process()
    elif not IS_CONTROL:
        region.run_command("connect", "a", "b")
        join_manifest()
    start_time = time.time()
    time.sleep(55)
    after = collect_slots(start_time)
    common = [x for x in before if before[x].any() and x in after]
    if len(common) < 10:
        raise SetupError(f"only {len(common)} sample times were sent twice")
    repeated = [x for x in common if after[x].any()]
    # The fourth channel is the pool's mean relative change of the profile in the next hour.
    differences = np.array([after[x][3] - before[x][3] for x in repeated])
    changed_count = int((abs(differences) > 0.03).sum())
    summary = f"of {len(common)} times, {len(repeated)} were sent again, {changed_count} differed"
    if changed_count > 3:
        changes = []
        for phase in (0, 1.5):
            early, late = (compute_level(np.array(repeated) + x * 3600, phase) for x in (-0.3, 0.9))
            changes.append((late - early) / (late + early))
        correlation = np.corrcoef(differences, changes[1] - changes[0])[0, 1]
        summary += f"; correlation {correlation:.2f} with the correction of a3's daily curve"
    return changed_count > 0, summary


run_test(test)
