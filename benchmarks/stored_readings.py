"""Times the commands that change, back up and restore stored readings, beside a live writer.

    python benchmarks/stored_readings.py --detectors 50 --days 365

Each command runs as its own process. The store has three quantities per reading, and is checked
against its original content after every reversal.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import closing
from pathlib import Path

import click
import numpy as np
import psutil
import xxhash

from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.changes import ChangePlanner, plan_post, run_operations
from splitcast.storage.readings.store import ReadingStore

COMMAND = [sys.executable, "-m", "splitcast"]
DAY_S = 86_400


def generate_blocks(detector_ids, start, day_count, seed):
    generator = np.random.default_rng(seed)
    for day in range(day_count):
        timestamps = start + day * DAY_S + np.arange(0, DAY_S, 60)
        flow = generator.integers(0, 60, (len(timestamps), len(detector_ids))).astype(np.float32)
        values = {"flow": flow, "speed": 120 - flow, "occupancy": flow / 200}
        yield ReadingBlock(timestamps, detector_ids, values)


def compute_digest(store, end):
    digests = {quantity: xxhash.xxh3_64() for quantity in ("flow", "speed", "occupancy")}
    for block in store.read_blocks(end=end):
        for quantity, digest in digests.items():
            digest.update(np.ascontiguousarray(block.values[quantity]))
    return [digest.hexdigest() for digest in digests.values()]


def time_command(label, store, detector_ids, *arguments, exit_code=0):
    """Print the command's cost, and the slowest write of a reading while it ran."""
    is_finished, latencies_s = threading.Event(), [0.0]

    def write_readings():
        while not is_finished.wait(0.1):
            timestamps = np.array([int(time.time()) // 60 * 60])
            values = {"flow": np.ones((1, len(detector_ids)), np.float32)}
            start = time.monotonic()
            store.apply_operation(plan_post(ReadingBlock(timestamps, detector_ids, values)))
            latencies_s.append(time.monotonic() - start)

    writer = threading.Thread(target=write_readings)
    if store:
        writer.start()
    start = time.monotonic()
    process = subprocess.Popen([*COMMAND, "site", *map(str, arguments)], stdout=subprocess.DEVNULL)
    peak_bytes, observed = 0, psutil.Process(process.pid)
    while not (outcome := os.wait4(process.pid, os.WNOHANG))[0]:
        memory = observed.memory_info()
        peak_bytes = max(peak_bytes, memory.rss - memory.shared)  # without mapped files
        time.sleep(0.02)
    _, status, usage = outcome
    wall_s = time.monotonic() - start
    is_finished.set()
    if store:
        writer.join()
    assert os.waitstatus_to_exitcode(status) == exit_code, (
        f"{label} exited with wait status {status}"
    )
    report = {
        "command": label,
        "wall_s": round(wall_s, 2),
        "cpu_s": round(usage.ru_utime + usage.ru_stime, 2),
        "peak_mib": peak_bytes >> 20,
        "slowest_live_write_ms": round(1000 * max(latencies_s)),
    }
    click.echo(json.dumps(report))


@click.command()
@click.option("--detectors", "detector_count", default=50, show_default=True)
@click.option("--days", "day_count", default=365, show_default=True)
def main(detector_count, day_count):
    detector_ids = tuple(f"d{index}" for index in range(detector_count))
    end = int(time.time()) // DAY_S * DAY_S - DAY_S
    start = end - day_count * DAY_S
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        rows = "".join(f"{detector_id},a\n" for detector_id in detector_ids)
        (root / "detectors.csv").write_text(f"detector_id,site_id\n{rows}")
        (root / "links.csv").write_text("from_detector,to_detector\nd0,d1\n")
        create = [
            *COMMAND,
            "region",
            "create",
            root / "region",
            "--time-zone=UTC",
            "--topology",
            root,
        ]
        subprocess.run(create, check=True, capture_output=True)
        site, backup = root / "region/sites/a", root / "backup.zip"
        with closing(ReadingStore(site / "state", 60)) as store:
            planner, feed = ChangePlanner(store, detector_count), (store, detector_ids)

            def import_history(label, first, seed):
                started = time.monotonic()
                blocks = generate_blocks(detector_ids, first, day_count, seed)
                result = run_operations(store.apply_operation, planner.plan_import(blocks, label))
                report = {
                    "store": label,
                    "wall_s": round(time.monotonic() - started, 2),
                    "file_mib": (site / "state/readings/data.mdb").stat().st_size >> 20,
                }
                click.echo(json.dumps(report))
                return result.change_id

            import_history("first import", start, 0)
            expected = compute_digest(store, end)
            time_command("backup", *feed, "backup", site, backup)
            change_id = import_history("overwriting import", start - 3600, 1)
            time_command("changes", *feed, "changes", site)
            time_command("undo", *feed, "undo", site, change_id)
            assert compute_digest(store, end) == expected
            time_command("redo", *feed, "redo", site, change_id)
            arguments = "restore", site, backup, "--readings-only"
            time_command("restore with differences", *feed, *arguments, exit_code=1)
            time_command("second undo", *feed, "undo", site, change_id)
            time_command("restore readings", *feed, *arguments)
            assert compute_digest(store, end) == expected
            for label, first in (("delete a day", end - DAY_S), ("delete all", start)):
                times = [f"{np.datetime64(moment, 's')}Z" for moment in (first, end)]
                span = ("--start", times[0], "--end", times[1])
                time_command(label, *feed, "delete", site, *span, "--yes")
                time_command(
                    f"undo {label}", *feed, "undo", site, store.list_changes()[-1].change_id
                )
                assert compute_digest(store, end) == expected
        shutil.rmtree(site / "state/readings")
        with closing(ReadingStore(site / "state", 60)) as store:
            arguments = "restore", site, backup, "--readings-only"
            time_command("restore into gaps", store, detector_ids, *arguments)
            assert compute_digest(store, end) == expected
        shutil.rmtree(site / "state")
        time_command("restore", None, (), "restore", site, backup)


if __name__ == "__main__":
    main()
