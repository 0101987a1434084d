"""Posts that span many days, with timeouts, corrections and faults. Argument: the replica count.

Each client owns one detector, and sends one post at a time to a random server. A reading must end
with its last confirmed value, or with that of an unconfirmed post that was sent later.
"""

import http.client
import os
import random
import secrets
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import support

REPLICA_COUNT, DURATION_S, CLIENT_COUNT = int(sys.argv[1]), 80, 8


def run_client(servers, detector_id, deadline):
    end, history, outcomes = int(time.time()) // 60 * 60 - 600, {}, Counter()
    timestamps = [end - 86_400 * day for day in range(60)]
    while time.monotonic() < deadline:
        selected = random.sample(timestamps, random.choice((3, 10, 20, 50)))
        rows = [(x, detector_id, random.randint(20, 25)) for x in sorted(selected)]
        key = random.choice((None, secrets.token_hex(8)))
        for _ in range(random.choice((1, 3))):
            server, status = random.choice(servers), "lost"
            with (
                suppress(OSError, http.client.HTTPException),
                closing(server.open_connection(random.choice((0.3, 1, 3, 10)))) as connection,
            ):
                body = support.encode_rows(rows)
                status, _ = server.send_request(support.POST_PATH, body, connection, key)
            outcomes[status] += 1
            if status == 200:
                break
            time.sleep(0.05)
        for timestamp, _, flow in rows:
            earlier = set() if status == 200 else history.get(timestamp, {None})
            history[timestamp] = earlier | {flow}
        if random.random() < 0.1 and (flows := read_flows(random.choice(servers), detector_id)):
            outcomes["checks"] += 1
            for timestamp, allowed in history.items():
                if flows.get(timestamp) not in allowed:
                    outcomes["wrong"] += 1
                    print(detector_id, timestamp, flows.get(timestamp), allowed, flush=True)
    return outcomes


def read_flows(server, detector_id):
    with suppress(support.subprocess.CalledProcessError):
        flows = support.read_flows(server, "--detectors", detector_id)
        return {timestamp: flow for (timestamp, _), flow in flows.items()}


def inject_fault(server):
    pid = server.process.pid
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    target = int(random.choice([pid, *children]))
    if random.random() < 0.5:
        os.kill(target, signal.SIGSTOP)
        time.sleep(random.uniform(0.2, 3))
        os.kill(target, signal.SIGCONT)
    else:
        os.kill(target, signal.SIGKILL)
        if target == pid:
            server.process.wait()
            time.sleep(1)
            server.start_process("--servers", 2)


def check_posts():
    options = "--sites", 1, "--detectors-per-site", 50, "--no-history", "--replicas", REPLICA_COUNT
    servers = support.create_region(*options)
    for server in servers:
        server.start_process("--servers", 2)
    for server in servers:
        detector_ids = support.wait_until(server.list_detectors)[:CLIENT_COUNT]
    deadline = time.monotonic() + DURATION_S
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        clients = [executor.submit(run_client, servers, x, deadline) for x in detector_ids]
        while not support.IS_CONTROL and time.monotonic() < deadline - 10:
            time.sleep(5)
            with suppress(ProcessLookupError):
                inject_fault(random.choice(servers))
    outcomes = sum((x.result() for x in clients), Counter())
    has_traceback = any("Traceback" in x.read_log() for x in servers)
    return bool(outcomes["wrong"]), f"{outcomes}; traceback: {has_traceback}"


support.run_script(check_posts)
