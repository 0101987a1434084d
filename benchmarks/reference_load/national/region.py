"""Create the national region and its history.

A run changes the region, so a region that is kept has a copy from before its first start, from
which each later run begins.
"""

import csv
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import lru_cache
from multiprocessing import get_context
from pathlib import Path

import click

from benchmarks.reference_load.deployment import create_region
from benchmarks.reference_load.national.layout import HISTORY_S, INTERVAL_S, OUTAGE_S, Layout
from benchmarks.reference_load.national.traffic import NationalTraffic
from splitcast.region.manifest import Manifest
from splitcast.region.manifest_file import read_manifest
from splitcast.region.topology import Topology
from splitcast.schema.time_grid import HOUR_S
from splitcast.storage.readings.store import ReadingStore

INITIAL_DIRECTORY = "initial"
STATE_FILE = "national.json"
MAX_TASK_CELL_COUNT = 8_000_000  # intervals times detectors; such a task needs about 0.6 GB

_worker_inputs: tuple[Layout, Manifest, Path]


def write_table(path: Path, header: str, rows: Iterable[Iterable]) -> None:
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header.split(","), *rows])


def write_topology(directory: Path, topology: Topology) -> None:
    directory.mkdir()
    detectors = [
        (key, site_id, *topology.coordinates[key])
        for site_id, keys in topology.site_detectors.items()
        for key in keys
    ]
    links = [(link.from_detector, link.to_detector, link.distance_m) for link in topology.links]
    edges = [(a, b) for a, others in topology.site_neighbors.items() for b in others if a < b]
    write_table(directory / "detectors.csv", "detector_id,site_id,latitude,longitude", detectors)
    write_table(directory / "links.csv", "from_detector,to_detector,distance_m", links)
    write_table(directory / "site_links.csv", "site_a,site_b", edges)


def _initialize_worker(cpus: list[int], layout: Layout, manifest: Manifest, path: Path) -> None:
    global _worker_inputs
    os.sched_setaffinity(0, cpus)
    _worker_inputs = layout, manifest, path


@lru_cache(maxsize=2)
def _create_traffic(site_id: str) -> NationalTraffic:
    return NationalTraffic(*_worker_inputs[:2], site_id)


def _write_history_part(task: tuple[str, int, int]) -> None:
    site_id, start, end = task
    block = _create_traffic(site_id).generate_readings(start, end)
    with closing(
        ReadingStore(_worker_inputs[2] / "sites" / site_id / "state", INTERVAL_S)
    ) as store:
        store.write_block(block, imported=False)


def write_history(
    directory: Path,
    layout: Layout,
    manifest: Manifest,
    start: int,
    ends: dict[str, int],
    cpus: list[int],
) -> None:
    """Store each site's readings from `start` to ends[site_id]. Large sites use several CPUs."""
    tasks = []
    for site_id, end in ends.items():
        hourly_cell_count = len(manifest.sites[site_id].detectors) * HOUR_S // INTERVAL_S
        span_s = max(1, MAX_TASK_CELL_COUNT // hourly_cell_count) * HOUR_S
        tasks += [(site_id, first, min(first + span_s, end)) for first in range(start, end, span_s)]
    # Each store has one writer at a time, so the parts of the large sites are spread among all.
    order = {site_id: index / len(ends) for index, site_id in enumerate(ends)}
    tasks.sort(key=lambda task: (task[1] - start + order[task[0]] * (task[2] - task[1]), task[0]))
    arguments = cpus, layout, manifest, directory
    with ProcessPoolExecutor(len(cpus), get_context("fork"), _initialize_worker, arguments) as pool:
        list(pool.map(_write_history_part, tasks))


def copy_region(source: Path, target: Path) -> None:
    target.mkdir(exist_ok=True)
    shutil.rmtree(target / "sites", ignore_errors=True)
    (target / "cluster.json").unlink(missing_ok=True)
    subprocess.run(["cp", "-a", source / "sites", source / "region.toml", target], check=True)


def prepare_region(
    directory: Path,
    layout: Layout,
    base_port: int,
    is_kept: bool,
    cpus: list[int],
    log_path: Path,
) -> tuple[Manifest, dict[str, int]]:
    """Return the manifest, and the time at which each site's history ends and its feed begins."""
    topology, state_path = layout.topology, directory / INITIAL_DIRECTORY / STATE_FILE
    identity = [layout.seed, len(topology.site_detectors), len(topology.list_detectors())]
    if state_path.exists():
        state = json.loads(state_path.read_text())
        if state["identity"] != identity:
            raise click.UsageError(f"--region {directory} has another --sites, --size or --seed")
        copy_region(state_path.parent, directory)
        manifest = read_manifest(directory / "region.toml")
    elif (directory / "region.toml").exists():
        raise click.UsageError(f"--region {directory} was not completely created by --national")
    else:
        write_topology(log_path.with_name("topology"), topology)
        options = ["--topology", log_path.with_name("topology"), "--time-zone", "UTC", "--https"]
        options += ["--base-port", base_port, "--seed", layout.seed]
        create_region(directory, options, cpus, log_path)
        manifest = read_manifest(directory / "region.toml")
        end = (manifest.parameters.created_at - OUTAGE_S) // HOUR_S * HOUR_S - HOUR_S
        start = (manifest.parameters.created_at - HISTORY_S) // HOUR_S * HOUR_S
        write_history(directory, layout, manifest, start, dict.fromkeys(manifest.sites, end), cpus)
        state = {"identity": identity, "history_end": end}
        if is_kept:
            copy_region(directory, state_path.parent)
            state_path.write_text(json.dumps(state))
    ends = {
        site_id: int(time.time() - delay_s) // INTERVAL_S * INTERVAL_S
        for site_id, delay_s in layout.feed_delays_s.items()
    }
    ends[layout.hub_id] -= INTERVAL_S  # its last post of a minute is that much later than its first
    ends[layout.city_ids[0]] -= OUTAGE_S
    write_history(directory, layout, manifest, state["history_end"], ends, cpus)
    return manifest, ends
