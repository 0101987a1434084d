"""Time the endpoints, the writer and `site gain` of a running site with a full archive."""

import argparse
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from splitcast.admin.api_client import send_request
from splitcast.archive import store as tables
from splitcast.archive.recorder import RECENT_ORIGIN_COUNT, ForecastRecorder
from splitcast.archive.records import RecordLayout, build_records
from splitcast.archive.scoring import TOTALS_SHAPE
from splitcast.history.site_history import SiteHistory
from splitcast.schema.forecast import Forecast
from splitcast.schema.time_grid import DAY_S, HOUR_S
from splitcast.settings.site_configuration import (
    SiteConfiguration,
    get_api_url,
    load_site_configuration,
    write_settings,
)
from splitcast.simulation.traffic import generate_site_readings

COMMAND = (sys.executable, "-m", "splitcast")
REPEAT_COUNT = 5


def build_forecast(configuration: SiteConfiguration, origin: int) -> Forecast:
    site_id = configuration.site_id
    detector_ids = configuration.manifest.sites[site_id].detectors
    values = np.random.default_rng(origin).uniform(0, 90, (len(detector_ids), 3)).astype(np.float32)
    steps = {f"s{index:03}": 10**6 for index in range(6)}
    arguments = site_id, 10**6, "joint", steps, (), origin, origin - 60, "flow", 60, detector_ids
    return Forecast(*arguments, values, {}, values, values * 0.9, values * 1.1)


