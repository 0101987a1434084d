"""QS4: A confirmed correction loses to the post that it corrects, if another feed posts too.

The worker is paused for 0.7 s. A client gives up its post after 0.4 s, and sends a correction. Then
another feed posts other detectors. The control omits that feed.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import support

ROUND_COUNT = 20


def check_corrections():
    site, detector_ids = support.start_small_site()
    worker_pid, end = site.find_worker_pid(), int(time.time()) // 60 * 60 - 120
    own_ids, other_ids = detector_ids[:40], [] if support.IS_CONTROL else detector_ids[40:43]

    def post_flow(timestamp, ids, flow, connection=None):
        timestamps = range(timestamp, timestamp + (3600 if ids is own_ids else 60), 60)
        body = support.encode_rows((x, y, flow) for x in timestamps for y in ids)
        return site.send_request(support.POST_PATH, body, connection)

    confirmed = []
    for timestamp in range(end - 3600 * ROUND_COUNT, end, 3600):
        os.kill(worker_pid, signal.SIGSTOP)
        with suppress(TimeoutError), closing(site.open_connection(0.4)) as connection:
            post_flow(timestamp, own_ids, 11, connection)
        with ThreadPoolExecutor() as executor:
            correction = executor.submit(post_flow, timestamp, own_ids, 22)
            time.sleep(0.15)
            for detector_id in other_ids:
                executor.submit(post_flow, timestamp, [detector_id], 33)
            time.sleep(0.15)
            os.kill(worker_pid, signal.SIGCONT)
        status, body = correction.result()
        if status == 200 and b'"superseded":false' in body:
            confirmed.append(timestamp)
        time.sleep(0.5)
    flows = support.read_flows(site, "--detectors", own_ids[0])
    lost_count = sum(flows[x, own_ids[0]] != 22 for x in confirmed)
    return lost_count > 0, f"{lost_count} of {len(confirmed)} confirmed corrections were lost"


support.run_script(check_corrections)
