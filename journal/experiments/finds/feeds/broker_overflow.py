"""QL6 and QL7: a broker drops messages while the site is paused. Arguments select cases.

The broker is a Mosquitto with its default queue of 1,000. The control's queue has no limit.
"""

import os
import signal
import time
from pathlib import Path

from support import base, pulls, run_selected_cases

DETECTOR_IDS = [f"d{index}" for index in range(1500)]


def signal_process_tree(pid, signal_number):
    os.kill(pid, signal_number)
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in path.read_text().split():
            signal_process_tree(int(child), signal_number)


def overflow_queue(region):
    """The last message is retained. Return the site, the publisher and the published flows."""
    site = region.create_site(DETECTOR_IDS)
    region.start_broker(settings="max_queued_messages 0\n" * base.IS_CONTROL)
    mapping = base.format_mapping("csv", detector="detector_id", time="timestamp", value="flow")
    url, path = f"mqtt://127.0.0.1:{base.BROKER_PORT}/t", region.write_file("map.toml", mapping)
    site.save_source("feed", "--mqtt", url, "--mapping", path)
    site.start_and_wait()
    region.wait_for_subscriber()
    publisher, start = pulls.connect_publisher(region), base.get_past_time(180, 60)

    def publish_flows(flows):
        messages = [publisher.publish("t", base.format_csv({x: 5}), qos=1) for x in flows]
        messages[-1].wait_for_publish(30)

    signal_process_tree(site.process.pid, signal.SIGSTOP)
    publish_flows(flows := {(start, detector_id): 5 for detector_id in DETECTOR_IDS})
    retained = base.format_csv({(start - 60, "d0"): 10})
    publisher.publish("t", retained, qos=1, retain=True).wait_for_publish(30)
    signal_process_tree(site.process.pid, signal.SIGCONT)
    base.wait_until(lambda: len(site.export_flows()) >= 1000, 60, "the queue is not stored")
    publish_flows([last := (start + 60, "d0")])
    base.wait_until(lambda: last in site.export_flows(), 60, "the last message is not stored")
    return site, publisher, flows


def check_report(region):
    """QL6: no problem reports the loss."""
    site, _, flows = overflow_queue(region)
    problems = base.wait_until(lambda: site.list_problems("source_dropped"), 3)
    count = pulls.count_missing(site, flows)
    return bool(count) != bool(problems), f"{count} of {len(flows)} are missing; {problems}"


def check_dropped_retained_message(region):
    """QL7: after a restart, the retained message replaces its revision."""
    site, publisher, flows = overflow_queue(region)
    cell = min(flows)[0] - 60, "d0"
    publisher.publish("t", base.format_csv({cell: 11}), qos=1)
    base.wait_until(lambda: site.export_flows().get(cell) == 11, 30, "the revision is not stored")
    site.kill_process()
    site.start_and_wait()
    region.wait_for_subscriber(2)
    time.sleep(3)
    flow = site.export_flows()[cell]
    return flow != 11, f"the revised flow of 11 is {flow}"


run_selected_cases(check_report, check_dropped_retained_message)
