"""QG2: after a misdated reading is deleted, the other blocks stay without their history.

A `--replay` site has 450 detectors. One reading is posted with the wrong year, and deleted. The
control posts and deletes it with a time that is one hour ahead.
"""

import time

from support import (
    DAY_S,
    HOUR_S,
    IS_CONTROL,
    count_nulls,
    format_time,
    generate_readings,
    log_message,
    run_test,
    wait_until,
)


def check_window(workspace):
    site = workspace.create_site(450, "--replay", interval_s=300)
    end = site.import_history(8, end=site.get_current_time() - 400 * DAY_S)
    site.start_process()
    origin = site.wait_until_loaded()["origin"]
    timestamp, names = end + (HOUR_S if IS_CONTROL else 365 * DAY_S), site.detector_ids[:1]
    site.post_readings([timestamp], names, generate_readings([timestamp], names))
    time.sleep(12)
    log_message("nulls before the deletion:", count_nulls(site.get_forecast()))
    bounds = "--start", format_time(timestamp), "--end", format_time(timestamp + HOUR_S)
    site.run_command("delete", *bounds, "--yes")

    def is_restored():
        forecast = site.get_forecast()
        return forecast and forecast["origin"] == origin and not count_nulls(forecast)

    is_bug = not wait_until(is_restored, 60, period_s=1)
    forecast = site.get_forecast()
    summary = f"origin {forecast['origin']} (was {origin}), {count_nulls(forecast)} of 450 are null"
    return is_bug, f"{summary}; problems {site.list_problems()}"


run_test(check_window)
