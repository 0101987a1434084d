"""QT3: MQTT messages that a wrong mapping cannot read are lost. Arguments select cases.

In the control, the mapping has a wrong field of the time.
"""

import json
import time

from support import base, pulls, run_selected_cases


def check_corrected_mapping(region, first_record=None, **wrong_keys):
    site, url = region.create_site(), f"mqtt://127.0.0.1:{base.BROKER_PORT}/t"
    region.start_broker()
    keys = {"time": "ts"} if base.IS_CONTROL else wrong_keys
    path = region.write_file("m.toml", base.format_mapping("json", **keys))
    site.save_source("feed", "--mqtt", url, "--mapping", path)
    site.start_and_wait()
    region.wait_for_subscriber()
    publisher, start = pulls.connect_publisher(region), base.get_past_time(3600)
    if first_record:
        publisher.publish("t", json.dumps([first_record]), qos=1).wait_for_publish()
        base.wait_until(site.export_flows, 30, "the first message is not stored")
    flows = {(start + 60 * index, d): 1 + index for index in range(10) for d in "abc"}
    for (t, d), flow in flows.items():
        record = {"id": d, "name": f"Road {d}", "time": t, "count": flow}
        publisher.publish("t", json.dumps([record]), qos=1).wait_for_publish()
        time.sleep(0.05)
    time.sleep(3)
    problems = site.list_problems("source")
    path = region.write_file("m.toml", base.format_mapping("json"))
    site.save_source("feed", "--mqtt", url, "--mapping", path)
    region.wait_for_subscriber(2)
    base.wait_until(lambda: not pulls.count_missing(site, flows), 8, period_s=1)
    count = pulls.count_missing(site, flows)
    return count, f"{count} of {len(flows)} readings are missing; before the change: {problems}"


def check_value_field(region):
    return check_corrected_mapping(region, value="volume")


def check_detector_field(region):
    return check_corrected_mapping(region, detector="name")


def check_records_field(region):
    return check_corrected_mapping(region, records="rows")


def check_renamed_field(region):
    """The mapping fits until the feed renames a field, and is corrected within 10 minutes."""
    timestamp = base.get_past_time(7200)
    record = {"id": "a", "time": timestamp, "ts": timestamp, "count": 1, "volume": 1}
    return check_corrected_mapping(region, record, value="volume")


run_selected_cases(
    check_value_field, check_detector_field, check_records_field, check_renamed_field
)
