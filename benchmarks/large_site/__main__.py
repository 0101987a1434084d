"""Measure one large site at each of several sizes: 28 days, three quantities, 100 posts a minute.

    python -m benchmarks.large_site --detectors 200,2000,20000,40000 --site-cpus 0-3

The site and its neighbors run on --site-cpus. A size takes about 7 minutes, and 1.3 MB of disk per
detector. The last line is JSON.
"""

import json
import math
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import click
from rich.console import Console
from rich.table import Table

from benchmarks.large_site.events import Operator
from benchmarks.reference_load.deployment import (
    create_run_directory,
    run_splitcast,
    wait_until_joint,
)
from benchmarks.reference_load.freshness import Probe, measure_freshness_s
from benchmarks.reference_load.national import layout as national
from benchmarks.reference_load.national.batches import BatchWindow, list_blocks
from benchmarks.reference_load.national.feed import Post, plan_streams, run_feed
from benchmarks.reference_load.national.region import prepare_region
from benchmarks.reference_load.national.scenario import MIN_PROBE_RESPONSE
from benchmarks.reference_load.national.traffic import NationalTraffic
from benchmarks.reference_load.sampling import measure_pss_mb, sample_site
from splitcast.cli.cluster import parse_cpu_list
from splitcast.region.manifest import Manifest
from splitcast.simulation.topology import build_roads, generate_lattice
from verification.client import SiteClient
from verification.collect import list_saved_steps, read_audit
from verification.region import Region, Site

START_TIMEOUT_S, WARM_UP_S = 600.0, 20.0
# A probe rewrites stored readings, so the costs are measured before the probes. That period holds
# at least one whole set of batches, and the probes' period one new origin.
QUIET_S, PROBED_S, EVENT_S = 70.0, 60.0, 20.0
PROBE_PERIOD_S = 3.7  # so that the probes meet every phase of the steps and of the minute
WATCHED_STREAM_PERIOD = 3  # the forecasts of every third post of the feed are watched too
EVENTS = ("correct_old_reading", "import_old_day", "add_link", "add_detector")


