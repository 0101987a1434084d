"""QU3: a start after a small change of detectors answers 503 for the whole site for many seconds.

One detector in each of CHANGE_COUNT blocks is retired while a site of 1,800 detectors is stopped.
The control retires one in each of 7 blocks, which is over the limit of the derivation.
"""

import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "queue"))
from support import IS_CONTROL, ROAD_LENGTH, Poller, count_nulls, log_message, run_test

CHANGE_COUNT = 7 if IS_CONTROL else int(os.environ.get("CHANGE_COUNT", 6))
MAX_START_FACTOR = 3


def measure_start(site):
    """Return the seconds until the first forecast, and until the first one without `null`."""
    start_time = time.monotonic()
    site.start_process()
    poller = Poller(site, "/v1/forecast", count_nulls, 0.1)
    site.wait_until_loaded()
    time.sleep(3)
    records = [(x - start_time, y) for x, status, y in poller.stop_polling() if status == 200]
    site.stop_process()
    return records[0][0], next(x for x, null_count in records if not null_count)


def check_start(workspace):
    site = workspace.create_site(1800)
    site.import_history(28, has_speed=True)
    log_message("first start", measure_start(site))
    plain_s, _ = measure_start(site)
    retired_ids = site.detector_ids[ROAD_LENGTH - 1 :: ROAD_LENGTH][:CHANGE_COUNT]
    site.detector_ids = [name for name in site.detector_ids if name not in retired_ids]
    site.run_command("update", "--detectors", site._write_detectors())
    first_s, complete_s = measure_start(site)
    return first_s > MAX_START_FACTOR * plain_s, (
        f"a plain start serves after {plain_s:.1f} s; after {CHANGE_COUNT} retirements, the first "
        f"forecast takes {first_s:.1f} s, and the first without null {complete_s:.1f} s"
    )


run_test(check_start)
