"""QB1: An import of one file per 5 minutes stores each total as the count of one minute."""

from support import IS_CONTROL, format_csv, get_past_time, run_cases, wait_until

TOTAL, FILE_COUNT = 100, 288


def import_file_per_period(region):
    site, start = region.create_site(), get_past_time(300 * FILE_COUNT)
    periods = [
        {(start + 300 * index, key): TOTAL + index * 7 % 11 - 5 for key in "abc"}
        for index in range(FILE_COUNT)
    ]
    if IS_CONTROL:  # the same rows in one file
        periods = [{cell: flow for flows in periods for cell, flow in flows.items()}]
    paths = [region.write_file(f"{i:03}.csv", format_csv(x)) for i, x in enumerate(periods)]
    result, flows = site.import_files(*paths), site.export_flows()
    description = f"exit status {result.returncode}, {len(flows)} readings stored"
    if not flows:
        return not result.returncode, description
    site.start_and_wait()
    wait_until(lambda: site.get_status().get("serving"), 60, "the site does not serve")
    with site.create_client("read") as client:
        forecast = client.get_forecast("a")
    return max(flows.values()) > TOTAL / 2, (
        f"{description}; forecast {forecast.forecasts} for a true {TOTAL / 5}, flags "
        f"{forecast.detector_flags}, problems {site.list_problems()}"
    )


run_cases(import_file_per_period)
