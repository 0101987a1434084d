"""QO2: A feed that repeats each detector's newest reading must be stored in time.

The site has 20,000 detectors. Of those, 45 have stopped at different times of the last day, so each
post repeats their old rows unchanged. The control omits those rows.
"""

import time

import support

STOPPED_COUNT, POST_COUNT = 45, 5


def check_feed():
    site = support.start_hub(end := int(time.time()) // 60 * 60)
    results = []
    for index in range(POST_COUNT):
        rows = [f"{end - 1920 * (x + 1)},d{x:05},30\n" for x in range(STOPPED_COUNT)]
        rows = [] if support.IS_CONTROL else rows
        timestamp = int(time.time()) // 60 * 60 - 60
        indexes = range(STOPPED_COUNT, support.HUB_DETECTOR_COUNT)
        rows += [f"{timestamp},d{x:05},{25 + (x + index) % 9}\n" for x in indexes]
        start_time, body = time.monotonic(), "timestamp,detector_id,flow\n" + "".join(rows)
        status, _ = site.send_request("/v1/readings?source_interval=60", body)
        results.append((status, round(time.monotonic() - start_time, 1)))
        time.sleep(12)
    return max(x for _, x in results[1:]) > 2, f"(status, seconds) of the posts: {results}"


support.run_script(check_feed)
