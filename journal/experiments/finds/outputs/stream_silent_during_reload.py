"""QD6: while a reload stalls, requests get 503, but streams stay silent and /readyz gives 200.

A file lease on site.toml blocks the site's read, as a stalled disk does. The control has no lease.
"""

import fcntl
import os
import signal
import threading
import time
from contextlib import suppress

from support import IS_CONTROL, run_script

STALL_S = 22  # over the 15 s between two heartbeats


def check_stream(site):
    site.create_region("abcd", "--replay")
    site.start_process()
    time.sleep(2)
    connection, lines = site.open_connection(), []
    connection.request("GET", "/v1/forecast/stream", headers=site.build_headers())
    response = connection.getresponse()

    def read_lines():
        with suppress(OSError):
            while line := response.readline():
                lines.append(line[:20])

    threading.Thread(target=read_lines, daemon=True).start()
    time.sleep(1)
    signal.signal(signal.SIGIO, signal.SIG_IGN)  # the kernel's request to give up the lease
    with open(site.directory / "site.toml", "ab") as file:
        if not IS_CONTROL:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        os.write(file.fileno(), b"# a comment\n")
        lines.clear()
        time.sleep(STALL_S)
        status = site.send_request("/v1/forecast")[0]
        readiness, received = site.send_request("/readyz?exclude=readings")[0], lines.copy()
    is_reported = b"event: unavailable\n" in received and readiness == 503
    return status == 503 and not is_reported, (
        f"after {STALL_S} s, /v1/forecast got {status}, /readyz got {readiness}, "
        f"and the stream had sent {received}"
    )


run_script(check_stream)
