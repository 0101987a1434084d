"""An MQTT source drains its broker while a write stalls, and reports what the broker drops."""

import socket
import threading
import time
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

import pytest

from splitcast.sources import mqtt_source, mqtt_subscription
from splitcast.sources.mqtt_drops import DropDetector
from tests.sources.test_directory_and_mqtt_sources import format_csv
from tests.sources.test_http_source import create_mapping, list_codes
from tests.support.feed_servers import needs_mosquitto, run_broker
from tests.support.readings import START


def format_message(minute, flow, size=0):
    return f'{{"rows": [{{"id": "a", "t": {START - 60 * minute}, "n": {flow}}}]}}'.ljust(size)


@needs_mosquitto
def test_no_message_is_dropped_while_a_write_stalls(site, tmp_path):
    with run_broker(tmp_path) as broker:
        site.start_source(create_mapping(), mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(*(format_message(minute, 1) for minute in range(3000)))
        broker.publish_messages(format_message(3000, 2))
        site.wait_for_flows({(0, "a"): 1})
        broker.publish_messages(format_message(3001, 2))
        poll = site.wait_for_flows({(-3001, "a"): 2})
    assert (len(site.get_flows()), poll.errors) == (3002, [])


@needs_mosquitto
@pytest.mark.parametrize("has_revision", [False, True])
def test_messages_that_the_broker_withholds_are_stored_in_order(site, tmp_path, has_revision):
    """The next process gets all unacknowledged ones at once, which no socket buffer holds."""
    expected = {(-minute, "a"): 1 for minute in range(3000)}
    with run_broker(tmp_path) as broker:
        site.start_source(create_mapping(), mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(*(format_message(minute, 1, 8000) for minute in range(3000)))
        site.start_source(create_mapping(), mqtt=broker.url)
        site.run_poll()
        if has_revision:
            time.sleep(1)  # the broker's socket empties, so the revision overtakes the others
            broker.publish_messages(format_message(2999, 2))
            expected[-2999, "a"] = 2
        assert not site.wait_for_flows(expected).errors
        broker.publish_messages(format_message(3000, 1))
        site.wait_for_flows({(-3000, "a"): 1})
    assert site.get_flows() == expected | {(-3000, "a"): 1}


@needs_mosquitto
def test_whole_window_of_lost_acknowledgments_replaces_no_correction(site, tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt_source, "MAX_BATCH_MESSAGE_COUNT", 1)
    with run_broker(tmp_path) as broker:
        with monkeypatch.context() as patch:
            patch.setattr(mqtt_subscription.Subscription, "acknowledge_messages", lambda *_: None)
            site.start_source(create_mapping(), mqtt=broker.url)
            site.run_poll()
            broker.publish_messages(*(format_message(0, flow) for flow in range(100)))
            site.wait_for_flows({(0, "a"): 99})
        site.correct_flow(0, 500)
        site.start_source(create_mapping(), mqtt=broker.url)
        broker.publish_messages(format_message(1, 1))
        site.wait_for_flows({(-1, "a"): 1})
    assert site.get_flows()[0, "a"] == 500


@needs_mosquitto
def test_messages_that_a_short_queue_withholds_are_stored(site, tmp_path):
    with run_broker(tmp_path, settings=["max_queued_messages 100"]) as broker:
        site.start_source(create_mapping(), mqtt=broker.url)
        site.run_poll()
        for minute in range(0, 450, 50):
            broker.publish_messages(*(format_message(minute + x, 1, 60_000) for x in range(50)))
        site.start_source(create_mapping(), mqtt=broker.url)
        site.wait_for_flows({(-minute, "a"): 1 for minute in range(450)})


@needs_mosquitto
@pytest.mark.parametrize(
    ("refusal", "refusal_count", "expected_versions"),
    [(b"\x20\x02\x00\x01", 9, [5, 4]), (b"", 9, [5, 4, 5, 4]), (b"", 1, [5, 4, 5])],
)
def test_only_a_broker_without_version_5_gets_version_3_1_1(
    site, tmp_path, refusal, refusal_count, expected_versions
):
    def copy_bytes(source, target):
        with suppress(OSError):
            while content := source.recv(65536):
                target.sendall(content)

    def serve_connections():
        for _ in expected_versions:
            client = stack.enter_context(listener.accept()[0])
            versions.append(client.recv(9, socket.MSG_PEEK)[8])
            if versions[-1] == 5 and versions.count(5) <= refusal_count:
                client.recv(65536)
                client.sendall(refusal)
                client.shutdown(socket.SHUT_WR)
                continue
            address = "127.0.0.1", urlsplit(broker.url).port
            upstream = stack.enter_context(socket.create_connection(address))
            for ends in ((upstream, client), (client, upstream)):
                threading.Thread(target=copy_bytes, args=ends, daemon=True).start()

    with run_broker(tmp_path) as broker, ExitStack() as stack:
        listener, versions = stack.enter_context(socket.create_server(("127.0.0.1", 0))), []
        threading.Thread(target=serve_connections, daemon=True).start()
        site.start_source(mqtt=f"mqtt://127.0.0.1:{listener.getsockname()[1]}/traffic/#")
        assert not site.run_poll().errors
        broker.publish_messages(format_csv(5))
        site.wait_for_flows({(0, "a"): 5})
    assert versions == expected_versions


@needs_mosquitto
@pytest.mark.usefixtures("small_window")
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
@pytest.mark.usefixtures("small_window")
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


@needs_mosquitto
def test_lost_session_is_reported(site, tmp_path):
    for codes in ([], ["source_dropped"]):
        with run_broker(tmp_path) as broker:
            site.start_source(mqtt=broker.url)
            assert list_codes(site.run_poll()) == codes
            site.start_source(mqtt=broker.url)
            assert not site.run_poll().errors


@pytest.mark.parametrize(
    ("packet_ids", "dropped_count"),
    [
        ([*range(1, 600), 0, 600, 605, 606, 608], 5),
        ([*range(65_000, 65_536), 1, 2], 0),
        ([*range(64_900, 65_535), 2], 2),
        ([*range(1, 1001), 42_001], 41_000),
        ([*range(40_000, 40_600), 1, 2], 0),  # the broker starts again from the lowest id
        ([*range(1, 600), 7, 9, 300], 0),  # or reuses the acknowledged ones
        ([*range(1, 20), 25], 0),
    ],
)
def test_only_skipped_ids_of_a_counting_broker_are_drops(packet_ids, dropped_count):
    detector = DropDetector()
    for packet_id in packet_ids:
        detector.observe_packet_id(packet_id)
    reports = [f"dropped {dropped_count:,} " in str(error) for error in detector.list_errors()]
    assert reports == [True] * bool(dropped_count)
