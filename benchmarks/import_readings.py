"""Time `splitcast site import` of generated CSV, and check every stored value.

python benchmarks/import_readings.py --days 28 --days 280
"""

import os
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import click
import numpy as np

from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.schema.readings import ReadingBlock
from splitcast.storage.readings.store import ReadingStore

COMMAND = [sys.executable, "-m", "splitcast"]
DETECTOR_IDS = tuple(f"loop-{index:03}" for index in range(50))
START = 1_672_531_200  # 2023-01-01
LIVE_WRITE_PERIOD_S = 0.02


def generate_day(day):
    generator, shape = np.random.default_rng(day), (1440, len(DETECTOR_IDS))
    return {
        "flow": generator.poisson(20, shape),
        "speed": generator.uniform(20, 130, shape).round(1),
        "occupancy": generator.uniform(0, 0.5, shape).round(4),
    }


def write_csv(path, day_count, is_wide):
    columns = DETECTOR_IDS if is_wide else ("detector_id", "flow", "speed", "occupancy")
    with path.open("w") as file:
        print("timestamp", *columns, sep=",", file=file)
        for day in range(day_count):
            arrays = [array.tolist() for array in generate_day(day).values()]
            for minute, rows in enumerate(zip(*arrays, strict=True)):
                timestamp = format_timestamp(START + 86_400 * day + 60 * minute)
                for cells in rows[:1] if is_wide else zip(DETECTOR_IDS, *rows, strict=True):
                    file.write(f"{timestamp},{','.join(map(str, cells))}\n")


def create_site(directory):
    detectors = "".join(f"{detector_id},site\n" for detector_id in DETECTOR_IDS)
    (directory / "detectors.csv").write_text(f"detector_id,site_id\n{detectors}")
    (directory / "links.csv").write_text("from_detector,to_detector\nloop-000,loop-001\n")
    arguments = [
        "region",
        "create",
        directory / "region",
        "--time-zone=UTC",
        "--topology",
        directory,
    ]
    subprocess.run([*COMMAND, *arguments], check=True, stdout=subprocess.DEVNULL)
    return directory / "region/sites/site"


def measure_import(site, path, day_count):
    """Import while this process writes a live reading every LIVE_WRITE_PERIOD_S."""
    live_values = {"flow": np.ones((1, len(DETECTOR_IDS)), np.float32)}
    live_block = ReadingBlock(np.array([START - 60]), DETECTOR_IDS, live_values)
    with closing(ReadingStore(site / "state", 60)) as store:
        start_time, slowest_write_s = time.perf_counter(), 0.0
        process = subprocess.Popen(
            [*COMMAND, "site", "import", site, path], stdout=subprocess.DEVNULL
        )
        while not (result := os.wait4(process.pid, os.WNOHANG))[0]:
            write_time = time.perf_counter()
            store.write_block(live_block, imported=False)
            slowest_write_s = max(slowest_write_s, time.perf_counter() - write_time)
            time.sleep(LIVE_WRITE_PERIOD_S)
        duration_s = time.perf_counter() - start_time
        _, status, usage = result
        assert status == 0, "site import failed"
        for day, block in zip(range(day_count), store.read_blocks(START), strict=True):
            expected = generate_day(day)
            assert (block.timestamps[0], block.detector_ids) == (START + 86_400 * day, DETECTOR_IDS)
            for quantity, values in block.values.items():
                assert np.array_equal(values, expected[quantity].astype(np.float32))
    return (
        f"{duration_s:.2f} s, CPU {usage.ru_utime + usage.ru_stime:.2f} s, "
        f"peak RSS {usage.ru_maxrss / 1024:.0f} MiB, "
        f"slowest live write {slowest_write_s * 1000:.0f} ms"
    )


@click.command(help=__doc__)
@click.option("--days", "day_counts", type=int, multiple=True, default=[28])
@click.option("--wide", "is_wide", is_flag=True, help="A column per detector, flow only.")
@click.option("--repeats", default=3)
def run_benchmark(day_counts, is_wide, repeats):
    for day_count in day_counts:
        with tempfile.NamedTemporaryFile(suffix=".csv") as file:
            path = Path(file.name)
            write_csv(path, day_count, is_wide)
            reading_count = day_count * 1440 * len(DETECTOR_IDS)
            click.echo(f"{reading_count:,} readings, {path.stat().st_size / 1e6:.0f} MB")
            for _ in range(repeats):
                with tempfile.TemporaryDirectory() as directory:
                    click.echo(measure_import(create_site(Path(directory)), path, day_count))


if __name__ == "__main__":
    run_benchmark()
