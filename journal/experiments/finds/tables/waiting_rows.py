"""QJ1 to QJ4: rows that wait for a DATEX II site table or for the clock. Arguments select cases."""

import sys
import time

from support import base, format_data, format_table, pulls

START = base.get_past_time(3600)


def wait_for_flows(site, flows):
    base.wait_until(lambda: not pulls.count_missing(site, flows), 40, f"{flows} are not stored")


def wait_for_problem(site):
    base.wait_until(lambda: site.list_problems("source_waiting"), 40, "no row waits")


def check_replaced_file(region):
    """QJ1. The control gives each file its own name."""
    site, drop, expected = region.create_site(), region.root / "drop", {(START, "a"): 10}
    pulls.write_upload(drop, "sites.xml", format_table("a", 1))
    pulls.write_upload(drop, "measured.xml", format_data(expected, 1))
    site.save_source("feed", "--directory", drop)
    site.start_and_wait()
    wait_for_flows(site, expected)
    for minute in range(1, 6):
        flows, name = {(START + 60 * minute, "a"): 10 + minute}, str(minute) * base.IS_CONTROL
        pulls.write_upload(drop, f"measured{name}.xml", format_data(flows, 2))
        expected |= flows
        time.sleep(4)
        wait_for_problem(site)
    pulls.write_upload(drop, "sites.xml", format_table("a", 2))
    wait_for_flows(site, flows)
    time.sleep(5)
    count = pulls.count_missing(site, expected)
    return count, f"{count} of {len(expected)} are missing; {site.list_problems('source')}"


def check_repeated_value(region):
    """QJ2. In the control, the last reply has a third value."""
    site, cell, feed = region.create_site(), (START, "a"), {"table": 1, "data": (10, 1)}

    def serve_feed(handler):
        if handler.path == "/table":
            return base.send_response(handler, format_table("a", feed["table"]))
        flow, record_version = state = feed["data"]
        if handler.headers["If-None-Match"] == (tag := f'"{hash(state)}"'):
            return base.send_response(handler, "", 304)
        flows = {cell: flow} if flow else {(START + 60, "a"): 1}
        text = format_data(flows, record_version)
        return base.send_response(handler, text, headers=[("ETag", tag)])

    url = region.start_http_server(serve_feed)
    site.save_source("feed", "--url", url, "--table-url", f"{url}/table", "--every", 1)
    site.start_and_wait()
    wait_for_flows(site, {cell: 10})
    feed["data"] = 11, 2
    wait_for_problem(site)
    feed["data"] = (expected := 12 if base.IS_CONTROL else 10), 1
    time.sleep(4)
    feed["data"] = 0, 1  # the next minute
    wait_for_flows(site, {(START + 60, "a"): 1})
    feed["table"] = 2
    site.kill_process()  # a start fetches the table, which otherwise takes up to 10 minutes
    site.start_and_wait()
    time.sleep(10)
    flow = site.export_flows()[cell]
    return flow != expected, f"expected {expected}, got {flow}; {site.list_problems('source')}"


def check_former_versions(region):
    """QJ3. The control has four record versions, and not five."""
    site, drop = region.create_site(), region.root / "drop"
    drop.mkdir()
    site.save_source("feed", "--directory", drop)
    site.start_and_wait()
    for record_version in range(1, 5 if base.IS_CONTROL else 6):
        flows = {(START + 60 * record_version, "a"): 10}
        pulls.write_upload(drop, "sites.xml", format_table("a", record_version))
        pulls.write_upload(drop, f"{record_version}.xml", format_data(flows, record_version))
        wait_for_flows(site, flows)
    site.kill_process()
    site.start_and_wait()
    time.sleep(15)
    problems = site.list_problems("source_waiting")
    return problems, str(problems)


def check_padding_after_wait(region):
    """QJ4. In the control, the feed's clock is not a minute ahead."""
    site, drop = region.create_site(), region.root / "drop"
    offsets, variables = pulls.create_clock(region)
    drop.mkdir()
    site.save_source("feed", "--directory", drop, "--source-interval", 60)
    site.start_and_wait(**variables)
    now = base.get_past_time(0, 60)
    offsets[0] = now + 5 - int(time.time())
    end = 1 if base.IS_CONTROL else 2
    measured = {(now + 60 * minute, "a"): 20 + minute for minute in range(-5, end)}
    padding = {(now + 60 * minute, "a"): 0 for minute in range(end, 15)}
    offsets[0] -= 1200  # so that the export, which has the real clock, gets only past times
    measured, padding = ({(t - 1200, d): v for (t, d), v in x.items()} for x in (measured, padding))
    pulls.write_upload(drop, "hour.csv", base.format_csv(measured | padding))
    wait_for_flows(site, {min(measured): 15})
    for step_s in (60, 400, 500):
        offsets[0] += step_s
        time.sleep(4)
    count = len(site.export_flows().keys() & padding.keys())
    return count, f"{count} of {len(padding)} zeros are stored"


CASES = check_replaced_file, check_repeated_value, check_former_versions, check_padding_after_wait
base.run_cases(*([x for x in CASES if x.__name__ in sys.argv] or CASES))
