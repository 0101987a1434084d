"""Measure a large site's history alone: its starts, posts, corrections, memory and writes.

    python -m benchmarks.large_history DIRECTORY --detectors 20000

DIRECTORY gets a hub of the national load with 28 days of three quantities, and keeps it for later
runs. That takes 1.2 MB per detector. The feed is sent as fast as the site takes it, without HTTP.
"""

import os
import resource
import shutil
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import click
import numpy as np

from benchmarks.reference_load.deployment import create_region
from benchmarks.reference_load.national.layout import (
    HISTORY_S,
    HUB_DETECTOR_COUNT,
    Layout,
    generate_layout,
)
from benchmarks.reference_load.national.region import write_history, write_topology
from benchmarks.reference_load.national.traffic import NationalTraffic
from splitcast.history.site_history import SiteHistory
from splitcast.region.blocks import partition_blocks
from splitcast.region.manifest_file import read_manifest
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.store import ReadingStore
from splitcast.system.tuning import configure_process
from splitcast.worker.history_file import HISTORY_DIRECTORY
from splitcast.worker.history_loader import HistoryLoader
from splitcast.worker.screening_file import SCREENING_FILE, ScreeningFile

SITE_COUNT, POST_COUNT = 4, 100
FEED_S = 12 * HOUR_S  # between the end of the history and the region's creation, for later runs


def create_hub(directory: Path, layout: Layout, base_port: int) -> None:
    cpus = sorted(os.sched_getaffinity(0))[:4]
    directory.mkdir(parents=True, exist_ok=True)
    write_topology(directory / "topology", layout.topology)
    options = ["--topology", directory / "topology", "--time-zone", "UTC", "--base-port", base_port]
    create_region(directory / "region", options, cpus, directory / "creation.log")
    manifest = read_manifest(directory / "region/region.toml")
    end = (manifest.parameters.created_at - FEED_S) // HOUR_S * HOUR_S
    write_history(
        directory / "region", layout, manifest, end - HISTORY_S, {layout.hub_id: end}, cpus
    )


def read_counter(file_name: str, name: str) -> int:
    lines = Path("/proc/self", file_name).read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{name}:"))


def read_cpu_s() -> float:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime


class Hub:
    """The hub's store and history in this process."""

    def __init__(self, directory: Path, layout: Layout) -> None:
        configure_process()
        self.manifest = manifest = read_manifest(directory / "region/region.toml")
        self.traffic = NationalTraffic(layout, manifest, layout.hub_id)
        self.state_directory = directory / "region/sites" / layout.hub_id / "state"
        started, cpu_s = time.monotonic(), read_cpu_s()
        self.store = ReadingStore(self.state_directory, 60, exclusive_reads=True)
        keys = manifest.sites[layout.hub_id].detectors
        partition = partition_blocks(keys, manifest.links)
        self.history = SiteHistory(manifest.parameters, keys, manifest.links, None, partition)
        self.loader = HistoryLoader(self.store, self.history)
        self.loader.load_first_blocks()
        first_s = time.monotonic() - started
        self.loader.update_blocks()
        child_kb = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss
        self.start_report = (
            f"{len(partition)} blocks in {time.monotonic() - started:.1f} s, the first in "
            f"{first_s:.1f} s; {read_cpu_s() - cpu_s:.1f} CPU s; peak of the worker "
            f"{read_counter('status', 'VmHWM') >> 10} MB, of a child {child_kb >> 10} MB"
        )

    def post_readings(self, block: ReadingBlock) -> tuple[float, float]:
        """Return the seconds until the post is stored, and from then until the history has it."""
        started = time.monotonic()
        self.store.apply_operation(StoreReadings(time=time.time(), block=block))
        stored = time.monotonic()
        if not self.loader.load_recent_writes():
            self.loader.load_changes()
        return stored - started, time.monotonic() - stored


def select_cells(block: ReadingBlock, row: int, columns: np.ndarray) -> ReadingBlock:
    values = {key: array[row : row + 1, columns] for key, array in block.values.items()}
    keys = tuple(block.detector_ids[column] for column in columns)
    return ReadingBlock(block.timestamps[row : row + 1], keys, values)


