"""QX2: Queued posts of over 1 MiB must not stop the live feed of a site of 50 detectors.

Twelve clients each correct one detector's last 34 days, in one post of 1.2 MB. The control has two.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import support

POST_COUNT = 2 if support.IS_CONTROL else 12


def check_feed():
    site, detector_ids = support.start_small_site()
    end = int(time.time()) // 60 * 60 - 600

    def post_month(detector_id):
        rows = ((x, detector_id, 11 + x % 7) for x in range(end - 34 * 86_400, end, 60))
        status = site.send_request(support.POST_PATH, body := support.encode_rows(rows))[0]
        return status, len(body), round(time.monotonic() - start_time)

    results, start_time = [], time.monotonic()
    with ThreadPoolExecutor(POST_COUNT) as executor:
        posts = executor.map(post_month, detector_ids[:POST_COUNT])
        while (post_time := time.monotonic()) < start_time + 80:
            body = support.encode_rows([(int(time.time()) // 60 * 60 - 60, detector_ids[-1], 9)])
            status = site.send_request(support.POST_PATH, body)[0]
            if (duration_s := time.monotonic() - post_time) > 3:
                results.append((round(post_time - start_time), status, round(duration_s, 1)))
            time.sleep(0.3)
    return bool(results), f"slow live posts (second, status, duration): {results}; {list(posts)}"


support.run_script(check_feed)
