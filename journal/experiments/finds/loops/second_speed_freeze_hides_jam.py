"""QI3: a speed that has frozen once before is not flagged when it freezes again.

The speed of one detector was frozen for 2 days, a week ago. It freezes again at 20:00, and a jam
begins at 17:00 on the next day. The control lacks the first freeze.
"""

from support import IS_CONTROL, Dataset, create_region, list_flags, run_script


def check(directory):
    dataset = Dataset(18)
    speeds, jam_row = dataset.quantities["speed"], dataset.get_row(17, 17)
    speeds[jam_row:, 3:8] = dataset.generator.normal(25, 3, speeds[jam_row:, 3:8].shape)
    speeds[dataset.get_row(16, 20) :, 5] = 101.3
    if not IS_CONTROL:
        speeds[dataset.get_row(8) : dataset.get_row(10), 5] = 98.7
    (site,) = create_region(directory, dataset, 0, jam_row + 8, "--replay")
    site.start()
    forecast = site.replay_row(jam_row + 8)
    flags, served = list_flags(forecast, "d05"), forecast["speed"]
    return not flags and served["d05"][0] > 70, (
        f"after 21 hours of one speed the flags are {flags}, and the speeds {served['d05']} "
        f"between {served['d04']} and {served['d06']}"
    )


run_script(check)
