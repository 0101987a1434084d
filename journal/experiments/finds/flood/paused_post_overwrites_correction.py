"""A post that its client has abandoned during a short pause overwrites that client's correction.

An HTTPS site with one server is paused for 0.6 s. A feed posts, times out after 0.3 s, closes with
a close_notify as Go and curl do, and sends a correction on an open connection. In the control, the
feed closes without a close_notify.
"""

import signal
import ssl
import time
from contextlib import suppress

import support

ROUND_COUNT = 20


def check_corrections():
    (site,) = support.create_site(ROUND_COUNT, "--https")
    site.start_process("--servers", 1)
    site.wait_until_ready()
    timestamp, feed = int(time.time()) // 60 * 60 - 120, site.open_socket()
    for index in range(ROUND_COUNT):
        client = site.open_socket()
        client.sendall(site.encode_get())
        support.read_response(client)
        time.sleep(0.1)
        site.process.send_signal(signal.SIGSTOP)
        client.sendall(site.encode_post([(timestamp, f"d{index}", 11)]))
        time.sleep(0.3)
        client.setblocking(False)
        if not support.IS_CONTROL:
            with suppress(ssl.SSLError):
                client.unwrap()
        client.close()
        feed.sendall(site.encode_post([(timestamp, f"d{index}", 22)]))
        time.sleep(0.3)
        site.process.send_signal(signal.SIGCONT)
        assert support.read_response(feed)[0] == 200
    time.sleep(1)
    flows = site.export_flows()
    lost_count = sum(flows[timestamp, f"d{index}"] != 22 for index in range(ROUND_COUNT))
    return lost_count > 0, f"{lost_count} of {ROUND_COUNT} confirmed corrections were lost"


support.run_script(check_corrections)
