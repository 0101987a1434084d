"""QV6: a road that stays closed beyond its declared closure is forecast as open.

Three detectors count 0 from a Tuesday on, and the two on each side 40% and 60% of their traffic.
The closure is declared for 15 days, and lasts 5 days longer. The control declares nothing.
"""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "loops"))
from support import IS_CONTROL, Dataset, create_region, format_time, list_flags, run_script


def check(directory):
    dataset = Dataset(43)
    del dataset.quantities["speed"]
    flows = dataset.quantities["flow"]
    start_row, end_row, stop_row = (dataset.get_row(day, 10) for day in (22, 37, 42))
    factors = [0.6, 0.4, 0, 0, 0, 0.4, 0.6]
    flows[start_row:, 2:9] = dataset.generator.binomial(flows[start_row:, 2:9].astype(int), factors)
    (site,) = create_region(directory, dataset, 0, start_row, "--replay")
    site.start()
    if not IS_CONTROL:
        start, end = (format_time(dataset.timestamps[row]) for row in (start_row, end_row))
        detector_ids = dataset.detector_ids[4:7]
        request = {"kind": "closure", "detectors": detector_ids, "start": start, "end": end}
        site.send_request("/v1/annotations", body=request)
    for row in range(start_row, stop_row, dataset.day_rows):
        site.post_rows(range(row, row + dataset.day_rows))
    time.sleep(2)
    forecast = site.replay_row(stop_row)
    flags = list_flags(forecast, "d05")
    return "closed" not in flags, (
        f"the closed road has the flags {flags} and the flow {forecast['forecasts']['d05']}"
    )


run_script(check)
