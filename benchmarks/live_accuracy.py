"""Scores the forecasts that a live cluster serves while recorded days are replayed through its API.

    python benchmarks/live_accuracy.py DATA/PEMS04/interleaved DATA/PEMS04/readings.npz

The region is created from the days before the last 20% of the readings. After the initial
training, each interval is posted to every site, and its forecast is fetched just before the next
one is posted. A backtest of the same schedule follows. Exits with 1 if a check fails.
"""

import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path

import click
import numpy as np

from splitcast.cli.options import EXISTING_DIRECTORY, EXISTING_FILE
from splitcast.cluster.inventory import INVENTORY_FILE, read_inventory
from splitcast.cluster.site_requests import request_json
from splitcast.evaluation.backtest import load_inputs, run_backtest
from splitcast.evaluation.cases import Backtest
from splitcast.evaluation.schedule import BacktestSchedule
from splitcast.schema.time_grid import DAY_S, HOUR_S

COMMAND = [sys.executable, "-m", "splitcast"]
START_TIMEOUT_S = 60
MIN_UPDATE_FRACTION = 0.95
MIN_GRADIENT_FRACTION = 0.9
BYTE_LIMITS = {1: 100_000, 10: 500_000}  # by window length in seconds
MAX_BACKTEST_DIFFERENCE = 0.01


def wait_until_joint(directory):
    deadline = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline:
        time.sleep(0.2)
        if (directory / INVENTORY_FILE).exists():
            sites = read_inventory(directory)
            try:
                if all(request_json(site, "/v1/forecast")["mode"] == "joint" for site in sites):
                    return sites
            except OSError:
                continue
    raise TimeoutError(f"the sites were not joint after {START_TIMEOUT_S} s")


@contextmanager
def run_cluster(topology, history, base_port):
    with tempfile.TemporaryDirectory() as temporary:
        readings, region = Path(temporary, "history.npz"), Path(temporary, "region")
        index = {"timestamps": history.timestamps, "detector_ids": history.detector_ids}
        np.savez(readings, **index, **history.values)
        inputs = [
            "--time-zone=UTC",
            "--topology",
            topology,
            "--readings",
            readings,
            "--replay",
            "--seed=0",
        ]
        subprocess.run(
            [*COMMAND, "region", "create", region, *inputs, f"--base-port={base_port}"], check=True
        )
        with subprocess.Popen([*COMMAND, "cluster", "up", region]) as supervisor:
            try:
                yield wait_until_joint(region)
            finally:
                supervisor.terminate()


def post_row(site, dataset, row):
    readings = []
    for column, detector_id in enumerate(dataset.detector_ids):
        values = {name: float(array[row, column]) for name, array in dataset.values.items()}
        if known := {name: value for name, value in values.items() if np.isfinite(value)}:
            readings.append(
                {"timestamp": dataset.get_time(row), "detector_id": detector_id} | known
            )
    if readings:
        reply = request_json(site, "/v1/readings", {"readings": readings})
        assert reply["accepted"] == len(readings), reply


def replay_rows(sites, manifest, dataset, rows, period_s):
    """Return the served [origin, detector, horizon] values, their modes and status samples."""
    datasets = [dataset.select_detectors(manifest.sites[site.site_id].detectors) for site in sites]
    served, modes, samples = [], Counter(), {site.site_id: [] for site in sites}
    deadline = time.monotonic()
    for row in rows:
        for site, site_dataset in zip(sites, datasets, strict=True):
            post_row(site, site_dataset, row - 1)
        deadline += period_s
        time.sleep(max(deadline - time.monotonic(), 0))
        values = {}
        for site in sites:
            forecast = request_json(site, "/v1/forecast")
            assert datetime.fromisoformat(forecast["origin"]).timestamp() == dataset.get_time(row)
            values |= forecast["forecasts"]
            modes[forecast["mode"]] += 1
            samples[site.site_id].append((time.monotonic(), request_json(site, "/v1/status")))
        served.append([values[detector_id] for detector_id in dataset.detector_ids])
    return np.array(served), modes, samples


