"""An MQTT source reports the messages that its broker has dropped."""

import pytest

from splitcast.sources.mqtt_drops import DropDetector
from tests.sources.test_directory_and_mqtt_sources import format_csv
from tests.sources.test_http_source import list_codes
from tests.support.feed_servers import needs_mosquitto, run_broker


@needs_mosquitto
@pytest.mark.parametrize(("message_count", "is_dropped"), [(900, False), (1100, True)])
def test_overflow_of_the_brokers_queue_is_reported(site, tmp_path, message_count, is_dropped):
    with run_broker(tmp_path) as broker:
        site.start_source(mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(format_csv(1, 2))
        site.wait_for_flows({(2, "a"): 1})
        broker.publish_messages(*[""] * 800, format_csv(5), *[""] * (message_count - 801))
        site.wait_for_flows({(0, "a"): 5})
        broker.publish_messages(format_csv(7, 1))
        poll = site.wait_for_flows({(1, "a"): 7})
    assert ("source_dropped" in list_codes(poll)) == is_dropped


@needs_mosquitto
def test_dropped_retained_message_does_not_replace_its_revision(site, tmp_path):
    with run_broker(tmp_path) as broker:
        site.start_source(mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(format_csv(1, 2))
        site.wait_for_flows({(2, "a"): 1})
        broker.publish_messages(*[""] * 800, format_csv(5, 1), *[""] * 300)
        broker.publish_messages(format_csv(10), retain=True)
        site.wait_for_flows({(1, "a"): 5})
        broker.publish_messages(format_csv(11))
        site.wait_for_flows({(0, "a"): 11})
        site.start_source(mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(format_csv(1, 3))
        site.wait_for_flows({(3, "a"): 1})
    assert site.get_flows()[0, "a"] == 11


@pytest.mark.parametrize(
    ("packet_ids", "dropped_count"),
    [
        ([*range(1, 600), 0, 600, 605, 606, 608], 5),
        ([*range(65_000, 65_536), 1, 2], 0),
        ([*range(64_900, 65_535), 2], 2),
        ([*range(40_000, 40_600), 1, 2], 0),  # the broker starts again from the lowest id
        ([*range(1, 600), 7, 9, 300], 0),  # or reuses the acknowledged ones
        ([*range(1, 20), 25], 0),
    ],
)
def test_only_skipped_ids_of_a_counting_broker_are_drops(packet_ids, dropped_count):
    detector = DropDetector()
    for packet_id in packet_ids:
        detector.observe_packet_id(packet_id)
    reports = [f"dropped {dropped_count} " in str(error) for error in detector.list_errors()]
    assert reports == [True] * bool(dropped_count)
