"""QF3: a post of expired readings that are still on the disk gets 200, and stays expired.

--control posts values that differ from the expired ones. --old runs release 0.7.0.
"""

import re
import sys

from support import (
    DAY_S,
    IS_CONTROL,
    Clock,
    build_readings,
    create_region,
    extract_release,
    format_time,
    get_current_minute,
    run_script,
    wait_until,
)

HOUR_S = 3600


def check_repetition(directory):
    clock, start = Clock(directory), get_current_minute() // HOUR_S * HOUR_S
    program = extract_release(directory, "0.7.0") if "--old" in sys.argv else "splitcast"
    options = "--history-days", 7
    _, (site,) = create_region(directory, 1, 3, options, clock.environment, program)
    path = site.directory / "site.toml"
    path.write_text(re.sub(r"(?m)^retention_days = .*", "retention_days = 10", path.read_text()))
    site.start()

    def post_day(day):
        span = start + day * DAY_S, start + (day + 1) * DAY_S
        clock.set_time(span[1] + 60)
        site.post_readings(build_readings(site.detector_ids, *span))

    def export_first_day():
        return site.export_readings("--end", format_time(start + DAY_S))

    post_day(0)
    expected = export_first_day()
    for day in range(8, 14):  # the feed was down for a week, which delays the deletion
        post_day(day)
    wait_until(lambda: (site.get_status()["latest_reading"] or 0) > start + 13 * DAY_S)
    clock.advance_monotonic(HOUR_S)
    wait_until(lambda: not export_first_day(), description="the expiry")
    site.post_readings({key: flow + IS_CONTROL for key, flow in expected.items()})
    count = len(export_first_day())
    return count < len(expected), f"the export has {count} of {len(expected)} confirmed readings"


run_script(check_repetition)
