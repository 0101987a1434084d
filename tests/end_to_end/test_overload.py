import os
import socket
import threading
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import psutil

from tests.support.cluster import create_region, run_cluster, wait_until

SITE_COUNT = 9  # on one CPU, their workers have the lowest weight


@contextmanager
def flood_site(site, byte_counts):
    """Pipeline requests, which costs this process far less than it costs the server."""
    address = urlsplit(site.url)
    request = f"GET /v1/forecast HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {site.read_token}"

    def send_requests():
        with suppress(OSError):
            while True:
                client.sendall(1000 * f"{request}\r\n\r\n".encode())

    def read_responses():
        with suppress(OSError):
            while data := client.recv(1 << 20):
                byte_counts[site.site_id] += len(data)

    with socket.create_connection((address.hostname, address.port)) as client:
        threads = [threading.Thread(target=each) for each in (send_requests, read_responses)]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            client.shutdown(socket.SHUT_RDWR)
            for thread in threads:
                thread.join()


def read_cpu_time_s(pids):
    return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids) / 1e9


def test_flood_at_all_sites_leaves_their_workers_time(tmp_path):
    """The weights alone give the step threads 1.5% of the servers' time, on any machine."""
    directory = create_region(tmp_path / "region", site_count=SITE_COUNT)
    cpu, byte_counts = max(os.sched_getaffinity(0)), Counter()
    with run_cluster(directory, "--cpus", cpu) as cluster, ExitStack() as stack:
        cluster.wait_until_connected()
        server_pids = [site.pid for site in cluster.sites.values()]
        worker_pids = [psutil.Process(pid).children()[0].pid for pid in server_pids]
        for site in cluster.sites.values():
            stack.enter_context(flood_site(site, byte_counts))

        def has_worker_time():
            byte_counts.clear()
            server_s, worker_s = read_cpu_time_s(server_pids), read_cpu_time_s(worker_pids)
            time.sleep(3)
            ratio = (read_cpu_time_s(worker_pids) - worker_s) / (
                read_cpu_time_s(server_pids) - server_s
            )
            print(f"workers' CPU time per servers': {ratio:.3f}")
            return ratio > 0.04 and len(byte_counts) == SITE_COUNT

        wait_until(has_worker_time)
