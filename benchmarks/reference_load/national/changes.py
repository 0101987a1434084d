"""Add or retire a detector of a running site, and check when its responses follow."""

import os
import random
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

import numpy as np

from benchmarks.reference_load.national.feed import post_readings
from benchmarks.reference_load.national.layout import INTERVAL_S, Layout
from benchmarks.reference_load.national.region import write_table
from verification.checks.timeline import SiteTimeline
from verification.client import SiteClient
from verification.region import Region, Site

CHANGE_LIMIT_S = 10.0
NEW_DETECTOR_READING_COUNT = 30


@dataclass
class DetectorChange:
    site_id: str
    detector_id: str
    is_addition: bool
    started_at: float = np.inf
    completed_at: float = np.inf  # when the site's forecasts first had the change
    problem: str = "the load ended before it"
    last_reply: str = ""  # to a post or a request for the detector


def plan_detector_changes(layout: Layout, count: int) -> list[DetectorChange]:
    """The hub adds a detector, a city retires a dead one, and then other sites do so in turn."""
    first_ids = [layout.hub_id, layout.city_ids[-1]]
    other_ids = [key for key in layout.topology.site_detectors if key not in first_ids]
    random.Random(layout.seed).shuffle(other_ids)
    changes = []
    for index, site_id in enumerate([*first_ids, *other_ids][:count]):
        detectors = layout.topology.site_detectors[site_id]
        dead_id = next(key for key in detectors if key in layout.dead_durations_s)
        is_addition = index % 2 == 0
        detector_id = f"{site_id}-new" if is_addition else dead_id
        changes.append(DetectorChange(site_id, detector_id, is_addition))
    return changes


def count_wrong_responses(change: DetectorChange, site: SiteTimeline) -> int:
    """Count whole-site responses that have the change before it began, or lack it afterward."""
    is_changed = site.responses["has_optional_detector"] == change.is_addition
    is_wrong = np.where(
        is_changed, site.received_at < change.started_at, site.sent_at > change.completed_at
    )
    return int((is_wrong & (site.responses["detector_count"] == 0)).sum())


class DetectorEditor:
    """Acts as the operators, with commands that run on the sites' CPUs."""

    def __init__(
        self,
        directory: Path,
        layout: Layout,
        region: Region,
        cpus: list[int],
        stop_requested: threading.Event,
    ) -> None:
        self._directory, self._layout, self._cpus = directory, layout, cpus
        self._sites = {site.site_id: site for site in region.sites}
        self._stop_requested = stop_requested

    def apply_change(self, change: DetectorChange) -> None:
        """Run `site update`, and wait for its effect."""
        site = self._sites[change.site_id]
        detectors = [key for key in site.detectors if key != change.detector_id]
        coordinates = [self._layout.topology.coordinates[key] for key in detectors]
        rows = [(key, *point) for key, point in zip(detectors, coordinates, strict=True)]
        rows += [(change.detector_id, *coordinates[0])] * change.is_addition
        path = self._directory / f"detectors-{site.site_id}.csv"
        write_table(path, "detector_id,latitude,longitude", rows)
        change.started_at, change.problem = time.time(), ""
        try:
            self._run_command("site", "update", site.directory, "--detectors", path)
            if not self._wait_for_change(site, change):
                change.problem = "the load ended before it had an effect"
            elif change.completed_at > change.started_at + CHANGE_LIMIT_S:
                change.problem = f"`site update` had no effect in {CHANGE_LIMIT_S:g} s"
        except subprocess.CalledProcessError as error:
            change.problem = f"{' '.join(error.cmd[3:5])} failed: {error.stderr:.200}"

    def _run_command(self, *arguments: object) -> None:
        os.sched_setaffinity(0, self._cpus)  # of this thread, from which the command inherits it
        command = [sys.executable, "-m", "splitcast", *map(str, arguments)]
        subprocess.run(command, check=True, capture_output=True, text=True)

    def _wait_for_change(self, site: Site, change: DetectorChange) -> bool:
        """Wait until a retired detector is unknown, or a new one has readings and a forecast."""
        now = int(time.time()) // INTERVAL_S * INTERVAL_S
        readings = [
            {"timestamp": now - age * INTERVAL_S, "detector_id": change.detector_id, "flow": flow}
            for age in range(1, NEW_DETECTOR_READING_COUNT + 1)
            for flow in [17 + age % 7]
        ]
        path = f"/v1/forecast?detectors={quote(change.detector_id, safe='')}"
        post_error = "not posted yet"
        with SiteClient(site) as client:
            while not self._stop_requested.wait(0.25):
                status, reply = client.send_request(path)
                change.last_reply = f"status {status}: {reply.get('forecasts', reply)!s:.200}"
                if not change.is_addition:
                    is_complete = status in (400, 404)
                elif is_complete := status == 200:
                    post_error = post_error and post_readings(site, readings)
                    change.last_reply = post_error or change.last_reply
                    values = reply["forecasts"][change.detector_id]
                    is_complete = not post_error and None not in values
                if is_complete:
                    change.completed_at = time.time()
                    return True
        return False
