"""An input whose rows wait for a site table or the clock is kept, and holds up no later one."""

import os
import threading
import time
from email.utils import formatdate

import pytest

from splitcast.sources import held_documents, mqtt_source, mqtt_subscription, table_refresh
from splitcast.sources.documents import DocumentReader
from tests.sources.test_directory_and_mqtt_sources import format_csv, read_all_files
from tests.sources.test_http_source import list_codes
from tests.support import datex
from tests.support.feed_servers import format_reply, needs_mosquitto, run_broker, run_feed_server
from tests.support.readings import START


def format_table(record_version=3):
    table = datex.format_site_table(2, [datex.Value("Flow", 600)])
    return table.replace('id="a" version="3"', f'id="a" version="{record_version}"')


def format_data(flow, minute=0, record_version=3):
    values = [datex.Value("Flow", 60 * flow)]
    return datex.format_measured_data(2, values, (minute, ""), record_version)


def wait_for_code(site, code):
    return site.run_polls(lambda poll: code in list_codes(poll))


@pytest.fixture
def broker(tmp_path):
    with run_broker(tmp_path) as broker:
        yield broker


@needs_mosquitto
def test_messages_beyond_the_window_wait_for_their_table_across_a_restore(site, broker):
    site.start_source(mqtt=broker.url)
    site.run_poll()
    broker.publish_messages(*(format_data(1 + x, x % 10) for x in range(30)), format_csv(7, 20))
    assert "source_waiting" in list_codes(site.wait_for_flows({(20, "a"): 7}))
    site.replace_store(site.copy_store())
    site.start_source(mqtt=broker.url)
    broker.publish_messages(format_table())
    site.wait_for_flows({(minute, "a"): 21 + minute for minute in range(10)})
    site.run_polls(lambda poll: not poll.errors)
    site.start_source(mqtt=broker.url)  # the table was not retained
    broker.publish_messages(format_data(99))
    site.wait_for_flows({(0, "a"): 99})
    assert not any(x.startswith("held") for x in site.service.read_saved_source("feed").documents)


@needs_mosquitto
def test_held_message_replaces_no_value_that_a_later_one_has_repeated(site, broker):
    site.start_source(mqtt=broker.url)
    site.run_poll()
    broker.publish_messages(format_csv(10), format_data(11), format_csv(10), format_csv(1, 1))
    site.wait_for_flows({(1, "a"): 1})
    broker.publish_messages(format_table())
    site.run_polls(lambda poll: not poll.errors)
    assert site.get_flows() == {(0, "a"): 10, (1, "a"): 1}


@needs_mosquitto
def test_oldest_held_messages_are_dropped_and_reported(site, broker, monkeypatch):
    monkeypatch.setattr(held_documents, "MAX_DOCUMENT_COUNT", 2)
    site.start_source(mqtt=broker.url)
    site.run_poll()
    broker.publish_messages(*(format_data(5, minute) for minute in range(3)))
    wait_for_code(site, "source_dropped")
    broker.publish_messages(format_table())
    site.run_polls(lambda poll: "source_waiting" not in list_codes(poll))
    assert site.get_flows() == {(1, "a"): 5, (2, "a"): 5}


@needs_mosquitto
def test_slow_parsing_keeps_the_connection(site, broker, monkeypatch):
    parse_documents = DocumentReader.parse_documents

    def parse_slowly(*arguments):
        time.sleep(0.7)  # together longer than the broker waits for a keepalive
        return parse_documents(*arguments)

    monkeypatch.setattr(mqtt_subscription, "KEEPALIVE_S", 5)
    monkeypatch.setattr(DocumentReader, "parse_documents", parse_slowly)
    site.start_source(mqtt=broker.url)
    site.run_poll()
    broker.publish_messages(*(format_csv(1, minute) for minute in range(21)))
    assert site.run_polls(lambda poll: poll.errors or len(site.get_flows()) == 21).errors == []
    assert not site.run_poll().errors


