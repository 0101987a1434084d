"""QP5 and QP7: a column and an option are accepted and have no effect. Arguments select cases."""

import time
from datetime import UTC, datetime

from support import base, run_selected_cases

from splitcast.client import Reading


def check_meridiem_column(region):
    """QP5: AM and PM have a column of their own. In the control they are in the time's cell."""
    site, start = region.create_site(), base.get_past_time(86_400, 86_400)
    times = [start + hour * 3600 + minute * 60 for hour in (7, 8, 16, 17) for minute in range(60)]
    expected = {(timestamp, "a"): timestamp // 60 % 47 for timestamp in times}
    header, separator = ("Time", " ") if base.IS_CONTROL else ("Time,AM/PM", ",")
    text = f"Date,{header},Station,Count\n" + "".join(
        f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%d,%I:%M{separator}%p},a,{flow}\n"
        for (timestamp, _), flow in expected.items()
    )
    result = site.import_files(region.write_file("counts.csv", text))
    count = len(site.export_flows().items() - expected.items())
    return count, f"{count} of {len(times)} have a wrong time; exit status {result.returncode}"


def check_speed_unit_option(region):
    """QP7: the region is created with --speed-unit mph. The control edits region.toml instead."""
    try:
        site = region.create_site("a", options=() if base.IS_CONTROL else ("--speed-unit", "mph"))
    except base.SetupError as error:
        if "speed_unit in each site's region.toml" not in str(error):
            raise
        return False, "the option is refused with a remedy"
    if base.IS_CONTROL:
        path = site.directory / "region.toml"
        path.write_text(path.read_text().replace('speed_unit = "km/h"', 'speed_unit = "mph"'))
    path = region.write_file("routes.csv", "route_id,detector_id,length_m\nmile,a,1609\n")
    base.run_command("site", "routes", site.directory, path)
    site.start_and_wait()
    times = range(base.get_past_time(4 * 3600), int(time.time()) - 60, 60)
    with site.create_client("write") as client:
        client.post_readings(
            [Reading(t, "a", flow=20 + t // 60 % 7, speed=58 + t // 60 % 5) for t in times]
        )
    with site.create_client() as client:
        seconds = base.wait_until(
            lambda: client.get_json("/v1/routes/mile")["travel_time_s"][0], 30, "no travel time"
        )
    return abs(seconds - 60) > 10, f"a mile at 60 mph takes {seconds} s"


run_selected_cases(check_meridiem_column, check_speed_unit_option)
