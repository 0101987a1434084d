"""QV1: three dead loops in a dense network become a closed road after a gap of the others.

They send 0 from noon on. An hour later, the other nine detectors are silent for 75 minutes. The
control lacks that gap. With --flow, the site forecasts flow instead of speed.
"""

import sys
from itertools import combinations
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "loops"))
from support import IS_CONTROL, Dataset, create_region, list_flags, run_script


def check(directory):
    dataset, target = Dataset(17), "flow" if "--flow" in sys.argv else "speed"
    dataset.links = list(combinations(dataset.detector_ids, 2))
    if target == "speed":
        del dataset.quantities["flow"]
    for values in dataset.quantities.values():
        values[dataset.get_row(10, 12) :, :3] = 0
        if not IS_CONTROL:
            values[dataset.get_row(10, 13) : dataset.get_row(10, 14.25), 3:] = float("nan")
    stop_row = dataset.get_row(16 if target == "speed" else 11, 12)
    (site,) = create_region(directory, dataset, 0, stop_row, "--replay", "--target", target)
    site.start()
    forecast = site.replay_row(stop_row)
    flags, served = list_flags(forecast, "d01"), forecast["forecasts"]
    return "closed" in flags, (
        f"the dead loop has the flags {flags} and the {target} {served['d01']}, "
        f"beside {served['d05']}"
    )


run_script(check)
