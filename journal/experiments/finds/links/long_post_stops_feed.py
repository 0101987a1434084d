"""QS1: One detector's long history must be stored in time, and must not stop the live feed.

The site has 20,000 detectors, and no readings in that period. The control posts 10 days of it.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import support


def check_feed():
    site = support.start_hub(end := int(time.time()) // 60 * 60)
    start = end - (12 if support.IS_CONTROL else 230) * 86_400
    rows = ((x, "d00002", 20 + x // 60 % 17) for x in range(start, end - 2 * 86_400, 60))
    statuses, start_time = [], time.monotonic()
    with ThreadPoolExecutor() as executor:
        post = executor.submit(site.send_request, support.POST_PATH, support.encode_rows(rows))
        while time.monotonic() < start_time + 85 and not (post.done() and post.result()[0] == 200):
            body = support.encode_rows([(int(time.time()) // 60 * 60 - 60, "d00100", 30)])
            statuses.append(site.send_request(support.POST_PATH, body)[0])
            time.sleep(1)
    status, duration_s = post.result()[0], time.monotonic() - start_time
    return {status, *statuses} != {200}, (
        f"the history got {status}; {statuses.count(503)} live posts got 503 in {duration_s:.0f} s"
    )


support.run_script(check_feed)