def check_training(samples, step_period_s):
    """Yield (description, passed) for the worst site or edge."""
    update_rates, gradient_fractions, peak_bytes = [], [], dict.fromkeys(BYTE_LIMITS, 0)
    for site_samples in samples.values():
        (start, first), (end, last) = site_samples[0], site_samples[-1]
        update_count = last["update_count"] - first["update_count"]
        update_rates.append(update_count / (end - start))
        for name, neighbor in last["neighbors"].items():
            applied = neighbor["gradients_applied"] - first["neighbors"][name]["gradients_applied"]
            gradient_fractions.append(applied / update_count)
        times, sent = np.transpose([(at, status["peer_bytes_sent"]) for at, status in site_samples])
        for window_s in BYTE_LIMITS:
            # Samples i and ends[i] enclose every window that starts between samples i and i + 1.
            ends = np.searchsorted(times, times[1:] + window_s).clip(max=len(times) - 1)
            peak_bytes[window_s] = max(peak_bytes[window_s], (sent[ends] - sent[:-1]).max())
    rate, fraction = min(update_rates), min(gradient_fractions)
    yield f"slowest site: {rate:.3f} saved updates/s", rate * step_period_s >= MIN_UPDATE_FRACTION
    yield (
        f"worst of {len(gradient_fractions)} directed edges: {fraction:.1%} of gradients applied",
        fraction >= MIN_GRADIENT_FRACTION,
    )
    for window_s, peak in peak_bytes.items():
        yield f"at most {peak:,.0f} peer bytes in {window_s} s", peak <= BYTE_LIMITS[window_s]


@click.command(context_settings={"show_default": True})
@click.argument("topology", type=EXISTING_DIRECTORY)
@click.argument("readings", type=EXISTING_FILE)
@click.option("--initial-updates", default=1200, help="Updates before the replay begins.")
@click.option("--updates-per-interval", default=3, help="Sets the replay speed.")
@click.option("--days", default=2.0, help="Days to replay.")
@click.option("--base-port", default=11000)
def main(topology, readings, initial_updates, updates_per_interval, days, base_port):
    manifest, dataset = load_inputs(topology, readings)
    parameters = manifest.parameters
    day_rows = DAY_S // parameters.interval_s
    start_row = dataset.row_count * 4 // 5
    history_rows = min(parameters.history_days * day_rows, start_row)
    end_row = min(start_row + int(days * day_rows), dataset.row_count)
    dataset = dataset.select_rows(start_row - history_rows, end_row)
    rows = range(history_rows + 1, dataset.row_count)

    with run_cluster(topology, dataset.get_block(0, history_rows), base_port) as sites:
        time.sleep(initial_updates * parameters.step_period_s)
        period_s = updates_per_interval * parameters.step_period_s
        served, modes, samples = replay_rows(sites, manifest, dataset, rows, period_s)
    errors = {"served": np.nanmean(np.abs(served - dataset.compute_labels(rows)), axis=(0, 1))}

    updates_per_hour = updates_per_interval * HOUR_S // parameters.interval_s
    schedule = BacktestSchedule(history_rows, rows, initial_updates, updates_per_hour)
    variants = {"backtest": "joint", "profile": "profile", "persistence": "persistence"}
    scores = run_backtest(Backtest(manifest, dataset, schedule), list(variants.values()))
    errors |= {name: scores.sum_sites(key, "all").compute_mae() for name, key in variants.items()}
    print(f"{len(rows)} origins, {len(dataset.detector_ids)} detectors, modes {dict(modes)}")
    for name, mae in errors.items():
        print(f"{name:12} MAE at 15 / 30 / 60 min:", " / ".join(f"{value:.2f}" for value in mae))

    checks = list(check_training(samples, parameters.step_period_s))
    for name in ("profile", "persistence"):
        checks.append((f"beats {name} at every horizon", all(errors["served"] < errors[name])))
    excess = errors["served"].mean() / errors["backtest"].mean() - 1
    checks.append((f"{excess:+.2%} from the backtest", abs(excess) <= MAX_BACKTEST_DIFFERENCE))
    for description, has_passed in checks:
        print("PASS" if has_passed else "FAIL", description)
    sys.exit(not all(has_passed for _, has_passed in checks))


if __name__ == "__main__":
    main()
