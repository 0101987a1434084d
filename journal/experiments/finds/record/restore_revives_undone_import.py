"""QR3: A restore stores the readings of an import that is undone while it runs.

The store has all that the backup has. --control ends the undo before the restore begins.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from support import IS_CONTROL, compute_flows, format_table, log, run_test, start_servers


def test_restore(region):
    (site,) = region.create_sites("a")
    end = int(time.time()) // 60 * 60 - 10 * 86_400
    timestamps = np.arange(end - 365 * 86_400, end, 60)
    flows = compute_flows(timestamps, 1).astype("f4")
    np.savez(
        path := region.root / "year.npz",
        timestamps=timestamps,
        detector_ids=site.detector_ids,
        flow=flows,
    )
    site.run_command("import", path)
    cells = {(end + 60 * index, "a00"): 777 for index in range(100)}
    (path := region.root / "wrong.csv").write_text(format_table(cells))
    change_id = re.search(r"site undo \S+ (\w+)`", site.run_command("import", path).output)[1]
    start_servers([site])
    site.run_command("backup", backup := region.root / "a.zip")
    start = time.monotonic()
    site.run_command("restore", backup, "--readings-only")
    duration_s = time.monotonic() - start
    for share in (0.2, 0.3, 0.4, 0.5, 0.6):
        with ThreadPoolExecutor() as executor:
            if IS_CONTROL:
                site.run_command("undo", change_id)
            restore = executor.submit(
                site.run_command, "restore", backup, "--readings-only", check=False
            )
            time.sleep(share * duration_s)
            log(site.run_command("undo", change_id).output[:50])
        log(f"{duration_s:.1f} s", restore.result().output[:260])
        exported = site.export_cells("--detectors", "a00")
        if count := len(cells.items() & exported.items()):
            return True, f"{count} of {len(cells)} undone readings are stored"
        site.run_command("redo", change_id)
    return False, "the import stayed undone"


run_test(test_restore)
