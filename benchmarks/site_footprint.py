"""Measure the disk writes and peer traffic of the running sites of a region directory (Linux)."""

import argparse
import time
from pathlib import Path

import psutil

from splitcast.cluster.api_client import request_json
from splitcast.cluster.inventory import ClusterSite, read_inventory


def read_counters(site: ClusterSite) -> tuple[float, int, int, int]:
    """Return (monotonic time, update count, bytes written to disk, peer bytes sent)."""
    status = request_json(site, "/v1/status")
    written_bytes = psutil.Process(site.pid).io_counters().write_bytes
    return time.monotonic(), status["update_count"], written_bytes, status["peer_bytes_sent"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--duration", type=float, default=120, help="seconds")
    arguments = parser.parse_args()
    sites = sorted(read_inventory(arguments.directory), key=lambda site: len(site.neighbors))
    initial_counters = [read_counters(site) for site in sites]
    time.sleep(arguments.duration)
    for site, initial in zip(sites, initial_counters, strict=True):
        elapsed_s, update_count, written_bytes, sent_bytes = (
            end - start for start, end in zip(initial, read_counters(site), strict=True)
        )
        state_bytes = sum(512 * path.stat().st_blocks for path in Path(site.directory).rglob("*"))
        print(
            f"{site.site_id}: {len(site.neighbors)} neighbors, "
            f"{update_count / elapsed_s:.2f} updates/s, {state_bytes / 1e6:.0f} MB on disk, "
            f"{written_bytes / elapsed_s * 86_400 / 1e9:.1f} GB written/day, "
            f"{sent_bytes / elapsed_s / 1e3:.1f} KB/s sent, "
            f"{sent_bytes / elapsed_s * 30 * 86_400 / 1e9:.0f} GB sent/30 days"
        )


if __name__ == "__main__":
    main()
