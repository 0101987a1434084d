"""Posts and corrections of several feeds under faults. Arguments: the replica count, [--haproxy].

Each feed owns four detectors. In each round it sends up to three posts to a new span, some of them
over 1 MiB, with a random timeout and no repetition. Then it repeats a correction until that gets
200. At the end, each server must export all corrections.
"""

import http.client
import os
import random
import secrets
import signal
import ssl
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import support

REPLICA_COUNT, HAS_PROXY, DURATION_S, FEED_COUNT = int(sys.argv[1]), "--haproxy" in sys.argv, 100, 6
PROXY_PORT, ROW_COUNTS = support.BASE_PORT + 90, (1, 1, 1, 5, 60, 60, 60, 500, 500, 3000, 11_000)


def open_connection(server, timeout_s):
    if HAS_PROXY:
        return http.client.HTTPConnection("127.0.0.1", PROXY_PORT, timeout=timeout_s)
    return server.open_connection(timeout_s)


def run_feed(servers, detector_ids, deadline):
    end, corrections, outcomes = int(time.time()) // 60 * 60 - 600, {}, Counter()

    def post_rows(rows, timeout_s, key):
        server, status, reply = random.choice(servers), "lost", b""
        with (
            suppress(OSError, http.client.HTTPException),
            closing(open_connection(server, timeout_s)) as connection,
        ):
            body = support.encode_rows(rows)
            status, reply = server.send_request(support.POST_PATH, body, connection, key)
        outcomes[status if status in (200, "lost") else f"{status} {reply[:70]}"] += 1
        return status

    while time.monotonic() < deadline:
        row_counts = random.choices(ROW_COUNTS, k=random.randint(1, 3))
        for flow, row_count in enumerate(row_counts, 11):
            timestamps = range(end, end - 60 * row_count, -60)
            rows = [(x, y, flow) for x in timestamps for y in detector_ids]
            key = random.choice((None, secrets.token_hex(8)))
            post_rows(rows, random.choice((0.2, 0.2, 0.5, 2)), key)
        rows, key = [(end, x, 22) for x in detector_ids], secrets.token_hex(8)
        while post_rows(rows, 10, key) != 200 and time.monotonic() < deadline + 60:
            time.sleep(0.2)
        corrections |= {(end, x): row_counts for x in detector_ids}
        end -= 60 * max(row_counts)
    return corrections, outcomes


def inject_fault(server):
    pid = server.process.pid
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    target = int(random.choice([pid, *children]))
    if random.random() < 0.75:
        os.kill(target, signal.SIGSTOP)
        time.sleep(random.uniform(0.2, 3))
        os.kill(target, signal.SIGCONT)
    else:
        os.kill(target, signal.SIGKILL)
        if target == pid:
            server.process.wait()
            time.sleep(1)
            server.start_process("--servers", 2)


def start_proxy(servers):
    certificates = [(x.directory / "api-certificate.pem").read_text() for x in servers]
    (path := support.DIRECTORY / "certificates.pem").write_text("".join(certificates))
    settings = [f"REPLICA_{x}=127.0.0.1:{y.port}" for x, y in enumerate(servers, 1)]
    settings += f"LISTEN_ADDRESS=127.0.0.1:{PROXY_PORT}", f"SITE_CA_FILE={path}"
    configuration = Path(__file__).resolve().parents[4] / "deploy" / "haproxy.cfg"
    support.start_process("env", *settings, "/usr/sbin/haproxy", "-f", configuration)
    context = ssl.create_default_context(cafile=path)
    context.check_hostname = False
    for server in servers:
        server.open_connection = lambda timeout_s, port=server.port: http.client.HTTPSConnection(
            "127.0.0.1", port, timeout=timeout_s, context=context
        )


def check_posts():
    options = "--sites", 1, "--detectors-per-site", 50, "--no-history", "--replicas", REPLICA_COUNT
    servers = support.create_region(*options, *["--https"] * HAS_PROXY)
    for server in servers:
        server.start_process("--servers", 2)
    if HAS_PROXY:
        support.wait_until(lambda: [(x.directory / "api-certificate.pem").stat() for x in servers])
        start_proxy(servers)
    for server in servers:
        ids = support.wait_until(server.list_detectors)
    deadline, groups = time.monotonic() + DURATION_S, [ids[x::12][:4] for x in range(FEED_COUNT)]
    with ThreadPoolExecutor(FEED_COUNT) as executor:
        feeds = [executor.submit(run_feed, servers, x, deadline) for x in groups]
        while not support.IS_CONTROL and time.monotonic() < deadline - 10:
            time.sleep(3)
            with suppress(ProcessLookupError):
                inject_fault(random.choice(servers))
    outcomes = sum((x.result()[1] for x in feeds), Counter())
    corrections = {key: value for x in feeds for key, value in x.result()[0].items()}
    time.sleep(15)  # for the queued posts
    for server in servers:
        flows = support.read_flows(server, "--detectors", ",".join(x[0] for x in groups))
        for cell, row_counts in corrections.items():
            if any(cell[1] == x[0] for x in groups):
                outcomes["checks"] += 1
                if flows.get(cell) != 22:
                    outcomes["wrong"] += 1
                    print(cell, flows.get(cell), row_counts)
    has_traceback = any("Traceback" in x.read_log() for x in servers)
    return bool(outcomes["wrong"]), f"{outcomes}; traceback: {has_traceback}"


support.run_script(check_posts)
