"""Measure whether a site's old or empty disk harms the forecasts that its neighbors serve.

Identical regions of real processes replay the last 20% of READINGS (.npz) side by side. After one
day, the site with the most neighbors fails in some of them. Its neighbors' served forecasts are
scored against the readings. Exits with status 1 if their error is over 1% above the control's.
"""

import json
import shutil
import sys
import time
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import numpy as np

from verification.client import SiteClient
from verification.harness.commands import create_region
from verification.harness.deployment import wait_until
from verification.harness.disk_scenarios import copy_state, get_state_directory, revert_state
from verification.harness.processes import SiteProcesses

# repeated_control shows the noise between two runs; in stopped, the site never returns.
VARIANTS = ("control", "repeated_control", "stopped", "old_disk", "empty_disk")
MAX_EXCESS_ERROR = 0.01
HORIZONS_S = (900, 1800, 3600)
LABEL_SPAN_S = 300
HOUR_S, DAY_S = 3600, 86400
TIMEOUT_S = 120.0


class Recording:
    def __init__(self, path: Path, target: str) -> None:
        with np.load(path) as file:
            self.values = dict(file)
        self.timestamps = self.values.pop("timestamps")
        self.columns = {key: i for i, key in enumerate(self.values.pop("detector_ids").tolist())}
        self.interval_s = int(self.timestamps[1] - self.timestamps[0])
        self._target = target

    def save_history(self, path: Path, end_row: int) -> None:
        values = {name: array[:end_row] for name, array in self.values.items()}
        timestamps = self.timestamps[:end_row]
        np.savez(path, timestamps=timestamps, detector_ids=list(self.columns), **values)

    def list_readings(self, row: int, detectors: list[str]) -> list[dict]:
        readings = []
        for detector_id in detectors:
            column = self.columns[detector_id]
            cells = {name: float(array[row, column]) for name, array in self.values.items()}
            if known := {name: value for name, value in cells.items() if np.isfinite(value)}:
                key = {"timestamp": int(self.timestamps[row]), "detector_id": detector_id}
                readings.append(key | known)
        return readings

    def get_labels(self, row: int, detectors: list[str]) -> np.ndarray:
        """Return the actual [detector, horizon] values for the origin at the end of row."""
        span = max(LABEL_SPAN_S // self.interval_s, 1)
        ends = [row + 1 + horizon_s // self.interval_s for horizon_s in HORIZONS_S]
        labels = [self.values[self._target][end - span : end].mean(axis=0) for end in ends]
        return np.transpose(labels)[[self.columns[detector_id] for detector_id in detectors]]


class ReplayedRegion:
    def __init__(self, directory: Path, arguments: list[object], stack: ExitStack) -> None:
        sites = create_region(directory, *arguments).sites
        self.faulty_site = max(sites, key=lambda site: len(site.neighbors))
        self.processes = stack.enter_context(SiteProcesses(directory))
        self._clients = {
            site.site_id: stack.enter_context(SiteClient(site, TIMEOUT_S)) for site in sites
        }
        self.errors: list[list[np.ndarray]] = []  # [origin, neighbor, (error sum, label count)]

    def inject_fault(self, variant: str) -> None:
        if variant.endswith("control"):
            return
        self.processes.kill_sites([self.faulty_site])
        if variant == "stopped":
            del self._clients[self.faulty_site.site_id]
            return
        if variant == "old_disk":
            revert_state(self.faulty_site)
        else:
            shutil.rmtree(get_state_directory(self.faulty_site))
        self.processes.start_sites([self.faulty_site])
        self.wait_until_serving()

    def start_sites(self) -> None:
        self.processes.start_sites([client.site for client in self._clients.values()])

    def wait_until_serving(self) -> None:
        for client in self._clients.values():
            wait_for_forecast(client, 0)

    def post_row(self, recording: Recording, row: int) -> None:
        for site_id, client in self._clients.items():
            if readings := recording.list_readings(row, client.site.detectors):
                status, reply = client.send_request("/v1/readings", {"readings": readings})
                if reply.get("accepted") != len(readings):
                    raise RuntimeError(f"site {site_id} refused row {row}: {status} {reply}")

    def score_neighbors(self, recording: Recording, row: int) -> None:
        self.errors.append([])
        for client in map(self._clients.get, self.faulty_site.neighbors):
            detectors, errors = client.site.detectors, np.empty(0)
            if recording.list_readings(row, detectors):  # otherwise the origin may not advance
                forecasts = wait_for_forecast(client, recording.timestamps[row + 1])["forecasts"]
                served = np.array([forecasts[detector_id] for detector_id in detectors])
                errors = np.abs(served - recording.get_labels(row, detectors))
            self.errors[-1].append(np.array([np.nansum(errors), np.isfinite(errors).sum()]))


def wait_for_forecast(client: SiteClient, min_origin: int) -> dict:
    forecast = {}

    def poll_site() -> bool:
        status, reply = client.send_request("/v1/forecast")
        forecast.update(reply)
        return status == 200 and datetime.fromisoformat(reply["origin"]).timestamp() >= min_origin

    if not wait_until(poll_site, TIMEOUT_S):
        raise TimeoutError(f"site {client.site.site_id} did not reach origin {min_origin}")
    return forecast


def compare_errors(errors: dict[str, np.ndarray], interval_s: int) -> dict[str, dict]:
    """errors holds [origin, neighbor, (error sum, label count)] from the fault on, by variant."""
    hour_rows, day_rows = HOUR_S // interval_s, DAY_S // interval_s
    windows = {"first hour": slice(hour_rows), "all": slice(None)}
    for start in range(0, len(errors["control"]), day_rows):
        windows[f"day {start // day_rows + 1}"] = slice(start, start + day_rows)
    result = {}
    for name, rows in windows.items():
        control_sums, label_counts = errors["control"][rows].sum(axis=0).T
        result[name] = {"control_mae": round(control_sums.sum() / label_counts.sum(), 3)}
        for variant in VARIANTS[1:]:
            sums = errors[variant][rows, :, 0].sum(axis=0)
            result[name][variant] = {
                "excess": round(sums.sum() / control_sums.sum() - 1, 4),
                "worst_neighbor_excess": round((sums / control_sums).max() - 1, 4),
            }
    return result


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("topology", type=click.Path(exists=True, file_okay=False))
@click.argument("readings", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--target", default="flow")
@click.option("--training", "training_s", default=600.0, help="Seconds before the replay begins.")
@click.option("--period", "period_s", default=1.0, help="Seconds per replayed interval.")
@click.option("--days", "day_count", default=4, help="Days to replay after the fault.")
@click.option("--base-port", default=7100)
def main(topology, readings, target, training_s, period_s, day_count, base_port) -> None:
    recording = Recording(readings, target)
    start_row, day_rows = len(recording.timestamps) * 4 // 5, DAY_S // recording.interval_s
    fault_row = start_row + day_rows
    end_row = fault_row + day_count * day_rows
    if end_row + max(HORIZONS_S) // recording.interval_s > len(recording.timestamps):
        raise click.UsageError(f"the last 20% of {readings} is too short for --days {day_count}")
    with TemporaryDirectory() as temporary, ExitStack() as stack:
        recording.save_history(history := Path(temporary, "history.npz"), start_row)
        arguments = [
            "--time-zone=UTC",
            "--topology",
            topology,
            "--readings",
            history,
            "--target",
            target,
        ]
        arguments += ["--replay", "--seed", 0, "--base-port"]
        regions = {
            name: ReplayedRegion(Path(temporary, name), [*arguments, base_port + 100 * i], stack)
            for i, name in enumerate(VARIANTS)
        }
        for region in regions.values():
            region.start_sites()
        for region in regions.values():
            region.wait_until_serving()
        time.sleep(training_s / 2)
        copy_state(regions["old_disk"].processes, regions["old_disk"].faulty_site)
        time.sleep(training_s / 2)
        for row in range(start_row, end_row):
            for name, region in regions.items():
                if row == fault_row:
                    region.inject_fault(name)
                region.post_row(recording, row)
            time.sleep(period_s)
            for region in regions.values() if row >= fault_row else ():
                region.score_neighbors(recording, row)
    errors = {name: np.array(region.errors) for name, region in regions.items()}
    result = compare_errors(errors, recording.interval_s)
    for name, figures in result.items():
        print(name, json.dumps(figures))
    excesses = [row[name]["excess"] for row in result.values() for name in VARIANTS[-2:]]
    sys.exit(bool(max(excesses) > MAX_EXCESS_ERROR))


if __name__ == "__main__":
    main()
