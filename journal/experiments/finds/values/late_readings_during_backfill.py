"""Posts corrections of the last day for all detectors, and late readings of a few beside them.

The series of the late detectors must then equal those of a start without history files.
"""

import random
import shutil
import sys
import threading
import time
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "queue"))
from support import HOUR_S, generate_readings, log_message, run_test, wait_until

DURATION_S = 45


def check_series(workspace):
    site = workspace.create_site(1500)
    end, names = site.import_history(12), site.detector_ids
    site.start_process()
    site.wait_until_loaded()
    late_ids, deadline, post_counts = names[::37], time.monotonic() + DURATION_S, [0, 0]

    def post_corrections(is_late):
        while time.monotonic() < deadline:
            detector_ids = [random.choice(late_ids)] if is_late else names
            age = random.randint(16, 118) if is_late else random.choice([60, 100, 140, 700, 3000])
            timestamps = end - 60 * (age + np.arange(1 if is_late else 10)[::-1])
            site.post_readings(
                timestamps, detector_ids, generate_readings(timestamps, detector_ids)
            )
            post_counts[is_late] += 1
            time.sleep(0.05 if is_late else 1)

    def read_series():
        paths = [
            f"/v1/series?detector={name}&start={end - 3 * HOUR_S}&end={end}" for name in late_ids
        ]
        return [wait_until(lambda x=x: site.get_json(x), 90, "a series")["actual"] for x in paths]

    (thread := threading.Thread(target=post_corrections, args=(False,))).start()
    post_corrections(True)
    thread.join()
    time.sleep(2)
    running = read_series()
    log_message("bulk and late posts:", post_counts, "points:", sum(map(len, running)))
    site.stop_process()
    shutil.rmtree(site.directory / "state/history")
    site.start_process()
    site.wait_until_loaded()
    count = sum(x != y for x, y in zip(running, read_series(), strict=True))
    return count > 0, f"{count} of {len(late_ids)} series differ"


run_test(check_series)
