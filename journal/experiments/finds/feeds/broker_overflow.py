"""QL6: a broker drops messages while the site is paused, and no problem is reported.

The broker is a Mosquitto with its default queue of 1,000. The control's queue has no limit.
"""

import os
import signal

from support import base, pulls

DETECTOR_IDS = [f"d{index}" for index in range(1500)]


def check_overflow(region):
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

    os.killpg(site.process.pid, signal.SIGSTOP)
    publish_flows(flows := {(start, detector_id): 5 for detector_id in DETECTOR_IDS})
    os.killpg(site.process.pid, signal.SIGCONT)
    base.wait_until(lambda: len(site.export_flows()) >= 1000, 60, "the queue is not stored")
    publish_flows([last := (start + 60, "d0")])
    base.wait_until(lambda: last in site.export_flows(), 60, "the last message is not stored")
    problems = base.wait_until(lambda: site.list_problems("source_dropped"), 3)
    count = pulls.count_missing(site, flows)
    return bool(count) != bool(problems), f"{count} of {len(flows)} are missing; {problems}"


base.run_cases(check_overflow)