@needs_mosquitto
def test_backlog_at_the_broker_is_reported(site, broker, monkeypatch):
    monkeypatch.setattr(mqtt_source, "BEHIND_AFTER_S", 0)
    monkeypatch.setattr(mqtt_source, "MAX_BATCH_MESSAGE_COUNT", 1)
    site.start_source(mqtt=broker.url)
    site.run_poll()
    broker.publish_messages(format_csv(1))
    assert "source_behind" in list_codes(site.wait_for_flows({(0, "a"): 1}))


@pytest.mark.parametrize("is_table_late", [False, True])
def test_files_of_each_record_version_are_stored(site, tmp_path, is_table_late):
    (directory := tmp_path / "in").mkdir()
    texts = [format_table(3), format_data(5, 0, 3), format_data(6, 1, 4), format_table(4)]
    site.start_source(directory=str(directory))
    for index, text in enumerate(texts):
        (path := directory / f"{index}.xml").write_text(text)
        os.utime(path, (0, START + index))
        if is_table_late and index == 2:
            assert "2.xml" in str(read_all_files(site).errors[0])
    assert not read_all_files(site).errors
    assert site.get_flows() == {(0, "a"): 5, (1, "a"): 6}


def test_replies_of_a_new_version_are_kept_until_the_table_has_it(site):
    state = {"table": 3, "data": format_data(5, 0)}
    with run_feed_server(
        lambda x: format_reply(format_table(state["table"]) if x.path == "/t" else state["data"])
    ) as feed:
        site.start_source(url=feed.url, table_url=f"{feed.url}/t")
        site.run_poll()
        for minute in (1, 2):
            state["data"] = format_data(5, minute, 4)
            site.run_poll()
        state.update(table=4, data=format_data(5, 3, 4))
        site.wait_for_flows({(minute, "a"): 5 for minute in range(4)})


def test_hanging_table_host_delays_no_poll(site, monkeypatch):
    is_finished = threading.Event()

    def answer_request(request):
        if request.path != "/t":
            return format_reply(format_data(len(feed.requests)))
        if len(feed.requests) > 1:
            is_finished.wait(60)
            hung_requests.append(request)
        return format_reply(format_table())

    hung_requests = []
    monkeypatch.setattr(table_refresh, "FETCH_WAIT_S", 0.01)
    with run_feed_server(answer_request) as feed:
        for _ in range(2):  # the second start has the saved table
            site.start_source(url=feed.url, table_url=f"{feed.url}/t", table_every=100)
            assert all(site.run_poll().results[0].accepted_count for _ in range(5))
        assert not hung_requests
        is_finished.set()


@needs_mosquitto
def test_login_of_the_broker_is_not_sent_to_the_table_host(site, tmp_path):
    (path := tmp_path / "password").write_text("correct horse")
    with (
        run_broker(tmp_path, "correct horse") as broker,
        run_feed_server(lambda _: format_reply(format_table())) as feed,
    ):
        site.start_source(
            mqtt=broker.url, table_url=feed.url, username="site", password_file=str(path)
        )
        assert not site.run_poll().errors
    assert [request.headers["Authorization"] for request in feed.requests] == [None]


@pytest.mark.parametrize("is_clock_behind", [True, False])
def test_future_rows_of_a_reply_are_kept_if_its_date_is_after_them(
    site, wall_clock, is_clock_behind
):
    wall_clock.now, minutes = START - 600, iter(range(100))
    date = formatdate(START + 600 if is_clock_behind else wall_clock.now, usegmt=True)
    with run_feed_server(lambda _: format_reply(format_csv(5, next(minutes)), Date=date)) as feed:
        site.start_source(url=feed.url)
        site.run_poll()
        wall_clock.now = START + 600
        site.wait_for_flows({(2, "a"): 5})
    assert ((0, "a") in site.get_flows()) == is_clock_behind