def generate_layout(detector_count: int, neighbor_count: int) -> national.Layout:
    """A hub like the national load's, whose neighbors have no other edge."""
    generator = random.Random(0)
    centers, _ = generate_lattice(neighbor_count + 1, generator)
    middle = sum(centers.values()) / len(centers)
    hub_id, *leaf_ids = sorted(centers, key=lambda key: abs(centers[key] - middle))
    neighbors = {key: {hub_id} for key in leaf_ids} | {hub_id: set(leaf_ids)}
    counts = dict.fromkeys(centers, national.MIN_DETECTOR_COUNT) | {hub_id: detector_count}
    topology = build_roads(centers, neighbors, counts)
    dead_durations_s = {
        key: generator.randrange(national.MIN_DEAD_S, national.MAX_DEAD_S)
        for key in generator.sample(topology.site_detectors[hub_id], detector_count // 3)
    }
    delays_s = dict.fromkeys(centers, float(national.MIN_FEED_DELAY_S))
    return national.Layout(0, topology, hub_id, leaf_ids[:1], dead_durations_s, delays_s)


def wait_for_forecasts(
    cluster: subprocess.Popen, directory: Path, layout: national.Layout, log_path: Path
) -> tuple[Region, Site, float]:
    """Return the seconds from the start of `cluster` until each live detector has a forecast."""
    start, live_ids = time.monotonic(), layout.list_live_detectors(layout.hub_id)
    region, _ = wait_until_joint(directory, cluster, log_path, timeout_s=0)
    while time.monotonic() < start + START_TIMEOUT_S:
        hub = next(site for site in region.sites if site.site_id == layout.hub_id)
        with SiteClient(hub) as client:
            forecasts = client.send_request("/v1/forecast")[1].get("forecasts")
        if forecasts and all(forecasts[key][0] is not None for key in live_ids):
            duration_s = time.monotonic() - start
            region, _ = wait_until_joint(directory, cluster, log_path)
            return region, next(x for x in region.sites if x.site_id == hub.site_id), duration_s
        time.sleep(0.25)
    raise click.ClickException(f"{layout.hub_id} has not started in {START_TIMEOUT_S:g} s")


def run_probes(hub: Site, unused_probes: list[Probe], duration_s: float) -> float:
    """Return the longest time from an acknowledgment to its forecast. It consumes the probes."""
    probes = [
        unused_probes.pop()._replace(delay_s=index * PROBE_PERIOD_S)
        for index in range(int(duration_s / PROBE_PERIOD_S) + 1)
    ]
    with ThreadPoolExecutor(len(probes)) as executor:
        results = executor.map(lambda x: measure_freshness_s(hub, national.INTERVAL_S, x), probes)
        return max(duration_s for duration_s, _ in results)


def measure_period(hub: Site, probes: list[Probe], duration_s: float, manifest: Manifest) -> dict:
    before, start_time = sample_site(hub), time.time()
    freshness_s = run_probes(hub, probes, duration_s) if probes else time.sleep(duration_s)
    after = sample_site(hub)
    elapsed_s = after.status.received_at - before.status.received_at
    update_count = after.status.update_count - before.status.update_count
    return {
        "steps": range(before.status.step or 0, after.status.step or 0),
        "times": (start_time, time.time()),
        "freshness_s": freshness_s,
        "update_fraction": update_count * manifest.parameters.step_period_s / elapsed_s,
        "cores": (after.cpu_s - before.cpu_s) / elapsed_s,
        "written_gb_per_day": (after.written_bytes - before.written_bytes) / elapsed_s * 86400e-9,
        "memory_gb": measure_pss_mb(hub) / 1000,
    }


def summarize_posts(posts: list[Post], periods: dict[str, tuple[float, float]]) -> dict:
    """Return the failures, and by the prefix of each period, the watched posts' longest delay."""
    if failed := sorted((post.sent_at, post.error) for post in posts if post.error):
        first, last = (time.strftime("%X", time.localtime(failed[index][0])) for index in (0, -1))
        click.echo(f"posts failed from {first} to {last}, first with {failed[0][1]}", err=True)
    figures: dict[str, float] = {"failed_post_count": len(failed)}
    for prefix, (start, end) in periods.items():
        delays_s = [x.freshness_s for x in posts if x.freshness_s and start <= x.received_at < end]
        figures[f"{prefix}feed_freshness_s"] = max(delays_s, default=math.nan)
    return figures


def measure_site(
    layout: national.Layout, kept_directory: Path | None, cpus: list[int], options: dict
) -> dict:
    live_ids = layout.list_live_detectors(layout.hub_id)
    probe_count = int((PROBED_S + EVENT_S * len(EVENTS)) / PROBE_PERIOD_S) + len(EVENTS) + 1
    probe_ids = random.Random(0).sample(live_ids, probe_count)
    with create_run_directory(kept_directory) as (directory, log_path):
        all_cpus = sorted({*cpus, *os.sched_getaffinity(0)})
        manifest, ends = prepare_region(
            directory, layout, options["base_port"], bool(kept_directory), all_cpus, log_path
        )
        arguments = ["cluster", "up", directory, "--no-restart"]
        with run_splitcast(arguments, cpus, log_path) as cluster:
            region, hub, first_start_s = wait_for_forecasts(cluster, directory, layout, log_path)
            figures = {"first_start_s": first_start_s}
            streams = plan_streams(
                layout, manifest, region, ends, options["posts"], {*probe_ids}, options["by_road"]
            )
            streams = [
                replace(item, is_probed=item.site == hub and index % WATCHED_STREAM_PERIOD == 0)
                for index, item in enumerate(streams)
            ]
            derive = NationalTraffic(layout, manifest, hub.site_id).derive_covariates
            probes = [Probe(hub.site_id, key, 0, MIN_PROBE_RESPONSE, derive) for key in probe_ids]
            operator = Operator(log_path.parent, layout, manifest, region, cpus)
            with run_feed(streams, "") as feed, ThreadPoolExecutor(1) as executor:
                time.sleep(WARM_UP_S)
                figures |= measure_period(hub, [], QUIET_S, manifest)
                period = measure_period(hub, probes, PROBED_S, manifest)
                figures["freshness_s"] = period["freshness_s"]
                times = {"": (figures.pop("times")[0], period["times"][1])}
                for name in EVENTS:
                    event = executor.submit(getattr(operator, name))
                    period = measure_period(hub, probes, EVENT_S, manifest)
                    times[f"{name}_"] = period["times"]
                    figures |= {
                        f"{name}_{x}": period[x] for x in ("freshness_s", "update_fraction")
                    }
                    if (duration_s := event.result()) is not None:
                        figures[f"{name}_s"] = duration_s
                figures["detector_batches_per_min"] = BatchWindow(
                    manifest.parameters, figures.pop("steps")
                ).compute_detector_rate(
                    list_saved_steps(read_audit(hub)), list_blocks(manifest, hub.site_id), live_ids
                )
                figures |= operator.time_tools(options["has_backup"])
                figures["failed_operation_count"] = operator.failure_count
                feed.request_stop()
                figures |= summarize_posts(feed.wait_for_posts(), times)
        (directory / "cluster.json").unlink(missing_ok=True)
        with run_splitcast(arguments, cpus, log_path) as cluster:
            figures["restart_s"] = wait_for_forecasts(cluster, directory, layout, log_path)[2]
    return figures


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--detectors", "sizes", default="200,2000,20000,40000", help="Comma-separated sizes.")
@click.option("--neighbors", "neighbor_count", default=6, help="Each has 10 detectors.")
@click.option("--posts", default=national.HUB_POST_COUNT, help="Posts per minute.")
@click.option("--road-posts", "by_road", is_flag=True, help="Give each post one road segment.")
@click.option(
    "--backup/--no-backup", "has_backup", default=True, help="It needs 0.8 MB more per detector."
)
@click.option("--site-cpus", type=parse_cpu_list, default="0-3", metavar="LIST")
@click.option("--base-port", default=20000, help="First port of a new region.")
@click.option("--keep", "directory", type=Path, help="Keep the regions here, for later runs.")
def main(sizes, neighbor_count, site_cpus, directory, **options) -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(site_cpus) or site_cpus)
    results = {}
    for size in sizes.split(","):
        layout = generate_layout(int(size), neighbor_count)
        kept_directory = directory and directory / f"{size}-{neighbor_count}"
        results[size] = measure_site(layout, kept_directory, site_cpus, options)
    table = Table("Detectors", *results, box=None)
    for name in results[size]:
        table.add_row(name, *(f"{figures[name]:.3g}" for figures in results.values()))
    Console().print(table)
    print(json.dumps(results))


if __name__ == "__main__":
    main()
