"""Measure the CPU, memory, disk writes and peer traffic of a region directory's running sites."""

import argparse
import time
from pathlib import Path

import psutil

from splitcast.cluster.inventory import ClusterSite, read_inventory
from splitcast.cluster.site_requests import request_json


def find_processes(site: ClusterSite) -> list[psutil.Process]:
    """Find the worker by its peer port, since cluster.json has no pid for a `site run`."""
    (pid,) = (
        connection.pid
        for connection in psutil.net_connections("tcp")
        if connection.status == psutil.CONN_LISTEN and connection.laddr.port == site.peer_port
    )
    worker = psutil.Process(pid)
    return [worker.parent(), worker]


def read_counters(site: ClusterSite, processes: list[psutil.Process]) -> tuple[float, ...]:
    """Return (monotonic time, CPU time, update count, bytes written to disk, peer bytes sent)."""
    status = request_json(site, "/v1/status")
    return (
        time.monotonic(),
        sum(sum(process.cpu_times()[:2]) for process in processes),
        status["update_count"],
        sum(process.io_counters().write_bytes for process in processes),
        status["peer_bytes_sent"],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--duration", type=float, default=120, help="seconds")
    arguments = parser.parse_args()
    sites = sorted(read_inventory(arguments.directory), key=lambda site: len(site.neighbors))
    processes = list(map(find_processes, sites))
    initial_counters = list(map(read_counters, sites, processes))
    time.sleep(arguments.duration)
    for site, pair, initial in zip(sites, processes, initial_counters, strict=True):
        elapsed_s, cpu_s, update_count, written_bytes, sent_bytes = (
            end - start for start, end in zip(initial, read_counters(site, pair), strict=True)
        )
        state_bytes = sum(512 * path.stat().st_blocks for path in Path(site.directory).rglob("*"))
        memories = [process.memory_full_info() for process in pair]
        print(
            f"{site.site_id}: {len(site.neighbors)} neighbors, "
            f"{update_count / elapsed_s:.2f} updates/s, {state_bytes / 1e6:.0f} MB on disk, "
            f"{cpu_s / elapsed_s:.1%} of a core, "
            f"{sum(each.uss for each in memories) / 1e6:.0f} MB private, "
            f"{sum(each.pss for each in memories) / 1e6:.0f} MB PSS, "
            f"{written_bytes / elapsed_s * 86_400 / 1e9:.1f} GB written/day, "
            f"{sent_bytes / elapsed_s / 1e3:.1f} KB/s sent, "
            f"{sent_bytes / elapsed_s * 30 * 86_400 / 1e9:.0f} GB sent/30 days"
        )


if __name__ == "__main__":
    main()
