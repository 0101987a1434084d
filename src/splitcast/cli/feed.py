"""`splitcast feed`."""

import logging
import threading
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import IO, Any

import click

from splitcast.cli.options import EXISTING_FILE, directory_argument
from splitcast.cli.source import add_source_options, pop_description
from splitcast.cluster.feeder import FeedClock, Feeder, create_file_source, create_synthetic_source
from splitcast.cluster.history import find_unknown_detectors
from splitcast.cluster.inventory import InventoryCache, read_inventory
from splitcast.errors import InputError
from splitcast.ingest.files import read_readings_file
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.region.manifest_file import MANIFEST_FILE, read_manifest
from splitcast.region.membership import get_detector_owners
from splitcast.region.topology import extract_site_manifests
from splitcast.simulation.traffic import SiteTraffic

UTC_TIME = click.DateTime(["%Y-%m-%d", "%Y-%m-%dT%H:%M:%S", "%Y-%m-%dT%H:%M:%SZ"])


@click.command()
@directory_argument
@click.option("--readings", type=EXISTING_FILE, help="File to replay.")
@click.option("--speed", type=click.FloatRange(0, min_open=True), default=1.0, help="Replay speed.")
@click.option("--start", type=UTC_TIME, help="First interval to replay, in UTC.")
@click.option("--end", type=UTC_TIME, help="End of the replay, in UTC.")
@click.option(
    "--acknowledgments", type=click.File("ab"), help="Append acknowledged readings as JSON lines."
)
@add_source_options(["start"], hidden=True)
def feed_readings(
    directory: Path,
    readings: Path | None,
    speed: float,
    start: datetime | None,
    end: datetime | None,
    acknowledgments: IO[bytes] | None,
    **options: Any,
) -> None:
    """Send live synthetic readings, or replay a file, to the sites of DIRECTORY/cluster.json."""
    logging.basicConfig(format="%(asctime)s %(message)s")
    manifest = read_manifest(directory / MANIFEST_FILE)
    parameters = manifest.parameters
    # A removed site is listed until `cluster up` restarts.
    sites = [site for site in read_inventory(directory) if site.site_id in manifest.sites]
    interval_s = parameters.interval_s
    if readings:
        block, _ = read_readings_file(
            readings,
            parameters.time_zone,
            parameters.target,
            parameters.unit,
            pop_description(options),
            list(get_detector_owners(manifest)),
            interval_s,
            parameters.speed_unit,
        )
        if unknown_ids := find_unknown_detectors(manifest, block):
            logging.warning("skipping %d unknown detectors: %s", len(unknown_ids), unknown_ids[:5])
        first = start.replace(tzinfo=UTC).timestamp() if start else block.timestamps[0]
        first_timestamp = int(first) // interval_s * interval_s
        end_time = end.replace(tzinfo=UTC).timestamp() if end else block.timestamps[-1] + interval_s
        if not ((first_timestamp <= block.timestamps) & (block.timestamps < end_time)).any():
            span = " to ".join(map(format_timestamp, block.timestamps[[0, -1]].tolist()))
            raise InputError(f"{readings} has no reading from --start to --end; it spans {span}")
        clock = FeedClock(first_timestamp, time.time(), speed)
        sources = {
            key: create_file_source(block, site.detectors) for key, site in manifest.sites.items()
        }
    elif not parameters.synthetic:
        raise InputError(f"{directory} was not created with --sites; pass --readings")
    elif start or end or speed != 1:
        raise InputError("--speed, --start and --end need --readings")
    else:
        first_timestamp, end_time, clock = None, float("inf"), FeedClock()
        sources = {
            key: create_synthetic_source(SiteTraffic(excerpt, key), interval_s)
            for key, excerpt in extract_site_manifests(manifest).items()
        }
    inventory = InventoryCache(directory)
    feeder = Feeder(clock, parameters, threading.Event(), end_time, acknowledgments, inventory)
    threads = [feeder.start_site(site, sources[site.site_id], first_timestamp) for site in sites]
    for thread in threads:
        thread.join()
    if site_ids := sorted(feeder.refusing_site_ids):
        raise InputError(f"these sites refused the feed: {', '.join(site_ids)}")
