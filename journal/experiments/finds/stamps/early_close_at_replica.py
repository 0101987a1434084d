"""QX1: A post whose client closed within 0.1 s replaces its correction at another replica.

One replica's worker is paused for 1 s. A client gives up a post there after 0.05 s, and sends a
correction to another replica. Both have keys. The control gives up after 0.3 s.
"""

import os
import secrets
import signal
import time
from contextlib import closing, suppress

import support

ROUND_COUNT, TIMEOUT_S = 6, 0.3 if support.IS_CONTROL else 0.05


def check_corrections():
    servers = support.create_region("--sites", 1, "--detectors-per-site", 50, "--replicas", 3)
    for server in servers:
        server.start_process("--servers", 1)
    for server in servers:
        detector_id = support.wait_until(server.list_detectors)[0]

    def post_flow(server, timestamp, flow, connection=None):
        body = support.encode_rows([(timestamp, detector_id, flow)])
        return server.send_request(support.POST_PATH, body, connection, secrets.token_hex(8))[0]

    end, confirmed = int(time.time()) // 60 * 60 - 120, []
    for index, timestamp in enumerate(range(end - 60 * ROUND_COUNT, end, 60)):
        first, second = servers[index % 3], servers[(index + 1) % 3]
        support.wait_until(lambda: post_flow(first, end, 10) == 200)  # noqa: B023
        os.kill(worker_pid := first.find_worker_pid(), signal.SIGSTOP)
        with suppress(TimeoutError), closing(first.open_connection(TIMEOUT_S)) as connection:
            post_flow(first, timestamp, 11, connection)
        time.sleep(0.3)
        if post_flow(second, timestamp, 22) == 200:
            confirmed.append(timestamp)
        os.kill(worker_pid, signal.SIGCONT)
        time.sleep(2)
    flows = support.read_flows(servers[0], "--detectors", detector_id)
    lost_count = sum(flows[x, detector_id] != 22 for x in confirmed)
    return lost_count > 0, f"{lost_count} of {len(confirmed)} confirmed corrections were lost"


support.run_script(check_corrections)
