"""What an operator does to the running site: changes during the measurement, and commands after."""

import random
import subprocess
import sys
import threading
import time
import tomllib
from pathlib import Path
from urllib.parse import quote

from msgspec.structs import replace

from benchmarks.reference_load.national.changes import DetectorChange, DetectorEditor
from benchmarks.reference_load.national.feed import post_readings
from benchmarks.reference_load.national.layout import INTERVAL_S, Layout
from benchmarks.reference_load.national.region import write_table
from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.region.manifest import Link, Manifest
from splitcast.region.manifest_file import write_manifest
from splitcast.schema.time_grid import DAY_S
from verification.client import SiteClient
from verification.region import Region, Site

IMPORTED_DETECTOR_COUNT = 100


class Operator:
    """Each method returns once its change or command has ended. It counts a failure."""

    failure_count = 0

    def __init__(
        self, directory: Path, layout: Layout, manifest: Manifest, region: Region, cpus: list[int]
    ) -> None:
        self._directory, self._manifest = directory, manifest
        self._hub: Site = next(site for site in region.sites if site.site_id == layout.hub_id)
        region_directory = Path(self._hub.directory).parents[1]
        self._editor = DetectorEditor(region_directory, layout, region, cpus, threading.Event())
        live_ids = layout.list_live_detectors(layout.hub_id)
        self._detector_ids = random.Random(1).sample(live_ids, IMPORTED_DETECTOR_COUNT)
        self._now = int(time.time()) // INTERVAL_S * INTERVAL_S

    def correct_old_reading(self) -> None:
        reading = {"timestamp": self._now - 20 * DAY_S, "detector_id": self._detector_ids[0]}
        if error := post_readings(self._hub, [reading | {"flow": 13.5}]):
            self._report_failure(f"the correction failed with {error}")

    def import_old_day(self) -> None:
        """Replace the flows of 10 days ago, at detectors all over the site."""
        times = range(self._now - 10 * DAY_S, self._now - 9 * DAY_S, INTERVAL_S)
        rows = (
            (timestamp, key, 10 + timestamp // INTERVAL_S % 7)
            for timestamp in times
            for key in self._detector_ids
        )
        write_table(path := self._directory / "import.csv", "timestamp,detector_id,flow", rows)
        self._run_command("import", path, "--overwrite")

    def add_link(self) -> None:
        links = (*self._manifest.links, Link(*self._detector_ids[:2], 800.0))
        changed = replace(self._manifest, links=links, revision=self._manifest.revision + 1)
        write_manifest(path := self._directory / "linked.toml", changed)
        self._run_command("join", path, "--yes")

    def add_detector(self) -> float:
        """Return the seconds from the start of `site update` until the detector has a forecast."""
        change = DetectorChange(self._hub.site_id, f"{self._hub.site_id}-new", is_addition=True)
        self._editor.apply_change(change)
        if change.problem:
            self._report_failure(f"adding a detector: {change.problem}")
        return change.completed_at - change.started_at

    def time_tools(self, has_backup: bool) -> dict[str, float]:
        """Return the seconds of each command and query. Those of /v1 are the dashboard's."""
        day = format_timestamp(self._now - DAY_S), format_timestamp(self._now)
        backup_path, detector = self._directory / "backup", quote(self._detector_ids[0])
        durations_s = {
            "doctor_s": self._run_command("doctor", check=False),
            "export_day_s": self._run_command("export", "--start", day[0], "--end", day[1]),
        }
        if has_backup:
            durations_s["backup_s"] = self._run_command("backup", backup_path)
            backup_path.unlink(missing_ok=True)
        settings = tomllib.loads(Path(self._hub.directory, "site.toml").read_text())
        queries = f"archive?detectors={detector}", f"series?detector={detector}"
        for query in ("detectors", "actuals", *queries):
            start = time.monotonic()
            with SiteClient(self._hub, 120) as client:
                token = settings["operator_tokens"][0]
                status, reply = client.send_request(f"/v1/{query}", token=token)
            if status != 200:
                self._report_failure(f"/v1/{query} failed with status {status}: {reply}")
            duration_s = time.monotonic() - start if status == 200 else float("inf")
            durations_s[f"v1_{query.partition('?')[0]}_s"] = duration_s
        return durations_s

    def _run_command(self, name: str, *arguments: object, check: bool = True) -> float:
        start = time.monotonic()
        command = [sys.executable, "-m", "splitcast", "site", name, self._hub.directory]
        result = subprocess.run([*command, *map(str, arguments)], stdout=subprocess.DEVNULL)
        if check and result.returncode:
            self._report_failure(f"site {name} exited with status {result.returncode}")
            return float("inf")
        return time.monotonic() - start

    def _report_failure(self, message: str) -> None:
        self.failure_count += 1
        print(message, file=sys.stderr)
