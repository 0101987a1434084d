"""QL3 to QL5: a directory source rejects readings, or stores zeros. Arguments select cases."""

import csv
import json
import time

from support import base, pulls, run_selected_cases

MAPPING = base.format_mapping("jsonl", lane="lane", lane_count="all")
MAPPING += '[speed]\nvalue = "speed"\nunit = "km/h"\n'


def format_lanes(timestamps, lane_count, field="count"):
    return "".join(
        json.dumps({"id": "a", "time": base.format_time(timestamp), "lane": lane, field: 10}) + "\n"
        for timestamp in timestamps
        for lane in range(lane_count)
    )


def start_site(region):
    site, directory = region.create_site(), region.root / "uploads"
    directory.mkdir()
    site.save_source("feed", "--directory", directory, "--mapping", region.write_file("m", MAPPING))
    site.start_and_wait()
    return site, directory


def upload_file(site, directory, name, text, timestamp):
    """Wait until the reading at `timestamp` is stored."""
    pulls.write_upload(directory, name, text)
    base.wait_until(lambda: (timestamp, "a") in site.export_flows(), 40, f"{name} is not stored")


def check_lanes_in_backlog(region):
    """QL3: a lane is closed for 6 hours, whose files come after the next one with all lanes.

    In the control they come in order. Their first hour is not counted, since it may be rejected.
    """
    site, directory = start_site(region)
    last = base.get_past_time(60, 60)
    first, hours = last - 7 * 3600, range(last - 6 * 3600, last, 3600)
    upload_file(site, directory, "first.jsonl", format_lanes([first], 3), first)
    if not base.IS_CONTROL:
        upload_file(site, directory, "last.jsonl", format_lanes([last], 3), last)
    for hour in hours:
        pulls.write_upload(
            directory, f"{hour}.jsonl", format_lanes(range(hour, hour + 3600, 60), 2)
        )
    expected = {(timestamp, "a"): 20 for timestamp in range(hours[1], last, 60)}
    base.wait_until(lambda: not pulls.count_missing(site, expected), 10)
    count = pulls.count_missing(site, expected)
    return count, f"{count} of {len(expected)} readings are missing; {site.list_problems('so')}"


def check_quantities_in_separate_files(region):
    """QL4: three lanes count vehicles, and two of them measure speeds. In the control, all do."""
    site, directory = start_site(region)
    times = range(base.get_past_time(660, 60), base.get_past_time(60, 60), 60)
    upload_file(site, directory, "flows.jsonl", format_lanes(times, 3), times[0])
    pulls.write_upload(directory, "speeds.jsonl", format_lanes(times, 2 + base.IS_CONTROL, "speed"))

    def count_missing_speeds():
        output = base.run_command("site", "export", site.directory).stdout
        rows = csv.DictReader(output.splitlines())
        return len(times) - sum(bool(row.get("speed")) for row in rows)

    base.wait_until(lambda: not count_missing_speeds(), 10)
    count = count_missing_speeds()
    return count, f"{count} of {len(times)} speeds are missing; {site.list_problems('so')}"


def check_replaced_template(region):
    """QL5: the file of the next quarter hour has only zeros, until an upload replaces it.

    That upload has one reading, and the feed then stops. In the control, the first file is absent.
    """
    site, directory = region.create_site(), region.root / "uploads"
    directory.mkdir()
    site.save_source("feed", "--directory", directory, "--source-interval", 60)
    offsets, variables = pulls.create_clock(region)
    site.start_and_wait(**variables)
    start = (int(time.time()) + 30) // 60 * 60 + 60
    if not base.IS_CONTROL:
        zeros = {(start + 60 * minute, "a"): 0 for minute in range(14)}
        pulls.write_upload(directory, "quarter.csv", base.format_csv(zeros))
        time.sleep(6)
    offsets[0] = start + 5 - int(time.time())
    upload_file(site, directory, "quarter.csv", base.format_csv({(start, "a"): 7}), start)
    time.sleep(4)
    offsets[0] += 900
    time.sleep(6)
    count = sum(flow == 0 for flow in site.export_flows().values())
    return count, f"{count} zeros are stored; {site.list_problems('so')}"


run_selected_cases(
    check_lanes_in_backlog, check_quantities_in_separate_files, check_replaced_template
)
