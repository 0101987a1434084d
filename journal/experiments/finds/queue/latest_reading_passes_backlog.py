"""QG4: one live post after a backlog moves `latest_reading` past readings that the blocks lack.

A feed of 3,000 detectors returns after 3 hours, in which the traffic has fallen by 30%. Its
backlog is imported, and then it posts the newest minute. The control imports that minute too.
"""

import time

import numpy as np
from support import (
    HOUR_S,
    IS_CONTROL,
    Poller,
    generate_readings,
    get_values,
    log_message,
    parse_time,
    run_test,
    wait_until,
)


def check_latest_reading(workspace):
    site = workspace.create_site(3000)
    start = site.import_history(10, end=site.get_current_time() - 3 * HOUR_S)
    site.start_process()
    site.wait_until_loaded()
    wait_until(lambda: time.time() % 60 < 30, 60)
    names, timestamps = site.detector_ids, np.arange(start, site.get_current_time(), 60)
    flows = np.rint(0.7 * generate_readings(timestamps, names, 2)["flow"])

    def summarize_forecast(forecast):
        stale_count = len(forecast["detector_flags"].get("stale", ()))
        values = get_values(forecast, names)[:, 0]
        return parse_time(forecast["latest_reading"]), forecast["origin"], values, stale_count

    poller = Poller(site, "/v1/forecast", summarize_forecast)
    rows = slice(None if IS_CONTROL else -1)
    site.import_readings(timestamps[rows], names, {"flow": flows[rows]})
    site.post_readings(timestamps[-1:], names, {"flow": flows[-1:]})
    time.sleep(15)
    records = [(x, *y) for x, status, y in poller.stop_polling() if status == 200]
    complete = [x for x in records if x[1] == timestamps[-1] and x[2] == records[-1][2]]
    errors = [(x[0], np.abs(x[3] / complete[-1][3] - 1)) for x in complete]
    wrong = [(moment, error) for moment, error in errors if (error > 0.1).any()]
    log_message(len(records), "responses,", len(complete), "with the newest reading")
    if not wrong:
        return False, "every response that names the newest reading has the backlog"
    moment, error = wrong[0]
    return True, (
        f"for {wrong[-1][0] - moment:.1f} s, latest_reading was the newest reading while up to "
        f"{(error > 0.1).sum()} forecasts differed by over 10% (at most {error.max():.0%})"
    )


run_test(check_latest_reading)
