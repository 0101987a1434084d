"""QS2: A post with one row on each of 28 days must be stored within the client's timeout.

The site has 50 detectors and its synthetic history. The control has the rows of 16 days.
"""

import time

import support

from splitcast.client import Client, UnavailableError


def check_post():
    site, detector_ids = support.start_small_site()
    support.wait_until(lambda: "history_loading" not in str(site.get_json("/v1/status")))
    client = Client([f"http://{site.host}:{site.port}"], site.tokens["write"])
    end, day_count = int(time.time()) // 60 * 60 - 600, 16 if support.IS_CONTROL else 28
    results = []
    for detector_id in detector_ids[:3]:
        body = support.encode_rows((end - 86_400 * x, detector_id, 21) for x in range(day_count))
        start_time, outcome = time.monotonic(), "stored"
        try:
            client.post_readings(body.encode(), "text/csv", source_interval=60)
        except UnavailableError:
            outcome = "unavailable"
        results.append((outcome, round(time.monotonic() - start_time, 1)))
    return any(duration_s > 5 for _, duration_s in results), f"(outcome, seconds): {results}"


support.run_script(check_post)
