"""Checks a saturated site's answers while tokens are revoked and its processes are paused.

The arguments go to `region create`, such as `--https` or `--replicas 3`.
"""

import json
import signal
import socket
import sys
import threading
import time
from collections import Counter
from contextlib import closing, suppress

import psutil
import support

OPTIONS = [each for each in sys.argv[1:] if each != "--control"]
COUNTS, VIOLATIONS, REVOCATION_TIMES = Counter(), [], {}
IS_DONE = threading.Event()
HIGHEST_STEP = [0]


def read_pipelined_response(file):
    status, length = int(file.readline().split()[1]), 0
    while line := file.readline().strip():
        if line.lower().startswith(b"content-length:"):
            length = int(line.split(b":")[1])
    return status, file.read(length)


def send_pipelined_requests(server, token):
    """Each request is its own segment, so that the later ones follow a queued one."""
    with closing(server.open_socket()) as client, client.makefile("rb") as file:
        while not IS_DONE.is_set():
            send_time, min_step = time.monotonic(), HIGHEST_STEP[0]
            for index in range(3):
                client.sendall(server.encode_get(f"/v1/forecast?detectors=d{index}", token))
                time.sleep(0.005)
            for index in range(3):
                status, body = read_pipelined_response(file)
                COUNTS[status] += 1
                if status == 401:
                    return
                if status == 200:
                    reply = json.loads(body)
                    if list(reply["forecasts"]) != [f"d{index}"] or reply["step"] < min_step:
                        VIOLATIONS.append(f"wrong order, or a step under {min_step}: {reply}")
                    if send_time > REVOCATION_TIMES.get(token, send_time):
                        VIOLATIONS.append("a revoked token got a forecast")
                    min_step = reply["step"]
                    HIGHEST_STEP[0] = max(HIGHEST_STEP[0], min_step)


def send_half_closed_requests(server):
    while not IS_DONE.is_set():
        with closing(server.open_socket()) as client, client.makefile("rb") as file:
            client.sendall(server.encode_get())
            read_pipelined_response(file)
            client.sendall(server.encode_get())
            socket.socket.shutdown(client, socket.SHUT_WR)
            COUNTS[f"half-closed {read_pipelined_response(file)[0]}"] += 1
            file.read()


def start_thread(function, *arguments):
    def run_function():
        try:
            function(*arguments)
        except (OSError, IndexError) as error:
            VIOLATIONS.append(f"{function.__name__} got no answer: {error!r}")

    (thread := threading.Thread(target=run_function, daemon=True)).start()
    return thread


def find_worker(server):
    children = psutil.Process(server.process.pid).children()
    with suppress(psutil.NoSuchProcess):
        return next((x for x in children if "worker" in " ".join(x.cmdline())), None)


def check_answers():
    servers = support.create_site(50, *OPTIONS)
    for server in servers:
        server.start_process("--servers", 2)
    for server in servers:
        server.wait_until_ready()
    site, names = servers[0], [f"partner{index}" for index in range(3)]
    tokens = [
        support.run_command("site", "add-token", site.directory, x).split()[-1] for x in names
    ]
    time.sleep(2)
    descriptor_count = psutil.Process(site.process.pid).num_fds()
    flood = support.start_flood(site, site.encode_get(), 5000)
    clients = [(server, token) for server in servers for token in 2 * [*tokens, None]]
    threads = [start_thread(send_pipelined_requests, *each) for each in clients]
    threads += [start_thread(send_half_closed_requests, site) for _ in range(4)]
    for name, token in zip(names, tokens, strict=True):
        time.sleep(2)
        support.run_command("site", "revoke-token", site.directory, name)
        REVOCATION_TIMES[token] = time.monotonic()
        for server in servers:
            time.sleep(1)
            server.process.send_signal(signal.SIGSTOP)
            time.sleep(1.5)
            server.process.send_signal(signal.SIGCONT)
    (worker := find_worker(site)).suspend()
    start_time = time.monotonic()
    support.wait_until(lambda: find_worker(site) not in (None, worker), 40)
    replacement_s = time.monotonic() - start_time
    IS_DONE.set()
    for thread in threads:
        thread.join()
    flood.kill()
    time.sleep(8)
    added_count = psutil.Process(site.process.pid).num_fds() - descriptor_count
    client, delays_ms = site.open_socket(), []
    for _ in range(50):
        time.sleep(0.01)
        start_time = time.monotonic()
        client.sendall(site.encode_get())
        support.read_response(client)
        delays_ms.append(1000 * (time.monotonic() - start_time))
    VIOLATIONS.extend(x[:2000] for x in site.read_log().splitlines() if "Traceback" in x)
    return bool(VIOLATIONS) or added_count > 10, (
        f"{dict(COUNTS)}; the worker was replaced after {replacement_s:.1f} s; afterward "
        f"{added_count} more descriptors, and a median of {sorted(delays_ms)[25]:.1f} ms; "
        f"{len(VIOLATIONS)} violations: {VIOLATIONS[:3]}"
    )


support.run_script(check_answers)
