"""QA1: a quiet occupancy site in percent masks a queue, and forecasts free flow.

The control has the same readings as fractions.
"""

import time

import numpy as np
from support import IS_CONTROL, run_scenario, start_servers

DETECTOR_IDS = [f"a-{number:02}" for number in range(14)]
PEAK_FLOW = 1.8  # vehicles per minute, which occupy a loop for under 1% of the time
VEHICLE_LENGTH_M = 6.5
QUEUE = np.s_[-25:, 3:6]  # 25 minutes at three adjacent detectors


def check_queue(scenario):
    generator, end = np.random.default_rng(1), int(time.time()) // 60 * 60
    timestamps = np.arange(end - 10 * 86_400, end, 60)
    rates = PEAK_FLOW * (0.6 + 0.4 * np.cos(2 * np.pi * (timestamps - end) / 86_400))
    flows = generator.poisson(rates[:, None] * np.linspace(0.8, 1, len(DETECTOR_IDS)))
    speeds = generator.normal(85, 4, flows.shape).round(1)
    percentages = (100 * flows * VEHICLE_LENGTH_M / (speeds / 3.6) / 60).round(2)
    speeds[flows == 0] = np.nan
    shape = flows[QUEUE].shape
    percentages[QUEUE] = generator.uniform(30, 45, shape).round(2)
    speeds[QUEUE] = generator.uniform(6, 12, shape).round(1)
    flows[QUEUE] = generator.poisson(8, shape) + 3
    unit, factor = ("fraction", 0.01) if IS_CONTROL else ("percent", 1)
    values = {"flow": flows, "speed": speeds, "occupancy": percentages * factor}
    options = scenario.write_history("region", DETECTOR_IDS, timestamps, **values)
    options += "--target", "occupancy", "--unit", unit, "--occupancy-unit", unit
    ((site,),) = scenario.create_region("region", *options, "--speed-unit", "km/h")
    start_servers([site])
    time.sleep(2)
    forecast = site.get_json("/v1/forecast?include=speed,congestion&horizons=15")
    occupancy, speed, congestion = (
        forecast[name]["a-04"][0] for name in ("forecasts", "speed", "congestion")
    )
    return occupancy / factor < 10, (
        f"in a queue of 30 to 45% at 9 km/h, the site in {unit} forecasts "
        f"{occupancy / factor:.1f}%, {speed} km/h and a congestion probability of {congestion}; "
        f"flags: {forecast['detector_flags']}"
    )


run_scenario(check_queue)
