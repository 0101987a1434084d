"""On a saturated uplink, every stream of a replica must get its turn.

A site has three replicas, a feed that posts twice a second, and 1,500 streams at one replica. In a
network namespace of its own, which needs root, all packets share 20 Mbit/s. The control has no
limit.
"""

import os
import random
import select
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress

if not os.environ.get("HAS_NAMESPACE"):
    command = ["unshare", "--net", sys.executable, *sys.argv]
    os.execvpe("unshare", command, os.environ | {"HAS_NAMESPACE": "1"})

import support

STREAM_COUNT, DETECTOR_COUNT, DURATION_S = 1500, 150, 30


def check_streams():
    subprocess.run("ip link set lo up mtu 1500", shell=True, check=True)
    site, *others = servers = support.create_site(DETECTOR_COUNT, "--replicas", 3)
    for server in servers:
        server.start_process("--servers", 1)
    for server in servers:
        server.wait_until_ready()
    end, detectors = int(time.time()) // 60 * 60, [f"d{x}" for x in range(DETECTOR_COUNT)]

    def post_flows(timestamps):
        rows = [(x, key, random.randint(15, 30)) for x in timestamps for key in detectors]
        with suppress(OSError):
            others[0].send_request(site.encode_post(rows))

    post_flows(range(end - 1200, end, 60))
    clients, poller, event_counts = {}, select.epoll(), Counter()
    for _ in range(STREAM_COUNT):
        (client := site.open_socket()).sendall(site.encode_get("/v1/forecast/stream"))
        clients[client.fileno()] = client
        poller.register(client, select.EPOLLIN)
    if not support.IS_CONTROL:
        command = "tc qdisc add dev lo root tbf rate 20mbit burst 64kb latency 500ms"
        subprocess.run(command, shell=True, check=True)
    start_time = post_time = time.monotonic()
    while (now := time.monotonic()) < start_time + 15 + DURATION_S:
        if now > post_time:
            post_flows([int(time.time()) // 60 * 60 - 60])
            post_time = time.monotonic() + 0.5
        for descriptor, _ in poller.poll(0.05):
            if not (data := clients[descriptor].recv(1 << 20)):
                poller.unregister(descriptor)
            event_counts[descriptor] += data.count(b"event: forecast") * (now > start_time + 15)
    counts = [event_counts[descriptor] for descriptor in clients]
    return 0 in counts, (
        f"{counts.count(0)} of {STREAM_COUNT} streams got no forecast in {DURATION_S} s; "
        f"events of every hundredth: {counts[::100]}"
    )


support.run_script(check_streams)
