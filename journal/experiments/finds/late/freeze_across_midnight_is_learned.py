"""QK2: a daily freeze that spans midnight in UTC is still followed after some weeks.

On each of 35 days, one detector repeats one count for 5 hours from 22:15. In the control, it does
so from 18:15.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "loops"))

from support import IS_CONTROL, Dataset, create_region, list_flags, run_script


def check_forecasts(directory):
    dataset, start_hour = Dataset(50), 18.25 if IS_CONTROL else 22.25
    flows = dataset.quantities["flow"]
    for day in range(14, 49):
        start_row = dataset.get_row(day, start_hour)
        flows[start_row : dataset.get_row(day, start_hour + 5), 5] = flows[start_row, 5]
    rows = [dataset.get_row(48, start_hour + hours) for hours in (1, 2.5, 4)]
    (site,) = create_region(directory, dataset, 0, rows[0], "--replay")
    site.start()
    messages, is_bug = [], False
    for row in range(rows[0], rows[-1] + 1):
        forecast = site.replay_row(row)
        if row in rows:
            flags, expected = list_flags(forecast, "d05"), forecast["forecasts"]["d04"][0]
            value, lower = forecast["forecasts"]["d05"][0], forecast["lower"]["d05"][0]
            is_bug |= "stuck" not in flags or lower > 1.2 * expected
            messages.append(
                f"at hour {dataset.hours[row]} the forecast is {value}, with lower bound {lower} "
                f"and flags {flags}, beside {expected}"
            )
    return is_bug, "; ".join(messages)


run_script(check_forecasts)
