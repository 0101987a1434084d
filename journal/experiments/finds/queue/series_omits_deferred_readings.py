"""QG3: `/v1/series` answers 200 with a replaced value after a scattered post is confirmed.

One post corrects the newest minute of one detector in each block. The control sends one post per
detector. Each series is requested once, right after the confirmation.
"""

import time

import numpy as np
from support import IS_CONTROL, compute_mean_flows, log_message, run_test

ROUND_COUNT = 20


def check_series(workspace):
    site = workspace.create_site(1100, interval_s=300)
    end = site.import_history(8)
    site.start_process()
    site.wait_until_loaded()
    names, timestamps = site.detector_ids[::150], [end - site.interval_s]
    means, stale_count, max_delay_s = np.rint(compute_mean_flows(timestamps, names)), 0, 0.0

    def read_actual(name):
        series = site.get_json(f"/v1/series?detector={name}&start={end}&end={end + 1}")
        return series and series["actual"][0][1]

    for index in range(ROUND_COUNT):
        flows = means + index % 3 - 1
        for columns in [[x] for x in range(len(names))] if IS_CONTROL else [range(len(names))]:
            site.post_readings(timestamps, [names[x] for x in columns], {"flow": flows[:, columns]})
        start_time = time.monotonic()
        stale = {
            x: y for x, y in zip(names, flows[0], strict=True) if read_actual(x) not in (y, None)
        }
        stale_count += len(stale)
        while (
            any(read_actual(x) != y for x, y in stale.items())
            and time.monotonic() < start_time + 80
        ):
            time.sleep(0.05)
        if stale:
            max_delay_s = max(max_delay_s, time.monotonic() - start_time)
            log_message(f"{len(stale)} replaced values for {time.monotonic() - start_time:.1f} s")
    count = ROUND_COUNT * len(names)
    return stale_count > 0, f"{stale_count} of {count} were replaced, for up to {max_delay_s:.1f} s"


run_test(check_series)
