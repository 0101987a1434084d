"""QD5: a site that resumes from a pause accepts a token that was revoked during the pause.

It is a race, which about one of 700 pauses shows while other processes compete for the CPUs, so
run it on two or three CPUs. Each revocation replaces site.toml, as `site revoke-token` does, and
each request is sent after that. The control does not pause the site.
"""

import os
import random
import re
import signal
import subprocess
import sys
import time

from support import IS_CONTROL, run_command, run_script

DURATION_S = 150
COMPETITOR = f"""
import random, time
deadline = time.monotonic() + {DURATION_S}
while time.monotonic() < deadline:
    time.sleep(random.random() * 0.0003)
    end_time = time.monotonic() + random.choice((0, 0, 0, 0, 0.001))
    while time.monotonic() < end_time:
        pass
"""


def read_status(connection):
    response = connection.getresponse()
    response.read()
    return response.status


def check_revocations(site):
    site.create_region("abcd")
    site.start_process()
    revoked_text = (path := site.directory / "site.toml").read_text()
    output = run_command("site", "add-token", site.directory, "partner", "--rate", 10_000)
    valid_text, headers = path.read_text(), site.build_headers(re.search("[0-9a-f]{32}", output)[0])
    connections = [site.open_connection() for _ in range(8)]

    def replace_settings(text):
        (temporary_path := site.root / "site.toml").touch(0o600)
        temporary_path.write_text(text)
        temporary_path.replace(path)

    def run_cycle():
        replace_settings(valid_text)
        for connection in connections * 2:
            connection.request("GET", "/v1/forecast", headers=headers)
            if (status := read_status(connection)) != 200:
                raise ValueError(f"a valid token got {status}")
        time.sleep(random.random() * 0.01)
        if not IS_CONTROL:
            os.killpg(site.process.pid, signal.SIGSTOP)
        time.sleep(0.003)
        replace_settings(revoked_text)
        for connection in connections:
            connection.request("GET", "/v1/forecast", headers=headers)
        os.killpg(site.process.pid, signal.SIGCONT)
        return list(map(read_status, connections))

    competitors = [subprocess.Popen([sys.executable, "-c", COMPETITOR]) for _ in range(3)]
    deadline, cycle_count, statuses = time.monotonic() + DURATION_S, 0, []
    try:
        while time.monotonic() < deadline and 200 not in statuses:
            statuses, cycle_count = run_cycle(), cycle_count + 1
    finally:
        for process in competitors:
            process.kill()
    return 200 in statuses, f"after revocation {cycle_count}, the requests got {statuses}"


run_script(check_revocations)
