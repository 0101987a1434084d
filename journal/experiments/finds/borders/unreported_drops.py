"""QP3 and QP4: a broker loses messages, and no problem reports it. Arguments select cases."""

import time

from support import base, pulls, run_selected_cases

DETECTOR_IDS = [f"d{index}" for index in range(50)]


def start_site(region, settings=""):
    site, broker = region.create_site(DETECTOR_IDS), region.start_broker(settings=settings)
    mapping = base.format_mapping("csv", detector="detector_id", time="timestamp", value="flow")
    url, path = f"mqtt://127.0.0.1:{base.BROKER_PORT}/t", region.write_file("map.toml", mapping)
    site.save_source("feed", "--mqtt", url, "--mapping", path)
    site.start_and_wait()
    region.wait_for_subscriber()
    return site, broker


def publish_minutes(publisher, start, minute_count):
    """Publish a message per detector and minute, and return their flows."""
    flows = {}
    for timestamp in range(start, start + 60 * minute_count, 60):
        cells = [(timestamp, detector_id) for detector_id in DETECTOR_IDS]
        messages = [publisher.publish("t", base.format_csv({x: 5}), qos=1) for x in cells]
        messages[-1].wait_for_publish(30)
        flows |= dict.fromkeys(cells, 5)
    return flows


def check_report(site, publisher, flows):
    live = publish_minutes(publisher, base.get_past_time(60, 60), 1)
    base.wait_until(lambda: not pulls.count_missing(site, live), 60, "no live reading is stored")
    problems = base.wait_until(lambda: site.list_problems("source_dropped"), 5)
    count = pulls.count_missing(site, flows)
    return count and not problems, f"{count} of {len(flows)} readings are missing; {problems}"


def check_long_outage(region):
    """QP3: the site is down for 14 hours of messages. In the control, for 10 hours."""
    site, _ = start_site(region)
    site.kill_process()
    publisher, hour_count = pulls.connect_publisher(region), 10 if base.IS_CONTROL else 14
    flows = publish_minutes(publisher, base.get_past_time(15 * 3600), hour_count * 60)
    site.start_and_wait()
    base.wait_until(lambda: len(site.export_flows()) >= 1000, 60, "the queue is not stored")
    return check_report(site, publisher, flows)


def check_lost_session(region):
    """QP4: the broker is down for 10 s, and the publisher then sends its backlog at once.

    The broker has Mosquitto's defaults. In the control it has persistence.
    """
    settings = f"persistence true\npersistence_location {region.root}/\n" * base.IS_CONTROL
    site, broker = start_site(region, settings)
    broker.terminate()
    broker.wait()
    time.sleep(10)
    region.start_broker(settings=settings)
    publisher = pulls.connect_publisher(region)
    flows = publish_minutes(publisher, base.get_past_time(900), 5)
    region.wait_for_subscriber(2)
    return check_report(site, publisher, flows)


run_selected_cases(check_long_outage, check_lost_session)
