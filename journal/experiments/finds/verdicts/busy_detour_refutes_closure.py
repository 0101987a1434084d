"""QV2: a closed road is forecast as open if its detour's traffic is masked.

Three detectors count 0 from a Tuesday on, and the adjacent one counts 4 times its usual traffic.
In the control, it counts 3 times as much. With --event, it counts twice as much in a declared
event, which that control does not declare.
"""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "loops"))
from support import IS_CONTROL, Dataset, create_region, format_time, list_flags, run_script

HAS_EVENT = "--event" in sys.argv


def check(directory):
    dataset = Dataset(26)
    del dataset.quantities["speed"]
    flows, start_row = dataset.quantities["flow"], dataset.get_row(22, 10)
    flows[start_row:, 4:7] = 0
    factor = 2 if HAS_EVENT else 3 if IS_CONTROL else 4
    flows[start_row:, 3] = dataset.generator.poisson(factor * flows[start_row:, 3])
    stop_row = dataset.get_row(25, 10)
    (site,) = create_region(directory, dataset, 0, stop_row, "--replay")
    site.start()
    if HAS_EVENT and not IS_CONTROL:
        start, end = (format_time(dataset.timestamps[row]) for row in (start_row, -1))
        request = {"kind": "event", "detectors": ["d03"], "start": start, "end": end}
        site.send_request("/v1/annotations", body=request)
        time.sleep(3)
    forecast = site.replay_row(stop_row)
    flags = list_flags(forecast, "d05")
    return "closed" not in flags, (
        f"the closed road has the flags {flags} and the flow {forecast['forecasts']['d05']}, "
        f"and its detour the flags {list_flags(forecast, 'd03')}"
    )


run_script(check)
