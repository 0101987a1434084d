"""QD8: after a short pause, a large abandoned post overwrites its client's confirmed correction.

The site has two server processes, and the main one is paused for 0.17 s. The client gives up after
0.12 s, and the other process confirms its correction. The first post has 1.5 MB, which is more
than the socket's receive buffer. In the control it is small.
"""

import csv
import io
import json
import os
import signal
import threading
import time

import psutil
from support import IS_CONTROL, format_time, run_command, run_script

ROUND_COUNT, PAUSE_S, CLIENT_TIMEOUT_S = 20, 0.17, 0.12
PADDING = "" if IS_CONTROL else " " * 1_500_000


def build_body(timestamp, flow):
    return {"readings": [{"timestamp": format_time(timestamp), "detector_id": "a", "flow": flow}]}


def open_connections(site):
    """Return one to the main server and one to the extra server."""
    connections, server = {}, psutil.Process(site.process.pid)
    for _ in range(200):
        site.send_request("/healthz", connection=(connection := site.open_connection()))
        addresses = [each.raddr for each in server.net_connections()]
        connections.setdefault(connection.sock.getsockname() in addresses, connection)
        if len(connections) == 2:
            return connections[True], connections[False]
        time.sleep(0.05)
    raise TimeoutError("all connections reached one server process")


def check_corrections(site):
    site.create_region("abc")
    site.start_process("--servers", "2")
    pid, now = site.process.pid, int(time.time()) // 60 * 60
    for timestamp in range(now - 60 * ROUND_COUNT, now, 60):
        time.sleep(0.7)
        first, second = open_connections(site)
        os.kill(pid, signal.SIGSTOP)
        (timer := threading.Timer(PAUSE_S, os.kill, (pid, signal.SIGCONT))).start()
        body = json.dumps(build_body(timestamp, 11)) + PADDING
        first.request("POST", "/v1/readings", body, site.build_post_headers())
        time.sleep(CLIENT_TIMEOUT_S)
        first.close()
        status, reply = site.send_request("/v1/readings", build_body(timestamp, 22), second)
        if status != 200:
            raise ValueError(f"the correction got {status}: {reply}")
        timer.join()
        second.close()
    time.sleep(2)
    rows = csv.DictReader(io.StringIO(run_command("site", "export", site.directory)))
    lost_count = ROUND_COUNT - sum(float(row["flow"]) == 22 for row in rows)
    return lost_count > 0, f"{lost_count} of {ROUND_COUNT} confirmed corrections were overwritten"


run_script(check_corrections)
