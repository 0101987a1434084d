"""Run a small national load with its live feed, and print memory and disk use every minute.

Each line has the figures of the hub, and the means of the other sites. The last line has the
latency, and the promises that the responses violated.
"""

import json
import os
import signal
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

import click
import numpy as np
import psutil

from benchmarks.reference_load import deployment
from benchmarks.reference_load.national.feed import plan_streams, run_feed
from benchmarks.reference_load.national.layout import (
    HUB_POST_COUNT,
    MIN_SITE_COUNT,
    generate_layout,
    plan_requests,
)
from benchmarks.reference_load.national.region import prepare_region
from benchmarks.reference_load.sampling import SiteSample, list_processes, sample_sites
from verification.checks.responses import check_responses
from verification.checks.timeline import load_timeline
from verification.latency import build_histogram, summarize_histogram
from verification.load_generator.runner import Workload, generate_load
from verification.region import Site

START_TIMEOUT_S = 600.0
CONNECTIONS_PER_SITE = 10


def measure_disk_mb(directory: Path) -> float:
    """Return the allocated size of the files, which a running site may delete meanwhile."""
    byte_count = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            byte_count += 512 * path.stat().st_blocks
    return byte_count / 1e6


def measure_site(site: Site, directory: Path, first: SiteSample, last: SiteSample) -> dict:
    """PSS also moves with the page cache, and with other processes that share the libraries."""
    sizes: Counter[str] = Counter(pss_mb=0, anonymous_mb=0, descriptors=0)
    for process in list_processes(site):
        with suppress(psutil.NoSuchProcess):
            memory_maps = process.memory_maps()
            sizes["pss_mb"] += sum(item.pss for item in memory_maps) / 1e6
            sizes["anonymous_mb"] += sum(item.anonymous for item in memory_maps) / 1e6
            sizes["descriptors"] += process.num_fds()
    duration_s = last.status.received_at - first.status.received_at
    return {
        **sizes,
        "disk_mb": measure_disk_mb(directory / "sites" / site.site_id),
        "written_gb_per_day": (last.written_bytes - first.written_bytes) / duration_s * 86400 / 1e9,
        "updates_per_s": (last.status.update_count - first.status.update_count) / duration_s,
    }


def format_means(rows: list[dict]) -> str:
    return " ".join(f"{key}={np.mean([row[key] for row in rows]):.2f}" for key in rows[0])


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--sites", "site_count", type=click.IntRange(MIN_SITE_COUNT), default=40)
@click.option("--size", default=0.1, help="The factor on the detectors of the hub and the cities.")
@click.option("--rate", default=2000.0, help="Requests per second.")
@click.option("--minutes", "minute_count", default=60)
@click.option("--base-port", default=23500)
def main(site_count, size, rate, minute_count, base_port):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cpus, layout = sorted(os.sched_getaffinity(0)), generate_layout(site_count, size, seed=0)
    workload = Workload(
        rate, 60.0 * minute_count, connection_count=CONNECTIONS_PER_SITE * site_count
    )
    with ExitStack() as stack:
        directory, log_path = stack.enter_context(deployment.create_run_directory(None))
        manifest, history_ends = prepare_region(directory, layout, base_port, False, cpus, log_path)
        arguments = ["cluster", "up", directory, "--no-restart"]
        supervisor = stack.enter_context(deployment.run_splitcast(arguments, cpus, log_path))
        region, _ = deployment.wait_until_joint(directory, supervisor, log_path, START_TIMEOUT_S)
        streams = plan_streams(layout, manifest, region, history_ends, HUB_POST_COUNT, ())
        feed = stack.enter_context(run_feed(streams, interrupted_site_id=""))
        record_directory, site_loads = (
            log_path.with_name("record"),
            plan_requests(layout, workload, {}),
        )
        load = stack.enter_context(generate_load(region, workload, record_directory, site_loads))
        start, samples = time.monotonic(), sample_sites(region)
        for minute in range(1, minute_count + 1):
            time.sleep(max(start + 60 * minute - time.monotonic(), 0))
            previous, samples = samples, sample_sites(region)
            rows = {
                site.site_id: measure_site(site, directory, first, last)
                for site, first, last in zip(region.sites, previous, samples, strict=True)
            }
            hub = format_means([rows.pop(layout.hub_id)])
            click.echo(f"minute={minute} hub: {hub} others: {format_means([*rows.values()])}")
        load.wait_for_summary()
        feed.request_stop()
        posts, timeline = feed.wait_for_posts(), load_timeline(record_directory)
        summary = summarize_histogram(build_histogram(timeline.requests)) | {
            "post_count": len(posts),
            "failed_posts": Counter(post.error for post in posts if post.error),
            "violations": {
                finding.description: int(finding.violation_count)
                for finding in check_responses(timeline)
                if finding.violation_count
            },
        }
        click.echo(json.dumps(summary))


if __name__ == "__main__":
    main()
