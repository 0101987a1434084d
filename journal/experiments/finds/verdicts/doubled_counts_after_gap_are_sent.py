"""QV4: counts that return doubled from a gap of 20 minutes are sent as traffic.

The readings are of minutes, and the feed of site s1 is down. The control lacks the gap at site s0.
"""

import sys
import time
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "loops"))
from support import DAY_S, IS_CONTROL, MONDAY, Dataset, SetupError, create_region, run_script


def check(directory):
    dataset = Dataset(11, 30, 2)
    dataset.interval_s, dataset.timestamps = 60, np.arange(MONDAY, MONDAY + 11 * DAY_S, 60)
    rates = 24 - 18 * np.cos(2 * np.pi * dataset.timestamps / DAY_S)
    flows = dataset.generator.poisson(rates[:, None].repeat(30, axis=1)).astype(float)
    dataset.quantities, start_row = {"flow": flows}, dataset.get_row(10, 11)
    flows[start_row:, :15] *= 2
    if not IS_CONTROL:
        flows[start_row - 20 : start_row, :15] = np.nan
    first, second = create_region(directory, dataset, 0, start_row - 30, "--replay")
    first.start()
    second.start()
    first.post_rows(range(start_row - 30, start_row + 90))
    origin = int(dataset.timestamps[start_row + 90])
    second.get_forecast(origin=origin)
    time.sleep(8)
    forecast = second.get_forecast(origin=origin)
    if forecast["mode"] != "joint":
        raise SetupError(f"the mode is {forecast['mode']}")
    served, expected = second.get_values(forecast)[:, 0].mean(), rates[start_row + 102]
    return served > 1.15 * expected, (
        f"s1 forecasts {served:.1f} vehicles where {expected:.1f} pass, "
        f"with the flags {sorted(forecast['detector_flags'])}"
    )


run_script(check)
