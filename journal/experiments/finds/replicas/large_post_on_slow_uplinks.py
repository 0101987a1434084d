"""RP51: posts of 900,000 readings on slow uplinks must cause no election.

usage: large_post_on_slow_uplinks.py RATE_MBIT_S CONGESTION_CONTROL QUEUE_MS

It needs root, for its own network namespaces, and the support.py of the tester `quorum`.
"""

import random
import sys
import time
from pathlib import Path

import support

RATE_MBIT_S, CONTROL, QUEUE_MS = sys.argv[1:]
ROUTER = "10.91.0.100"


def run_line(line):
    support.run_tool(*line.split())


def post_history(server, detector_ids, start):
    rows = (
        [start + 60 * index, *(random.randrange(30) for _ in detector_ids)]
        for index in range(900_000 // len(detector_ids))
    )
    body = "\n".join(",".join(map(str, row)) for row in (["timestamp", *detector_ids], *rows))
    start_time, headers = time.monotonic(), {"Content-Type": "text/csv"}
    status, _ = server.send_request("/v1/readings", body, headers=headers, timeout_s=60)
    return status, round(time.monotonic() - start_time, 1)


def test_region(region):
    network = support.Network()
    for server in region.servers:
        network.attach_server(server)
    for host in network.HOSTS:  # a router's queue, unlike a local one, does not slow the socket
        route = f"ip -n {host} route replace"
        run_line(f"{route} 10.91.0.0/24 via {ROUTER} dev eth0 onlink congctl {CONTROL}")
        run_line(f"{route} {ROUTER} dev eth0")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for name in ("all", "bridge0"):
        Path(f"/proc/sys/net/ipv4/conf/{name}/send_redirects").write_text("0")
    run_line("tc qdisc add dev bridge0 clsact")
    region.start_servers(timeout_s=200)
    trainer, followers = region.find_trainer()
    time.sleep(4)
    for replica in region.replicas:
        device, host = f"ifb{replica.name}", replica.settings["api_host"]
        run_line(f"ip link add {device} up type ifb")
        queue = f"rate {RATE_MBIT_S}mbit burst 32kb latency {QUEUE_MS}ms"
        run_line(f"tc qdisc add dev {device} root tbf {queue}")
        action = f"action mirred egress redirect dev {device}"
        run_line(f"tc filter add dev bridge0 egress protocol ip u32 match ip src {host} {action}")
    prober, posts = support.Prober(region.replicas, region.detectors[0]), []
    time.sleep(2)
    epoch = trainer.get_status()["replication"]["epoch"]
    for number, server in enumerate([trainer, followers[0]], 1):
        posts.append(
            post_history(server, region.detectors, support.get_past_minute(20_000 * number))
        )
        time.sleep(8)
    prober.stop_requests()
    count = support.wait_until(trainer.get_status, 20)["replication"]["epoch"] - epoch
    return count > 0, f"large posts: {posts}; {count} elections; {prober.count_statuses()}"


support.enter_namespaces("--net", "--mount")
OPTIONS = "--hosts", ",".join(support.Network.HOSTS)
support.run_test(lambda: support.Region(3, OPTIONS, 200, history_days=1), test_region)
