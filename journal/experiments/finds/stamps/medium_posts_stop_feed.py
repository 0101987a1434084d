"""QX3: Concurrent posts just below the size of a bulk post must not stop a hub's live feed.

The site has 20,000 detectors. Every second, a post corrects 6 hours of one detector. The control
corrects 12 hours, so that each is a bulk post.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import support

POST_COUNT, SPAN_S = 20, (12 if support.IS_CONTROL else 6) * 3600


def check_feed():
    site = support.start_hub(end := int(time.time()) // 60 * 60)

    def post_hours(index):
        time.sleep(index)
        rows = ((x, f"d{index:05}", 31) for x in range(end - SPAN_S, end - 600, 60))
        return site.send_request(support.POST_PATH, support.encode_rows(rows))[0]

    results, start_time = [], time.monotonic()
    with ThreadPoolExecutor(POST_COUNT) as executor:
        posts = executor.map(post_hours, range(POST_COUNT))
        while (post_time := time.monotonic()) < start_time + 35:
            body = support.encode_rows([(int(time.time()) // 60 * 60 - 60, "d00100", 30)])
            status = site.send_request(support.POST_PATH, body)[0]
            results.append((status, round(time.monotonic() - post_time, 1)))
            time.sleep(0.3)
    failed_count = sum(status != 200 for status, _ in results)
    message = f"{failed_count} of {len(results)} live posts failed"
    return failed_count > 0, f"{message}, slowest {max(x for _, x in results)} s; {Counter(posts)}"


support.run_script(check_feed)
