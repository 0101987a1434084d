"""What runs on a machine of sites."""

import os
import threading
import time
from dataclasses import asdict
from pathlib import Path
from urllib.parse import quote

from benchmarks.national_faults.changes import CHANGE_PERIOD_S
from benchmarks.reference_load.deployment import has_all_forecasts
from benchmarks.reference_load.national.changes import DetectorEditor, plan_detector_changes
from benchmarks.several_machines.events import Outage, Phase, Result
from benchmarks.several_machines.plan import Plan
from verification.client import SiteClient
from verification.clock import get_time
from verification.record import append_events
from verification.region import Site

HEARTBEAT_PERIOD_S, POLL_PERIOD_S, START_TIMEOUT_S = 0.05, 0.5, 600.0
FIRST_CHANGE_DELAY_S = 6.0


def record_outage(host: str, name: str, record_directory: Path) -> None:
    path = record_directory / f"heartbeat-{host}"
    append_events(record_directory, [Outage(name, host, float(path.read_text()), get_time())], host)


def write_heartbeats(host: str, record_directory: Path, stopped: threading.Event) -> None:
    with (record_directory / f"heartbeat-{host}").open("wb", buffering=0) as file:
        while not stopped.wait(HEARTBEAT_PERIOD_S):
            file.seek(0)
            file.write(b"%.3f" % get_time())


def time_start(
    replica: Site, name: str, start: float, record_directory: Path, stopped: threading.Event
) -> None:
    """Record when the replica first serves, uses all neighbors, and forecasts all detectors."""
    pending, poll_count = {"serving", "joint", "loaded"}, 0
    with SiteClient(replica) as client:
        while pending and get_time() < start + START_TIMEOUT_S and not stopped.wait(POLL_PERIOD_S):
            path = f"/v1/forecast?detectors={quote(replica.detectors[0])}"
            status, reply = client.send_request(path)
            if status != 200:
                continue
            reached = {"serving"} | ({"joint"} if reply["mode"] == "joint" else set())
            is_due = poll_count % (1 + len(replica.detectors) // 5000) == 0  # a large response
            if "loaded" in pending and is_due and has_all_forecasts(replica):
                reached.add("loaded")
            phases = [
                Phase(f"{name}: {key}", replica.host, replica.site_id, start, get_time() - start)
                for key in pending & reached
            ]
            append_events(record_directory, phases, replica.host)
            pending, poll_count = pending - reached, poll_count + 1
    phases = [Phase(f"{name}: {x}", replica.host, replica.site_id, start, None) for x in pending]
    append_events(record_directory, phases, replica.host)


def change_detectors(
    plan: Plan, host: str, record_directory: Path, start_at: float, duration_s: float
) -> None:
    """Apply those of the region's changes, one per minute, that are this host's and not past."""
    layout, cpus = plan.generate_layout(), sorted(os.sched_getaffinity(0))
    editor = DetectorEditor(record_directory, layout, plan.region, cpus, threading.Event())
    local_ids = {site.site_id for site in plan.region.sites if site.host == host}
    for index, change in enumerate(plan_detector_changes(layout, count_changes(duration_s))):
        delay_s = start_at + FIRST_CHANGE_DELAY_S + index * CHANGE_PERIOD_S - get_time()
        if change.site_id in local_ids and delay_s > 0:
            time.sleep(delay_s)
            clock_error_s = time.time() - get_time()  # the editor reads the wall clock
            editor.apply_change(change)
            change.started_at -= clock_error_s
            change.completed_at -= clock_error_s
            append_events(record_directory, [Result("change", asdict(change))], host)


def count_changes(duration_s: float) -> int:
    return max(1, round(duration_s / CHANGE_PERIOD_S))
