"""Time the starts of the national load's hub, with its 400-site manifest and 150 neighbors.

    python -m benchmarks.large_site.starts DIRECTORY --cpus 0-7

A run has a first start, a restart after a kill, and a restart that finds --feed-hours of readings
which its history files lack. The page cache stays intact. DIRECTORY keeps the region for later
runs, and needs 1.2 MB per detector. Each start prints one line of JSON, with the seconds from
`cluster up` to each phase, and the core-seconds of --cpus until every detector is forecast.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from datetime import datetime
from pathlib import Path
from urllib.parse import quote

import click
import numpy as np
import psutil

from benchmarks.large_history import select_cells
from benchmarks.reference_load.deployment import create_region, run_splitcast
from benchmarks.reference_load.national import layout as national
from benchmarks.reference_load.national.region import write_history, write_topology
from benchmarks.reference_load.national.traffic import NationalTraffic
from splitcast.cli.cluster import parse_cpu_list
from splitcast.cluster.inventory import describe_site
from splitcast.region.manifest import Manifest
from splitcast.region.manifest_file import read_manifest
from splitcast.schema.time_grid import HOUR_S
from splitcast.storage.readings.changes import ChangePlanner, run_operations
from splitcast.storage.readings.operations import StoreReadings
from splitcast.storage.readings.store import ReadingStore
from splitcast.storage.steps.checkpoints import initialize_checkpoints
from splitcast.worker.history_file import HISTORY_DIRECTORY
from splitcast.worker.screening_file import SCREENING_FILE
from verification.client import SiteClient
from verification.region import Site

TIMEOUT_S, POLL_PERIOD_S = 600.0, 0.1
POSTED_MINUTE_COUNT = 8  # at the end of a feed, whose posts are then appendices of their chunks
LOGGED_PHASES = "engine started", "site started", "serving forecasts"
CPU_STATES = "user", "nice", "system", "iowait", "steal", "idle"


class Hub:
    """The hub of the region in `directory`, which is created if it does not exist."""

    def __init__(self, directory: Path, layout: national.Layout, base_port: int) -> None:
        self.directory, self.layout = directory, layout
        region, cpus = directory / "region", sorted(os.sched_getaffinity(0))
        if is_new := not region.exists():
            directory.mkdir(parents=True, exist_ok=True)
            write_topology(directory / "topology", layout.topology)
            options = ["--topology", directory / "topology", "--time-zone", "UTC", "--https"]
            create_region(region, [*options, "--base-port", base_port], cpus, directory / "log")
        self.manifest: Manifest = read_manifest(region / "region.toml")
        entry, site_directory = self.manifest.sites[layout.hub_id], region / "sites" / layout.hub_id
        if is_new:
            end = self.manifest.parameters.created_at // HOUR_S * HOUR_S
            start, ends = end - national.HISTORY_S, {layout.hub_id: end}
            write_history(region, layout, self.manifest, start, ends, cpus)
        self.state_directory = site_directory / "state"
        site = describe_site(site_directory, entry)
        fields = site.site_id, site.url, site.read_token, site.write_token
        self.site = Site(*fields, [*entry.neighbors], [*entry.detectors], site.directory, None)

    def link_sites(self, name: str, site_ids: list[str]) -> Path:
        """Return a directory in which `cluster up` finds only the sites of `site_ids`."""
        shutil.rmtree(directory := self.directory / name, ignore_errors=True)
        (directory / "sites").mkdir(parents=True)
        for path in ("region.toml", *(f"sites/{site_id}" for site_id in site_ids)):
            (directory / path).symlink_to((self.directory / "region" / path).resolve())
        return directory

    def reset_state(self, end: int) -> None:
        """Leave only the readings before `end`."""
        with closing(ReadingStore(self.state_directory, national.INTERVAL_S)) as store:
            planner = ChangePlanner(store, len(self.site.detectors))
            run_operations(store.apply_operation, planner.plan_deletion(end, None, None))
            changes = store.list_changes()
            run_operations(store.apply_operation, planner.plan_finalization(changes, time.time()))
        self.store_feed(end)
        for name in (HISTORY_DIRECTORY, "checkpoints", "archive"):
            shutil.rmtree(self.state_directory / name, ignore_errors=True)
        initialize_checkpoints(self.state_directory)
        (self.state_directory / SCREENING_FILE).unlink(missing_ok=True)

    def store_feed(self, end: int) -> None:
        """Store the readings that the store lacks before `end`."""
        traffic = NationalTraffic(self.layout, self.manifest, self.site.site_id)
        with closing(ReadingStore(self.state_directory, national.INTERVAL_S)) as store:
            start = store.get_latest_timestamp() + national.INTERVAL_S
            first_posted = max(end - POSTED_MINUTE_COUNT * national.INTERVAL_S, start)
            for first in range(start, first_posted, HOUR_S):
                block = traffic.generate_readings(first, min(first + HOUR_S, first_posted))
                store.write_block(block, imported=False)
            for timestamp in range(first_posted, end, national.INTERVAL_S):
                block = traffic.generate_readings(timestamp, timestamp + national.INTERVAL_S)
                live_columns = np.flatnonzero(block.values["flow"][0] >= 0)
                parts = filter(len, np.array_split(live_columns, national.HUB_POST_COUNT))
                blocks = [select_cells(block, 0, columns) for columns in parts]
                store.apply_operations([StoreReadings(time=time.time(), block=x) for x in blocks])

    @contextmanager
    def run_cluster(self, python: str, cpus: list[int]) -> Iterator[None]:
        """Run the hub under `cluster up`, and kill all of its processes at the end."""
        directory = self.link_sites("hub", [self.site.site_id])
        command = [python, "-P", "-m", "splitcast", "cluster", "up", directory, "--no-restart"]
        with (
            (directory / "log").open("wb") as log,
            subprocess.Popen(
                command, stdout=log, stderr=log, preexec_fn=lambda: os.sched_setaffinity(0, cpus)
            ) as cluster,
        ):
            try:
                yield
            finally:
                processes = [parent := psutil.Process(cluster.pid), *parent.children(True)]
                for process in processes:
                    with suppress(psutil.NoSuchProcess):
                        process.kill()
                psutil.wait_procs(processes[1:], 30)

    def wait_for_forecasts(self) -> dict:
        """Return the first response in which every live detector has a forecast."""
        live_ids = self.layout.list_live_detectors(self.site.site_id)
        # A whole-site response is large, so a sample of the detectors is polled first.
        sample_ids, deadline = live_ids[:: len(live_ids) // 50 + 1], time.monotonic() + TIMEOUT_S
        for query, keys in (
            (f"?detectors={quote(','.join(sample_ids))}", sample_ids),
            ("", live_ids),
        ):
            while True:
                with SiteClient(self.site) as client:
                    status, reply = client.send_request(f"/v1/forecast{query}")
                if status == 200 and all(None not in reply["forecasts"][key] for key in keys):
                    break
                if time.monotonic() > deadline:
                    raise click.ClickException(f"the hub lacks forecasts after {TIMEOUT_S:g} s")
                time.sleep(POLL_PERIOD_S)
        return reply

    def time_start(self, start_time: float, cpus: list[int], cpu_start: np.ndarray) -> dict:
        reply = self.wait_for_forecasts()
        figures, cpu_s = {}, read_cpu_times(cpus) - cpu_start
        duration_s = time.time() - start_time
        log_path = self.directory / "hub/logs" / f"{self.site.site_id}.log"
        for entry in map(json.loads, log_path.read_text().splitlines()):
            if entry["message"] in LOGGED_PHASES:
                logged_time = datetime.fromisoformat(entry["time"]).timestamp()
                figures.setdefault(entry["message"], logged_time - start_time)
        figures["all forecast"] = duration_s
        figures["neighbor_count"] = len(reply["neighbor_steps"])
        figures |= zip(CPU_STATES, cpu_s.tolist(), strict=True)
        return {key: round(value, 1) for key, value in figures.items()}


def read_cpu_times(cpus: list[int]) -> np.ndarray:
    times = psutil.cpu_times(percpu=True)
    return np.array([sum(getattr(times[cpu], state) for cpu in cpus) for state in CPU_STATES])


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("directory", type=click.Path(path_type=Path))
@click.option("--cpus", type=parse_cpu_list, default="0-7", metavar="LIST", help="Of the hub.")
@click.option("--neighbor-cpus", type=parse_cpu_list, metavar="LIST", help="Run its neighbors.")
@click.option("--sites", "site_count", default=national.FULL_SITE_COUNT)
@click.option("--size", default=1.0, help="Multiplies the detectors of the hub and the cities.")
@click.option("--feed-hours", default=2, help="A site saves each block after this many.")
@click.option("--settle", "settle_s", default=15.0, help="Seconds from each start to its kill.")
@click.option("--python", default=sys.executable, help="The interpreter of the version to time.")
@click.option("--base-port", default=20000, help="First port of a new region.")
def main(directory, cpus, neighbor_cpus, site_count, size, feed_hours, settle_s, python, base_port):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    hub = Hub(directory, national.generate_layout(site_count, size, 0), base_port)
    end = int(time.time()) // national.INTERVAL_S * national.INTERVAL_S
    hub.reset_state(end - feed_hours * HOUR_S)
    with ExitStack() as stack:
        if neighbor_cpus:
            arguments = ["cluster", "up", hub.link_sites("neighbors", hub.site.neighbors)]
            stack.enter_context(run_splitcast(arguments, neighbor_cpus, directory / "log"))
            time.sleep(2 * settle_s)
        for name in ("first start", "restart", "restart after a feed"):
            if name == "restart after a feed":
                hub.store_feed(end)
            start_time, cpu_start = time.time(), read_cpu_times(cpus)
            with hub.run_cluster(python, cpus):
                click.echo(json.dumps({name: hub.time_start(start_time, cpus, cpu_start)}))
                time.sleep(settle_s)


if __name__ == "__main__":
    main()
