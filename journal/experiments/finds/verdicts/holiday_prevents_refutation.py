"""QV5: dead loops stay a closed road for good if their first whole workday is a holiday.

All traffic of that day is 70% of the usual. With --outage, the feed is down on that day instead.
In the control, it is an ordinary day.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "loops"))
from support import IS_CONTROL, Dataset, create_region, list_flags, run_script


def check(directory):
    dataset = Dataset(26)
    del dataset.quantities["speed"]
    flows, rows = dataset.quantities["flow"], slice(dataset.get_row(16), dataset.get_row(17))
    flows[dataset.get_row(15, 10) :, 4:7] = 0
    if not IS_CONTROL:
        flows[rows] = float("nan") if "--outage" in sys.argv else (0.7 * flows[rows]).round()
    stop_row = dataset.get_row(25, 10)
    (site,) = create_region(directory, dataset, 0, stop_row, "--replay")
    site.start()
    forecast = site.replay_row(stop_row)
    flags, served = list_flags(forecast, "d05"), forecast["forecasts"]
    return "closed" in flags, (
        f"after 10 days the dead loop has the flags {flags} and the flow {served['d05']}, "
        f"beside {served['d03']}"
    )


run_script(check)