def fill_archive(configuration: SiteConfiguration, day_count: int, end: int) -> None:
    """Write `day_count` days of forecasts, and a year of hourly totals."""
    forecast, unit = build_forecast(configuration, end), configuration.manifest.parameters.unit
    record, comparison = build_records(forecast, forecast, [forecast.values * 1.01] * 2)
    layout, totals = (
        RecordLayout(unit, forecast.detector_ids),
        np.full(TOTALS_SHAPE, 600.0).tobytes(),
    )
    with closing(tables.ArchiveStore(configuration.state_directory, unit, is_writer=True)) as store:
        for hour in range(end // HOUR_S * HOUR_S - 365 * DAY_S, end, HOUR_S):
            with store.begin_write():
                store.put_record(tables.HOURLY_TOTALS, hour, layout, totals)
                for origin in range(
                    max(hour, end - day_count * DAY_S), min(hour + HOUR_S, end), 60
                ):
                    store.put_record(tables.FORECASTS, origin, layout, record)
                    if origin % 300 == 0:
                        store.put_record(tables.SAMPLED_COMPARISONS, origin, layout, comparison)
                    if origin >= end - 60 * RECENT_ORIGIN_COUNT:
                        store.put_record(tables.RECENT_COMPARISONS, origin, layout, comparison)
        print(f"archive: {store.get_byte_count() / 1e6:.0f} MB")


def measure_recorder(configuration: SiteConfiguration, end: int) -> None:
    manifest, site_id = configuration.manifest, configuration.site_id
    history = SiteHistory(manifest.parameters, manifest.sites[site_id].detectors)
    for start in range(end - 3 * DAY_S, end, DAY_S):
        history.add_readings(generate_site_readings(manifest, site_id, start, start + DAY_S))
    recorder, durations = ForecastRecorder(configuration), np.zeros((30, 2))
    for index, origin in enumerate(range(end - 60 * len(durations), end, 60)):
        forecast = build_forecast(configuration, origin)
        record = partial(recorder.record_forecast, forecast, history, lambda x=forecast: x)
        durations[index] = [
            measure_duration(function, time.thread_time)
            for function in (record, recorder.write_pending)
        ]
    assert not recorder.list_problems()
    recorder.close_store()
    trainer_ms, writer_ms = 1000 * durations[5:].mean(axis=0)
    print(f"CPU per minute: {trainer_ms:.1f} ms in a step, {writer_ms:.1f} ms in the writer")


def measure_duration(function: Callable[[], object], clock=time.perf_counter) -> float:
    start = clock()
    function()
    return clock() - start


def measure_requests(configuration: SiteConfiguration, day_count: int, end: int) -> None:
    settings = configuration.settings
    detector_id = configuration.manifest.sites[settings.site_id].detectors[-1]

    def get_body(path: str) -> bytes:
        return send_request(get_api_url(settings), path, settings.operator_tokens[0], None, 60)

    def measure_forecasts() -> str:
        durations = []
        for _ in range(2000):
            durations.append(measure_duration(partial(get_body, forecast_path)))
            time.sleep(0.001)
        return "median {:.1f} ms, p99 {:.1f} ms".format(*1000 * np.quantile(durations, [0.5, 0.99]))

    def repeat_query() -> None:
        while not stop_requested.is_set():
            get_body(paths["archive, all detectors, first page of the oldest day"])

    forecast_path, deadline = f"/v1/forecast?detectors={detector_id}", time.monotonic() + 120
    while time.monotonic() < deadline:
        with suppress(OSError):
            get_body("/readyz")
            get_body(f"/v1/series?detector={detector_id}")  # 503 until its block is loaded
            break
        time.sleep(0.2)
    oldest, one = end - (day_count - 1) * DAY_S, f"detectors={detector_id}&include=typical,interval"
    paths = {
        "archive, one origin": f"/v1/archive?start={oldest}&end={oldest + 60}",
        "archive, one detector, 3 hours": f"/v1/archive?{one}",
        "archive, one detector, a day": f"/v1/archive?{one}&start={oldest}&end={oldest + DAY_S}",
        "archive, all detectors, first page of the oldest day": f"/v1/archive?start={oldest}",
        "series, 3 hours": f"/v1/series?detector={detector_id}",
        "series, a day": f"/v1/series?detector={detector_id}&start={end - DAY_S}",
        **{name: f"/v1/{name}" for name in ("gain", "detectors", "actuals", "status")},
    }
    for name, path in paths.items():
        durations = [measure_duration(partial(get_body, path)) for _ in range(REPEAT_COUNT)]
        print(
            f"{name}: median {1000 * statistics.median(durations):.1f} ms, "
            f"worst {1000 * max(durations):.1f} ms, {len(get_body(path)) / 1000:.0f} KB"
        )
    print(f"forecast, alone: {measure_forecasts()}")
    stop_requested = threading.Event()
    threading.Thread(target=repeat_query).start()
    try:
        print(f"forecast, beside a continuous archive download: {measure_forecasts()}")
    finally:
        stop_requested.set()
        time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--detectors", type=int, default=50)
    parser.add_argument("--days", type=int, default=365, help="of archived forecasts")
    parser.add_argument("--base-port", type=int, default=15_900)
    arguments = parser.parse_args()
    run_command = partial(subprocess.run, check=True, stdout=subprocess.DEVNULL)
    with tempfile.TemporaryDirectory() as name:
        options = (
            f"--detectors-per-site={arguments.detectors}",
            f"--base-port={arguments.base_port}",
        )
        run_command([*COMMAND, "region", "create", f"{name}/region", "--sites=1", *options])
        (directory,) = Path(name).glob("region/sites/*")
        settings = load_site_configuration(directory).settings
        write_settings(directory, replace(settings, archive_days=arguments.days))
        configuration, end = load_site_configuration(directory), int(time.time()) // 60 * 60
        fill_archive(configuration, arguments.days, end)
        measure_recorder(configuration, end)
        duration_s = measure_duration(partial(run_command, [*COMMAND, "site", "gain", directory]))
        print(f"site gain: {duration_s:.2f} s")
        with subprocess.Popen(
            [*COMMAND, "site", "run", directory], stderr=subprocess.DEVNULL
        ) as site:
            try:
                measure_requests(configuration, arguments.days, end)
            finally:
                site.terminate()


if __name__ == "__main__":
    main()
