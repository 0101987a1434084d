"""QI5: on the day of a confirmed level, loops that drop to 0 are forecast as 0 without a flag.

The level of all detectors is confirmed from 06:00. Three adjacent ones send 0 from 12:00, which may
be a failed cabinet. The control confirms nothing.
"""

from support import IS_CONTROL, Dataset, create_region, format_time, list_flags, run_script


def check(directory):
    dataset = Dataset(16)
    stop_row = dataset.get_row(15, 12)
    dataset.quantities["flow"][stop_row:, 4:7] = 0
    dataset.quantities["speed"][stop_row:, 4:7] = float("nan")
    (site,) = create_region(directory, dataset, 0, stop_row, "--replay")
    site.start()
    if not IS_CONTROL:
        start = format_time(dataset.timestamps[dataset.get_row(15, 6)])
        request = {"kind": "confirmed_level", "detectors": dataset.detector_ids, "start": start}
        site.send_request("/v1/annotations", body=request)
    for row in range(stop_row, stop_row + 12):
        forecast = site.replay_row(row)
    upper, flags = forecast["upper"]["d05"], list_flags(forecast, "d05")
    return not flags or upper[0] < 100, (
        f"the forecast is {forecast['forecasts']['d05']}, with flags {flags} and upper bounds "
        f"{upper}, where about 200 vehicles are usual"
    )


run_script(check)
