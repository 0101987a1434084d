"""QI1: at an occupancy site in percent, a speed that rests on an empty road at night is `stuck`.

One detector's speed is 100 from 01:00 to 04:00 in each night, at an occupancy of about 2%. The
control has the same occupancies as fractions.
"""

from support import IS_CONTROL, Dataset, create_region, list_flags, run_script


def check(directory):
    dataset = Dataset(11)
    unit, factor = ("fraction", 0.0006) if IS_CONTROL else ("percent", 0.06)
    dataset.quantities["occupancy"] = factor * dataset.quantities["flow"]
    dataset.quantities["speed"][(dataset.hours >= 1) & (dataset.hours < 4), 5] = 100
    stop_row = dataset.get_row(10, 3)
    options = "--replay", "--target", "occupancy", "--unit", unit
    (site,) = create_region(directory, dataset, 0, stop_row, *options)
    site.start()
    flags = list_flags(site.replay_row(stop_row), "d05")
    return "stuck" in flags, f"with occupancies in {unit}, the flags at 03:00 are {flags}"


run_script(check)
