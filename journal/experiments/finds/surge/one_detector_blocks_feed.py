"""QO2: A small post of one detector's past must not keep a large site from taking its live feed.

The site has 20,000 detectors. A client posts the last day of one of them, which is 30 KB, while the
feed posts twice a second. In the control, it posts that detector's last hour.
"""

import threading
import time

import support

DAY_S = 86400
PATH = "/v1/readings?source_interval=60"


def post_flows(site, detector_id, timestamps):
    """Return the status and the duration."""
    rows, start_time = (f"{x},{detector_id},{25 + x // 60 % 9}\n" for x in timestamps), time.time()
    status, _ = site.send_request(PATH, "timestamp,detector_id,flow\n" + "".join(rows))
    return status, round(time.time() - start_time, 1)


def check_feed():
    site = support.start_hub(end := int(time.time()) // 60 * 60)
    timestamps, past_results = range(end - (3600 if support.IS_CONTROL else DAY_S), end, 60), []
    thread = threading.Thread(
        target=lambda: past_results.append(post_flows(site, "d12345", timestamps))
    )
    thread.start()
    results = []
    while thread.is_alive() or results[-1][0] != 200:
        time.sleep(0.5)
        results.append(post_flows(site, f"d{len(results):05}", [end - 60]))
    return any(status != 200 for status, _ in results + past_results), (
        f"(status, seconds) of the past: {past_results}; of the feed's posts: {results}"
    )


support.run_script(check_feed)
