"""Send forecast requests and probe readings for SITE_ID through `splitcast.client`, open loop.

Every response is checked and added to a record for `verification.checker`. Latency counts from the
scheduled send time, with all retries. Prints the posts' outcome, which the checker does not time.
"""

import json
import math
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import click
import numpy as np

from splitcast.client import ApiError, Client, Forecast, Reading, UnavailableError
from verification import record
from verification.clock import get_time
from verification.observer import get_probe_timestamps
from verification.record import MODES, NEIGHBOR_UNUSED, REQUEST_DTYPE, Defect, Failure, ReadingWrite
from verification.region import Region, Site, load_region

DEADLINE_S = 2.0
THREAD_COUNT = 64  # further requests queue, which counts as latency


def find_defects(forecast: Forecast, site: Site, detectors: list[str]) -> int:
    tags, values = forecast.neighbor_steps, forecast.forecasts.values()
    expected_mode = "partial" if forecast.missing_neighbors else "joint"
    conditions = {
        Defect.WRONG_SITE: forecast.site_id != site.site_id,
        Defect.WRONG_DETECTORS: list(forecast.forecasts) != detectors,
        Defect.INVALID_VALUE: not all(
            len(row) == 3 and None not in row and min(row) >= 0 and max(row) < math.inf
            for row in values
        ),
        Defect.WRONG_NEIGHBORS: sorted([*tags, *forecast.missing_neighbors])
        != sorted(site.neighbors),
        Defect.STALE_NEIGHBOR: any(abs(forecast.step - tag) > 3 for tag in tags.values()),
        Defect.WRONG_MODE: forecast.mode != (expected_mode if tags else "local_only"),
    }
    return sum(defect for defect, is_present in conditions.items() if is_present)


def request_forecast(client: Client, site: Site, scheduled_at: float, row: np.void) -> None:
    subset = random.choice([None, random.sample(site.detectors, random.randint(1, 5))])
    row["send_delay_us"] = max(get_time() - scheduled_at, 0) * 1e6
    try:
        forecast = client.get_forecast(subset)
    except (ApiError, UnavailableError) as error:
        forecast, row["status"] = None, getattr(error, "status", Failure.TIMEOUT)
    row["latency_us"] = math.ceil((get_time() - scheduled_at) * 1e6)
    if forecast:
        row["status"], row["step"], row["mode"] = 200, forecast.step, MODES.index(forecast.mode)
        row["defects"] = find_defects(forecast, site, subset or site.detectors)
        for neighbor_id, tag in forecast.neighbor_steps.items():
            row["neighbor_lags"][site.neighbors.index(neighbor_id)] = forecast.step - tag


def post_reading(
    client: Client, site: Site, scheduled_at: float, cell: tuple[int, str]
) -> ReadingWrite:
    (timestamp, detector_id), flow = cell, random.randrange(5, 30) + 0.25
    try:
        reply = client.post_readings([Reading(timestamp, detector_id, flow)])
        outcome = 200, reply.accepted == 1
    except (ApiError, UnavailableError) as error:
        outcome = getattr(error, "status", int(Failure.TIMEOUT)), False, str(error)
    return ReadingWrite(
        site.site_id, scheduled_at, get_time(), detector_id, timestamp, flow, *outcome
    )


def run_schedule(send_request, client: Client, site: Site, times: np.ndarray, items) -> list:
    with client, ThreadPoolExecutor(THREAD_COUNT) as executor:
        futures = []
        for scheduled_at, item in zip(times.tolist(), items, strict=False):
            if (delay_s := scheduled_at - get_time()) > 0:
                time.sleep(delay_s)
            futures.append(executor.submit(send_request, client, site, scheduled_at, item))
    return [future.result() for future in futures]


def create_client(site: Site, token: str, ca_file: Path | None) -> Client:
    return Client([each.url for each in site.list_replicas()], token, ca_file, timeout_s=DEADLINE_S)


def draw_schedule(rate: float, duration_s: float) -> np.ndarray:
    offsets_s = np.random.default_rng().uniform(0, duration_s, int(rate * duration_s))
    return get_time() + 1 + np.sort(offsets_s)


def send_reads(region: Region, site: Site, ca_file, rate: float, duration_s: float) -> np.ndarray:
    times = draw_schedule(rate, duration_s)
    rows = np.zeros(len(times), REQUEST_DTYPE)
    rows["scheduled_us"], rows["site_index"] = times * 1e6, region.sites.index(site)
    rows["neighbor_lags"] = NEIGHBOR_UNUSED
    run_schedule(request_forecast, create_client(site, site.read_token, ca_file), site, times, rows)
    return rows


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("region_directory", type=Path)
@click.argument("record_directory", type=Path)
@click.argument("site_id")
@click.option("--ca-file", type=Path)
@click.option("--rate", default=3000.0, help="Forecast requests per second.")
@click.option("--write-rate", default=10.0, help="Posts per second.")
@click.option("--duration", "duration_s", default=60.0)
@click.option("--processes", "process_count", default=6)
def main(
    region_directory,
    record_directory,
    site_id,
    ca_file,
    rate,
    write_rate,
    duration_s,
    process_count,
) -> None:
    region = load_region(region_directory)
    record.write_region(record_directory, region)
    site = {site.site_id: site for site in region.sites}[site_id]
    # The observer takes cells from the newest timestamp, so these start with the oldest.
    cells = ((each, key) for each in get_probe_timestamps(region)[::-1] for key in site.detectors)
    send_share = partial(send_reads, region, site, ca_file, rate / process_count, duration_s)
    with ProcessPoolExecutor(process_count) as executor:
        futures = [executor.submit(send_share) for _ in range(process_count)]
        writer = create_client(site, site.write_token, ca_file)
        writes = run_schedule(
            post_reading, writer, site, draw_schedule(write_rate, duration_s), cells
        )
        rows = np.concatenate([future.result() for future in futures])
    rows.tofile(record_directory / f"requests-0-{site_id}.bin")
    record.append_events(record_directory, writes, site_id)
    latencies_s = [write.received_at - write.sent_at for write in writes if write.acknowledged]
    summary = {"post_count": len(writes), "acknowledged_count": len(latencies_s)}
    print(json.dumps(summary | {"max_latency_s": round(max(latencies_s, default=0), 3)}))


if __name__ == "__main__":
    main()
