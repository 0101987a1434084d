"""QI2: a road that has been shut every night since its first reading is never learned.

One detector counts 0 from 22:00 to 06:00 on each of 21 days. In the control it counts 1 or 2
vehicles in some of those intervals.
"""

from support import IS_CONTROL, Dataset, create_region, list_flags, run_script


def check(directory):
    dataset = Dataset(22)
    is_night = (dataset.hours < 6) | (dataset.hours >= 22)
    flows = dataset.quantities["flow"]
    flows[is_night, 5] = dataset.generator.poisson(0.7 * IS_CONTROL, is_night.sum())
    dataset.quantities["speed"][flows == 0] = float("nan")
    stop_row = dataset.get_row(21, 4.5)
    (site,) = create_region(directory, dataset, 0, stop_row, "--replay")
    site.start()
    forecast = site.replay_row(stop_row)
    values, flags = forecast["forecasts"]["d05"], list_flags(forecast, "d05")
    return bool(flags) or max(values) > 5, (
        f"in the 22nd night the forecast is {values}, with flags {flags}, lower bounds "
        f"{forecast['lower']['d05']} and typical values {forecast['typical']['d05']}"
    )


run_script(check)
