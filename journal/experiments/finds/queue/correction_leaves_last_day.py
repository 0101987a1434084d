"""QG8: the worker ends if a new reading makes a queued correction more than a day old.

A `--replay` site of 2,400 detectors gets half an hour per post. Before each, one post corrects the
readings of 24 hours earlier. The control corrects those of 12 hours earlier.
"""

import random
import time

import numpy as np
from support import DAY_S, IS_CONTROL, generate_readings, run_test

DURATION_S, CHUNK_S = 60, 32 * 60


def check_worker(workspace):
    site = workspace.create_site(2400, "--replay", "--history-days", 7)
    end = site.import_history(2, end=(site.get_current_time() - 100 * DAY_S) // CHUNK_S * CHUNK_S)
    site.start_process()
    site.wait_until_loaded()
    pid, names, post_count = site.get_worker_pid(), site.detector_ids[::100], 0
    deadline, age_s = time.monotonic() + DURATION_S, DAY_S // 2 if IS_CONTROL else DAY_S
    while time.monotonic() < deadline and site.get_worker_pid() == pid:
        for timestamps in ([end - 60 - age_s], np.arange(end, end + CHUNK_S, 60)):
            site.post_readings(timestamps, names, generate_readings(timestamps, names), False)
            time.sleep(random.uniform(0, 0.3))
        end, post_count = end + CHUNK_S, post_count + 2
    errors = [x[-300:] for x in site.log_path.read_text().splitlines() if "Error" in x]
    return site.get_worker_pid() != pid, f"{post_count} posts; errors: {errors[:1]}"


run_test(check_worker)
