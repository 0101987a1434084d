"""Inputs of pulled sources that are ambiguous unless more than one input is considered."""

import gzip
import os

import pytest

from splitcast.ingest.samples.timestamps import format_timestamp
from splitcast.sources import http_source, mqtt_digests
from tests.sources.test_directory_and_mqtt_sources import format_csv, read_all_files, write_file
from tests.sources.test_http_source import create_mapping, get_query, list_codes
from tests.sources.test_split_lanes import format_lanes
from tests.support.feed_servers import format_reply, needs_mosquitto, run_broker, run_feed_server
from tests.support.readings import START
from tests.support.tables import create_workbook


@needs_mosquitto
def test_retained_revision_is_stored_after_the_broker_has_lost_the_session(site, tmp_path):
    with run_broker(tmp_path) as broker:
        site.start_source(mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(format_csv(10), retain=True)
        site.wait_for_flows({(0, "a"): 10})
    with run_broker(tmp_path) as broker:
        broker.publish_messages(format_csv(11) + format_csv(1, 1).partition("\n")[2], retain=True)
        site.start_source(mqtt=broker.url)
        site.wait_for_flows({(1, "a"): 1})
    assert site.get_flows()[0, "a"] == 11


@needs_mosquitto
@pytest.mark.parametrize("loss", ["none", "limit", "upgrade", "restore"])
def test_superseded_retained_message_stays_a_repetition(site, tmp_path, monkeypatch, loss):
    if loss == "limit":
        monkeypatch.setattr(mqtt_digests, "MAX_DIGEST_COUNT", 1)
        monkeypatch.setattr(mqtt_digests, "FULL_BATCH_DIGEST_COUNT", 1)
    with run_broker(tmp_path) as broker, monkeypatch.context() as patch:
        if loss == "upgrade":
            patch.setattr(mqtt_digests.ReceivedDigests, "save_digests", lambda *_: None)
        site.start_source(mqtt=broker.url)
        site.run_poll()
        broker.publish_messages(format_csv(1, 2))
        site.wait_for_flows({(2, "a"): 1})
        image = site.copy_store()
        for flow in (10, 11):
            broker.publish_messages(format_csv(flow), retain=flow == 10)
            site.wait_for_flows({(0, "a"): flow})
        if loss == "restore":
            backup = site.copy_store()
            site.replace_store(image)
            site.restore_store(backup)
        patch.undo()
        for minute in (3, 4):
            site.start_source(mqtt=broker.url)
            site.run_poll()
            broker.publish_messages(format_csv(1, minute))
            site.wait_for_flows({(minute, "a"): 1})
    assert site.get_flows()[0, "a"] == 11


def test_reply_that_omits_a_lane_gives_no_partial_sum(site):
    replies = iter([format_lanes([0, 1]), format_lanes([0], 1)])
    with run_feed_server(lambda _: format_reply(next(replies))) as feed:
        site.start_source(create_mapping(lane="lane", lane_count="all"), url=feed.url)
        for _ in range(2):
            site.run_poll()
    assert site.get_flows() == {(0, "a"): 3}


def test_lanes_are_remembered_across_a_restart_until_one_is_absent_for_an_hour(site):
    inputs = [([0, 1], 10), ([0], 11), ([0], 70), ([0], 71), ([0, 1], 72), ([0], 5), ([1], 73)]
    replies = (format_lanes(*item) for item in inputs)
    with run_feed_server(lambda _: format_reply(next(replies))) as feed:
        for _ in inputs:
            site.start_source(create_mapping(lane="lane", lane_count="all"), url=feed.url)
            site.run_poll()
    assert site.get_flows() == {(10, "a"): 3, (71, "a"): 1, (72, "a"): 3, (5, "a"): 1}


def test_restart_does_not_store_the_zeros_that_filled_a_file(site, tmp_path, wall_clock):
    (directory := tmp_path / "in").mkdir()
    write_file(directory, "day.csv", format_csv(5) + f"{START + 60},a,0\n{START + 300},a,0\n", -59)
    for wall_clock.now in (START + 59, START + 600):
        site.start_source(directory=str(directory))
        read_all_files(site)
    assert site.get_flows() == {(0, "a"): 5}


@pytest.mark.parametrize("last_flow", [0, 7])
@pytest.mark.parametrize("name", ["day.csv", "day.csv.gz", "day.xlsx"])
def test_rows_after_the_write_time_are_stored_unless_they_are_padding(
    site, tmp_path, wall_clock, name, last_flow
):
    (directory := tmp_path / "in").mkdir()
    flows = {minute: 5 if minute < 3 else last_flow for minute in range(30)}
    rows = [["Time", "Detector", "Flow"]]
    rows += [[format_timestamp(START + 60 * minute), "a", flow] for minute, flow in flows.items()]
    content = "".join(";".join(map(str, row)) + "\n" for row in rows).encode()
    content = gzip.compress(content) if name.endswith("gz") else content
    (directory / name).write_bytes(create_workbook({"x": rows}) if "xlsx" in name else content)
    os.utime(directory / name, (0, START + 170))
    site.start_source(directory=str(directory))
    assert not read_all_files(site).errors
    assert site.get_flows() == {(minute, "a"): flow for minute, flow in flows.items() if flow}


@pytest.mark.parametrize("placeholder", ["page", "offset"])
@pytest.mark.parametrize(
    ("page_count", "is_failing", "codes"),
    [
        (1, lambda index, request_count: False, []),
        (3, lambda index, request_count: False, []),
        (3, lambda index, request_count: index == 1, ["source_malformed"]),
        (3, lambda index, request_count: index == 2, ["source_malformed"]),
        (3, lambda index, request_count: request_count > 1, ["source_malformed"]),
        (3, lambda index, request_count: request_count in (2, 3), ["source_malformed"]),
    ],
)
def test_text_ends_the_csv_pages_unless_it_is_an_error(
    site, placeholder, page_count, is_failing, codes
):
    def answer_request(request):
        index = int(request.path[2:]) - (placeholder == "page")
        if is_failing(index, len(feed.requests)):
            return format_reply("Database timeout\n")
        page = f"id,t,n\na,{START + 60 * index},5\n"
        return format_reply(page if index < page_count else f"No records found on page {index}\n")

    with run_feed_server(answer_request) as feed:
        mapping = create_mapping(format="csv", records="@")
        site.start_source(mapping, url=feed.url + "/?{{" + placeholder + "}}")
        assert list_codes(site.run_poll()) == codes
    assert len(site.get_flows()) == (0 if codes else page_count)


def test_usual_end_text_closes_a_gap_without_readings(site, wall_clock, monkeypatch):
    def answer_request(request):
        page, since, until = (int(text) for text in get_query(request).values())
        has_reading = page == 1 and since <= wall_clock.now - 60 <= until
        return format_reply(f"id,t,n\na,{until - 60},5\n" if has_reading else "No records found\n")

    monkeypatch.setattr(http_source, "MAX_LIVE_BACKLOG_READING_COUNT", 0)
    with run_feed_server(answer_request) as feed:
        url = feed.url + "/?page={{page}}&since={{since:unix}}&until={{now:unix}}"
        for wall_clock.now in (START + 60, START + 18_000):
            site.start_source(create_mapping(format="csv", records="@"), url=url, overlap=300)
            poll = site.run_poll()
        assert list_codes(poll) == ["source_behind"]
        site.run_polls(lambda poll: not poll.errors)


def test_text_that_differs_from_the_usual_last_page_is_an_error(site):
    pages = [f"id,t,n\na,{START},5\n", "No records found\n"]
    with run_feed_server(lambda x: format_reply(pages[x.path != "/?1"])) as feed:
        site.start_source(create_mapping(format="csv", records="@"), url=feed.url + "/?{{page}}")
        assert not (site.run_poll().errors or site.run_poll().errors)
        assert len(feed.requests) == 5 + 2
        pages[1] = "Database timeout\n"
        assert list_codes(site.run_poll()) == ["source_malformed"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="KJ19: a removed lane gives the same documents"
)
def test_lane_that_is_omitted_for_over_an_hour_gives_no_partial_sum(site):
    replies = iter([format_lanes([0, 1]), format_lanes([0], 61), format_lanes([0, 1], 62)])
    with run_feed_server(lambda _: format_reply(next(replies))) as feed:
        site.start_source(create_mapping(lane="lane", lane_count="all"), url=feed.url)
        for _ in range(3):
            site.run_poll()
    assert site.get_flows() == {(0, "a"): 3, (62, "a"): 3}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="PS28: a feed that is ahead sends the same zeros"
)
def test_zeros_that_fill_the_last_minutes_of_a_file_are_not_stored(site, tmp_path, wall_clock):
    (directory := tmp_path / "in").mkdir()
    write_file(directory, "hour.csv", format_csv(5) + f"{START + 120},a,0\n", -60)
    site.start_source(directory=str(directory))
    for wall_clock.now in (START + 60, START + 600):
        read_all_files(site)
    assert site.get_flows() == {(0, "a"): 5}
