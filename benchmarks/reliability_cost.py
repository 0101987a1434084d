"""Prints the CPU time of screening one block, with and without the reliability check.

python -m benchmarks.reliability_cost --detectors 128
"""

import time
from unittest import mock

import click
import numpy as np

from splitcast.history.history import History
from splitcast.history.screening import screener
from splitcast.schema.readings import ReadingBlock
from splitcast.schema.region_parameters import RegionParameters
from splitcast.schema.time_grid import DAY_S
from splitcast.system.tuning import configure_process

START_TIME, DAY_COUNT, LIVE_MINUTES = 1_704_067_200, 28, 600


def measure_screening(detector_count):
    """Return the seconds of a first screening of DAY_COUNT days, and of each later minute."""
    times = START_TIME + np.arange(0, DAY_COUNT * DAY_S + 60 * LIVE_MINUTES, 60)
    rates = 24 - 18 * np.cos(2 * np.pi * times / DAY_S)
    flows = np.random.default_rng(0).poisson(rates[:, None], (len(times), detector_count))
    ids, flows = tuple(map(str, range(detector_count))), flows.astype(np.float32)
    history = History(RegionParameters(region_id="", seed=0, created_at=0, interval_s=60), ids)

    def add_rows(rows):
        start = time.process_time()
        history.add_readings(ReadingBlock(times[rows], ids, {"flow": flows[rows]}))
        return time.process_time() - start

    first_s = add_rows(slice(-LIVE_MINUTES))
    live_rows = range(len(times) - LIVE_MINUTES, len(times))
    return first_s, np.mean([add_rows(slice(row, row + 1)) for row in live_rows])


@click.command()
@click.option("--detectors", "detector_count", default=50)
def main(detector_count):
    configure_process()
    for _ in range(3):
        for name, targets in (("without", ()), ("with", screener.JUDGED_TARGETS)):
            with mock.patch.object(screener, "JUDGED_TARGETS", targets):
                first_s, minute_s = measure_screening(detector_count)
            click.echo(f"{name}: first screening {first_s:.2f} s, minute {1000 * minute_s:.2f} ms")


if __name__ == "__main__":
    main()
