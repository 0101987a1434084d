"""Add the audit logs and the exported probe readings of a region's local sites to a record."""

import csv
import json
import os
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import click
import numpy as np

from verification.clock import get_time
from verification.observer import get_probe_timestamps
from verification.record import (
    FeedPost,
    Reading,
    SavedStep,
    SiteEvidence,
    read_events,
    write_site_evidence,
)
from verification.region import Region, Site, list_replicas, load_region

SITE_COMMAND = [sys.executable, "-m", "splitcast", "site"]
AUDIT_DELAY_S = 11.0
MAX_EXPORT_GAP_S = 3600  # timestamps that are further apart get separate exports


def read_audit(site: Site) -> dict:
    return json.loads(subprocess.check_output([*SITE_COMMAND, "audit", site.directory, "--json"]))


def read_saved_steps(site: Site) -> list[SavedStep]:
    return list_saved_steps(read_audit(site))


def list_saved_steps(audit: dict) -> list[SavedStep]:
    return [
        SavedStep(
            step=entry["step"],
            update_count=entry["update_count"],
            gradients=[
                (item["neighbor"], item["batch_step"]) for item in entry["gradients_applied"]
            ],
            recipients=sorted({message["neighbor"] for message in entry["messages_sent"]}),
            trained_blocks=entry.get("trained_blocks", []),
        )
        for entry in audit["steps"]
    ]


def export_readings(site: Site, timestamps: range) -> list[tuple[str, int, float]]:
    by_text = {f"{datetime.fromtimestamp(value, UTC):%FT%TZ}": value for value in timestamps}
    command = [*SITE_COMMAND, "export", site.directory, "--allow-outdated", "--start", min(by_text)]
    command += ["--end", f"{datetime.fromtimestamp(max(timestamps) + 1, UTC):%FT%TZ}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        lines = [line for line in process.stdout if line.partition(",")[0] in by_text]
    if process.returncode:
        return []  # it has printed the cause, and each acknowledged reading violates P9
    return [
        (detector_id, by_text[text], float(flow))
        for text, detector_id, flow, *_ in csv.reader(lines)
        if flow
    ]


def export_feed_readings(site: Site, timestamps: list[int]) -> list[Reading]:
    """Export all quantities of the periods that contain the sorted timestamps."""
    readings, gaps = [], np.flatnonzero(np.diff(timestamps) > MAX_EXPORT_GAP_S)
    for period in np.split(timestamps, gaps + 1) if timestamps else []:
        start, end = (f"{datetime.fromtimestamp(x, UTC):%FT%TZ}" for x in period[[0, -1]] + (0, 1))
        command = [*SITE_COMMAND, "export", site.directory, "--allow-outdated"]
        command += ["--start", start, "--end", end]
        text = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
        readings += [
            (
                row["detector_id"],
                int(datetime.fromisoformat(row["timestamp"]).timestamp()),
                *(float(row[x]) if row.get(x) else None for x in ("flow", "speed", "occupancy")),
            )
            for row in csv.DictReader(text.splitlines())
        ]
    return readings


def collect_site(
    site: Site,
    feed_timestamps: list[int],
    timestamps: range,
    record_directory: Path,
    started_at: float,
) -> None:
    evidence = SiteEvidence(
        site.site_id,
        started_at,
        read_saved_steps(site),
        export_readings(site, timestamps),
        site.replica_number,
        export_feed_readings(site, feed_timestamps),
    )
    write_site_evidence(record_directory, evidence)


def collect_evidence(region: Region, record_directory: Path, host: str | None = None) -> None:
    """Call this after the clients have stopped, and before the bounded audit logs wrap.

    A replica's audit log follows within AUDIT_DELAY_S, for which it must run on without clients.
    """
    replicas = [each for each in list_replicas(region.sites) if host in (None, each.host)]
    collect = partial(
        collect_site,
        timestamps=get_probe_timestamps(region),
        record_directory=record_directory,
        started_at=get_time(),
    )
    fed = defaultdict(set)
    for post in read_events(record_directory, FeedPost):
        fed[post.site_id].update(reading[1] for reading in post.readings)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), get_context("spawn")) as executor:
        list(executor.map(collect, replicas, (sorted(fed[each.site_id]) for each in replicas)))


@click.command(help=__doc__)
@click.argument("region_directory", type=Path)
@click.argument("record_directory", type=Path)
@click.option("--cluster-file", "cluster_files", type=Path, multiple=True)
@click.option("--host", help="Only the sites and replicas of this host.")
@click.option("--probe-age", "probe_age_s", default=Region.probe_age_s, help="The observer's.")
def main(region_directory, record_directory, cluster_files, host, probe_age_s) -> None:
    region = replace(load_region(region_directory, cluster_files), probe_age_s=probe_age_s)
    collect_evidence(region, record_directory, host)


if __name__ == "__main__":
    main()
