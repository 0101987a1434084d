"""QS6: A bulk post that expires while it runs must not stop the live feed.

The site has 20,000 detectors. Every 2 s, a post corrects one detector's day, so they wait for each
other. The control sends three.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import support

POST_COUNT = 3 if support.IS_CONTROL else 20


def check_feed():
    site = support.start_hub(end := int(time.time()) // 60 * 60)

    def post_day(index):
        time.sleep(2 * index)
        rows = ((x, f"d{index:05}", 31) for x in range(end - 86_400, end - 600, 60))
        return site.send_request(support.POST_PATH, support.encode_rows(rows))[0]

    results, start_time = [], time.monotonic()
    with ThreadPoolExecutor(POST_COUNT) as executor:
        posts = executor.map(post_day, range(POST_COUNT))
        while (post_time := time.monotonic()) < start_time + 100:
            body = support.encode_rows([(int(time.time()) // 60 * 60 - 60, "d00100", 30)])
            status = site.send_request(support.POST_PATH, body)[0]
            if (duration_s := time.monotonic() - post_time) > 3 and post_time > start_time + 55:
                results.append((round(post_time - start_time), status, round(duration_s, 1)))
            time.sleep(0.3)
    return bool(results), f"slow live posts (second, status, duration): {results}; {list(posts)}"


support.run_script(check_feed)
