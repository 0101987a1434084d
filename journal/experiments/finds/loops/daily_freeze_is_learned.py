"""QI6: a loop that freezes at the same hours of each day is followed after some weeks.

On each of 35 days, one detector repeats its count of 05:00 until 10:00. In the control, it does so
only on the last 3 days.
"""

from support import IS_CONTROL, Dataset, create_region, list_flags, run_script


def check(directory):
    dataset = Dataset(49)
    flows = dataset.quantities["flow"]
    for day in range(46 if IS_CONTROL else 14, 49):
        start_row = dataset.get_row(day, 5)
        flows[start_row : dataset.get_row(day, 10), 5] = flows[start_row, 5]
    (site,) = create_region(directory, dataset, 0, dataset.get_row(48, 6), "--replay")
    site.start()
    messages, is_bug = [], False
    for row in range(dataset.get_row(48, 6), dataset.get_row(48, 9) + 1):
        forecast = site.replay_row(row)
        if dataset.hours[row] in (6, 9):
            flags, expected = list_flags(forecast, "d05"), forecast["forecasts"]["d04"][0]
            value, upper = forecast["forecasts"]["d05"][0], forecast["upper"]["d05"][0]
            is_bug |= "stuck" not in flags or upper < 0.8 * expected
            messages.append(
                f"at {dataset.hours[row]:.0f}:00 the forecast is {value}, with upper bound {upper} "
                f"and flags {flags}, beside {expected}"
            )
    return is_bug, "; ".join(messages)


run_script(check)
