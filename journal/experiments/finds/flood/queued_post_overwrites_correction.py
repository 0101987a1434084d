"""A post that its client has abandoned in the request queue overwrites that client's correction.

An HTTPS site gets a flood of health checks. A feed posts on a new connection, times out, closes it
with a close_notify as Go and curl do, and sends a correction on an open connection. In the control,
the feed closes without a close_notify.
"""

import os
import ssl
import time
from contextlib import suppress

import support

ROUND_COUNT, CONNECTION_COUNT, CLIENT_TIMEOUT_S = 40, 3000, 0.15


def check_corrections():
    (site,) = support.create_site(ROUND_COUNT, "--https")
    site_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    site.start_process("--servers", 1, prefix=["taskset", "-c", site_cpu])
    os.sched_setaffinity(0, other_cpus)
    site.wait_until_ready()
    timestamp, feed = int(time.time()) // 60 * 60 - 120, site.open_socket()
    feed.sendall(site.encode_post([(timestamp - 60, "d0", 1)]))
    support.read_response(feed)
    flood = support.start_flood(site, b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n", CONNECTION_COUNT)
    support.start_process("taskset", "-c", site_cpu, "python", "-c", "while True: pass")
    timeout_count = 0
    for index in range(ROUND_COUNT):
        client = site.open_socket()
        client.sendall(site.encode_post([(timestamp, f"d{index}", 11)]))
        client.settimeout(CLIENT_TIMEOUT_S)
        try:
            support.read_response(client)
        except TimeoutError:
            timeout_count += 1
        client.setblocking(False)
        if not support.IS_CONTROL:
            with suppress(ssl.SSLError):
                client.unwrap()
        client.close()
        feed.sendall(site.encode_post([(timestamp, f"d{index}", 22)]))
        assert support.read_response(feed)[0] == 200
    time.sleep(3)
    flood.kill()
    flows = site.export_flows()
    lost_count = sum(flows[timestamp, f"d{index}"] != 22 for index in range(ROUND_COUNT))
    return lost_count > 0, f"{timeout_count} posts timed out; {lost_count} corrections were lost"


support.run_script(check_corrections)
