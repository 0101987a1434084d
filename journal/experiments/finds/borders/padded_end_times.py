"""QP14: of a table with end times that fills its rest with zeros, the last hour is not stored.

In the control, the same table has start times. Arguments select cases.
"""

import json
import time

from support import base, pulls, run_selected_cases


def check_table(region, publish_table):
    site, position = region.create_site("a"), "start" if base.IS_CONTROL else "end"
    mapping = region.write_file("map.toml", base.format_mapping("json", time_position=position))
    time.sleep(max(time.time() % 60 - 45, 0) and 61 - time.time() % 60)  # stay in one minute
    now = base.get_past_time(0, 60)
    expected = {(t, "a"): 1 + t // 60 % 9 for t in range(now - 3 * 3600, now, 60)}
    flows = expected | {(t, "a"): 0 for t in range(now, now + 5 * 3600, 60)}
    shift_s = 60 * (position == "end")
    text = json.dumps([{"id": d, "time": t + shift_s, "count": x} for (t, d), x in flows.items()])
    site.save_source("feed", *publish_table(text), "--mapping", mapping)
    site.start_and_wait()
    base.wait_until(site.export_flows, 30, "the table is not stored")
    time.sleep(3)
    count = pulls.count_missing(site, expected)
    return count, f"{count} of {len(expected)} readings are missing; {site.list_problems('source')}"


def check_file(region):
    def publish_table(text):
        pulls.write_upload(region.root / "uploads", "today.json", text)
        return "--directory", region.root / "uploads"

    return check_table(region, publish_table)


def check_url(region):
    def publish_table(text):
        url = region.start_http_server(lambda handler: base.send_response(handler, text))
        return "--url", url, "--every", 30

    return check_table(region, publish_table)


run_selected_cases(check_file, check_url)
