"""Poll every site's status and write probe readings, and add both to a record.

Each probe reading goes to its own cell in the hours before the region was created, which the
live feed never writes. Its flow has a fractional part, which no synthetic count has, so an
export shows whether that very write survived. Each replica of a site gets its own polls and writes,
and more of them, because a failover lasts under a second.
"""

import random
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from itertools import product
from pathlib import Path

import click

from verification.client import SiteClient
from verification.clock import get_time
from verification.record import ReadingWrite, append_events, write_region
from verification.region import Region, Site, list_replicas, load_region
from verification.threads import run_threads

REPLICA_WRITE_PERIOD_S = 0.25
STEP_POLL_PERIOD_S = 0.05


def get_probe_timestamps(region: Region) -> range:
    """Return the timestamps that probe readings may use, newest first."""
    newest = (region.created_at - region.probe_age_s) // region.interval_s * region.interval_s
    return range(newest, newest - 6 * 3600, -region.interval_s)


def write_probe_reading(client: SiteClient, detector_id: str, timestamp: int) -> ReadingWrite:
    flow = random.randrange(5, 30) + random.choice((0.25, 0.5, 0.75))
    sent_at = get_time()
    status, reply = client.post_readings(detector_id, {timestamp: flow})
    acknowledged = 200 <= status < 300 and reply["accepted"] == 1
    return ReadingWrite(
        site_id=client.site.site_id,
        sent_at=sent_at,
        received_at=get_time(),
        detector_id=detector_id,
        timestamp=timestamp,
        flow=flow,
        status=status,
        acknowledged=acknowledged,
        error="" if acknowledged else str(reply)[:200],
        replica_number=client.site.replica_number,
    )


@contextmanager
def observe_region(
    region: Region, record_directory: Path, period_s: float = 1.0, name: str = "0"
) -> Iterator[None]:
    """Poll and write once per period_s and site, on average, until the context exits."""
    write_region(record_directory, region)
    stopped = threading.Event()

    def wait_for_next_request(mean_delay_s: float = period_s) -> bool:
        return not stopped.wait(mean_delay_s * random.uniform(0.5, 1.5))

    def poll_site(site: Site) -> None:
        with SiteClient(site) as client:
            while wait_for_next_request():
                if poll := client.poll_status():
                    append_events(record_directory, [poll], name)

    def poll_steps(replica: Site) -> None:
        with SiteClient(replica) as client:
            while replica.replica_number and wait_for_next_request(STEP_POLL_PERIOD_S):
                append_events(record_directory, [client.poll_step()], name)

    timestamps = get_probe_timestamps(region)
    cells = {site.site_id: product(timestamps, site.detectors) for site in region.sites}

    def write_readings(site: Site) -> None:
        delay_s = REPLICA_WRITE_PERIOD_S if site.replica_number else period_s
        with SiteClient(site, timeout_s=15.0) as client:
            while wait_for_next_request(delay_s) and (cell := next(cells[site.site_id], None)):
                timestamp, detector_id = cell
                write = write_probe_reading(client, detector_id, timestamp)
                append_events(record_directory, [write], name)

    threads = [
        threading.Thread(target=target, args=(site,), daemon=True)
        for site in list_replicas(region.sites)
        for target in (poll_site, poll_steps, write_readings)
    ]
    with run_threads(threads, stopped):
        yield


@click.command(help=__doc__)
@click.argument("region_directory", type=Path)
@click.argument("record_directory", type=Path)
@click.option("--cluster-file", "cluster_files", type=Path, multiple=True)
@click.option("--duration", "duration_s", default=60.0, show_default=True)
@click.option("--period", "period_s", default=1.0, show_default=True)
@click.option("--probe-age", "probe_age_s", default=Region.probe_age_s, help="In seconds.")
@click.option("--name", default="0", help="Name of this observer in the record.")
def main(
    region_directory, record_directory, cluster_files, duration_s, period_s, probe_age_s, name
) -> None:
    region = replace(load_region(region_directory, cluster_files), probe_age_s=probe_age_s)
    with observe_region(region, record_directory, period_s, name):
        time.sleep(duration_s)


if __name__ == "__main__":
    main()
