"""QM2: the peak hours of a quiet road are `stuck` if its hourly totals are divided evenly.

Only its peak hours have 10 or more vehicles per minute. With --control, the road is busy all day.
QM4: with --whole-hour, the readings end with an hour, which gave that flag on either road.
"""

import sys
import time
from pathlib import Path

import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "ledger"))
from support import IS_CONTROL, run_scenario, start_servers

DETECTOR_IDS = [f"a-{number}" for number in range(8)]
DAY_COUNT, HOUR_S = 21, 3600


def check_flags(scenario):
    end = int(time.time()) // HOUR_S * HOUR_S
    hours = np.arange(-DAY_COUNT * 24, 0)
    distances = (hours + 14) % 24 - 12  # from the peak, which is the second newest hour
    rates = (2 + 11.5 * np.exp(-((distances / 2.2) ** 2))) * (8 if IS_CONTROL else 1)
    totals = np.random.default_rng(1).poisson(60 * rates[:, None], (len(hours), len(DETECTOR_IDS)))
    totals, hours = totals[:-1], hours[:-1] + 1
    timestamps = np.arange(end + hours[0] * HOUR_S, end, 60)
    flow = (totals / 60).repeat(60, axis=0)
    if "--whole-hour" not in sys.argv:
        timestamps, flow = timestamps[:-10], flow[:-10]
    options = scenario.write_history("region", DETECTOR_IDS, timestamps, flow=flow)
    ((site,),) = scenario.create_region("region", *options, "--replay")
    start_servers([site])
    time.sleep(3)
    flags = site.get_json("/v1/forecast")["detector_flags"]
    return "stuck" in flags, f"the flags in an ordinary peak hour are {flags}"


run_scenario(check_flags)
