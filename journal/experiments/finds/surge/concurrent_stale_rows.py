"""QO2: Concurrent live posts that repeat a few old rows must not wait for each other.

The site has 5,000 detectors. Its feed posts a minute in 12 concurrent parts, each with the
unchanged last rows of 6 stopped detectors. The control omits the old rows.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from statistics import median

import support

support.HUB_DETECTOR_COUNT, PART_COUNT, MAX_DURATION_S = 5000, 12, 4


def check_feed():
    site = support.start_hub(end := int(time.time()) // 60 * 60)

    def post_part(part):
        timestamp = int(time.time()) // 60 * 60 - 60
        rows = [f"{timestamp},d{x:05},{25 + x % 9}\n" for x in range(100 + part, 5000, PART_COUNT)]
        if not support.IS_CONTROL:
            rows += [f"{end - 12000 * (x + 1)},d{6 * part + x:05},30\n" for x in range(6)]
        body = "timestamp,detector_id,flow\n" + "".join(rows)
        return site.send_request("/v1/readings?source_interval=60", body)[0]

    statuses, durations_s = set(), []
    for _ in range(4):
        time.sleep(4)
        start_time = time.monotonic()
        with ThreadPoolExecutor(PART_COUNT) as executor:
            statuses.update(executor.map(post_part, range(PART_COUNT)))
        durations_s.append(round(time.monotonic() - start_time, 1))
    return statuses != {200} or median(durations_s) > MAX_DURATION_S, (
        f"the rounds took {durations_s} s, with the statuses {statuses}"
    )


support.run_script(check_feed)
