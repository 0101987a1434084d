"""An MQTT source at Mosquitto with its defaults, and no fault. Arguments select cases."""

import json
import time

from support import base, pulls, run_selected_cases


def start_site(region):
    site, url = region.create_site("ab"), f"mqtt://127.0.0.1:{base.BROKER_PORT}/t"
    region.start_broker()
    path = region.write_file("m.toml", base.format_mapping("json", records="rows"))
    site.save_source("feed", "--mqtt", url, "--mapping", path)
    site.start_and_wait()
    region.wait_for_subscriber()
    publisher = pulls.connect_publisher(region)

    def publish_row(detector_id, timestamp, flow, padding_bytes=0, qos=1, field="time"):
        row = {"id": detector_id, field: timestamp, "count": flow}
        return publisher.publish("t", json.dumps({"rows": [row], "x": "x" * padding_bytes}), qos)

    return site, url, publish_row


def measure_directory(site):
    return sum(path.stat().st_size for path in site.directory.glob("state/readings*/**/*")) + sum(
        path.stat().st_size for path in site.directory.glob("state/readings*") if path.is_file()
    )


def check_evicted_messages(region):
    """QY3: messages of other operators follow one of a dead detector, which the control lacks.

    Before them, 20 messages have named their time in another field.
    """
    site, url, publish_row = start_site(region)
    start = base.get_past_time(3600)
    publish_row("a", start, 1)
    flows = {(start + 60 * index, "a"): 5 for index in range(1, 21)}
    for (timestamp, detector_id), flow in flows.items():
        publish_row(detector_id, timestamp, flow, field="stamp")
        time.sleep(0.05)
    for cycle in range(12):
        publish_row("a", start - 60 * cycle, 1).wait_for_publish(30)
        time.sleep(1)
        if not base.IS_CONTROL:
            publish_row("b", start - 60 * cycle, None)
        for index in range(900):
            message = publish_row(f"other{index}", start - 60 * cycle, 7, 500)
        message.wait_for_publish(30)
        time.sleep(3.5)
    size = measure_directory(site)
    mapping = base.format_mapping("json", records="rows", time="time || stamp")
    site.save_source("feed", "--mqtt", url, "--mapping", region.write_file("m.toml", mapping))
    base.wait_until(lambda: not pulls.count_missing(site, flows), 30, period_s=3)
    count = pulls.count_missing(site, flows)
    return count, f"{count} of {len(flows)} readings are missing; the store has {size:,} bytes"


def check_bursts(region):
    """Each update is 30 messages of 40 KB, in the control of 4 KB, among messages of QoS 0."""
    site, _, publish_row = start_site(region)
    start, flows = base.get_past_time(60 * 2000), {}
    for cycle in range(8):
        for index in range(30):
            flows[timestamp := start + 60 * (30 * cycle + index), "a"] = 5
            publish_row("a", timestamp, 5, 4000 if base.IS_CONTROL else 40_000)
        for index in range(200):
            flows[timestamp := start + 60 * (200 * cycle + index), "b"] = 6
            publish_row("b", timestamp, 6, qos=0)
            time.sleep(0.02)
    base.wait_until(lambda: not pulls.count_missing(site, flows), 10, period_s=3)
    count = pulls.count_missing(site, flows)
    log = (region.root / f"{base.BROKER_PORT}.log").read_text()
    return count, (
        f"{count} of {len(flows)} readings are missing; {log.count(' as splitcast')} connections; "
        f"{site.list_problems('source')}"
    )


run_selected_cases(check_evicted_messages, check_bursts)
