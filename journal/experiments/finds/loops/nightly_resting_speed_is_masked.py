"""QI4: at a speed site, a speed that has rested in every night since its first reading is `stuck`.

One sensor reports 100 from 00:00 to 04:00 on each of 21 days. In the control, its speed
varies at night too.
"""

from support import IS_CONTROL, Dataset, create_region, list_flags, run_script


def check(directory):
    dataset = Dataset(22)
    del dataset.quantities["flow"]
    if not IS_CONTROL:
        dataset.quantities["speed"][dataset.hours < 4, 5] = 100
    stop_row = dataset.get_row(21, 1)
    (site,) = create_region(directory, dataset, 0, stop_row, "--replay", "--target", "speed")
    site.start()
    forecast = site.replay_row(stop_row)
    flags = list_flags(forecast, "d05")
    return bool(flags), (
        f"in the 22nd night the flags are {flags}, and the typical values "
        f"{forecast['typical']['d05']}"
    )


run_script(check)
