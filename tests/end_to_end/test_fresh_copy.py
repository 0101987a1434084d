"""After random changes and faults, a running site equals a start without its history files."""

import random
import shutil
import time
from contextlib import closing
from datetime import UTC, datetime

import numpy as np
import psutil

from splitcast.schema.readings import ReadingBlock
from splitcast.schema.time_grid import DAY_S
from splitcast.storage.readings.store import ReadingStore
from tests.support.cluster import create_region, run_cluster, run_command, send_request, wait_until

DETECTOR_IDS, INTERVAL_S = tuple(f"d{index:03}" for index in range(1000)), 300


def format_time(timestamp):
    return datetime.fromtimestamp(timestamp, UTC).isoformat()


def read_state(cluster, newest):
    """Return what depends on the screened readings, but not on the weights."""
    forecast = cluster.get_forecast("a", "?include=typical")
    if not forecast.get("latest_reading"):
        return None
    if datetime.fromisoformat(forecast["latest_reading"]).timestamp() != newest:
        return None
    site = cluster.sites["a"]
    actuals = send_request(site, "/v1/actuals", token=site.operator_token).json()
    return {key: forecast[key] for key in ("origin", "typical", "detector_flags")} | actuals


def test_running_site_equals_a_fresh_copy_and_never_serves_null(tmp_path):
    rows = "".join(f"{key},a\n" for key in DETECTOR_IDS)
    (tmp_path / "detectors.csv").write_text(f"detector_id,site_id\n{rows}")
    (tmp_path / "links.csv").write_text("from_detector,to_detector\n")
    options = "--topology", tmp_path, "--replay", "--interval", INTERVAL_S
    region = create_region(tmp_path / "region", *options)
    directory, generator, choice = region / "sites/a", np.random.default_rng(0), random.Random(0)
    newest = (int(time.time()) // DAY_S - 2) * DAY_S + DAY_S // 2
    with closing(ReadingStore(directory / "state", INTERVAL_S)) as store:
        timestamps = np.arange(newest - 3 * DAY_S, newest + 1, INTERVAL_S)
        flows = np.float32(generator.poisson(60, (len(timestamps), len(DETECTOR_IDS))))
        store.write_block(ReadingBlock(timestamps, DETECTOR_IDS, {"flow": flows}), imported=True)

    def create_rows(timestamps, keys):
        return [
            {"timestamp": timestamp, "detector_id": key, "flow": int(generator.poisson(60))}
            for timestamp in timestamps
            for key in keys
        ]

    def post_rows(rows):
        wait_until(lambda: cluster.post_readings("a", rows).status == 200)

    def change_site(kind):
        keys = choice.sample(DETECTOR_IDS, 12)
        start = newest - choice.choice([3, 12, 200, 500]) * INTERVAL_S
        times = range(start, start + 3 * INTERVAL_S, INTERVAL_S)
        span = "--start", format_time(start), "--end", format_time(times.stop)
        if kind == "post":
            post_rows(create_rows(times, keys))
        elif kind == "import":
            lines = [",".join(map(str, row.values())) for row in create_rows(times, keys)]
            (path := tmp_path / "import.csv").write_text(
                "\n".join(["timestamp,detector_id,flow", *lines])
            )
            run_command("site", "import", directory, path, "--overwrite")
        elif kind == "delete":
            run_command("site", "delete", directory, *span, "--detectors", ",".join(keys), "--yes")
        elif kind == "plan":
            run_command("site", "plan", directory, "event", *span, "--detectors", ",".join(keys))
        else:
            choice.choice(sorted((directory / "state/history").iterdir())).unlink(missing_ok=True)
            children = psutil.Process(cluster.sites["a"].pid).children()
            next(child for child in children if "worker" in " ".join(child.cmdline())).kill()

    with run_cluster(region) as cluster:
        wait_until(lambda: read_state(cluster, newest), 120)
        for kind in choice.sample(["post", "import", "delete", "plan", "kill"] * 2, 10):
            change_site(kind)
            post_rows(create_rows([newest := newest + INTERVAL_S], DETECTOR_IDS))
            assert all(values[0] for values in cluster.get_forecast("a")["forecasts"].values())
        copy = create_region(tmp_path / "copy", *options)
        readings_directory = copy / "sites/a/state/readings"
        shutil.copytree(directory / "state/readings", readings_directory, dirs_exist_ok=True)
        shutil.copy(directory / "annotations.toml", copy / "sites/a")
        with run_cluster(copy) as fresh_cluster:
            expected = wait_until(lambda: read_state(fresh_cluster, newest), 120)
        assert len(expected["actuals"]) == len(DETECTOR_IDS)
        wait_until(lambda: read_state(cluster, newest) == expected)