def measure_first_start(directory: Path, layout: Layout) -> str:
    state_directory = directory / "region/sites" / layout.hub_id / "state"
    shutil.rmtree(state_directory / HISTORY_DIRECTORY, ignore_errors=True)
    (state_directory / SCREENING_FILE).unlink(missing_ok=True)
    hub = Hub(directory, layout)
    ScreeningFile(state_directory, hub.store).save_if_changed(hub.history)
    sizes = [path.stat().st_size for path in (state_directory / HISTORY_DIRECTORY).iterdir()]
    screening_mb = (state_directory / SCREENING_FILE).stat().st_size >> 20
    return f"{hub.start_report}; history files {sum(sizes) >> 20} MB, screening {screening_mb} MB"


def measure_restart(directory: Path, layout: Layout) -> str:
    hub = Hub(directory, layout)
    times = (hub.history.latest_timestamp or 0) - np.arange(0, HISTORY_S, 600)
    for block in hub.history.blocks:  # as training does in the long run
        block.read_hour_means(times)
        for quantity in ("flow", "speed", "occupancy"):
            block.read_means(times, quantity)
    resident_mb = read_counter("status", "VmRSS") >> 10
    return f"{hub.start_report}; {resident_mb} MB after reading the whole window"


def measure_feed(directory: Path, layout: Layout, minute_count: int) -> str:
    """Each minute has POST_COUNT posts, and the correction of a reading that is 20 days old."""
    hub, generator = Hub(directory, layout), np.random.default_rng(0)
    start = (hub.history.latest_timestamp or 0) + 60
    feed = hub.traffic.generate_readings(start, start + 60 * minute_count)
    live_columns = np.flatnonzero(feed.values["flow"][-1] >= 0)
    cpu_s, written = read_cpu_s(), read_counter("io", "write_bytes")
    durations, correction_durations = [], []

    def correct_reading(timestamp: int, column: int) -> None:
        values = {"flow": np.float32([[generator.integers(1, 50)]])}
        block = ReadingBlock(np.array([timestamp]), (feed.detector_ids[column],), values)
        store_s, _ = hub.post_readings(block)
        start_time = time.monotonic()
        hub.loader.update_blocks()
        correction_durations.append(store_s + time.monotonic() - start_time)

    for row, timestamp in enumerate(feed.timestamps.tolist()):
        arguments = timestamp - 20 * DAY_S, generator.choice(live_columns)
        (corrector := threading.Thread(target=correct_reading, args=arguments)).start()
        for columns in filter(len, np.array_split(live_columns, POST_COUNT)):
            durations.append(hub.post_readings(select_cells(feed, row, columns)))
        corrector.join()
        hub.loader.update_blocks()
        hub.history.get_screening_report(timestamp + 60)
    written_gb = (read_counter("io", "write_bytes") - written) * 1440 / minute_count / 1e9
    (store_ms, load_ms), (_, max_load_ms) = (1000 * x(durations, axis=0) for x in (np.mean, np.max))
    return (
        f"{(read_cpu_s() - cpu_s) / minute_count / 60:.3f} cores; {written_gb:.1f} GB a day; "
        f"a post is stored in {store_ms:.1f} ms, and in the history after {load_ms:.1f} ms more "
        f"({max_load_ms:.0f} at most); a correction takes {np.mean(correction_durations):.1f} s; "
        f"{read_counter('status', 'VmRSS') >> 10} MB"
    )


def run_in_process(function: Callable[..., str], *arguments: object) -> str:
    with ProcessPoolExecutor(1, get_context("fork")) as pool:
        return pool.submit(function, *arguments).result()


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path))
@click.option("--detectors", default=HUB_DETECTOR_COUNT, show_default=True)
@click.option("--minutes", default=32, show_default=True, help="Of the feed; 32 fill a chunk.")
@click.option("--base-port", default=20000, show_default=True)
@click.option("--keep-files", is_flag=True, help="Omit the first start.")
def main(directory: Path, detectors: int, minutes: int, base_port: int, keep_files: bool) -> None:
    layout = generate_layout(SITE_COUNT, detectors / HUB_DETECTOR_COUNT, 0)
    if not (directory / "region").exists():
        create_hub(directory, layout, base_port)
    if not keep_files:
        click.echo(f"first start: {run_in_process(measure_first_start, directory, layout)}")
    if minutes:
        click.echo(f"feed: {run_in_process(measure_feed, directory, layout, minutes)}")
    click.echo(f"restart: {run_in_process(measure_restart, directory, layout)}")


if __name__ == "__main__":
    main()
