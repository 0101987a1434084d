"""QS3: The dry run of a bulk post must have the timeout of that post.

The site has 20,000 detectors. Three concurrent requests have one detector's day each. In the
control, they are real posts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import support


def check_requests():
    site = support.start_hub(end := int(time.time()) // 60 * 60)
    path = support.POST_PATH + ("" if support.IS_CONTROL else "&dry_run=true")

    def post_day(detector_id):
        rows = ((x, detector_id, 31) for x in range(end - 86_400, end - 600, 60))
        return site.send_request(path, support.encode_rows(rows))[0]

    with ThreadPoolExecutor() as executor:
        statuses = list(executor.map(post_day, ("d00001", "d00002", "d00003")))
    return set(statuses) != {200}, f"the statuses are {statuses}"


support.run_script(check_requests)
